//! Real frames, clients and kernel filters, inside network namespaces with no link to the host's
//! network. Everything here needs root, iproute2, ethtool and util-linux.

mod clients;
mod fleet;
mod flood;
mod frame_classifier;
mod network;
pub mod saturation;
mod tap;

pub use self::clients::{
    ClientReport, ESTABLISHED_DSCP, RequestCounts, open_connection, run_clients, send_request,
};
pub use self::fleet::KernelFleet;
pub use self::flood::{Flood, FloodVector, LeakReport};
pub(crate) use self::frame_classifier::FrameClassifier;
pub use self::network::{
    CLIENT_ADDRESS, SERVICE_ADDRESS, TestNetwork, format_mount_option, spawn_process,
};
