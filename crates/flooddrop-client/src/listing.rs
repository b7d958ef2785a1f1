//! Collects the pages of a listing.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::Value;

use crate::client::Client;
use crate::format::format_text;
use crate::query::QueryParameters;

const PAGE_LENGTH: usize = 10_000;

/// A paginated request.
pub(crate) struct ListRequest {
    pub(crate) path: &'static str,
    pub(crate) query: QueryParameters,
    pub(crate) items_key: &'static str,
    pub(crate) limit: usize,
}

/// Serializes as the last page, with the items of all pages.
pub(crate) struct Listing<T> {
    items_key: &'static str,
    pub(crate) items: Vec<T>,
    pub(crate) other_keys: BTreeMap<String, Value>,
}

impl ListRequest {
    /// Follows `next_cursor` until the last page, or `limit` items. Each page is parsed on a thread of
    /// its own while the next one is fetched. A rule takes 4 KB as a [`Value`], so `T` should be small.
    pub(crate) fn fetch_items<T: DeserializeOwned + Send>(
        &self,
        client: &Client,
    ) -> Result<Listing<T>> {
        let mut listing = Listing {
            items_key: self.items_key,
            items: Vec::new(),
            other_keys: BTreeMap::new(),
        };
        std::thread::scope(|scope| {
            let mut parsers = Vec::new();
            loop {
                let query = (self.query.clone())
                    .with("limit", PAGE_LENGTH.min(self.limit - listing.items.len()))
                    .with_optional("cursor", listing.get_next_cursor());
                let items = listing.split_page(client.get_response(self.path, &query)?.body())?;
                parsers.push(scope.spawn(move || serde_json::from_str::<Vec<T>>(&items)));
                let is_last_page = listing.get_next_cursor().is_none();
                // With a limit, the next request depends on the number of items so far.
                if is_last_page || self.limit < usize::MAX {
                    for parser in parsers.drain(..) {
                        listing
                            .items
                            .append(&mut parser.join().expect("the parser does not panic")?);
                    }
                }
                if is_last_page || listing.items.len() >= self.limit {
                    return Ok(listing);
                }
            }
        })
    }
}

impl<T> Listing<T> {
    /// Returns the text of the page's items, and keeps its other keys.
    fn split_page(&mut self, body: &[u8]) -> Result<String> {
        let mut page: BTreeMap<String, &serde_json::value::RawValue> =
            serde_json::from_slice(body).context("the reply is not a JSON object")?;
        let items = page
            .remove(self.items_key)
            .with_context(|| format!("the reply has no `{}`", self.items_key))?;
        // A page of revision 0 lacks the rules that a restarted server holds back, so the listing does.
        let held_back_revision = self
            .other_keys
            .remove_entry("revision")
            .filter(|(_, revision)| *revision == 0);
        self.other_keys = page
            .into_iter()
            .map(|(key, value)| Ok((key, serde_json::from_str(value.get())?)))
            .collect::<Result<_>>()?;
        self.other_keys.extend(held_back_revision);
        Ok(items.get().to_owned())
    }

    pub(crate) fn get_next_cursor(&self) -> Option<String> {
        self.other_keys
            .get("next_cursor")
            .filter(|cursor| !cursor.is_null())
            .map(format_text)
    }
}

impl<T: Serialize> Serialize for Listing<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (key, value) in &self.other_keys {
            map.serialize_entry(key, value)?;
        }
        map.serialize_entry(self.items_key, &self.items)?;
        map.end()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_is_held_back_if_any_page_is() {
        let mut listing = Listing::<Value> {
            items_key: "rules",
            items: Vec::new(),
            other_keys: BTreeMap::new(),
        };
        for revision in [0, 7] {
            listing
                .split_page(format!(r#"{{"revision": {revision}, "rules": []}}"#).as_bytes())
                .unwrap();
        }
        assert_eq!(listing.other_keys["revision"], 0);
    }
}
