//! The HTTP listener: connection limit, timeouts and TLS.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;

/// Further connections wait in the listen backlog, so that API clients cannot take the file
/// descriptors that the log connections need.
const MAX_CONNECTION_COUNT: usize = 512;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the idle timeout of a keep-alive connection.
const HEADER_TIMEOUT: Duration = Duration::from_mins(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Serves `router` on `listener` until the runtime stops.
pub async fn serve_http(
    listener: TcpListener,
    tls_config: Option<Arc<rustls::ServerConfig>>,
    router: Router,
) {
    let tls_acceptor = tls_config.map(TlsAcceptor::from);
    let connection_permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = Arc::clone(&connection_permits).acquire_owned().await {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::debug!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        // This fails only on a connection that the client has already reset.
        let _ = stream.set_nodelay(true);
        let (router, tls_acceptor) = (router.clone(), tls_acceptor.clone());
        tokio::spawn(async move {
            let _permit = permit;
            let Some(tls_acceptor) = tls_acceptor else {
                return serve_connection(stream, router).await;
            };
            match tokio::time::timeout(HANDSHAKE_TIMEOUT, tls_acceptor.accept(stream)).await {
                Ok(Ok(stream)) => serve_connection(stream, router).await,
                Ok(Err(error)) => tracing::debug!(%error, "API TLS handshake failed"),
                Err(_) => tracing::debug!("API TLS handshake timed out"),
            }
        });
    }
}

async fn serve_connection(stream: impl AsyncRead + AsyncWrite + Unpin, router: Router) {
    let result = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .half_close(true)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .await;
    if let Err(error) = result {
        tracing::debug!(%error, "API connection failed");
    }
}
