//! Connections between nodes: length-prefixed frames over mutual TLS.
//!
//! [`Network`] opens and accepts [`Connection`]s. [`LinkDriver`] runs them for protocol logic that
//! has no I/O. [`Emulator`] adds delay, loss and partitions in test fleets, without root.

mod connection;
mod counting_stream;
mod driver;
mod emulation;
mod failure_log;
pub mod host;
mod http;
mod listener;
mod network;
mod quic;
mod repeater;
mod signed_datagram;
mod socket;
mod stalled_paths;
#[cfg(test)]
mod tests;
mod tls;

pub use connection::{Connection, FrameReceiver, FrameSender, PeerCertificate, Transport};
pub use driver::LinkDriver;
pub use emulation::{
    Conditions, Cut, Direction, Emulator, Location, Region, Selector, iter_site_placements,
};
pub use http::{ReservedConnection, find_bearer_token, serve_http};
pub use listener::Listener;
pub use network::{Network, Service};
pub use quic::{PathState, QuicInput};
pub use repeater::Repeater;
pub use signed_datagram::SignedDatagram;
pub use socket::bind_tcp;
pub use tls::{KeyGenerations, parse_certificates};
