//! Samples from other devices, in any protocol: a [`DatagramDecoder`] reads each datagram, and the
//! [`Collector`] corrects and paces its samples.

mod backlog;
mod collector;
mod datagram;
mod datagram_loss;
mod drops;
mod pacer;

use std::net::SocketAddr;

pub use self::collector::{Collector, DatagramReport};
pub use self::datagram::{Datagram, FlowSample};
pub(crate) use self::datagram::{
    INTERFACE_INTERNAL, INTERFACE_UNKNOWN, SampleCounters, SampleDetails, SampleDirection,
};

/// Reads the datagrams of one export protocol.
pub trait DatagramDecoder {
    /// Why a datagram is refused.
    type Error: std::error::Error;

    /// Sets whether later datagrams have [`Datagram::sections`]. At first they do not.
    fn set_copies_sections(&mut self, copies_sections: bool);

    /// Decodes the untrusted UDP payload `bytes` from `sender`, in bounded time and memory.
    fn decode_datagram(
        &mut self,
        sender: SocketAddr,
        bytes: &[u8],
    ) -> Result<Datagram, Self::Error>;
}
