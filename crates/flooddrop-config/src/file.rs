//! Reading and writing text files, with errors that name the file, the line and the key.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use flooddrop_core::number::check_count_literals;
use serde::de::DeserializeOwned;

use crate::ConfigError;

/// The size limit of a text file. A million rules in JSON take less than half of it.
const MAX_FILE_BYTES: u64 = 512 << 20;

/// The version of the generated files' formats.
pub(crate) const FORMAT_VERSION: u32 = 1;

/// Reads UTF-8 text to its end, without its byte order mark.
pub fn read_text(reader: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    if reader.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!(
            "larger than the limit of {MAX_FILE_BYTES} bytes"
        )));
    }
    let text = String::from_utf8(bytes).map_err(|error| {
        let line = find_line_number(error.as_bytes(), error.utf8_error().valid_up_to());
        io::Error::other(format!("line {line} is not UTF-8; save the file as UTF-8"))
    })?;
    Ok(text
        .strip_prefix('\u{feff}')
        .map(str::to_owned)
        .unwrap_or(text))
}

fn find_line_number(text: &[u8], offset: usize) -> usize {
    1 + text
        .iter()
        .take(offset)
        .filter(|byte| **byte == b'\n')
        .count()
}

/// Reads a UTF-8 file, without its byte order mark.
pub fn read_text_file(path: &Path) -> Result<String, ConfigError> {
    File::open(path)
        .and_then(read_text)
        .map_err(|error| ConfigError::new(path, error))
}

/// Parses `text`, the content of the TOML file at `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, ConfigError> {
    let build_error = |key: &str, error: &toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = find_line_number(text.as_bytes(), offset);
        let key = if key == "." {
            String::new()
        } else {
            format!(", key `{key}`")
        };
        ConfigError::new(path, format!("line {line}{key}: {}", error.message()))
    };
    let deserializer = toml::Deserializer::parse(text).map_err(|error| build_error(".", &error))?;
    for (number, line) in (1..).zip(text.lines()) {
        check_count_literals(line.split('#').next().unwrap_or_default())
            .map_err(|error| ConfigError::new(path, format!("line {number}: {error}")))?;
    }
    serde_path_to_error::deserialize(deserializer)
        .map_err(|error| build_error(&error.path().to_string(), error.inner()))
}

/// Reads and parses a TOML file.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    parse_toml(path, &read_text_file(path)?)
}

/// Reads and parses a JSON file.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let text = read_text_file(path)?;
    check_count_literals(&text).map_err(|error| ConfigError::new(path, error))?;
    serde_json::from_str(&text).map_err(|error| ConfigError::new(path, error))
}

pub(crate) fn check_format_version(path: &Path, version: u32) -> Result<(), ConfigError> {
    if version == FORMAT_VERSION {
        return Ok(());
    }
    Err(ConfigError::new(
        path,
        format!("format_version is {version}, but this release reads {FORMAT_VERSION}"),
    ))
}

/// Replaces a file by renaming a new one with the permission bits `mode` over it. Creates the
/// parent directories. Does not sync. Skips a file that already has `content` and `mode`.
pub fn write_file_atomically(path: &Path, content: &[u8], mode: u32) -> Result<(), ConfigError> {
    let has_mode = fs::symlink_metadata(path)
        .is_ok_and(|metadata| metadata.is_file() && metadata.permissions().mode() & 0o7777 == mode);
    if has_mode && fs::read(path).is_ok_and(|existing| existing == content) {
        return Ok(());
    }
    replace_file(path, content, mode, false).map_err(|error| ConfigError::new(path, error))
}

/// Like [`write_file_atomically`], but returns only once the new file would survive a power loss.
pub fn write_file_durably(path: &Path, content: &[u8], mode: u32) -> Result<(), ConfigError> {
    replace_file(path, content, mode, true).map_err(|error| ConfigError::new(path, error))
}

fn replace_file(path: &Path, content: &[u8], mode: u32, is_durable: bool) -> io::Result<()> {
    let parent = std::path::absolute(path)?.with_file_name("");
    let created_count = parent.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&parent)?;
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(&parent)?;
    file.write_all(content)?;
    if is_durable {
        file.as_file().sync_all()?;
    }
    file.persist(path)?;
    if is_durable {
        // The name of the file, and of each new directory, is stored in its parent.
        for directory in parent.ancestors().take(created_count + 1) {
            File::open(directory)?.sync_all()?;
        }
    }
    Ok(())
}
