//! Reports: what each server stores for them, and how the sites' attacks become incidents.
//!
//! Nothing is sent until somebody asks. `journal/reports.md` has the design.

mod attacks;
mod incidents;
mod ledger;
mod recorder;
mod series;
#[cfg(feature = "synthetic")]
pub(crate) mod synthetic;

use std::sync::Arc;

pub(crate) use self::incidents::{Incident, group_attacks};
pub(crate) use self::recorder::TrafficRecorder;
pub(crate) use self::series::TimeSeries;
use crate::attacks::AttackTracker;
use crate::query::{ReportPart, ReportTask};

/// This server's part in reports.
#[derive(Clone)]
pub(crate) struct ReportSource {
    pub(crate) attacks: Arc<AttackTracker>,
    pub(crate) traffic: Arc<TrafficRecorder>,
}

impl ReportSource {
    pub(crate) async fn collect_part(
        &self,
        task: &ReportTask,
    ) -> Result<ReportPart, flooddrop_runtime::ControlStopped> {
        let (mut part, attacks) = tokio::try_join!(
            self.traffic.collect_part(task),
            attacks::collect_attacks(&self.attacks, task)
        )?;
        part.merge_part(attacks);
        Ok(part)
    }
}
