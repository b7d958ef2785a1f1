//! The systemd unit and the install script of a real host.

use std::path::Path;

use crate::{ConfigError, HostPlan, write_file_atomically};

/// Writes the unit and the install script of `host` beside its `config_file`.
pub(crate) fn write_service_files(host: &HostPlan, config_file: &Path) -> Result<(), ConfigError> {
    let role = host.get_role().name();
    // The script puts it between single quotes.
    let quoted_data_directory = host.data_directory.to_string_lossy().replace('\'', r"'\''");
    let directories = [&host.data_directory, &host.runtime_directory];
    // `ProtectHome=yes` hides these directories even from `ReadWritePaths`.
    let uses_home = ["/home", "/root", "/run/user"]
        .iter()
        .any(|home| directories.iter().any(|path| path.starts_with(home)));
    let writable_paths = directories.map(|path| quote_unit_path(path)).join(" ");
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
            .replace(
                "@PROTECT_HOME@",
                if uses_home { "read-only" } else { "yes" },
            )
            .replace("@DATA_DIRECTORY@", &quoted_data_directory)
            .replace("@WRITABLE_PATHS@", &writable_paths);
        write_file_atomically(&config_file.with_file_name(name), content.as_bytes(), mode)?;
    }
    Ok(())
}

/// Quotes a path as systemd.syntax(7) requires, and escapes unit specifiers.
fn quote_unit_path(path: &Path) -> String {
    // `ReadWritePaths` does not decode C escapes, so no other character may be escaped.
    let escaped = path
        .to_string_lossy()
        .replace('\\', r"\\")
        .replace('"', "\\\"");
    format!("\"{escaped}\"").replace('%', "%%")
}
