//! Collects the pages of a listing.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::client::{Client, Query};
use crate::format::format_text;

const PAGE_LENGTH: usize = 10_000;

/// Serializes as the last page, with the items of all pages.
pub(crate) struct Listing {
    items_key: &'static str,
    /// Unparsed, since a rule takes 300 bytes as text and 4 KB as a [`Value`].
    items: Vec<Box<RawValue>>,
    other_keys: BTreeMap<String, Value>,
}

impl Listing {
    /// Follows `next_cursor` until the last page, or `limit` items.
    pub(crate) fn fetch(
        client: &Client,
        path: &str,
        query: &Query,
        items_key: &'static str,
        limit: usize,
    ) -> Result<Self> {
        let mut listing = Self {
            items_key,
            items: Vec::new(),
            other_keys: BTreeMap::new(),
        };
        loop {
            let page_query = query
                .clone()
                .with("limit", PAGE_LENGTH.min(limit - listing.items.len()))
                .with_optional("cursor", listing.get_next_cursor());
            let response = client.get_response(path, &page_query)?;
            let mut page: BTreeMap<String, &RawValue> = serde_json::from_slice(response.body())
                .context("the reply is not a JSON object")?;
            let items = page
                .remove(items_key)
                .with_context(|| format!("the reply has no `{items_key}`"))?;
            listing
                .items
                .append(&mut serde_json::from_str(items.get())?);
            listing.other_keys = page
                .into_iter()
                .map(|(key, value)| Ok((key, serde_json::from_str(value.get())?)))
                .collect::<Result<_>>()?;
            if listing.get_next_cursor().is_none() || listing.items.len() >= limit {
                return Ok(listing);
            }
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub(crate) fn get_next_cursor(&self) -> Option<String> {
        self.other_keys
            .get("next_cursor")
            .filter(|cursor| !cursor.is_null())
            .map(format_text)
    }

    /// Parses one item at a time.
    pub(crate) fn iter_items<T: DeserializeOwned>(
        &self,
    ) -> impl DoubleEndedIterator<Item = Result<T>> {
        self.items
            .iter()
            .map(|item| Ok(serde_json::from_str(item.get())?))
    }

    /// Collects the result of `convert` for each item.
    pub(crate) fn map_items<I: DeserializeOwned, T>(
        &self,
        mut convert: impl FnMut(I) -> T,
    ) -> Result<Vec<T>> {
        self.iter_items()
            .map(|item| item.map(&mut convert))
            .collect()
    }
}

impl Serialize for Listing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (key, value) in &self.other_keys {
            map.serialize_entry(key, value)?;
        }
        map.serialize_entry(self.items_key, &self.items)?;
        map.end()
    }
}
