//! The BPF programs. `docs/kernel.md` describes what they do.
//!
//! They contain no rule and no table key, so a change of the rules never waits for the verifier.
//! Loops keep their state in a [`Packet`] behind a pointer. The verifier does not track such memory,
//! so the paths through an iteration end in equal states, and it follows only one of them further.

mod accounting;
mod challenge;
mod common_frame;
mod connection;
mod deferred;
mod egress;
mod flow_summary;
mod flow_table;
mod handshakes;
mod ingress;
mod next_hop;
mod onset;
mod overload;
mod parse;
mod payload_key;
mod prefilter;
mod probe;
mod repeats;
mod reply;
mod search;
mod served_sources;
mod shedding;
mod source_limit;
mod source_set;
mod tap;
mod tunnel;
mod tunnel_fragments;
mod vlan;
mod wire;

use flooddrop_core::{PacketHeader, TcpFlagsMatch, protocol, tcp_flags};
use flooddrop_filter::export::{Rank, Slot};

use crate::XdpConfig;
use crate::assembler::{
    Argument, Assembler, Condition, Expression, Helper, Label, Memory, Operand, Parameter, Program,
    RESULT, Register, arguments, at, link_program,
};
use crate::layout::{ConnectionHeader, MapIndex, Span, Statistics, TICK_SHIFT, define_records};

pub(crate) const XDP_DROP: u32 = 1;
pub(crate) const XDP_PASS: u32 = 2;
pub(crate) const XDP_TX: u32 = 3;
/// The offset of `data` in the context of the egress program.
pub(crate) const SK_BUFF_DATA_OFFSET: usize = 76;

#[derive(Clone, Copy, Default)]
struct Options {
    /// The offset of `data` in the context. `data_end` follows it.
    data_field_offset: usize,
    /// A power of two.
    arena_bytes: usize,
    slot_capacity: Slot,
    /// The number of packets that a frame counts as.
    packet_weight: u32,
    /// A packet is sampled if a random `u32` is at most this.
    sample_threshold: u64,
    /// The same for a dense sample. It is higher.
    dense_threshold: Option<u64>,
    /// False for generic XDP, which keeps a stripped tag when it transmits the frame.
    needs_vlan_tags: bool,
    has_admission_control: bool,
    /// How long the delay program holds each frame.
    delay_ns: u32,
}

type Code = Assembler<Options>;

/// Returns the program that stays attached. It only calls the current filter.
pub(crate) fn build_entry_program() -> Program {
    link_program(ingress::flooddrop, "xdp_md", Options::default())
}

/// Returns the filter for an arena of `arena_bytes`.
pub(crate) fn build_filter_program(
    arena_bytes: usize,
    slot_capacity: Slot,
    config: &XdpConfig,
) -> Program {
    let compute_threshold = |weight| (u64::from(config.packet_weight) << 32) / u64::from(weight);
    let options = Options {
        arena_bytes,
        slot_capacity,
        packet_weight: config.packet_weight,
        sample_threshold: compute_threshold(config.sample_rate),
        dense_threshold: config.get_dense_weight().map(compute_threshold),
        has_admission_control: config.has_admission_control,
        ..Options::default()
    };
    link_program(ingress::flooddrop_rules, "xdp_md", options)
}

/// Returns the program that records the host's own packets.
pub(crate) fn build_egress_program(needs_vlan_tags: bool, config: &XdpConfig) -> Program {
    link_program(
        egress::flooddrop_flows,
        "__sk_buff",
        Options {
            data_field_offset: SK_BUFF_DATA_OFFSET,
            needs_vlan_tags,
            has_admission_control: config.has_admission_control,
            ..Options::default()
        },
    )
}

/// What precedes the IP header of a sent packet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LinkHeader {
    Ethernet,
    /// As on a TUN device or a `WireGuard` interface.
    Absent,
}

/// Returns an egress program that only adds the host's handshakes to the flow summary.
pub(crate) fn build_handshake_program(header: LinkHeader) -> Program {
    let options = Options {
        data_field_offset: SK_BUFF_DATA_OFFSET,
        ..Options::default()
    };
    match header {
        LinkHeader::Ethernet => link_program(handshakes::flooddrop_syns, "__sk_buff", options),
        LinkHeader::Absent => link_program(handshakes::flooddrop_ip_syns, "__sk_buff", options),
    }
}

/// Returns a program that loads only if admission control would.
pub(crate) fn build_thread_test_program() -> Program {
    link_program(overload::flooddrop_test, "xdp_md", Options::default())
}

define_records! {
    /// The positions, in the frame, of the parts of one IP packet.
    struct Offsets {
        ip: u32,
        transport: u32,
        payload: u32,
        end: u32,
    }

    /// The state of a search of the index.
    struct Search {
        /// The tables that remain.
        tables: Span,
        /// The entries that remain in the current bucket.
        entries: Span,
        digest: u64,
        /// Rules with a lower rank are ignored.
        min_rank: Rank,
        /// A match of at most this rank ends the scan of the current bucket.
        final_rank: Rank,
        /// The rank and the offset of the best match so far.
        rank: Rank,
        row: u32,
    }

    /// All that is known of a packet. It starts with the fields of a `SampleRecord`.
    struct Packet {
        header: PacketHeader,
        slot: Slot,
        generation: u32,
        action: u32,
        is_unserved: u8,
        queue_index: u8,
        interface_index: u16,
        offsets: Offsets,
        search: Search,
        /// The keyed hash of the flow, once `hash_flow` has set it.
        flow_hash: u64,
        /// The identification of a fragment's datagram.
        fragment_id: u64,
        /// The hash of the outer datagram of a fragment from a tunnel source, and otherwise zero.
        datagram_hash: u64,
        /// The `UdpFlowState`, once `states` is set.
        udp_flow_state: u8,
        /// Whether the flow would escape the packet's rule by becoming long-lived, and must not.
        is_flow_restricted: u8,
        /// Whether the first search has found a hot rule, and no other rule can match if that spares the packet.
        has_no_rival: u8,
        is_challenged: u8,
        /// The TCP sequence and acknowledgment numbers.
        sequence: u32,
        acknowledgment: u32,
        /// The offset of the `Root` that the packet is classified by.
        root: u32,
        /// The rank of the deciding rule, or `OBSERVED_RANK` if the destination is observed.
        rank: Rank,
        /// The length of the Ethernet header and its VLAN tags. Zero if other headers precede IP.
        link_bytes: u32,
        /// The packet's bits of `RowRecord::excluded_states`. Zero until a rule asks for them.
        states: u8,
        /// Whether a rule has asked for the payload, and whether it has been copied.
        payload_state: u8,
        processor: u16,
        /// The version of the rules at the start of the search.
        version: u32,
        /// The last fields of the `Root`, as the search has read them.
        hot_list: u32,
        has_observed_destinations: u16,
        has_tunnel_sources: u16,
        /// The result of `read_time_ns`, if a rule is enforced.
        time_ns: u64,
    }
}

/// The program's context: the kernel's `xdp_md` or `__sk_buff`.
#[derive(Clone, Copy)]
struct Context(Register);

impl From<Context> for Expression {
    fn from(context: Context) -> Self {
        context.0.into()
    }
}

impl From<Memory<Packet>> for Expression {
    fn from(packet: Memory<Packet>) -> Self {
        packet.get_address()
    }
}

impl From<MapIndex> for Expression {
    fn from(map: MapIndex) -> Self {
        Self::Map(map as u8)
    }
}

impl Argument for Context {
    const PARAMETER: Parameter = Parameter::Context;

    fn from_register(register: Register) -> Self {
        Self(register)
    }
}

/// Returns a program that only drops, which is the least that any filter can cost.
pub(crate) fn build_drop_program() -> Program {
    link_program(drop_all, "xdp_md", Options::default())
}

fn drop_all(_code: &mut Code, _context: Context) -> Expression {
    XDP_DROP.into()
}

/// Returns a program that passes each frame after a busy wait, as a slow network stack would.
pub(crate) fn build_delay_program(delay_ns: u32) -> Program {
    let options = Options {
        delay_ns,
        ..Options::default()
    };
    link_program(pass_after_delay, "xdp_md", options)
}

fn pass_after_delay(code: &mut Code, _context: Context) -> Expression {
    /// At least 100 µs. The verifier follows at most 8,192 branches in one path.
    const MAX_CLOCK_READ_COUNT: u32 = 7000;
    let [end_ns, counter] = code.allocate_registers();
    let start_ns = code.call_helper(Helper::KtimeGetNs, &[]);
    code.set(end_ns, start_ns + code.options.delay_ns);
    code.repeat(counter, MAX_CLOCK_READ_COUNT, |code, _| {
        let now_ns = code.call_helper(Helper::KtimeGetNs, &[]);
        code.return_if(now_ns.is_above(end_ns), XDP_PASS);
    });
    XDP_PASS.into()
}

/// Returns the address of `offset` in the arena. Any offset is safe to read.
fn get_arena_address(code: &Code, offset: impl Operand) -> Expression {
    (offset.into() & (code.options.arena_bytes - 4)) + Expression::MapValue(MapIndex::Arena as u8)
}

/// Points `register` to the `T` at `offset` in the arena.
fn locate_in_arena<T>(code: &mut Code, register: Register, offset: impl Operand) -> Memory<T> {
    code.set(register, get_arena_address(code, offset));
    register.dereference()
}

/// Points `register` to the `T` at `offset` in the connection map. The verifier must know a bound for `offset`.
fn locate_in_connections<T>(
    code: &mut Code,
    register: Register,
    offset: impl Operand,
) -> Memory<T> {
    let start = Expression::MapValue(MapIndex::Connections as u8);
    match offset.into() {
        Expression::Constant(0) => code.set(register, start),
        offset => code.set(register, offset + start),
    }
    register.dereference()
}

/// Returns [`RESULT`] with the address of the element at `index` of an array, or zero.
fn look_up_element(code: &mut Code, map: MapIndex, index: impl Operand) -> Register {
    let key = code.get_scratch_word();
    code.set(key, index);
    code.call_helper(Helper::MapLookupElem, arguments![map, key.get_address()])
}

/// Points `register` to the statistics of the packet's processor. They always exist, but the
/// verifier needs a jump to `is_absent`.
fn locate_statistics(
    code: &mut Code,
    packet: Memory<Packet>,
    register: Register,
    is_absent: Label,
) -> Memory<Statistics> {
    let element = look_up_element(code, MapIndex::Statistics, at!(packet.processor));
    code.jump_if(element.is_zero(), is_absent);
    code.set(register, element);
    register.dereference()
}

/// Runs `body` on the statistics of the packet's processor, whose address is in [`RESULT`].
fn update_statistics(
    code: &mut Code,
    packet: Memory<Packet>,
    body: impl FnOnce(&mut Code, Memory<Statistics>),
) {
    code.run_block(|code, done| {
        let statistics = locate_statistics(code, packet, RESULT, done);
        body(code, statistics);
    });
}

/// Returns [`RESULT`] with the monotonic time, to within two jiffies. It reads the clock once per
/// jiffy: that is a call, and reading the jiffy is only a load. It overwrites `scratch`.
fn read_time_ns(code: &mut Code, scratch: Register) -> Register {
    let header = locate_in_connections::<ConnectionHeader>(code, scratch, 0);
    let jiffy = code.call_helper(Helper::Jiffies64, &[]);
    code.run_rarely_if(!jiffy.equals(at!(header.cached_jiffy)), |code| {
        for (helper, field) in [
            (Helper::KtimeGetCoarseNs, at!(header.cached_time_ns)),
            (Helper::Jiffies64, at!(header.cached_jiffy)),
        ] {
            code.call_helper(helper, &[]);
            code.set(field, RESULT);
        }
    });
    code.set(RESULT, at!(header.cached_time_ns));
    RESULT
}

/// Sets `register` to the time of the connection map.
fn read_ticks(code: &mut Code, register: Register) {
    read_time_ns(code, register);
    code.set(register, RESULT >> TICK_SHIFT);
}

/// Returns the high and the low half of `address`.
fn split_address(address: Memory<u128>) -> [Memory<u64>; 2] {
    [address.cast_at(8), address.cast_at(0)]
}

/// Returns the first 32 bits of `address`, which are all of an IPv4 address.
fn get_address_prefix(address: Memory<u128>) -> Memory<u32> {
    address.cast_at(12)
}

impl Memory<Packet> {
    fn get_addresses(self) -> [Memory<u128>; 2] {
        [at!(self.header.dst_addr), at!(self.header.src_addr)]
    }

    fn is_ipv6(self) -> Condition {
        at!(self.header.attributes).has_any_bit(PacketHeader::IPV6)
    }

    fn has_transport(self) -> Condition {
        !at!(self.header.attributes).has_any_bit(PacketHeader::NO_TRANSPORT)
    }

    fn has_ports(self) -> Condition {
        at!(self.header.protocol)
            .is_any_of([protocol::TCP, protocol::UDP])
            .and(self.has_transport())
    }

    fn is_udp(self) -> Condition {
        at!(self.header.protocol)
            .equals(protocol::UDP)
            .and(self.has_transport())
    }

    fn has_payload(self) -> Condition {
        !(at!(self.offsets.ip) + at!(self.header.length)).equals(at!(self.offsets.payload))
    }

    /// The flags of a packet without a TCP header are zero, so `flags` must need a set bit.
    fn has_tcp_flags(self, flags: TcpFlagsMatch) -> Condition {
        (at!(self.header.tcp_flags) & flags.mask).equals(flags.value)
    }

    fn is_syn(self) -> Condition {
        self.has_tcp_flags(TcpFlagsMatch {
            value: tcp_flags::SYN,
            mask: tcp_flags::SYN | tcp_flags::ACK | tcp_flags::RST,
        })
    }

    /// Exchanges the source and the destination, so that a sent packet names its flow as a received one does.
    fn reverse_direction(self, code: &mut Code) {
        let [destination, source] = self.get_addresses().map(split_address);
        for (left, right) in destination.into_iter().zip(source) {
            code.set(RESULT, left);
            code.set(left, right);
            code.set(right, RESULT);
        }
        code.set(RESULT, at!(self.header.src_port));
        code.set(at!(self.header.src_port), at!(self.header.dst_port));
        code.set(at!(self.header.dst_port), RESULT);
    }
}
