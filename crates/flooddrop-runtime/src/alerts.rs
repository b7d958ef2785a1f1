//! The conditions that an operator should know about.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Long enough for a scrape of the metrics to see a brief condition.
const TEMPORARY_ALERT_DURATION: Duration = Duration::from_mins(1);

/// Each name is also a value of the `code` label of the metric `flooddrop_alert`.
macro_rules! define_alert_codes {
    ($($variant:ident = $name:literal,)*) => {
        /// The stable name of a condition. `docs/monitoring.md` describes each.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum AlertCode {
            $(#[doc = concat!("`", $name, "`")] $variant,)*
        }

        impl AlertCode {
            /// Every code, in the order in which a status lists alerts.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name in the API and the metrics.
            pub const fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

// The index of a code is its bit in `SiteFlags`, so new codes go at the end.
define_alert_codes! {
    RulesHeldBack = "rules_held_back",
    LogDisconnected = "log_disconnected",
    LogDiverged = "log_diverged",
    StorageFailing = "storage_failing",
    OverrideSet = "override_set",
    ObserveMode = "observe_mode",
    CollateralHold = "collateral_hold",
    NoSampleSource = "no_sample_source",
    NoDataPlane = "no_data_plane",
    UnopenedTunnel = "unopened_tunnel",
    WebhookFailing = "webhook_failing",
    RulesNotEnforced = "rules_not_enforced",
    AllowlistedFlood = "allowlisted_flood",
    OverridesLost = "overrides_lost",
    DuplicateServerId = "duplicate_server_id",
    OtherFleet = "other_fleet",
    SmallMtu = "small_mtu",
    MixedVersions = "mixed_versions",
    SuppressedFlood = "suppressed_flood",
    NoAggregator = "no_aggregator",
    ReceiveLoss = "receive_loss",
    UnusableIpfix = "unusable_ipfix",
    UplinkFull = "uplink_full",
    RouteRefused = "route_refused",
    BgpFailing = "bgp_failing",
    DetectorBehind = "detector_behind",
    LoadShedding = "load_shedding",
    GenericXdp = "generic_xdp",
}

/// The conditions that hold at any of a site's servers. Each round's summary carries their union.
#[derive(Clone, Copy, Debug, Default)]
pub struct SiteFlags(pub(crate) u64);

const _: () = assert!(AlertCode::ALL.len() < u64::BITS as usize);

impl SiteFlags {
    pub(crate) fn new(has_data_plane: bool, codes: impl IntoIterator<Item = AlertCode>) -> Self {
        let bits = codes.into_iter().map(|code| 2 << code as u32);
        Self(bits.fold(has_data_plane.into(), |flags, bit: u64| flags | bit))
    }

    /// Returns whether some server can drop packets.
    pub const fn has_data_plane(self) -> bool {
        self.0 & 1 != 0
    }

    /// Returns whether some server has the alert `code`.
    pub const fn has_alert(self, code: AlertCode) -> bool {
        self.0 & (2 << code as u32) != 0
    }
}

struct RaisedAlert {
    message: String,
    expires_at: Option<Instant>,
}

/// Alerts that any thread can raise and clear.
#[derive(Default)]
pub struct AlertSet(Mutex<BTreeMap<AlertCode, RaisedAlert>>);

impl AlertSet {
    /// Raises the alert `code` with `message`, or clears it if `message` is `None`.
    pub fn set_alert(&self, code: AlertCode, message: Option<String>) {
        let (mut alerts, expires_at) = (self.0.lock(), None);
        match message {
            Some(message) => alerts.insert(
                code,
                RaisedAlert {
                    message,
                    expires_at,
                },
            ),
            None => alerts.remove(&code),
        };
    }

    /// Raises the alert `code` with `message`, until a minute after the last call.
    pub fn raise_temporary_alert(&self, code: AlertCode, message: String) {
        let expires_at = Some(Instant::now() + TEMPORARY_ALERT_DURATION);
        self.0.lock().insert(
            code,
            RaisedAlert {
                message,
                expires_at,
            },
        );
    }

    /// Returns the message of each raised alert.
    pub fn list_alerts(&self) -> BTreeMap<AlertCode, String> {
        let mut alerts = self.0.lock();
        alerts.retain(|_, alert| alert.expires_at.is_none_or(|time| Instant::now() < time));
        alerts
            .iter()
            .map(|(code, alert)| (*code, alert.message.clone()))
            .collect()
    }
}
