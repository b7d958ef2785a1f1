//! Site names for output. The API identifies a site by its number.

use std::collections::HashMap;

use flooddrop_config::FleetDirectory;
use serde_json::Value;

use super::Session;
use crate::format::{format_text, get_items};
use crate::rule_file::SiteReference;

/// The agent's directory, which is fetched on first use.
pub(super) struct SiteNames<'a> {
    session: &'a Session,
    names_by_number: Option<HashMap<String, String>>,
    names_by_selector: HashMap<String, Vec<String>>,
}

impl<'a> SiteNames<'a> {
    pub(super) fn new(session: &'a Session) -> Self {
        Self {
            session,
            names_by_number: None,
            names_by_selector: HashMap::new(),
        }
    }

    /// Returns the name of the site with this `number`, or `number` if the agent knows none.
    pub(super) fn get_name(&mut self, number: &str) -> String {
        let names = self.names_by_number.get_or_insert_with(|| {
            let directory = self.session.client.get_json("/v1/directory");
            let build_entry = |site: &Value| (format_text(&site["id"]), format_text(&site["name"]));
            get_items(&directory.unwrap_or_default()["sites"])
                .iter()
                .map(build_entry)
                .collect()
        });
        names.get(number).map_or(number, String::as_str).to_owned()
    }

    /// Returns the directory's name of `site`, or of each site that it selects by a label.
    pub(super) fn resolve_names(&mut self, site: &SiteReference) -> Vec<String> {
        let selector = site.to_string();
        if !selector.starts_with(FleetDirectory::LABEL_SELECTOR) {
            return vec![self.resolve_name(site)];
        }
        let fetch_names = |selector: &String| match self.session.fetch_sites(selector) {
            Ok(sites) => sites
                .iter()
                .map(|site| format_text(&site["name"]))
                .collect(),
            Err(_) => vec![selector.clone()],
        };
        (self
            .names_by_selector
            .entry(selector)
            .or_insert_with_key(fetch_names))
        .clone()
    }

    /// Text is a name before it is a number, as in the API.
    pub(super) fn resolve_name(&mut self, site: &SiteReference) -> String {
        let by_number = self.get_name(&site.to_string());
        let mut names = self.names_by_number.iter().flat_map(HashMap::values);
        let by_name = match site {
            SiteReference::Name(text) => names.find(|name| name.eq_ignore_ascii_case(text)),
            SiteReference::Number(_) => None,
        };
        by_name.cloned().unwrap_or(by_number)
    }

    /// Returns a history entry or an event with site names in the overrides of its policy.
    pub(super) fn name_overridden_sites(&mut self, mut entry: Value) -> Value {
        if let Some(overrides) = entry.pointer_mut("/policy/site_overrides") {
            self.insert_names(overrides);
        }
        entry
    }

    /// Replaces the number in the key `site` of each element of `entries` with its name.
    pub(super) fn insert_names(&mut self, entries: &mut Value) {
        let entries = entries.as_array_mut().into_iter().flatten();
        for site in entries.filter_map(|entry| entry.get_mut("site")) {
            *site = self.get_name(&format_text(site)).into();
        }
    }
}
