//! Adds the TCP handshakes of the interfaces without the filter, such as a management port, to the
//! flow summary. After a change of routes, their connections can arrive on an attached interface.
//!
//! Its programs only read packets, and are attached only while the filter reads the summary. They need
//! the links of Linux 6.6. Before that they would need a qdisc, which can conflict with the operator's.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::os::fd::OwnedFd;

use crate::interface::EGRESS_LINK;
use crate::netlink::Link;
use crate::pins::Pins;
use crate::program::{LinkHeader, build_handshake_program};
use crate::setup::KernelObjects;
use crate::sys::{self, Hook};

/// Detaching from each takes an RCU grace period of about 35 ms.
const MAX_INTERFACE_COUNT: usize = 256;
/// Precedes the interface index in the name of a link's pin.
pub(crate) const PIN_PREFIX: &str = "handshakes-";

pub(super) struct HandshakeRecorder {
    programs: BTreeMap<LinkHeader, OwnedFd>,
    /// By interface index.
    links: BTreeMap<u32, OwnedFd>,
}

fn get_pin_name(interface_index: u32) -> String {
    format!("{PIN_PREFIX}{interface_index}")
}

impl HandshakeRecorder {
    /// Takes over the links of the previous process. Detaching them now would delay the first rules.
    pub(super) fn open(pins: &Pins) -> io::Result<Self> {
        let (programs, mut links) = (BTreeMap::new(), BTreeMap::new());
        for name in pins.list_names()? {
            if let Some(index) = name.strip_prefix(PIN_PREFIX).and_then(|it| it.parse().ok()) {
                links.extend(pins.find_object(&name)?.map(|link| (index, link)));
            }
        }
        Ok(Self { programs, links })
    }

    pub(super) fn is_attached(&self) -> bool {
        !self.links.is_empty()
    }

    /// Attaches to exactly `interfaces`. After an error, some of them may have no program.
    pub(super) fn set_interfaces(
        &mut self,
        interfaces: &[Link],
        objects: &KernelObjects,
    ) -> io::Result<()> {
        let is_unused =
            |index: &u32, _: &mut _| interfaces.iter().all(|it| it.get_index() != *index);
        for (index, _link) in self.links.extract_if(.., is_unused) {
            objects.pins.lock().remove_object(&get_pin_name(index))?;
        }
        if interfaces.len() > MAX_INTERFACE_COUNT || !objects.is_in_namespace() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let headers = interfaces.iter().map(|it| match it.get_hardware_type() {
            libc::ARPHRD_ETHER => Ok(LinkHeader::Ethernet),
            libc::ARPHRD_NONE => Ok(LinkHeader::Absent),
            _ => Err(io::ErrorKind::Unsupported),
        });
        for (interface, header) in interfaces
            .iter()
            .zip(headers.collect::<Result<Vec<_>, _>>()?)
        {
            self.attach_program(interface.get_index(), header, objects)?;
        }
        Ok(())
    }

    fn attach_program(
        &mut self,
        index: u32,
        header: LinkHeader,
        objects: &KernelObjects,
    ) -> io::Result<()> {
        let program = match self.programs.entry(header) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let program = build_handshake_program(header);
                entry.insert(sys::load_program(
                    &program,
                    Hook::Egress,
                    &objects.get_maps(),
                )?)
            }
        };
        // An entry of `links` proves nothing, because another interface can have taken its index.
        match sys::create_link(program, Hook::Egress, index, EGRESS_LINK.1) {
            Err(error) if error.raw_os_error() == Some(libc::EEXIST) => Ok(()),
            result => {
                let link = result?;
                // A pinned filter keeps reading the summary after this process has ended.
                (objects.pins.lock()).store_object(&get_pin_name(index), &link)?;
                self.links.insert(index, link);
                Ok(())
            }
        }
    }
}
