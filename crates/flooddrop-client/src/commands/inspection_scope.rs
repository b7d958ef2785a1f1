//! The packets and the servers of `top` and `capture`.

use anyhow::Result;
use flooddrop_core::Match;
use serde_json::{Value, json};

use crate::arguments::parse_match_terms;

#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct InspectionScope {
    /// The packets, as in `rule add` [default: all]
    #[arg(value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Every server of the site with this name or number [default: only the agent that is asked]
    #[arg(long)]
    site: Option<String>,
    /// Every server of the fleet
    #[arg(long, conflicts_with = "site")]
    all_sites: bool,
}

impl InspectionScope {
    /// Returns the keys that both requests have.
    pub(super) fn build_body(&self) -> Result<Value> {
        let matcher = if self.terms.is_empty() {
            Match::default()
        } else {
            parse_match_terms(&self.terms)?
        };
        Ok(json!({"match": matcher, "site": self.site, "all_sites": self.all_sites}))
    }

    pub(super) fn describe_servers(&self) -> String {
        match &self.site {
            Some(site) => format!("site {site}"),
            None if self.all_sites => "all sites".to_owned(),
            None => "this server".to_owned(),
        }
    }
}
