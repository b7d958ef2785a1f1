use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use flooddrop_core::{Field, ValueRange};

use super::*;
use crate::message::{AddressFamily, Open, encode_message, message_type};
use crate::quarantine::{PROBATION_DURATION, QUARANTINE_DURATION};
use crate::{FlowSpecAction, FlowSpecMatch, Route};

const ASN: u32 = 65_000;
const LOCAL_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

/// A message's type and body.
type SentMessage = (u8, Vec<u8>);

fn build_message(message_type: u8, body: &[u8]) -> Vec<u8> {
    let mut message = Vec::new();
    encode_message(message_type, body, &mut message);
    message
}

fn build_open(edit: impl FnOnce(&mut Open)) -> Vec<u8> {
    let mut open = Open {
        asn: ASN,
        hold_time_s: 90,
        router_id: Ipv4Addr::new(10, 0, 0, 254),
        has_four_octet_asn: true,
        address_families: AddressFamily::ALL.into(),
    };
    edit(&mut open);
    let mut message = Vec::new();
    open.encode(&mut message);
    message
}

fn build_route(port: u16, bytes_per_s: u64) -> Route {
    let mut matcher = FlowSpecMatch::new("198.18.0.1".parse().unwrap());
    matcher
        .ranges
        .insert(Field::DstPort, vec![ValueRange::exact(port.into())]);
    Route::FlowSpec {
        matcher,
        action: FlowSpecAction::RateLimit { bytes_per_s },
    }
}

/// Returns whether each UPDATE announces, and the port of its [`build_route`], which is below 256.
fn list_updates(messages: &[SentMessage]) -> Vec<(bool, u8)> {
    let updates = messages
        .iter()
        .filter(|(message_type, _)| *message_type == message_type::UPDATE);
    updates
        .map(|(_, body)| (body[5] == 14, body[6 + usize::from(body[6])]))
        .collect()
}

/// A session, and the router's end of it.
struct Harness {
    session: Session,
    now: MonotonicTime,
    generation: u64,
}

impl Harness {
    fn new(edit: impl FnOnce(&mut PeerConfig)) -> Self {
        let mut peer = PeerConfig::new("10.0.0.254:179".parse().unwrap(), ASN);
        edit(&mut peer);
        let mut session = Session::new(peer, 1);
        session.set_lease_end(MonotonicTime::MAX);
        Self {
            session,
            now: MonotonicTime::ZERO,
            generation: 0,
        }
    }

    fn start_established() -> Self {
        let mut harness = Self::new(|_| {});
        harness.establish_session(&build_open(|_| {}));
        harness
    }

    fn get_status(&self) -> SessionStatus {
        self.session.get_status(self.now)
    }

    fn take_messages(&mut self) -> Vec<SentMessage> {
        self.session.advance(self.now);
        assert!(
            self.session.get_deadline(self.now) > self.now,
            "the driver would spin"
        );
        let output = self.session.take_output();
        let (mut remainder, mut messages) = (&output[..], Vec::new());
        while !remainder.is_empty() {
            let length = u16::from_be_bytes([remainder[16], remainder[17]]);
            let message = remainder.split_off(..usize::from(length)).unwrap();
            messages.push((message[18], message[19..].to_vec()));
        }
        messages
    }

    fn acknowledge_output(&mut self) {
        self.session.handle_unacknowledged(0, self.now);
    }

    fn receive_bytes(&mut self, bytes: &[u8]) -> Vec<SentMessage> {
        self.session.handle_received(bytes, self.now);
        self.take_messages()
    }

    fn receive_keepalive(&mut self) -> Vec<SentMessage> {
        self.receive_bytes(&build_message(message_type::KEEPALIVE, &[]))
    }

    fn skip_to_deadline(&mut self) -> Vec<SentMessage> {
        self.now = self.now.max(self.session.get_deadline(self.now));
        self.take_messages()
    }

    fn open_connection(&mut self) -> Vec<SentMessage> {
        while !self.session.is_connecting() {
            self.skip_to_deadline();
        }
        self.session
            .handle_connected(LOCAL_ADDRESS.into(), self.now);
        self.take_messages()
    }

    fn establish_session(&mut self, open: &[u8]) -> Vec<SentMessage> {
        self.open_connection();
        assert_eq!(
            self.receive_bytes(open),
            [(message_type::KEEPALIVE, Vec::new())]
        );
        let messages = self.receive_keepalive();
        assert_eq!(self.get_status().state, SessionState::Established);
        messages
    }

    fn set_routes(&mut self, routes: impl IntoIterator<Item = Route>) -> Vec<SentMessage> {
        self.generation += 1;
        self.session.set_routes(
            Arc::new(RouteTable::encode(routes).unwrap()),
            self.generation,
        );
        self.take_messages()
    }

    /// Acts for `duration` as a router that resets the session at each route that `is_refused`.
    /// Returns the ports of the routes that it holds in the end.
    fn run_router(&mut self, duration: Duration, is_refused: impl Fn(u8) -> bool) -> BTreeSet<u8> {
        let (end_time, mut ports) = (self.now + duration, BTreeSet::new());
        while self.now < end_time {
            let messages = if self.session.is_connected() {
                self.now += PROBATION_DURATION / 4;
                self.receive_keepalive()
            } else {
                self.establish_session(&build_open(|_| {}))
            };
            self.acknowledge_output();
            ports.extend(list_updates(&messages).iter().map(|&(_, port)| port));
            if ports.iter().any(|&port| is_refused(port)) {
                ports.clear();
                self.receive_bytes(&build_message(message_type::NOTIFICATION, &[3, 9]));
            }
        }
        ports
    }
}

#[test]
fn offers_four_families_and_a_four_octet_asn() {
    let messages = Harness::new(|peer| peer.local_asn = 0xfa56_ea01).open_connection();
    let expected = [
        &[4, 0x5b, 0xa0, 0, 9, 10, 0, 0, 1, 34, 2, 32, 2, 0][..],
        &[
            1, 4, 0, 1, 0, 1, 1, 4, 0, 1, 0, 133, 1, 4, 0, 2, 0, 1, 1, 4, 0, 2, 0, 133,
        ],
        &[65, 4, 0xfa, 0x56, 0xea, 0x01],
    ];
    assert_eq!(messages, [(message_type::OPEN, expected.concat())]);
}

#[test]
fn encodes_an_internal_flowspec_route() {
    let messages = Harness::start_established().set_routes([build_route(53, 125_000)]);
    let expected = [
        &[0, 0, 0, 50][..],
        &[
            0x80, 14, 15, 0, 1, 133, 0, 0, 9, 1, 32, 198, 18, 0, 1, 5, 0x81, 53,
        ],
        &[0x40, 1, 1, 0, 0x40, 2, 0, 0x40, 5, 4, 0, 0, 0, 100],
        &[0xc0, 8, 4, 0xff, 0xff, 0xff, 2],
        &[0xc0, 16, 8, 0x80, 6, 0, 0, 0x47, 0xf4, 0x24, 0],
    ];
    assert_eq!(messages, [(message_type::UPDATE, expected.concat())]);
}

#[test]
fn encodes_a_blackhole_for_an_external_router_without_capabilities() {
    let mut harness = Harness::new(|peer| (peer.local_asn, peer.propagate) = (0xfa56_ea01, true));
    harness.establish_session(&build_message(
        message_type::OPEN,
        &[4, 0xfd, 0xe8, 0, 90, 10, 0, 0, 254, 0],
    ));
    let routes = [Route::Blackhole([198, 18, 0, 9].into()), build_route(53, 0)];
    let expected = [
        &[0, 0, 0, 38, 0x40, 1, 1, 0][..],
        &[0x40, 2, 4, 2, 1, 0x5b, 0xa0],
        &[0x40, 3, 4, 10, 0, 0, 1],
        &[0xc0, 8, 8, 0xff, 0xff, 2, 0x9a, 0xff, 0xff, 0xff, 1],
        &[0xc0, 17, 6, 2, 1, 0xfa, 0x56, 0xea, 0x01],
        &[32, 198, 18, 0, 9],
    ];
    assert_eq!(
        harness.set_routes(routes),
        [(message_type::UPDATE, expected.concat())]
    );
    assert_eq!(
        harness.get_status().unsupported_routes,
        [build_route(53, 0)]
    );
}

#[test]
fn reads_extended_parameters_one_byte_at_a_time() {
    let mut harness = Harness::new(|peer| peer.peer_asn = 0x0001_0002);
    harness.open_connection();
    let body = [
        4, 0x5b, 0xa0, 0, 90, 10, 0, 0, 254, 255, 255, 0, 11, 2, 0, 8, 70, 0, 65, 4, 0, 1, 0, 2,
    ];
    for byte in build_message(message_type::OPEN, &body) {
        assert_eq!(harness.get_status().state, SessionState::OpenSent);
        harness.receive_bytes(&[byte]);
    }
    assert_eq!(harness.get_status().state, SessionState::OpenConfirm);
}

#[test]
fn answers_each_invalid_message_with_its_notification() {
    let edit_byte = |mut message: Vec<u8>, index: usize, value| {
        message[index] = value;
        message
    };
    let valid_open = || build_open(|_| {});
    for (message, expected_body, expected_error) in [
        (edit_byte(valid_open(), 0, 0), &[1, 1][..], "marker"),
        (
            edit_byte(valid_open(), 16, 0x10),
            &[1, 2, 0x10, 63],
            "length 4159",
        ),
        (
            build_message(message_type::KEEPALIVE, &[0]),
            &[1, 2, 0, 20],
            "length 20",
        ),
        (build_message(9, &[]), &[1, 3, 9], "type 9"),
        (edit_byte(valid_open(), 19, 3), &[2, 1, 0, 4], "version 3"),
        (edit_byte(valid_open(), 28, 99), &[2, 0], "34 of 99 bytes"),
        (edit_byte(valid_open(), 29, 1), &[2, 4], "parameter 1"),
        (
            build_open(|open| open.asn = 7),
            &[2, 2],
            "AS 7, but AS 65000",
        ),
        (
            build_open(|open| open.router_id = LOCAL_ADDRESS),
            &[2, 3],
            "10.0.0.1",
        ),
        (
            build_open(|open| open.hold_time_s = 0),
            &[2, 6],
            "hold time is 0 s",
        ),
        (
            build_message(message_type::UPDATE, &[0; 4]),
            &[5, 1, 2],
            "OpenSent",
        ),
    ] {
        let mut harness = Harness::new(|_| {});
        harness.open_connection();
        assert_eq!(
            harness.receive_bytes(&message),
            [(message_type::NOTIFICATION, expected_body.to_vec())]
        );
        let error = harness.get_status().last_error.unwrap();
        assert!(error.contains(expected_error), "{error}");
    }
}

#[test]
fn uses_the_shorter_hold_time() {
    for (router_hold_time_s, expected_s) in [(3, 3), (6, 6), (180, 9)] {
        let mut harness = Harness::new(|_| {});
        harness.establish_session(&build_open(|open| open.hold_time_s = router_hold_time_s));
        let hold_time = Duration::from_secs(expected_s);
        loop {
            let previous_time = harness.now;
            harness.acknowledge_output();
            let messages = harness.skip_to_deadline();
            if messages == [(message_type::NOTIFICATION, vec![4, 0])] {
                break;
            }
            assert_eq!(messages, [(message_type::KEEPALIVE, Vec::new())]);
            assert!(
                (Duration::from_secs(1)..=hold_time / 3).contains(&(harness.now - previous_time))
            );
        }
        assert_eq!(harness.now, MonotonicTime::ZERO + hold_time);
    }
}

#[test]
fn withdraws_before_announcing_and_sends_only_changes() {
    let mut harness = Harness::start_established();
    harness.set_routes([build_route(1, 10), build_route(2, 10), build_route(9, 10)]);
    let routes = [
        build_route(0, 10),
        build_route(1, 10),
        build_route(2, 20),
        build_route(2, 5),
    ];
    assert_eq!(
        list_updates(&harness.set_routes(routes)),
        [(false, 9), (true, 0), (true, 2)]
    );
    let refresh = |afi| build_message(message_type::ROUTE_REFRESH, &[0, afi, 0, 133]);
    assert_eq!(harness.receive_bytes(&refresh(2)), []);
    assert_eq!(list_updates(&harness.receive_bytes(&refresh(1))).len(), 3);
}

#[test]
fn a_generation_is_sent_once_its_last_byte_is_acknowledged() {
    let mut harness = Harness::start_established();
    harness.set_routes([build_route(1, 0)]);
    harness.set_routes([]);
    harness.session.handle_unacknowledged(1, harness.now);
    assert_eq!(harness.get_status().sent_generation, Some(1));
    assert!(!harness.get_status().has_only_routes_since(2));
    harness.acknowledge_output();
    assert_eq!(harness.get_status().sent_generation, Some(2));
    assert!(!harness.get_status().may_hold_routes);
}

#[test]
fn closes_the_session_of_a_router_that_stops_reading() {
    let mut harness = Harness::start_established();
    let update_count: usize = (0..100)
        .map(|port| harness.set_routes([build_route(port, 0)]).len())
        .sum();
    assert!(update_count < 10, "{update_count} UPDATEs are queued");
    harness.now += Duration::from_secs(9);
    assert_eq!(
        harness.receive_keepalive(),
        [(message_type::NOTIFICATION, vec![8, 0])]
    );
}

#[test]
fn routes_may_remain_until_the_router_closes_or_its_hold_time_ends() {
    for is_closed_by_router in [false, true] {
        let mut harness = Harness::start_established();
        harness.set_routes([build_route(1, 0)]);
        harness.acknowledge_output();
        harness
            .session
            .set_lease_end(harness.now + Duration::from_millis(100));
        assert_eq!(
            harness.skip_to_deadline(),
            [(message_type::NOTIFICATION, vec![6, 2])]
        );
        if is_closed_by_router {
            harness.session.handle_disconnected(
                Disconnection::ByRouter,
                String::new(),
                harness.now,
            );
        }
        harness.now += Duration::from_secs(9);
        harness.take_messages();
        assert_eq!(harness.get_status().may_hold_routes, !is_closed_by_router);
        harness.now += CLOSE_TIMEOUT;
        let status = harness.get_status();
        assert_eq!(
            (status.state, status.may_hold_routes, status.last_error),
            (SessionState::Idle, false, None)
        );

        harness.session.set_lease_end(MonotonicTime::MAX);
        assert_eq!(
            list_updates(&harness.establish_session(&build_open(|_| {}))),
            [(true, 1)]
        );
    }
}

#[test]
fn backs_off_with_jitter_until_a_session_is_stable() {
    let mut harness = Harness::new(|_| {});
    let fail_connection = |harness: &mut Harness| {
        harness
            .session
            .handle_disconnected(Disconnection::Local, "refused".into(), harness.now);
        harness.session.get_deadline(harness.now) - harness.now
    };
    let mut delays = BTreeSet::new();
    for expected_ms in [250, 500, 1000, 2000, 4000, 8000, 8000, 8000] {
        // A session that fails at once must not reset the backoff.
        harness.establish_session(&build_open(|_| {}));
        let delay = fail_connection(&mut harness);
        assert!(
            (expected_ms * 3 / 4..=expected_ms).contains(&delay.as_millis()),
            "{delay:?}"
        );
        assert!(delays.insert(delay));
    }
    harness.establish_session(&build_open(|_| {}));
    harness.run_router(STABLE_DURATION, |_| false);
    assert!(fail_connection(&mut harness) <= MIN_BACKOFF);
}

#[test]
fn quarantines_only_the_route_that_resets_the_session() {
    let mut harness = Harness::new(|_| {});
    harness.set_routes((0..10).map(|port| build_route(port, 0)));
    let ports = harness.run_router(Duration::from_secs(10), |port| port == 4);
    assert_eq!(ports, (0..10).filter(|&port| port != 4).collect());
    let status = harness.get_status();
    assert_eq!(
        (status.quarantined_routes, status.established_count),
        (vec![build_route(4, 0)], 3)
    );

    // A single new route needs no search, and the others return at once.
    harness.set_routes((0..11).map(|port| build_route(port, 0)));
    harness.receive_bytes(&build_message(message_type::NOTIFICATION, &[3, 1]));
    assert_eq!(
        list_updates(&harness.establish_session(&build_open(|_| {}))).len(),
        9
    );

    assert_eq!(
        harness.run_router(QUARANTINE_DURATION * 2, |_| false),
        [4, 10].into()
    );
    assert_eq!(harness.get_status().established_count, 4);
}

#[test]
fn a_router_that_refuses_many_routes_is_reset_only_a_few_times() {
    let mut harness = Harness::new(|_| {});
    harness.set_routes((0..100).map(|port| build_route(port, 0)));
    let ports = harness.run_router(Duration::from_mins(2), |port| port >= 5);
    assert_eq!(ports, (0..5).collect());
    assert_eq!(harness.get_status().established_count, 6);
}

/// Mutates and splits a valid stream. The session must not panic, must report each failure, and
/// must announce every route on the next connection.
#[test]
fn recovers_from_mutated_input() {
    let valid_stream = [
        build_open(|_| {}),
        build_message(message_type::KEEPALIVE, &[]),
        build_message(message_type::UPDATE, &[0; 4]),
        build_message(message_type::ROUTE_REFRESH, &[0, 1, 0, 133]),
    ]
    .concat();
    let mut errors = BTreeSet::new();
    for seed in 0..20_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut stream = valid_stream.clone();
        for _ in 0..rng.random_range(1..4) {
            let index = rng.random_range(16..stream.len());
            match rng.random_range(0..5) {
                0 => drop(stream.remove(index)),
                1 => stream.insert(index, rng.random()),
                2 => stream[index] = [0, 1, 2, 3, 4, 5, 65, 255][rng.random_range(0..8)],
                _ => stream[index] = rng.random(),
            }
        }
        let mut harness = Harness::new(|_| {});
        harness.set_routes([build_route(1, 0)]);
        harness.open_connection();
        for chunk in stream.chunks(rng.random_range(1..200)) {
            harness.receive_bytes(chunk);
        }
        while harness.session.is_connected() {
            harness.skip_to_deadline();
        }
        let status = harness.get_status();
        errors.insert(status.last_error.unwrap().replace(char::is_numeric, ""));
        let update_count = harness.establish_session(&build_open(|_| {})).len();
        assert_eq!(update_count, 1, "seed {seed}");
    }
    assert!(errors.len() >= 12, "the mutations reach only {errors:#?}");
}
