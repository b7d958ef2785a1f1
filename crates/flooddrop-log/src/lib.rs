//! The rule log, without I/O or consensus: state machine, stream, relay and subscriber.

mod change;
mod command;
mod cursor;
mod encoded_rule;
mod format;
mod machine;
mod request;
mod rule_table;
mod state;

pub use change::{AppliedChange, Change, Suppression};
pub use command::{Command, Genesis, Submission};
pub use cursor::Cursor;
pub use encoded_rule::EncodedRule;
pub use format::{FORMAT_VERSION, FormatError};
pub use machine::{
    AppliedCommand, MAX_ALLOWLIST_ENTRIES, MAX_SUPPRESSIONS, MachineSnapshot, StateMachine,
};
pub use request::{Effect, Operation, Outcome, Proposal, Refusal, RefusalKind, Reply, RuleSpec};
pub use rule_table::RuleTable;
pub use state::{AppliedRecord, LogState, RecordError};
