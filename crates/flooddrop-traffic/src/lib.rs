//! Generates packet headers from the flows of a scenario.
//!
//! Nothing here opens a socket.
//!
//! ```
//! use flooddrop_traffic::{FlowGenerator, ScenarioContext, parse_flows};
//!
//! let flows = parse_flows(&ScenarioContext {
//!     path: "example.toml".as_ref(),
//!     text: r#"
//!         [[flow]]
//!         name = "syn-flood"
//!         kind = "flood"
//!         pps = 4_000_000
//!         fields = { dst_addr = "198.18.0.1", protocol = "tcp", dst_port = 443, tcp_flags = "S" }
//!     "#,
//!     seed: 1,
//!     duration_s: 10.0,
//!     site_count: 2,
//!     servers_per_site: 4,
//! })?;
//! assert_eq!(flows[0].schedule.get_site_rate(0, 5.0), 2_000_000.0);
//! assert!(FlowGenerator::new(&flows[0], 0).take(100).all(|header| header.dst_port == 443));
//! # Ok::<(), flooddrop_traffic::FlowError>(())
//! ```

mod flow;
mod generator;
mod seed;

pub use flow::distribution::{
    MAX_DISTRIBUTION_COMPONENTS, MAX_DISTRIBUTION_DEPTH, MAX_RANKED_COMPONENTS, MAX_ZIPF_EXPONENT,
    MAX_ZIPF_VALUES,
};
pub use flow::{
    Flow, FlowDefinition, FlowError, FlowKind, IndexList, MAX_FLOWS, MAX_PULSES, Pulse,
    RateSchedule, Reaction, ScenarioContext, parse_flows, resolve_flows,
};
pub use generator::{FlowGenerator, MixGenerator};
