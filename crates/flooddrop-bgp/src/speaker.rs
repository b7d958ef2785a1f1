//! The thread that drives each [`Session`] with a socket and the clock.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use flooddrop_core::MonotonicTime;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::route::RouteTable;
use crate::session::{Disconnection, Session};
use crate::socket::{connect_to_router, count_unacknowledged_bytes};
use crate::{PeerConfig, Route, RouteError, SessionStatus};

/// The kernel has no event for an acknowledgement, so it is polled while UPDATEs await one.
const ACKNOWLEDGEMENT_POLL_INTERVAL: Duration = Duration::from_millis(5);
const READ_BUFFER_BYTES: usize = 16 * 1024;

/// Keeps each router equal to one set of routes, on a thread of its own. No method waits for a
/// router. Dropping it closes the sessions, which takes up to a second.
///
/// Sessions are open only under a lease, so that the routes of a hung owner end.
#[derive(Debug)]
pub struct Speaker {
    drivers: Vec<Arc<SessionDriver>>,
    /// The current routes, and their generation.
    routes: Mutex<(Arc<RouteTable>, u64)>,
    thread: Option<JoinHandle<()>>,
}

impl Speaker {
    /// Starts a speaker without routes or a lease.
    pub fn start(peers: Vec<PeerConfig>) -> io::Result<Self> {
        let mut drivers = Vec::new();
        for peer in peers {
            peer.validate()
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))?;
            drivers.push(Arc::new(SessionDriver {
                session: Mutex::new(Session::new(peer.clone(), rand::random())),
                peer,
                origin: Instant::now(),
                change: Notify::new(),
                is_stopping: AtomicBool::new(false),
            }));
        }
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let mut tasks = JoinSet::new();
        for driver in &drivers {
            tasks.spawn_on(Arc::clone(driver).run_session(), runtime.handle());
        }
        let thread = std::thread::Builder::new()
            .name("bgp".into())
            .spawn(move || {
                runtime.block_on(tasks.join_all());
            })?;
        Ok(Self {
            drivers,
            routes: Mutex::default(),
            thread: Some(thread),
        })
    }

    /// Replaces the routes, and returns their generation, which rises only if they changed. After
    /// an error, the previous routes stay.
    pub fn set_routes(&self, routes: impl IntoIterator<Item = Route>) -> Result<u64, RouteError> {
        let new_table = RouteTable::encode(routes)?;
        let (table, generation) = &mut *self.routes.lock();
        if **table != new_table {
            *table = Arc::new(new_table);
            *generation += 1;
            self.update_sessions(|session, _| session.set_routes(Arc::clone(table), *generation));
        }
        Ok(*generation)
    }

    /// Opens the sessions, and keeps them open for `duration` from now.
    pub fn renew_lease(&self, duration: Duration) {
        self.update_sessions(|session, now| session.set_lease_end(now + duration));
    }

    /// Ends the lease. The routers drop the routes, and the next lease announces them again.
    pub fn close_sessions(&self) {
        self.renew_lease(Duration::ZERO);
    }

    /// Returns the status of each session, in the order of the peers.
    pub fn get_status(&self) -> Vec<SessionStatus> {
        let get_session_status = |driver: &Arc<SessionDriver>| {
            driver.lock_session(|session, now| session.get_status(now))
        };
        self.drivers.iter().map(get_session_status).collect()
    }

    fn update_sessions(&self, update: impl Fn(&mut Session, MonotonicTime)) {
        for driver in &self.drivers {
            driver.lock_session(&update);
            driver.change.notify_one();
        }
    }
}

impl Drop for Speaker {
    fn drop(&mut self) {
        for driver in &self.drivers {
            driver.is_stopping.store(true, Ordering::Relaxed);
        }
        self.close_sessions();
        if self
            .thread
            .take()
            .is_some_and(|thread| thread.join().is_err())
        {
            tracing::error!("the BGP thread panicked");
        }
    }
}

#[derive(Debug)]
struct SessionDriver {
    peer: PeerConfig,
    session: Mutex<Session>,
    /// The origin of the session's clock.
    origin: Instant,
    /// Signals new routes or a new lease.
    change: Notify,
    is_stopping: AtomicBool,
}

impl SessionDriver {
    fn lock_session<T>(&self, operation: impl FnOnce(&mut Session, MonotonicTime) -> T) -> T {
        let mut session = self.session.lock();
        operation(&mut session, MonotonicTime::ZERO + self.origin.elapsed())
    }

    /// Advances the session until `predicate` holds.
    async fn advance_until(&self, predicate: impl Fn(&Session) -> bool) {
        while let Some(timeout) = self.lock_session(|session, now| {
            session.advance(now);
            (!predicate(session)).then(|| session.get_deadline(now) - now)
        }) {
            self.wait_for_change(timeout).await;
        }
    }

    async fn wait_for_change(&self, timeout: Duration) {
        // A timeout and a change both lead to the next `advance`.
        let _ = tokio::time::timeout(timeout, self.change.notified()).await;
    }

    async fn run_session(self: Arc<Self>) {
        let is_stopping = || self.is_stopping.load(Ordering::Relaxed);
        loop {
            self.advance_until(|session| session.is_connecting() || is_stopping())
                .await;
            if is_stopping() {
                return;
            }
            let result = tokio::select! {
                result = connect_to_router(&self.peer) => result,
                () = self.advance_until(|session| !session.is_connecting()) => continue,
            };
            let result = match result {
                Ok(mut stream) => self.run_connection(&mut stream).await,
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                let kind = match error.kind() {
                    io::ErrorKind::UnexpectedEof
                    | io::ErrorKind::ConnectionReset
                    | io::ErrorKind::BrokenPipe => Disconnection::ByRouter,
                    _ => Disconnection::Local,
                };
                self.lock_session(|session, now| {
                    session.handle_disconnected(kind, error.to_string(), now);
                });
            }
        }
    }

    /// Runs until the connection fails, or the session no longer needs it.
    async fn run_connection(&self, stream: &mut TcpStream) -> io::Result<()> {
        // Closing discards unsent UPDATEs, so that they cannot reach the router later.
        SockRef::from(&*stream).set_linger(Some(Duration::ZERO))?;
        let local_address = stream.local_addr()?.ip();
        self.lock_session(|session, now| session.handle_connected(local_address, now));
        let mut input = vec![0; READ_BUFFER_BYTES];
        let mut output = Vec::new();
        loop {
            let unacknowledged_count = output.len() + count_unacknowledged_bytes(stream)?;
            let timeout = self.lock_session(|session, now| {
                session.handle_unacknowledged(unacknowledged_count, now);
                session.advance(now);
                output.append(&mut session.take_output());
                let mut timeout = session.get_deadline(now) - now;
                if session.is_awaiting_acknowledgement() {
                    timeout = timeout.min(ACKNOWLEDGEMENT_POLL_INTERVAL);
                }
                session.is_connected().then_some(timeout)
            });
            let Some(timeout) = timeout else {
                return Ok(());
            };
            let (mut reader, mut writer) = stream.split();
            tokio::select! {
                result = reader.read(&mut input) => match result? {
                    0 => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the router closed the connection")),
                    length => self.lock_session(|session, now| session.handle_received(&input[..length], now)),
                },
                result = writer.write(&output), if !output.is_empty() => match result {
                    Ok(length) => drop(output.drain(..length)),
                    // The router's NOTIFICATION, which says why it closed, may still be unread.
                    Err(error) => return self.read_remainder(stream, &mut input).ok_or(error),
                },
                () = self.wait_for_change(timeout) => {}
            }
        }
    }

    /// Handles the input of a failed connection. Returns `Some` if that ended the session.
    fn read_remainder(&self, stream: &TcpStream, buffer: &mut [u8]) -> Option<()> {
        while let Ok(length @ 1..) = (&*SockRef::from(stream)).read(buffer) {
            self.lock_session(|session, now| session.handle_received(&buffer[..length], now));
        }
        self.lock_session(|session, _| !session.is_connected())
            .then_some(())
    }
}
