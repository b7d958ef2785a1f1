//! The UDP socket below QUIC. It repeats what it sends, and is handed what it receives.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::mpsc;

use crate::Repeater;

/// At 85% loss, 0.5% of the datagrams lose all their copies. QUIC retransmits those.
const COPY_COUNT: u8 = 32;
/// A Retry packet answers an address that may be spoofed. It has a tenth of the request's bytes, so
/// these stay within the factor of 3 that RFC 9000, section 8, allows.
const RETRY_COPY_COUNT: u8 = 16;
/// The bits of a Retry packet's first byte that give its type.
const RETRY_TYPE_BITS: u8 = 0xf0;
/// A QUIC packet has this bit in its first byte, and a site datagram does not.
const FIXED_BIT: u8 = 0x40;
/// Longer than a connection can be silent.
const PEER_LIFETIME: Duration = Duration::from_secs(20);
const MAX_QUEUED_DATAGRAMS: usize = 4096;
/// No node sends more, since path MTU discovery is off.
const MAX_DATAGRAM_BYTES: usize = 1200;

type Datagram = (Bytes, SocketAddr);

/// Takes the QUIC packets from a UDP socket that another protocol may use too.
#[derive(Clone, Debug)]
pub struct QuicInput(mpsc::Sender<Datagram>);

impl QuicInput {
    /// Queues `datagram` for QUIC, unless it is no QUIC packet. Returns whether it is one.
    pub fn offer_datagram(&self, datagram: &[u8], source: SocketAddr) -> bool {
        let is_quic = datagram.first().is_some_and(|byte| byte & FIXED_BIT != 0)
            && datagram.len() <= MAX_DATAGRAM_BYTES;
        if is_quic && let Ok(permit) = self.0.try_reserve() {
            permit.send((Bytes::copy_from_slice(datagram), source));
        }
        is_quic
    }
}

fn send_datagram(socket: &Weak<UdpSocket>, payload: &[u8], destination: SocketAddr) {
    drop(
        socket
            .upgrade()
            .map(|socket| socket.send_to(payload, destination)),
    );
}

#[derive(Debug)]
pub(super) struct RepeatingSocket {
    /// The listener owns it, so that the port closes with that.
    socket: Weak<UdpSocket>,
    repeater: Repeater<Datagram>,
    received: Mutex<mpsc::Receiver<Datagram>>,
    /// The addresses that were dialed or have answered a Retry packet, and the last use of each.
    peers: Mutex<HashMap<SocketAddr, Instant>>,
}

impl RepeatingSocket {
    /// `socket` must not block.
    pub(super) fn new(socket: Weak<UdpSocket>) -> (Arc<Self>, QuicInput) {
        let (sender, received) = mpsc::channel(MAX_QUEUED_DATAGRAMS);
        let copy_socket = Weak::clone(&socket);
        let repeater = Repeater::new(move |copies: &[Datagram]| {
            for (payload, destination) in copies {
                send_datagram(&copy_socket, payload, *destination);
            }
        });
        let socket = Self {
            socket,
            repeater,
            received: received.into(),
            peers: Mutex::default(),
        };
        (socket.into(), QuicInput(sender))
    }

    /// Repeats the datagrams to `address` from now on.
    pub(super) fn add_peer(&self, address: SocketAddr) {
        let mut peers = self.peers.lock();
        if peers.len() == peers.capacity() {
            peers.retain(|_, time| time.elapsed() < PEER_LIFETIME);
        }
        peers.insert(address, Instant::now());
    }

    fn choose_copy_count(&self, transmit: &Transmit) -> u8 {
        match self.peers.lock().get_mut(&transmit.destination) {
            Some(time) if time.elapsed() < PEER_LIFETIME => {
                *time = Instant::now();
                COPY_COUNT
            }
            _ if transmit.contents.first() >= Some(&RETRY_TYPE_BITS) => RETRY_COPY_COUNT,
            _ => 1,
        }
    }
}

/// A datagram that the socket does not accept counts as lost, so no sender ever waits.
#[derive(Debug)]
struct AlwaysWritable;

impl UdpPoller for AlwaysWritable {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for RepeatingSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(AlwaysWritable)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        send_datagram(&self.socket, transmit.contents, transmit.destination);
        let datagram = (
            Bytes::copy_from_slice(transmit.contents),
            transmit.destination,
        );
        (self.repeater).repeat_datagram(datagram, self.choose_copy_count(transmit) - 1);
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let Some((payload, source)) = ready!(self.received.lock().poll_recv(context)) else {
            // The socket's reader has ended, as it does when its node stops.
            return Poll::Pending;
        };
        buffers[0][..payload.len()].copy_from_slice(&payload);
        metadata[0] = RecvMeta::default();
        (metadata[0].addr, metadata[0].len, metadata[0].stride) =
            (source, payload.len(), payload.len());
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        (self.socket.upgrade().ok_or(io::ErrorKind::NotConnected)?).local_addr()
    }
}
