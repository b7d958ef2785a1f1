//! `top` and `capture`, of the packet sections in sFlow.

use std::fs::Permissions;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use flooddrop_core::frame::build_ip;
use flooddrop_core::{Match, PacketHeader};
use flooddrop_testbed::KillOnDrop;
use serde_json::json;

use crate::{Fleet, expect_success, get_binary};

const SAMPLING_RATE: u32 = 10;
const HOSTILE_LABEL: &str = "\u{1b}]0;x\u{7}<b>";
const ESCAPED_NAME: &str = r"\027]0;x\007<b>.shop.example";

/// Returns the IP packet of a query for the name of `labels`.
fn build_query(labels: [&str; 3]) -> Vec<u8> {
    let mut message = vec![0, 7, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0];
    for label in labels {
        message.push(label.len().try_into().unwrap());
        message.extend(label.bytes());
    }
    message.extend([0, 0, 1, 0, 1]);
    let fields = format!(
        "dst_addr=198.18.0.1 src_addr=192.0.2.7 protocol=udp src_port=4000 dst_port=53 length={}",
        28 + message.len()
    );
    let mut packet = Vec::new();
    build_ip(
        &PacketHeader::try_from(&fields.parse::<Match>().unwrap()).unwrap(),
        &mut packet,
    );
    [&packet[..28], &message].concat()
}

/// Returns an sFlow datagram with a raw IPv4 header record for each of `packets`.
fn encode_sflow(sequence_number: u32, packets: &[Vec<u8>]) -> Vec<u8> {
    let encode_words = |words: &[u32]| {
        words
            .iter()
            .flat_map(|it| it.to_be_bytes())
            .collect::<Vec<_>>()
    };
    let count = u32::try_from(packets.len()).unwrap();
    let mut datagram = encode_words(&[5, 1, 0x7f00_0001, 0, sequence_number, 0, count]);
    for (index, packet) in (1..).zip(packets) {
        let length = u32::try_from(packet.len()).unwrap();
        let (number, record_bytes) = (
            sequence_number * count + index,
            16 + length.next_multiple_of(4),
        );
        datagram.extend(encode_words(&[
            1,
            40 + record_bytes,
            number,
            1,
            SAMPLING_RATE,
        ]));
        datagram.extend(encode_words(&[number * SAMPLING_RATE, 0, 1, 2, 1]));
        datagram.extend(encode_words(&[1, record_bytes, 11, length, 0, length]));
        datagram.extend(packet);
        datagram.resize(datagram.len().next_multiple_of(4), 0);
    }
    datagram
}

/// Runs `test` while the second site's exporter reports 8,000 random subdomains per second, and
/// 2,000 queries for one name. It reports for a minute at most.
fn run_with_flood(test: impl FnOnce(&Fleet)) {
    let (fleet, (guard, stop_signal)) = (Fleet::start(), mpsc::channel::<()>());
    let address = fleet.0.list_sflow_addresses()[1];
    std::thread::spawn(move || {
        let (socket, start_time) = (
            std::net::UdpSocket::bind("127.0.0.1:0").unwrap(),
            Instant::now(),
        );
        for index in 0..6000 {
            let delay = (start_time + Duration::from_millis(10) * index) - Instant::now();
            if stop_signal.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Disconnected) {
                return;
            }
            let mut packets = vec![build_query([HOSTILE_LABEL, "shop", "example"]); 2];
            let draw_label = || rand::random::<u32>().to_string();
            packets.extend((0..8).map(|_| build_query([&draw_label(), "Bank", "example"])));
            socket
                .send_to(&encode_sflow(index, &packets), address)
                .unwrap();
        }
    });
    test(&fleet);
    drop(guard);
}

#[test]
fn top_names_the_flooded_suffix_and_escapes_other_names() {
    run_with_flood(|fleet| {
        let rows =
            fleet.get_json("top dst_port=53 --by dns_name --all-sites --duration 4s")["rows"]
                .take();
        let expected_rows = [("bank.example", 8000.0), (ESCAPED_NAME, 2000.0)];
        assert_eq!(
            rows.as_array().unwrap().len(),
            expected_rows.len(),
            "{rows}"
        );
        for (row, (name, pps)) in rows.as_array().unwrap().iter().zip(expected_rows) {
            assert_eq!(row["key"], json!({"dns_name": name}));
            assert!(
                (row["pps"].as_f64().unwrap() / pps - 1.0).abs() < 0.2,
                "{row}"
            );
        }
        fleet.assert_output(
            "top --by src_prefix,dns_name --site site1",
            &format!("192.0.2.0/24  {ESCAPED_NAME}"),
        );
        fleet.assert_output("top", "without a data plane or an exporter");
        fleet.assert_error("top --by name", "expected one of dst_addr");
    });
}

#[test]
fn top_refreshes_on_a_terminal() {
    run_with_flood(|fleet| {
        let command = format!(
            "stty rows 30 cols 100; exec timeout 60 {} --fleet . top --by dns_name --site site1",
            get_binary()
        );
        let mut script = Command::new("script");
        script.args(["--quiet", "--command", &command, "/dev/null"]);
        script
            .current_dir(fleet.0.directory.path())
            .env("TERM", "xterm");
        let mut process = KillOnDrop(
            script
                .stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap(),
        );
        let (mut screen, mut buffer) = (String::new(), [0; 4096]);
        while screen.matches(ESCAPED_NAME).count() < 2 {
            let length = process
                .0
                .stdout
                .as_mut()
                .unwrap()
                .read(&mut buffer)
                .unwrap();
            assert!(length > 0, "{screen}");
            screen += &String::from_utf8_lossy(&buffer[..length]);
        }
        assert!(
            screen.contains("\u{1b}[2J") && !screen.contains('\u{7}'),
            "{screen:?}"
        );
    });
}

#[test]
fn tshark_reads_a_capture_from_a_file_and_from_a_pipe() {
    run_with_flood(|fleet| {
        let directory = fleet.0.directory.path();
        let capture = "capture dst_port=53 --site site1 --count 50 --output";
        fleet.write_file("kept", &"x".repeat(100_000));
        let read_mode = |name| {
            directory
                .join(name)
                .metadata()
                .unwrap()
                .permissions()
                .mode()
                & 0o777
        };
        std::fs::set_permissions(directory.join("kept"), Permissions::from_mode(0o644)).unwrap();
        fleet.assert_error("capture --site mars --output kept", "mars");
        assert_eq!(directory.join("kept").metadata().unwrap().len(), 100_000);
        fleet.assert_error("capture --site mars --output new", "mars");
        assert!(!directory.join("new").exists());
        fleet.assert_error(
            &format!("{capture} missing/new"),
            "cannot write missing/new",
        );
        fleet.assert_error(
            "capture --duration 0.1 --output new",
            "no packet was captured",
        );
        assert_eq!([read_mode("new"), read_mode("kept")], [0o600, 0o644]);
        assert_eq!(
            fleet.get_json(&format!("{capture} kept --reason incident"))["packet_count"],
            50
        );
        assert_eq!(read_mode("kept"), 0o600);
        fleet.assert_output("history --site site1", "incident");
        let fields = "-T fields -e frame.interface_name -e frame.comment -e dns.qry.name";
        for script in [
            format!("tshark -r kept {fields}"),
            format!(
                "{} --fleet . {capture} - | tshark -r - {fields}",
                get_binary()
            ),
        ] {
            let output = Command::new("sh")
                .args(["-c", &script])
                .current_dir(directory)
                .output();
            let text = expect_success(output.unwrap());
            let is_expected = |line: &&str| {
                line.starts_with("site1-server0\tpassed,1 in 10\t") && line.ends_with(".example")
            };
            assert_eq!(text.lines().filter(is_expected).count(), 50, "{text}");
            assert_eq!(text.matches(".Bank.example").count(), 40);
        }
    });
}
