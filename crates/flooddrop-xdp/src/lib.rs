//! The kernel data plane: an XDP program that enforces the rules of a [`Filter`](flooddrop_filter::Filter).
//!
//! docs/kernel.md describes its behavior, requirements and design.
//!
//! ```no_run
//! use flooddrop_filter::{DataPlane, Filter};
//! use flooddrop_xdp::{XdpConfig, XdpDataPlane};
//!
//! let config = XdpConfig { interfaces: vec!["eth0".to_owned()], ..XdpConfig::default() };
//! let data_plane = XdpDataPlane::attach(Filter::new(), &config)?;
//! data_plane.synchronize_rules()?;
//! let mut samples = Vec::new();
//! data_plane.drain_samples(&mut samples);
//! # Ok::<(), std::io::Error>(())
//! ```

mod admissions;
mod arena;
mod assembler;
mod bound_sockets;
mod clock;
mod closed_ports;
mod config;
mod data_plane;
mod deferred;
mod dispatcher;
mod error;
mod fast_path;
mod flow_hash;
mod index_copy;
mod interface;
mod layout;
mod loaded_filter;
mod loss_attribution;
mod netlink;
mod onset_map;
mod pins;
mod probed_ports;
mod program;
mod receive_loss;
mod records;
mod sample_ring;
mod setup;
mod shared_memory;
mod shedding;
mod socket_list;
mod sys;
mod tap;
pub mod testing;

pub use config::{AttachMode, XdpConfig};
pub use data_plane::XdpDataPlane;
pub use dispatcher::join_dispatchers;
pub use setup::detach;
