//! Sends further copies of datagrams, spread over time.
//!
//! A full receive queue accepts packets only as fast as its owner frees slots, so copies that
//! arrive together are lost together. `journal/saturation.md` has the measurements.

use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

/// The pause between two copies. The kernel's timer slack adds 50 µs.
const COPY_INTERVAL: Duration = Duration::from_micros(30);
/// A site's combiner has about 600 datagrams to repeat. Beyond this many, the oldest get no more copies.
const MAX_PENDING_COUNT: usize = 2048;

/// Each datagram with its number of further copies. `None` if the thread could not be started.
type Queue<T> = Option<SyncSender<(T, u8)>>;

/// A thread that repeats datagrams of type `T`. It starts with the first one, and ends when this is dropped.
#[derive(Debug)]
pub struct Repeater<T>(LazyLock<Queue<T>, Box<dyn FnOnce() -> Queue<T> + Send>>);

impl<T: Send + 'static> Repeater<T> {
    /// Creates a repeater that passes the pending datagrams to `send_datagrams`, in their order.
    pub fn new(send_datagrams: impl FnMut(&[T]) + Send + 'static) -> Self {
        Self(LazyLock::new(Box::new(|| {
            let (sender, receiver) = sync_channel(MAX_PENDING_COUNT);
            let thread = std::thread::Builder::new()
                .name("repeater".to_owned())
                .spawn(move || repeat_datagrams(&receiver, send_datagrams))
                .inspect_err(|error| tracing::warn!(%error, "no thread repeats datagrams"));
            thread.ok().map(|_| sender)
        })))
    }

    /// Sends `extra_count` copies of `datagram`, unless the thread is far behind. Never blocks.
    pub fn repeat_datagram(&self, datagram: T, extra_count: u8) {
        if extra_count > 0
            && let Some(sender) = &*self.0
        {
            drop(sender.try_send((datagram, extra_count)));
        }
    }
}

fn repeat_datagrams<T>(receiver: &Receiver<(T, u8)>, mut send_datagrams: impl FnMut(&[T])) {
    let (mut datagrams, mut remaining_counts) = (Vec::new(), Vec::new());
    loop {
        if datagrams.is_empty() {
            let Ok((datagram, count)) = receiver.recv() else {
                return;
            };
            (datagrams, remaining_counts) = (vec![datagram], vec![count]);
        }
        std::thread::sleep(COPY_INTERVAL);
        for (datagram, count) in receiver.try_iter().take(MAX_PENDING_COUNT) {
            datagrams.push(datagram);
            remaining_counts.push(count);
        }
        let skipped_count = datagrams.len().saturating_sub(MAX_PENDING_COUNT);
        send_datagrams(&datagrams[skipped_count..]);
        (datagrams, remaining_counts) = std::iter::zip(datagrams, remaining_counts)
            .skip(skipped_count)
            .filter_map(|(datagram, count)| (count > 1).then_some((datagram, count - 1)))
            .unzip();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_datagram_gets_its_own_number_of_copies() {
        let (sender, copies) = std::sync::mpsc::channel();
        let send_all = move |datagrams: &[char]| sender.send(datagrams.to_vec()).unwrap();
        let repeater = Repeater::new(send_all);
        for (datagram, extra_count) in [('a', 3), ('b', 0), ('c', 1)] {
            repeater.repeat_datagram(datagram, extra_count);
        }
        drop(repeater);
        let mut copies: Vec<_> = copies.into_iter().flatten().collect();
        copies.sort_unstable();
        assert_eq!(copies, ['a', 'a', 'a', 'c']);
    }
}
