//! sFlow version 5 datagrams, as specified at <https://sflow.org/sflow_version_5.txt>.

mod backlog;
mod collector;
mod datagram;
mod datagram_loss;
mod decode;
mod drops;
mod encode;
mod pacer;

pub use self::collector::{Collector, DatagramReport};
pub use self::datagram::{Datagram, FlowSample};
pub use self::decode::{SflowError, decode_datagram};
pub use self::encode::{MAX_SAMPLES_PER_DATAGRAM, encode_datagram};

/// The registered UDP port of sFlow collectors.
pub const PORT: u16 = 6343;
