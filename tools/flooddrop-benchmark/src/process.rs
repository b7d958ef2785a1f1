//! Child processes that end with the driver, and the clock that they share.

use std::ffi::{OsStr, OsString};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use rustix::thread::CpuSet;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Reads the machine's monotonic clock, which is comparable between processes.
pub(crate) fn read_clock() -> Duration {
    clock_gettime(ClockId::Monotonic)
        .try_into()
        .unwrap_or_default()
}

/// Raises the limit of open files to its maximum.
pub(crate) fn raise_file_limit() -> Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?;
    Ok(())
}

/// Replaces this process with `program`, which the kernel kills if the driver dies.
pub(crate) fn execute_as_child(program: &OsStr, arguments: &[OsString]) -> Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    raise_file_limit()?;
    Err(Command::new(program).args(arguments).exec())
        .with_context(|| format!("cannot run {}", program.display()))
}

pub(crate) fn read_json_line<T: DeserializeOwned>(mut reader: impl BufRead) -> Result<T> {
    let mut line = String::new();
    anyhow::ensure!(
        reader.read_line(&mut line)? > 0,
        "the other process of the trial has exited"
    );
    Ok(serde_json::from_str(&line)?)
}

fn read_cpu_time_s(task_directory: &Path) -> Result<f64> {
    let stat = std::fs::read_to_string(task_directory.join("stat"))?;
    let (_, fields) = stat
        .rsplit_once(')')
        .context("/proc/PID/stat has no process name")?;
    let tick_count = fields
        .split_whitespace()
        .skip(11)
        .take(2)
        .map(str::parse::<f64>)
        .sum::<Result<f64, _>>()?;
    Ok(tick_count / rustix::param::clock_ticks_per_second() as f64)
}

/// A child process. Dropping it kills the process.
pub(crate) struct ChildProcess {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl ChildProcess {
    pub(crate) fn spawn(
        program: impl AsRef<OsStr>,
        arguments: &[impl AsRef<OsStr>],
        error_output: Stdio,
    ) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .arg("execute")
            .arg(program)
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(error_output)
            .spawn()?;
        let output = BufReader::new(child.stdout.take().context("stdout is not piped")?);
        Ok(Self { child, output })
    }

    pub(crate) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn send_json(&mut self, value: &impl Serialize) -> Result<()> {
        let input = self.child.stdin.as_mut().context("stdin is not piped")?;
        Ok(writeln!(input, "{}", serde_json::to_string(value)?)?)
    }

    pub(crate) fn receive_json<T: DeserializeOwned>(&mut self) -> Result<T> {
        read_json_line(&mut self.output)
    }

    pub(crate) fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(rustix::process::kill_process(
            Pid::from_child(&self.child),
            signal,
        )?)
    }

    /// Raises the main thread's nice value by 5, which leaves it a third of its weight.
    pub(crate) fn lower_priority(&self) -> Result<()> {
        let pid = Some(Pid::from_child(&self.child));
        let nice_value = rustix::process::getpriority_process(pid)? + 5;
        Ok(rustix::process::setpriority_process(pid, nice_value)?)
    }

    /// Restricts every running thread to `cores`.
    pub(crate) fn set_affinity(&self, cores: &CpuSet) -> Result<()> {
        for entry in std::fs::read_dir(format!("/proc/{}/task", self.child.id()))? {
            let thread = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match rustix::thread::sched_setaffinity(thread, cores) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    /// Returns the user and system time of all threads, also after the process was killed.
    pub(crate) fn read_cpu_time_s(&self) -> Result<f64> {
        read_cpu_time_s(Path::new(&format!("/proc/{}", self.child.id())))
    }

    /// Returns the directory and the CPU time of each thread that is still running.
    pub(crate) fn iter_thread_times_s(&self) -> impl Iterator<Item = (PathBuf, f64)> {
        let entries = std::fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter();
        entries
            .flatten()
            .flatten()
            .filter_map(|entry| Some((entry.path(), read_cpu_time_s(&entry.path()).ok()?)))
    }

    /// Returns the peak resident memory, unless the process was killed.
    pub(crate) fn read_peak_memory_mib(&self) -> Option<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).ok()?;
        Some(
            status
                .split_once("VmHWM:")?
                .1
                .split_whitespace()
                .next()?
                .parse::<u64>()
                .ok()?
                / 1024,
        )
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // These fail only if the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
