//! Tests the conditions that a header does not decide, for the packets whose header has matched.

use std::sync::Arc;

use flooddrop_core::source_set::SourceSet;
use flooddrop_core::{DeferredConditions, PacketHeader, PacketView};

use crate::index::PayloadSelector;
use crate::rank::{ALLOW_RANK, Rank};

/// Returns the available start of the transport payload of the packet at an index.
pub(crate) type PayloadSource<'a> = &'a dyn Fn(usize) -> &'a [u8];

/// For packets of which only the headers are known.
pub(crate) const NO_PAYLOADS: PayloadSource<'static> = &|_| &[];

/// The sets by name. Each has its search tree.
pub(crate) type SetMap = foldhash::HashMap<Arc<str>, Arc<SourceSet>>;

/// The packets of one search.
pub(crate) struct DeferredTester<'a, 'p> {
    sets: &'a SetMap,
    /// The index of the first packet in `get_payload`.
    first_index: usize,
    get_payload: PayloadSource<'p>,
    /// The packet of each lane, unless that is the lane's own index.
    pub(crate) lane_indices: Option<&'a [u8]>,
    /// No rule with deferred conditions and a lower rank matches.
    pub(crate) min_rank: Rank,
    /// Whether a packet has met the header conditions of a rule with deferred conditions.
    pub(crate) was_called: bool,
    /// The packet that was tested last, with its index. The candidates of a packet are consecutive.
    current: Option<(usize, PacketView<'a>)>,
}

impl<'a, 'p: 'a> DeferredTester<'a, 'p> {
    pub(crate) const fn new(
        sets: &'a SetMap,
        first_index: usize,
        get_payload: PayloadSource<'p>,
    ) -> Self {
        Self {
            sets,
            first_index,
            get_payload,
            lane_indices: None,
            min_rank: ALLOW_RANK,
            was_called: false,
            current: None,
        }
    }

    fn get_packet_index(&self, lane: usize) -> usize {
        self.first_index + self.lane_indices.map_or(lane, |it| it[lane].into())
    }

    /// Adds the hash of its payload to the state of each of `headers` that `selector` covers, and
    /// that `is_undecided` by its lane.
    #[cold]
    #[inline(never)]
    pub(crate) fn add_payload_hashes(
        &self,
        selector: &PayloadSelector,
        headers: &[PacketHeader],
        is_undecided: impl Fn(usize) -> bool,
        states: &mut [u32],
    ) {
        for (lane, (header, state)) in headers.iter().zip(states).enumerate() {
            if is_undecided(lane) && selector.covers_header(header) {
                let payload = (self.get_payload)(self.get_packet_index(lane));
                *state = state.wrapping_add(selector.shape.hash_packet(header, payload));
            }
        }
    }

    /// Returns whether the packet in `lane`, which has `header`, meets the `conditions` of a rule with `rank`.
    #[cold]
    #[inline(never)]
    pub(crate) fn test_conditions(
        &mut self,
        lane: usize,
        header: &'a PacketHeader,
        rank: Rank,
        conditions: &DeferredConditions,
    ) -> bool {
        self.was_called = true;
        let is_member = |name| {
            (self.sets.get(name)).is_some_and(|set| set.contains(header.family(), header.src_addr))
        };
        let is_match =
            rank >= self.min_rank && conditions.source_set.as_ref().is_none_or(is_member);
        if !is_match || !conditions.reads_payload() {
            return is_match;
        }
        let index = self.get_packet_index(lane);
        self.current.take_if(|current| current.0 != index);
        let create_view = || (index, PacketView::new(header, (self.get_payload)(index)));
        conditions.matches_payload(&self.current.get_or_insert_with(create_view).1)
    }
}
