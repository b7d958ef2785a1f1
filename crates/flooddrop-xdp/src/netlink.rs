//! The few routing netlink requests that attaching needs. The constants are those of `linux/rtnetlink.h`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::error::Context;
use crate::layout::convert_to_u32;

const HEADER_BYTES: usize = 16;
const TCA_BPF_FD: u16 = 6;
const TCA_BPF_FLAGS: u16 = 8;
const DIRECT_ACTION: u32 = 1;
const CLSACT_HANDLE: u32 = 0xffff_0000;
const CLSACT_PARENT: u32 = 0xffff_fff1;
const EGRESS_PARENT: u32 = 0xffff_fff3;
/// Tells this filter from others of the same priority.
const FILTER_HANDLE: u32 = 0x000f_100d;
/// A priority holds filters of only one kind, so the first that accepts this one is used.
const FILTER_PRIORITIES: std::ops::Range<u32> = 1..9;

fn encode_attribute(attribute_type: u16, value: &[u8]) -> Vec<u8> {
    let header = u32::from(attribute_type) << 16 | convert_to_u32(4 + value.len());
    let mut bytes = [&header.to_le_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// A network interface, and a socket in its namespace.
pub(crate) struct Interface {
    socket: OwnedFd,
    pub(crate) index: u32,
}

impl Interface {
    /// Sends one request, and returns the first words of the reply's body.
    fn send_request(
        &self,
        message_type: u16,
        flags: i32,
        header: &[u32],
        attributes: &[Vec<u8>],
    ) -> io::Result<[u32; 2]> {
        let body = [bytemuck::cast_slice(header), &attributes.concat()[..]].concat();
        // Each request must get exactly one reply.
        let acknowledgment = if message_type == libc::RTM_GETLINK {
            0
        } else {
            libc::NLM_F_ACK
        };
        let flags = (flags | libc::NLM_F_REQUEST | acknowledgment).cast_unsigned();
        let message_header = [
            convert_to_u32(HEADER_BYTES + body.len()),
            flags << 16 | u32::from(message_type),
            0,
            0,
        ];
        rustix::net::send(
            &self.socket,
            &[bytemuck::cast_slice(&message_header), &body[..]].concat(),
            SendFlags::empty(),
        )?;
        let mut reply = [0_u32; 6];
        rustix::net::recv(
            &self.socket,
            bytemuck::bytes_of_mut(&mut reply),
            RecvFlags::empty(),
        )?;
        let [_, reply_type, _, _, first, second] = reply;
        if (reply_type & 0xffff).cast_signed() == libc::NLMSG_ERROR && first != 0 {
            return Err(io::Error::from_raw_os_error(-first.cast_signed()));
        }
        Ok([first, second])
    }

    /// Returns the family and type, and the index, of the interface called `name`.
    fn query_name(&self, name: &str) -> io::Result<[u32; 2]> {
        let attribute = encode_attribute(libc::IFLA_ALT_IFNAME, format!("{name}\0").as_bytes());
        self.send_request(libc::RTM_GETLINK, 0, &[0; 4], &[attribute])
    }

    /// Returns whether another interface is now called `name`.
    pub(crate) fn has_lost_name(&self, name: &str) -> bool {
        self.query_name(name)
            .is_ok_and(|[_, index]| index != self.index)
    }

    /// Returns how many frames from native XDP a veth has delivered and discarded. `None` for other drivers.
    pub(crate) fn count_veth_transmissions(&self) -> Option<[u64; 2]> {
        let name = rustix::net::netdevice::index_to_name(&self.socket, self.index).ok()?;
        let statistics = crate::sys::read_veth_statistics(&self.socket, &name).ok()?;
        (!statistics.is_empty()).then(|| {
            ["_xdp_tx", "_xdp_tx_errors"].map(|suffix| {
                let queues = statistics.iter().filter(|(name, _)| name.ends_with(suffix));
                queues.map(|(_, value)| value).sum()
            })
        })
    }

    /// Finds the interface called `name`, which must carry Ethernet frames, in this thread's namespace.
    pub(crate) fn find(name: &str) -> io::Result<Self> {
        let socket = rustix::net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            None,
        )
        .add_context("cannot open an AF_NETLINK socket")?;
        let interface = Self { socket, index: 0 };
        let [family_and_type, index] = interface
            .query_name(name)
            .add_context(format_args!("cannot find the network interface {name:?}"))?;
        if ![libc::ARPHRD_ETHER, libc::ARPHRD_LOOPBACK].contains(&((family_and_type >> 16) as u16))
        {
            return Err(io::Error::other(format!(
                "the network interface {name:?} does not carry Ethernet frames; name the interface below it"
            )));
        }
        Ok(Self { index, ..interface })
    }

    /// Returns whether the interface has been deleted, which detaches its programs.
    pub(crate) fn is_deleted(&self) -> bool {
        let reply = self.send_request(libc::RTM_GETLINK, 0, &[0, self.index, 0, 0], &[]);
        reply.is_err_and(|error| error.raw_os_error() == Some(libc::ENODEV))
    }

    fn send_filter_request(
        &self,
        message_type: u16,
        flags: i32,
        priority: u32,
        options: &[u8],
    ) -> io::Result<()> {
        const ALL_PROTOCOLS: u16 = 3_u16.to_be();
        let header = [
            0,
            self.index,
            FILTER_HANDLE,
            EGRESS_PARENT,
            priority << 16 | u32::from(ALL_PROTOCOLS),
        ];
        let attributes = [
            encode_attribute(libc::TCA_KIND, b"bpf\0"),
            encode_attribute(libc::TCA_OPTIONS, options),
        ];
        self.send_request(message_type, flags, &header, &attributes)
            .map(drop)
    }

    /// Attaches `program` as a traffic control filter, replacing only an earlier one of ours.
    pub(crate) fn attach_egress_filter(&self, program: &OwnedFd) -> io::Result<()> {
        let header = [0, self.index, CLSACT_HANDLE, CLSACT_PARENT, 0];
        self.send_request(
            libc::RTM_NEWQDISC,
            libc::NLM_F_CREATE,
            &header,
            &[encode_attribute(libc::TCA_KIND, b"clsact\0")],
        )
        .add_context(
            "cannot add a clsact qdisc, which needs the module sch_ingress and no ingress qdisc",
        )?;
        let options = [
            encode_attribute(TCA_BPF_FD, &program.as_raw_fd().to_le_bytes()),
            encode_attribute(TCA_BPF_FLAGS, &DIRECT_ACTION.to_le_bytes()),
        ];
        let attach = |priority| {
            self.send_filter_request(
                libc::RTM_NEWTFILTER,
                libc::NLM_F_CREATE,
                priority,
                &options.concat(),
            )
        };
        FILTER_PRIORITIES
            .skip(1)
            .fold(attach(FILTER_PRIORITIES.start), |result, priority| {
                result.or_else(|_| attach(priority))
            })
            .add_context("cannot add a traffic control filter, which needs the module cls_bpf")
    }

    /// Removes the filter of [`Self::attach_egress_filter`], if there is one.
    pub(crate) fn detach_egress_filter(&self) {
        for priority in FILTER_PRIORITIES {
            drop(self.send_filter_request(libc::RTM_DELTFILTER, 0, priority, &[]));
        }
    }
}
