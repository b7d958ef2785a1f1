//! The error for unusable files.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// A file cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// The key or line, if any, and what is wrong.
    pub cause: String,
}

impl ConfigError {
    /// Creates an error about the file at `path`.
    pub fn new(path: &Path, cause: impl Display) -> Self {
        Self {
            path: path.to_owned(),
            cause: cause.to_string(),
        }
    }
}
