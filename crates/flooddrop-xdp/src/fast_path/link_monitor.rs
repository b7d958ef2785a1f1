//! Finds the interfaces through which a handshake can bypass the egress program.

use std::io;
use std::os::fd::OwnedFd;

use rustix::io::Errno;
use rustix::net::RecvFlags;
use rustix::net::netlink::SocketAddrNetlink;

use crate::netlink::{Interface, Link, open_socket};

/// The kinds of interface that discard their frames, or send them through their members.
const MASTER_KINDS: [&[u8]; 5] = [b"dummy", b"bond", b"team", b"bridge", b"vrf"];
/// The kinds of interface that send their frames through their parent.
const CHILD_KINDS: [&[u8]; 3] = [b"vlan", b"macvlan", b"ipvlan"];

pub(super) struct LinkMonitor {
    notifications: OwnedFd,
    namespace: Interface,
}

impl LinkMonitor {
    /// Covers the calling thread's network namespace.
    pub(super) fn open() -> io::Result<Self> {
        let notifications = open_socket()?;
        let address = SocketAddrNetlink::new(0, libc::RTMGRP_LINK.cast_unsigned());
        rustix::net::bind(&notifications, &address)?;
        Ok(Self {
            notifications,
            namespace: Interface::open(0)?,
        })
    }

    /// Returns whether an interface has changed since the last call. It does not block.
    pub(super) fn take_changes(&self) -> bool {
        let mut is_changed = false;
        // `NOBUFS` reports lost notifications.
        while let Ok(_) | Err(Errno::NOBUFS) =
            rustix::net::recv(&self.notifications, &mut [0_u8; 1], RecvFlags::DONTWAIT)
        {
            is_changed = true;
        }
        is_changed
    }

    /// Every frame that leaves the namespace passes one of the result, or of `attached_indexes`.
    pub(super) fn list_bypasses(&self, attached_indexes: &[u32]) -> io::Result<Vec<Link>> {
        let is_bypass = |link: &Link| {
            let (kind, indexes) = (link.get_kind(), [Some(link.get_index()), link.get_master()]);
            let has_local_parent = CHILD_KINDS.contains(&kind)
                && (link.get_peer()).is_some_and(|parent| parent.namespace_id.is_none());
            link.has_flag(libc::IFF_UP)
                && !link.has_flag(libc::IFF_LOOPBACK)
                && !MASTER_KINDS.contains(&kind)
                && !has_local_parent
                && !(indexes.iter().flatten()).any(|index| attached_indexes.contains(index))
        };
        Ok((self.namespace.list_links()?.into_iter())
            .filter(is_bypass)
            .collect())
    }
}
