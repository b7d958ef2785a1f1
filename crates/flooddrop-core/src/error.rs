//! The error for invalid values.

/// A value is malformed or out of range. The message names the value and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ValueError(String);

impl ValueError {
    /// Creates an error with a message that names the value and the cause.
    pub fn new(message: impl Into<String>) -> Self {
        Self(message.into())
    }
}
