//! `adopt-log`: makes diverged agents take the log's state, without reviving revoked access.
//!
//! The replicas repeat the revocations that enough agents report. Any other is known only to the
//! diverged agents, and only until they adopt the log. The agent repeats those itself, unless the request
//! was retried.

use anyhow::Result;
use serde_json::Value;

use super::Session;
use crate::arguments::WriteOptions;
use crate::client::WriteMethod;
use crate::format::{format_text, get_items, is_diverged};

/// A host that was enrolled, or added to the inventory, has at least this number.
const MIN_HASHED_NUMBER: u64 = 1 << 30;

/// The revoked hosts and the named tokens in one agent's state.
struct AccessState {
    revocations: Value,
    tokens: Value,
}

impl AccessState {
    fn fetch(session: &Session) -> Result<Self> {
        let fetch_list =
            |name: &str| anyhow::Ok(session.client.get_json(&format!("/v1/{name}"))?[name].take());
        Ok(Self {
            revocations: fetch_list("revocations")?,
            tokens: fetch_list("tokens")?,
        })
    }

    /// Leaves out the tokens `names`, which the agent lacked only because of an earlier restore.
    fn remove_tokens(&mut self, names: &Value) {
        if let Some(tokens) = self.tokens.as_array_mut() {
            tokens.retain(|token| !get_items(names).contains(&token["name"]));
        }
    }

    /// Returns the description, path and method of each write that revokes what `adopted` permits
    /// and this state does not.
    fn list_missing_revocations(
        &self,
        adopted: &Self,
    ) -> Vec<(String, String, WriteMethod<'static>)> {
        let hosts =
            subtract_items(&self.revocations, &adopted.revocations, &["server"]).map(|host| {
                let name = format_text(if host["name"].is_string() {
                    &host["name"]
                } else {
                    &host["server"]
                });
                // A small number could be another host's name. The name of an enrolled host could be
                // its replacement's, or be unknown to the log.
                let number = host["server"]
                    .as_u64()
                    .filter(|it| *it >= MIN_HASHED_NUMBER);
                let segment = number.map_or_else(|| name.clone(), |number| number.to_string());
                (
                    format!("the host {name}"),
                    format!("/v1/revocations/{segment}"),
                    WriteMethod::PutEmpty,
                )
            });
        let keys = &["name", "created_at_unix_ms"];
        let tokens = subtract_items(&adopted.tokens, &self.tokens, keys).map(|token| {
            let name = format_text(&token["name"]);
            (
                format!("the token {name}"),
                format!("/v1/tokens/{name}"),
                WriteMethod::Delete,
            )
        });
        hosts.chain(tokens).collect()
    }
}

/// Returns the elements of `items` that equal no element of `others` in all of `keys`.
fn subtract_items<'a>(
    items: &'a Value,
    others: &Value,
    keys: &[&str],
) -> impl Iterator<Item = &'a Value> {
    get_items(items).iter().filter(|item| {
        !get_items(others)
            .iter()
            .any(|other| keys.iter().all(|key| item[key] == other[key]))
    })
}

fn print_revocation(description: &str) {
    eprintln!("Revoked {description}, which the restored log permitted and this agent did not.");
}

pub(super) fn adopt_log(session: &Session, options: &WriteOptions) -> Result<()> {
    let status = session.client.get_json("/v1/status")?;
    let previous = is_diverged(&status)
        .then(|| AccessState::fetch(session))
        .transpose()?;
    let adopt_and_revoke = || {
        let reply = session.send_write("/v1/log/adopt", WriteMethod::PostEmpty, options)?;
        for name in get_items(&reply["revoked_tokens"]) {
            print_revocation(&format!("the token {}", format_text(name)));
        }
        for server in get_items(&reply["revoked_servers"]) {
            let mut hosts = previous.iter().flat_map(|it| get_items(&it.revocations));
            let host = hosts.find(|host| host["server"] == *server && host["name"].is_string());
            let name = host.map_or(server, |host| &host["name"]);
            print_revocation(&format!("the host {}", format_text(name)));
        }
        if let Some(previous) = &previous {
            let mut adopted = AccessState::fetch(session)?;
            adopted.remove_tokens(&reply["restored_tokens"]);
            for (description, path, write) in previous.list_missing_revocations(&adopted) {
                let mut options = options.clone();
                options.part.clone_from(&path);
                if let Err(error) = session.send_write(&path, write, &options) {
                    // The leader may have repeated the same revocation meanwhile.
                    let current = AccessState::fetch(session)?;
                    let missing = previous.list_missing_revocations(&current);
                    if missing.iter().any(|(_, other, _)| *other == path) {
                        return Err(error.context(format!("cannot revoke {description}")));
                    }
                }
                print_revocation(&description);
            }
        }
        anyhow::Ok(reply)
    };
    let reply = adopt_and_revoke().inspect_err(|_| {
        if previous.is_some() {
            eprintln!("If the agents adopt the log, check `flooddrop host list-revoked` and `flooddrop token list`.");
        }
    })?;
    session.print_confirmation(&reply, "Adopted the log")
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn access_that_the_diverged_agent_refused_is_revoked_again() {
        let build_token = |name, time_ms| json!({"name": name, "created_at_unix_ms": time_ms});
        let previous = AccessState {
            revocations: json!([{"server": 1, "name": "ams-1"}, {"server": 2, "name": "ams-2"}, {"server": 9, "name": null}]),
            tokens: json!([
                build_token("kept", 1),
                build_token("replaced", 5),
                build_token("lost", 6)
            ]),
        };
        let mut adopted = AccessState {
            revocations: json!([{"server": 1, "name": "ams-1"}, {"server": 3, "name": "ams-3"}]),
            tokens: json!([
                build_token("kept", 1),
                build_token("replaced", 2),
                build_token("revoked", 3),
                build_token("restored", 4)
            ]),
        };
        adopted.remove_tokens(&json!(["restored"]));
        let writes = previous.list_missing_revocations(&adopted);
        assert_eq!(
            writes.iter().map(|(_, path, _)| path).collect::<Vec<_>>(),
            [
                "/v1/revocations/ams-2",
                "/v1/revocations/9",
                "/v1/tokens/replaced",
                "/v1/tokens/revoked"
            ]
        );
    }
}
