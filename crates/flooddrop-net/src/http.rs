//! The HTTP listener: connection limit, timeouts and TLS.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, header};
use axum::response::Response;
use axum::{Extension, Router, middleware};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

/// Keeps API clients from taking the file descriptors that the log connections need.
const MAX_CONNECTION_COUNT: usize = 512;
/// Further connections, each closed after one request.
const RESERVED_CONNECTION_COUNT: usize = 128;
/// The most that a connection buffers of a request's head, or of a reply that is not being read.
const BUFFER_BYTES: usize = 128 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the idle timeout of a keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_mins(2);
/// At the connection limit, a connection that has been idle for this long is closed for a new one.
/// It covers a TLS handshake and a request from a distant client.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(1);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(5);

/// When the connection was accepted or its last handler returned. `None` while a handler runs.
type IdleSince = Arc<Mutex<Option<Instant>>>;

/// The extension of a request that arrived while every ordinary connection was busy. Its handler
/// should refuse it unless it is urgent or quick.
#[derive(Clone, Copy, Debug)]
pub struct ReservedConnection;

struct OpenConnection {
    task: JoinHandle<()>,
    idle_since: IdleSince,
}

impl Drop for OpenConnection {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns the token of the header `Authorization: Bearer TOKEN`.
pub fn find_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme
        .eq_ignore_ascii_case("bearer")
        .then_some(token.trim())
}

/// Serves `router` on `listener` until the future is dropped, which closes its connections.
pub async fn serve_http(
    listener: TcpListener,
    tls_config: Option<Arc<rustls::ServerConfig>>,
    router: Router,
) {
    let tls_acceptor = tls_config.map(TlsAcceptor::from);
    accept_connections(listener, tls_acceptor, router, MAX_CONNECTION_COUNT).await;
}

async fn accept_connections(
    listener: TcpListener,
    tls_acceptor: Option<TlsAcceptor>,
    router: Router,
    max_connection_count: usize,
) {
    let close_connection = async |response: Response| ([(header::CONNECTION, "close")], response);
    let reserved_router = router.clone().layer((
        Extension(ReservedConnection),
        middleware::map_response(close_connection),
    ));
    let (mut ordinary, mut reserved) = (Vec::new(), Vec::new());
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let (connections, router) = loop {
            if free_capacity(&mut ordinary, max_connection_count) {
                break (&mut ordinary, &router);
            } else if free_capacity(&mut reserved, RESERVED_CONNECTION_COUNT) {
                break (&mut reserved, &reserved_router);
            }
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
        };
        let idle_since = Arc::new(Mutex::new(Some(Instant::now())));
        let task = tokio::spawn(serve_socket(
            stream,
            tls_acceptor.clone(),
            router.clone(),
            Arc::clone(&idle_since),
        ));
        connections.push(OpenConnection { task, idle_since });
    }
}

/// Returns whether `connections` has fewer than `max_count` entries, evicting an idle one if necessary.
/// Opening a socket needs no token, so idle sockets must not be able to exclude the operator.
fn free_capacity(connections: &mut Vec<OpenConnection>, max_count: usize) -> bool {
    connections.retain(|connection| !connection.task.is_finished());
    if connections.len() < max_count {
        return true;
    }
    let longest_idle = connections
        .iter()
        .enumerate()
        .filter_map(|(index, connection)| Some(((*connection.idle_since.lock())?, index)))
        .min()
        .filter(|(idle_since, _)| idle_since.elapsed() >= EVICTION_TIMEOUT);
    if let Some((_, index)) = longest_idle {
        connections.swap_remove(index);
    }
    longest_idle.is_some()
}

async fn serve_socket(
    stream: TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
    router: Router,
    idle_since: IdleSince,
) {
    // This fails only on a connection that the client has already reset.
    let _ = stream.set_nodelay(true);
    let Some(tls_acceptor) = tls_acceptor else {
        return serve_requests(stream, router, &idle_since).await;
    };
    match tokio::time::timeout(HANDSHAKE_TIMEOUT, tls_acceptor.accept(stream)).await {
        Ok(Ok(stream)) => serve_requests(stream, router, &idle_since).await,
        Ok(Err(error)) => tracing::debug!(%error, "API TLS handshake failed"),
        Err(_) => tracing::debug!("API TLS handshake timed out"),
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    idle_since: &IdleSince,
) {
    let router = TowerToHyperService::new(router);
    let service = service_fn(|request| {
        *idle_since.lock() = None;
        let handler = router.call(request);
        async move {
            let response = handler.await;
            *idle_since.lock() = Some(Instant::now());
            response
        }
    });
    let result = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), service)
        .await;
    if let Err(error) = result {
        tracing::debug!(%error, "API connection failed");
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::sync::Barrier;

    use super::*;

    async fn send_request(address: SocketAddr) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        stream
    }

    async fn read_until_closed(mut stream: TcpStream) -> String {
        let mut response = String::new();
        tokio::time::timeout(HEADER_TIMEOUT / 4, stream.read_to_string(&mut response))
            .await
            .unwrap()
            .unwrap();
        response
    }

    #[tokio::test]
    async fn new_connection_at_the_limit_evicts_an_idle_one_and_not_a_busy_one() {
        // Neither request is answered until both have reached the handler.
        let barrier = Arc::new(Barrier::new(2));
        let wait_for_other_request = async move || {
            barrier.wait().await;
            "answered"
        };
        let router = Router::new().route("/", get(wait_for_other_request));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(accept_connections(listener, None, router, 2));

        let busy_stream = send_request(address).await;
        let idle_stream = TcpStream::connect(address).await.unwrap();
        tokio::time::sleep(EVICTION_TIMEOUT * 2).await;
        let new_stream = send_request(address).await;

        assert!(read_until_closed(new_stream).await.ends_with("answered"));
        assert!(read_until_closed(busy_stream).await.ends_with("answered"));
        assert_eq!(read_until_closed(idle_stream).await, "");
    }
}
