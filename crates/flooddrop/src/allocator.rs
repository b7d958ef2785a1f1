//! The allocator setting of long-running processes. `journal/code-review.md` has the measurements.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

const MMAP_THRESHOLD_VARIABLE: &str = "MALLOC_MMAP_THRESHOLD_";
const MMAP_THRESHOLD_BYTES: usize = 1 << 20;
/// A fixed `mmap` threshold also fixes this one, at 128 KiB. Mining would then return its buffers to
/// the kernel and fault them in again, several times in each pass.
const TRIM_THRESHOLD_VARIABLE: &str = "MALLOC_TRIM_THRESHOLD_";
const TRIM_THRESHOLD_BYTES: usize = 4 << 20;

/// Executes this program again, with the same process ID and a fixed `mmap` threshold, unless the
/// environment already sets one. Call it before starting a thread or reading any input.
///
/// By default glibc raises the threshold to the largest buffer freed so far, and smaller buffers then
/// stay resident when freed. It reads the variable only at start-up, and `mallopt` is an unsafe call.
pub(crate) fn set_mmap_threshold() {
    if !cfg!(target_env = "gnu") || env::var_os(MMAP_THRESHOLD_VARIABLE).is_some() {
        return;
    }
    let mut arguments = env::args_os();
    let error = match env::current_exe() {
        Ok(executable) => Command::new(executable)
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(MMAP_THRESHOLD_VARIABLE, MMAP_THRESHOLD_BYTES.to_string())
            .env(TRIM_THRESHOLD_VARIABLE, TRIM_THRESHOLD_BYTES.to_string())
            .exec(),
        Err(error) => error,
    };
    tracing::warn!(%error, "cannot set {MMAP_THRESHOLD_VARIABLE}; resident memory may be higher");
}
