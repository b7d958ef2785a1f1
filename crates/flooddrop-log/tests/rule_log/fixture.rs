//! Rules, operations and a state machine for the tests.

use std::collections::BTreeMap;
use std::sync::Arc;

use flooddrop_core::{
    Action, Author, Family, FeatureLevel, Match, Policy, Prefix, RuleId, ServerId, SiteId,
};
use flooddrop_log::{
    AppliedChange, AppliedRecord, Command, Effect, Genesis, LogState, Operation, Proposal,
    RefusalKind, Reply, RuleSpec, StateMachine, Submission,
};

pub(crate) const START_UNIX_MS: u64 = 1_800_000_000_000;
pub(crate) const NARROW_MATCH: &str = "dst_addr=198.18.0.1 protocol=udp src_port=53";
pub(crate) const WIDE_MATCH: &str = "dst_addr=198.18.0.0/24 protocol=udp";
/// Shares packets with `NARROW_MATCH`, and neither covers the other.
pub(crate) const OVERLAPPING_MATCH: &str = "dst_addr=198.18.0.0/17 protocol=udp length=100-200";

pub(crate) fn build_policy() -> Policy {
    let protected_prefixes = ["198.18.0.0/15", "2001:db8::/32"]
        .map(|text| text.parse().unwrap())
        .into();
    Policy {
        protected_prefixes,
        ..Policy::default()
    }
}

pub(crate) fn build_genesis(policy: Policy) -> Genesis {
    Genesis {
        log_id: 7,
        policy: Arc::new(policy),
        rules: Vec::new(),
    }
}

/// Returns the match for the `index`th protected address.
pub(crate) fn build_host_match(index: u32) -> Match {
    Match::from_destination(Prefix::new(
        Family::V4,
        u128::from(0xc612_0000 + index) << 96,
        32,
    ))
}

pub(crate) fn build_drop_spec(index: u32) -> RuleSpec {
    RuleSpec::new(Action::Drop, build_host_match(index))
}

pub(crate) fn build_create(index: u32) -> Operation {
    Operation::Create(build_drop_spec(index))
}

pub(crate) fn build_import(rule_count: u32) -> Operation {
    Operation::Import((0..rule_count).map(build_drop_spec).collect())
}

/// Returns a proposal with the policy's TTL.
pub(crate) fn build_proposal(match_text: &str) -> Operation {
    Operation::Propose(Proposal::new(match_text.parse().unwrap()))
}

pub(crate) fn get_rule_id(reply: Reply) -> RuleId {
    reply.unwrap().rule.unwrap().0
}

pub(crate) fn get_refusal_kind(reply: Reply) -> RefusalKind {
    reply.unwrap_err().kind
}

/// A state machine with a subscriber. Each command checks that they agree, and that the machine
/// equals its own snapshot.
pub(crate) struct TestLog {
    pub(crate) machine: StateMachine,
    subscriber: LogState,
    /// What the subscriber applied for the last command.
    pub(crate) last_changes: Vec<AppliedChange>,
    /// The replies to lists that took several commands, by request ID.
    pub(crate) deferred_replies: BTreeMap<u64, Reply>,
    request_count: u64,
}

impl TestLog {
    pub(crate) fn new(policy: Policy) -> Self {
        Self::with_level(policy, FeatureLevel::LATEST)
    }

    pub(crate) fn with_level(policy: Policy, level: FeatureLevel) -> Self {
        let mut log = Self {
            machine: StateMachine::default(),
            subscriber: LogState::default(),
            last_changes: Vec::new(),
            deferred_replies: BTreeMap::new(),
            request_count: 0,
        };
        log.apply_command(&Command::create_log(
            build_genesis(policy),
            START_UNIX_MS,
            level,
        ));
        log
    }

    pub(crate) fn state(&self) -> &LogState {
        self.machine.state()
    }

    pub(crate) fn apply_command(&mut self, command: &Command) -> Vec<Reply> {
        let applied = self
            .machine
            .apply(&Command::decode(&command.encode()).unwrap());
        self.last_changes.clear();
        if let Some(record) = &applied.record {
            let Ok(AppliedRecord::Batch(changes)) = self.subscriber.apply_record(record) else {
                panic!("the subscriber refused a batch");
            };
            self.last_changes = changes;
            assert!(self.subscriber == *self.state());
        }
        assert!(
            StateMachine::decode(&self.machine.build_snapshot().encode()).unwrap() == self.machine
        );
        let deferred = applied.deferred_replies.into_iter();
        (self.deferred_replies).extend(deferred.map(|(it, reply)| (it.request_id, reply)));
        applied.replies
    }

    /// Lets the long lists write as many changes as the leader's longest step does.
    pub(crate) fn run_step(&mut self) {
        self.execute_operation(&Operation::ContinueLists(usize::MAX))
            .unwrap();
    }

    /// Runs steps until the request `request_id` has its reply.
    pub(crate) fn finish_list(&mut self, request_id: u64) -> Reply {
        loop {
            match self.deferred_replies.remove(&request_id) {
                Some(reply) => return reply,
                None => self.run_step(),
            }
        }
    }

    pub(crate) fn advance_time_ms(&mut self, elapsed_ms: u64) {
        self.apply_command(&Command {
            time_ms: self.state().time_ms() + elapsed_ms,
            ..Command::default()
        });
    }

    /// Returns the submission of a server at `site` that is current.
    pub(crate) fn prepare_submission(&mut self, site: u16, operation: &Operation) -> Submission {
        self.request_count += 1;
        let author = Author {
            site: SiteId(site),
            server: ServerId(site.into()),
            ..Author::default()
        };
        Submission::new(self.request_count, author, self.state(), operation)
    }

    pub(crate) fn apply_submission(&mut self, submission: &Submission) -> Reply {
        let mut replies = self.apply_command(&Command {
            submissions: vec![submission.clone()],
            ..Command::default()
        });
        match replies.remove(0) {
            Ok(outcome) if outcome.effect == Effect::Pending => {
                self.finish_list(submission.request_id)
            }
            reply => reply,
        }
    }

    pub(crate) fn execute_at_site(&mut self, site: u16, operation: &Operation) -> Reply {
        let submission = self.prepare_submission(site, operation);
        self.apply_submission(&submission)
    }

    pub(crate) fn execute_operation(&mut self, operation: &Operation) -> Reply {
        self.execute_at_site(0, operation)
    }
}
