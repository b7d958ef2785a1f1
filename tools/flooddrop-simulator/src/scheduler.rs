//! Virtual time, the queue of future tasks and the only source of randomness.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use flooddrop_core::{LinkEvent, MonotonicTime};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::HostIndex;
use crate::consensus::ConsensusMessage;
use crate::network::LinkService;

pub(crate) type Rng = Xoshiro256PlusPlus;

/// What a process receives.
#[derive(Debug)]
pub(crate) enum Input {
    Timer,
    Datagram(Vec<u8>),
    /// The body of a hint, and who has signed it.
    Hint(HostIndex, Vec<u8>),
    Link(LinkService, LinkEvent),
    Consensus(HostIndex, ConsensusMessage),
    /// A replica's fsync completes.
    Synced,
}

#[derive(Debug)]
pub(crate) enum Task {
    Deliver(HostIndex, Input),
    /// Tries to deliver the next segment to one end of a connection.
    Transmit {
        connection: usize,
        end: usize,
    },
    /// Refills the egress queue of a replica.
    AdmitPackets(HostIndex),
    SampleTraffic,
    Observe,
}

/// Orders tasks by time, and then by when they were scheduled.
pub(crate) type TaskKey = (MonotonicTime, u64);

pub(crate) struct Scheduler {
    pub(crate) now: MonotonicTime,
    pub(crate) rng: Rng,
    tasks: BTreeMap<TaskKey, Task>,
    task_count: u64,
}

impl Scheduler {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            now: MonotonicTime::ZERO,
            rng: Rng::seed_from_u64(seed),
            tasks: BTreeMap::new(),
            task_count: 0,
        }
    }

    pub(crate) fn schedule_task(&mut self, delay: Duration, task: Task) -> TaskKey {
        self.task_count += 1;
        let key = (self.now + delay, self.task_count);
        self.tasks.insert(key, task);
        key
    }

    pub(crate) fn cancel_task(&mut self, key: TaskKey) {
        self.tasks.remove(&key);
    }

    /// Advances the time to the next task and returns it, or advances it to `deadline`.
    pub(crate) fn pop_task(&mut self, deadline: MonotonicTime) -> Option<Task> {
        let entry = self
            .tasks
            .first_entry()
            .filter(|entry| entry.key().0 <= deadline);
        self.now = entry.as_ref().map_or(deadline, |entry| entry.key().0);
        entry.map(std::collections::btree_map::OccupiedEntry::remove)
    }

    pub(crate) fn draw_micros(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.rng.random_range(range))
    }
}
