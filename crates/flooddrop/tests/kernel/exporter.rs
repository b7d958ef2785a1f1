//! Real sFlow and IPFIX exporters' samples of real clients and a real flood.

use std::time::Duration;

use flooddrop_config::read_json_file;
use flooddrop_testbed::kernel::{
    FloodVector, KernelFleet, SERVICE_ADDRESS, TestNetwork, run_clients,
};
use serde_json::Value;

use crate::services::Programs;
use crate::{EXECUTABLE, build_flood, format_rule, wait_until};

#[test]
#[ignore = "needs root"]
fn samples_of_pmacct_end_in_one_rule_for_the_flood_and_none_for_the_clients() {
    check_exporter("sflow", |programs, address| {
        programs.write_file("pmacctd.conf", &format!(
            "pcap_interface: eth0\npcap_direction: in\npcap_set_direction: true\nplugins: sfprobe\nsampling_rate: 4\nsfprobe_receiver: {address}\n"
        ));
        "pmacctd -f pmacctd.conf".to_owned()
    });
}

#[test]
#[ignore = "needs root"]
fn samples_of_softflowd_end_in_one_rule_for_the_flood_and_none_for_the_clients() {
    check_exporter("ipfix", |_, address| {
        format!("softflowd -d -i eth0 -v psamp -s 4 -n {address} -c none -p none inbound")
    });
}

/// `prepare_exporter` takes the agent's address for the protocol `kind`, and returns a command.
fn check_exporter(kind: &str, prepare_exporter: fn(&Programs, &str) -> String) {
    let network = TestNetwork::create(1).unwrap();
    let server = &network.servers[0];
    let mut programs = Programs::start_services(server);
    let fleet_directory = programs.directory.path().join("fleet");
    programs.start_script(server, &format!(
        "{EXECUTABLE} fleet up --directory fleet --sites 1 --servers-per-site 3 --log-replicas 1 --ipfix-sample-rate 4 --threshold-pps {}",
        KernelFleet::THRESHOLD_PPS
    ));
    let manifest_file = fleet_directory.join("fleet.json");
    wait_until("the fleet is ready", || manifest_file.exists());
    let manifest: Value = read_json_file(&manifest_file).unwrap();
    let address = manifest["nodes"][0][format!("{kind}_address")]
        .as_str()
        .unwrap();
    programs.start_script(server, &prepare_exporter(&programs, address));
    let run_command = |arguments: &str| -> Value {
        let command_line = format!(
            "{EXECUTABLE} --fleet {} --json {arguments}",
            fleet_directory.display()
        );
        serde_json::from_str(&server.run_command(&command_line).unwrap()).unwrap()
    };
    let list_rules = || {
        let rules = run_command("rule list --origin automatic");
        let mut rules: Vec<_> = rules["rules"]
            .as_array()
            .unwrap()
            .iter()
            .map(format_rule)
            .collect();
        // A local rule and its copy in the log have the same match.
        rules.dedup();
        rules
    };
    run_clients(&network, || {
        wait_until("the exporter is a sample source", || {
            run_command("status")["sample_sources"][0]["kind"] == kind
        });
        let mut load = Programs::new();
        load.start_script(
            &network.clients,
            &format!("wrk -t1 -c20 -d12 http://{SERVICE_ADDRESS}/"),
        );
        let path = fleet_directory.join("capture.pcapng");
        let options = format!("dst_port=80 --count 200 --output {}", path.display());
        assert_eq!(
            run_command(&format!("capture {options}"))["packet_count"],
            200
        );
        let tshark = format!("tshark -r {} -T fields -e tcp.payload", path.display());
        // The exporter's sections end within the request line or soon after it.
        assert!(
            server
                .run_command(&tshark)
                .unwrap()
                .contains("474554202f2048")
        );
        std::thread::sleep(Duration::from_secs(6));
        assert_eq!(list_rules(), [""; 0]);
        build_flood(FloodVector::DnsReflection)
            .send_frames(&network)
            .unwrap();
    })
    .unwrap();
    let rules = list_rules();
    println!("{rules:#?}\n{}", run_command("status")["sample_sources"]);
    assert!(
        matches!(&rules[..], [rule] if rule.starts_with("drop") && rule.contains("protocol=udp src_port=53 "))
    );
}
