//! Reads what an operator asks about in tapped packets: DNS names, and the heaviest traffic.

pub mod dns;
pub mod top;
