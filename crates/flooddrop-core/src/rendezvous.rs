//! Rendezvous hashing, which assigns each duty inside a site without an election.

use std::cmp::Reverse;

use xxhash_rust::xxh3::xxh3_64;

use crate::ServerId;

/// Returns the score of `server` for `duty`. The server with the highest score holds the duty.
pub fn get_rendezvous_score(duty: u64, server: ServerId) -> u64 {
    xxh3_64(&(u128::from(duty) << 64 | u128::from(server.0)).to_le_bytes())
}

/// Orders `servers` for `duty`: first its holder, then the successors. Removing a server does not
/// change the order of the others.
pub fn rank_servers(duty: u64, servers: impl IntoIterator<Item = ServerId>) -> Vec<ServerId> {
    let mut ranked: Vec<_> = servers.into_iter().collect();
    ranked.sort_by_cached_key(|&server| (Reverse(get_rendezvous_score(duty, server)), server));
    ranked
}
