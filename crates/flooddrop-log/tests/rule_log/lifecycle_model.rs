//! An exhaustive check of the rule lifecycle on the real state machine.
//!
//! Authors submit operations based on a view of any age. The network delays, reorders and duplicates
//! them without limit, while log time advances, the log recovers into a new epoch, and the replica
//! restarts from its snapshot after every command.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use flooddrop_core::{Author, Match, Origin, Policy, Revision, RuleId, SiteId};
use flooddrop_log::{
    AppliedChange, AppliedRecord, Change, Command, EncodedRule, LogState, Operation, RefusalKind,
    StateMachine, Submission,
};
use stateright::{Checker, Model, Property};

use crate::fixture::*;

const RULE_LIMIT: u32 = 2;
/// One tick ends a suppression and makes a renewal due. Two expire a rule, and exceed the 20 s for
/// which the log keeps replies and tombstones.
const TICK_MS: u64 = 11_000;

struct LifecycleModel {
    max_submissions: usize,
    max_ticks: u64,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    /// The authors catch up with the log.
    Synchronize,
    Submit(Box<Operation>),
    Deliver(usize),
    Tick,
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Observation {
    SubscriberDisagreed,
    VersionOutOfOrder,
    EndedIdReused,
    CreatedTwice,
    UnseenEndUndone,
    Merged,
    RecreatedByNewFlood,
    RefusedAsStale,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    machine: StateMachine,
    author_view: LogState,
    submissions: Vec<Submission>,
    /// The submissions that have created a rule.
    creators: BTreeSet<usize>,
    /// The revision at which each rule ended, and its match if it was automatic.
    ended_rules: BTreeMap<RuleId, (Revision, Option<Match>)>,
    /// What the last step showed.
    observations: BTreeSet<Observation>,
}

impl State {
    fn observe_if(&mut self, condition: bool, observation: Observation) {
        self.observations.extend(condition.then_some(observation));
    }

    fn apply_command(&mut self, mut command: Command, submission_index: Option<usize>) {
        command
            .submissions
            .extend(submission_index.map(|index| self.submissions[index].clone()));
        let mut subscriber = self.machine.state().clone();
        let applied = self.machine.apply(&command);
        self.machine = StateMachine::decode(&self.machine.build_snapshot().encode()).unwrap();
        let is_stale = applied.replies.iter().any(|reply| {
            reply
                .as_ref()
                .is_err_and(|refusal| refusal.kind == RefusalKind::Stale)
        });
        self.observe_if(is_stale, Observation::RefusedAsStale);
        if let Some(Ok(AppliedRecord::Batch(changes))) = applied
            .record
            .map(|record| subscriber.apply_record(&record))
        {
            for change in &changes {
                self.check_change(change, submission_index);
            }
        }
        let state = self.machine.state();
        self.observe_if(
            (subscriber.cursor(), subscriber.rules()) != (state.cursor(), state.rules()),
            Observation::SubscriberDisagreed,
        );
    }

    fn check_change(&mut self, applied: &AppliedChange, submission_index: Option<usize>) {
        let Some(rule) = applied.build_event_rule().map(|rule| rule.decode()) else {
            return;
        };
        let previous_version = applied
            .previous
            .as_ref()
            .map_or(0, |previous| previous.decode().version);
        self.observe_if(
            rule.version != previous_version + 1,
            Observation::VersionOutOfOrder,
        );
        self.observe_if(
            self.ended_rules.contains_key(&rule.id),
            Observation::EndedIdReused,
        );
        self.observe_if(
            matches!(applied.change, Change::Merge { .. }),
            Observation::Merged,
        );
        let automatic_match = (rule.origin == Origin::Automatic).then_some(rule.matcher);
        match applied.change {
            Change::Create(_) => {
                self.check_creation(automatic_match.as_ref(), submission_index.unwrap());
            }
            Change::Update(_) => {}
            _ => drop(
                self.ended_rules
                    .insert(rule.id, (applied.revision, automatic_match)),
            ),
        }
    }

    fn check_creation(&mut self, automatic_match: Option<&Match>, submission_index: usize) {
        let is_repeated = !self.creators.insert(submission_index);
        self.observe_if(is_repeated, Observation::CreatedTwice);
        let seen_revision = self.submissions[submission_index].seen_cursor.revision;
        for (end_revision, ended_match) in self.ended_rules.values() {
            if ended_match
                .as_ref()
                .zip(automatic_match)
                .is_some_and(|(ended, created)| ended.overlaps(created))
            {
                self.observations.insert(if *end_revision > seen_revision {
                    Observation::UnseenEndUndone
                } else {
                    Observation::RecreatedByNewFlood
                });
            }
        }
    }

    fn has_suppressed_live_rule(&self) -> bool {
        let state = self.machine.state();
        let mut rules = state.rules().iter().map(EncodedRule::decode);
        rules.any(|rule| {
            rule.origin == Origin::Automatic
                && state
                    .suppressions()
                    .values()
                    .any(|suppression| suppression.matcher.overlaps(&rule.matcher))
        })
    }

    fn has_overdue_rule(&self) -> bool {
        let state = self.machine.state();
        state
            .rules()
            .iter()
            .filter_map(|rule| rule.decode().expires_at_unix_ms)
            .any(|expiry_ms| expiry_ms <= state.time_ms())
    }
}

impl Model for LifecycleModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let policy = Policy {
            rule_limit: RULE_LIMIT,
            rule_ttl: Duration::from_millis(2 * TICK_MS),
            suppress_duration: Duration::from_millis(TICK_MS),
            ..build_policy()
        };
        let machine = TestLog::new(policy).machine;
        vec![State {
            author_view: machine.state().clone(),
            machine,
            submissions: Vec::new(),
            creators: BTreeSet::new(),
            ended_rules: BTreeMap::new(),
            observations: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.submissions.len() < self.max_submissions {
            let mut operations = vec![
                build_proposal(NARROW_MATCH),
                build_proposal(WIDE_MATCH),
                build_create(1),
                Operation::Suppress(RuleId::Local(1), NARROW_MATCH.parse().unwrap()),
            ];
            for id in state.author_view.rules().iter().map(EncodedRule::decode_id) {
                operations.extend([
                    Operation::Withdraw(id),
                    Operation::Update(id, build_drop_spec(1)),
                ]);
            }
            operations.extend(
                state
                    .author_view
                    .suppressions()
                    .keys()
                    .map(|id| Operation::ClearSuppression(Some(*id))),
            );
            steps.extend(
                operations
                    .into_iter()
                    .map(|operation| Step::Submit(operation.into())),
            );
            steps.push(Step::Synchronize);
        }
        steps.extend((0..state.submissions.len()).map(Step::Deliver));
        steps.extend(
            (state.machine.state().time_ms() < START_UNIX_MS + self.max_ticks * TICK_MS)
                .then_some(Step::Tick),
        );
        steps.extend((state.machine.state().cursor().epoch == 0).then_some(Step::Recover));
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = State {
            observations: BTreeSet::new(),
            ..previous.clone()
        };
        match step {
            Step::Synchronize => state.author_view = state.machine.state().clone(),
            Step::Submit(operation) => {
                let index = u16::try_from(state.submissions.len()).unwrap();
                let author = Author {
                    site: SiteId(index),
                    ..Author::default()
                };
                state.submissions.push(Submission::new(
                    index.into(),
                    author,
                    &state.author_view,
                    &operation,
                ));
            }
            Step::Deliver(index) => state.apply_command(Command::default(), Some(index)),
            Step::Tick => state.apply_command(
                Command {
                    time_ms: state.machine.state().time_ms() + TICK_MS,
                    ..Command::default()
                },
                None,
            ),
            Step::Recover => state.apply_command(
                Command {
                    epoch: 1,
                    ..Command::default()
                },
                None,
            ),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_observed(state: &State, observation: Observation) -> bool {
            state.observations.contains(&observation)
        }
        vec![
            Property::always("subscribers equal the replica", |_, state| {
                !has_observed(state, Observation::SubscriberDisagreed)
            }),
            Property::always("versions are consecutive", |_, state| {
                !has_observed(state, Observation::VersionOutOfOrder)
            }),
            Property::always("an ended ID never returns", |_, state| {
                !has_observed(state, Observation::EndedIdReused)
            }),
            Property::always("a submission creates at most one rule", |_, state| {
                !has_observed(state, Observation::CreatedTwice)
            }),
            Property::always(
                "a proposal never undoes an end that it had not seen",
                |_, state| !has_observed(state, Observation::UnseenEndUndone),
            ),
            Property::always(
                "no live automatic rule is suppressed",
                |_, state: &State| !state.has_suppressed_live_rule(),
            ),
            Property::always("no rule outlives its expiry", |_, state: &State| {
                !state.has_overdue_rule()
            }),
            Property::always("the rule limit holds", |_, state: &State| {
                state.machine.state().rules().len() <= RULE_LIMIT as usize
            }),
            Property::sometimes("rules merge", |_, state| {
                has_observed(state, Observation::Merged)
            }),
            Property::sometimes("a new flood gets a new rule", |_, state| {
                has_observed(state, Observation::RecreatedByNewFlood)
            }),
            Property::sometimes("a proposal is stale", |_, state| {
                has_observed(state, Observation::RefusedAsStale)
            }),
        ]
    }
}

fn check_model(model: LifecycleModel) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} unique states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn the_lifecycle_is_safe_with_three_submissions() {
    check_model(LifecycleModel {
        max_submissions: 3,
        max_ticks: 2,
    });
}

#[test]
#[ignore = "takes minutes; run it with --release"]
fn the_lifecycle_is_safe_with_four_submissions() {
    check_model(LifecycleModel {
        max_submissions: 4,
        max_ticks: 3,
    });
}
