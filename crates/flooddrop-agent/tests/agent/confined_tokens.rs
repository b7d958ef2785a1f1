//! A token with prefixes reads only what concerns them, and has a rule quota.

use std::sync::mpsc;

use flooddrop_core::{Family, PacketHeader};
use flooddrop_ingest::capture::read_capture_from;
use serde_json::{Value, json};

use crate::client::{Client, build_drop_rule, collect_values, create_token, wait_until};
use crate::fleet::TestFleet;
use crate::floods::{build_flood_header, start_traffic};

const OWN_VICTIM: &str = "198.18.0.1";
const OTHER_VICTIM: &str = "198.19.77.1";
/// No reply to the confined token may contain one of these.
const SECRETS: [&str; 6] = [
    "198.19.",
    "198.18.0.0/15",
    "203.0.113.",
    "other-customer",
    "-server",
    "127.0.",
];

/// Returns the ID of a new drop rule.
fn create_rule(client: &Client, destination: &str) -> String {
    let path = client.create_rule(&build_drop_rule(destination));
    path.trim_start_matches("/v1/rules/").to_owned()
}

pub(crate) fn create_customers(fleet: &TestFleet) -> [Client; 2] {
    [
        ("shop", "198.18.0.0/24"),
        ("other-customer", "198.19.77.0/24"),
    ]
    .map(|(name, prefix)| {
        let body = json!({"name": name, "access": "operator", "prefixes": [prefix]});
        create_token(&fleet.create_client(0), &body)
    })
}

/// Returns the status and the JSON of a reply that has none of [`SECRETS`].
#[track_caller]
fn send_checked_request(client: &Client, method: &str, path: &str, body: &Value) -> (u16, Value) {
    let body = Some(body).filter(|body| !body.is_null());
    let reply = client.send_request(method, path, &body.map_or(String::new(), Value::to_string));
    let text = String::from_utf8_lossy(&reply.body);
    for secret in SECRETS {
        assert!(!text.contains(secret), "{path} has {secret}: {text}");
    }
    (reply.status, text.parse().unwrap_or_default())
}

#[track_caller]
pub(crate) fn get_checked_json(client: &Client, path: &str) -> Value {
    let (status, body) = send_checked_request(client, "GET", path, &Value::Null);
    assert_eq!(status, 200, "{path}: {body}");
    body
}

/// Floods [`OWN_VICTIM`] and `other_victim` at agent 0, until the result is dropped.
pub(crate) fn start_floods(
    fleet: &TestFleet,
    other_victim: &str,
    has_one_vector: bool,
) -> mpsc::Sender<()> {
    let other_address = Family::split_address(other_victim.parse().unwrap()).1;
    let build_header = move |index| match build_flood_header(index) {
        header if index % 2 == 0 => header,
        header if has_one_vector => PacketHeader {
            dst_addr: other_address,
            ..header
        },
        header => PacketHeader {
            dst_addr: other_address,
            src_port: 11211,
            length: 1428,
            ..header
        },
    };
    start_traffic(fleet, 400, (0..).map(build_header))
}

/// Sends each `GET` of the `OpenAPI` document, with each of `ids`.
fn check_documented_reads(client: &Client, ids: [&str; 4]) {
    for (path, methods) in client.get_json("/openapi.json")["paths"]
        .as_object()
        .unwrap()
    {
        for id in ids.into_iter().filter(|_| methods.get("get").is_some()) {
            let path = path.replace("{id}", id).replace("{site}", "site0");
            if path.starts_with("/v1") || path.starts_with("/metrics") {
                send_checked_request(client, "GET", &path, &Value::Null);
            }
        }
    }
    for path in [
        "policy",
        "tokens",
        "fleet",
        "traffic",
        "overrides",
        "revocations",
    ] {
        (client.send_request("GET", &format!("/v1/{path}"), "")).expect_status(401);
    }
}

#[test]
fn every_documented_read_is_refused_or_shows_nothing_of_others() {
    let fleet = TestFleet::start_sites(&[1, 1]);
    let (operator, [own, other]) = (fleet.create_client(0), create_customers(&fleet));
    let own_id = create_rule(&own, "198.18.0.9");
    let other_id = create_rule(&other, "198.19.77.9");
    operator.create_rule(&json!({"action": "drop", "match": {"src_addr": "203.0.113.5"}}));
    for (client, name, address) in [
        (&own, "own", "198.18.0.8"),
        (&other, "other-customer", "198.19.77.8"),
    ] {
        let body = json!({"rules": [build_drop_rule(address)]});
        (client.send_request("PUT", &format!("/v1/feeds/{name}"), &body)).expect_status(200);
    }
    let _flood_guard = start_floods(&fleet, OTHER_VICTIM, false);
    let find_attack_id = |victim: &str| {
        let list = operator.get_json(&format!("/v1/attacks?address={victim}"));
        list["attacks"][0]["id"].as_str().map(str::to_owned)
    };
    wait_until("both floods are dropped and recorded", || {
        let automatic = operator.get_json("/v1/rules?origin=automatic&scope=global");
        let history = operator.get_json("/v1/history?category=attack");
        [automatic["rules"].as_array(), history["entries"].as_array()]
            .iter()
            .all(|items| items.unwrap().len() >= 2)
    });
    let [own_attack, other_attack] =
        [OWN_VICTIM, OTHER_VICTIM].map(|it| find_attack_id(it).unwrap());
    let rules = operator.get_json(&format!(
        "/v1/rules?origin=automatic&address={OTHER_VICTIM}"
    ));
    let path = format!("/v1/rules/{}", rules["rules"][0]["id"].as_str().unwrap());
    other.send_request("DELETE", &path, "").expect_status(200);

    // The second agent asks the first for its attacks, local rules and history.
    let remote = own.with_url(fleet.configs[1].node.get_api_url());
    wait_until("the second agent has the suppression", || {
        fleet.create_client(1).get_json("/v1/suppressions")["suppressions"] != json!([])
    });
    for client in [&own, &remote] {
        check_documented_reads(client, [&own_id, &other_id, &own_attack, &other_attack]);
        for path in [
            format!("rules/{other_id}"),
            format!("attacks/{other_attack}"),
            format!("attacks/{other_attack}/pcap"),
        ] {
            (client.send_request("GET", &format!("/v1/{path}"), "")).expect_status(404);
        }
        for (path, key) in [
            (
                format!("history?site=site0&attack={other_attack}"),
                "entries",
            ),
            (format!("history?rule={other_id}"), "entries"),
            (
                format!("history?site=site0&address={OTHER_VICTIM}"),
                "entries",
            ),
            (
                format!("history?since_unix_ms=9000000000000&rule={other_id}"),
                "live_rules",
            ),
            (format!("attacks?address={OTHER_VICTIM}"), "attacks"),
            ("rules?search=memcached+11211".into(), "rules"),
            ("suppressions".into(), "suppressions"),
        ] {
            assert_eq!(
                get_checked_json(client, &format!("/v1/{path}"))[key],
                json!([]),
                "{path}"
            );
        }
        let attacks = get_checked_json(client, "/v1/attacks");
        assert_eq!(
            collect_values(&attacks["attacks"], "id"),
            [own_attack.as_str()]
        );
        assert_eq!(attacks["active_count"], 1);
        let history = get_checked_json(client, "/v1/history?site=site0&category=attack");
        assert_eq!(history["entries"][0]["attack"]["victim"], OWN_VICTIM);
        get_checked_json(client, "/v1/history?site=site0&category=evidence");
        let feeds = get_checked_json(client, "/v1/feeds");
        assert_eq!(collect_values(&feeds["feeds"], "name"), ["own"]);
        let rule = get_checked_json(client, &format!("/v1/rules/{own_id}"));
        assert_eq!(
            (&rule["author"]["token"], &rule["author"]["server"]),
            (&json!("shop"), &Value::Null)
        );
        let path = format!("/v1/attacks/{own_attack}/pcap");
        let capture =
            read_capture_from(&*client.send_request("GET", &path, "").body, path.as_ref());
        assert!(!capture.unwrap().packets.is_empty());
    }
}

#[test]
fn an_attack_on_several_customers_is_shown_to_each_without_the_others() {
    const NEIGHBOR: &str = "198.18.0.200";
    let fleet = TestFleet::start_sites(&[1]);
    let operator = fleet.create_client(0);
    let [own, unaffected] =
        [("shop", "198.18.0.0/28"), ("bank", "198.18.0.64/28")].map(|(name, prefix)| {
            let body = json!({"name": name, "access": "operator", "prefixes": [prefix]});
            create_token(&operator, &body)
        });
    let _flood_guard = start_floods(&fleet, NEIGHBOR, true);
    wait_until("one attack has a match for each victim", || {
        let list = operator.get_json("/v1/attacks");
        list["attacks"][0]["matches"][1].is_object()
    });
    assert_eq!(unaffected.get_json("/v1/attacks")["attacks"], json!([]));
    let list = own.get_json("/v1/attacks?active=true");
    let attack = &list["attacks"][0];
    assert_eq!(
        (&list["active_count"], &attack["victim"]),
        (&json!(1), &json!(OWN_VICTIM))
    );
    let details = own.get_json(&format!("/v1/attacks/{}", attack["id"].as_str().unwrap()));
    let rules = own.get_json("/v1/rules?origin=automatic");
    for reply in [&list, &details, &rules, &own.get_json("/v1/history")] {
        let text = reply.to_string();
        for secret in [NEIGHBOR, "198.18.0.0/24"] {
            assert!(!text.contains(secret), "{secret} is in {text}");
        }
    }
    // These are sums over both victims.
    let evidence = &details["evidence"];
    for figure in [
        &details["peak_pps"],
        &details["dropped_packets"],
        &evidence["rate_pps"],
    ] {
        assert_eq!(figure, &Value::Null, "{details}");
    }
}

#[test]
fn refusals_and_probes_show_nothing_of_others() {
    let fleet = TestFleet::start_sites(&[1]);
    let (operator, [own, other]) = (fleet.create_client(0), create_customers(&fleet));
    let other_path = format!("/v1/rules/{}", create_rule(&other, "198.19.77.9"));
    let feed = json!({"rules": [build_drop_rule("198.19.77.8")]});
    other
        .send_request("PUT", "/v1/feeds/list", &feed)
        .expect_status(200);
    operator.create_rule(&json!({"action": "drop", "match": {"src_addr": "203.0.113.5"}}));
    let own_rule = build_drop_rule("198.18.0.9");
    let packet = json!({"dst_addr": "198.18.1.1", "src_addr": "192.0.2.1"});
    for (method, path, body) in [
        ("DELETE", &*other_path, Value::Null),
        ("PUT", &other_path, own_rule.clone()),
        ("PUT", "/v1/feeds/list", json!({"rules": [own_rule]})),
        (
            "PUT",
            "/v1/feeds/list",
            json!({"rules": [own_rule], "dry_run": true}),
        ),
        ("DELETE", "/v1/feeds/list", Value::Null),
        // The check of breadth would name the protected prefix, or a host.
        ("POST", "/v1/rules", build_drop_rule("198.0.0.0/8")),
        ("POST", "/v1/rules", build_drop_rule("126.0.0.0-128.0.0.0")),
        ("POST", "/v1/rules/dry-run", build_drop_rule("198.0.0.0/8")),
        ("POST", "/v1/explain", json!({"packet": packet})),
        ("POST", "/v1/classify", json!({"packets": [packet]})),
        ("PUT", "/v1/overrides/site/all", Value::Null),
    ] {
        let (status, reply) = send_checked_request(&own, method, path, &body);
        assert!(
            status == 401 || status == 400 && body["match"].is_object(),
            "{path}: {reply}"
        );
    }
    let explanation =
        own.explain_packet(&json!({"dst_addr": OWN_VICTIM, "src_addr": "203.0.113.5"}));
    assert_eq!(
        (&explanation["verdict"], &explanation["rule"]),
        (&json!("drop"), &Value::Null)
    );
}

#[test]
fn pages_are_full_between_the_entries_of_others() {
    let fleet = TestFleet::start_sites(&[1]);
    let [own, other] = create_customers(&fleet);
    let mut own_ids = Vec::new();
    for index in 0..3 {
        own_ids.push(create_rule(&own, &format!("198.18.0.{index}")));
        let body = json!({"rules": vec![build_drop_rule("198.19.77.9"); 20]});
        other
            .send_request("POST", "/v1/rules/import", &body)
            .expect_status(201);
    }
    let list_ids = |page: &Value, key: &str| {
        let items = page[key].as_array().unwrap().iter();
        let ids = items.filter_map(|item| item.get("rule").unwrap_or(item)["id"].as_str());
        ids.map(str::to_owned).collect::<Vec<_>>()
    };
    let page = get_checked_json(&own, "/v1/rules?limit=3");
    assert_eq!(
        (list_ids(&page, "rules"), &page["next_cursor"]),
        (own_ids.clone(), &Value::Null)
    );
    wait_until("the history has the three rules", || {
        list_ids(&get_checked_json(&own, "/v1/history?limit=3"), "entries")
            .iter()
            .rev()
            .eq(&own_ids)
    });
    let (mut after, mut event_ids) = (json!(0), Vec::new());
    loop {
        let page = get_checked_json(
            &own,
            &format!("/v1/events?limit=2&wait_ms=50&after={after}"),
        );
        event_ids.extend(list_ids(&page, "events"));
        after = page["next_after"].clone();
        if page["events"] == json!([]) {
            assert_eq!(after, page["last_sequence"]);
            break;
        }
    }
    assert_eq!(event_ids, own_ids);
}

#[test]
fn quota_refuses_a_customers_rules_and_not_the_operators() {
    let fleet = TestFleet::start_sites(&[1]);
    let (operator, [own, _]) = (fleet.create_client(0), create_customers(&fleet));
    let import_rules = |client: &Client, count, dry_run| {
        let rules = vec![build_drop_rule("198.18.0.9"); count];
        client.send_request(
            "POST",
            "/v1/rules/import",
            &json!({"rules": rules, "dry_run": dry_run}),
        )
    };
    import_rules(&own, 1001, false).expect_error(409, "rule_limit", "rule_quota of 1000");
    import_rules(&own, 999, false).expect_status(201);
    assert_eq!(
        import_rules(&own, 2, true).expect_status(200)["free_rule_count"],
        1
    );
    import_rules(&operator, 2000, false).expect_status(201);
    let tokens = operator.get_json("/v1/tokens");
    assert_eq!(collect_values(&tokens["tokens"], "rule_count"), [0, 999]);

    let body = json!({"name": "auditor", "access": "read_only", "prefixes": ["198.19.0.0/16"]});
    let auditor = create_token(&operator, &body);
    assert_eq!(auditor.get_json("/v1/rules")["rules"], json!([]));
    (auditor.send_request("POST", "/v1/rules", &build_drop_rule("198.19.0.1"))).expect_status(401);
}
