//! A bulk request times out only for lack of progress.

use std::time::Duration;

use flooddrop_config::ReplicaConfig;
use flooddrop_net::{Conditions, Listener, Network, Service};
use tokio::time::{Instant, sleep};

use super::framing::{PROGRESS_INTERVAL, receive_message};
use super::message::Channel;
use super::*;
use crate::tests::support::Fleet;
use crate::types::encode_value;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a client of one replica, and that replica's listener.
fn create_peers(fleet: &Fleet) -> (Peers, Listener) {
    let config = ReplicaConfig::load(&fleet.get_config_file(0)).unwrap();
    let network = Network::new(&config.node, &config.node.load_credentials().unwrap()).unwrap();
    let listener = network.listen(config.node.peer_address).unwrap();
    (Peers::new(&network, &config), listener)
}

#[tokio::test]
async fn bulk_request_outlasts_its_timeout_only_with_progress_notices() {
    let run_call = async |sends_notices: bool| {
        let fleet = Fleet::new(1, &Conditions::default());
        let (peers, mut listener) = create_peers(&fleet);
        let respond_slowly = async {
            let mut connection = listener.accept().await;
            let (call_id, _): (u64, Request) = receive_message(&mut connection.receiver, || ())
                .await
                .unwrap();
            let end = Instant::now() + TIMEOUT * 2;
            let encode_reply = |response| encode_value(&(call_id, Ok::<_, String>(response)));
            while Instant::now() < end {
                sleep(TIMEOUT / 20).await;
                if sends_notices {
                    connection
                        .sender
                        .send(&encode_reply(Response::Progress))
                        .await
                        .unwrap();
                }
            }
            drop(
                connection
                    .sender
                    .send(&encode_reply(Response::Installed))
                    .await,
            );
            connection
        };
        let peer = peers.iter().next().unwrap();
        let call = peer.send_on_route(&Request::GetReport, (Channel::Bulk, TIMEOUT));
        tokio::join!(call, respond_slowly).0.is_ok()
    };
    assert_eq!(tokio::join!(run_call(true), run_call(false)), (true, false));
}

#[tokio::test]
async fn receiver_reports_the_progress_of_an_incomplete_message() {
    let fleet = Fleet::new(1, &Conditions::default());
    let (peers, mut listener) = create_peers(&fleet);
    let connecting = peers
        .network()
        .connect(peers.config().node.get_endpoint(), Service::Raft);
    let (outbound, mut inbound) = tokio::join!(connecting, listener.accept());
    let (mut outbound, notice) = (outbound.unwrap(), tokio::sync::Notify::new());
    let send_first_chunk = async {
        outbound.sender.send(&vec![0; 1 << 20]).await.unwrap();
        tokio::time::timeout(PROGRESS_INTERVAL * 30, notice.notified())
            .await
            .unwrap();
    };
    tokio::select! {
        result = receive_message::<Request>(&mut inbound.receiver, || notice.notify_one()) => panic!("{result:?}"),
        () = send_first_chunk => {}
    }
}
