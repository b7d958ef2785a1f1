//! The hash by which the history and the commands compare the long lists of two policies.

/// Returns the hash of the JSON text of `list`.
pub fn compute_list_digest(list: &serde_json::Value) -> String {
    blake3::hash(list.to_string().as_bytes()).to_string()
}
