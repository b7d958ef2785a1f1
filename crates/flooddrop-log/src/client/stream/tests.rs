//! A relay that holds the real state, and forges each kind of frame.

use std::net::Ipv4Addr;
use std::sync::Arc;

use flooddrop_core::{
    Action, Endpoint, LinkCommand, LinkEvent, PeerIdentity, RequestKey, Role, RuleId, ServerId,
    SimulatedStreamKey, SiteId,
};

use super::*;
use crate::barrier::{AnswerKind, BarrierAnswer, PendingBarrier};
use crate::digest_tree::DigestTree;
use crate::format::{append_value, encode};
use crate::message::{Advertisement, LogReachability, ReplyMessage};
use crate::{
    Change, ClientConfig, Command, Effect, Genesis, LogState, Operation, Outcome, Request,
    RuleSpec, StateMachine,
};

const REPLICA_KEY: SimulatedStreamKey = SimulatedStreamKey([1; 32]);
const RELAY_KEY: SimulatedStreamKey = SimulatedStreamKey([2; 32]);
const CONNECTION: ConnectionId = ConnectionId::Outbound(1);
const REFUSED: Result<(), RecordError> = Err(RecordError::Unauthenticated);

fn sign_state(state: &LogState, key: SimulatedStreamKey) -> Attestation {
    let digest = DigestTree::new(state, &state.encode_settings()).compute_root(state);
    Attestation::new(&key, state.running_hash(), state.time_ms(), digest)
}

fn build_signed_state() -> LogState {
    let matcher = "src_addr=192.0.2.1".parse().unwrap();
    let mut machine = StateMachine::default();
    machine.apply(&Command {
        time_ms: 1000,
        genesis: Some(Genesis {
            rules: vec![RuleSpec::new(Action::Allow, matcher); 100],
            ..Genesis::default()
        }),
        ..Command::default()
    });
    machine.set_attestation(sign_state(machine.state(), REPLICA_KEY));
    machine.state().clone()
}

struct Subscriber {
    client: LogClient,
    now: MonotonicTime,
}

impl Subscriber {
    fn new(state: LogState) -> Self {
        let [identity, relay] = [1, 2].map(|number| PeerIdentity {
            role: Role::Agent,
            site: SiteId(0),
            server: ServerId(number),
        });
        let config = ClientConfig {
            identity,
            replicas: Vec::new(),
            verifier: Arc::new(REPLICA_KEY),
            seed: 0,
            history_bytes: 0,
        };
        let mut client = LogClient::new(config, state, MonotonicTime::ZERO);
        let now = MonotonicTime::ZERO + Duration::from_secs(1);
        let address = (Ipv4Addr::LOCALHOST, 0).into();
        client.set_members(
            now,
            [Endpoint {
                identity: relay,
                address,
            }],
        );
        client.handle_link_event(now, LinkEvent::Connected(CONNECTION, relay));
        Self { client, now }
    }

    fn receive_message(&mut self, message: &UpstreamMessage) -> Result<(), RecordError> {
        self.client
            .handle_upstream_frame(self.now, CONNECTION, &encode(message))
    }

    fn receive_record(&mut self, bytes: &[u8]) -> Result<(), RecordError> {
        ChunkFrame::split_record(bytes)
            .iter()
            .try_for_each(|chunk| {
                self.client
                    .handle_upstream_frame(self.now, CONNECTION, &chunk.frame)
            })
    }

    fn receive_tick(&mut self, time_ms: u64, key: SimulatedStreamKey) -> Result<(), RecordError> {
        let mut state = build_signed_state();
        state.advance_time(time_ms);
        self.receive_message(&UpstreamMessage::Tick {
            cursor: state.cursor(),
            attestation: sign_state(&state, key),
        })
    }
}

#[test]
fn a_batch_with_a_correct_running_hash_needs_a_signature_of_its_own() {
    let original = build_signed_state();
    let (mut subscriber, mut next) = (Subscriber::new(original.clone()), original.clone());
    let change = crate::batch::BatchEntry::Change(Change::Expire(RuleId::Global(7)), None);
    next.apply_entry(change.clone());
    let unsigned = next.finish_batch(original.cursor(), &[change]);
    assert_eq!(subscriber.receive_record(&unsigned), REFUSED);
    for (attestation, expected) in [
        (sign_state(&original, REPLICA_KEY), REFUSED),
        (sign_state(&next, RELAY_KEY), REFUSED),
        (sign_state(&next, REPLICA_KEY), Ok(())),
    ] {
        assert_eq!(subscriber.client.state(), &original);
        let mut record = unsigned.to_vec();
        append_value(&mut record, &attestation);
        assert_eq!(subscriber.receive_record(&record), expected);
    }
    assert_eq!(subscriber.client.state().rules().len(), 99);
}

#[test]
fn no_changed_byte_of_a_snapshot_leads_to_another_state() {
    let original = build_signed_state();
    let snapshot = original.encode_snapshot();
    for index in 0..=snapshot.len() {
        let (mut subscriber, mut record) =
            (Subscriber::new(LogState::default()), snapshot.to_vec());
        if let Some(byte) = record.get_mut(index) {
            *byte ^= 1;
        }
        match subscriber.receive_record(&record) {
            Ok(()) => assert_eq!(subscriber.client.state(), &original, "index {index}"),
            Err(_) => assert!(record != snapshot && subscriber.client.state().cursor().is_empty()),
        }
    }
}

#[test]
fn forged_or_replayed_ticks_do_not_keep_a_server_connected() {
    let mut subscriber = Subscriber::new(build_signed_state());
    assert_eq!(subscriber.receive_tick(2000, REPLICA_KEY), Ok(()));
    assert!(subscriber.client.is_connected(subscriber.now));
    assert_eq!(subscriber.receive_tick(4001, RELAY_KEY), REFUSED);
    for index in 0..30 {
        subscriber.now += Duration::from_millis(100);
        assert_eq!(subscriber.receive_tick(1900 + index, REPLICA_KEY), Ok(()));
    }
    assert_eq!(subscriber.receive_tick(2100, RELAY_KEY), REFUSED);
    assert!(!subscriber.client.is_connected(subscriber.now));
}

#[test]
fn only_a_signed_answer_with_its_id_satisfies_a_barrier() {
    let mut subscriber = Subscriber::new(build_signed_state());
    subscriber.client.request_barrier(subscriber.now);
    let id = subscriber.client.barrier.as_ref().unwrap().barrier.id;
    let cursor = subscriber.client.state().cursor();
    for (signed_id, key, expected) in [
        (id, RELAY_KEY, REFUSED),
        (id ^ 1, REPLICA_KEY, REFUSED),
        (id, REPLICA_KEY, Ok(())),
    ] {
        let build_answer = |id| BarrierAnswer {
            ids: vec![id],
            kind: AnswerKind::Final,
            cursor,
        };
        let signature = Statement::Barriers(&build_answer(signed_id)).compute_signature(&key);
        let message = UpstreamMessage::Barriers(build_answer(id), signature);
        assert_eq!(subscriber.receive_message(&message), expected);
        let barrier = subscriber.client.barrier.as_ref().unwrap();
        assert_eq!(barrier.is_reached(&cursor, |_| false), expected.is_ok());
    }
}

#[test]
fn repeated_provisional_answers_of_one_replica_count_once() {
    let cursor = build_signed_state().cursor();
    let mut barrier = PendingBarrier::new(MonotonicTime::ZERO, 7);
    for (server, expected) in [(1, false), (1, false), (2, false), (2, false), (3, true)] {
        barrier.record_answer(&BarrierAnswer {
            ids: vec![7],
            kind: AnswerKind::Provisional(ServerId(server)),
            cursor,
        });
        assert_eq!(barrier.is_reached(&cursor, |count| count >= 3), expected);
    }
}

#[test]
fn a_relay_cannot_report_a_withdrawal_as_saved() {
    let mut subscriber = Subscriber::new(build_signed_state());
    let advertisement = Advertisement {
        access: LogReachability::Leader,
        ..Advertisement::default()
    };
    let status = UpstreamMessage::Status {
        advertisement,
        diverged_from: None,
    };
    subscriber.receive_message(&status).unwrap();
    subscriber.receive_tick(2000, REPLICA_KEY).unwrap();
    let request = Request {
        token: Some("token".into()),
        ..Operation::Withdraw(RuleId::Global(1)).into()
    };
    subscriber.client.submit(subscriber.now, request);
    let find_request = |command| match command {
        LinkCommand::Send(_, frame) => match decode(&frame) {
            Ok(SubscriberMessage::Request(request)) => Some(request),
            _ => None,
        },
        _ => None,
    };
    let mut commands = std::iter::from_fn(|| subscriber.client.poll_link_command());
    let request = commands.find_map(find_request).expect("expected a request");
    let cursor = subscriber.client.state().cursor();
    for (token, expected) in [("other token", REFUSED), ("token", Ok(()))] {
        let mut message = ReplyMessage {
            request_id: request.submission.request_id,
            reply: Ok(Outcome {
                revision: cursor.revision,
                rule: None,
                effect: Effect::Applied,
            }),
            cursor,
            authentication_codes: match request.authentication {
                crate::message::Authentication::Code(code) => vec![code],
                _ => Vec::new(),
            },
        };
        let fields = message.encode_authenticated_fields(&request.submission);
        let code = RequestKey::from_token(token).compute_code(&fields);
        message.authentication_codes.push(code);
        let reply = UpstreamMessage::Reply {
            relay_connection: None,
            message,
        };
        assert_eq!(subscriber.receive_message(&reply), expected);
    }
}

#[test]
fn only_a_tick_with_another_key_than_the_stored_state_needs_a_write() {
    for (stored_key, expected) in [(REPLICA_KEY, false), (RELAY_KEY, true)] {
        let mut state = build_signed_state();
        state.set_attestation(sign_state(&state, stored_key));
        let mut subscriber = Subscriber::new(state);
        for (time_ms, expected) in [(5000, expected), (9000, false)] {
            subscriber.receive_tick(time_ms, REPLICA_KEY).unwrap();
            let event = subscriber.client.poll_event();
            assert_eq!(
                matches!(event, Some(ClientEvent::SigningKeyChanged)),
                expected
            );
        }
    }
}
