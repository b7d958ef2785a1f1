//! Real HTTP and DNS clients, each from an address of its own.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::net::sockopt;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::network::{CLIENT_MARK, SERVICE_ADDRESS, TestNetwork, draw_source_address};

/// Marks the packets of the open connections, so that a firewall can count them.
pub const ESTABLISHED_DSCP: u8 = 10;
const OPEN_CONNECTION_COUNT: usize = 20;
/// Between two requests on an open connection.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// Between two new connections, and between two DNS queries.
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(10);
/// Below the 1 s after which Linux retransmits a SYN, so a dropped SYN is a failure.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(950);
/// Its response has no body, and so ends with an empty line.
const HTTP_REQUEST: &[u8] = b"HEAD /small HTTP/1.1\r\nHost: example.test\r\n\r\n";
/// What follows the ID in a query for the address of `www.example.test`.
pub(super) const DNS_QUERY: &[u8] =
    b"\x01\0\0\x01\0\0\0\0\0\0\x03www\x07example\x04test\0\0\x01\0\x01";

/// The outcomes of one kind of request.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestCounts {
    /// The requests sent.
    pub sent_count: usize,
    /// The requests answered within 950 ms.
    pub served_count: usize,
}

impl RequestCounts {
    fn from_outcomes(outcomes: impl IntoIterator<Item = bool>) -> Self {
        outcomes
            .into_iter()
            .fold(Self::default(), |counts, is_served| Self {
                sent_count: counts.sent_count + 1,
                served_count: counts.served_count + usize::from(is_served),
            })
    }

    /// Returns whether at least `percentage` of the requests were served.
    pub const fn has_served(self, percentage: usize) -> bool {
        100 * self.served_count >= percentage * self.sent_count
    }
}

/// What the clients saw.
#[derive(Clone, Copy, Debug)]
pub struct ClientReport {
    /// HTTP requests on connections that were opened first.
    pub open_connections: RequestCounts,
    /// HTTP requests that each opened a connection.
    pub new_connections: RequestCounts,
    /// DNS queries, each from a new address and port, and never repeated.
    pub dns_queries: RequestCounts,
}

/// Opens connections, then sends requests for as long as `task` runs on another thread.
pub fn run_clients<T: Send>(
    network: &TestNetwork,
    task: impl FnOnce() -> T + Send,
) -> Result<(ClientReport, T)> {
    network.clients.run_inside(|| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let streams = (0..OPEN_CONNECTION_COUNT).map(|_| runtime.block_on(open_connection()));
        let streams = streams
            .collect::<io::Result<_>>()
            .context("a client cannot connect")?;
        std::thread::scope(|scope| {
            let thread = scope.spawn(task);
            let report = runtime.block_on(send_requests(streams, &|| thread.is_finished()));
            Ok((
                report,
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
            ))
        })
    })
}

async fn send_requests(streams: Vec<TcpStream>, is_finished: &dyn Fn() -> bool) -> ClientReport {
    let sessions = streams
        .into_iter()
        .map(|stream| run_session(stream, is_finished));
    let (outcomes, new_connections, dns_queries) = tokio::join!(
        futures_util::future::join_all(sessions),
        start_at_intervals(|| async { open_connection().await.map(drop) }, is_finished),
        start_at_intervals(send_dns_query, is_finished),
    );
    ClientReport {
        open_connections: RequestCounts::from_outcomes(outcomes.concat()),
        new_connections,
        dns_queries,
    }
}

async fn is_served(request: impl Future<Output = io::Result<()>>) -> bool {
    matches!(timeout(REQUEST_TIMEOUT, request).await, Ok(Ok(())))
}

async fn run_session(mut stream: TcpStream, is_finished: &dyn Fn() -> bool) -> Vec<bool> {
    let is_marked = sockopt::set_ip_tos(&stream, ESTABLISHED_DSCP << 2).is_ok();
    let mut outcomes = Vec::new();
    while !is_finished() {
        sleep(REQUEST_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        outcomes.push(is_marked && is_served(send_request(&mut stream)).await);
    }
    outcomes
}

/// Starts requests at a fixed rate, however long the earlier ones take.
async fn start_at_intervals<F>(
    start_request: fn() -> F,
    is_finished: &dyn Fn() -> bool,
) -> RequestCounts
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let (mut requests, mut ticks) = (JoinSet::new(), interval(ARRIVAL_INTERVAL));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while !is_finished() {
        ticks.tick().await;
        requests.spawn(is_served(start_request()));
    }
    RequestCounts::from_outcomes(requests.join_all().await)
}

/// Connects from a random address, and completes one request. The calling thread must be in the
/// clients' namespace; in any other, binding that address fails.
pub async fn open_connection() -> io::Result<TcpStream> {
    let source = draw_source_address(&mut rand::rng());
    open_connection_from(source).await
}

pub(super) async fn open_connection_from(source: Ipv4Addr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    SockRef::from(&socket).set_mark(CLIENT_MARK)?;
    socket.bind((source, 0).into())?;
    let mut stream = socket.connect((SERVICE_ADDRESS, 80).into()).await?;
    send_request(&mut stream).await?;
    Ok(stream)
}

/// Sends one HTTP request on `stream`, and reads its response.
pub async fn send_request(stream: &mut TcpStream) -> io::Result<()> {
    stream.write_all(HTTP_REQUEST).await?;
    let mut response = Vec::with_capacity(1024);
    while !response.ends_with(b"\r\n\r\n") && stream.read_buf(&mut response).await? > 0 {}
    check_response(response.starts_with(b"HTTP/1.1 200"))
}

async fn send_dns_query() -> io::Result<()> {
    let source = draw_source_address(&mut rand::rng());
    send_dns_query_from(source).await
}

pub(super) async fn send_dns_query_from(source: Ipv4Addr) -> io::Result<()> {
    let socket = UdpSocket::bind((source, 0)).await?;
    SockRef::from(&socket).set_mark(CLIENT_MARK)?;
    let (id, mut response) = (rand::random::<[u8; 2]>(), [0; 512]);
    socket
        .send_to(&[&id, DNS_QUERY].concat(), (SERVICE_ADDRESS, 53))
        .await?;
    socket.recv(&mut response).await?;
    check_response(response.starts_with(&id))
}

fn check_response(is_valid: bool) -> io::Result<()> {
    is_valid
        .then_some(())
        .ok_or_else(|| io::ErrorKind::InvalidData.into())
}
