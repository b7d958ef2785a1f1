//! Creates or takes over the maps, programs and links that do not depend on the rules.

use std::collections::BTreeSet;
use std::io;
use std::mem::offset_of;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;

use flooddrop_filter::Attachment;
use parking_lot::Mutex;
use rustix::thread::CapabilitySet;

use crate::clock::KernelClock;
use crate::error::Context;
use crate::fast_path::flow_summary::{FlowSummary, SUMMARY_MAP_NAME};
use crate::fast_path::handshake_recorder;
use crate::fast_path::repeats::RepeatLog;
use crate::interface::AttachedInterface;
use crate::layout::{CONNECTION_MAP_NAME, ConnectionMap, NEXT_PROGRAM, Statistics};
use crate::onset_map::OnsetMemory;
use crate::pins::Pins;
use crate::sample_ring::RING_BYTES;
use crate::shared_memory::{PerCpuArray, SharedMemory};
use crate::shedding::SheddingMap;
use crate::sys::{self, MapType};
use crate::tap::TapMaps;
use crate::{AttachMode, XdpConfig, dispatcher, netlink, program};

/// The filter, and the next program.
pub(crate) const PROGRAM_COUNT: u32 = NEXT_PROGRAM + 1;

pub(crate) struct KernelObjects {
    pub(crate) programs: OwnedFd,
    pub(crate) connections: Arc<SharedMemory>,
    pub(crate) summary: Arc<FlowSummary>,
    pub(crate) repeats: Arc<RepeatLog>,
    pub(crate) statistics: PerCpuArray<Statistics>,
    pub(crate) samples: OwnedFd,
    pub(crate) onset: OnsetMemory,
    pub(crate) taps: Arc<TapMaps>,
    pub(crate) shedding: SharedMemory,
    pub(crate) entry: OwnedFd,
    interfaces: Mutex<Vec<AttachedInterface>>,
    pub(crate) pins: Mutex<Pins>,
    /// The network namespace of the interfaces.
    namespace: Option<PathBuf>,
}

impl KernelObjects {
    /// Pins only after all else has succeeded, so that a failed first start leaves nothing attached.
    pub(crate) fn create(config: &XdpConfig) -> io::Result<Self> {
        config
            .interfaces
            .iter()
            .try_for_each(|name| netlink::Interface::find(name).map(drop))?;
        if matches!(config.mode, AttachMode::Chained | AttachMode::Libxdp)
            && config.pin_directory.is_none()
        {
            return Err(io::Error::other(
                "the attach modes \"chained\" and \"libxdp\" need a pin directory",
            ));
        }
        check_capabilities()?;
        let pins = Pins::open(config.pin_directory.as_deref())?;
        dispatcher::detach_unused_components(config, &pins)?;
        let programs = open_program_array(&pins, config)?;
        let has_predecessor = pins.find_object(CONNECTION_MAP_NAME)?.is_some();
        let connections = Arc::new(open_connection_map(&pins)?);
        let objects = Self {
            entry: sys::load_program(
                &program::build_entry_program(),
                config.get_hook(),
                &[programs.as_fd()],
            )?,
            statistics: PerCpuArray::create("flooddrop_stats", 1)?,
            samples: sys::create_map("flooddrop_ring", MapType::RingBuffer(RING_BYTES))
                .add_context("cannot create the ring buffer")?,
            onset: OnsetMemory::create()?,
            taps: Arc::new(TapMaps::create()?),
            shedding: SharedMemory::create("flooddrop_shed", size_of::<SheddingMap>(), 1)?,
            summary: Arc::new(FlowSummary::open(&pins)?),
            repeats: Arc::new(RepeatLog::create()?),
            interfaces: Mutex::default(),
            namespace: identify_namespace(),
            programs,
            connections,
            pins: Mutex::new(pins),
        };
        // The previous process may have had other interfaces.
        objects.summary.invalidate_sockets();
        objects.chain_next_program(config)?;
        let names = config
            .interfaces
            .iter()
            .collect::<BTreeSet<_>>()
            .into_iter();
        *objects.interfaces.lock() = names
            .map(|name| objects.attach_interface(name, config))
            .collect::<io::Result<_>>()?;
        if has_predecessor {
            objects
                .summary
                .start_recording(KernelClock::open()?.read_time_ns());
        }
        objects.pin_objects(config)?;
        Ok(objects)
    }

    /// Returns whether the calling thread is in the network namespace of the interfaces.
    pub(crate) fn is_in_namespace(&self) -> bool {
        identify_namespace() == self.namespace
    }

    fn attach_interface(&self, name: &str, config: &XdpConfig) -> io::Result<AttachedInterface> {
        AttachedInterface::attach(name, self, &self.pins.lock(), config)
    }

    /// Attaches to each interface that has been deleted and created again, as a bond is when the
    /// network configuration is reloaded. [`Self::get_attachments`] omits it until that succeeds.
    pub(crate) fn reattach_interfaces(&self, config: &XdpConfig) {
        if !self.is_in_namespace() {
            return;
        }
        for interface in self.interfaces.lock().iter_mut() {
            drop(interface.check_transmissions(
                &self.entry,
                &mut self.pins.lock(),
                config.get_hook(),
            ));
            if interface.is_attached(&self.entry) {
                continue;
            }
            // The new interface can have the previous one's index, but has had no egress program.
            self.summary.invalidate_sockets();
            if let Ok(mut new) = self.attach_interface(&interface.attachment.interface, config)
                && new.pin_links(&mut self.pins.lock()).is_ok()
            {
                interface.replace_with(new);
            }
        }
    }

    /// Returns `None` instead of waiting for [`Self::reattach_interfaces`].
    pub(crate) fn try_list_interface_indexes(&self) -> Option<Vec<u32>> {
        let interfaces = self.interfaces.try_lock()?;
        Some((interfaces.iter().map(|interface| interface.device.index)).collect())
    }

    pub(crate) fn get_attachments(&self) -> Vec<Attachment> {
        let interfaces = self.interfaces.lock();
        let existing = interfaces
            .iter()
            .filter(|interface| interface.is_attached(&self.entry));
        existing
            .map(|interface| interface.attachment.clone())
            .collect()
    }

    fn chain_next_program(&self, config: &XdpConfig) -> io::Result<()> {
        let Some(path) = &config.next_program else {
            return sys::store_program(&self.programs, NEXT_PROGRAM, None);
        };
        let result = sys::open_pinned_object(path)
            .and_then(|next| sys::store_program(&self.programs, NEXT_PROGRAM, Some(&next)));
        let support = if config.is_multi_buffer {
            "with"
        } else {
            "without"
        };
        result.add_context(format_args!(
            "cannot chain {}, which must be a pinned XDP program {support} multi-buffer support",
            path.display()
        ))
    }

    fn pin_objects(&self, config: &XdpConfig) -> io::Result<()> {
        let (mut interfaces, mut pins) = (self.interfaces.lock(), self.pins.lock());
        pins.store_object(get_programs_name(config), &self.programs)?;
        pins.store_object(CONNECTION_MAP_NAME, &self.connections.map)?;
        pins.store_object(SUMMARY_MAP_NAME, &self.summary.0.map)?;
        pins.store_object("entry", &self.entry)?;
        interfaces
            .iter_mut()
            .try_for_each(|interface| interface.pin_links(&mut pins))?;
        pins.retain_objects(handshake_recorder::PIN_PREFIX)?;
        pins.remove_unused_objects()
    }

    /// Returns the maps in the order of `MapIndex`.
    pub(crate) fn get_maps(&self) -> [BorrowedFd<'_>; 11] {
        [
            &self.programs,
            &self.connections.map,
            &self.statistics.memory.map,
            &self.samples,
            &self.onset.0.map,
            &self.taps.memory.map,
            &self.taps.rings,
            &self.summary.0.map,
            &self.repeats.memory.map,
            &self.repeats.ring,
            &self.shedding.map,
        ]
        .map(AsFd::as_fd)
    }
}

fn identify_namespace() -> Option<PathBuf> {
    std::fs::read_link("/proc/thread-self/ns/net").ok()
}

pub(crate) fn open_program_array(pins: &Pins, config: &XdpConfig) -> io::Result<OwnedFd> {
    match pins.find_object(get_programs_name(config))? {
        Some(map) => Ok(map),
        None => sys::create_map("flooddrop_progs", MapType::ProgramArray(PROGRAM_COUNT))
            .add_context("the bpf system call cannot create a map"),
    }
}

/// An array holds only programs that agree on multi-buffer support.
pub(crate) fn get_programs_name(config: &XdpConfig) -> &'static str {
    if config.is_multi_buffer {
        "programs"
    } else {
        "single-buffer-programs"
    }
}

fn open_connection_map(pins: &Pins) -> io::Result<SharedMemory> {
    let byte_count = size_of::<ConnectionMap>();
    if let Some(map) = pins.find_object(CONNECTION_MAP_NAME)? {
        return SharedMemory::from_map(map, byte_count);
    }
    let memory = SharedMemory::create("flooddrop_flows", byte_count, 1)?;
    memory.write_values(
        offset_of!(ConnectionMap, header.hash_key),
        &rand::random::<[u64; 2]>().map(|word| word | 1),
    );
    Ok(memory)
}

fn check_capabilities() -> io::Result<()> {
    let effective = rustix::thread::capabilities(None)?.effective;
    let missing_names: Vec<_> = [
        ("CAP_BPF", CapabilitySet::BPF | CapabilitySet::SYS_ADMIN),
        ("CAP_NET_ADMIN", CapabilitySet::NET_ADMIN),
        (
            "CAP_PERFMON",
            CapabilitySet::PERFMON | CapabilitySet::SYS_ADMIN,
        ),
    ]
    .into_iter()
    .filter_map(|(name, alternatives)| (!effective.intersects(alternatives)).then_some(name))
    .collect();
    if missing_names.is_empty() {
        return Ok(());
    }
    let message = format!(
        "dropping in the kernel needs {}; run as root, or grant that to the service",
        missing_names.join(", ")
    );
    Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
}

/// Removes the programs that an [`XdpDataPlane`](crate::XdpDataPlane) with `config` has left pinned.
/// That data plane must have been dropped.
pub fn detach(config: &XdpConfig) -> io::Result<()> {
    let mut pins = Pins::open(config.pin_directory.as_deref())?;
    dispatcher::detach_components(&pins, &[])?;
    // The filter goes first: it relies on the handshake recorders, and detaching them can take seconds.
    pins.retain_objects(handshake_recorder::PIN_PREFIX)?;
    pins.remove_unused_objects()?;
    (pins.list_names()?.iter()).try_for_each(|name| pins.remove_object(name))?;
    drop(pins);
    let interfaces = config
        .interfaces
        .iter()
        .filter_map(|name| netlink::Interface::find(name).ok());
    interfaces.for_each(|interface| interface.detach_egress_filter());
    // This fails for a mount point, or a directory with other files.
    drop(config.pin_directory.as_ref().map(std::fs::remove_dir));
    Ok(())
}
