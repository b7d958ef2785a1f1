//! Which servers announce.

use flooddrop_bgp::Route;
use flooddrop_core::ServerId;

use crate::site::{Site, start_exporting_site};

#[test]
fn three_servers_announce_equal_routes_and_survive_the_loss_of_two() {
    let mut site = start_exporting_site(9);
    let (speakers, expected) = (site.list_speakers(), site.list_routes());
    assert_eq!(speakers.len(), 3);
    site.servers
        .retain(|server| !speakers[..2].contains(&server.id));
    assert_eq!(site.list_routes(), expected);
    site.assert_stable_routes(15_000);
    let announced: Vec<_> = (site.servers.iter().flat_map(|server| &server.announced))
        .map(|(_, routes)| routes)
        .collect();
    assert_eq!(announced, [announced[0]; 3]);
}

#[test]
fn displaced_speaker_stays_until_its_successor_has_announced() {
    let mut site = start_exporting_site(6);
    let first_speakers = site.list_speakers();
    let index = (site
        .servers
        .iter()
        .position(|server| server.announced.is_some()))
    .unwrap();
    let stopped = site.servers.remove(index);
    site.run_for_ms(2000);
    let interim_speakers = site.list_speakers();
    site.start_server(stopped.id, stopped.view);
    site.servers.last_mut().unwrap().is_blocked = true;
    site.assert_stable_routes(2000);
    assert_eq!(site.list_speakers(), interim_speakers);
    site.servers.last_mut().unwrap().is_blocked = false;
    site.assert_stable_routes(200);
    let mut speakers = site.list_speakers();
    speakers.sort();
    assert_eq!(speakers, first_speakers);
}

#[test]
fn two_more_servers_try_if_the_router_refuses_the_first() {
    let mut site = Site::new(12);
    let candidates = site.build_report().candidates;
    for server in site
        .servers
        .iter_mut()
        .filter(|server| server.announced.is_some())
    {
        (server.announced, server.is_blocked) = (None, true);
    }
    site.run_for_ms(4000);
    let mut expected: Vec<ServerId> = candidates[3..].to_vec();
    expected.sort();
    assert_eq!(site.list_speakers(), expected);
}

#[test]
fn speakers_announce_blackholes_other_than_the_fleets_addresses() {
    let mut site = Site::new(4);
    let [victim, host] = ["198.18.0.1", "198.18.1.1"].map(|text| text.parse().unwrap());
    for server in &mut site.servers {
        server.exporter.set_own_addresses([host]);
        server.view.blackholes = vec![victim, host];
    }
    site.run_round();
    let routes = site
        .servers
        .iter()
        .flat_map(|server| &server.announced)
        .flat_map(|(_, routes)| routes);
    assert_eq!(routes.collect::<Vec<_>>(), [&Route::Blackhole(victim); 3]);
}
