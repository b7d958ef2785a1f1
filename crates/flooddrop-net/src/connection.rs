//! Frames over one TLS stream: a big-endian `u32` length, then that many bytes.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use flooddrop_core::{MAX_FRAME_BYTES, PeerIdentity};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::Instant;

use crate::{Network, Service};

type Stream = tokio_rustls::TlsStream<tokio::net::TcpStream>;

const LENGTH_BYTES: usize = size_of::<u32>();
const MIN_READ_BYTES: usize = 4096;
/// The payload of one TLS record. Smaller frames are gathered up to it.
const MAX_GATHERED_BYTES: usize = 16 << 10;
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
            buffer: BytesMut::new(),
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
    stream: WriteHalf<Stream>,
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

    async fn write_gathered(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.gathered).await?;
        self.gathered.clear();
        Ok(())
    }
}

fn check_frame_length(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        let message = format!("a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(length)
}

struct FrameReader {
    stream: ReadHalf<Stream>,
    buffer: BytesMut,
    network: Network,
}

impl FrameReader {
    /// Cancel-safe. Each frame has its own allocation, so retaining one retains no other.
    async fn read_frame(&mut self) -> io::Result<Bytes> {
        self.fill_buffer(LENGTH_BYTES).await?;
        let length = check_frame_length((&self.buffer[..]).get_u32() as usize)
            .inspect_err(|_| self.network.count_refusal())?;
        let end = LENGTH_BYTES + length;
        self.fill_buffer(end).await?;
        if length > 16 * MIN_READ_BYTES {
            let remainder = BytesMut::from(&self.buffer[end..]);
            return Ok(std::mem::replace(&mut self.buffer, remainder)
                .freeze()
                .slice(LENGTH_BYTES..end));
        }
        let frame = Bytes::copy_from_slice(&self.buffer[LENGTH_BYTES..end]);
        self.buffer.advance(end);
        Ok(frame)
    }

    async fn fill_buffer(&mut self, length: usize) -> io::Result<()> {
        while self.buffer.len() < length {
            self.buffer
                .reserve((length - self.buffer.len()).max(MIN_READ_BYTES));
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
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
