//! The Log service while a receiver loses most of its datagrams.

use std::net::UdpSocket;

use super::*;
use crate::{PathState, Transport};

/// Starts a listener whose UDP socket discards `loss` of what it receives.
fn start_lossy_listener(network: &Network, loss: f64) -> (Listener, Endpoint) {
    let (mut listener, endpoint, socket) = std::iter::repeat_with(|| start_listener(network))
        .find_map(|(listener, endpoint)| {
            Some((listener, endpoint, UdpSocket::bind(endpoint.address).ok()?))
        })
        .unwrap();
    socket.set_nonblocking(true).unwrap();
    let input = listener
        .share_udp_socket(socket.try_clone().unwrap())
        .unwrap();
    let socket = tokio::net::UdpSocket::from_std(socket).unwrap();
    tokio::spawn(async move {
        let (mut random, mut buffer) = (StdRng::seed_from_u64(1), [0; 2048]);
        while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
            assert!(random.random_bool(loss) || input.offer_datagram(&buffer[..length], source));
        }
    });
    (listener, endpoint)
}

#[tokio::test]
async fn frames_cross_85_percent_loss_in_both_directions() {
    let (_directory, fleet) = create_fleet();
    let _agent_listener = start_lossy_listener(&fleet.agent, 0.85);
    let (mut listener, endpoint) = start_lossy_listener(&fleet.replica, 0.85);
    let quic = fleet.agent.get_quic_endpoint().unwrap();
    let mut outbound = quic.connect(&fleet.agent, endpoint).await.unwrap();
    let mut inbound = listener.accept().await;
    assert_eq!(
        (inbound.peer, inbound.service),
        (fleet.agent.identity(), Service::Log)
    );
    for length in [0, 100, 50_000] {
        let frame = vec![7; length];
        outbound.sender.send(&frame).await.unwrap();
        assert_eq!(inbound.receiver.receive().await.unwrap(), frame);
        inbound.sender.send(&frame).await.unwrap();
        assert_eq!(outbound.receiver.receive().await.unwrap(), frame);
    }
}

#[tokio::test]
async fn links_move_to_quic_during_saturation_and_back_afterwards() {
    let (_directory, fleet) = create_fleet();
    let _agent_listener = start_lossy_listener(&fleet.agent, 0.0);
    let (mut listener, endpoint) = start_lossy_listener(&fleet.replica, 0.0);
    let mut driver = LinkDriver::new(fleet.agent.clone(), Service::Log);
    let steps = [
        (Transport::Tcp, PathState::Saturated),
        (Transport::Quic, PathState::Clear),
    ];
    for (number, (expected, next_state)) in (0..).zip(steps) {
        let id = ConnectionId::Outbound(number);
        driver.execute_command(LinkCommand::Connect(id, endpoint));
        assert!(matches!(
            driver.next_event().await,
            LinkEvent::Connected(..)
        ));
        let inbound = listener.accept().await;
        assert_eq!(inbound.transport, expected);
        fleet.agent.set_path_state(next_state);
        assert!(matches!(driver.next_event().await, LinkEvent::Closed(closed) if closed == id));
    }
}

#[tokio::test]
async fn peer_without_quic_is_reached_over_tcp() {
    let (_directory, fleet) = create_fleet();
    let _agent_listener = start_lossy_listener(&fleet.agent, 0.0);
    let (_listener, endpoint) = start_lossy_listener(&fleet.replica, 1.0);
    fleet.agent.set_path_state(PathState::Saturated);
    let connection = fleet.agent.connect(endpoint, Service::Log).await.unwrap();
    assert_eq!(connection.transport, Transport::Tcp);
}

#[tokio::test]
async fn saturated_server_keeps_its_link_to_a_peer_without_quic() {
    let (_directory, fleet) = create_fleet();
    let _agent_listener = start_lossy_listener(&fleet.agent, 0.0);
    let (mut listener, endpoint) = start_lossy_listener(&fleet.replica, 1.0);
    let mut driver = LinkDriver::new(fleet.agent.clone(), Service::Log);
    driver.execute_command(LinkCommand::Connect(ConnectionId::Outbound(1), endpoint));
    assert!(matches!(
        driver.next_event().await,
        LinkEvent::Connected(..)
    ));
    let mut inbound = listener.accept().await;
    fleet.agent.set_path_state(PathState::Saturated);
    tokio::time::sleep(Duration::from_millis(200)).await;
    inbound.sender.send(b"rule").await.unwrap();
    let event = driver.next_event().await;
    assert!(matches!(event, LinkEvent::Frame(..)), "{event:?}");
}

#[tokio::test]
async fn node_of_another_fleet_is_refused() {
    let [(_directory, fleet), (_other_directory, other)] = [create_fleet(), create_fleet()];
    let _agent_listener = start_lossy_listener(&other.agent, 0.0);
    let (_listener, endpoint) = start_lossy_listener(&fleet.replica, 0.0);
    let quic = other.agent.get_quic_endpoint().unwrap();
    assert!(quic.connect(&other.agent, endpoint).await.is_err());
}
