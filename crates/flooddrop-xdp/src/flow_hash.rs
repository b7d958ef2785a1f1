//! The keyed hash of `program::flow_table`, for this process.

use std::mem::offset_of;
use std::net::IpAddr;

use flooddrop_core::Family;

use crate::layout::ConnectionMap;
use crate::shared_memory::SharedMemory;

#[derive(Clone, Copy)]
pub(crate) struct FlowHasher {
    initial_state: u64,
    multiplier: u64,
}

impl FlowHasher {
    pub(crate) fn read(connections: &SharedMemory) -> Self {
        let [initial_state, multiplier] =
            connections.read_value::<[u64; 2]>(offset_of!(ConnectionMap, header.hash_key));
        Self {
            initial_state,
            multiplier,
        }
    }

    pub(crate) fn mix_words(self, hash: u64, words: &[u64]) -> u64 {
        let words = words.iter().chain([&self.multiplier]);
        words.fold(hash.wrapping_add(self.initial_state), |hash, word| {
            let product = (hash ^ word).wrapping_mul(self.multiplier);
            product ^ product >> 32
        })
    }

    /// Takes the local address, and then the remote one.
    pub(crate) fn hash_endpoints(self, protocol: u8, addresses: [IpAddr; 2], ports: u64) -> u64 {
        let [[local_low, local_high], [remote_low, remote_high]] = addresses
            .map(|address| bytemuck::cast::<u128, [u64; 2]>(Family::split_address(address).1));
        let words = [local_high, local_low, remote_high, remote_low, ports];
        self.mix_words(protocol.into(), &words)
    }
}
