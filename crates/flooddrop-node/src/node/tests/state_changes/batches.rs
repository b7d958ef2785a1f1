//! The kinds of the batches that the log's changes cause.

use super::*;
use crate::{Atomicity, BatchKind};

#[test]
fn update_of_an_allowlist_entry_is_immediate_and_a_renewal_changes_no_filter() {
    let build_spec = |action| RuleSpec::new(action, build_match(1, 128));
    let update = Operation::Update(RuleId::Global(2), build_spec(Action::Drop));
    let renewal = Operation::Propose(Proposal::new(build_match(9999, 128)));
    let (mut node, mut machine) = (create_node(0), create_machine(1));
    let mut state = machine.state().clone();
    for (operation, atomicity, change_count) in [
        (
            Operation::Create(build_spec(Action::Allow)),
            Atomicity::Divisible,
            1,
        ),
        (update.clone(), Atomicity::Immediate, 1),
        (update, Atomicity::Deferred, 1),
        (renewal, Atomicity::Deferred, 0),
    ] {
        let id = state.revision().0 + 1;
        let command = Command {
            time_ms: state.time_ms() + 10_000,
            ..Command::default()
        };
        machine.apply(&command);
        let submissions = vec![Submission::new(
            id,
            Author::default(),
            machine.state(),
            &operation,
        )];
        let record = machine
            .apply(&Command {
                submissions,
                ..command
            })
            .record
            .unwrap();
        let AppliedRecord::Batch(changes) = state.apply_record(&record).unwrap() else {
            panic!("the record is a snapshot");
        };
        node.outputs.clear();
        let cursor = state.cursor();
        node.handle_log_event(ClientEvent::Batch {
            record,
            cursor,
            changes,
        });
        node.flush_events();
        let Some(Output::Apply(batch)) = node.outputs.pop_back() else {
            panic!("{operation:?} caused no batch");
        };
        assert_eq!(
            batch.kind,
            BatchKind::Incremental(atomicity),
            "{operation:?}"
        );
        assert_eq!(
            batch.iter_filter_changes().count(),
            change_count,
            "{operation:?}"
        );
    }
}
