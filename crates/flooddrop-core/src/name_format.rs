//! The syntax of the names that operators choose.

use crate::ValueError;

/// Names of ASCII letters, digits and some punctuation, which start with a letter or digit.
#[derive(Clone, Copy, Debug)]
pub struct NameFormat {
    /// The longest name.
    pub max_bytes: usize,
    /// The characters that a name may have besides letters and digits.
    pub punctuation: &'static str,
}

impl NameFormat {
    /// The name of a site or a host. It becomes a file name, so it has the characters of a host name.
    pub const HOST: Self = Self {
        max_bytes: 253,
        punctuation: "._-",
    };

    /// Returns whether `name` has this format.
    pub fn matches(self, name: &str) -> bool {
        let is_allowed = |character: char| {
            character.is_ascii_alphanumeric() || self.punctuation.contains(character)
        };
        name.len() <= self.max_bytes
            && name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.chars().all(is_allowed)
    }

    /// Checks `name`. The error calls it a `kind` name.
    pub fn validate_name(self, kind: &str, name: &str) -> Result<(), ValueError> {
        if self.matches(name) {
            return Ok(());
        }
        Err(ValueError::new(format!(
            "the {kind} name {:?} must start with a letter or digit, and have at most {} \
             ASCII letters, digits and characters of {:?}",
            &name[..name.floor_char_boundary(2 * self.max_bytes)],
            self.max_bytes,
            self.punctuation
        )))
    }
}
