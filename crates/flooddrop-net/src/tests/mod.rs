//! Framing, queue limits and emulation on real loopback sockets.

mod authentication;
mod quic;
mod signed_datagram;

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use flooddrop_config::{
    Access, AgentConfig, AgentSettings, Credentials, Emulation, FleetPlan, HostPlan, ReplicaConfig,
    RotationStep, SitePlan, provision,
};
use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, LinkEvent, MAX_FRAME_BYTES, SiteId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::{
    Conditions, Connection, Cut, Direction, LinkDriver, Listener, Network, Selector, Service,
    bind_tcp,
};

/// An agent at site 0 and a replica at site 1.
struct Fleet {
    agent: Network,
    replica: Network,
    /// Those of the agent, then of the replica.
    credentials: [Credentials; 2],
}

fn provision_fleet(directory: &TempDir, rotation_step: Option<RotationStep>) -> Fleet {
    provision_hosts(directory, rotation_step, true)
}

fn provision_hosts(
    directory: &TempDir,
    rotation_step: Option<RotationStep>,
    is_emulated: bool,
) -> Fleet {
    let conditions_file = directory.path().join("conditions.json");
    Conditions::default().save(&conditions_file).unwrap();
    let build_site = |port: u16, agent| SitePlan {
        name: format!("site{port}"),
        hosts: vec![HostPlan {
            name: format!("host{port}"),
            agent,
            peer_address: (Ipv4Addr::LOCALHOST, port).into(),
            api_address: (Ipv4Addr::LOCALHOST, 0).into(),
            data_directory: directory.path().join("data"),
            runtime_directory: directory.path().join("runtime"),
            emulation: Emulation {
                conditions_file: is_emulated.then(|| conditions_file.clone()),
                clock_offset_ms: 0,
            },
        }],
    };
    let sites = vec![
        build_site(1, Some(AgentSettings::default())),
        build_site(2, None),
    ];
    let fleet = provision(
        &FleetPlan {
            sites,
            rotation_step,
            ..FleetPlan::default()
        },
        directory.path(),
    )
    .unwrap();
    let nodes = [
        AgentConfig::load(&fleet.hosts[0].config_file).unwrap().node,
        ReplicaConfig::load(&fleet.hosts[1].config_file)
            .unwrap()
            .node,
    ];
    let credentials = nodes
        .each_ref()
        .map(|node| node.load_credentials().unwrap());
    let [agent, replica] = [0, 1].map(|index| {
        let credentials = &credentials[index];
        let access = [&*fleet.token, &fleet.read_token, ""]
            .map(|token| credentials.token_hashes.get_access(token));
        assert_eq!(
            access,
            [Some(Access::Operator), Some(Access::ReadOnly), None]
        );
        Network::new(&nodes[index], credentials).unwrap()
    });
    Fleet {
        agent,
        replica,
        credentials,
    }
}

fn create_fleet() -> (TempDir, Fleet) {
    let directory = TempDir::new().unwrap();
    let fleet = provision_fleet(&directory, None);
    (directory, fleet)
}

fn start_listener(network: &Network) -> (Listener, Endpoint) {
    let listener = network.listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let endpoint = Endpoint {
        identity: network.identity(),
        address: listener.local_address(),
    };
    (listener, endpoint)
}

/// Returns the client's and the server's end, or `None` if either refuses the other.
async fn connect_pair(
    client: &Network,
    server: &Network,
    service: Service,
) -> Option<(Connection, Connection)> {
    let (mut listener, endpoint) = start_listener(server);
    let mut outbound = client.connect(endpoint, service).await.ok()?;
    tokio::select! {
        inbound = listener.accept() => Some((outbound, inbound)),
        _ = outbound.receiver.receive() => None,
    }
}

async fn connect_log_pair(fleet: &Fleet) -> (Connection, Connection) {
    connect_pair(&fleet.agent, &fleet.replica, Service::Log)
        .await
        .unwrap()
}

#[tokio::test]
async fn the_driver_delivers_frames_of_all_sizes_in_order() {
    let (_directory, fleet) = create_fleet();
    let (mut listener, endpoint) = start_listener(&fleet.replica);
    let (mut driver, id) = (
        LinkDriver::new(fleet.agent.clone(), Service::Log),
        ConnectionId::Outbound(7),
    );
    let frames = [0, 1, 16_370, 3, 16_384, 70_000, 9 << 20, 2]
        .map(|length| (0..=250).cycle().take(length).collect::<Bytes>());
    driver.execute_command(LinkCommand::Connect(id, endpoint));
    for frame in &frames {
        driver.execute_command(LinkCommand::Send(id, frame.clone()));
    }
    driver.execute_command(LinkCommand::Flush(id));

    let mut inbound = listener.accept().await;
    assert_eq!(
        (inbound.peer, inbound.service),
        (fleet.agent.identity(), Service::Log)
    );
    for frame in &frames {
        assert!(
            inbound.receiver.receive().await.unwrap() == frame,
            "frame of {} bytes",
            frame.len()
        );
    }
    assert_eq!(
        driver.next_event().await,
        LinkEvent::Connected(id, endpoint.identity)
    );
    assert_eq!(driver.next_event().await, LinkEvent::Flushed(id));
    drop(inbound);
    assert_eq!(driver.next_event().await, LinkEvent::Closed(id));
}

#[tokio::test]
async fn a_peer_that_does_not_read_is_closed() {
    let (_directory, fleet) = create_fleet();
    let (_idle_peer, inbound) = connect_log_pair(&fleet).await;
    let mut driver = LinkDriver::new(fleet.replica, Service::Log);
    driver.adopt_connection(inbound);
    let LinkEvent::Connected(id, _) = driver.next_event().await else {
        panic!("expected Connected")
    };
    let frame = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..100 {
        driver.execute_command(LinkCommand::Send(id, frame.clone()));
    }
    assert_eq!(driver.next_event().await, LinkEvent::Closed(id));
}

#[tokio::test]
async fn unread_events_are_bounded_in_bytes() {
    let (_directory, fleet) = create_fleet();
    let (mut peer, inbound) = connect_log_pair(&fleet).await;
    let mut driver = LinkDriver::new(fleet.replica, Service::Log);
    driver.adopt_connection(inbound);
    driver.next_event().await;
    let _writer = tokio::spawn(async move {
        for _ in 0..20 {
            peer.sender.send(&vec![0; 1 << 20]).await.unwrap();
        }
        peer
    });
    tokio::time::sleep(Duration::from_secs(1)).await;
    // The runtime has one thread, so no frame is added meanwhile.
    let queued_count = std::iter::from_fn(|| driver.poll_event()).count();
    assert!(queued_count <= 4, "{queued_count} MiB were queued");
    for _ in queued_count..20 {
        assert!(matches!(driver.next_event().await, LinkEvent::Frame(..)));
    }
}

#[tokio::test]
async fn randomly_split_streams_yield_their_frames_until_an_oversized_or_truncated_one() {
    let ((_directory, fleet), mut rng) = (create_fleet(), StdRng::seed_from_u64(1));
    let mut oversized_count = 0;
    for _ in 0..100 {
        let frames: [Vec<u8>; 5] = std::array::from_fn(|_| {
            (0..rng.random::<u16>() >> rng.random_range(0..16))
                .map(|_| rng.random())
                .collect()
        });
        let encode_length = |length| u32::try_from(length).unwrap().to_be_bytes();
        let mut bytes = frames
            .each_ref()
            .map(|frame| [&encode_length(frame.len())[..], frame].concat())
            .concat();
        let last_length = MAX_FRAME_BYTES + [0, 1, 1 << 31][rng.random_range(0..3)];
        bytes.extend(encode_length(last_length));
        let (mut peer, mut inbound) = connect_log_pair(&fleet).await;
        let write_pieces = async {
            for piece in bytes.split_inclusive(|byte| *byte < 2 && rng.random()) {
                peer.sender.stream.write_all(piece).await.unwrap();
                peer.sender.stream.flush().await.unwrap();
                tokio::task::yield_now().await;
            }
            peer.sender.stream.shutdown().await.unwrap();
        };
        let read_frames = async {
            for frame in &frames {
                assert_eq!(inbound.receiver.receive().await.unwrap(), frame);
            }
            inbound.receiver.receive().await.unwrap_err();
        };
        tokio::join!(write_pieces, read_frames);
        oversized_count += u64::from(last_length > MAX_FRAME_BYTES);
        assert_eq!(fleet.replica.get_refused_count(), oversized_count);
    }
}

#[tokio::test]
async fn bytes_that_are_no_tls_handshake_are_refused_and_counted() {
    let (_directory, fleet) = create_fleet();
    let (mut listener, endpoint) = start_listener(&fleet.replica);
    let mut socket = TcpStream::connect(endpoint.address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    // The listener closes or resets the connection.
    drop(socket.read_to_end(&mut Vec::new()).await);
    assert_eq!(fleet.replica.get_refused_count(), 1);
    let _outbound = fleet.agent.connect(endpoint, Service::Log).await.unwrap();
    assert_eq!(listener.accept().await.peer, fleet.agent.identity());
}

#[tokio::test]
async fn accepted_sockets_send_keepalives_and_small_segments() {
    let listener = bind_tcp((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let outbound = TcpStream::connect(listener.local_addr().unwrap())
        .await
        .unwrap();
    let (inbound, _) = listener.accept().await.unwrap();
    for socket in [&inbound, &outbound] {
        assert!(socket2::SockRef::from(socket).tcp_mss().unwrap() <= 1220);
    }
    assert!(inbound.nodelay().unwrap());
    assert!(
        TcpSocket::from_std_stream(inbound.into_std().unwrap())
            .keepalive()
            .unwrap()
    );
}

#[tokio::test]
async fn a_one_way_cut_stalls_one_direction_until_it_heals() {
    let (directory, fleet) = create_fleet();
    let conditions_file = directory.path().join("conditions.json");
    let (mut agent, mut replica) = connect_log_pair(&fleet).await;
    let cut = Cut {
        inside: vec![Selector::Site(SiteId(0))],
        outside: None,
        direction: Direction::Outbound,
    };
    Conditions {
        wan_rtt_ms: 100.0,
        cuts: vec![cut],
        ..Conditions::default()
    }
    .save(&conditions_file)
    .unwrap();
    tokio::time::sleep(Duration::from_millis(20)).await;

    let start = Instant::now();
    agent.sender.send(b"stalled").await.unwrap();
    replica.sender.send(b"delayed").await.unwrap();
    assert_eq!(agent.receiver.receive().await.unwrap(), "delayed");
    assert!(start.elapsed() >= Duration::from_millis(50));
    assert!(
        timeout(Duration::from_millis(200), replica.receiver.receive())
            .await
            .is_err()
    );
    Conditions::default().save(&conditions_file).unwrap();
    assert_eq!(replica.receiver.receive().await.unwrap(), "stalled");
}

#[tokio::test]
async fn closing_a_log_connection_aborts_it() {
    let (_directory, fleet) = create_fleet();
    let (outbound, mut inbound) = connect_log_pair(&fleet).await;
    drop(outbound);
    let error = inbound.receiver.receive().await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn the_driver_reports_bytes_that_complete_no_frame() {
    let directory = TempDir::new().unwrap();
    let fleet = provision_hosts(&directory, None, false);
    let (outbound, mut inbound) = connect_log_pair(&fleet).await;
    let mut driver = LinkDriver::new(fleet.agent.clone(), Service::Log);
    driver.adopt_connection(outbound);
    assert!(matches!(
        driver.next_event().await,
        LinkEvent::Connected(..)
    ));
    let stream = &mut inbound.sender.stream;
    stream.write_u32(1000).await.unwrap();
    let send_slowly = async {
        loop {
            stream.write_u8(0).await.unwrap();
            stream.flush().await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        event = driver.next_event() => assert!(matches!(event, LinkEvent::Receiving(_))),
        () = send_slowly => {}
    }
}
