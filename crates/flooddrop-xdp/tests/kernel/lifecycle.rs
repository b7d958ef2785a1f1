//! Attaching, restarting and detaching.

use std::time::Duration;

use flooddrop_core::{Action, FilterChange};
use flooddrop_filter::{DataPlane, Filter};
use flooddrop_xdp::testing::PinDirectory;
use flooddrop_xdp::{AttachMode, XdpConfig, XdpDataPlane};
use rustix::thread::CapabilitySet;

use crate::model::parse_upsert;
use crate::network::{Network, build_server_config, pin_thread, wait_until};
use crate::{apply_changes, create_data_plane};

fn build_drop_rule(port: u16) -> FilterChange {
    parse_upsert(
        port.into(),
        &format!("dst_port={port} ttl=64"),
        Action::Drop,
    )
}

fn get_attach_error(config: &XdpConfig) -> String {
    XdpDataPlane::attach(Filter::new(), config)
        .err()
        .unwrap()
        .to_string()
}

#[test]
#[ignore = "needs root"]
fn pinned_rules_stay_in_force_until_the_next_process_synchronizes() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let get_deliveries = || [1, 2].map(|port| network.is_delivered(port));
    for (mode, name) in [
        (AttachMode::Auto, "xdp-native"),
        (AttachMode::Generic, "xdp-generic"),
    ] {
        let config = XdpConfig {
            mode,
            pin_directory: Some(pins.get_path().join("agent")),
            ..build_server_config()
        };
        let first = create_data_plane(&config);
        apply_changes(&first, [build_drop_rule(1)]);
        assert!(get_attach_error(&config).contains("another process uses it"));
        drop(first);
        assert_eq!(get_deliveries(), [false, true]);
        let second = create_data_plane(&config);
        second.renew_lease();
        assert_eq!(second.get_status().attachments[0].mode, name);
        assert_eq!(get_deliveries(), [false, true]);
        apply_changes(&second, [build_drop_rule(2)]);
        assert_eq!(get_deliveries(), [true, false]);
        drop(second);
        if mode == AttachMode::Generic {
            flooddrop_xdp::detach(&config).unwrap();
        }
    }
    assert_eq!(get_deliveries(), [true, true]);
    assert!(!network.has_program());
    assert_eq!(
        network
            .server
            .run_command("tc filter show dev eth0 egress")
            .unwrap(),
        ""
    );
}

#[test]
#[ignore = "needs root"]
fn every_packet_passes_once_the_lease_has_ended() {
    let network = Network::create();
    let data_plane = create_data_plane(&XdpConfig {
        lease: Duration::from_secs(2),
        ..build_server_config()
    });
    apply_changes(&data_plane, [build_drop_rule(1)]);
    wait_until(|| network.is_delivered(1));
    assert_eq!(data_plane.get_totals().observed.packets, 1);
    data_plane.renew_lease();
    assert!(!network.is_delivered(1));
}

#[test]
#[ignore = "needs root"]
fn another_program_is_chained_but_never_replaced() {
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let second = create_data_plane(&XdpConfig {
        mode: AttachMode::Chained,
        pin_directory: Some(pins.get_path()),
        ..build_server_config()
    });
    let first = create_data_plane(&XdpConfig {
        next_program: Some(pins.get_path().join("flooddrop-entry")),
        ..build_server_config()
    });
    apply_changes(&second, [build_drop_rule(2)]);
    assert!(!network.is_delivered(2));
    apply_changes(&first, [build_drop_rule(1)]);
    assert!(
        get_attach_error(&build_server_config()).contains("\"eth0\": it has another XDP program")
    );
    assert_eq!(
        [1, 2, 3].map(|port| network.is_delivered(port)),
        [false, false, true]
    );
}

#[test]
#[ignore = "needs root"]
fn driver_without_xdp_gets_the_generic_hook_and_a_reason() {
    let _network = Network::create();
    let config = XdpConfig {
        interfaces: vec!["lo".to_owned()],
        ..build_server_config()
    };
    let attachment = create_data_plane(&config)
        .get_status()
        .attachments
        .remove(0);
    assert_eq!(attachment.mode, "xdp-generic");
    assert!(
        attachment
            .fallback_reason
            .unwrap()
            .contains("the driver refused native XDP")
    );
}

#[test]
#[ignore = "needs root"]
fn three_capabilities_suffice_and_a_missing_one_is_named() {
    let (_network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let config = XdpConfig {
        pin_directory: Some(pins.get_path()),
        ..build_server_config()
    };
    let set_capabilities = |effective| {
        let sets = rustix::thread::CapabilitySets {
            effective,
            ..rustix::thread::capabilities(None).unwrap()
        };
        rustix::thread::set_capabilities(None, sets).unwrap();
    };
    let run_test = move || {
        set_capabilities(CapabilitySet::BPF | CapabilitySet::NET_ADMIN);
        assert!(get_attach_error(&config).contains("needs CAP_PERFMON;"));
        set_capabilities(CapabilitySet::BPF | CapabilitySet::NET_ADMIN | CapabilitySet::PERFMON);
        for port in [1, 2] {
            apply_changes(&create_data_plane(&config), [build_drop_rule(port)]);
        }
    };
    std::thread::spawn(run_test).join().unwrap();
}

#[test]
#[ignore = "needs root"]
fn recreated_interface_is_attached_again() {
    let network = Network::create();
    let data_plane = create_data_plane(&build_server_config());
    network.server.run_command("ip link delete eth0").unwrap();
    assert_eq!(data_plane.get_status().attachments, []);
    network
        .server
        .connect_to("eth0", &network.client, "eth0")
        .unwrap();
    data_plane.renew_lease();
    assert_eq!(data_plane.get_status().attachments.len(), 1);
    assert!(network.has_program());
}

#[test]
#[ignore = "needs root"]
fn verifier_needs_at_most_a_fifth_of_its_limit() {
    let data_plane = create_data_plane(&crate::build_config());
    apply_changes(&data_plane, []);
    let entries = std::fs::read_dir("/proc/self/fdinfo").unwrap().flatten();
    let text: String = entries
        .filter_map(|entry| std::fs::read_to_string(entry.path()).ok())
        .collect();
    let counts = text
        .lines()
        .filter_map(|line| line.strip_prefix("verified_insns:"));
    let max_count = counts
        .map(|count| count.trim().parse::<u32>().unwrap())
        .max()
        .unwrap();
    println!("the verifier processed {max_count} instructions");
    assert!(max_count < 200_000);
}

#[test]
fn missing_interface_is_named() {
    let config = XdpConfig {
        interfaces: vec!["no-such-link".to_owned()],
        ..XdpConfig::default()
    };
    assert!(
        get_attach_error(&config).starts_with("cannot find the network interface \"no-such-link\"")
    );
}

#[test]
#[ignore = "needs root"]
fn interface_that_takes_the_index_or_the_name_is_attached() {
    let network = Network::create();
    let run_command = |command: &str| network.server.run_command(command).unwrap();
    let data_plane = create_data_plane(&build_server_config());
    let description = run_command("ip link show eth0");
    let own_index = description.split(':').next().unwrap();
    for (removal, index) in [("delete eth0", own_index), ("set eth0 name old0", "900")] {
        run_command(&format!("ip link {removal}"));
        run_command(&format!(
            "ip link add eth0 index {index} type veth peer name peer{index} index 1{index}"
        ));
        assert_eq!(data_plane.get_status().attachments, []);
        data_plane.renew_lease();
        assert!(network.has_program());
        assert_eq!(data_plane.get_status().attachments.len(), 1);
    }
}

#[test]
#[ignore = "needs root"]
fn verifier_accepts_the_largest_arena() {
    let data_plane = create_data_plane(&crate::build_config());
    flooddrop_xdp::testing::load_largest_filter(&data_plane).unwrap();
}

/// Only one `xdp-loader` can run at a time.
static LOADER_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

#[test]
#[ignore = "needs root, xdp-tools, and a kernel that permits extension programs"]
fn libxdp_shares_an_interface_in_either_order() {
    let _guard = LOADER_LOCK.lock();
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let run_command = |command| network.server.run_command(command).unwrap();
    let load_other_program = || {
        run_command("xdp-filter load --features udp eth0");
        run_command("xdp-filter port --proto udp 2");
    };
    // Port 2 comes first, so the others show that its datagram is not just late.
    let get_deliveries = || {
        let receiver = &network.receivers[1];
        let sender = network.connect_udp(receiver.local_addr().unwrap());
        sender.send(b"probe").unwrap();
        let [first, third] = [1, 3].map(|port| network.is_delivered(port));
        receiver.set_nonblocking(true).unwrap();
        [first, receiver.recv(&mut [0; 8]).is_ok(), third]
    };
    let mut config = XdpConfig {
        pin_directory: Some(pins.get_path().join("agent")),
        ..build_server_config()
    };
    pin_thread();

    load_other_program();
    let result = XdpDataPlane::attach(Filter::new(), &config);
    // Later kernels refuse a tail call in a component of Debian 12's libxdp.
    if let Err(error) = &result
        && !run_command("uname -r").starts_with("6.1.")
    {
        assert!(error.to_string().contains("a later libxdp"), "{error}");
        return assert_eq!(get_deliveries(), [true, false, true]);
    }
    let data_plane = result.unwrap();
    apply_changes(&data_plane, [build_drop_rule(1)]);
    assert_eq!(data_plane.get_status().attachments[0].mode, "libxdp-native");
    drop(data_plane);
    assert_eq!(get_deliveries(), [false, false, true]);
    flooddrop_xdp::detach(&config).unwrap();
    assert_eq!(get_deliveries(), [true, false, true]);
    run_command("xdp-filter unload eth0");
    assert!(!network.has_program());

    // The mode changes from a link of its own to libxdp, and back.
    drop(create_data_plane(&config));
    config.mode = AttachMode::Libxdp;
    let data_plane = create_data_plane(&config);
    apply_changes(&data_plane, [build_drop_rule(3)]);
    load_other_program();
    assert_eq!(get_deliveries(), [true, false, false]);
    run_command("xdp-filter unload eth0");
    assert_eq!(get_deliveries(), [true, true, false]);
    run_command("xdp-loader unload eth0 --all");
    wait_until(|| {
        data_plane.renew_lease();
        !network.is_delivered(3)
    });
    drop(data_plane);
    config.mode = AttachMode::Native;
    let attachments = create_data_plane(&config).get_status().attachments;
    assert_eq!(attachments[0].mode, "xdp-native");
}

#[test]
#[ignore = "needs root, xdp-tools, and a kernel that permits extension programs"]
fn libxdp_leaves_no_component_behind_and_reports_generic_xdp() {
    let _guard = LOADER_LOCK.lock();
    let (network, pins) = (Network::create(), PinDirectory::create().unwrap());
    let run_command = |command: &str| network.server.run_command(command).unwrap();
    // Later kernels refuse a tail call in a component of Debian 12's libxdp.
    if !run_command("uname -r").starts_with("6.1.") {
        return;
    }
    // Native XDP refuses that MTU without multi-buffer support.
    run_command("ip link add jumbo mtu 9000 type veth peer name occupied mtu 9000");
    let attach_interfaces = |names: &[&str]| {
        let config = XdpConfig {
            interfaces: names.iter().map(|name| (*name).to_owned()).collect(),
            mode: AttachMode::Libxdp,
            pin_directory: Some(pins.get_path().join("agent")),
            ..build_server_config()
        };
        XdpDataPlane::attach(Filter::new(), &config)
    };
    let other_program = pins.pin_delay_program(0).unwrap();
    let path = other_program.display();
    run_command(&format!("ip link set occupied xdpgeneric pinned {path}"));
    assert!(attach_interfaces(&["eth0", "occupied"]).is_err());
    assert!(!network.has_program());

    // Another instance of the loader runs for a while.
    let lock_path = "/run/xdp-loader.lck";
    let is_locked = std::fs::File::create_new(lock_path).is_ok();
    let other_loader = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(2));
        is_locked.then(|| std::fs::remove_file(lock_path).unwrap());
    });
    let status = attach_interfaces(&["eth0", "jumbo"]).unwrap().get_status();
    other_loader.join().unwrap();
    let has_fallen_back: Vec<_> = (status.attachments.iter())
        .map(|attachment| attachment.fallback_reason.is_some())
        .collect();
    assert_eq!(has_fallen_back, [false, true]);
    assert!(network.has_program());
    drop(attach_interfaces(&["jumbo"]).unwrap());
    assert!(!network.has_program());
}
