//! A selection of sites, servers or replicas by index.

use serde::Deserialize;
use toml::Value;

/// An index (`3`), an inclusive range (`"0-11"`), or a list of those.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(transparent)]
pub struct IndexList(Value);

impl IndexList {
    /// Returns the indexes in the order listed. Each must be below `count`, and occur once.
    pub fn resolve(&self, count: usize) -> Result<Vec<usize>, String> {
        let elements = match &self.0 {
            Value::Array(elements) if elements.is_empty() => return Err("the list is empty".into()),
            Value::Array(elements) => elements.as_slice(),
            element => std::slice::from_ref(element),
        };
        let mut is_listed = vec![false; count];
        let mut indexes = Vec::new();
        for element in elements {
            let (first, last) = parse_bounds(element).ok_or_else(|| {
                format!("expected an index or an ascending range such as \"0-3\", found {element}")
            })?;
            if last >= count {
                return Err(format!(
                    "index {last} is out of range: there are {count}, numbered from 0"
                ));
            }
            if let Some(index) = (first..=last).find(|&index| is_listed[index]) {
                return Err(format!("index {index} is listed twice"));
            }
            is_listed[first..=last].fill(true);
            indexes.extend(first..=last);
        }
        Ok(indexes)
    }
}

fn parse_bounds(element: &Value) -> Option<(usize, usize)> {
    let text = element
        .as_str()
        .map_or_else(|| element.to_string(), str::to_owned);
    let (first, last) = text.split_once('-').unwrap_or((&text, &text));
    let (first, last) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
    (first <= last).then_some((first, last))
}
