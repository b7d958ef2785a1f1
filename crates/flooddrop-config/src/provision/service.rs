//! The systemd unit and the install script of a real host.

use std::path::Path;

use crate::{ConfigError, HostPlan, write_file_atomically};

/// Writes the unit and the install script of `host` beside its `config_file`.
pub(crate) fn write_service_files(
    host: &HostPlan,
    config_file: &Path,
    is_enrolled: bool,
) -> Result<(), ConfigError> {
    let role = host.get_role().name();
    let directories = [&host.data_directory, &host.runtime_directory];
    // The script puts them between single quotes.
    let [data_directory, runtime_directory] =
        directories.map(|path| path.to_string_lossy().replace('\'', r"'\''"));
    let kernel_filter = match &host.agent {
        Some(agent) if !agent.interfaces.is_empty() => {
            include_str!("../../templates/kernel-filter.conf")
        }
        _ => "",
    };
    // `ProtectHome=yes` hides these directories even from `ReadWritePaths`.
    let uses_home = ["/home", "/root", "/run/user"]
        .iter()
        .any(|home| directories.iter().any(|path| path.starts_with(home)));
    let [data_path, runtime_path] = directories.map(|path| escape_unit_path(path));
    for (name, template, mode) in [
        (
            &*format!("flooddrop-{role}.service"),
            include_str!("../../templates/flooddrop.service"),
            0o644,
        ),
        ("install", include_str!("../../templates/install"), 0o755),
    ] {
        let content = template
            .replace("@KERNEL_FILTER@", kernel_filter)
            .replace("@ROLE@", role)
            .replace("@IS_ENROLLED@", &is_enrolled.to_string())
            .replace(
                "@PROTECT_HOME@",
                if uses_home { "read-only" } else { "yes" },
            )
            .replace("@DATA_DIRECTORY@", &data_directory)
            .replace("@RUNTIME_DIRECTORY@", &runtime_directory)
            .replace("@DATA_PATH@", &data_path)
            .replace("@RUNTIME_PATH@", &runtime_path);
        write_file_atomically(&config_file.with_file_name(name), content.as_bytes(), mode)?;
    }
    Ok(())
}

/// Escapes a path that a unit has between double quotes.
fn escape_unit_path(path: &Path) -> String {
    // `ReadWritePaths` does not decode C escapes, so no other character may be escaped.
    path.to_string_lossy()
        .replace('\\', r"\\")
        .replace('"', "\\\"")
        .replace('%', "%%")
}
