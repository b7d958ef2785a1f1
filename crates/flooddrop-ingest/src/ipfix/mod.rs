//! IPFIX messages (RFC 7011) with packet sections (RFC 5476, RFC 7133), which equal sFlow samples.

mod record;
mod sampling_rates;
mod sequence;
mod stored_templates;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroU32;

use netflow_parser::variable_versions::ipfix::{FlowSetBody, IPFix};
use netflow_parser::{NetflowPacket, NetflowParser};

use self::record::Record;
use self::sampling_rates::SamplingRates;
use self::sequence::SequenceTracker;
use self::stored_templates::TemplateSets;
use crate::exporter::{Datagram, DatagramDecoder, FlowSample};

const VERSION: u16 = 10;
const HEADER_BYTES: usize = 16;
/// A further stream replaces the one that has been silent for longest.
const MAX_STREAM_COUNT: usize = 256;
/// For each stream, and each kind of template. The least recently used one is replaced.
const MAX_TEMPLATE_COUNT: usize = 32;
const MAX_FIELDS_PER_TEMPLATE: usize = 128;
/// A datagram of 64 KiB has no more records with a packet section, which is at least 20 bytes.
const MAX_RECORDS_PER_SET: usize = 4096;

/// Why a datagram is not valid IPFIX.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IpfixError {
    /// The datagram is shorter than a message header.
    #[error("the IPFIX datagram has {0} bytes, but its header needs {HEADER_BYTES}")]
    Truncated(usize),
    /// The version field is that of neither IPFIX nor NetFlow.
    #[error("version {0} is not supported: expected IPFIX, which is version {VERSION}")]
    UnsupportedVersion(u16),
    /// The message's lengths are inconsistent, or it exceeds a limit.
    #[error("the IPFIX message is malformed: {0}")]
    Malformed(String),
    /// The input of [`IpfixDecoder::restore_templates`] is invalid.
    #[error("the stored templates are invalid: {0}")]
    StoredTemplates(String),
}

/// The sender and the observation domain, which together scope a template (RFC 7011, section 8.4).
type StreamKey = (SocketAddr, u32);

struct Stream {
    parser: NetflowParser,
    template_sets: TemplateSets,
    sampling_rates: SamplingRates,
    sequence: SequenceTracker,
    /// The decoder's `message_count` at this stream's latest message.
    last_message_number: u64,
}

/// Decodes the messages of many exporters, and holds their templates and sampling rates.
pub struct IpfixDecoder {
    default_sampling_rate: Option<NonZeroU32>,
    streams: BTreeMap<StreamKey, Stream>,
    message_count: u64,
    has_new_templates: bool,
    copies_sections: bool,
}

impl IpfixDecoder {
    /// `default_sampling_rate` applies to the samples whose exporter states none.
    pub const fn new(default_sampling_rate: Option<NonZeroU32>) -> Self {
        Self {
            default_sampling_rate,
            streams: BTreeMap::new(),
            message_count: 0,
            has_new_templates: false,
            copies_sections: false,
        }
    }

    fn get_stream(&mut self, key: StreamKey) -> &mut Stream {
        if self.streams.len() >= MAX_STREAM_COUNT && !self.streams.contains_key(&key) {
            let oldest = self
                .streams
                .iter()
                .min_by_key(|(_, stream)| stream.last_message_number);
            let oldest_key = oldest.map_or(key, |(key, _)| *key);
            self.streams.remove(&oldest_key);
        }
        self.message_count += 1;
        let stream = self.streams.entry(key).or_insert_with(Stream::new);
        stream.last_message_number = self.message_count;
        stream
    }
}

impl DatagramDecoder for IpfixDecoder {
    type Error = IpfixError;

    fn set_copies_sections(&mut self, copies_sections: bool) {
        self.copies_sections = copies_sections;
    }

    fn decode_datagram(
        &mut self,
        sender: SocketAddr,
        bytes: &[u8],
    ) -> Result<Datagram, IpfixError> {
        let header = bytes
            .first_chunk::<HEADER_BYTES>()
            .ok_or(IpfixError::Truncated(bytes.len()))?;
        let [version, length] = [0, 1].map(|index| u16::from_be_bytes(header.as_chunks().0[index]));
        match version {
            VERSION => {}
            // NetFlow has only flow records. Its header has their number in place of the length.
            5 | 9 => {
                return Ok(Datagram {
                    flow_record_count: length.into(),
                    ..Datagram::default()
                });
            }
            _ => return Err(IpfixError::UnsupportedVersion(version)),
        }
        let domain_id = u32::from_be_bytes(header.as_chunks().0[3]);
        let (default_sampling_rate, copies_sections) =
            (self.default_sampling_rate, self.copies_sections);
        let stream = self.get_stream((sender, domain_id));
        let message = stream.parse_message(bytes)?;
        let has_new_templates = stream.record_templates(&message, bytes);
        let datagram = stream.convert_message(&message, default_sampling_rate, copies_sections);
        self.has_new_templates |= has_new_templates;
        Ok(datagram)
    }
}

impl Stream {
    fn new() -> Self {
        let builder = NetflowParser::builder()
            .with_cache_size(MAX_TEMPLATE_COUNT)
            .with_max_field_count(MAX_FIELDS_PER_TEMPLATE)
            .with_max_records_per_flowset(MAX_RECORDS_PER_SET);
        Self {
            parser: builder.build().expect("the limits are above 0"),
            template_sets: TemplateSets::default(),
            sampling_rates: SamplingRates::default(),
            sequence: SequenceTracker::default(),
            last_message_number: 0,
        }
    }

    /// A datagram has exactly one message (RFC 7011, section 10.3.3).
    fn parse_message(&mut self, bytes: &[u8]) -> Result<IPFix, IpfixError> {
        match self.parser.iter_packets(bytes).next() {
            Some(Ok(NetflowPacket::IPFix(message))) => Ok(message),
            Some(Err(error)) => Err(IpfixError::Malformed(error.to_string())),
            _ => Err(IpfixError::Malformed("it has no message".to_owned())),
        }
    }

    /// Records the templates and sampling rates of `message`, which was parsed from `bytes`.
    /// Returns whether any is new.
    fn record_templates(&mut self, message: &IPFix, bytes: &[u8]) -> bool {
        let (mut remainder, mut is_new) = (&bytes[HEADER_BYTES..], false);
        for set in &message.flowsets {
            let set_bytes = remainder
                .split_off(..set.header.length.into())
                .unwrap_or_default();
            match &set.body {
                FlowSetBody::TemplateSet { records } => {
                    let ids = records
                        .iter()
                        .filter_map(|it| Some(it.definition()?.template_id));
                    is_new |= self.template_sets.add_set(ids.collect(), set_bytes);
                }
                FlowSetBody::OptionsTemplateSet { records } => {
                    let ids = records
                        .iter()
                        .filter_map(|it| Some(it.definition()?.template_id));
                    is_new |= self.template_sets.add_set(ids.collect(), set_bytes);
                }
                FlowSetBody::OptionsData(data) => {
                    for fields in &data.fields {
                        is_new |= self.sampling_rates.add_options(Record(fields));
                    }
                }
                _ => {}
            }
        }
        is_new
    }

    fn convert_message(
        &mut self,
        message: &IPFix,
        default_sampling_rate: Option<NonZeroU32>,
        copies_sections: bool,
    ) -> Datagram {
        let mut datagram = Datagram {
            sub_agent_id: message.header.observation_domain_id,
            is_gap_a_loss: true,
            ..Datagram::default()
        };
        let mut record_count = 0;
        for set in &message.flowsets {
            match &set.body {
                FlowSetBody::Data(data) => {
                    record_count += data.fields.len();
                    for fields in &data.fields {
                        self.add_record(
                            Record(fields),
                            default_sampling_rate,
                            copies_sections,
                            &mut datagram,
                        );
                    }
                }
                FlowSetBody::OptionsData(data) => record_count += data.fields.len(),
                FlowSetBody::NoTemplate(_) => datagram.unreadable_set_count += 1,
                _ => {}
            }
        }
        let record_count = (datagram.unreadable_set_count == 0).then_some(record_count);
        datagram.sequence_number = self
            .sequence
            .add_message(message.header.sequence_number, record_count);
        datagram
    }

    fn add_record(
        &self,
        record: Record,
        default_sampling_rate: Option<NonZeroU32>,
        copies_sections: bool,
        datagram: &mut Datagram,
    ) {
        if !record.is_packet_report() {
            datagram.flow_record_count += 1;
            return;
        }
        let Some(packet) = record.parse_packet() else {
            datagram.skipped_sample_count += 1;
            return;
        };
        let sampling_rate = self
            .sampling_rates
            .find_rate(record)
            .or(default_sampling_rate);
        datagram.unscaled_sample_count += usize::from(sampling_rate.is_none());
        datagram.samples.push(FlowSample {
            header: packet.to_sampled_header(),
            sampling_rate: sampling_rate.map_or(1, NonZeroU32::get),
        });
        datagram.details.push(record.build_details(&packet));
        if copies_sections {
            datagram.sections.push(record.copy_section());
        }
    }
}
