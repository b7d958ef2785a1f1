//! Frames over one TLS or QUIC stream: a big-endian `u32` length, then that many bytes.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::{BufMut, Bytes};
use flooddrop_core::{MAX_FRAME_BYTES, PeerIdentity};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

use crate::counting_stream::CountingStream;
use crate::emulation::EmulatedLink;
use crate::{Network, Service};

pub(crate) trait ByteStream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Sync + Unpin> ByteStream for S {}

type Stream = Box<dyn ByteStream>;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();
/// The payload of one TLS record. Smaller frames are gathered up to it.
const MAX_GATHERED_BYTES: usize = 16 << 10;
/// Room for a short frame, such as the tick after a batch, without a reallocation.
const SPARE_GATHERED_BYTES: usize = 256;

/// What carries a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// TLS over TCP.
    Tcp,
    /// QUIC, with repeated datagrams.
    Quic,
}

/// The outcome of a handshake.
pub(crate) struct Session {
    pub(crate) peer: PeerIdentity,
    pub(crate) service: Service,
    /// The ALPN name.
    pub(crate) protocol: Vec<u8>,
    pub(crate) transport: Transport,
    pub(crate) is_inbound: bool,
    /// The oldest key generation that this node accepted at the start of the handshake.
    pub(crate) oldest_generation: u32,
}

/// What the certificate of an agent that asks for keys shows besides its identity.
#[derive(Debug, Default)]
pub struct PeerCertificate {
    /// Its generation, if no other service accepts that any more.
    pub retired_generation: Option<u32>,
    /// Its public key, if an intermediate has signed it.
    pub issued_public_key: Option<Vec<u8>>,
    /// The source address of the connection that has presented it.
    pub source_address: Option<std::net::IpAddr>,
}

/// An authenticated connection. Its halves can move to different tasks; it closes when both drop.
pub struct Connection {
    /// The identity that the peer proved.
    pub peer: PeerIdentity,
    /// Set on an inbound connection of the Enrollment service.
    pub peer_certificate: Option<Box<PeerCertificate>>,
    /// The protocol that the frames belong to.
    pub service: Service,
    /// Whether the peer lacks the latest version of `service`.
    pub is_peer_outdated: bool,
    /// What carries the frames.
    pub transport: Transport,
    /// The sending half.
    pub sender: FrameSender,
    /// The receiving half.
    pub receiver: FrameReceiver,
}

impl Connection {
    /// In the background, sends `message` as one frame, answers at most one frame with `build_answer`
    /// on a blocking thread, and closes the connection. Must be called inside a Tokio runtime.
    pub fn send_json_and_answer(
        mut self,
        message: &impl serde::Serialize,
        build_answer: impl FnOnce(&[u8]) -> Option<Bytes> + Send + 'static,
    ) {
        let frame = serde_json::to_vec(message);
        tokio::spawn(async move {
            timeout(EXCHANGE_TIMEOUT, self.sender.send(&frame?)).await??;
            let query = timeout(EXCHANGE_TIMEOUT, self.receiver.receive()).await??;
            match spawn_blocking(move || build_answer(&query)).await? {
                // The peer closes the connection if the transfer stops making progress.
                Some(answer) => self.sender.send(&answer).await,
                None => Ok(()),
            }
        });
    }

    pub(crate) fn from_tls(
        network: &Network,
        peer: PeerIdentity,
        service: Service,
        oldest_generation: u32,
        stream: TlsStream<CountingStream<TcpStream>>,
    ) -> Self {
        let (socket, tls) = stream.get_ref();
        let session = Session {
            peer,
            service,
            protocol: tls.alpn_protocol().unwrap_or_default().to_vec(),
            transport: Transport::Tcp,
            is_inbound: matches!(stream, TlsStream::Server(_)),
            oldest_generation,
        };
        Self::new(
            network,
            session,
            Arc::clone(&socket.received_byte_count),
            Box::new(stream),
        )
    }

    pub(crate) fn from_stream(
        network: &Network,
        session: Session,
        stream: impl ByteStream + 'static,
    ) -> Self {
        let stream = CountingStream::from(stream);
        Self::new(
            network,
            session,
            Arc::clone(&stream.received_byte_count),
            Box::new(stream),
        )
    }

    fn new(
        network: &Network,
        session: Session,
        received_byte_count: Arc<AtomicUsize>,
        stream: Stream,
    ) -> Self {
        let Session {
            peer,
            service,
            protocol,
            transport,
            is_inbound,
            oldest_generation,
        } = session;
        let is_peer_outdated = protocol != service.alpn_names()[0];
        let (read_half, write_half) = tokio::io::split(stream);
        let reader = FrameReader {
            stream: read_half,
            header: [0; LENGTH_BYTES],
            header_length: 0,
            body: Vec::new(),
            network: network.clone(),
            peer,
            oldest_generation,
        };
        Self {
            peer,
            peer_certificate: None,
            service,
            is_peer_outdated,
            transport,
            sender: FrameSender {
                stream: write_half,
                gathered: Vec::new(),
            },
            receiver: FrameReceiver {
                reader,
                received_byte_count,
                emulated_link: EmulatedLink::new(network.emulator(), peer, is_inbound),
            },
        }
    }
}

/// The sending half of a [`Connection`]. No method is cancel-safe: after cancelling one, drop it.
pub struct FrameSender {
    pub(crate) stream: WriteHalf<Stream>,
    gathered: Vec<u8>,
}

impl FrameSender {
    /// Writes one frame to the socket.
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.feed(frame).await?;
        self.flush().await
    }

    /// Queues one frame, so that several share a system call. Follow it with [`Self::flush`].
    pub async fn feed(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = u32::try_from(check_frame_length(frame.len())?).map_err(io::Error::other)?;
        self.gathered
            .reserve(MAX_GATHERED_BYTES.min(LENGTH_BYTES + frame.len() + SPARE_GATHERED_BYTES));
        self.gathered.extend_from_slice(&length.to_be_bytes());
        let (head, tail) = frame.split_at(
            frame
                .len()
                .min(MAX_GATHERED_BYTES.saturating_sub(self.gathered.len())),
        );
        self.gathered.extend_from_slice(head);
        if self.gathered.len() >= MAX_GATHERED_BYTES {
            self.write_gathered().await?;
        }
        self.stream.write_all(tail).await
    }

    /// Writes every queued frame to the socket.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.write_gathered().await?;
        self.stream.flush().await
    }

    /// Frees the buffer, so that the next connection reuses memory that is in the cache.
    async fn write_gathered(&mut self) -> io::Result<()> {
        let gathered = std::mem::take(&mut self.gathered);
        self.stream.write_all(&gathered).await
    }
}

fn check_frame_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        let message = format!("a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(length)
}

/// TLS already buffers the stream, so this reads each frame directly into its own allocation.
pub(crate) struct FrameReader {
    stream: ReadHalf<Stream>,
    header: [u8; LENGTH_BYTES],
    header_length: usize,
    body: Vec<u8>,
    network: Network,
    peer: PeerIdentity,
    oldest_generation: u32,
}

impl FrameReader {
    /// Cancel-safe.
    pub(crate) async fn read_frame(&mut self) -> io::Result<Bytes> {
        while self.header_length < LENGTH_BYTES {
            let unread = &mut self.header[self.header_length..];
            self.header_length += check_read_length(self.stream.read(unread).await?)?;
        }
        let length = check_frame_length(u32::from_be_bytes(self.header) as usize)
            .inspect_err(|_| self.network.count_refusal())?;
        while let unread_length @ 1.. = length - self.body.len() {
            self.body.reserve_exact(unread_length);
            let mut unread = (&mut self.body).limit(unread_length);
            check_read_length(self.stream.read_buf(&mut unread).await?)?;
        }
        if self.oldest_generation < self.network.get_oldest_generation() {
            let message = "the connection may have been authenticated with a retired key";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, message));
        }
        self.header_length = 0;
        Ok(std::mem::take(&mut self.body).into())
    }
}

fn check_read_length(length: usize) -> io::Result<usize> {
    match length {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(length),
    }
}

/// The receiving half of a [`Connection`].
pub struct FrameReceiver {
    reader: FrameReader,
    received_byte_count: Arc<AtomicUsize>,
    emulated_link: Option<EmulatedLink>,
}

impl FrameReceiver {
    /// Returns how many bytes of an incomplete frame have arrived.
    pub fn get_partial_length(&self) -> usize {
        self.reader.body.len()
    }

    /// Like [`Self::receive`], but returns `None` once bytes that complete no frame arrive after
    /// `min_delay`. An emulated link delivers whole frames only.
    pub(crate) async fn receive_or_progress(
        &mut self,
        min_delay: Duration,
    ) -> io::Result<Option<Bytes>> {
        let counter = Arc::clone(&self.received_byte_count);
        let (start, is_emulated) = (Instant::now(), self.emulated_link.is_some());
        let mut receiving = pin!(self.receive());
        std::future::poll_fn(|context| {
            let initial_count = counter.load(Ordering::Relaxed);
            let result = receiving.as_mut().poll(context).map_ok(Some);
            let is_progress = result.is_pending()
                && !is_emulated
                && counter.load(Ordering::Relaxed) != initial_count
                && start.elapsed() >= min_delay;
            if is_progress {
                Poll::Ready(Ok(None))
            } else {
                result
            }
        })
        .await
    }

    /// Returns the next frame, or an error once the connection has closed. Cancel-safe.
    pub async fn receive(&mut self) -> io::Result<Bytes> {
        let result = match &mut self.emulated_link {
            None => self.reader.read_frame().await,
            Some(link) => link.receive(&mut self.reader).await,
        };
        // In TLS 1.3, a client learns only here that the server refused its certificate.
        if let Err(error) = &result
            && error.kind() == io::ErrorKind::InvalidData
        {
            let FrameReader { network, peer, .. } = &self.reader;
            network.check_certificate_failure(error);
            network
                .failures
                .log_failure("a peer connection failed", peer, error);
        }
        result
    }
}
