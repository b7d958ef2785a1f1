//! Pipelined remote procedure calls between replicas, over persistent mutual-TLS connections.

mod client;
mod framing;
mod message;
mod server;
#[cfg(test)]
mod tests;

pub(crate) use client::{Peer, Peers};
pub(crate) use message::{ExportedState, RaftRequest, Request, Response};
pub(crate) use server::serve_connection;
