//! Connects the runtime's outputs to the tasks of the API thread.

use std::sync::Arc;

use flooddrop_core::{Endpoint, FeatureLevel};
use flooddrop_net::Connection;
use flooddrop_net::host::read_system_unix_ms;
use flooddrop_node::AttackNotification;
use flooddrop_runtime::{AgentContext, ControlOutputs, ControlStopped};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};

use crate::api::serve_api;
use crate::attacks::AttackTracker;
use crate::events::{EventBuffer, EventSubscription};
use crate::fleet::{FleetClient, Responder};
use crate::history::HistoryService;
use crate::inspection::SiteServers;
use crate::report::TrafficRecorder;
use crate::status::Status;

const ATTACK_QUEUE_LENGTH: usize = 4096;
/// A flood makes every attacked site connect to the incidents' coordinators at once.
const QUERY_QUEUE_LENGTH: usize = 2048;

/// The receiving ends of the runtime's outputs.
pub struct ManagementInputs {
    attacks: mpsc::Receiver<Box<AttackNotification>>,
    queries: mpsc::Receiver<Connection>,
    members: watch::Receiver<Vec<Endpoint>>,
    feature_level: watch::Receiver<FeatureLevel>,
    events: Arc<EventBuffer>,
}

impl ManagementInputs {
    /// Returns the queues for the runtime, and their receiving ends.
    pub fn create_channels() -> (ControlOutputs, Self) {
        let (attacks, attack_receiver) = mpsc::channel(ATTACK_QUEUE_LENGTH);
        let (queries, query_receiver) = mpsc::channel(QUERY_QUEUE_LENGTH);
        let outputs = ControlOutputs {
            attacks,
            queries,
            members: watch::Sender::default(),
            feature_level: watch::Sender::default(),
        };
        let inputs = Self {
            attacks: attack_receiver,
            queries: query_receiver,
            members: outputs.members.subscribe(),
            feature_level: outputs.feature_level.subscribe(),
            events: Arc::default(),
        };
        (outputs, inputs)
    }

    /// Returns the function that takes each batch of events once the filter enforces it.
    pub fn create_event_sink(&self) -> impl Fn(Vec<flooddrop_node::Event>) + use<> {
        let buffer = Arc::clone(&self.events);
        move |events| buffer.append_events(read_system_unix_ms(), events)
    }
}

/// An agent's records. Dropping it writes the remaining events and counters.
pub struct Management(Arc<Responder>);

impl Management {
    /// Creates the records of the agent with `context`. It reads no file yet.
    pub fn new(context: Arc<AgentContext>, inputs: &ManagementInputs) -> Self {
        let history = HistoryService::new(
            Arc::clone(&context),
            Arc::clone(&inputs.events),
            inputs.members.clone(),
            inputs.feature_level.clone(),
        );
        Self(Arc::new(Responder {
            used_grants: Arc::default(),
            attacks: Arc::new(AttackTracker::new(
                Arc::clone(&context),
                Arc::clone(&history),
            )),
            traffic: TrafficRecorder::new(Arc::clone(&context), Arc::clone(&history)),
            events: Arc::clone(&inputs.events),
            context,
            history,
        }))
    }

    /// Returns the future that serves the API at `listener`, and records `inputs`.
    pub fn run_tasks(
        &self,
        inputs: ManagementInputs,
        listener: TcpListener,
    ) -> impl Future<Output = ()> + use<> {
        let responder = Arc::clone(&self.0);
        async move {
            let fleet = FleetClient::new(Arc::clone(&responder));
            let list_sites = || async {
                let sites = fleet.list_site_servers(None).await.unwrap_or_default();
                let list_agents =
                    |site: SiteServers| site.servers.iter().map(|it| it.endpoint).collect();
                sites.into_iter().map(list_agents).collect()
            };
            tokio::join!(
                serve_api(listener, Arc::clone(&responder)),
                responder.attacks.sync_incidents(list_sites),
                responder.serve_connections(inputs.queries),
                responder.attacks.run_tasks(inputs.attacks),
                responder.history.record_events(),
                async { drop(responder.traffic.run_loop().await) },
            );
        }
    }

    /// Returns a reader of this process's events, starting at sequence 1.
    pub fn subscribe_events(&self) -> EventSubscription {
        EventSubscription::new(Arc::clone(&self.0.events))
    }

    /// Returns the body of `GET /v1/status`.
    pub async fn collect_status(&self) -> Result<Status, ControlStopped> {
        self.0.collect_status().await
    }
}

impl Drop for Management {
    fn drop(&mut self) {
        self.0.history.write_new_events();
        self.0.traffic.write_remaining_traffic();
    }
}
