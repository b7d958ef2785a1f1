//! Loopback ports that stay free while a node is down.
//!
//! The ports lie outside the ephemeral range, so no outgoing connection takes one. Launchers divide
//! them in blocks, and lock a block by binding a UDP socket to its first port. The kernel releases
//! that lock however the launcher ends.

use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::RangeInclusive;

use anyhow::{Context, bail};
use rand::seq::SliceRandom;

const FIRST_PORT: u16 = 10_240;
const BLOCK_LENGTH: u16 = 32;
const EPHEMERAL_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// Ports that are free for TCP and UDP, and that no other launcher takes until this is dropped.
pub(crate) struct PortReservation {
    pub(crate) ports: Vec<u16>,
    _block_locks: Vec<UdpSocket>,
}

impl PortReservation {
    pub(crate) fn reserve_ports(port_count: usize) -> anyhow::Result<Self> {
        let ephemeral = read_ephemeral_range()
            .with_context(|| format!("cannot read {EPHEMERAL_RANGE_FILE}"))?;
        let mut block_starts: Vec<u16> = (FIRST_PORT..u16::MAX - BLOCK_LENGTH)
            .step_by(BLOCK_LENGTH.into())
            .collect();
        block_starts.shuffle(&mut rand::rng());
        // Some hosts make every unprivileged port ephemeral, so those blocks remain as a last choice.
        block_starts.sort_by_key(|&start| {
            start <= *ephemeral.end() && start + BLOCK_LENGTH > *ephemeral.start()
        });
        let (mut ports, mut block_locks) = (Vec::new(), Vec::new());
        for start in block_starts {
            if let Ok(lock) = UdpSocket::bind((Ipv4Addr::LOCALHOST, start)) {
                block_locks.push(lock);
                ports.extend((start + 1..start + BLOCK_LENGTH).filter(|&port| is_port_free(port)));
            }
            if ports.len() >= port_count {
                ports.truncate(port_count);
                return Ok(Self {
                    ports,
                    _block_locks: block_locks,
                });
            }
        }
        bail!(
            "the fleet needs {port_count} loopback ports, but only {} are free",
            ports.len()
        )
    }
}

fn is_port_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

fn read_ephemeral_range() -> anyhow::Result<RangeInclusive<u16>> {
    let text = fs::read_to_string(EPHEMERAL_RANGE_FILE)?;
    let (first, last) = text
        .split_once(char::is_whitespace)
        .context("expected two port numbers")?;
    Ok(first.parse()?..=last.trim().parse()?)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn live_reservations_are_disjoint_although_no_node_listens() {
        let reservations: Vec<_> = (0..10)
            .map(|_| PortReservation::reserve_ports(300).unwrap())
            .collect();
        let ports: HashSet<_> = reservations
            .iter()
            .flat_map(|reservation| &reservation.ports)
            .collect();
        assert_eq!(ports.len(), 3000);
    }
}
