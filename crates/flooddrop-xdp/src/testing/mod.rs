//! Isolated networks for tests, benchmarks and demonstrations. They need root, `ip` and `ethtool`.
//!
//! A [`Namespace`] has no link to the host's network and no name. The kernel removes it, with its
//! interfaces, once its handle and its last socket and process are gone.

mod fast_path;
mod interpreter;
mod shedding;
mod trace;

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::process::Command;
use std::thread;

use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::{
    AddressFamily, MMsgHdr, SendAncillaryBuffer, SendFlags, SocketFlags, SocketType,
};

pub use self::fast_path::{
    age_summary, disable_socket_summary, fill_summary, get_summary_side, has_socket_summary,
    is_refusal_log_read, set_hot_rules, start_refusal_log,
};
pub use self::interpreter::{InstructionCount, count_instructions};
pub use self::shedding::{get_busy_period, set_backlog};
pub use self::trace::{FrameTrace, TraceRunner};
use crate::arena::Arena;
use crate::assembler::Program;
use crate::error::Context;
use crate::fast_path::prefilter::Prefilter;
use crate::layout::RuleCounter;
use crate::loaded_filter::MAX_ARENA_BYTES;
use crate::program::{
    XDP_PASS, XDP_TX, build_delay_program, build_drop_program, build_filter_program,
};
use crate::shared_memory::PerCpuArray;
use crate::{XdpConfig, XdpDataPlane, netlink, sys};

fn run_on_thread<T: Send>(task: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(task).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// A network namespace.
pub struct Namespace(File);

impl Namespace {
    /// Creates a namespace that has only its loopback interface.
    pub fn create() -> io::Result<Self> {
        let handle = run_on_thread(|| {
            sys::unshare_network().and_then(|()| File::open("/proc/thread-self/ns/net"))
        });
        let namespace =
            Self(handle.add_context("cannot create a network namespace, which needs root")?);
        namespace.run_command("ip link set lo up")?;
        Ok(namespace)
    }

    /// Returns a path by which other processes can enter the namespace, as with `nsenter --net=PATH`.
    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Moves the calling thread into the namespace.
    pub fn enter(&self) -> io::Result<()> {
        Ok(rustix::thread::move_into_link_name_space(
            self.0.as_fd(),
            None,
        )?)
    }

    /// Runs `task` on a thread inside the namespace. The sockets, threads and processes that it
    /// creates stay inside.
    ///
    /// # Panics
    ///
    /// If the thread cannot enter the namespace.
    pub fn run_inside<T: Send>(&self, task: impl FnOnce() -> T + Send) -> T {
        run_on_thread(|| {
            self.enter()
                .expect("the creator of a namespace can enter it");
            task()
        })
    }

    /// Runs `command_line`, which is split at whitespace, inside the namespace. Returns its standard output.
    pub fn run_command(&self, command_line: &str) -> io::Result<String> {
        let mut words = command_line.split_whitespace();
        let output = self
            .run_inside(|| {
                Command::new(words.next().unwrap_or_default())
                    .args(words)
                    .output()
            })
            .add_context(format_args!("cannot run `{command_line}`"))?;
        if !output.status.success() {
            return Err(io::Error::other(format!(
                "`{command_line}` failed: {}",
                String::from_utf8_lossy(&output.stderr).trim()
            )));
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// Moves the receive poll of `interface` to a kernel thread, so that its queue can overflow.
    pub fn enable_threaded_napi(&self, interface: &str) -> io::Result<()> {
        self.write_interface_file(interface, "threaded", "1")
    }

    /// Does the same with a real-time thread on `processor`. It needs Linux 6.2, which can rename a running interface.
    pub fn enable_real_time_napi(&self, interface: &str, processor: usize) -> io::Result<()> {
        // The thread keeps the name that its interface had, and nothing else identifies it.
        let unique_name = format!("q{:08x}", rand::random::<u32>());
        self.run_command(&format!("ip link set {interface} name {unique_name}"))?;
        self.enable_threaded_napi(&unique_name)?;
        self.run_command(&format!("ip link set {unique_name} name {interface}"))?;
        let thread_id = self.run_command(&format!("pgrep ^napi/{unique_name}"))?;
        self.run_command(&format!("taskset --pid --cpu-list {processor} {thread_id}"))?;
        self.run_command(&format!("chrt --fifo --pid 1 {thread_id}"))
            .map(drop)
    }

    fn write_interface_file(&self, interface: &str, file: &str, value: &str) -> io::Result<()> {
        let script =
            format!("mount -t sysfs sysfs /sys; echo {value} >/sys/class/net/{interface}/{file}");
        let arguments = ["--mount", "sh", "-ec", &script];
        match self.run_inside(|| Command::new("unshare").args(arguments).status())? {
            status if status.success() => Ok(()),
            status => Err(io::Error::other(format!("`{script}` ended with {status}"))),
        }
    }

    /// Runs each of `lines` with [`Self::run_command`].
    pub fn run_commands(&self, lines: &str) -> io::Result<()> {
        lines
            .lines()
            .try_for_each(|line| self.run_command(line).map(drop))
    }

    /// Returns a namespace with the address 10.0.0.2, to which this one translates its `ports`.
    pub fn create_container(&self, ports: &str) -> io::Result<Self> {
        let container = Self::create()?;
        container.connect_to("eth0", self, "container0")?;
        container.run_commands(
            "ip address add 10.0.0.2/24 dev eth0\nip route add default via 10.0.0.1",
        )?;
        self.run_inside(|| std::fs::write("/proc/sys/net/ipv4/ip_forward", "1"))?;
        self.run_commands(&format!(
            "ip address add 10.0.0.1/24 dev container0
             nft table ip nat {{ chain input {{ type nat hook prerouting priority dstnat ; }} ; }}
             nft add rule ip nat input iifname eth0 th dport {{ {ports} }} dnat to 10.0.0.2"
        ))?;
        Ok(container)
    }

    /// Joins this namespace and `peer` by a veth pair. Its MAC addresses are those of
    /// `flooddrop_core::frame::build_ethernet` for a frame that `peer` sends.
    pub fn connect_to(&self, interface: &str, peer: &Self, peer_interface: &str) -> io::Result<()> {
        self.run_command(&format!(
            "ip link add {interface} address 02:00:00:00:00:01 type veth peer name {peer_interface} address 02:00:00:00:00:02 netns {}",
            peer.get_path()
        ))?;
        for (namespace, name) in [(self, interface), (peer, peer_interface)] {
            // Packets then cross as on a wire. Without GRO, an end discards what native XDP transmits to it.
            namespace.run_command(&format!("ethtool --features {name} tx off gro on"))?;
            namespace.run_command(&format!("ip link set {name} addrgenmode none"))?;
            namespace.run_command(&format!("ip link set {name} up"))?;
        }
        Ok(())
    }

    /// Like [`Self::connect_to`], but through the returned namespace, which hands the frames from
    /// `peer` to `processor`. That polls `interface` in software interrupts, as it would poll a card.
    pub fn connect_through_processor(
        &self,
        interface: &str,
        peer: &Self,
        peer_interface: &str,
        processor: usize,
    ) -> io::Result<Self> {
        let wire = Self::create()?;
        self.connect_to(interface, &wire, "inner")?;
        wire.connect_to("outer", peer, peer_interface)?;
        wire.run_command("ethtool --features outer gro off")?;
        for (from, to) in [("outer", "inner"), ("inner", "outer")] {
            wire.run_commands(&format!(
                "tc qdisc add dev {from} clsact
                 tc filter add dev {from} ingress u32 match u32 0 0 action mirred egress redirect dev {to}"
            ))?;
        }
        let mask = format!(
            "{:x}{}",
            1_u32 << (processor % 32),
            ",00000000".repeat(processor / 32)
        );
        wire.write_interface_file("outer", "queues/rx-0/rps_cpus", &mask)?;
        Ok(wire)
    }
}

/// A socket that sends whole Ethernet frames.
pub struct FrameSocket(OwnedFd);

impl AsFd for FrameSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl FrameSocket {
    /// Opens a socket on `interface` of `namespace`.
    pub fn open(namespace: &Namespace, interface: &str) -> io::Result<Self> {
        namespace.run_inside(|| {
            let socket = rustix::net::socket_with(
                AddressFamily::PACKET,
                SocketType::RAW,
                SocketFlags::CLOEXEC,
                None,
            )?;
            sys::bind_packet_socket(&socket, netlink::Interface::find(interface)?.index)?;
            Ok(Self(socket))
        })
    }

    /// Sends `frames` in order. Returns how many were not lost to a full queue.
    pub fn send_frames(&self, mut frames: &[impl AsRef<[u8]>]) -> io::Result<usize> {
        const BATCH_LENGTH: usize = 64;
        let mut sent_count = frames.len();
        while !frames.is_empty() {
            let batch = frames.iter().take(BATCH_LENGTH);
            let mut buffers: Vec<_> = batch
                .map(|frame| {
                    (
                        [IoSlice::new(frame.as_ref())],
                        SendAncillaryBuffer::default(),
                    )
                })
                .collect();
            let mut messages: Vec<_> = buffers
                .iter_mut()
                .map(|(data, control)| MMsgHdr::new(data, control))
                .collect();
            match rustix::net::sendmmsg(&self.0, &mut messages, SendFlags::empty()) {
                Err(rustix::io::Errno::NOBUFS) => {
                    (frames, sent_count) = (&frames[1..], sent_count - 1);
                }
                result => frames = &frames[result?..],
            }
        }
        Ok(sent_count)
    }
}

/// A temporary BPF file system. Dropping it releases all that is pinned there.
pub struct PinDirectory(tempfile::TempDir);

impl PinDirectory {
    /// Mounts the file system.
    pub fn create() -> io::Result<Self> {
        let directory = tempfile::tempdir()?;
        rustix::mount::mount("bpf", directory.path(), "bpf", MountFlags::empty(), None)
            .add_context("cannot mount a BPF file system")?;
        Ok(Self(directory))
    }

    /// Pins an XDP program that drops every frame, and returns its path.
    pub fn pin_drop_program(&self) -> io::Result<PathBuf> {
        self.pin_program("drop-all", &build_drop_program())
    }

    /// Pins an XDP program that spends `delay_ns` on each frame and passes it. On a fast processor,
    /// it ends a delay of over 100 µs early.
    pub fn pin_delay_program(&self, delay_ns: u32) -> io::Result<PathBuf> {
        self.pin_program("delay", &build_delay_program(delay_ns))
    }

    fn pin_program(&self, name: &str, program: &Program) -> io::Result<PathBuf> {
        let (path, hook) = (self.get_path().join(name), XdpConfig::default().get_hook());
        sys::pin_object(&sys::load_program(program, hook, &[])?, &path)?;
        Ok(path)
    }

    /// Returns a value for [`XdpConfig::pin_directory`](crate::XdpConfig::pin_directory).
    pub fn get_path(&self) -> PathBuf {
        self.0.path().to_owned()
    }
}

impl Drop for PinDirectory {
    fn drop(&mut self) {
        let _ = rustix::mount::unmount(self.0.path(), UnmountFlags::DETACH);
    }
}

/// What the XDP program did with a frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum XdpAction {
    /// It passed the frame to the network stack.
    Pass,
    /// It discarded the frame.
    Drop,
    /// It sent this frame in reply.
    Transmit(Vec<u8>),
}

/// Runs the kernel's programs on `frame`, as if the loopback interface of the calling thread's
/// namespace had received it. Nothing is delivered or sent.
pub fn process_frame(data_plane: &XdpDataPlane, frame: &[u8]) -> io::Result<XdpAction> {
    Ok(
        match sys::run_program(&data_plane.objects.entry, frame, 1)? {
            (XDP_PASS, _) => XdpAction::Pass,
            (XDP_TX, reply) => XdpAction::Transmit(reply),
            _ => XdpAction::Drop,
        },
    )
}

/// Passes the filter program for the largest arena to the verifier, without any rules.
pub fn load_largest_filter(data_plane: &XdpDataPlane) -> io::Result<()> {
    let (arena, config) = (Arena::create(MAX_ARENA_BYTES)?, XdpConfig::default());
    let counters = PerCpuArray::<RuleCounter>::create("flooddrop_count", 1)?;
    let prefilter = Prefilter::create()?;
    let own_maps =
        [&counters.memory, &arena.memory, &prefilter.memory].map(|memory| memory.map.as_fd());
    let maps = [&data_plane.objects.get_maps()[..], &own_maps].concat();
    let program = build_filter_program(MAX_ARENA_BYTES, 1, &config);
    sys::load_program(&program, config.get_hook(), &maps).map(drop)
}
