//! The leader's side of the Enrollment service: it issues a certificate or keys only after the log
//! has committed the request, so a deposed leader issues nothing to a revoked host.

use std::fmt::Display;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_config::{Credentials, EnrolledHost, Issuer, check_public_key, select_seeds};
use flooddrop_core::{Endpoint, PeerIdentity, Role};
use flooddrop_enrollment::{
    Answer, HostConfiguration, IssuedCertificate, KeyProgress, KeyRequest, MAX_PENDING_NAMES,
    Request,
};
use flooddrop_log::{
    DirectoryOperation, Host, KeyReport, LogServer, Operation, Refusal, RefusalKind,
    SignedApplication,
};
use flooddrop_net::{Connection, KeyGenerations, PeerCertificate};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::context::ReplicaContext;
use crate::files::ReplicaFiles;
use crate::recovery::Lifecycle;
use crate::service::ServiceHandle;

const FRAME_TIMEOUT: Duration = Duration::from_secs(10);

/// Answers the one request of `connection`.
pub(crate) async fn serve_enrollment(
    mut connection: Connection,
    lifecycle: Lifecycle,
) -> anyhow::Result<()> {
    let frame = timeout(FRAME_TIMEOUT, connection.receiver.receive()).await??;
    let (request, state) = (serde_json::from_slice(&frame)?, lifecycle.state());
    let answer = match state.get_member() {
        Ok(member) if member.is_ready() && member.metrics().state.is_leader() => {
            let session = Session {
                context: lifecycle.context(),
                service: member.service(),
                files: lifecycle.context().get_files(),
                peer: connection.peer,
                certificate: *connection.peer_certificate.take().unwrap_or_default(),
            };
            Answer::Done(session.answer_request(request).await)
        }
        _ => Answer::NotLeader,
    };
    let frame = serde_json::to_vec(&answer)?;
    Ok(timeout(FRAME_TIMEOUT, connection.sender.send(&frame)).await??)
}

fn build_failure(error: impl Display) -> Refusal {
    RefusalKind::Unavailable.with_message(error.to_string())
}

fn hash_key(public_key: &[u8]) -> [u8; 32] {
    blake3::hash(public_key).into()
}

struct Session<'a> {
    context: &'a ReplicaContext,
    service: &'a ServiceHandle,
    files: Arc<ReplicaFiles>,
    peer: PeerIdentity,
    certificate: PeerCertificate,
}

impl Session<'_> {
    async fn answer_request(&self, request: Request) -> Result<Value, Refusal> {
        let server = self.peer.server;
        let is_revoked = self.read_log(move |log| log.state().revoked_servers().contains(&server));
        let refuse =
            |cause| RefusalKind::Unauthorized.with_message(format!("server {server} {cause}"));
        if is_revoked.await? {
            self.context.count_refusal();
            return Err(refuse("is revoked"));
        }
        Ok(match request {
            Request::RenewKeys(request) => json!(self.renew_keys(request).await?),
            _ if self.certificate.retired_generation.is_some() => {
                return Err(refuse("has a retired certificate"));
            }
            Request::Enroll(application) => json!(self.enroll_host(application).await?),
            Request::Configure => json!(self.configure_host().await?),
            Request::GetKeyProgress => json!(self.measure_key_progress().await?),
        })
    }

    async fn read_log<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LogServer) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let job = self.service.run_job(|server, _| read(server));
        job.await.map_err(build_failure)
    }

    async fn save_operation(&self, operation: DirectoryOperation) -> Result<(), Refusal> {
        let operation = Operation::Directory(operation.into());
        let reply = (self.service).save_operation(self.context, operation, "the host asked for it");
        reply.await.map(drop)
    }

    fn get_issuer(&self) -> Result<&Issuer, Refusal> {
        self.files.issuer.as_ref().ok_or_else(|| {
            RefusalKind::PreconditionFailed.with_message(format!(
                "the leader {} has no issuer.toml; run `flooddrop init` again, and install the replicas",
                self.context.config.node.name
            ))
        })
    }

    fn get_key_step(&self) -> u32 {
        self.files.inventory.directory.keys.step
    }

    /// Returns the directory's entry of the agent `identity`.
    async fn describe_host(&self, identity: PeerIdentity) -> Result<EnrolledHost, Refusal> {
        let (fleet_id, settings) = (
            self.context.config.node.fleet_id,
            &self.get_issuer()?.settings,
        );
        let remote_api = settings.remote_api;
        let description = self.read_log(move |log| {
            let state = log.state();
            let build_endpoint = |host: Host| Endpoint {
                identity: PeerIdentity {
                    server: host.server,
                    ..identity
                },
                address: host.address,
            };
            let host = state
                .directory()?
                .get_host(identity.site, identity.server)?;
            Some(EnrolledHost {
                name: host.name.to_owned(),
                site_name: state.directory()?.get_site(identity.site)?.name.to_string(),
                fleet_id,
                endpoint: build_endpoint(host),
                replicas: state.replicas().to_vec(),
                seeds: select_seeds(state.iter_site_members(identity.site)?.map(build_endpoint)),
                remote_api,
            })
        });
        description.await?.ok_or_else(|| {
            RefusalKind::NotFound.with_message(format!("{identity} is not in the directory"))
        })
    }

    fn issue_certificate(&self, host: &EnrolledHost, public_key: &[u8]) -> Result<String, Refusal> {
        let Endpoint { identity, address } = host.endpoint;
        (self.get_issuer()?)
            .issue_certificate(identity, &host.name, address.ip(), public_key)
            .map_err(build_failure)
    }

    async fn enroll_host(&self, signed: SignedApplication) -> Result<IssuedCertificate, Refusal> {
        let public_key = signed.application.public_key.clone();
        check_public_key(&public_key).map_err(|cause| RefusalKind::Invalid.with_message(cause))?;
        self.get_issuer()?;
        let find_enrollment = || {
            let signed = signed.clone();
            self.read_log(move |log| log.find_enrollment(&signed))
        };
        // Anybody can send an application, so one without an invitation gets no consensus entry.
        find_enrollment().await??;
        (self.save_operation(DirectoryOperation::Enroll(signed.clone()))).await?;
        let identity = find_enrollment().await??;
        let identity = identity.ok_or_else(|| build_failure("the enrollment was not saved"))?;
        let host = self.describe_host(identity).await?;
        Ok(IssuedCertificate {
            identity,
            certificate_pem: self.issue_certificate(&host, &public_key)?,
            replicas: host.replicas,
        })
    }

    /// Refuses a request for keys that does not come from the host's `address`. Nothing else tells a
    /// host of the inventory from the holder of `authority.json`, which has that host's private key.
    fn check_source(&self, address: IpAddr, has_current_keys: bool) -> Result<(), Refusal> {
        let (server, address) = (self.peer.server, address.to_canonical());
        let source = self.certificate.source_address.map(|it| it.to_canonical());
        let source = source.ok_or_else(|| build_failure("the connection has closed"))?;
        // A host of the other family cannot connect from its address. Only an enrolled one has its
        // recorded key. A listed one gets no keys, and only confirms those from `init`.
        let is_exempt = source.is_ipv4() != address.is_ipv4()
            && (Host::has_enrolled_number(server) || has_current_keys);
        if source == address || is_exempt {
            return Ok(());
        }
        let message = format!(
            "server {server} has the address {address}, but the request came from {source}"
        );
        tracing::warn!("refused a request for keys: {message}");
        self.context.count_refusal();
        Err(RefusalKind::Unauthorized.with_message(message))
    }

    /// Commits what the peer has shown, and returns its credentials without a certificate.
    async fn record_keys(
        &self,
        step: u32,
        next_key: Option<&[u8]>,
    ) -> Result<Credentials, Refusal> {
        let (issuer, certificate) = (self.get_issuer()?, &self.certificate);
        let report = KeyReport {
            identity: self.peer,
            step: step.min(self.get_key_step()),
            replacing_step: (certificate.retired_generation)
                .map(KeyGenerations::get_replacing_step),
            key_hash: certificate.issued_public_key.as_deref().map(hash_key),
            next_key_hash: next_key.map(hash_key),
        };
        (self.save_operation(DirectoryOperation::RecordKeys(report))).await?;
        let credentials = issuer.build_agent_credentials(&self.files.credentials, self.peer);
        credentials.ok_or_else(|| build_failure("this replica has no stream_signing_key"))
    }

    async fn configure_host(&self) -> Result<HostConfiguration, Refusal> {
        let public_key = self.certificate.issued_public_key.as_ref().ok_or_else(|| {
            RefusalKind::Invalid
                .with_message(format!("{} has its files from the inventory", self.peer))
        })?;
        let host = self.describe_host(self.peer).await?;
        self.check_source(host.endpoint.address.ip(), false)?;
        let mut credentials = self.record_keys(0, None).await?;
        let settings = &self.get_issuer()?.settings;
        // The replicas may have taken a step since they issued the first certificate.
        credentials.certificate_pem = self.issue_certificate(&host, public_key)?;
        let settings = settings
            .sites
            .get(&host.site_name)
            .unwrap_or(&settings.agent);
        Ok(HostConfiguration {
            settings: toml::to_string(settings).map_err(build_failure)?,
            host,
            credentials,
        })
    }

    async fn renew_keys(&self, request: KeyRequest) -> Result<Option<Credentials>, Refusal> {
        let (identity, step, next_key) = (self.peer, request.step, &request.next_public_key);
        check_public_key(next_key).map_err(|cause| RefusalKind::Invalid.with_message(cause))?;
        let log_step = self.read_log(|log| log.state().directory().map(|it| it.keys.step));
        // Otherwise the agent would take the old keys for the current ones, and not ask again.
        if log_step.await? > Some(self.get_key_step()) {
            return Err(build_failure(format!(
                "the leader {} lacks the files of the last rotation step",
                self.context.config.node.name
            )));
        }
        // During a rotation, the intermediate that it replaces could name any new host.
        if self.certificate.retired_generation.is_none()
            && !self.files.inventory.directory.keys.is_rotating()
            && self.certificate.issued_public_key.is_some()
            && matches!(self.describe_host(identity).await, Err(it) if it.kind == RefusalKind::NotFound)
        {
            let restoration = DirectoryOperation::RestoreHost {
                identity,
                site_name: request.site_name.into(),
                name: request.name,
                address: request.address,
            };
            self.save_operation(restoration).await?;
        }
        let [own_generation, generation] =
            [self.get_key_step(), step].map(KeyGenerations::get_generation);
        let next_key = (generation < own_generation).then_some(&next_key[..]);
        let host = self.describe_host(identity).await?;
        let has_current_keys = step >= self.get_key_step();
        self.check_source(host.endpoint.address.ip(), has_current_keys)?;
        let mut credentials = self.record_keys(step, next_key).await?;
        if let Some(public_key) = next_key {
            credentials.certificate_pem = self.issue_certificate(&host, public_key)?;
        }
        Ok((!has_current_keys).then_some(credentials))
    }

    async fn measure_key_progress(&self) -> Result<KeyProgress, Refusal> {
        let copy = self.read_log(|log| Some((log.state().copy_roster()?, log.host_keys().clone())));
        let (roster, host_keys) = copy.await?.ok_or_else(|| {
            RefusalKind::PreconditionFailed
                .with_message("the log has no directory; run `flooddrop upgrade finish`")
        })?;
        let step = roster.directory.keys.step.max(self.get_key_step());
        let measurement = tokio::task::spawn_blocking(move || {
            let hosts = roster.directory.iter_hosts().map(|(_, host)| host);
            let mut agents: Vec<_> = hosts
                .filter(|it| it.role == Role::Agent && !roster.revoked_servers.contains(&it.server))
                .collect();
            let agent_count = agents.len();
            agents.retain(|agent| host_keys.get_step(agent.server) < step);
            let names = agents.iter().take(MAX_PENDING_NAMES);
            KeyProgress {
                step,
                agent_count,
                pending_count: agents.len(),
                pending_hosts: names.map(|agent| agent.name.to_owned()).collect(),
            }
        });
        measurement.await.map_err(build_failure)
    }
}
