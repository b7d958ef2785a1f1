//! A server and a client, each in its own namespace.

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use flooddrop_xdp::XdpConfig;
use flooddrop_xdp::testing::Namespace;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(20);
pub(crate) const SERVER_ADDRESSES: [&str; 2] = ["192.0.2.1", "2001:db8::1"];

pub(crate) struct Network {
    pub(crate) server: Namespace,
    pub(crate) client: Namespace,
    /// On ports 1 to 3. They stay bound, because another test's child process can briefly keep a closed socket alive.
    pub(crate) receivers: [UdpSocket; 3],
}

impl Network {
    /// Creates the network, and moves the test's thread to the server.
    pub(crate) fn create() -> Self {
        Self::create_on("eth0")
    }

    /// Like [`Self::create`], with the addresses on `interface`, which is `eth0` or else a VLAN on it.
    pub(crate) fn create_on(interface: &str) -> Self {
        let [server, client] = [(); 2].map(|()| Namespace::create().unwrap());
        server.connect_to("eth0", &client, "eth0").unwrap();
        for (namespace, own, peer) in [(&server, 1, 2), (&client, 2, 1)] {
            if interface != "eth0" {
                let command = format!("ip link add {interface} link eth0 up type vlan id 7");
                namespace.run_command(&command).unwrap();
            }
            let commands = format!(
                "ip address add 192.0.2.{own}/24 dev {interface}
                 ip address add 2001:db8::{own}/64 dev {interface} nodad
                 ip neighbor add 192.0.2.{peer} lladdr 02:00:00:00:00:0{peer} dev {interface}
                 ip neighbor add 2001:db8::{peer} lladdr 02:00:00:00:00:0{peer} dev {interface}"
            );
            namespace.run_commands(&commands).unwrap();
        }
        server.enter().unwrap();
        Self {
            server,
            client,
            receivers: [1, 2, 3].map(|port| bind_udp(SERVER_ADDRESSES[0], port)),
        }
    }

    /// Makes the client use a second address of each family.
    pub(crate) fn add_client_addresses(&self) {
        let commands = "ip address add 192.0.2.3/24 dev eth0
                        ip route replace 192.0.2.1 dev eth0 src 192.0.2.3
                        ip address add 2001:db8::3/64 dev eth0 nodad
                        ip route replace 2001:db8::1 dev eth0 src 2001:db8::3";
        self.client.run_commands(commands).unwrap();
        let commands =
            "ip route add 192.0.2.3 via 192.0.2.2\nip route add 2001:db8::3 via 2001:db8::2";
        self.server.run_commands(commands).unwrap();
    }

    /// Returns whether the server has an XDP program.
    pub(crate) fn has_program(&self) -> bool {
        let description = self.server.run_command("ip link show eth0");
        description.unwrap().contains("xdp")
    }

    /// Returns a client's socket that is connected to `server`.
    pub(crate) fn connect_udp(&self, server: SocketAddr) -> UdpSocket {
        let socket = self
            .client
            .run_inside(|| bind_udp(if server.is_ipv4() { "0.0.0.0" } else { "::" }, 0));
        socket.connect(server).unwrap();
        socket
    }

    /// Returns whether a datagram reaches `port` of the server. No rule may match a TTL of 1.
    pub(crate) fn is_delivered(&self, port: u16) -> bool {
        let receiver = &self.receivers[usize::from(port) - 1];
        let sender = self.connect_udp(receiver.local_addr().unwrap());
        // Datagrams keep their order only if one processor sends both.
        self.client.run_inside(|| {
            pin_thread();
            sender.send(b"probe").unwrap();
            sender.set_ttl(1).unwrap();
            sender.send(b"end").unwrap();
        });
        let lengths = std::iter::repeat_with(|| receiver.recv(&mut [0; 8]).unwrap());
        lengths.take_while(|length| *length != b"end".len()).count() == 1
    }
}

/// Keeps the calling thread on its current processor.
pub(crate) fn pin_thread() {
    let mut processors = CpuSet::new();
    processors.set(sched_getcpu());
    sched_setaffinity(None, &processors).unwrap();
}

pub(crate) fn build_server_config() -> XdpConfig {
    XdpConfig {
        interfaces: vec!["eth0".to_owned()],
        ..crate::build_config()
    }
}

pub(crate) fn bind_udp(address: &str, port: u16) -> UdpSocket {
    let socket = UdpSocket::bind((address, port)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

#[track_caller]
pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(
            start.elapsed() < TIMEOUT,
            "the condition was not met within {TIMEOUT:?}"
        );
        thread::sleep(Duration::from_millis(1));
    }
}
