//! Frames over one TLS stream: a big-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::io;

use bytes::{BufMut, Bytes};
use flooddrop_core::{MAX_FRAME_BYTES, PeerIdentity};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::Instant;

use crate::{Network, Service};

type Stream = tokio_rustls::TlsStream<tokio::net::TcpStream>;

const LENGTH_BYTES: usize = size_of::<u32>();
/// The payload of one TLS record. Smaller frames are gathered up to it.
const MAX_GATHERED_BYTES: usize = 16 << 10;
/// Room for a short frame, such as the tick after a batch, without a reallocation.
const SPARE_GATHERED_BYTES: usize = 256;
/// The window of an emulated link: Linux's default maximum TCP receive buffer.
const EMULATED_WINDOW_BYTES: usize = 6 << 20;

/// An authenticated connection. Its halves can move to different tasks; it closes when both drop.
pub struct Connection {
    /// The identity that the peer proved.
    pub peer: PeerIdentity,
    /// The protocol that the frames belong to.
    pub service: Service,
    /// The sending half.
    pub sender: FrameSender,
    /// The receiving half.
    pub receiver: FrameReceiver,
}

impl Connection {
    pub(crate) fn new(
        network: &Network,
        peer: PeerIdentity,
        service: Service,
        stream: Stream,
    ) -> Self {
        let (read_half, write_half) = tokio::io::split(stream);
        let reader = FrameReader {
            stream: read_half,
            header: [0; LENGTH_BYTES],
            header_length: 0,
            body: Vec::new(),
            network: network.clone(),
        };
        Self {
            peer,
            service,
            sender: FrameSender {
                stream: write_half,
                gathered: Vec::new(),
            },
            receiver: FrameReceiver {
                reader,
                peer,
                in_flight: VecDeque::new(),
                in_flight_bytes: 0,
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
struct FrameReader {
    stream: ReadHalf<Stream>,
    header: [u8; LENGTH_BYTES],
    header_length: usize,
    body: Vec<u8>,
    network: Network,
}

impl FrameReader {
    /// Cancel-safe.
    async fn read_frame(&mut self) -> io::Result<Bytes> {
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
    peer: PeerIdentity,
    /// Frames on the emulated link with their arrival times, ending in the error that closed it.
    in_flight: VecDeque<(Instant, io::Result<Bytes>)>,
    in_flight_bytes: usize,
}

impl FrameReceiver {
    /// Returns the next frame, or an error once the connection has closed. Cancel-safe.
    ///
    /// An emulated delay starts when this reads the frame from the socket, so call it promptly.
    pub async fn receive(&mut self) -> io::Result<Bytes> {
        if !self.reader.network.emulator().is_enabled() {
            return self.reader.read_frame().await;
        }
        let (emulator, peer) = (self.reader.network.emulator().clone(), self.peer);
        let get_size =
            |frame: &io::Result<Bytes>| LENGTH_BYTES + frame.as_ref().map_or(0, Bytes::len);
        loop {
            let can_read = self.in_flight_bytes < EMULATED_WINDOW_BYTES
                && self.in_flight.back().is_none_or(|(_, frame)| frame.is_ok());
            let arrival = self.in_flight.front().map(|(arrival, _)| *arrival);
            let delivery = async {
                // A timer rounds up to the next millisecond, even for a time in the past.
                if let Some(arrival) = arrival.filter(|arrival| *arrival > Instant::now()) {
                    tokio::time::sleep_until(arrival).await;
                }
                emulator.wait_for_inbound_path(peer).await;
            };
            tokio::select! {
                biased;
                frame = self.reader.read_frame(), if can_read => {
                    self.in_flight_bytes += get_size(&frame);
                    self.in_flight.push_back((Instant::now() + emulator.get_one_way_delay(peer), frame));
                }
                () = delivery, if arrival.is_some() => {
                    if let Some((_, frame)) = self.in_flight.pop_front() {
                        self.in_flight_bytes -= get_size(&frame);
                        return frame;
                    }
                }
            }
        }
    }
}
