//! The shell's own totals since the process started.

use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

/// A total that any thread can increase.
#[derive(Debug, Default)]
pub struct AtomicCounter(AtomicU64);

impl AtomicCounter {
    /// Adds `count` to the total.
    pub fn add_count(&self, count: usize) {
        self.0.fetch_add(count as u64, Ordering::Relaxed);
    }

    /// Returns the total.
    pub fn get_count(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Each name is also a metric's name, and each description its help text.
macro_rules! define_counters {
    ($($name:ident: $description:literal,)*) => {
        /// Totals since the agent started.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
        pub struct Counters {
            $(#[doc = $description] pub $name: u64,)*
        }

        impl Counters {
            /// Returns the name, description and value of each counter.
            pub fn list_values(&self) -> Vec<(&'static str, &'static str, u64)> {
                vec![$((stringify!($name), $description, self.$name),)*]
            }
        }

        /// The live form of [`Counters`].
        #[derive(Debug, Default)]
        pub struct AtomicCounters {
            $(#[doc = $description] pub $name: AtomicCounter,)*
        }

        impl AtomicCounters {
            /// Reads every counter.
            pub fn get_snapshot(&self) -> Counters {
                Counters { $($name: self.$name.get_count(),)* }
            }
        }
    };
}

define_counters! {
    site_datagrams_sent: "Datagrams sent to the site's other servers",
    site_bytes_sent: "Payload bytes sent to the site's other servers",
    site_send_errors: "Site datagrams that the socket did not accept",
    hints_sent: "Datagrams with a new rule's match that were sent to other sites",
    hints_verified: "Hints for a new victim whose signature was valid",
    hints_refused: "Hints for a new victim whose signature was not valid",
    receive_lost_packets: "Packets that the interfaces lost before the filter, because a receive queue was full",
    samples_received: "Samples from data planes and exporters, after subsampling and without allowlisted ones",
    samples_dropped: "Samples from data planes that were discarded because their queue was full",
    sflow_datagrams: "Datagrams accepted from sFlow exporters",
    sflow_refused_datagrams: "Datagrams from an address outside the configured sFlow exporters",
    sflow_malformed_datagrams: "Datagrams from an exporter that were not valid sFlow version 5",
    sflow_skipped_samples: "sFlow or IPFIX samples that were malformed, not IP, had a sampling rate of 0, or repeated what the data plane had sampled",
    sflow_egress_samples: "Egress samples of sFlow or IPFIX that were left out, so that no packet counts twice",
    sflow_exporter_drops: "Samples that sFlow exporters reported as dropped for lack of resources",
    ipfix_datagrams: "Datagrams accepted from IPFIX exporters",
    ipfix_refused_datagrams: "Datagrams from an address outside the configured IPFIX exporters",
    ipfix_malformed_datagrams: "Datagrams from an exporter that were not valid IPFIX",
    ipfix_flow_records: "Aggregated flow records of IPFIX or NetFlow, which are ignored",
    ipfix_unreadable_sets: "Sets of IPFIX records that had no usable template",
    ipfix_unscaled_samples: "IPFIX samples that counted as one packet, because their sampling rate was unknown",
    attack_starts: "Attacks that started at this site",
    storage_errors: "Failed writes to the data or runtime directory",
    storage_timeouts: "Writes to the data directory that enforcement stopped waiting for",
    control_stalls: "Inputs that occupied the control thread for over 50 ms",
    history_lost_entries: "Changes and attack reports that were not written to the history",
    webhook_deliveries: "Webhook notifications that the receiver accepted",
    webhook_failed_attempts: "Webhook requests that failed",
    webhook_lost_notifications: "Webhook notifications that were abandoned",
    operator_rules_refused: "Requests to this agent's API that the log refused at a rule limit",
    unauthorized_http_requests: "HTTP requests refused for their token",
}
