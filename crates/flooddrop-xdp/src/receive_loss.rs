//! Counts the packets that the interfaces lose before XDP, because a receive queue is full.
//!
//! No counter means that in every driver, and some include the filter's drops. The sources for
//! [`select_source`] are in `journal/saturation.md`.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flooddrop_filter::LossCounter;
use parking_lot::Mutex;

use crate::loss_attribution::DeviceLoss;
use crate::netlink::LinkCounter::{self, RxDropped, RxFifoErrors, RxMissedErrors, TxDropped};
use crate::netlink::{Interface, LinkAddress};

/// The time between two readings of a counter that is always current.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Any other is read this many times per update, since a reading may cost a command to the firmware.
const POLLS_PER_UPDATE: u32 = 10;
/// Most drivers copy the hardware's counters in a periodic task, with this interval.
const HARDWARE_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A device's recent loss falls by a factor of e in this many update intervals.
const DECAY_UPDATE_COUNT: u32 = 4;
/// Interfaces can be created again, and a bond can get other members.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);

/// Where a driver counts the packets for which a receive queue had no room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LossSource {
    /// The sum of these counters of the interface.
    Link(&'static [LinkCounter]),
    /// This statistic of `ethtool -S`.
    Driver(&'static str),
    /// The transmit drops of the other end of a veth.
    Peer,
}

fn select_source(driver_name: &str) -> LossSource {
    match driver_name {
        "veth" => LossSource::Peer,
        // Its `rx_dropped` includes the drops of XDP.
        "ena" => LossSource::Driver("rx_drops"),
        // Only `ethtool -S` has the drops at a full ring, as opposed to a full buffer on the card.
        "ixgbe" => LossSource::Driver("rx_no_dma_resources"),
        // Which of the two they use depends on the kernel's version. Neither includes XDP.
        "mlx5_core" | "mlx4_en" | "i40e" | "iavf" | "ice" => {
            LossSource::Link(&[RxDropped, RxMissedErrors])
        }
        "igb" => LossSource::Link(&[RxFifoErrors]),
        // The kernel defines this counter so. Elsewhere `rx_dropped` may include XDP, as in virtio_net.
        _ => LossSource::Link(&[RxMissedErrors]),
    }
}

/// An interface that has receive queues of its own.
struct Device {
    interface: Interface,
    source: LossSource,
    /// The interface whose link counters are read.
    counted_link: LinkAddress,
    last_count: Option<u64>,
    recent_loss: DeviceLoss,
}

impl Device {
    /// Opens the device `index`, which is the configured interface `root_index` or a member of it.
    fn open(index: u32, root_index: u32) -> io::Result<Self> {
        let interface = Interface::open(index)?;
        let source = select_source(&interface.read_driver_name().unwrap_or_default());
        let mut counted_link = LinkAddress {
            index,
            namespace_id: None,
        };
        if source == LossSource::Peer {
            let peer = interface.query_link(counted_link)?.get_peer();
            counted_link = peer.ok_or(io::ErrorKind::NotFound)?;
        }
        Ok(Self {
            interface,
            source,
            counted_link,
            last_count: None,
            recent_loss: DeviceLoss {
                interface_indexes: [index, root_index],
                loss: 0.0,
            },
        })
    }

    fn read_count(&self) -> Option<u64> {
        let counters = match self.source {
            LossSource::Link(counters) => counters,
            LossSource::Peer => &[TxDropped],
            LossSource::Driver(name) => {
                let mut statistics = self.interface.read_driver_statistics().ok()?.into_iter();
                return statistics.find_map(|(other, value)| (other == name).then_some(value));
            }
        };
        let link = self.interface.query_link(self.counted_link).ok()?;
        Some((counters.iter().map(|counter| link.get_counter(*counter))).sum())
    }

    /// Returns the packets that were lost since the last call. A counter that was reset adds none.
    /// The recent loss is first multiplied by `decay`.
    fn take_lost_count(&mut self, decay: f64) -> u64 {
        let count = self.read_count();
        let counts = count.zip(std::mem::replace(&mut self.last_count, count));
        let lost_count = counts.map_or(0, |(count, last_count)| count.saturating_sub(last_count));
        self.recent_loss.loss = self.recent_loss.loss * decay + lost_count as f64;
        lost_count
    }

    fn get_update_interval(&self) -> Duration {
        match self.source {
            LossSource::Peer => MIN_POLL_INTERVAL,
            _ => HARDWARE_UPDATE_INTERVAL,
        }
    }
}

/// Adds the index of `interface` to `indexes`, or those of its members: a bond sums their
/// counters, whatever these mean.
fn collect_device_indexes(interface: &Interface, indexes: &mut Vec<u32>) {
    if let Ok("bonding" | "team") = interface.read_driver_name().as_deref() {
        let members = interface.list_members().unwrap_or_default();
        for member in members.into_iter().flat_map(Interface::open) {
            collect_device_indexes(&member, indexes);
        }
    } else {
        indexes.push(interface.index);
    }
}

/// Makes `devices` those of the interfaces called `names`.
fn discover_devices(names: &[String], devices: &mut BTreeMap<u32, Device>) {
    let mut roots = BTreeMap::new();
    for interface in names.iter().flat_map(|name| Interface::find(name)) {
        let mut indexes = Vec::new();
        collect_device_indexes(&interface, &mut indexes);
        roots.extend(indexes.into_iter().map(|index| (index, interface.index)));
    }
    devices.retain(|index, device| {
        roots.get(index) == Some(&device.recent_loss.interface_indexes[1])
            && device.last_count.is_some()
    });
    roots.retain(|index, _| !devices.contains_key(index));
    devices.extend(
        (roots.into_iter())
            .filter_map(|(index, root)| Some((index, Device::open(index, root).ok()?))),
    );
}

/// The total, and each device's recent loss.
type Readings = (LossCounter, Vec<DeviceLoss>);

/// Updates `shared` until its last owner has dropped it.
fn poll_devices(names: &[String], shared: &Weak<Mutex<Readings>>) {
    let (mut devices, mut counter) = (BTreeMap::<u32, Device>::new(), LossCounter::default());
    let mut discovery_time = Instant::now();
    while let Some(readings) = shared.upgrade() {
        let losses = devices.values().map(|device| device.recent_loss);
        *readings.lock() = (counter, losses.collect());
        drop(readings);
        let start_time = Instant::now();
        if Instant::now() >= discovery_time {
            discover_devices(names, &mut devices);
            discovery_time = Instant::now() + DISCOVERY_INTERVAL;
        } else {
            std::thread::sleep(MIN_POLL_INTERVAL.max(counter.update_interval / POLLS_PER_UPDATE));
        }
        let decay_duration = DECAY_UPDATE_COUNT * counter.update_interval.max(MIN_POLL_INTERVAL);
        let decay = (-start_time.elapsed().div_duration_f64(decay_duration)).exp();
        counter.packets += devices
            .values_mut()
            .map(|device| device.take_lost_count(decay))
            .sum::<u64>();
        let intervals = devices.values().map(Device::get_update_interval);
        counter.update_interval = intervals.max().unwrap_or(HARDWARE_UPDATE_INTERVAL);
    }
}

/// Reads the counters on a thread of its own, because each reading waits for the kernel's RTNL
/// lock, which any change to the host's network configuration holds.
pub(crate) struct LossMonitor(Arc<Mutex<Readings>>);

impl LossMonitor {
    /// Starts to count for the interfaces called `names`, in the calling thread's network namespace.
    pub(crate) fn start(names: Vec<String>) -> io::Result<Self> {
        let counter = Arc::default();
        let shared = Arc::downgrade(&counter);
        std::thread::Builder::new()
            .name("loss-monitor".to_owned())
            .spawn(move || poll_devices(&names, &shared))?;
        Ok(Self(counter))
    }

    pub(crate) fn get_counter(&self) -> LossCounter {
        self.0.lock().0
    }

    pub(crate) fn list_device_losses(&self) -> Vec<DeviceLoss> {
        self.0.lock().1.clone()
    }
}
