//! Commands that read or write large files, or fail while they write.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Output};

use flooddrop_core::PacketHeader;
use flooddrop_ingest::sflow::{FlowSample, encode_datagram};
use serde_json::Value;
use tempfile::TempDir;

use crate::{Fleet, build_command, expect_success, get_binary};

const LINK_TYPE_RAW_IP: u32 = 101;

/// Runs `flooddrop` under the resource limit `ulimit_option`.
fn run_with_limit(directory: &Path, ulimit_option: &str, arguments: &str) -> Output {
    let script = format!("trap '' XFSZ; ulimit {ulimit_option}; exec \"$0\" {arguments}");
    let mut command = Command::new("sh");
    command.args(["-c", &script, &get_binary()]);
    command.current_dir(directory).output().unwrap()
}

/// Writes `capture.pcap`, with `count` copies of one UDP packet from port 123 to `dst_port`.
fn write_capture(link_type: u32, dst_port: u32, payload: &[u8], count: usize) -> TempDir {
    let length = 28 + u32::try_from(payload.len()).unwrap();
    let file_header = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65_535, link_type].map(u32::to_le_bytes);
    let record_header = [0, 0, length, length].map(u32::to_le_bytes);
    let ip_header = [
        0x4500_0000 | length,
        0,
        0x4011_0000,
        0xc000_0201,
        0xc612_0001,
    ]
    .map(u32::to_be_bytes);
    let udp_header = [123 << 16 | dst_port, (length - 20) << 16].map(u32::to_be_bytes);
    let record = [
        record_header.as_flattened(),
        ip_header.as_flattened(),
        udp_header.as_flattened(),
        payload,
    ]
    .concat();
    let directory = TempDir::new().unwrap();
    let mut file = fs::File::create(directory.path().join("capture.pcap")).unwrap();
    file.write_all(file_header.as_flattened()).unwrap();
    file.write_all(&record.repeat(count)).unwrap();
    directory
}

fn get_packet_count(report: &[u8]) -> Value {
    serde_json::from_slice::<Value>(report).unwrap()["packet_count"].take()
}

fn analyze_capture(directory: &TempDir) -> Output {
    let mut command = build_command(directory.path(), "analyze --json capture.pcap");
    command.output().unwrap()
}

#[test]
fn analyze_reads_every_link_type_for_raw_ip() {
    for link_type in [LINK_TYPE_RAW_IP, 12, 14] {
        let report = expect_success(analyze_capture(&write_capture(link_type, 80, &[], 200)));
        assert_eq!(get_packet_count(report.as_bytes()), 200);
    }
}

#[test]
fn analyze_weights_sflow_samples_by_their_sampling_rates() {
    let header = PacketHeader::new("198.18.0.1".parse().unwrap(), 17);
    let samples = [10, 1000].map(|sampling_rate| FlowSample {
        header,
        sampling_rate,
    });
    let datagram = encode_datagram("192.0.2.1".parse().unwrap(), 1, &samples);
    let output = analyze_capture(&write_capture(LINK_TYPE_RAW_IP, 6343, &datagram, 1));
    assert_eq!(get_packet_count(&output.stdout), 1010);
}

#[test]
fn analyze_does_not_keep_a_capture_in_memory() {
    let directory = write_capture(LINK_TYPE_RAW_IP, 80, &[], 1_500_000);
    let output = run_with_limit(directory.path(), "-d 65536", "analyze --json capture.pcap");
    assert_eq!(
        get_packet_count(expect_success(output).as_bytes()),
        1_500_000
    );
}

#[test]
fn analyze_reports_the_packets_before_a_truncated_record() {
    let check_error = |output: &Output, expected| {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && message.contains(expected),
            "{message}"
        );
    };
    let directory = write_capture(LINK_TYPE_RAW_IP, 80, &[], 201);
    let content = fs::read(directory.path().join("capture.pcap")).unwrap();
    fs::write(directory.path().join("capture.pcap"), &content[..8844]).unwrap();
    let output = analyze_capture(&directory);
    check_error(&output, "offset 8824");
    assert_eq!(get_packet_count(&output.stdout), 200);
    fs::write(directory.path().join("empty.pcap"), &content[..24]).unwrap();
    let mut command = build_command(
        directory.path(),
        "analyze capture.pcap --baseline empty.pcap",
    );
    check_error(&command.output().unwrap(), "no IP packet");
}

fn start_fleet_with_rules(rule_count: u32) -> Fleet {
    let fleet = Fleet::start();
    fleet.get_text("policy set rule_limit=1M");
    let addresses =
        (0..rule_count).map(|index| std::net::Ipv4Addr::from(10 << 24 | index).to_string());
    fleet.write_file("list.txt", &addresses.collect::<Vec<_>>().join("\n"));
    fleet.get_text("rule import list.txt");
    fleet
}

#[test]
fn a_failed_export_keeps_the_previous_file() {
    let fleet = start_fleet_with_rules(1000);
    let directory = fleet.0.directory.path();
    fleet.write_file("rules.json", "previous");
    let output = run_with_limit(directory, "-f 1", "rule export rules.json --fleet .");
    assert!(String::from_utf8_lossy(&output.stderr).contains("File too large"));
    assert_eq!(
        fs::read_to_string(directory.join("rules.json")).unwrap(),
        "previous"
    );
}

#[test]
fn a_listed_rule_with_a_key_that_the_import_would_ignore_is_refused() {
    let fleet = Fleet::start();
    for key in [r#""ttl_s": 60"#, r#""mode": "observe""#] {
        let rule = r#""id": "g1", "action": "drop", "match": {"src_addr": "192.0.2.1"}"#;
        fleet.write_file("rules.json", &format!("[{{{rule}, {key}}}]"));
        fleet.assert_error("rule import rules.json", "would be ignored");
    }
}
