//! The rate of senders that react to drops.

use std::ops::Range;

use crate::{build_flow, draw_headers, format_flow, parse_scenario};

const FIELDS: &str = "dst_addr = '198.18.0.1'\nprotocol = 'tcp'";

/// Returns the mean rate of 200 senders at each of `times_s`, in percent.
fn list_rates<const N: usize>(reaction: &str, drop_s: Range<f64>, times_s: [f64; N]) -> [f64; N] {
    let flow = build_flow("test", &format!("pps = 1\nreaction = {reaction}"), FIELDS);
    let (reaction, headers) = (flow.reaction.unwrap(), draw_headers(FIELDS, 200));
    times_s.map(|time_s| {
        let intervals_s = std::slice::from_ref(&drop_s);
        let factors =
            (headers.iter()).map(|header| reaction.get_rate_factor(header, time_s, intervals_s));
        (factors.sum::<f64>() / 2.0).round()
    })
}

#[test]
fn each_kind_has_its_rate_from_one_round_trip_into_a_drop() {
    for (kind, expected) in [
        ("stall", [100.0, 100.0, 5.0, 5.0]),
        ("arrivals", [100.0, 100.0, 30.0, 30.0]),
        ("retry", [100.0, 100.0, 300.0, 300.0]),
        ("wait", [100.0, 100.0, 0.0, 0.0]),
        ("pause", [100.0, 100.0, 0.0, 100.0]),
    ] {
        let reaction = format!("{{ kind = '{kind}' }}");
        let rates = list_rates(&reaction, 1.0..f64::INFINITY, [0.5, 1.09, 1.11, 30.0]);
        assert_eq!(rates[..], expected, "{kind}");
    }
}

#[test]
fn a_stalled_sender_resumes_later_after_a_longer_drop() {
    let stall = "{ kind = 'stall' }";
    assert_eq!(list_rates(stall, 0.0..0.05, [0.2])[..], [100.0]);
    assert_eq!(list_rates(stall, 0.0..0.3, [0.45, 1.1])[..], [5.0, 100.0]);
    assert_eq!(list_rates(stall, 0.0..3.5, [4.6, 7.5])[..], [5.0, 100.0]);
    let arrivals = "{ kind = 'arrivals' }";
    assert_eq!(
        list_rates(arrivals, 0.0..3.5, [3.55, 3.8])[..],
        [30.0, 100.0]
    );
}

#[test]
fn sources_have_their_own_round_trips() {
    let reaction = "{ kind = 'wait', rtt_ms = [100, 300] }";
    let [first, middle, last] = list_rates(reaction, 0.0..9.0, [0.09, 0.2, 0.31]);
    assert!(first > 99.0 && (35.0..65.0).contains(&middle) && last < 1.0);
}

#[test]
fn invalid_values_name_their_key() {
    for (keys, expected) in [
        ("rtt_ms = 0", "reaction.rtt_ms"),
        ("rtt_ms = [200, 100]", "reaction.rtt_ms"),
        ("rtt_ms = [1, 2, 3]", "reaction.rtt_ms"),
        ("timeout_ms = -1", "reaction.timeout_ms"),
        ("rate = 11", "reaction.rate"),
    ] {
        let keys = format!("pps = 1\nreaction = {{ kind = 'stall', {keys} }}");
        let text = format_flow("test", &keys, FIELDS);
        let error = parse_scenario("test.toml".as_ref(), &text).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
