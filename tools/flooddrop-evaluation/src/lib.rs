//! Runs scenarios in virtual time, and judges their reports against the targets.
//!
//! A [`Case`] is a scenario file, written by hand or generated from a seed. [`evaluate_scenario`]
//! runs it on the simulator's nodes, and scores it as `flooddrop run` does.

mod case;
mod run;
mod table;
mod target;

pub use case::{Case, FloodFamily, SurgeFamily, get_file_stem, select_in_turn};
pub use run::{ExportScore, evaluate_exports, evaluate_scenario};
pub use table::format_table;
pub use target::{CaseScore, Miss, Target};
