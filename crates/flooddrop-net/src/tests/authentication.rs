//! Certificates, key rotation and the causes of refused connections.

use std::fs::{self, File};
use std::sync::Arc;

use flooddrop_config::{ISSUER_FILE, Issuer, RotationStep};
use flooddrop_core::ServerId;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{connect_pair, create_fleet, provision_fleet, start_listener};
use crate::{KeyGenerations, Network, Service};

const ROTATION_STEPS: [RotationStep; 3] = [
    RotationStep::Introduce,
    RotationStep::Activate,
    RotationStep::Retire,
];

#[tokio::test]
async fn foreign_credentials_wrong_roles_and_wrong_identities_are_refused() {
    let ((_directory, fleet), (_other_directory, other)) = (create_fleet(), create_fleet());
    assert!(
        connect_pair(&fleet.replica, &fleet.replica, Service::Raft)
            .await
            .is_some()
    );
    assert!(
        connect_pair(&fleet.agent, &fleet.replica, Service::Raft)
            .await
            .is_none()
    );
    assert_eq!(fleet.replica.get_refused_count(), 1);
    assert!(
        connect_pair(&other.agent, &fleet.replica, Service::Log)
            .await
            .is_none()
    );

    let (_listener, mut endpoint) = start_listener(&fleet.replica);
    endpoint.identity.server = ServerId(99);
    assert!(fleet.agent.connect(endpoint, Service::Log).await.is_err());
}

#[tokio::test]
async fn adjacent_rotation_stages_connect_and_retired_keys_do_not() {
    let (directory, original) = create_fleet();
    let mut agents = vec![original.agent];
    for step in ROTATION_STEPS {
        let next = provision_fleet(&directory, Some(step));
        let previous = agents.last().unwrap();
        assert!(
            connect_pair(previous, &next.replica, Service::Query)
                .await
                .is_some()
        );
        assert!(
            connect_pair(&next.replica, previous, Service::Query)
                .await
                .is_some()
        );
        agents.push(next.agent);
    }
    let generations = agents
        .iter()
        .map(Network::key_generations)
        .collect::<Vec<_>>();
    let steps = generations.iter().map(KeyGenerations::get_step);
    assert_eq!(steps.collect::<Vec<_>>(), [0, 1, 2, 3]);
    let generations: Vec<_> = (generations.iter())
        .map(|keys| (keys.key_generation, &keys.accepted_key_generations[..]))
        .collect();
    assert_eq!(
        generations,
        [(1, &[1][..]), (1, &[1, 2]), (2, &[1, 2]), (2, &[2])]
    );
    // This client trusts the new authority, so it is the server that refuses.
    assert!(
        connect_pair(&agents[1], &agents[3], Service::Query)
            .await
            .is_none()
    );
    assert_eq!(agents[3].get_refused_count(), 1);
}

#[tokio::test]
async fn retirement_ends_open_connections_and_leaves_old_keys_only_the_enrollment_service() {
    let (directory, fleet) = create_fleet();
    let (agent, replica) = (&fleet.agent, &fleet.replica);
    let (mut client, mut server) = connect_pair(agent, replica, Service::Log).await.unwrap();
    let issuer_file = directory.path().join("hosts/host2").join(ISSUER_FILE);
    for (step, is_retired) in ROTATION_STEPS.into_iter().zip([false, false, true]) {
        let [_, credentials] = provision_fleet(&directory, Some(step)).credentials;
        let issuer = Issuer::load_if_present(&issuer_file).unwrap().unwrap();
        (replica.replace_credentials(&credentials, &issuer.older_generations)).unwrap();
        client.sender.send(b"frame").await.unwrap();
        assert_eq!(server.receiver.receive().await.is_err(), is_retired);
        let (_, renewal) = connect_pair(agent, replica, Service::Enrollment)
            .await
            .unwrap();
        let generation = renewal.peer_certificate.unwrap().retired_generation;
        assert_eq!(generation, is_retired.then_some(1));
    }
    for service in [Service::Log, Service::Query, Service::Exchange] {
        assert!(connect_pair(agent, replica, service).await.is_none());
    }
    agent.wait_for_certificate_failure().await;
}

#[test]
fn agents_verify_the_stream_keys_of_adjacent_rotation_stages_and_cannot_sign() {
    let (directory, original) = create_fleet();
    let mut stages = vec![original.credentials];
    stages.extend(ROTATION_STEPS.map(|step| provision_fleet(&directory, Some(step)).credentials));
    let is_accepted = |agent_stage: usize, replica_stage: usize, digest| {
        let signer = stages[replica_stage][1].build_stream_signer().unwrap();
        let verifier = stages[agent_stage][0].build_stream_verifier();
        verifier.verify_signature(digest, &signer.sign_digest(&[1; 32]))
    };
    for (stage, [agent, _]) in stages.iter().enumerate().take(3) {
        assert!(is_accepted(stage, stage + 1, &[1; 32]) && is_accepted(stage + 1, stage, &[1; 32]));
        assert!(!is_accepted(stage, stage, &[2; 32]));
        assert!(agent.build_stream_signer().is_none());
    }
    assert!(!is_accepted(3, 1, &[1; 32]));
    let [agent, replica] = &stages[0];
    let server_key = replica
        .build_stream_signer()
        .unwrap()
        .derive_server_key(original.agent.identity().server);
    assert_eq!(agent.build_stream_verifier().server_key(), &server_key);
    assert_ne!(replica.build_stream_verifier().server_key(), &server_key);
}

#[tokio::test]
async fn failed_handshakes_log_their_cause_once() {
    let ((directory, fleet), (_other_directory, other)) = (create_fleet(), create_fleet());
    let path = directory.path().join("log");
    let subscriber = tracing_subscriber::fmt().with_writer(File::create(&path).unwrap());
    // Tests share the cache of enabled call sites, which ignores a sole thread-local subscriber.
    let _other_subscriber = tracing::Dispatch::new(tracing_subscriber::registry());
    let _guard = tracing::subscriber::set_default(subscriber.finish());
    let (_listener, endpoint) = start_listener(&fleet.replica);
    for _ in 0..3 {
        assert!(other.agent.connect(endpoint, Service::Log).await.is_err());
    }
    let log = fs::read_to_string(path).unwrap();
    assert_eq!(log.matches("invalid peer certificate").count(), 1, "{log}");
}

#[tokio::test]
async fn the_api_serves_a_client_with_only_p256_and_the_browser_authority() {
    let (directory, fleet) = create_fleet();
    let server_config = fleet.agent.get_api_tls_config();
    let mut provider = (**server_config.crypto_provider()).clone();
    provider
        .kx_groups
        .retain(|group| group.name() == rustls::NamedGroup::secp256r1);
    let mut roots = rustls::RootCertStore::empty();
    let authority = CertificateDer::from_pem_file(directory.path().join("browser-ca.pem"));
    roots.add(authority.unwrap()).unwrap();
    let client_config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let (client, server) = tokio::io::duplex(1 << 16);
    tokio::try_join!(
        TlsConnector::from(Arc::new(client_config))
            .connect("127.0.0.1".try_into().unwrap(), client),
        TlsAcceptor::from(server_config).accept(server),
    )
    .unwrap();
}
