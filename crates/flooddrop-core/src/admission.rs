//! What the servers of a site tell each other about the SYN challenge.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// A client has answered a challenge, so its repeated SYN may pass at any server of the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The source address of the SYN.
    pub source: IpAddr,
    /// Its destination address.
    pub destination: IpAddr,
    /// Its destination port.
    pub dst_port: u16,
    /// The challenge's acknowledgment number, which is at most 32,767 below the SYN's sequence number.
    pub acknowledgment: u32,
}
