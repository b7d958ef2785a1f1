//! Real TCP uploads, and the flood.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use flooddrop_core::frame::build_ethernet;
use flooddrop_core::{PacketHeader, Prefix, protocol};
use flooddrop_testbed::kernel::{SERVICE_ADDRESS, TestNetwork};
use flooddrop_xdp::testing::{FrameSocket, Namespace};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::edge_router::SOURCE_PREFIX;

const UPLOAD_PORT: u16 = 5201;
const CONNECTION_COUNT: usize = 8;
const SOCKET_TIMEOUT: Duration = Duration::from_secs(10);

/// Connections that fill the link, and end by themselves.
pub(crate) struct Uploads {
    received_bytes: Arc<AtomicU64>,
}

impl Uploads {
    pub(crate) fn start(network: &TestNetwork, internet: &Namespace, duration: Duration) -> Self {
        let bind_listener = |server: &Namespace| {
            let listener = server
                .run_inside(|| TcpListener::bind((SERVICE_ADDRESS, UPLOAD_PORT)))
                .unwrap();
            listener.set_nonblocking(true).unwrap();
            listener
        };
        let listeners: Vec<_> = network.servers.iter().map(bind_listener).collect();
        let (received_bytes, end_time) = (Arc::<AtomicU64>::default(), Instant::now() + duration);
        for _ in 0..CONNECTION_COUNT {
            let mut client = internet
                .run_inside(|| TcpStream::connect((SERVICE_ADDRESS, UPLOAD_PORT)))
                .unwrap();
            let mut accepted = None;
            crate::wait_until("a server has accepted", || {
                accepted = listeners.iter().find_map(|listener| listener.accept().ok());
                accepted.is_some()
            });
            let ((mut server, _), received_bytes) =
                (accepted.unwrap(), Arc::clone(&received_bytes));
            client.set_write_timeout(Some(SOCKET_TIMEOUT)).unwrap();
            server.set_read_timeout(Some(SOCKET_TIMEOUT)).unwrap();
            std::thread::spawn(move || {
                while Instant::now() < end_time && client.write_all(&[7; 16_384]).is_ok() {}
            });
            std::thread::spawn(move || {
                while let Ok(count @ 1..) = server.read(&mut [0; 16_384]) {
                    received_bytes.fetch_add(count as u64, Ordering::Relaxed);
                }
            });
        }
        Self { received_bytes }
    }

    /// Returns the bits per second that the servers read while `task` runs.
    pub(crate) fn measure_goodput(&self, task: impl FnOnce()) -> f64 {
        let (start_time, start_bytes) =
            (Instant::now(), self.received_bytes.load(Ordering::Relaxed));
        task();
        let byte_count = self.received_bytes.load(Ordering::Relaxed) - start_bytes;
        8.0 * byte_count as f64 / start_time.elapsed().as_secs_f64()
    }
}

/// Sends large DNS replies that nobody asked for, at `rate_bps` for `duration`.
pub(crate) fn send_flood(internet: &Namespace, rate_bps: u64, duration: Duration) {
    // On a busy machine, a sender of normal priority sends bursts, and the link is idle between them.
    rustix::process::setpriority_process(Some(rustix::thread::gettid()), -20).unwrap();
    let socket = FrameSocket::open(internet, "edge").unwrap();
    let (sources, mut random) = (
        SOURCE_PREFIX.parse::<Prefix>().unwrap(),
        SmallRng::seed_from_u64(1),
    );
    let (start_time, mut sent_bits) = (Instant::now(), 0);
    while let elapsed = start_time.elapsed()
        && elapsed < duration
    {
        let mut frames = Vec::new();
        while (sent_bits as f64) < rate_bps as f64 * elapsed.as_secs_f64() {
            let mut header = PacketHeader::new(SERVICE_ADDRESS.into(), protocol::UDP);
            header.src_addr = sources.bits() | random.random::<u128>() & !sources.mask();
            (header.src_port, header.dst_port) = (53, random.random_range(1024..=u16::MAX));
            (header.length, header.ttl) =
                (random.random_range(1200..1400), random.random_range(45..60));
            header.payload_prefix = random.random::<u32>() << 16 | 0x8180;
            header.normalize();
            let mut frame = Vec::new();
            let length = build_ethernet(&header, &mut frame);
            frame.resize(length, 0);
            frames.push(frame);
            sent_bits += 8 * length;
        }
        socket.send_frames(&frames).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
}
