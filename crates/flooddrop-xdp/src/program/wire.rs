//! Headers as they are in a frame, in network byte order, and checked access to them.

use super::{Code, Context, Packet};
use crate::assembler::{Expression, Label, Memory, Operand, RESULT, at};
use crate::layout::define_records;

pub(super) const ETHER_TYPE_IPV4: u16 = 0x0800;
pub(super) const ETHER_TYPE_IPV6: u16 = 0x86dd;
/// The verifier needs a bound for offsets. The contiguous part of a frame is far shorter.
pub(super) const MAX_FRAME_OFFSET: u32 = 0x7fff;

define_records! {
    struct EthernetHeader {
        destination: [u16; 3],
        source: [u16; 3],
        ether_type: u16,
    }

    struct Ipv4Header {
        version_and_words: u8,
        service_type: u8,
        length: u16,
        identification: u16,
        fragment: u16,
        ttl: u8,
        protocol: u8,
        checksum: u16,
        source: u32,
        destination: u32,
    }

    struct Ipv6Header {
        version_and_flow: u32,
        payload_length: u16,
        next_header: u8,
        hop_limit: u8,
        source: [u64; 2],
        destination: [u64; 2],
    }

    /// The start of an IPv6 extension header.
    struct ExtensionHeader {
        next_header: u8,
        length: u8,
        /// Only in a fragment header.
        fragment: u16,
        identification: u32,
    }

    struct Ports {
        source: u16,
        destination: u16,
    }

    /// A TCP header without its checksum and urgent pointer.
    struct TcpHeader {
        ports: Ports,
        sequence: u32,
        acknowledgment: u32,
        data_offset: u8,
        flags: u8,
        window: u16,
    }
}

impl Context {
    /// Returns the addresses of the start and the end of the frame.
    pub(super) fn get_frame_bounds(self, code: &Code) -> [Memory<u32>; 2] {
        [0, 4].map(|offset| self.get_field(code.options.data_field_offset + offset))
    }

    pub(super) fn get_field(self, offset: usize) -> Memory<u32> {
        self.0.dereference::<[u32; 48]>().cast_at(offset)
    }

    /// Points [`RESULT`] to the `T` at `offset` of the frame, or jumps to `too_short`.
    pub(super) fn locate_in_frame<T>(
        self,
        code: &mut Code,
        offset: impl Operand,
        too_short: Label,
    ) -> Memory<T> {
        let [start, end] = self.get_frame_bounds(code);
        match offset.into() {
            offset @ Expression::Constant(_) => code.set(RESULT, start + offset),
            offset => code.set(RESULT, (offset & MAX_FRAME_OFFSET) + start),
        }
        code.jump_if((RESULT + size_of::<T>()).is_above(end), too_short);
        RESULT.dereference()
    }

    /// Like [`Self::locate_in_frame`], but link-layer padding after `packet` does not count.
    pub(super) fn locate_in_packet<T>(
        self,
        code: &mut Code,
        packet: Memory<Packet>,
        offset: impl Operand + Clone,
        too_short: Label,
    ) -> Memory<T> {
        let end = offset.clone().into() + size_of::<T>();
        code.jump_if(end.is_above(at!(packet.offsets.end)), too_short);
        self.locate_in_frame(code, offset, too_short)
    }
}
