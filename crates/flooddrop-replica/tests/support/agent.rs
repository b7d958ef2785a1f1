//! The product's log client on real connections, with no filter or detection.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use flooddrop_config::NodeConfig;
use flooddrop_core::MonotonicTime;
use flooddrop_log::{ClientConfig, ClientEvent, LogClient, LogState, Operation, Reply, Request};
use flooddrop_net::{LinkDriver, Listener, Network, Service};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

type Inspection = Box<dyn FnOnce(&LogClient, MonotonicTime) + Send>;

enum Input {
    Submit(Box<Request>, oneshot::Sender<Reply>),
    Inspect(Inspection),
}

#[derive(Clone)]
pub(crate) struct Agent {
    inputs: mpsc::UnboundedSender<Input>,
    token: Arc<str>,
    /// Whether the agent closes the replicas' connections without reporting its revocations.
    pub(crate) ignores_queries: Arc<AtomicBool>,
    /// Whether it answers them as a new process would, from only the stored state.
    pub(crate) is_restarted: Arc<AtomicBool>,
}

impl Agent {
    pub(super) fn start(node: &NodeConfig, token: &str) -> Self {
        let credentials = node.load_credentials().unwrap();
        let config = ClientConfig {
            identity: node.identity,
            replicas: node.replicas.clone(),
            verifier: credentials.build_stream_verifier(),
            seed: rand::random(),
            history_bytes: ClientConfig::DEFAULT_HISTORY_BYTES,
        };
        let mut client = LogClient::new(config.clone(), LogState::default(), MonotonicTime::ZERO);
        client.set_members(MonotonicTime::ZERO, [node.get_endpoint()]);
        let network = Network::new(node, &credentials).unwrap();
        let (inputs, receiver) = mpsc::unbounded_channel();
        let agent = Self {
            inputs,
            token: token.into(),
            ignores_queries: Arc::default(),
            is_restarted: Arc::default(),
        };
        tokio::spawn(run_client(
            client,
            config,
            // Only the first agent of a fleet gets the port.
            network.listen(node.peer_address).ok(),
            LinkDriver::new(network, Service::Log),
            receiver,
            Arc::clone(&agent.ignores_queries),
            Arc::clone(&agent.is_restarted),
        ));
        agent
    }

    /// Returns once the operation is refused, or saved and applied by this agent.
    pub(crate) async fn submit_operation(&self, operation: Operation) -> Reply {
        self.submit_request(operation.into()).await
    }

    pub(crate) async fn submit_request(&self, mut request: Request) -> Reply {
        request.token = Some(Arc::clone(&self.token));
        let (sender, reply) = oneshot::channel();
        self.inputs
            .send(Input::Submit(Box::new(request), sender))
            .unwrap();
        reply.await.unwrap()
    }

    pub(crate) async fn inspect_client<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&LogClient, MonotonicTime) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let input = Input::Inspect(Box::new(|client, now| {
            drop(sender.send(inspect(client, now)));
        }));
        self.inputs.send(input).unwrap();
        result.await.unwrap()
    }
}

async fn run_client(
    mut client: LogClient,
    config: ClientConfig,
    mut listener: Option<Listener>,
    mut links: LinkDriver,
    mut inputs: mpsc::UnboundedReceiver<Input>,
    ignores_queries: Arc<AtomicBool>,
    is_restarted: Arc<AtomicBool>,
) {
    let origin = Instant::now();
    let read_clock = || MonotonicTime::ZERO + origin.elapsed();
    let mut callers = HashMap::new();
    loop {
        let deadline = origin + (client.poll_timeout() - MonotonicTime::ZERO);
        tokio::select! {
            input = inputs.recv() => match input {
                Some(Input::Submit(request, caller)) => {
                    callers.insert(client.submit(read_clock(), *request), caller);
                }
                Some(Input::Inspect(inspect)) => inspect(&client, read_clock()),
                None => return,
            },
            Some(connection) = async { Some(listener.as_mut()?.accept().await) } => if !ignores_queries.load(Ordering::Relaxed) {
                let state = client.state();
                let tokens: Vec<_> = state.iter_unrevoked_tokens().collect();
                let source = if is_restarted.load(Ordering::Relaxed) {
                    LogClient::new(config.clone(), state.clone(), read_clock()).copy_renewal_source()
                } else {
                    client.copy_renewal_source()
                };
                connection.send_json_and_answer(&(state.cursor(), state.revoked_servers(), tokens, state.time_ms()), move |query| {
                    source.answer_query(query).ok()
                });
            },
            event = links.next_event() => client.handle_link_event(read_clock(), event),
            () = tokio::time::sleep_until(deadline) => client.handle_timeout(read_clock()),
        }
        while let Some(event) = client.poll_event() {
            if let ClientEvent::Reply { id, reply } = event {
                drop(callers.remove(&id).unwrap().send(reply));
            }
        }
        while let Some(command) = client.poll_link_command() {
            links.execute_command(command);
        }
    }
}
