//! Attaches the kernel data plane to `agent.interfaces`, so that it outlives the process.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use flooddrop_config::{AgentConfig, XdpMode};
use flooddrop_filter::{DataPlane, Filter};
use flooddrop_xdp::{AttachMode, XdpConfig, XdpDataPlane};
use rustix::mount::{MountFlags, UnmountFlags};

const BPF_FILE_SYSTEM_MAGIC: u32 = 0xcafe_4a11;

/// Returns the kernel data plane, or the in-memory filter if `config` names no interface.
pub(crate) fn open_data_plane(config: &AgentConfig) -> io::Result<Arc<dyn DataPlane>> {
    if config.agent.interfaces.is_empty() {
        // Nobody could withdraw the rules that a process with interfaces has left.
        if let Err(error) = detach_data_plane(config) {
            tracing::warn!(%error, "an earlier kernel filter stays until its lease ends");
        }
        return Ok(Arc::new(Filter::new()));
    }
    let (path, mut xdp_config) = (get_pin_directory(config), build_xdp_config(config));
    let was_mounted = is_bpf_file_system(&path);
    let mount_result = if was_mounted {
        Ok(())
    } else {
        mount_bpf_file_system(&path)
    };
    xdp_config.pin_directory.take_if(|_| mount_result.is_err());
    let data_plane = XdpDataPlane::attach(Filter::new(), &xdp_config).inspect_err(|_| {
        if !was_mounted {
            unmount_directory(&path);
        }
    })?;
    if let Err(error) = mount_result {
        let path = path.display();
        tracing::warn!(%error, "cannot mount a BPF file system at {path}, so dropping stops whenever the agent does");
    }
    if let Some(error) = data_plane.get_shedding_error() {
        tracing::warn!(%error, "admission control is off, because the kernel refuses to read a thread's state");
    }
    Ok(Arc::new(data_plane))
}

/// Does the part of attaching to `agent.interfaces` that the systemd unit's agent lacks the privileges for.
pub fn prepare_data_plane(config: &AgentConfig) -> io::Result<()> {
    flooddrop_xdp::join_dispatchers(&build_xdp_config(config))
}

/// Removes from the kernel what a stopped agent with `config` has left there, if anything.
pub fn detach_data_plane(config: &AgentConfig) -> io::Result<()> {
    let path = get_pin_directory(config);
    if is_bpf_file_system(&path) {
        flooddrop_xdp::detach(&build_xdp_config(config))?;
        unmount_directory(&path);
    }
    Ok(())
}

fn get_pin_directory(config: &AgentConfig) -> PathBuf {
    config.node.runtime_directory.join("bpf")
}

fn build_xdp_config(config: &AgentConfig) -> XdpConfig {
    let (agent, xdp) = (&config.agent, &config.agent.xdp);
    XdpConfig {
        interfaces: agent.interfaces.clone(),
        mode: match xdp.mode {
            XdpMode::Auto => AttachMode::Auto,
            XdpMode::Native => AttachMode::Native,
            XdpMode::Generic => AttachMode::Generic,
            XdpMode::Libxdp => AttachMode::Libxdp,
            XdpMode::Chained => AttachMode::Chained,
        },
        sample_rate: agent.sample_rate.get(),
        lease: Duration::from_secs(xdp.lease_s.into()),
        pin_directory: Some(get_pin_directory(config)),
        next_program: xdp.next_program.clone(),
        is_multi_buffer: xdp.multi_buffer,
        has_admission_control: xdp.admission_control,
        ..XdpConfig::default()
    }
}

fn is_bpf_file_system(path: &Path) -> bool {
    rustix::fs::statfs(path)
        .is_ok_and(|status| u32::try_from(status.f_type) == Ok(BPF_FILE_SYSTEM_MAGIC))
}

/// This needs `CAP_SYS_ADMIN`, so the systemd unit does it before the agent starts.
fn mount_bpf_file_system(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    Ok(rustix::mount::mount(
        "bpf",
        path,
        "bpf",
        MountFlags::empty(),
        c"mode=0700",
    )?)
}

/// Without `CAP_SYS_ADMIN` this fails, and leaves only an empty file system.
fn unmount_directory(path: &Path) {
    let _ = rustix::mount::unmount(path, UnmountFlags::DETACH);
}
