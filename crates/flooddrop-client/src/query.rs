//! The query string of a request.

use std::fmt::Display;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct QueryParameters(pub(crate) Vec<(&'static str, String)>);

impl QueryParameters {
    pub(crate) fn with(self, key: &'static str, value: impl Display) -> Self {
        self.with_optional(key, Some(value))
    }

    pub(crate) fn with_optional(mut self, key: &'static str, value: Option<impl Display>) -> Self {
        self.0.extend(value.map(|value| (key, value.to_string())));
        self
    }
}
