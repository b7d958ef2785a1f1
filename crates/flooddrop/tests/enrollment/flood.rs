//! A flood that sFlow reports to some agents, and the check that every agent keeps dropping it.

use std::net::{Ipv4Addr, UdpSocket};
use std::thread::{self, sleep};
use std::time::Duration;

use flooddrop_core::{Match, PacketHeader};
use flooddrop_ingest::sflow::{FlowSample, MAX_SAMPLES_PER_DATAGRAM, encode_datagram};
use serde_json::{Value, json};

use crate::fleet::{Fleet, wait_until};

/// With this interval, each reported agent receives 2 Mpps, which is twice the threshold.
const SAMPLING_RATE: u32 = 2500;
const DATAGRAM_INTERVAL: Duration = Duration::from_millis(10);
/// Five minutes.
const MAX_DATAGRAM_COUNT: u32 = 30_000;

fn build_header(index: u32) -> PacketHeader {
    let terms = format!(
        "src_addr={}.{}.0.1 dst_addr=198.18.0.1 protocol=udp src_port=123 dst_port={} length=468 ttl=50",
        11 + index % 89,
        index % 251,
        1024 + index * 7919 % 60_000
    );
    PacketHeader::try_from(&terms.parse::<Match>().unwrap()).unwrap()
}

/// Runs `operate` once each of `checked` drops a flood at `attacked`. Fails if one of them then
/// passes it, or does not answer. The flood's rule expires within 5 s unless the log renews it.
pub(crate) fn run_during_flood(
    fleet: &Fleet,
    token: &str,
    attacked: &[&str],
    checked: &[&str],
    operate: impl FnOnce() + Send,
) {
    let client: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let fetch_verdict = |name: &str| {
        let request = client.post(format!("{}/v1/classify", fleet.get_api_url(name)));
        let request = request.header("Authorization", format!("Bearer {}", token.trim()));
        let mut response = request.send_json(json!({"packets": [build_header(1)]}))?;
        Ok::<_, ureq::Error>(response.body_mut().read_json::<Value>()?["verdicts"][0].take())
    };
    thread::scope(|scope| {
        let monitor = scope.spawn(|| {
            wait_until("every agent drops the flood", || {
                (checked.iter()).all(|name| fetch_verdict(name).is_ok_and(|it| it == "drop"))
            });
            let operation = scope.spawn(operate);
            while !operation.is_finished() {
                for name in checked {
                    assert_eq!(fetch_verdict(name).unwrap(), "drop", "{name}");
                }
                sleep(Duration::from_millis(20));
            }
        });
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        for sequence in (1..MAX_DATAGRAM_COUNT).take_while(|_| !monitor.is_finished()) {
            let samples = (0..)
                .take(MAX_SAMPLES_PER_DATAGRAM)
                .map(|index| FlowSample {
                    header: build_header(sequence * 8 + index),
                    sampling_rate: SAMPLING_RATE,
                });
            let datagram = encode_datagram(
                Ipv4Addr::LOCALHOST.into(),
                sequence,
                &samples.collect::<Vec<_>>(),
            );
            for name in attacked {
                socket
                    .send_to(&datagram, fleet.get_sflow_address(name))
                    .unwrap();
            }
            sleep(DATAGRAM_INTERVAL);
        }
    });
}
