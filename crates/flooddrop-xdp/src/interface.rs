//! Attaches the entry program and the egress program to one network interface.

use std::io;
use std::os::fd::OwnedFd;

use flooddrop_filter::Attachment;

use crate::error::Context;
use crate::pins::Pins;
use crate::program::build_egress_program;
use crate::setup::KernelObjects;
use crate::sys::{self, Hook};
use crate::{AttachMode, XdpConfig, dispatcher, netlink};

/// A kind of link, and its flags for `bpf(2)`.
type LinkKind = (&'static str, u32);

const NATIVE_LINK: LinkKind = ("xdp-native", 1 << 2);
const GENERIC_LINK: LinkKind = ("xdp-generic", 1 << 1);
/// Runs before the other programs, any of which may end the chain.
pub(crate) const EGRESS_LINK: LinkKind = ("egress", 1 << 3);

fn get_pin_name(device: &netlink::Interface, (name, _): LinkKind) -> String {
    format!("{name}-{}", device.index)
}

/// Detaches the entry program that an earlier process has left on `device`.
pub(crate) fn remove_xdp_links(device: &netlink::Interface, pins: &Pins) -> io::Result<()> {
    [NATIVE_LINK, GENERIC_LINK]
        .into_iter()
        .try_for_each(|kind| pins.remove_object(&get_pin_name(device, kind)))
}

/// Dropping it detaches whatever is not pinned.
pub(crate) struct AttachedInterface {
    pub(crate) attachment: Attachment,
    pub(crate) device: netlink::Interface,
    /// The name of each link's pin, and the link.
    links: Vec<(String, OwnedFd)>,
    /// The same for the component of libxdp's dispatcher, which takes the place of an XDP link.
    component: Option<(String, OwnedFd)>,
    /// Whether the component is new and has no pin yet, so that no later process could find it.
    owns_component: bool,
    owns_egress_filter: bool,
    /// The last result of `count_veth_transmissions`, while the hook may still become generic.
    transmission_counts: Option<[u64; 2]>,
}

impl AttachedInterface {
    pub(crate) fn attach(
        name: &str,
        objects: &KernelObjects,
        pins: &Pins,
        config: &XdpConfig,
    ) -> io::Result<Self> {
        let mut interface = Self {
            attachment: Attachment {
                interface: name.to_owned(),
                mode: "xdp-chained",
                fallback_reason: None,
            },
            device: netlink::Interface::find(name)?,
            links: Vec::new(),
            component: None,
            owns_component: false,
            owns_egress_filter: false,
            transmission_counts: None,
        };
        interface.attach_entry(objects, pins, config).map_err(|error| match error.raw_os_error() {
            Some(libc::EBUSY | libc::EEXIST) => io::Error::new(
                error.kind(),
                "it has another XDP program, which flooddrop never replaces; load that program with libxdp, chain the two, or detach it",
            ),
            _ => error,
        }).add_context(format_args!("cannot attach to the network interface {name:?}"))?;
        let program =
            build_egress_program(!interface.attachment.mode.ends_with(GENERIC_LINK.0), config);
        let egress = &sys::load_program(&program, Hook::Egress, &objects.get_maps())?;
        // Links for traffic control exist since Linux 6.6.
        if interface
            .attach_link(EGRESS_LINK, egress, Hook::Egress, pins)
            .is_err()
        {
            interface
                .device
                .attach_egress_filter(egress)
                .add_context(format_args!(
                    "cannot attach the egress program to the network interface {name:?}"
                ))?;
            interface.owns_egress_filter = true;
        }
        Ok(interface)
    }

    fn attach_component(&mut self, programs: &OwnedFd, pins: &Pins) -> io::Result<()> {
        let (name, component, is_new) = dispatcher::attach_component(&self.device, programs, pins)?;
        (self.component, self.owns_component) = (Some((name, component)), is_new);
        let is_generic = (self.device.query_xdp_attachment()).is_some_and(|xdp| xdp.is_generic);
        self.attachment.mode = if is_generic {
            "libxdp-generic"
        } else {
            "libxdp-native"
        };
        self.attachment.fallback_reason = is_generic.then(|| {
            "libxdp's dispatcher is generic: another program chose that, or the driver refused native XDP, as it does for jumbo frames".to_owned()
        });
        Ok(())
    }

    fn attach_entry(
        &mut self,
        objects: &KernelObjects,
        pins: &Pins,
        config: &XdpConfig,
    ) -> io::Result<()> {
        let entry = &objects.entry;
        let mut kind = match config.mode {
            AttachMode::Libxdp => return self.attach_component(&objects.programs, pins),
            AttachMode::Chained => return Ok(()),
            AttachMode::Auto | AttachMode::Native => NATIVE_LINK,
            AttachMode::Generic => GENERIC_LINK,
        };
        if config.mode != AttachMode::Auto {
            // An interface cannot have both kinds, and an earlier process may have used the other.
            pins.remove_object(&get_pin_name(
                &self.device,
                if kind == NATIVE_LINK {
                    GENERIC_LINK
                } else {
                    NATIVE_LINK
                },
            ))?;
        }
        match self.attach_link(kind, entry, config.get_hook(), pins) {
            Err(error) if config.mode == AttachMode::Auto => {
                kind = GENERIC_LINK;
                self.attach_link(kind, entry, config.get_hook(), pins)?;
                self.attachment.fallback_reason = Some(match error.kind() {
                    io::ErrorKind::AlreadyExists => {
                        "the previous process used generic XDP".to_owned()
                    }
                    _ => format!("the driver refused native XDP: {error}"),
                });
            }
            result => result?,
        }
        self.attachment.mode = kind.0;
        if config.mode == AttachMode::Auto && kind == NATIVE_LINK {
            self.transmission_counts = self.device.count_veth_transmissions();
        }
        Ok(())
    }

    /// Returns whether the interface with the configured name still runs `entry`. A new interface
    /// can have the index of a deleted one, whose link then refuses every update.
    pub(crate) fn is_attached(&self, entry: &OwnedFd) -> bool {
        let mut xdp_links = self
            .links
            .iter()
            .filter(|(name, _)| !name.starts_with(EGRESS_LINK.0));
        !self.device.is_deleted()
            && !self.device.has_lost_name(&self.attachment.interface)
            && xdp_links.all(|(_, link)| sys::update_link(link, entry).is_ok())
            && (self.component.iter())
                .all(|(_, component)| dispatcher::is_component_attached(&self.device, component))
    }

    /// Replaces this with `new`, whose egress filter may have replaced this one's.
    pub(crate) fn replace_with(&mut self, new: Self) {
        self.owns_egress_filter &= self.device.index != new.device.index;
        *self = new;
    }

    /// Moves to generic XDP if a veth has discarded every challenge since the previous call, as it
    /// does unless its peer has GRO or an XDP program. The peer is usually in another namespace.
    pub(crate) fn check_transmissions(
        &mut self,
        entry: &OwnedFd,
        pins: &mut Pins,
        hook: Hook,
    ) -> io::Result<()> {
        let Some([delivered_count, discarded_count]) = self.transmission_counts else {
            return Ok(());
        };
        let Some(counts) = self.device.count_veth_transmissions() else {
            return Ok(());
        };
        self.transmission_counts = Some(counts);
        if counts[0] != delivered_count || counts[1] <= discarded_count {
            return Ok(());
        }
        self.transmission_counts = None;
        // After a failure the detached link remains, so `is_attached` is false.
        sys::detach_link(&self.links[0].1)?;
        pins.remove_object(&self.links[0].0)?;
        self.attach_link(GENERIC_LINK, entry, hook, pins)?;
        self.links.swap_remove(0);
        self.attachment.mode = GENERIC_LINK.0;
        self.attachment.fallback_reason = Some(
            "the veth's peer has no GRO, so it discards the challenges of native XDP".to_owned(),
        );
        self.pin_links(pins)
    }

    /// Switches the pinned link of `kind` to `program`, or else creates a link.
    fn attach_link(
        &mut self,
        kind: LinkKind,
        program: &OwnedFd,
        hook: Hook,
        pins: &Pins,
    ) -> io::Result<()> {
        let name = get_pin_name(&self.device, kind);
        let link = match pins.find_object(&name)? {
            Some(link) if sys::update_link(&link, program).is_ok() => link,
            _ => sys::create_link(program, hook, self.device.index, kind.1)?,
        };
        self.links.push((name, link));
        Ok(())
    }

    pub(crate) fn pin_links(&mut self, pins: &mut Pins) -> io::Result<()> {
        self.owns_egress_filter &= !pins.is_persistent();
        (self.links.iter().chain(&self.component))
            .try_for_each(|(name, link)| pins.store_object(name, link))?;
        self.owns_component = false;
        Ok(())
    }
}

impl Drop for AttachedInterface {
    fn drop(&mut self) {
        if let Some((_, component)) = self.component.as_ref().filter(|_| self.owns_component) {
            drop(dispatcher::detach_component(&self.device, component));
        }
        if self.owns_egress_filter {
            self.device.detach_egress_filter();
        }
    }
}
