//! What a decoder has learned from its exporters, in a form that survives a restart.
//!
//! A router repeats its templates after up to 30 minutes, and softflowd never does. Until then, a
//! collector without them can read no sample.

use serde::{Deserialize, Serialize};

use super::sampling_rates::SamplingRates;
use super::{HEADER_BYTES, IpfixDecoder, IpfixError, MAX_TEMPLATE_COUNT, StreamKey, VERSION};

const FORMAT_VERSION: u8 = 1;
/// For each stream. The most templates that the parser keeps, with the most fields, are this long.
const MAX_STORED_BYTES: usize = 32 * 1024;

/// The template sets of one stream, as they arrived, oldest first. Each has the IDs of those of its
/// templates that no later set redefines.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TemplateSets(Vec<(Vec<u16>, Vec<u8>)>);

impl TemplateSets {
    /// Adds `set`, which defines `template_ids`. Returns whether it is new.
    pub(super) fn add_set(&mut self, template_ids: Vec<u16>, set: &[u8]) -> bool {
        if template_ids.is_empty()
            || set.len() > MAX_STORED_BYTES
            || (self.0.iter()).any(|(ids, other)| *ids == template_ids && other == set)
        {
            return false;
        }
        self.0.retain_mut(|(ids, _)| {
            ids.retain(|id| !template_ids.contains(id));
            !ids.is_empty()
        });
        self.0.push((template_ids, set.to_vec()));
        while self.0.len() > 2 * MAX_TEMPLATE_COUNT
            || self.0.iter().map(|(_, set)| set.len()).sum::<usize>() > MAX_STORED_BYTES
        {
            self.0.remove(0);
        }
        true
    }
}

type StoredStream = (StreamKey, TemplateSets, SamplingRates);

impl IpfixDecoder {
    /// Returns the templates and sampling rates of every exporter, if they have changed since the
    /// last call.
    pub fn encode_new_templates(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.has_new_templates).then_some(())?;
        let streams = self
            .streams
            .iter()
            .map(|(key, stream)| (key, &stream.template_sets, &stream.sampling_rates));
        postcard::to_vec(&(FORMAT_VERSION, streams.collect::<Vec<_>>())).ok()
    }

    /// Restores the result of [`Self::encode_new_templates`].
    pub fn restore_templates(&mut self, bytes: &[u8]) -> Result<(), IpfixError> {
        let [FORMAT_VERSION, body @ ..] = bytes else {
            return Err(IpfixError::StoredTemplates(format!(
                "their version is not {FORMAT_VERSION}"
            )));
        };
        let streams: Vec<StoredStream> = postcard::from_bytes(body)
            .map_err(|error| IpfixError::StoredTemplates(error.to_string()))?;
        for (key, template_sets, sampling_rates) in streams {
            let sets: Vec<u8> = template_sets
                .0
                .iter()
                .flat_map(|(_, set)| set)
                .copied()
                .collect();
            let length = u16::try_from(HEADER_BYTES + sets.len()).unwrap_or_default();
            let mut message = [VERSION, length].map(u16::to_be_bytes).concat();
            message.resize(HEADER_BYTES, 0);
            message.extend(sets);
            let stream = self.get_stream(key);
            stream.parse_message(&message)?;
            (stream.template_sets, stream.sampling_rates) = (template_sets, sampling_rates);
        }
        Ok(())
    }
}
