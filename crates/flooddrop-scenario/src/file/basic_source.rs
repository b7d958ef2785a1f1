//! Rewrites a scenario for the agents of release 0.3.0, from which a run can upgrade.

use toml::{Table, Value, toml};

use super::{FaultAction, Scenario, ScenarioSource};

impl Scenario {
    /// Returns `source`, from which this scenario was parsed, with `servers_per_site` in its text
    /// and one fault for each site. It keeps only the faults that move an agent's traffic.
    pub fn build_basic_source(&self, source: &ScenarioSource) -> anyhow::Result<ScenarioSource> {
        let topology = self.topology;
        let mut faults = Vec::new();
        for outage in self
            .faults
            .iter()
            .filter_map(super::Fault::get_scheduled_outage)
        {
            let mut agents = outage.nodes;
            agents.retain(|node| topology.agents().contains(node));
            agents.retain(|_| outage.action != FaultAction::Partition);
            let at_s = outage.interval.start;
            let duration_s = (outage.interval.end - at_s).min(self.duration_s);
            for nodes in
                agents.chunk_by(|left, right| topology.get_site(*left) == topology.get_site(*right))
            {
                let site = Value::try_from(topology.get_site(nodes[0]))?;
                let servers: Vec<_> =
                    (nodes.iter().map(|node| node % topology.servers_per_site)).collect();
                let servers = Value::try_from(servers)?;
                faults.push(toml! {
                    action = "kill"
                    at_s = at_s
                    duration_s = duration_s
                    site = site
                    servers = servers
                });
            }
        }
        let mut table: Table = source.text.parse()?;
        table.insert("fault".to_owned(), faults.into());
        if let Some(Value::Table(fleet)) = table.get_mut("fleet") {
            let server_count = Value::try_from(topology.servers_per_site)?;
            fleet.insert("servers_per_site".to_owned(), server_count);
        }
        Ok(ScenarioSource {
            text: toml::to_string(&table)?,
            ..source.clone()
        })
    }
}
