//! The files that a replica reads again whenever they are replaced: its keys and the inventory.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use flooddrop_config::{Credentials, FleetDirectory, ISSUER_FILE, Issuer, NodeConfig};
use flooddrop_core::{RequestKey, StreamSigner};
use flooddrop_log::KeyState;
use flooddrop_net::host::{FileVersion, read_file_version};
use flooddrop_net::{Network, parse_certificates};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::context::ReplicaContext;
use crate::inventory::InventoryState;
use crate::service::ServiceHandle;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct ReplicaFiles {
    versions: [Option<FileVersion>; 3],
    pub(crate) credentials: Credentials,
    pub(crate) issuer: Option<Issuer>,
    pub(crate) signer: Arc<dyn StreamSigner>,
    pub(crate) inventory: InventoryState,
}

fn read_versions(node: &NodeConfig) -> [Option<FileVersion>; 3] {
    let issuer_file = node.credentials_file.with_file_name(ISSUER_FILE);
    [
        &node.credentials_file,
        &issuer_file,
        &node.get_directory_file(),
    ]
    .map(|it| read_file_version(it))
}

impl ReplicaFiles {
    pub(crate) fn load(node: &NodeConfig) -> anyhow::Result<Self> {
        let (versions, credentials) = (read_versions(node), node.load_credentials()?);
        let issuer_file = node.credentials_file.with_file_name(ISSUER_FILE);
        let (issuer, mut keys) = (Issuer::load_if_present(&issuer_file)?, KeyState::default());
        if let Some(issuer) = &issuer {
            ensure!(
                issuer.authority_pem == credentials.authority_pem,
                "{} and {} are from different steps of a key rotation; install both",
                issuer_file.display(),
                node.credentials_file.display()
            );
            keys.step = Network::new(node, &credentials)?
                .key_generations()
                .get_step();
            let certificates = parse_certificates(&issuer.certificates_pem.concat())
                .with_context(|| format!("{}: certificates_pem", issuer_file.display()))?;
            keys.issuer_certificates = certificates.into_iter().map(Into::into).collect();
        }
        Ok(Self {
            versions,
            issuer,
            signer: credentials.build_stream_signer().with_context(|| {
                format!(
                    "{} lacks stream_signing_key",
                    node.credentials_file.display()
                )
            })?,
            inventory: InventoryState::new(
                &FleetDirectory::load(&node.get_directory_file())?,
                keys,
            ),
            credentials,
        })
    }

    pub(crate) fn list_request_keys(&self) -> Vec<RequestKey> {
        let keys = self.credentials.request_keys.iter();
        keys.map(|key| RequestKey(key.0)).collect()
    }

    pub(crate) fn apply_to_network(&self, network: &Network) -> std::io::Result<()> {
        let older = self.issuer.as_ref().map(|it| &it.older_generations[..]);
        network.replace_credentials(&self.credentials, older.unwrap_or_default())
    }
}

/// Keeps `context.files` current. Files that are invalid, or are being replaced, change nothing.
pub(crate) async fn watch_files(context: Arc<ReplicaContext>) {
    let mut versions = context.get_files().versions;
    loop {
        sleep(CHECK_INTERVAL).await;
        let context = Arc::clone(&context);
        // A stalled disk must not block Raft's thread.
        let check = spawn_blocking(move || {
            let current = read_versions(&context.config.node);
            if current != versions
                && let Err(error) = reload_files(&context)
            {
                tracing::warn!("keeping the previous keys and inventory: {error:#}");
            }
            current
        });
        versions = check.await.unwrap_or(versions);
    }
}

fn reload_files(context: &ReplicaContext) -> anyhow::Result<()> {
    let files = ReplicaFiles::load(&context.config.node)?;
    files.apply_to_network(&context.network)?;
    context.files.send_replace(files.into());
    tracing::info!(keys = ?context.network.key_generations(), "read the keys and the inventory again");
    Ok(())
}

/// Passes each change of the files on to the log's `service`.
pub(crate) async fn forward_files(
    service: &ServiceHandle,
    context: &ReplicaContext,
) -> anyhow::Result<()> {
    let (mut receiver, mut authority_pem) = (context.files.subscribe(), String::new());
    loop {
        let files = Arc::clone(&receiver.borrow_and_update());
        let has_new_keys = authority_pem != files.credentials.authority_pem;
        authority_pem.clone_from(&files.credentials.authority_pem);
        let job = service.run_job(move |server, now| {
            files.inventory.apply_to_server(server);
            if has_new_keys {
                server.set_keys(now, files.list_request_keys(), Arc::clone(&files.signer));
            }
        });
        job.await?;
        receiver.changed().await?;
    }
}
