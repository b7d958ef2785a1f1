//! Reads JSON lines, or a JSON document whose arrays hold addresses or objects with an address.

use std::borrow::Cow;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::record::{
    ListRecord, ListTable, is_address, is_match_field, names_condition, normalize_name,
};

/// A list whose keys are its addresses would otherwise take quadratic memory.
const MAX_KEY_COUNT: usize = 128;
const MAX_PATH_COUNT: usize = 10_000;
/// The part of a key that a path keeps.
const MAX_PATH_KEY_BYTES: usize = 64;
/// The keys by which an object with one address is taken for an error reply.
const ERROR_KEYS: [&str; 8] = [
    "error", "message", "msg", "detail", "title", "status", "code", "success",
];
/// The cell of a match field whose value is an array or an object. No field accepts it.
const NESTED_VALUE: &str = "[...]";

fn has_address(record: &ListRecord) -> bool {
    record.cells.iter().any(|cell| is_address(cell))
}

pub(super) fn read_records(text: &str) -> serde_json::Result<ListTable<'_>> {
    // The first column is that of bare strings.
    let mut table = ListTable {
        names: vec![String::new()],
        ..ListTable::default()
    };
    let (mut root_count, mut has_error) = (0, false);
    for document in serde_json::Deserializer::from_str(text).into_iter::<&RawValue>() {
        let document = document?;
        let mut root_indexes = Vec::new();
        ValueReader {
            table: &mut table,
            path: &mut Vec::new(),
            root_indexes: Some(&mut root_indexes),
            is_element: false,
        }
        .deserialize(document)?;
        for record in root_indexes.into_iter().map(|index| &table.records[index]) {
            root_count += usize::from(has_address(record));
            let mut cells = table.names.iter().zip(&record.cells);
            has_error |=
                cells.any(|(name, cell)| ERROR_KEYS.contains(&name.as_str()) && !cell.is_empty());
        }
    }
    table.may_be_message = root_count == 1
        && (has_error
            || table
                .records
                .iter()
                .filter(|record| has_address(record))
                .count()
                > 1);
    let mut keys = table.paths.iter().flatten();
    table.may_be_message |= keys.any(|key| key == "error" || key == "errors");
    Ok(table)
}

impl<'a> ValueReader<'_, 'a> {
    fn add_record<E: Error>(&mut self, cells: Vec<Cow<'a, str>>) -> Result<(), E> {
        let ListTable { records, paths, .. } = self.table;
        let record = ListRecord {
            number: records.len() + 1,
            cells,
        };
        if !paths.contains(self.path) && has_address(&record) {
            if paths.len() == MAX_PATH_COUNT {
                return Err(E::custom(format!(
                    "the list has addresses under more than {MAX_PATH_COUNT} keys"
                )));
            }
            paths.insert(self.path.clone());
        }
        records.push(record);
        Ok(())
    }
}

/// Returns the text of a scalar, or [`NESTED_VALUE`]. Each object, and each scalar in an array,
/// becomes a record.
struct ValueReader<'table, 'a> {
    table: &'table mut ListTable<'a>,
    /// The keys from the root to this value.
    path: &'table mut Vec<String>,
    /// The records of the objects that are in no array. `None` inside an array.
    root_indexes: Option<&'table mut Vec<usize>>,
    is_element: bool,
}

impl<'a> DeserializeSeed<'a> for ValueReader<'_, 'a> {
    type Value = Option<Cow<'a, str>>;

    fn deserialize<D: Deserializer<'a>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'a> Visitor<'a> for ValueReader<'_, 'a> {
    type Value = Option<Cow<'a, str>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_borrowed_str<E: Error>(self, text: &'a str) -> Result<Self::Value, E> {
        Ok(Some(text.trim().into()))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        Ok(Some(text.trim().to_owned().into()))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Self::Value, E> {
        Ok(Some(number.to_string().into()))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Self::Value, E> {
        Ok(Some(number.to_string().into()))
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<Self::Value, E> {
        Ok(Some(number.to_string().into()))
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<Self::Value, E> {
        Ok(Some(value.to_string().into()))
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_seq<A: SeqAccess<'a>>(mut self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut address_count = 0;
        let names_range = self.path.last().is_some_and(|key| key.ends_with("range"));
        while let Some(element) = elements.next_element_seed(ValueReader {
            table: self.table,
            path: self.path,
            root_indexes: None,
            is_element: true,
        })? {
            if let Some(text) = element.filter(|text| text != NESTED_VALUE) {
                let may_be_bound = self.is_element || names_range && !text.contains(['/', '-']);
                address_count += usize::from(may_be_bound && is_address(&text));
                self.add_record(vec![text])?;
            }
        }
        if address_count == 2 {
            return Err(Error::custom(
                "a pair of addresses may be a range; write it as \"FIRST-LAST\", or as two entries",
            ));
        }
        Ok(Some(NESTED_VALUE.into()))
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut cells: Vec<Cow<str>> = Vec::new();
        while let Some(key) = entries.next_key::<String>()? {
            let key = normalize_name(&key);
            self.path
                .push(key[..key.floor_char_boundary(MAX_PATH_KEY_BYTES)].to_owned());
            let value = entries.next_value_seed(ValueReader {
                table: self.table,
                path: self.path,
                root_indexes: self.root_indexes.as_deref_mut(),
                is_element: false,
            })?;
            self.path.pop();
            let Some(text) = value.filter(|text| {
                text != NESTED_VALUE || is_match_field(&key) || names_condition(&key)
            }) else {
                continue;
            };
            let names = &mut self.table.names;
            let column = names
                .iter()
                .position(|name| *name == key)
                .unwrap_or_else(|| {
                    names.push(key.clone());
                    names.len() - 1
                });
            if column > MAX_KEY_COUNT {
                return Err(Error::custom(format!(
                    "the list has more than {MAX_KEY_COUNT} distinct keys"
                )));
            }
            cells.resize(cells.len().max(column + 1), Cow::default());
            if !std::mem::replace(&mut cells[column], text).is_empty() {
                return Err(Error::custom(format!("duplicate key `{key:.64}`")));
            }
        }
        if let Some(indexes) = &mut self.root_indexes {
            indexes.push(self.table.records.len());
        }
        self.add_record(cells)?;
        Ok(Some(NESTED_VALUE.into()))
    }
}
