//! Fills a block of headers of one flow, a field at a time.

use std::sync::Arc;

use flooddrop_core::{Family, Field, PacketHeader};

use super::{Random, Sampler};

/// A header field that a flow can set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Column {
    DstAddr,
    SrcAddr,
    TcpFlags,
    Numeric(Field),
}

impl Column {
    /// Every column, in the order of generation. Those that decide which others exist come first.
    pub(crate) const ALL: [Self; 13] = [
        Self::DstAddr,
        Self::SrcAddr,
        Self::Numeric(Field::Protocol),
        Self::Numeric(Field::Fragment),
        Self::Numeric(Field::SrcPort),
        Self::Numeric(Field::DstPort),
        Self::Numeric(Field::Length),
        Self::Numeric(Field::Ttl),
        Self::TcpFlags,
        Self::Numeric(Field::TcpWindow),
        Self::Numeric(Field::IcmpType),
        Self::Numeric(Field::IcmpCode),
        Self::Numeric(Field::PayloadPrefix),
    ];

    pub(crate) const fn name(self) -> &'static str {
        match self {
            Self::DstAddr => "dst_addr",
            Self::SrcAddr => "src_addr",
            Self::TcpFlags => "tcp_flags",
            Self::Numeric(field) => field.name(),
        }
    }

    /// Draws this column of each of `headers`. Each arm instantiates the sampler's loops for one
    /// store. Ports share their bytes with the ICMP fields, so they are stored unchecked only if
    /// `is_uniform`: all headers have the same protocol and a transport header.
    #[expect(
        clippy::cast_possible_truncation,
        reason = "parsing checked each field's maximum"
    )]
    fn fill(
        self,
        sampler: &Sampler,
        random: &mut Random,
        headers: &mut [PacketHeader],
        is_uniform: bool,
    ) {
        let is_ipv4 = headers
            .first()
            .is_some_and(|header| header.family() == Family::V4);
        macro_rules! fill {
            ($store:expr) => {
                sampler.fill(random, headers, $store)
            };
        }
        match self {
            Self::DstAddr if is_ipv4 => fill!(|header, value| header.dst_addr = value << 96),
            Self::SrcAddr if is_ipv4 => fill!(|header, value| header.src_addr = value << 96),
            Self::DstAddr => fill!(|header, value| header.dst_addr = value),
            Self::SrcAddr => fill!(|header, value| header.src_addr = value),
            Self::TcpFlags => fill!(|header, value| header.tcp_flags = value as u8),
            Self::Numeric(field) => match field {
                Field::SrcPort if is_uniform => {
                    fill!(|header, value| header.src_port = value as u16);
                }
                Field::DstPort if is_uniform => {
                    fill!(|header, value| header.dst_port = value as u16);
                }
                Field::Length => fill!(|header, value| header.length = value as u16),
                Field::Ttl => fill!(|header, value| header.ttl = value as u8),
                Field::TcpWindow => fill!(|header, value| header.tcp_window = value as u16),
                Field::PayloadPrefix => fill!(|header, value| header.payload_prefix = value as u32),
                _ => fill!(|header, value| header.set_value(field, value as u32)),
            },
        }
    }
}

/// The immutable tables from which all generators of one flow draw.
#[derive(Debug)]
pub(crate) struct HeaderSource {
    /// Each header starts as a copy of one of these, or of `template` if there are none.
    captured: Box<[PacketHeader]>,
    template: PacketHeader,
    columns: Vec<(Column, Arc<Sampler>)>,
    /// Whether a column may have been stored in a packet that lacks it.
    needs_normalization: bool,
}

impl HeaderSource {
    /// `columns` is in the order of [`Column::ALL`]. `family` is that of its addresses, if it has any.
    pub(crate) fn new(
        family: Option<Family>,
        mut columns: Vec<(Column, Arc<Sampler>)>,
        captured: Vec<PacketHeader>,
    ) -> Self {
        let needs_normalization = !captured.is_empty()
            || columns.iter().any(|(column, sampler)| match column {
                Column::Numeric(Field::Protocol) => sampler.get_constant().is_none(),
                Column::Numeric(Field::Fragment) => sampler.get_constant() != Some(0),
                _ => false,
            });
        let mut template = PacketHeader::new(family.unwrap_or(Family::V4).build_address(0), 0);
        if !needs_normalization {
            let mut random = Random::with_seed(0);
            for (column, sampler) in
                columns.extract_if(.., |(_, sampler)| sampler.get_constant().is_some())
            {
                column.fill(
                    &sampler,
                    &mut random,
                    std::slice::from_mut(&mut template),
                    true,
                );
            }
        }
        Self {
            captured: captured.into(),
            template,
            columns,
            needs_normalization,
        }
    }

    pub(crate) fn is_capture(&self) -> bool {
        !self.captured.is_empty()
    }

    /// Fills the empty vector `headers` with `count` headers.
    pub(super) fn generate_block(
        &self,
        random: &mut Random,
        headers: &mut Vec<PacketHeader>,
        count: usize,
    ) {
        if self.is_capture() {
            headers.resize_with(count, || {
                self.captured[random.scalar.usize(..self.captured.len())]
            });
        } else {
            headers.resize(count, self.template);
        }
        for (column, sampler) in &self.columns {
            column.fill(sampler, random, headers, !self.needs_normalization);
        }
        if self.needs_normalization {
            headers.iter_mut().for_each(PacketHeader::normalize);
        }
    }
}
