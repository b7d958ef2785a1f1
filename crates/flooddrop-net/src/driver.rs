//! Executes [`LinkCommand`]s on real connections and reports [`LinkEvent`]s.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use flooddrop_core::{ConnectionId, Endpoint, LinkCommand, LinkEvent, MAX_FRAME_BYTES};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::{Connection, FrameReceiver, FrameSender, Network, PathState, Service, Transport};

/// A connection with more unsent bytes than this is closed.
const MAX_QUEUED_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// When this many events are unread, connections stop reading their sockets.
const MAX_QUEUED_EVENTS: usize = 256;
/// The same for the bytes of unread long frames. A frame of this size or more is queued alone.
const MAX_UNREAD_BYTES: u32 = 4 << 20;
/// [`MAX_QUEUED_EVENTS`] bounds the frames up to this size to [`MAX_UNREAD_BYTES`] too.
const MAX_SHORT_FRAME_BYTES: usize = MAX_UNREAD_BYTES as usize / MAX_QUEUED_EVENTS;
/// The least time from a frame or a [`LinkEvent::Receiving`] to the next of the latter.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// How long a closed connection may go on sending its queue.
const LINGER_TIMEOUT: Duration = Duration::from_millis(200);

/// An event, with a long frame's share of [`MAX_UNREAD_BYTES`].
type QueuedEvent = (LinkEvent, Option<OwnedSemaphorePermit>);

enum Outgoing {
    Frame(Bytes),
    Flush,
}

impl Outgoing {
    fn get_size(&self) -> usize {
        size_of::<Self>()
            + if let Self::Frame(frame) = self {
                frame.len()
            } else {
                0
            }
    }
}

/// The driver's end of a connection's task. Dropping it closes the connection.
struct SendQueue {
    sender: mpsc::UnboundedSender<Outgoing>,
    queued_bytes: Arc<AtomicUsize>,
    _close_guard: oneshot::Sender<()>,
}

/// Runs the connections of one [`Service`], each in its own task, so that a slow peer delays no
/// other. Must be used inside a Tokio runtime.
pub struct LinkDriver {
    network: Network,
    service: Service,
    /// `None` after an overflow, until the task reports `Closed`.
    links: HashMap<ConnectionId, Option<SendQueue>>,
    inbound_count: u64,
    event_sender: mpsc::Sender<QueuedEvent>,
    events: mpsc::Receiver<QueuedEvent>,
    unread_byte_budget: Arc<Semaphore>,
}

impl LinkDriver {
    /// Creates a driver whose outbound connections ask for `service`.
    pub fn new(network: Network, service: Service) -> Self {
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        Self {
            network,
            service,
            links: HashMap::new(),
            inbound_count: 0,
            event_sender,
            events,
            unread_byte_budget: Arc::new(Semaphore::new(MAX_UNREAD_BYTES as usize)),
        }
    }

    /// Takes over an accepted connection. [`LinkEvent::Connected`] follows.
    pub fn adopt_connection(&mut self, connection: Connection) {
        self.inbound_count += 1;
        self.spawn_link(
            ConnectionId::Inbound(self.inbound_count),
            None,
            std::future::ready(Ok(connection)),
        );
    }

    /// Starts `command`. Never blocks.
    pub fn execute_command(&mut self, command: LinkCommand) {
        match command {
            LinkCommand::Connect(id, endpoint) => {
                let (network, service) = (self.network.clone(), self.service);
                let connecting = async move { network.connect(endpoint, service).await };
                self.spawn_link(id, Some(endpoint), connecting);
            }
            LinkCommand::Send(id, frame) => self.enqueue_outgoing(id, Outgoing::Frame(frame)),
            LinkCommand::Flush(id) => self.enqueue_outgoing(id, Outgoing::Flush),
            LinkCommand::Close(id) => drop(self.links.remove(&id)),
        }
    }

    /// Waits for the next event. Cancel-safe.
    pub async fn next_event(&mut self) -> LinkEvent {
        loop {
            if let Some((event, _)) = self
                .events
                .recv()
                .await
                .filter(|(event, _)| self.register_event(event))
            {
                return event;
            }
        }
    }

    /// Returns the most events that [`Self::poll_event`] has now.
    pub fn count_queued_events(&self) -> usize {
        self.events.len()
    }

    /// Returns the next event, if one is ready.
    pub fn poll_event(&mut self) -> Option<LinkEvent> {
        loop {
            let (event, _) = self.events.try_recv().ok()?;
            if self.register_event(&event) {
                return Some(event);
            }
        }
    }

    /// Returns false for the event of a connection that the protocol logic has already closed.
    fn register_event(&mut self, event: &LinkEvent) -> bool {
        match event {
            LinkEvent::Closed(id) => self.links.remove(id).is_some(),
            LinkEvent::Connected(id, _)
            | LinkEvent::Frame(id, _)
            | LinkEvent::Receiving(id)
            | LinkEvent::Flushed(id) => self.links.contains_key(id),
        }
    }

    fn enqueue_outgoing(&mut self, id: ConnectionId, outgoing: Outgoing) {
        let Some(Some(queue)) = self.links.get(&id) else {
            return;
        };
        if queue
            .queued_bytes
            .fetch_add(outgoing.get_size(), Ordering::Relaxed)
            > MAX_QUEUED_BYTES
        {
            tracing::warn!(?id, "closing a connection whose send queue overflowed");
            self.links.insert(id, None);
        } else {
            // If the task has ended, its `Closed` event is on the way.
            let _ = queue.sender.send(outgoing);
        }
    }

    fn spawn_link(
        &mut self,
        id: ConnectionId,
        dialed: Option<Endpoint>,
        connecting: impl Future<Output = io::Result<Connection>> + Send + 'static,
    ) {
        let (sender, queue) = mpsc::unbounded_channel();
        let (close_guard, closed) = oneshot::channel();
        let queued_bytes = Arc::new(AtomicUsize::new(0));
        self.links.insert(
            id,
            Some(SendQueue {
                sender,
                queued_bytes: queued_bytes.clone(),
                _close_guard: close_guard,
            }),
        );
        let link = Link {
            id,
            events: self.event_sender.clone(),
            unread_byte_budget: Arc::clone(&self.unread_byte_budget),
            queued_bytes,
        };
        let path = (self.service == Service::Log).then(|| PathWatcher {
            network: self.network.clone(),
            states: self.network.path_state.subscribe(),
            dialed,
        });
        tokio::spawn(async move {
            let linger = async {
                let _ = closed.await;
                tokio::time::sleep(LINGER_TIMEOUT).await;
            };
            tokio::select! {
                result = link.run_connection(connecting, queue, path) => tracing::debug!(?id, ?result, "connection ended"),
                () = linger => {}
            }
            let _ = link.report_event(LinkEvent::Closed(id)).await;
        });
    }
}

/// Follows the [`PathState`] for one link of the Log service.
struct PathWatcher {
    network: Network,
    states: watch::Receiver<PathState>,
    /// `None` if the peer opened the link.
    dialed: Option<Endpoint>,
}

impl PathWatcher {
    /// Returns once a link over `transport` should be opened again over the other one.
    async fn wait_until_unsuitable(&mut self, transport: Transport) {
        loop {
            let state = *self.states.borrow_and_update();
            let replacement = async {
                match (transport, self.dialed, self.network.get_quic_endpoint()) {
                    (Transport::Quic, Some(_), _) if state == PathState::Clear => {}
                    // Under loss, a new TCP connection opens far more slowly than an old one recovers.
                    (Transport::Tcp, Some(peer), Some(quic)) if state.is_saturated() => {
                        Box::pin(quic.prepare_connection(&self.network, peer)).await;
                    }
                    _ => std::future::pending().await,
                }
            };
            // The change between the two saturated states must not restart a handshake.
            let is_inbound = self.dialed.is_none();
            let is_different = |next: &PathState| {
                *next != state && (is_inbound || !(state.is_saturated() && next.is_saturated()))
            };
            let next = tokio::select! {
                () = replacement => return,
                Ok(next) = self.states.wait_for(is_different) => *next,
            };
            if is_inbound && (transport, next) == (Transport::Tcp, PathState::Announced) {
                return;
            }
        }
    }
}

/// The task's end of a connection.
struct Link {
    id: ConnectionId,
    events: mpsc::Sender<QueuedEvent>,
    unread_byte_budget: Arc<Semaphore>,
    queued_bytes: Arc<AtomicUsize>,
}

impl Link {
    async fn run_connection(
        &self,
        connecting: impl Future<Output = io::Result<Connection>>,
        queue: mpsc::UnboundedReceiver<Outgoing>,
        path: Option<PathWatcher>,
    ) -> io::Result<()> {
        let connection = connecting.await?;
        let path_change = async {
            match path {
                Some(mut path) => path.wait_until_unsuitable(connection.transport).await,
                None => std::future::pending().await,
            }
        };
        self.report_event(LinkEvent::Connected(self.id, connection.peer))
            .await?;
        tokio::select! {
            biased;
            result = self.write_frames(connection.sender, queue) => result,
            result = self.read_frames(connection.receiver) => result,
            () = path_change => Err(io::Error::other("the path needs the other transport")),
        }
    }

    async fn read_frames(&self, mut receiver: FrameReceiver) -> io::Result<()> {
        loop {
            let event = match receiver.receive_or_progress(PROGRESS_INTERVAL).await? {
                Some(frame) => LinkEvent::Frame(self.id, frame),
                None => LinkEvent::Receiving(self.id),
            };
            self.report_event(event).await?;
        }
    }

    async fn write_frames(
        &self,
        mut sender: FrameSender,
        mut queue: mpsc::UnboundedReceiver<Outgoing>,
    ) -> io::Result<()> {
        while let Some(outgoing) = queue.recv().await {
            if let Outgoing::Frame(frame) = &outgoing {
                sender.feed(frame).await?;
                if queue.is_empty() {
                    sender.flush().await?;
                }
            } else {
                sender.flush().await?;
                self.report_event(LinkEvent::Flushed(self.id)).await?;
            }
            self.queued_bytes
                .fetch_sub(outgoing.get_size(), Ordering::Relaxed);
        }
        Ok(())
    }

    async fn report_event(&self, event: LinkEvent) -> io::Result<()> {
        let permit = match &event {
            LinkEvent::Frame(_, frame) if frame.len() > MAX_SHORT_FRAME_BYTES => {
                let byte_count = u32::try_from(frame.len()).unwrap_or(u32::MAX);
                let budget = Arc::clone(&self.unread_byte_budget);
                budget
                    .acquire_many_owned(byte_count.min(MAX_UNREAD_BYTES))
                    .await
                    .ok()
            }
            _ => None,
        };
        self.events
            .send((event, permit))
            .await
            .map_err(|_| io::Error::other("the link driver was dropped"))
    }
}
