//! The attached data planes and exporters.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use flooddrop_filter::Attachment;
use parking_lot::Mutex;
use serde::Serialize;

use crate::counters::AtomicCounter;

/// The samples of further exporters are used, but those exporters are not listed.
const MAX_LISTED_EXPORTERS: usize = 256;
/// An exporter that has been silent for this long is no longer attached.
const EXPORTER_TIMEOUT: Duration = Duration::from_mins(1);

/// How samples reach the agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceKind {
    /// The kernel or a packet processor, which also drops packets.
    DataPlane,
    /// An sFlow exporter, which drops nothing.
    Sflow,
    /// An exporter of IPFIX packet sections, which drops nothing.
    Ipfix,
}

/// An attached source of samples.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct SourceStatus {
    /// How the samples arrive.
    pub kind: SourceKind,
    /// The interface with its XDP mode, the packet processor's name, or the exporter's address.
    pub name: String,
    /// Why the interface does not use native XDP.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fallback_reason: Option<String>,
    /// The samples received since the source attached.
    pub sample_count: u64,
}

/// A packet thread is attached for as long as it holds this.
pub(crate) struct WorkerSource {
    name: String,
    pub(crate) sample_count: AtomicCounter,
}

struct Exporter {
    sample_count: u64,
    last_heard_at: Instant,
}

/// The attached data planes and exporters.
#[derive(Default)]
pub struct SourceRegistry {
    /// The interfaces that are attached now.
    interfaces: Mutex<Vec<Attachment>>,
    /// Those that were attached at the start.
    interface_names: Vec<String>,
    /// The samples of all `interfaces` together.
    pub(crate) interface_sample_count: AtomicCounter,
    workers: Mutex<Vec<Weak<WorkerSource>>>,
    exporters: Mutex<BTreeMap<(SourceKind, IpAddr), Exporter>>,
}

impl SourceRegistry {
    pub(crate) fn new(interfaces: Vec<Attachment>) -> Self {
        Self {
            interface_names: interfaces
                .iter()
                .map(|entry| entry.interface.clone())
                .collect(),
            interfaces: Mutex::new(interfaces),
            ..Self::default()
        }
    }

    pub(crate) fn set_interfaces(&self, interfaces: Vec<Attachment>) {
        *self.interfaces.lock() = interfaces;
    }

    pub(crate) fn find_detached_interface(&self) -> Option<&String> {
        let interfaces = self.interfaces.lock();
        let mut names = self.interface_names.iter();
        names.find(|name| interfaces.iter().all(|entry| entry.interface != **name))
    }

    pub(crate) fn attach_worker(&self, name: &str) -> Arc<WorkerSource> {
        let worker = Arc::new(WorkerSource {
            name: name.to_owned(),
            sample_count: AtomicCounter::default(),
        });
        let mut workers = self.workers.lock();
        workers.retain(|entry| entry.strong_count() > 0);
        workers.push(Arc::downgrade(&worker));
        worker
    }

    /// Returns whether anything drops packets by this server's rules.
    pub fn has_data_plane(&self) -> bool {
        let workers = self.workers.lock();
        !self.interfaces.lock().is_empty() || workers.iter().any(|entry| entry.strong_count() > 0)
    }

    pub(crate) fn record_exporter(
        &self,
        now: Instant,
        key: (SourceKind, IpAddr),
        sample_count: usize,
    ) {
        let mut exporters = self.exporters.lock();
        if exporters.len() < MAX_LISTED_EXPORTERS || exporters.contains_key(&key) {
            let exporter = exporters.entry(key).or_insert(Exporter {
                sample_count: 0,
                last_heard_at: now,
            });
            exporter.sample_count += sample_count as u64;
            exporter.last_heard_at = now;
        }
    }

    pub(crate) fn expire_exporters(&self, now: Instant) {
        self.exporters
            .lock()
            .retain(|_, exporter| now - exporter.last_heard_at < EXPORTER_TIMEOUT);
    }

    /// Returns the data planes, then the exporters.
    pub fn list_sources(&self) -> Vec<SourceStatus> {
        let (workers, exporters) = (self.workers.lock(), self.exporters.lock());
        let interfaces = self.interfaces.lock();
        let interfaces = interfaces.iter().map(|attachment| SourceStatus {
            kind: SourceKind::DataPlane,
            name: format!("{} {}", attachment.interface, attachment.mode),
            fallback_reason: attachment.fallback_reason.clone(),
            sample_count: self.interface_sample_count.get_count(),
        });
        let workers = workers.iter().filter_map(Weak::upgrade);
        let workers = workers.map(|worker| SourceStatus {
            kind: SourceKind::DataPlane,
            name: worker.name.clone(),
            fallback_reason: None,
            sample_count: worker.sample_count.get_count(),
        });
        let exporters = exporters
            .iter()
            .map(|(&(kind, address), exporter)| SourceStatus {
                kind,
                name: address.to_string(),
                fallback_reason: None,
                sample_count: exporter.sample_count,
            });
        interfaces.chain(workers).chain(exporters).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exporters_are_bounded_and_expire() {
        let (registry, now) = (SourceRegistry::default(), Instant::now());
        for number in 0..1000_u32 {
            registry.record_exporter(now, (SourceKind::Sflow, number.to_be_bytes().into()), 1);
        }
        assert_eq!(registry.list_sources().len(), MAX_LISTED_EXPORTERS);
        registry.record_exporter(
            now + EXPORTER_TIMEOUT,
            (SourceKind::Sflow, [0, 0, 0, 7].into()),
            2,
        );
        registry.expire_exporters(now + EXPORTER_TIMEOUT);
        let expected = SourceStatus {
            kind: SourceKind::Sflow,
            name: "0.0.0.7".to_owned(),
            fallback_reason: None,
            sample_count: 3,
        };
        assert_eq!(registry.list_sources(), [expected]);
    }
}
