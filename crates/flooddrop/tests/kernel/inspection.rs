//! `top` and `capture` of dnsperf's queries, through the kernel filter.

use std::fmt::Write;
use std::net::UdpSocket;

use flooddrop_testbed::kernel::SERVICE_ADDRESS;
use serde_json::{Value, json};

use crate::services::Programs;
use crate::{format_client_command, start_fleet, wait_until};

const FLOOD_QPS: f64 = 3000.0;
const RARE_PACKET_COUNT: usize = 5;

#[test]
#[ignore = "needs root"]
fn top_finds_the_flooded_zone_and_a_capture_has_rare_dropped_packets() {
    let fleet = start_fleet(2);
    let (clients, server) = (&fleet.network.clients, &fleet.network.servers[0]);
    let _services = fleet
        .network
        .servers
        .iter()
        .map(Programs::start_services)
        .collect::<Vec<_>>();
    let rule = json!({"action": "drop", "match": {"dst_addr": SERVICE_ADDRESS, "dst_port": 9}});
    fleet
        .send_request(0, "POST", "/v1/rules", &rule.to_string())
        .unwrap();
    let mut programs = Programs::new();
    let mut names = String::new();
    for _ in 0..100_000 {
        writeln!(names, "{:x}.bank.example.test A", rand::random::<u64>()).unwrap();
    }
    programs.write_file("flood", &names);
    programs.write_file(
        "usual",
        "www.example.test A\nwww.example.test A\nmail.example.test A\n",
    );
    for (file, qps) in [("flood", FLOOD_QPS), ("usual", 300.0)] {
        let script = format!("dnsperf -s {SERVICE_ADDRESS} -d {file} -c 20 -q 5000 -Q {qps} -l 60");
        programs.start_script(clients, &script);
    }
    let command = format_client_command(&fleet);
    let run_top = |options: &str| -> Value {
        let command_line = format!("{command} --json top --all-sites {options}");
        serde_json::from_str(&server.run_command(&command_line).unwrap()).unwrap()
    };
    wait_until("both clients send", || {
        run_top("--by dns_name")["rows"][2].is_object()
    });
    let reply = run_top("dst_port=53 --by dns_name --duration 4s");
    println!("{reply}");
    assert_eq!(reply["server_count"], 2);
    let expected_rows = [("bank", FLOOD_QPS), ("www", 200.0), ("mail", 100.0)];
    for (index, (label, qps)) in expected_rows.into_iter().enumerate() {
        let row = &reply["rows"][index];
        assert_eq!(row["key"]["dns_name"], format!("{label}.example.test"));
        assert!(
            (row["pps"].as_f64().unwrap() / qps - 1.0).abs() < 0.2,
            "{row}"
        );
    }

    let mut capture = Programs::new();
    let fields = "-T fields -e frame.comment -e frame.len -e ip.flags.df -e udp.payload";
    let script = format!(
        "{command} capture dst_port=9 --all-sites --count {RARE_PACKET_COUNT} --output - | tshark -r - {fields} >packets"
    );
    capture.start_script(server, &script);
    wait_until("the capture has started", || {
        capture.read_output().contains("Capturing")
    });
    clients.run_inside(|| {
        for index in 0..RARE_PACKET_COUNT {
            let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
            let payload = [index.to_le_bytes()[0]; 1200];
            socket.send_to(&payload, (SERVICE_ADDRESS, 9)).unwrap();
        }
    });
    let read_packets =
        || std::fs::read_to_string(capture.directory.path().join("packets")).unwrap();
    wait_until("tshark has read the packets", || {
        read_packets().matches('\n').count() == RARE_PACKET_COUNT
    });
    let mut packets: Vec<_> = read_packets()
        .replace("True", "1")
        .lines()
        .map(str::to_owned)
        .collect();
    packets.sort();
    let format_packet =
        |index| format!("dropped\t1242\t1\t{}", format!("{index:02x}").repeat(1200));
    assert_eq!(
        packets,
        (0..RARE_PACKET_COUNT)
            .map(format_packet)
            .collect::<Vec<_>>()
    );
}
