//! `join`: enrolls this host with an invitation, and writes its files.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use flooddrop_client::{Output, run_with_spinner, send_application};
use flooddrop_config::{
    AGENT_API_PORT, AGENT_PEER_PORT, AgentConfig, Credentials, HostKey, parse_toml, read_text_file,
    write_enrolled_agent, write_file_durably,
};
use flooddrop_enrollment::{
    HostConfiguration, InvitationToken, IssuedCertificate, LeaderClient, Request,
};
use flooddrop_log::Application;
use flooddrop_net::Network;
use serde_json::json;

const CONFIG_FILE: &str = "agent.toml";
/// Lets a second run repeat the same application, which the invitation still accepts.
const PENDING_KEY_FILE: &str = "pending-key.pem";

#[derive(Debug, clap::Args)]
pub(crate) struct JoinCommand {
    /// The API of any agent of the fleet
    url: String,
    /// Where to write this host's configuration, keys and install script
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The file with the token that `flooddrop host invite` printed
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The address at which other nodes reach this host [default: the one that routes to URL]
    #[arg(long, value_name = "IP")]
    address: Option<IpAddr>,
    /// This host's name in the fleet [default: SITE-ADDRESS]
    #[arg(long)]
    name: Option<String>,
    /// The port for other nodes
    #[arg(long, value_name = "PORT", default_value_t = NonZeroU16::new(AGENT_PEER_PORT).unwrap())]
    peer_port: NonZeroU16,
    /// The port of the API
    #[arg(long, value_name = "PORT", default_value_t = NonZeroU16::new(AGENT_API_PORT).unwrap())]
    api_port: NonZeroU16,
    /// Filter on this interface, in place of the site's `interfaces`. Can be repeated
    #[arg(long = "interface", value_name = "NAME")]
    interfaces: Vec<String>,
}

impl JoinCommand {
    pub(crate) fn execute(self, output: Output) -> Result<()> {
        let directory = std::path::absolute(&self.output)?;
        let config_file = directory.join(CONFIG_FILE);
        let config = run_with_spinner("Joining", || self.enroll_host(&directory, &config_file))?;
        let (node, site) = (&config.node, &config.site_name);
        let result = json!({"name": node.name, "site": site, "server": node.identity.server, "address": node.peer_address.ip(), "api_url": node.get_api_url(), "config_file": config_file});
        output.print_result(&result, |_| {
            let directory = self.output.display();
            format!(
                "Joined site {site} as {}, at {}.\nRun {directory}/install as root, or `flooddrop agent --config {directory}/{CONFIG_FILE}`.",
                node.name, node.peer_address
            )
        })
    }

    fn enroll_host(&self, directory: &Path, config_file: &Path) -> Result<AgentConfig> {
        ensure!(
            !config_file.exists(),
            "{} exists, so this host has joined already; to join again, revoke it and use an empty --output",
            config_file.display()
        );
        let token: InvitationToken = (read_text_file(&self.token_file)?.trim().parse())
            .with_context(|| self.token_file.display().to_string())?;
        flooddrop_config::check_interfaces(&self.interfaces).map_err(anyhow::Error::msg)?;
        let address = SocketAddr::new(self.choose_address()?, self.peer_port.get());
        let key_file = directory.join(PENDING_KEY_FILE);
        let key = open_key(&key_file)?;
        let application = Application {
            name: self.name.clone(),
            address,
            public_key: key.get_public_key().into(),
        };
        let application = json!(application.sign(token.as_str()));
        let reply = send_application(&self.url, token.authority_pem(), &application)
            .context("cannot join the fleet of the invitation")?;
        let configuration = fetch_configuration(&token, &key, address, serde_json::from_value(reply)?)
            .context("this host is enrolled, but has no keys from the replicas yet; run the same command again")?;
        let mut settings: flooddrop_config::AgentSettings =
            parse_toml(config_file, &configuration.settings)?;
        if !self.interfaces.is_empty() {
            settings.interfaces.clone_from(&self.interfaces);
        }
        let config = (configuration.host).build_config(settings, self.api_port.get(), directory);
        let mut credentials = configuration.credentials;
        credentials.private_key_pem = key.format_pem();
        write_enrolled_agent(&config, &credentials, config_file)?;
        fs::remove_file(&key_file)?;
        Ok(config)
    }

    /// Fails before the invitation is used if the address is not this host's.
    fn choose_address(&self) -> Result<IpAddr> {
        if let Some(address) = self.address {
            UdpSocket::bind((address, 0))
                .with_context(|| format!("--address {address} is no address of this host"))?;
            return Ok(address.to_canonical());
        }
        let find_source = || {
            let uri: http::Uri = self.url.parse()?;
            let host = uri
                .host()
                .context("it has no host")?
                .trim_matches(['[', ']']);
            let destination = (host, AGENT_API_PORT).to_socket_addrs()?.next();
            let destination = destination.context("its host has no address")?;
            let socket = UdpSocket::bind(match destination {
                SocketAddr::V4(_) => (IpAddr::from(Ipv4Addr::UNSPECIFIED), 0),
                SocketAddr::V6(_) => (IpAddr::from(Ipv6Addr::UNSPECIFIED), 0),
            })?;
            // This only selects a route, and sends nothing.
            socket.connect(destination)?;
            anyhow::Ok(socket.local_addr()?.ip())
        };
        find_source().with_context(|| format!("cannot find a route to the URL {:?}", self.url))
    }
}

fn open_key(path: &Path) -> Result<HostKey> {
    if path.exists() {
        return HostKey::parse_pem(&read_text_file(path)?)
            .with_context(|| path.display().to_string());
    }
    let key = HostKey::generate()?;
    write_file_durably(path, key.format_pem().as_bytes(), 0o600)?;
    Ok(key)
}

/// Asks the leader directly, so that the agent which relayed the application sees no key.
fn fetch_configuration(
    token: &InvitationToken,
    key: &HostKey,
    address: SocketAddr,
    issued: IssuedCertificate,
) -> Result<HostConfiguration> {
    let authority_pem = token.authority_pem().to_owned();
    let credentials = Credentials::from_certificate(authority_pem, issued.certificate_pem, key);
    let network = Network::from_identity(issued.identity, address.ip(), None, &credentials)?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let leader = LeaderClient::new(network);
    Ok(runtime.block_on(leader.send_request(&issued.replicas, &Request::Configure))?)
}
