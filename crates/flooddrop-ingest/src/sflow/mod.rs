//! sFlow version 5 datagrams, as specified at <https://sflow.org/sflow_version_5.txt>.

mod decode;
mod encode;
mod format;

pub use self::decode::{SflowDecoder, SflowError, decode_datagram};
pub use self::encode::{MAX_SAMPLES_PER_DATAGRAM, encode_datagram, encode_frames};
pub use crate::exporter::FlowSample;

/// The registered UDP port of sFlow collectors.
pub const PORT: u16 = 6343;
