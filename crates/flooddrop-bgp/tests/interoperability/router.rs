//! A routing daemon with its configuration from `deploy/bgp`, in a network namespace.

use std::net::{IpAddr, SocketAddr};
use std::process::{Child, Command};

use flooddrop_bgp::{Md5Key, PeerConfig, Speaker};
use flooddrop_xdp::testing::Namespace;
use tempfile::TempDir;

/// The key in `deploy/bgp`.
const MD5_KEY: &str = "change-this-key";
const ROUTER_ASN: u32 = 65_000;
pub(crate) const EXTERNAL_ASN: u32 = 4_200_000_001;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Daemon {
    Bird,
    GoBgp,
    Frr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Peering {
    /// The configuration as it is.
    InternalOverIpv4,
    /// With the servers' AS number and subnet replaced.
    ExternalOverIpv6,
}

/// The router, and the site that is joined to it by a veth pair.
pub(crate) struct Router {
    pub(crate) daemon: Daemon,
    pub(crate) peering: Peering,
    pub(crate) namespace: Namespace,
    pub(crate) site: Namespace,
    directory: TempDir,
    process: Option<Child>,
}

impl Router {
    pub(crate) fn start(daemon: Daemon, peering: Peering) -> Self {
        let (namespace, site) = (Namespace::create().unwrap(), Namespace::create().unwrap());
        site.connect_to("router", &namespace, "site").unwrap();
        for (namespace, interface, hosts) in
            [(&namespace, "site", 254..=254), (&site, "router", 1..=4)]
        {
            for host in hosts {
                let commands = format!(
                    "ip address add 10.0.0.{host}/24 dev {interface}
                     ip address add fd00::{host}/64 dev {interface} nodad"
                );
                namespace.run_commands(&commands).unwrap();
            }
        }
        let directory = TempDir::new().unwrap();
        let mut router = Self {
            daemon,
            peering,
            namespace,
            site,
            directory,
            process: None,
        };
        router.restart_daemon();
        router
    }

    fn build_configuration(&self) -> String {
        let (configuration, asn_prefix) = match self.daemon {
            Daemon::Bird => (include_str!("../../../../deploy/bgp/bird.conf"), "/24 as "),
            Daemon::GoBgp => (
                include_str!("../../../../deploy/bgp/gobgpd.toml"),
                "peer-as = ",
            ),
            Daemon::Frr => (
                include_str!("../../../../deploy/bgp/frr.conf"),
                "remote-as ",
            ),
        };
        match self.peering {
            Peering::InternalOverIpv4 => configuration.to_owned(),
            Peering::ExternalOverIpv6 => configuration
                .replace(
                    &format!("{asn_prefix}{ROUTER_ASN}"),
                    &format!("{asn_prefix}{EXTERNAL_ASN}"),
                )
                .replace("10.0.0.0/24", "fd00::/64")
                .replace("address = \"10.0.0.", "address = \"fd00::")
                .replace("local 10.0.0.254", "local fd00::254"),
        }
    }

    /// Kills the daemon if it runs, and starts it.
    pub(crate) fn restart_daemon(&mut self) {
        self.kill_daemon();
        let directory = self.directory.path().display();
        std::fs::write(format!("{directory}/config"), self.build_configuration()).unwrap();
        let command_line = match self.daemon {
            Daemon::Bird => format!("/usr/sbin/bird -f -c config -s {directory}/socket"),
            Daemon::GoBgp => {
                "gobgpd -t toml -f config --api-hosts 127.0.0.1:50051 --pprof-disable".into()
            }
            Daemon::Frr => format!(
                "/usr/lib/frr/bgpd --no_zebra --skip_runas -P 0 -f {directory}/config \
                 -i {directory}/pid --vty_socket {directory} --log stdout"
            ),
        };
        let log = std::fs::File::create(format!("{directory}/log")).unwrap();
        let process = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "nsenter"])
            .arg(format!("--net={}", self.namespace.get_path()))
            .args(command_line.split_whitespace())
            .current_dir(&self.directory)
            .stderr(log.try_clone().unwrap())
            .stdout(log)
            .spawn();
        self.process = Some(process.expect("cannot run setpriv, from util-linux"));
    }

    fn kill_daemon(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns the output of `command` in the daemon's own client.
    pub(crate) fn run_query(&self, command: &str) -> String {
        let directory = self.directory.path().display();
        let (program, options) = match self.daemon {
            Daemon::Bird => ("/usr/sbin/birdc", format!("-s {directory}/socket")),
            Daemon::GoBgp => ("gobgp", command.to_owned()),
            Daemon::Frr => ("vtysh", format!("--vty_socket {directory} -d bgpd -c")),
        };
        let mut client = Command::new(program);
        client
            .args(options.split_whitespace())
            .args((self.daemon != Daemon::GoBgp).then_some(command));
        String::from_utf8(
            self.namespace
                .run_inside(|| client.output())
                .unwrap()
                .stdout,
        )
        .unwrap()
    }

    /// Returns the address of the server, or the router, with the number `host`.
    pub(crate) fn get_address(&self, host: u8) -> IpAddr {
        let text = match self.peering {
            Peering::InternalOverIpv4 => format!("10.0.0.{host}"),
            Peering::ExternalOverIpv6 => format!("fd00::{host}"),
        };
        text.parse().unwrap()
    }

    /// Starts a speaker on the server `host`, from 1 to 4, with a lease that outlasts the test.
    pub(crate) fn start_speaker(&self, host: u8, edit: impl FnOnce(&mut PeerConfig)) -> Speaker {
        let mut peer = PeerConfig::new(SocketAddr::new(self.get_address(254), 179), ROUTER_ASN);
        peer.source_address = Some(self.get_address(host));
        peer.md5_key = Some(Md5Key::new(MD5_KEY).unwrap());
        if self.peering == Peering::ExternalOverIpv6 {
            peer.local_asn = EXTERNAL_ASN;
        }
        edit(&mut peer);
        let speaker = self.site.run_inside(|| Speaker::start(vec![peer])).unwrap();
        speaker.renew_lease(std::time::Duration::from_mins(10));
        speaker
    }
}

impl Drop for Router {
    fn drop(&mut self) {
        self.kill_daemon();
        if std::thread::panicking() {
            let log = std::fs::read_to_string(self.directory.path().join("log"));
            eprintln!("The log of {:?}:\n{}", self.daemon, log.unwrap_or_default());
        }
    }
}
