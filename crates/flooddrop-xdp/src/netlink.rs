//! The few routing netlink requests that attaching and the loss counters need.
//! The constants are those of `linux/rtnetlink.h`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use bytemuck::Pod;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

use crate::error::Context;
use crate::layout::convert_to_u32;

const HEADER_BYTES: usize = 16;
/// The size of `struct ifinfomsg`.
const LINK_HEADER_BYTES: usize = 16;
/// The kernel puts at most this much of a dump into one datagram.
const MAX_DATAGRAM_BYTES: usize = 32 << 10;
const IFLA_XDP_PROG_ID: u16 = 4;
const IFLA_XDP_SKB_PROG_ID: u16 = 6;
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

/// Returns the value of the attribute `attribute_type` in `attributes`.
fn find_attribute(mut attributes: &[u8], attribute_type: u16) -> Option<&[u8]> {
    loop {
        let [length, found_type]: [u16; 2] = read_value(attributes)?;
        if found_type == attribute_type {
            return attributes.get(4..length.into());
        }
        attributes = attributes.get(usize::from(length).max(4).next_multiple_of(4)..)?;
    }
}

fn read_value<T: Pod>(bytes: &[u8]) -> Option<T> {
    Some(bytemuck::pod_read_unaligned(bytes.get(..size_of::<T>())?))
}

pub(crate) fn open_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC;
    rustix::net::socket_with(AddressFamily::NETLINK, SocketType::RAW, flags, None)
        .add_context("cannot open an AF_NETLINK socket")
}

/// Sends one request, and returns the body of each reply: one, unless `flags` ask for a dump.
fn send_request(
    socket: &OwnedFd,
    message_type: u16,
    flags: i32,
    header: &[u32],
    attributes: &[Vec<u8>],
) -> io::Result<Vec<Vec<u8>>> {
    let body = [bytemuck::cast_slice(header), &attributes.concat()[..]].concat();
    // Each request must get a reply.
    let (is_query, is_dump) = (message_type == libc::RTM_GETLINK, flags == libc::NLM_F_DUMP);
    let acknowledgment = if is_query { 0 } else { libc::NLM_F_ACK };
    let flags = (flags | libc::NLM_F_REQUEST | acknowledgment).cast_unsigned();
    let message_header = [
        convert_to_u32(HEADER_BYTES + body.len()),
        flags << 16 | u32::from(message_type),
        0,
        0,
    ];
    let request = [bytemuck::cast_slice(&message_header), &body[..]].concat();
    rustix::net::send(socket, &request, SendFlags::empty())?;
    let (mut bodies, mut buffer) = (Vec::new(), vec![0; MAX_DATAGRAM_BYTES]);
    while is_dump || bodies.is_empty() {
        let (length, _) = rustix::net::recv(socket, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..length];
        while let Some([length, reply_type]) = read_value::<[u32; 2]>(messages) {
            let end = (length as usize).max(HEADER_BYTES).next_multiple_of(4);
            let message;
            (message, messages) = messages.split_at(end.min(messages.len()));
            let body = message.get(HEADER_BYTES..).unwrap_or_default();
            match ((reply_type & 0xffff).cast_signed(), read_value::<i32>(body)) {
                (libc::NLMSG_ERROR | libc::NLMSG_DONE, Some(error @ ..0)) => {
                    return Err(io::Error::from_raw_os_error(-error));
                }
                (libc::NLMSG_DONE, _) => return Ok(bodies),
                _ => bodies.push(body.to_vec()),
            }
        }
    }
    Ok(bodies)
}

/// The kernel's description of an interface: a `struct ifinfomsg`, and attributes.
pub(crate) struct Link(Vec<u8>);

/// The fields of `struct rtnl_link_stats64` that can count lost packets, by their index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkCounter {
    RxDropped = 6,
    TxDropped = 7,
    RxFifoErrors = 14,
    RxMissedErrors = 15,
}

impl Link {
    fn read_attribute<T: Pod>(&self, attribute_type: u16) -> Option<T> {
        read_value(find_attribute(
            self.0.get(LINK_HEADER_BYTES..)?,
            attribute_type,
        )?)
    }

    pub(crate) fn get_hardware_type(&self) -> u16 {
        read_value(&self.0).map_or(0, |[_, hardware_type]: [u16; 2]| hardware_type)
    }

    pub(crate) fn get_index(&self) -> u32 {
        read_value(&self.0).map_or(0, |[_, index]: [u32; 2]| index)
    }

    pub(crate) fn has_flag(&self, flag: i32) -> bool {
        read_value(&self.0).is_some_and(|[_, _, flags]: [i32; 3]| flags & flag != 0)
    }

    /// Returns the index of the bond or bridge that has this interface as a member.
    pub(crate) fn get_master(&self) -> Option<u32> {
        self.read_attribute(libc::IFLA_MASTER)
    }

    /// Returns the type of `ip link add`, which is empty for a physical device.
    pub(crate) fn get_kind(&self) -> &[u8] {
        (self.0.get(LINK_HEADER_BYTES..))
            .and_then(|attributes| find_attribute(attributes, libc::IFLA_LINKINFO))
            .and_then(|attributes| find_attribute(attributes, libc::IFLA_INFO_KIND))
            .and_then(|name| name.strip_suffix(b"\0"))
            .unwrap_or_default()
    }

    pub(crate) fn get_counter(&self, counter: LinkCounter) -> u64 {
        let counters = self.read_attribute::<[u64; 16]>(libc::IFLA_STATS64);
        counters.map_or(0, |counters| counters[counter as usize])
    }

    /// Returns the other end of a veth, or the parent of a VLAN.
    pub(crate) fn get_peer(&self) -> Option<LinkAddress> {
        Some(LinkAddress {
            index: self.read_attribute(libc::IFLA_LINK)?,
            namespace_id: self.read_attribute(libc::IFLA_LINK_NETNSID),
        })
    }
}

/// The XDP program of an interface.
pub(crate) struct XdpAttachment {
    pub(crate) program_id: u32,
    pub(crate) is_generic: bool,
}

/// Identifies an interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkAddress {
    pub(crate) index: u32,
    /// `None` for the socket's own namespace.
    pub(crate) namespace_id: Option<i32>,
}

/// A network interface, and a socket in its namespace.
pub(crate) struct Interface {
    socket: OwnedFd,
    pub(crate) index: u32,
}

impl Interface {
    fn query_links(&self, flags: i32, index: u32, attributes: &[Vec<u8>]) -> io::Result<Vec<Link>> {
        let header = [0, index, 0, 0];
        let bodies = send_request(&self.socket, libc::RTM_GETLINK, flags, &header, attributes)?;
        Ok(bodies.into_iter().map(Link).collect())
    }

    /// Describes the interface at `address`. Another namespace needs `CAP_NET_ADMIN` there.
    pub(crate) fn query_link(&self, address: LinkAddress) -> io::Result<Link> {
        let encode_id = |id: i32| encode_attribute(libc::IFLA_TARGET_NETNSID, &id.to_le_bytes());
        let attribute = address.namespace_id.map(encode_id);
        Ok((self.query_links(0, address.index, attribute.as_slice())?).swap_remove(0))
    }

    /// Describes every interface of the namespace.
    pub(crate) fn list_links(&self) -> io::Result<Vec<Link>> {
        self.query_links(libc::NLM_F_DUMP, 0, &[])
    }

    /// Returns the indexes of the members of a bond or team.
    pub(crate) fn list_members(&self) -> io::Result<Vec<u32>> {
        let attribute = encode_attribute(libc::IFLA_MASTER, &self.index.to_le_bytes());
        let links = self.query_links(libc::NLM_F_DUMP, 0, &[attribute])?;
        Ok(links.iter().map(Link::get_index).collect())
    }

    /// Returns the interface with `index`, in this thread's namespace.
    pub(crate) fn open(index: u32) -> io::Result<Self> {
        let socket = open_socket()?;
        Ok(Self { socket, index })
    }

    pub(crate) fn query_own_name(&self) -> io::Result<String> {
        Ok(rustix::net::netdevice::index_to_name(
            &self.socket,
            self.index,
        )?)
    }

    pub(crate) fn read_driver_name(&self) -> io::Result<String> {
        crate::sys::read_driver_name(&self.socket, &self.query_own_name()?)
    }

    pub(crate) fn read_driver_statistics(&self) -> io::Result<Vec<(String, u64)>> {
        crate::sys::read_driver_statistics(&self.socket, &self.query_own_name()?)
    }

    /// Describes the interface called `name`.
    fn query_name(&self, name: &str) -> io::Result<Link> {
        let attribute = encode_attribute(libc::IFLA_ALT_IFNAME, format!("{name}\0").as_bytes());
        Ok(self.query_links(0, 0, &[attribute])?.swap_remove(0))
    }

    /// Returns whether another interface is now called `name`.
    pub(crate) fn has_lost_name(&self, name: &str) -> bool {
        self.query_name(name)
            .is_ok_and(|link| link.get_index() != self.index)
    }

    /// Returns how many frames from native XDP a veth has delivered and discarded. `None` for other drivers.
    pub(crate) fn count_veth_transmissions(&self) -> Option<[u64; 2]> {
        self.read_driver_name().ok().filter(|name| name == "veth")?;
        let statistics = self.read_driver_statistics().ok()?;
        Some(["_xdp_tx", "_xdp_tx_errors"].map(|suffix| {
            let queues = statistics.iter().filter(|(name, _)| name.ends_with(suffix));
            queues.map(|(_, value)| value).sum()
        }))
    }

    /// Finds the interface called `name`, which must carry Ethernet frames, in this thread's namespace.
    pub(crate) fn find(name: &str) -> io::Result<Self> {
        let interface = Self::open(0)?;
        let link = interface
            .query_name(name)
            .add_context(format_args!("cannot find the network interface {name:?}"))?;
        if ![libc::ARPHRD_ETHER, libc::ARPHRD_LOOPBACK].contains(&link.get_hardware_type()) {
            return Err(io::Error::other(format!(
                "the network interface {name:?} does not carry Ethernet frames; name the interface below it"
            )));
        }
        let index = link.get_index();
        Ok(Self { index, ..interface })
    }

    pub(crate) fn query_xdp_attachment(&self) -> Option<XdpAttachment> {
        let link = self.query_links(0, self.index, &[]).ok()?.swap_remove(0);
        let attributes = find_attribute(link.0.get(LINK_HEADER_BYTES..)?, libc::IFLA_XDP)?;
        Some(XdpAttachment {
            program_id: read_value(find_attribute(attributes, IFLA_XDP_PROG_ID)?)?,
            is_generic: find_attribute(attributes, IFLA_XDP_SKB_PROG_ID).is_some(),
        })
    }

    /// Returns whether the interface has been deleted, which detaches its programs.
    pub(crate) fn is_deleted(&self) -> bool {
        let reply = self.query_links(0, self.index, &[]);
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
        send_request(&self.socket, message_type, flags, &header, &attributes).map(drop)
    }

    /// Attaches `program` as a traffic control filter, replacing only an earlier one of ours.
    pub(crate) fn attach_egress_filter(&self, program: &OwnedFd) -> io::Result<()> {
        let header = [0, self.index, CLSACT_HANDLE, CLSACT_PARENT, 0];
        send_request(
            &self.socket,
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
