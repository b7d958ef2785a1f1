//! The systemd unit and the install script of a real host.

use std::path::Path;

use crate::{ConfigError, HostPlan, write_file_atomically};

/// Writes the unit and the install script of `host` beside its `config_file`.
pub(crate) fn write_service_files(host: &HostPlan, config_file: &Path) -> Result<(), ConfigError> {
    let role = host.get_role().name();
    // The script puts it between single quotes.
    let quoted_data_directory = host.data_directory.to_string_lossy().replace('\'', r"'\''");
    let writable_paths = [&host.data_directory, &host.runtime_directory]
        .map(|path| quote_unit_path(path))
        .join(" ");
    for (name, template, mode) in [
        (
            &*format!("flooddrop-{role}.service"),
            include_str!("../templates/flooddrop.service"),
            0o644,
        ),
        ("install", include_str!("../templates/install"), 0o755),
    ] {
        let content = template
            .replace("@ROLE@", role)
            .replace("@DATA_DIRECTORY@", &quoted_data_directory)
            .replace("@WRITABLE_PATHS@", &writable_paths);
        write_file_atomically(&config_file.with_file_name(name), content.as_bytes(), mode)?;
    }
    Ok(())
}

/// Quotes a path as systemd.syntax(7) requires, and escapes unit specifiers.
fn quote_unit_path(path: &Path) -> String {
    format!("\"{}\"", path.as_os_str().as_encoded_bytes().escape_ascii()).replace('%', "%%")
}
