//! Minimal HTTP and DNS servers, and open-loop clients that time each request.

use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use flooddrop_xdp::testing::Namespace;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::net::sockopt::set_socket_recv_buffer_size_force;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::kernel::SERVICE_ADDRESS;
use crate::kernel::clients::{open_connection_from, send_dns_query_from, send_request};
use crate::kernel::network::draw_source_address;

/// A request is on time if its response arrives within this time.
const MAX_LATENCY: Duration = Duration::from_millis(100);
/// Long enough for one retransmission of a SYN.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(1200);

/// What NSD sets. With the default, the DNS server loses queries whenever it is preempted for 6 ms.
const QUERY_BUFFER_BYTES: usize = 1 << 20;
/// The number of returning clients. Each makes several requests before the load starts.
const RETURNING_ADDRESS_COUNT: u64 = 64;

/// Returns a runtime whose threads, and so its sockets, are in `namespace`.
pub(super) fn create_runtime(namespace: &Namespace, thread_count: usize) -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    namespace.run_inside(|| builder.worker_threads(thread_count).enable_all().build())
}

/// Serves ports 80 and 53 in `namespace`, until the result is dropped.
pub(super) fn start_services(namespace: &Namespace) -> io::Result<Runtime> {
    let runtime = create_runtime(namespace, 2)?;
    runtime.block_on(runtime.spawn(async {
        let socket = TcpSocket::new_v4()?;
        socket.bind((SERVICE_ADDRESS, 80).into())?;
        let listener = socket.listen(4096)?;
        tokio::spawn(async move {
            loop {
                if let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(answer_requests(stream));
                }
            }
        });
        let socket = UdpSocket::bind((SERVICE_ADDRESS, 53)).await?;
        set_socket_recv_buffer_size_force(&socket, QUERY_BUFFER_BYTES)?;
        tokio::spawn(answer_queries(socket));
        io::Result::Ok(())
    }))??;
    Ok(runtime)
}

async fn answer_requests(mut stream: TcpStream) -> io::Result<()> {
    while stream.read(&mut [0; 512]).await? > 0 {
        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    }
    Ok(())
}

async fn answer_queries(socket: UdpSocket) {
    const RESPONSE_BIT: u8 = 0x80;
    let mut query = [0; 512];
    loop {
        if let Ok((length, client)) = socket.recv_from(&mut query).await {
            query[2] |= RESPONSE_BIT;
            drop(socket.send_to(&query[..length], client).await);
        }
    }
}

/// What a client does.
#[derive(Clone, Copy, Debug)]
pub(super) enum RequestKind {
    /// One HTTP request on a connection that is open and idle, or else on a new one.
    KeptAlive,
    /// One HTTP request on a new connection.
    NewConnection,
    /// One DNS query from a new port.
    DnsQuery,
}

/// Whether the servers have seen a client's address before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClientKind {
    Returning,
    FirstTime,
}

impl ClientKind {
    fn draw_address(self) -> Ipv4Addr {
        let seed = match self {
            Self::Returning => rand::random_range(0..RETURNING_ADDRESS_COUNT),
            Self::FirstTime => rand::random(),
        };
        draw_source_address(&mut SmallRng::seed_from_u64(seed))
    }
}

type IdleConnections = Arc<Mutex<Vec<TcpStream>>>;

async fn send_one_request(
    kind: RequestKind,
    source: Ipv4Addr,
    idle: IdleConnections,
) -> io::Result<()> {
    let lock_idle = || idle.lock().unwrap_or_else(PoisonError::into_inner);
    match kind {
        RequestKind::NewConnection => open_connection_from(source).await.map(drop),
        RequestKind::DnsQuery => send_dns_query_from(source).await,
        RequestKind::KeptAlive => {
            let reused = lock_idle().pop();
            let stream = match reused {
                Some(mut stream) => send_request(&mut stream).await.map(|()| stream),
                None => open_connection_from(source).await,
            }?;
            lock_idle().push(stream);
            Ok(())
        }
    }
}

/// Starts `rate` requests per second during `interval`, however long the earlier ones take.
/// Returns when each was due, and whether it was on time.
pub(super) async fn send_requests(
    (kind, client): (RequestKind, ClientKind),
    rate: u32,
    interval: std::ops::Range<Instant>,
) -> Vec<(Instant, bool)> {
    let (mut requests, idle) = (JoinSet::new(), IdleConnections::default());
    let due_times = (0..).map_while(|index| Duration::from_secs(index).checked_div(rate));
    for due_time in due_times.map(|offset| interval.start + offset) {
        if due_time.max(Instant::now()) >= interval.end {
            break;
        }
        sleep_until(due_time.into()).await;
        let request = timeout(
            REQUEST_TIMEOUT,
            send_one_request(kind, client.draw_address(), Arc::clone(&idle)),
        );
        requests.spawn(async move {
            let is_served = matches!(request.await, Ok(Ok(())));
            (due_time, is_served && due_time.elapsed() <= MAX_LATENCY)
        });
    }
    requests.join_all().await
}
