//! Packet headers that other programs recorded: sFlow and IPFIX datagrams, and capture files.
//!
//! Nothing here opens a socket.

pub mod capture;
pub mod exporter;
pub mod ipfix;
pub mod sflow;
