//! Writes captured frames as a pcapng stream.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io;
use std::time::Duration;

use flooddrop_core::frame::LinkType;
use pcap_file::DataLink;
use pcap_file::pcapng::PcapNgWriter;
use pcap_file::pcapng::blocks::enhanced_packet::{EnhancedPacketBlock, EnhancedPacketOption};
use pcap_file::pcapng::blocks::interface_description::{
    InterfaceDescriptionBlock, InterfaceDescriptionOption,
};
use pcap_file::pcapng::blocks::interface_statistics::{
    InterfaceStatisticsBlock, InterfaceStatisticsOption,
};
use pcap_file::pcapng::blocks::name_resolution::NameResolutionBlock;
use pcap_file::pcapng::blocks::opt_common::CommonOption;

/// Returns the number of `link_type` in capture files.
pub fn get_link_type_number(link_type: LinkType) -> u32 {
    u32::from(match link_type {
        LinkType::Ethernet => DataLink::ETHERNET,
        LinkType::RawIp => DataLink::RAW,
        LinkType::Mpls => DataLink::MPLS,
        LinkType::Loopback => DataLink::NULL,
        LinkType::LinuxCookedV1 => DataLink::LINUX_SLL,
        LinkType::LinuxCookedV2 => DataLink::LINUX_SLL2,
    })
}

/// One frame for a [`PcapNgEncoder`].
pub struct PcapNgPacket<'a> {
    /// The name of the frame's interface in the file.
    pub interface_name: &'a str,
    /// The result of [`get_link_type_number`].
    pub link_type: u32,
    /// The time since the Unix epoch.
    pub timestamp: Duration,
    /// The captured bytes.
    pub bytes: &'a [u8],
    /// The length of the whole frame.
    pub frame_length: u32,
    /// The frame's comments.
    pub comments: Vec<Cow<'a, str>>,
}

/// Encodes one pcapng section, part by part.
pub struct PcapNgEncoder {
    writer: PcapNgWriter<Vec<u8>>,
    interface_ids: HashMap<(String, u32), u32>,
}

impl PcapNgEncoder {
    /// Starts the section.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            writer: PcapNgWriter::new(Vec::new()).map_err(io::Error::other)?,
            interface_ids: HashMap::new(),
        })
    }

    /// Describes an interface only once it has a frame: libpcap refuses a file with two link types.
    fn get_interface_id(&mut self, name: &str, link_type: u32) -> io::Result<u32> {
        let key = (name.to_owned(), link_type);
        if let Some(id) = self.interface_ids.get(&key) {
            return Ok(*id);
        }
        let id = u32::try_from(self.interface_ids.len()).map_err(io::Error::other)?;
        let block = InterfaceDescriptionBlock {
            linktype: link_type.into(),
            snaplen: u16::MAX.into(),
            options: vec![InterfaceDescriptionOption::IfName(name.into())],
        };
        (self.writer.write_pcapng_block(block)).map_err(io::Error::other)?;
        self.interface_ids.insert(key, id);
        Ok(id)
    }

    /// Appends `packet`.
    pub fn add_packet(&mut self, packet: PcapNgPacket) -> io::Result<()> {
        let comments = packet.comments.into_iter().map(CommonOption::Comment);
        let block = EnhancedPacketBlock {
            interface_id: self.get_interface_id(packet.interface_name, packet.link_type)?,
            timestamp: packet.timestamp,
            original_len: packet.frame_length,
            data: packet.bytes.into(),
            options: comments.map(EnhancedPacketOption::Common).collect(),
        };
        (self.writer.write_pcapng_block(block).map(drop)).map_err(io::Error::other)
    }

    /// Appends 16 bytes that mean nothing to a reader: an empty name resolution block.
    pub fn add_keepalive(&mut self) -> io::Result<()> {
        let block = NameResolutionBlock {
            records: Vec::new(),
            options: Vec::new(),
        };
        (self.writer.write_pcapng_block(block).map(drop)).map_err(io::Error::other)
    }

    /// Appends an interface statistics block that has `comments`.
    pub fn add_summary(&mut self, timestamp: Duration, comments: &[String]) -> io::Result<()> {
        if self.interface_ids.is_empty() {
            self.get_interface_id("none", DataLink::ETHERNET.into())?;
        }
        let comments = comments.iter().map(|it| CommonOption::Comment(it.into()));
        let block = InterfaceStatisticsBlock {
            interface_id: 0,
            timestamp,
            options: comments.map(InterfaceStatisticsOption::Common).collect(),
        };
        (self.writer.write_pcapng_block(block).map(drop)).map_err(io::Error::other)
    }

    /// Returns the bytes since the previous call.
    pub fn take_bytes(&mut self) -> Vec<u8> {
        std::mem::take(self.writer.get_mut())
    }
}
