//! Tests of the programs in the running kernel. They need root, so `.ci/kernel` runs them.

mod closed_ports;
mod connections;
mod counting;
mod encapsulation;
mod fast_path;
mod flow_summary;
mod lifecycle;
#[path = "../../../flooddrop-filter/tests/model/mod.rs"]
mod model;
mod network;
mod onset;
mod payloads;
mod receive_loss;
mod reference;
mod shedding;
mod source_limits;
mod tap;

use flooddrop_core::frame::build_ethernet;
use flooddrop_core::{FilterChange, PacketHeader, Sample};
use flooddrop_filter::{DataPlane, Filter};
use flooddrop_xdp::testing::{XdpAction, process_frame};
use flooddrop_xdp::{XdpConfig, XdpDataPlane};

/// Returns a configuration that samples every packet, and has no interface.
fn build_config() -> XdpConfig {
    XdpConfig {
        sample_rate: 1,
        lease: std::time::Duration::from_hours(1),
        ..XdpConfig::default()
    }
}

fn create_data_plane(config: &XdpConfig) -> XdpDataPlane {
    XdpDataPlane::attach(Filter::new(), config).unwrap_or_else(|error| panic!("{error}"))
}

fn apply_changes(data_plane: &XdpDataPlane, changes: impl IntoIterator<Item = FilterChange>) {
    let omitted_ids = data_plane.apply_batch(&mut changes.into_iter());
    assert_eq!(omitted_ids.unwrap_or_else(|error| panic!("{error}")), []);
}

fn build_frame(header: &PacketHeader) -> Vec<u8> {
    let mut frame = Vec::new();
    let length = build_ethernet(header, &mut frame);
    frame.resize(length.min(1514), 0);
    frame
}

fn is_dropped(data_plane: &XdpDataPlane, header: &PacketHeader) -> bool {
    process_frame(data_plane, &build_frame(header)).unwrap() == XdpAction::Drop
}

fn take_samples(data_plane: &XdpDataPlane) -> Vec<Sample> {
    let mut samples = Vec::new();
    data_plane.drain_samples(&mut samples);
    samples
}

/// Moves the test's thread to a new namespace, so that it sees none of the host's sockets.
fn isolate_thread() {
    flooddrop_xdp::testing::Namespace::create()
        .unwrap()
        .enter()
        .unwrap();
}
