//! The constants of the format.

pub(super) const VERSION: u32 = 5;

pub(super) const ADDRESS_UNKNOWN: u32 = 0;
pub(super) const ADDRESS_IPV4: u32 = 1;
pub(super) const ADDRESS_IPV6: u32 = 2;

// The high 20 bits of a format are its enterprise number, which is 0 for all of these.
pub(super) const FORMAT_FLOW_SAMPLE: u32 = 1;
pub(super) const FORMAT_FLOW_SAMPLE_EXPANDED: u32 = 3;
pub(super) const FORMAT_SAMPLED_HEADER: u32 = 1;
pub(super) const FORMAT_SAMPLED_IPV4: u32 = 3;
pub(super) const FORMAT_SAMPLED_IPV6: u32 = 4;

pub(super) const HEADER_ETHERNET: u32 = 1;
pub(super) const HEADER_IPV4: u32 = 11;
pub(super) const HEADER_IPV6: u32 = 12;
pub(super) const HEADER_MPLS: u32 = 13;
