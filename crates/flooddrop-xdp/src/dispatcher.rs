//! Shares an interface with other XDP programs, as a component of libxdp's dispatcher.
//!
//! `xdp-loader` changes the dispatcher, so its version is that of the other programs. What it has
//! attached is read from the pins that libxdp's `protocol.org` defines. Both need `CAP_SYS_ADMIN`. A
//! process without it relies on a component that [`join_dispatchers`] has left in the pin directory.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use rustix::thread::CapabilitySet;

use crate::assembler::encode_object;
use crate::error::Context;
use crate::interface::remove_xdp_links;
use crate::netlink::{Interface, XdpAttachment};
use crate::pins::{Pins, locate_object};
use crate::setup::{PROGRAM_COUNT, get_programs_name, open_program_array};
use crate::{AttachMode, XdpConfig, program, sys};

const LOADER: &str = "xdp-loader";
/// Some versions fail with these messages while another instance runs, as one may during a boot.
const LOCK_ERRORS: [&str; 2] = ["program lock", "lockfile"];
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// After `xdpdump` at 1, and before `xdp-filter` at 10 and libxdp's default of 50.
const RUN_PRIORITY: &str = "5";
const MAX_COMPONENT_COUNT: usize = 10;
/// libbpf finds a pinned map by the name of its variable, which cannot contain a hyphen.
const MAP_NAME: &str = "flooddrop_programs";
/// The name of a component's pin is this, and the index of its interface.
const PIN_PREFIX: &str = "component-";

fn get_pin_name(device: &Interface) -> String {
    format!("{PIN_PREFIX}{}", device.index)
}

fn is_privileged() -> bool {
    rustix::thread::capabilities(None)
        .is_ok_and(|sets| sets.effective.contains(CapabilitySet::SYS_ADMIN))
}

/// Returns the directory of the pins of `device`'s dispatcher, if it has one.
fn find_dispatcher(device: &Interface) -> Option<PathBuf> {
    let root = PathBuf::from(env::var_os("LIBXDP_BPFFS").unwrap_or("/sys/fs/bpf".into()));
    let program_id = device.query_xdp_attachment()?.program_id;
    let path = root.join(format!("xdp/dispatch-{}-{program_id}", device.index));
    path.is_dir().then_some(path)
}

/// Returns each component of `device`'s dispatcher, with its ID and name.
fn list_components(device: &Interface) -> Vec<(OwnedFd, sys::ProgramInfo)> {
    let Some(directory) = find_dispatcher(device) else {
        return Vec::new();
    };
    let open_component = |index| {
        let path = directory.join(format!("prog{index}-prog"));
        let program = sys::open_pinned_object(&path).ok()?;
        let info = sys::read_program_info(&program).ok()?;
        Some((program, info))
    };
    (0..MAX_COMPONENT_COUNT).map_while(open_component).collect()
}

/// Returns the ID of `component` if `device`'s dispatcher calls it.
fn find_component_id(device: &Interface, component: &OwnedFd) -> Option<u32> {
    let id = sys::read_program_info(component).ok()?.id;
    (list_components(device)
        .iter()
        .any(|(_, info)| info.id == id))
    .then_some(id)
}

/// Returns whether `device` runs `component`. Without privileges, any XDP program counts.
pub(crate) fn is_component_attached(device: &Interface, component: &OwnedFd) -> bool {
    if is_privileged() {
        find_component_id(device, component).is_some()
    } else {
        device.query_xdp_attachment().is_some()
    }
}

/// Returns `config` with the mode [`AttachMode::Libxdp`] if that is implied, and with what it implies.
pub(crate) fn resolve_mode(config: &XdpConfig) -> XdpConfig {
    let has_dispatcher = |name: &String| {
        Interface::find(name).is_ok_and(|device| {
            config.pin_directory.as_ref().is_some_and(|directory| {
                locate_object(directory, &get_pin_name(&device)).exists()
                    || find_dispatcher(&device).is_some()
            })
        })
    };
    let mut config = config.clone();
    if config.mode == AttachMode::Auto && config.interfaces.iter().any(has_dispatcher) {
        config.mode = AttachMode::Libxdp;
    }
    // libxdp loads components without that flag, and a program array needs all programs to agree.
    config.is_multi_buffer &= config.mode != AttachMode::Libxdp;
    config
}

fn run_loader<'a>(arguments: impl IntoIterator<Item = &'a OsStr>) -> io::Result<()> {
    let (mut command, deadline) = (Command::new(LOADER), Instant::now() + LOCK_TIMEOUT);
    // Only that level shows the verifier's log.
    command.args(arguments).arg("-vv");
    let message = loop {
        let output = command.output().add_context(format_args!(
            "cannot run {LOADER}, which the package xdp-tools contains"
        ))?;
        if output.status.success() {
            return Ok(());
        }
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        if !LOCK_ERRORS.iter().any(|text| message.contains(text)) || Instant::now() > deadline {
            break message;
        }
        thread::sleep(LOCK_RETRY_INTERVAL);
    };
    let advice = if message.contains("changes packet data") {
        "; this kernel needs a later libxdp for a component that calls another program"
    } else {
        ""
    };
    Err(io::Error::other(format!(
        "{LOADER} failed{advice}: {}",
        message.trim().lines().last().unwrap_or_default()
    )))
}

fn unload_program(device: &Interface, id: u32) -> io::Result<()> {
    let (name, id) = (device.query_own_name()?, id.to_string());
    run_loader(["unload", &name, "--id", &id].map(OsStr::new))
}

/// Loads a component that calls the elements of `programs`, and returns it.
fn load_component(device: &Interface, programs: &OwnedFd, directory: &Path) -> io::Result<OwnedFd> {
    let entry = program::build_entry_program();
    let (program_name, name) = (entry.name, device.query_own_name()?);
    let object = tempfile::NamedTempFile::with_suffix(".o")?;
    fs::write(&object, encode_object(entry, MAP_NAME, PROGRAM_COUNT))?;
    let previous_ids: Vec<_> = (list_components(device).iter())
        .map(|(_, info)| info.id)
        .collect();
    let load = |mode| {
        let options = [
            "load",
            &name,
            "--mode",
            mode,
            "--prio",
            RUN_PRIORITY,
            "--pin-path",
        ];
        let paths = [directory.as_os_str(), object.path().as_os_str()];
        run_loader(options.map(OsStr::new).into_iter().chain(paths))
    };
    let map_path = directory.join(MAP_NAME);
    drop(fs::remove_file(&map_path));
    sys::pin_object(programs, &map_path)?;
    let result = match device.query_xdp_attachment() {
        Some(XdpAttachment { is_generic, .. }) => load(if is_generic { "skb" } else { "native" }),
        None => load("native").or_else(|error| load("skb").map_err(|_| error)),
    };
    drop(fs::remove_file(&map_path));
    result?;
    let mut components = list_components(device).into_iter();
    let is_new = |info: &sys::ProgramInfo| !previous_ids.contains(&info.id);
    if let Some((component, _)) =
        components.find(|(_, info)| is_new(info) && info.name == program_name)
    {
        return Ok(component);
    }
    // libxdp has attached the program alone, where it would exclude all others.
    if let Some(XdpAttachment { program_id, .. }) = device.query_xdp_attachment()
        && sys::read_program_info(&sys::open_program(program_id)?)?.name == program_name
    {
        unload_program(device, program_id)?;
    }
    Err(io::Error::other(
        "libxdp made no dispatcher, which needs a BPF file system at /sys/fs/bpf, and a kernel that permits extension programs",
    ))
}

/// Returns the name of the pin of `device`'s component, that component, and whether it had to be loaded.
pub(crate) fn attach_component(
    device: &Interface,
    programs: &OwnedFd,
    pins: &Pins,
) -> io::Result<(String, OwnedFd, bool)> {
    let name = get_pin_name(device);
    let component = match (pins.find_object(&name)?, pins.get_directory()) {
        (Some(component), _) if is_component_attached(device, &component) => {
            return Ok((name, component, false));
        }
        (_, Some(directory)) if is_privileged() => {
            remove_xdp_links(device, pins)?;
            load_component(device, programs, directory)?
        }
        _ => {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "joining libxdp's dispatcher needs CAP_SYS_ADMIN; run as root, or restart the unit, which does that first",
            ));
        }
    };
    Ok((name, component, true))
}

/// Removes `component` from `device`'s dispatcher, if it is there.
pub(crate) fn detach_component(device: &Interface, component: &OwnedFd) -> io::Result<()> {
    find_component_id(device, component).map_or(Ok(()), |id| unload_program(device, id))
}

/// Removes the components in `pins` from their dispatchers, except at `retained_interfaces`. Unlike a
/// link, a component stays attached without its pin.
pub(crate) fn detach_components(pins: &Pins, retained_interfaces: &[String]) -> io::Result<()> {
    let retained_names: Vec<_> = (retained_interfaces.iter())
        .filter_map(|name| Some(get_pin_name(&Interface::find(name).ok()?)))
        .collect();
    for name in pins.list_names()? {
        if let Some(Ok(index)) = name.strip_prefix(PIN_PREFIX).map(str::parse)
            && !retained_names.contains(&name)
            && let Some(component) = pins.find_object(&name)?
        {
            detach_component(&Interface::open(index)?, &component)?;
        }
    }
    Ok(())
}

/// Removes the components in `pins` that `config` does not use.
pub(crate) fn detach_unused_components(config: &XdpConfig, pins: &Pins) -> io::Result<()> {
    let is_used = config.mode == AttachMode::Libxdp;
    detach_components(pins, if is_used { &config.interfaces } else { &[] })
}

/// Does the part of attaching with `config` that needs `CAP_SYS_ADMIN`, for a later process that
/// runs as the owner of the pin directory. In another mode than libxdp, it leaves any dispatcher.
pub fn join_dispatchers(config: &XdpConfig) -> io::Result<()> {
    let config = &resolve_mode(config);
    let Some(directory) = &config.pin_directory else {
        return Ok(());
    };
    let mut pins = Pins::open(Some(directory))?;
    detach_unused_components(config, &pins)?;
    if config.mode != AttachMode::Libxdp {
        return Ok(());
    }
    let programs = open_program_array(&pins, config)?;
    pins.store_object(get_programs_name(config), &programs)?;
    for name in &config.interfaces {
        let device = Interface::find(name)?;
        let (pin_name, component, _) = attach_component(&device, &programs, &pins).add_context(
            format_args!("cannot attach to the network interface {name:?}"),
        )?;
        pins.store_object(&pin_name, &component)?;
    }
    pins.change_owner(fs::metadata(directory)?.uid())
}
