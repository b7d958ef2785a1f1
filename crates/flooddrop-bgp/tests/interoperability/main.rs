//! Speakers against BIRD, GoBGP and FRR, in network namespaces. `.ci/upstream` runs these tests.

#![allow(
    clippy::similar_names,
    reason = "`router` and `routes` are the standard terms"
)]

mod display;
mod router;
#[path = "../support/mod.rs"]
mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use flooddrop_bgp::{FlowSpecAction, FlowSpecMatch, Md5Key, Route, SessionState, Speaker};
use flooddrop_core::Family;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::router::{Daemon, Peering, Router};

const TIMEOUT: Duration = Duration::from_mins(1);
const DAEMONS: [Daemon; 3] = [Daemon::Bird, Daemon::GoBgp, Daemon::Frr];
/// Each round replaces about half of this many FlowSpec routes.
const ROUTE_COUNT: usize = 100;
const ROUND_COUNT: usize = 8;

/// Polls `check` until it succeeds.
fn wait_until(mut check: impl FnMut() -> Result<(), String>) {
    let deadline = Instant::now() + TIMEOUT;
    while let Err(error) = check() {
        assert!(Instant::now() < deadline, "after {TIMEOUT:?}: {error}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn wait_for_routes(router: &Router, routes: &[Route]) {
    let expected: BTreeSet<_> = routes
        .iter()
        .map(|route| display::format_route(router.daemon, route))
        .collect();
    wait_until(|| {
        let actual = display::list_routes(router);
        let missing: Vec<_> = expected.difference(&actual).collect();
        let unexpected: Vec<_> = actual.difference(&expected).collect();
        (actual == expected).then_some(()).ok_or_else(|| {
            format!(
                "{:?} {:?} lacks {missing:#?}, and has {unexpected:#?}",
                router.daemon, router.peering
            )
        })
    });
}

/// Waits until the session has been established `established_count` times, and has sent `routes`.
fn send_routes(speaker: &Speaker, routes: &[Route], established_count: u64) {
    let generation = speaker.set_routes(routes.to_vec()).unwrap();
    wait_until(|| {
        let status = &speaker.get_status()[0];
        (status.sent_generation == Some(generation)
            && status.established_count == established_count)
            .then_some(())
            .ok_or_else(|| format!("generation {generation} is not sent: {status:?}"))
    });
}

fn run_on_every_router(peerings: &[Peering], test: fn(&mut Router)) {
    std::thread::scope(|scope| {
        for daemon in DAEMONS {
            for &peering in peerings {
                scope.spawn(move || test(&mut Router::start(daemon, peering)));
            }
        }
    });
}

/// Withdraws about half of `actions`, changes some, and adds new ones. Returns them with blackholes.
fn draw_next_routes(
    rng: &mut StdRng,
    actions: &mut BTreeMap<FlowSpecMatch, FlowSpecAction>,
) -> Vec<Route> {
    let draw_action = |rng: &mut StdRng| match rng.random_range(0..4) {
        0 => FlowSpecAction::Discard,
        // An `f32` holds these rates exactly.
        _ => FlowSpecAction::RateLimit {
            bytes_per_s: rng.random_range(1..1 << 24),
        },
    };
    actions.retain(|_, action| {
        if rng.random_bool(0.2) {
            *action = draw_action(rng);
        }
        rng.random_bool(0.5)
    });
    while actions.len() < ROUTE_COUNT {
        let family = [Family::V4, Family::V6][rng.random_range(0..2)];
        for matcher in support::draw_match(rng, family, 4)
            .split_conditions()
            .take(2)
        {
            if display::can_show_match(&matcher) {
                actions.insert(matcher, draw_action(rng));
            }
        }
    }
    let blackholes = [Family::V4, Family::V6].map(|family| {
        let prefix = support::draw_protected_prefix(rng, family, family.bit_count());
        Route::Blackhole(family.build_address(prefix.bits()))
    });
    let routes = actions
        .clone()
        .into_iter()
        .map(|(matcher, action)| Route::FlowSpec { matcher, action });
    routes.chain(blackholes).collect()
}

#[test]
#[ignore = "needs root, BIRD, GoBGP and FRR"]
fn routers_show_random_routes_without_a_reset() {
    run_on_every_router(
        &[Peering::InternalOverIpv4, Peering::ExternalOverIpv6],
        |router| {
            let mut speakers: Vec<_> = (1..=3)
                .map(|host| router.start_speaker(host, |_| {}))
                .collect();
            let mut rng = StdRng::seed_from_u64(router.peering as u64);
            let (mut actions, mut routes) = (BTreeMap::new(), Vec::new());
            for _ in 0..ROUND_COUNT {
                routes = draw_next_routes(&mut rng, &mut actions);
                for speaker in &speakers {
                    send_routes(speaker, &routes, 1);
                }
                wait_for_routes(router, &routes);
            }
            // The router keeps the routes until the last speaker has closed its session.
            while let Some(speaker) = speakers.pop() {
                wait_for_routes(router, &routes);
                let status = &speaker.get_status()[0];
                assert_eq!(
                    (status.state, status.established_count),
                    (SessionState::Established, 1)
                );
            }
            wait_for_routes(router, &[]);
        },
    );
}

#[test]
#[ignore = "needs root, BIRD, GoBGP and FRR"]
fn routes_end_with_the_lease_or_the_link_and_return_after_a_restart() {
    run_on_every_router(&[Peering::InternalOverIpv4], |router| {
        let intruder =
            router.start_speaker(4, |peer| peer.md5_key = Some(Md5Key::new("wrong").unwrap()));
        intruder
            .set_routes([Route::Blackhole([198, 18, 0, 1].into())])
            .unwrap();
        let speaker = router.start_speaker(1, |peer| peer.hold_time_s = 3);
        let routes = draw_next_routes(&mut StdRng::seed_from_u64(2), &mut BTreeMap::new());
        send_routes(&speaker, &routes, 1);
        wait_for_routes(router, &routes);

        router.restart_daemon();
        send_routes(&speaker, &routes, 2);
        wait_for_routes(router, &routes);

        speaker.renew_lease(Duration::from_millis(100));
        wait_for_routes(router, &[]);
        speaker.renew_lease(TIMEOUT * 10);
        send_routes(&speaker, &routes, 3);
        wait_for_routes(router, &routes);

        // Neither end learns of this loss, so only the hold timer removes the routes.
        router
            .namespace
            .run_command("ip route add blackhole 10.0.0.1")
            .unwrap();
        wait_for_routes(router, &[]);
        wait_until(|| {
            let status = &speaker.get_status()[0];
            (!status.may_hold_routes)
                .then_some(())
                .ok_or_else(|| format!("{status:?}"))
        });
        let status = &intruder.get_status()[0];
        assert_eq!(status.established_count, 0);
        assert!(status.last_error.is_some());
    });
}
