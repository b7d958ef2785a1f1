//! Sends site datagrams, with one system call for all fragments to one recipient.

use std::io::IoSlice;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use flooddrop_net::Repeater;
use flooddrop_site::Transmit;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

/// Keeps one call within the 64 KiB of a UDP length field.
const MAX_SEGMENT_COUNT: usize = 40;

/// Sends the site's datagrams, and their further copies.
pub(super) struct SiteSender {
    socket: Arc<UdpSocket>,
    repeater: Repeater<Transmit>,
}

impl SiteSender {
    pub(super) fn new(socket: UdpSocket) -> Self {
        let socket = Arc::new(socket);
        // The repeater's thread must not keep the port open.
        let copy_socket = Arc::downgrade(&socket);
        let repeater = Repeater::new(move |copies| {
            if let Some(socket) = copy_socket.upgrade() {
                send_datagrams(&socket, copies);
            }
        });
        Self { socket, repeater }
    }

    /// Returns how many first copies of `transmits` the socket did not accept.
    pub(super) fn send_transmits(&self, transmits: Vec<Transmit>) -> usize {
        let error_count = send_datagrams(&self.socket, &transmits);
        for transmit in transmits {
            let extra_count = transmit.copy_count - 1;
            self.repeater.repeat_datagram(transmit, extra_count);
        }
        error_count
    }

    /// Sends one copy of `datagram` to each of `destinations`. One that fails counts as lost.
    pub(super) fn send_to_all(&self, datagram: &[u8], destinations: &[SocketAddr]) {
        for destination in destinations {
            drop(self.socket.send_to(datagram, destination));
        }
    }
}

/// Sends `transmits` in order, and returns how many of them `socket` did not accept. The exchange
/// tolerates loss, so a full socket buffer is not waited for.
fn send_datagrams(socket: &UdpSocket, mut transmits: &[Transmit]) -> usize {
    let mut error_count = 0;
    while !transmits.is_empty() {
        let segments;
        (segments, transmits) = transmits.split_at(count_segments(transmits));
        // The kernel refuses to segment if the path's MTU is smaller than a datagram.
        if segments.len() == 1 || send_segments(socket, segments).is_err() {
            for transmit in segments {
                let result = socket.send_to(&transmit.payload, transmit.destination);
                error_count += usize::from(result.is_err());
            }
        }
    }
    error_count
}

/// Returns how many leading `transmits` have one destination and one length. The last of them may
/// be shorter.
fn count_segments(transmits: &[Transmit]) -> usize {
    let first = &transmits[0];
    let followers = transmits.array_windows().take_while(|[previous, next]| {
        next.destination == first.destination
            && previous.payload.len() == first.payload.len()
            && next.payload.len() <= first.payload.len()
    });
    1 + followers.take(MAX_SEGMENT_COUNT - 1).count()
}

/// Uses UDP segmentation offload. Each of `segments` is still its own datagram on the wire.
fn send_segments(socket: &UdpSocket, segments: &[Transmit]) -> nix::Result<usize> {
    let payloads: Vec<_> = segments
        .iter()
        .map(|transmit| IoSlice::new(&transmit.payload))
        .collect();
    let segment_bytes = u16::try_from(payloads[0].len()).map_err(|_| nix::Error::EMSGSIZE)?;
    sendmsg(
        socket.as_raw_fd(),
        &payloads,
        &[ControlMessage::UdpGsoSegments(&segment_bytes)],
        MsgFlags::empty(),
        Some(&SockaddrStorage::from(segments[0].destination)),
    )
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn each_transmit_arrives_as_one_datagram_at_its_destination() {
        let [sender, receivers @ ..] = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let mut lengths = vec![(0_usize, 100); MAX_SEGMENT_COUNT + 2];
        lengths.extend([
            (0, 1400),
            (0, 1400),
            (0, 9),
            (0, 9),
            (1, 9),
            (1, 10),
            (0, 10),
        ]);
        let transmits: Vec<_> = (0..)
            .zip(&lengths)
            .map(|(byte, &(receiver_index, length))| Transmit {
                destination: receivers[receiver_index].local_addr().unwrap(),
                payload: vec![byte; length],
                copy_count: 1,
            })
            .collect();
        assert_eq!(send_datagrams(&sender, &transmits), 0);
        for (transmit, (receiver_index, _)) in transmits.iter().zip(lengths) {
            let (receiver, mut buffer) = (&receivers[receiver_index], [0; 4096]);
            receiver
                .set_read_timeout(Some(Duration::from_secs(10)))
                .unwrap();
            let length = receiver.recv(&mut buffer).unwrap();
            assert_eq!(buffer[..length], transmit.payload);
        }
    }
}
