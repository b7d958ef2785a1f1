//! Proves to each server that an operator has requested its packets' payloads.
//!
//! The asking agent signs the request with the operator's token, once for each server that it asks
//! to answer for a site. An agent's own credential therefore starts no capture, and an agent that
//! receives a request can neither change it nor send it elsewhere. The public keys are in the log's
//! state, so this also works while the log is unreachable.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use flooddrop_core::{Match, ServerId, Signature, convert_to_millis};
use flooddrop_log::{LogState, OperatorSigner};
use flooddrop_runtime::AgentContext;
use parking_lot::Mutex;

use crate::query::{Grant, GrantTerms, Inspection, Job, Task, encode_frame};

/// A grant is valid for this long, by the wall clocks or by log time. One of them is enough, since
/// a clock may be wrong, and log time stands still at a site that is cut off.
const MAX_GRANT_AGE: Duration = Duration::from_mins(5);
/// More than a server's taps can serve in [`MAX_GRANT_AGE`] at the default duration of `top`.
const MAX_USED_GRANTS: usize = 4096;

fn encode_message(terms: &GrantTerms, inspection: &Inspection) -> Vec<u8> {
    encode_frame(&("inspection", terms, inspection))
}

/// Signs the inspections of one API request.
pub(crate) struct GrantIssuer {
    signer: OperatorSigner,
    terms: GrantTerms,
}

impl GrantIssuer {
    /// `token_name` is the name of the token `secret`, unless that is the fleet's own.
    pub(crate) fn new(
        context: &AgentContext,
        secret: &str,
        token_name: Option<Arc<str>>,
        log_time_ms: u64,
    ) -> Self {
        let node = &context.config.node;
        Self {
            signer: OperatorSigner::new(secret, token_name.is_some()),
            terms: GrantTerms {
                token_name,
                asker: node.identity.server,
                site_server: node.identity.server,
                unix_ms: node.emulation.read_unix_ms(),
                log_time_ms,
                nonce: rand::random(),
            },
        }
    }

    /// Lets `site_server` run `job` once on each server of its site.
    pub(super) fn issue_grant(&self, job: &Job, site_server: ServerId) -> Option<Grant> {
        let Job::Inspection(inspection) = job else {
            return None;
        };
        let terms = GrantTerms {
            site_server,
            ..self.terms.clone()
        };
        let signature = self
            .signer
            .sign_message(&encode_message(&terms, inspection));
        Some(Grant { terms, signature })
    }
}

/// The signatures of the last grants that this server has accepted.
#[derive(Default)]
pub(crate) struct UsedGrants(Mutex<VecDeque<Signature>>);

impl UsedGrants {
    /// Checks that `grant` is unused, and permits `inspection` of the packets of `scope` by `route`.
    pub(super) fn accept_grant(
        &self,
        grant: Option<&Grant>,
        (inspection, scope): (&Inspection, &Match),
        route: Route,
        (state, unix_ms): (&LogState, u64),
    ) -> Result<(), String> {
        let Grant { terms, signature } = grant.ok_or("the request has no operator's signature")?;
        let (token_name, message) = (
            terms.token_name.as_deref(),
            encode_message(terms, inspection),
        );
        (state.verify_operator_signature(token_name, scope, &message, signature, unix_ms))
            .map_err(|refusal| refusal.message)?;
        let is_addressed = match route {
            Route::ToSite { asker, own } => (terms.asker, terms.site_server) == (asker, own),
            Route::WithinSite { site_server } => Some(terms.site_server) == site_server,
        };
        let has_author = match &inspection.task {
            Task::Capture(task) => task.author.token == terms.token_name,
            Task::Top(_) => true,
        };
        if !is_addressed || !has_author {
            return Err("the operator's signature is for another server or author".into());
        }
        let log_age_ms =
            (terms.log_time_ms > 0).then(|| state.time_ms().abs_diff(terms.log_time_ms));
        let age_ms = unix_ms
            .abs_diff(terms.unix_ms)
            .min(log_age_ms.unwrap_or(u64::MAX));
        if age_ms > convert_to_millis(MAX_GRANT_AGE) {
            return Err(format!(
                "the time of the operator's signature differs from this server's by {} s, but the limit is {} s",
                age_ms / 1000,
                MAX_GRANT_AGE.as_secs()
            ));
        }
        let mut signatures = self.0.lock();
        if signatures.contains(signature) {
            return Err("the operator's signature was already used".into());
        }
        if signatures.len() >= MAX_USED_GRANTS {
            signatures.pop_front();
        }
        signatures.push_back(*signature);
        Ok(())
    }
}

/// How a request has reached this server, by its connection's certificate.
#[derive(Clone, Copy)]
pub(super) enum Route {
    /// The server `own` is to answer for its site.
    ToSite { asker: ServerId, own: ServerId },
    /// It is to answer for itself. `site_server` is the peer, if that is of the same site.
    WithinSite { site_server: Option<ServerId> },
}

#[cfg(test)]
mod tests {
    use flooddrop_core::{Author, FeatureLevel};
    use flooddrop_log::{
        Command, Genesis, Operation, StateMachine, Submission, TokenAccess, TokenSpec,
        TokenVerifier,
    };

    use super::*;
    use crate::query::CaptureTask;

    const UNIX_MS: u64 = 1_800_000_000_000;
    const HOUR_MS: u64 = 3_600_000;
    const SITE_SERVER: ServerId = ServerId(2);
    const ROUTE: Route = Route::WithinSite {
        site_server: Some(SITE_SERVER),
    };

    /// Returns a state with three tokens, whose secrets are their names.
    fn build_state() -> LogState {
        let mut command = Command::create_log(Genesis::default(), UNIX_MS, FeatureLevel::V4);
        for (name, access, prefix) in [
            ("oncall", TokenAccess::Operator, None),
            ("viewer", TokenAccess::ReadOnly, None),
            ("shop", TokenAccess::Operator, Some("192.0.2.0/24")),
        ] {
            let operation = Operation::CreateToken(TokenSpec {
                name: name.into(),
                verifier: TokenVerifier::from_secret(name),
                access,
                prefixes: prefix.iter().map(|text| text.parse().unwrap()).collect(),
                ttl: None,
                rule_quota: None,
            });
            let submission =
                Submission::new(0, Author::default(), &LogState::default(), &operation);
            command.submissions.push(submission);
        }
        let mut machine = StateMachine::default();
        machine.apply(&command);
        machine.state().clone()
    }

    fn build_capture(token_name: &str) -> Inspection {
        Inspection {
            matcher: Match::default(),
            duration: Duration::from_secs(1),
            task: Task::Capture(CaptureTask {
                packet_count: 1,
                first_batch_length: 1,
                scope: String::new(),
                author: Author {
                    token: Some(token_name.into()),
                    ..Author::default()
                },
            }),
        }
    }

    /// `ages_ms` are the grant's ages by the wall clock and by log time.
    fn sign_capture(name: &str, secret: &str, capture: &Inspection, ages_ms: [u64; 2]) -> Grant {
        let issuer = GrantIssuer {
            signer: OperatorSigner::new(secret, true),
            terms: GrantTerms {
                token_name: Some(name.into()),
                asker: ServerId(1),
                site_server: ServerId(1),
                unix_ms: UNIX_MS - ages_ms[0],
                log_time_ms: UNIX_MS - ages_ms[1],
                nonce: 0,
            },
        };
        issuer
            .issue_grant(&capture.clone().into(), SITE_SERVER)
            .unwrap()
    }

    fn accept_grant(
        grants: &UsedGrants,
        grant: Option<&Grant>,
        capture: &Inspection,
        route: Route,
    ) -> Result<(), String> {
        let scope = capture.find_operator_scope().unwrap();
        grants.accept_grant(grant, (capture, &scope), route, (&build_state(), UNIX_MS))
    }

    #[test]
    fn grant_needs_a_recent_signature_of_an_unconfined_operator() {
        for (name, secret, author, ages_ms, expected) in [
            ("oncall", "oncall", "oncall", [HOUR_MS, 0], ""),
            ("oncall", "oncall", "oncall", [0, HOUR_MS], ""),
            ("oncall", "oncall", "oncall", [HOUR_MS; 2], "by 3600 s"),
            (
                "oncall",
                "oncall",
                "shop",
                [0; 2],
                "another server or author",
            ),
            ("oncall", "viewer", "oncall", [0; 2], "not valid"),
            ("viewer", "viewer", "viewer", [0; 2], "read-only"),
            ("shop", "shop", "shop", [0; 2], "confined"),
            ("former", "former", "former", [0; 2], "revoked"),
        ] {
            let capture = build_capture(author);
            let grant = sign_capture(name, secret, &capture, ages_ms);
            let result = accept_grant(&UsedGrants::default(), Some(&grant), &capture, ROUTE);
            let cause = result.err().unwrap_or_default();
            assert!(
                cause.contains(expected) && cause.is_empty() == expected.is_empty(),
                "{cause}"
            );
        }
    }

    #[test]
    fn grant_is_valid_once_for_its_inspection_and_its_route() {
        let (grants, capture) = (UsedGrants::default(), build_capture("oncall"));
        let grant = sign_capture("oncall", "oncall", &capture, [0; 2]);
        let longer = Inspection {
            duration: Duration::from_secs(2),
            ..capture.clone()
        };
        let build_route = |asker, own| Route::ToSite {
            asker: ServerId(asker),
            own: ServerId(own),
        };
        let other_peers =
            [None, Some(ServerId(3))].map(|site_server| Route::WithinSite { site_server });
        for route in other_peers
            .into_iter()
            .chain([build_route(3, 2), build_route(1, 3)])
        {
            accept_grant(&grants, Some(&grant), &capture, route).unwrap_err();
        }
        accept_grant(&grants, None, &capture, ROUTE).unwrap_err();
        accept_grant(&grants, Some(&grant), &longer, ROUTE).unwrap_err();
        accept_grant(&grants, Some(&grant), &capture, build_route(1, 2)).unwrap();
        let cause = accept_grant(&grants, Some(&grant), &capture, ROUTE).unwrap_err();
        assert!(cause.contains("already used"), "{cause}");
    }
}
