//! `rule`: adds, updates and withdraws rules.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use flooddrop_config::FleetDirectory;
use flooddrop_core::RuleId;
use serde_json::{Value, json};

use super::Session;
use super::rule_export::ExportCommand;
use super::rule_import::ImportCommand;
use super::rule_list::{RuleFilter, build_rule_path, list_rules, show_rule};
use super::rule_options::{ActionOptions, RuleOptions};
use super::rule_withdrawal::withdraw_rules;
use super::site_names::SiteNames;
use super::withdrawal_target::WithdrawalTarget;
use crate::arguments::{WriteOptions, parse_match_terms, parse_path_segment};
use crate::client::WriteMethod;
use crate::format::{format_bit_rate, format_duration, format_fields, format_quantity, join_items};
use crate::output::{format_properties, print_text};
use crate::query::QueryParameters;
use crate::rule_file::{ListedRule, ONE_WAY_FLOW_NOTE, RuleSpecification, SiteReference};

/// How long `rule update` retries while others change the rule.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(10);

const ADD_HELP: &str = "Fields:
  dst_addr, src_addr    an address, prefix or range; a bare one is src_addr, which also takes a set: @NAME
  protocol              tcp, udp, icmp, icmpv6, gre, esp or a number
  tcp_flags             letters from FSRPAUEC: exact (S), or value/mask (S/SA)
  fragment              none, first or later
  connection            established, new, closed or unknown, or several (new+closed)
  spare                 opening, to exclude DNS queries and QUIC Initial packets
  src_port, dst_port, length, ttl, tcp_window, icmp_type, icmp_code, payload_prefix
                        a number or a range (1024-65535)
  payload               OFFSET:HEX[/MASK]: up to 8 bytes of the transport payload, at offset 0 to 56
  dns_name              the DNS queries for a name and its subdomains, in any letter case

Examples:
  flooddrop rule add dst_addr=198.18.0.1 protocol=udp src_port=123 --dry-run
  flooddrop rule add dst_addr=198.18.0.53 dst_port=53 dns_name=bank.example
  flooddrop rule add 192.0.2.0/24 --ttl 10m --reason 'ticket 42'
  flooddrop rule add dst_addr=198.18.0.0/24 protocol=icmp --pps 20k
  flooddrop rule add dst_addr=198.18.0.53 dst_port=53 --pps 200 --per-source
  flooddrop rule add 192.0.2.0/24 --site ams --mode observe";

#[derive(Debug, clap::Args)]
pub(super) struct AddCommand {
    /// The conditions, all of which a packet must meet
    #[arg(required = true, value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Estimate from recent samples what the rule would match, and save nothing. The samples are
    /// those of the first --site, or of the server that is asked
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: RuleOptions,
    #[command(flatten)]
    write: WriteOptions,
}

impl AddCommand {
    pub(super) fn execute(self, session: &Session, action: ActionOptions) -> Result<()> {
        let mut specification = RuleSpecification::from(parse_match_terms(&self.terms)?);
        self.options.apply_options(action, &mut specification);
        let body = json!(specification);
        if self.dry_run {
            let mut site = self.options.sites.first().cloned();
            if let Some(selector) =
                site.take_if(|it| it.starts_with(FleetDirectory::LABEL_SELECTOR))
            {
                let sites = session.fetch_sites(selector)?;
                site = sites
                    .first()
                    .and_then(|it| it["name"].as_str())
                    .map(str::to_owned);
            }
            let query = QueryParameters::default().with_optional("site", site);
            let estimate = session
                .client
                .post_query("/v1/rules/dry-run", &query, &body)?;
            return session.output.print_result(&estimate, |estimate| {
                let text = format_estimate(estimate, specification.spares_one_way_flows());
                match estimate["breadth"].as_str() {
                    Some(cause) => format!("{text}\nSaving needs --confirm-broad: {cause}."),
                    None => text,
                }
            });
        }
        session.save_change("/v1/rules", WriteMethod::Post(&body), &self.write, "Saved")?;
        print_saved_rule(session, &specification)
    }
}

fn print_saved_rule(session: &Session, specification: &RuleSpecification) -> Result<()> {
    if session.output.json {
        return Ok(());
    }
    print_text(&specification.format_summary())?;
    if specification.spares_one_way_flows() {
        print_text(ONE_WAY_FLOW_NOTE)?;
    }
    match specification.matcher.get_later_fragment_match() {
        Some(fragments) if specification.action.as_deref() == Some("allow") => print_text(
            &format!("So that its datagrams arrive whole, it also allows {fragments}."),
        ),
        _ => Ok(()),
    }
}

fn format_estimate(estimate: &Value, spares_one_way_flows: bool) -> String {
    let get_quantity = |key: &str| format_quantity(&estimate[key]);
    let servers = match estimate["server_count"].as_u64() {
        Some(count @ 2..) => format!("{count} servers"),
        _ => "one server".to_owned(),
    };
    if estimate["total_pps"] == 0 && estimate["sample_count"] == 0 {
        return format!(
            "Nothing was saved. Found no recent samples on {servers}; name a site with traffic in --site."
        );
    }
    let window = format_duration(Duration::from_millis(
        estimate["window_ms"].as_u64().unwrap_or_default(),
    ));
    let rates = [
        (
            if spares_one_way_flows {
                "Would match at most"
            } else {
                "Would match"
            },
            format!(
                "{} of {} pps, {}",
                get_quantity("matched_pps"),
                get_quantity("total_pps"),
                format_bit_rate(&estimate["matched_bps"])
            ),
        ),
        (
            "Passing now",
            format!("{} pps of that", get_quantity("newly_matched_pps")),
        ),
    ];
    let details = if estimate["header_matched_pps"].is_null() {
        let (matched_count, count) = (&estimate["matched_sample_count"], &estimate["sample_count"]);
        vec![
            (
                "Samples",
                format!("{matched_count} of {count} in the last {window}"),
            ),
            (
                "Examples",
                join_items(&estimate["example_headers"], "\n", format_fields),
            ),
        ]
    } else {
        vec![(
            "By header alone",
            format!("{} pps", get_quantity("header_matched_pps")),
        )]
    };
    let properties = format_properties(rates.into_iter().chain(details));
    let text = format!("Nothing was saved. Estimated for {servers}:\n{properties}");
    if spares_one_way_flows {
        format!("{text}\n{ONE_WAY_FLOW_NOTE}")
    } else {
        text
    }
}

#[derive(Debug, clap::Args)]
pub(super) struct UpdateCommand {
    /// The rule's ID
    id: RuleId,
    /// The whole new match [default: unchanged]
    #[arg(value_name = "FIELD=VALUE")]
    terms: Vec<String>,
    /// Remove the expiry
    #[arg(long, conflicts_with = "ttl")]
    no_expiry: bool,
    /// Apply at every site
    #[arg(long, conflicts_with = "sites")]
    all_sites: bool,
    #[command(flatten)]
    action: ActionOptions,
    #[command(flatten)]
    options: RuleOptions,
    #[command(flatten)]
    write: WriteOptions,
}

impl UpdateCommand {
    /// Reads the rule again if it changes before the update is saved.
    fn execute(self, session: &Session) -> Result<()> {
        let deadline = Instant::now() + CONFLICT_TIMEOUT;
        // `--mode enforce` clears the mode, so this tells it from an omitted option.
        let mut edit = RuleSpecification {
            mode: Some(flooddrop_core::Mode::Enforce),
            ..RuleSpecification::default()
        };
        self.options.apply_options(self.action, &mut edit);
        let write = self.write.with_fingerprint(&json!({
            "id": self.id, "terms": self.terms, "action": self.action.get_name(), "edit": edit,
            "no_expiry": self.no_expiry, "all_sites": self.all_sites,
        }));
        let mut attempt = 0;
        loop {
            match self.try_update(session, &write.for_part(attempt)) {
                Err(error)
                    if error.to_string().ends_with("(precondition_failed)")
                        && Instant::now() < deadline =>
                {
                    std::thread::sleep(Duration::from_millis(rand::random_range(10..200)));
                    attempt += 1;
                }
                result => return result,
            }
        }
    }

    fn try_update(&self, session: &Session, write: &WriteOptions) -> Result<()> {
        let path = build_rule_path(self.id);
        let mut rule: ListedRule = serde_json::from_value(session.client.get_json(&path)?)?;
        if self.no_expiry {
            rule.expires_at_unix_ms = None;
        }
        let version = rule.version.context("the rule has no version")?;
        let tag = format!("\"{version}\"");
        let mut specification = RuleSpecification::from(rule);
        if let Some(feed) = specification.feed {
            bail!(
                "{} belongs to the feed {feed}; change it with `rule import --feed {feed}`",
                self.id
            );
        }
        // The breadth of an unchanged match was accepted when it was saved.
        specification.confirm_broad = self.terms.is_empty()
            && self
                .action
                .get_name()
                .is_none_or(|name| Some(name) == specification.action.as_deref());
        if !self.terms.is_empty() {
            specification.matcher = parse_match_terms(&self.terms)?;
        }
        if self.all_sites {
            specification.sites.clear();
        }
        self.options.apply_options(self.action, &mut specification);
        let mut body = json!(specification);
        if self.options.ttl.is_none()
            && let Some(fields) = body.as_object_mut()
            && fields.shift_remove("ttl_s").is_some()
        {
            body["keep_expiry"] = true.into();
        }
        let reply = session.send_write(&path, WriteMethod::PutIfMatch(&body, &tag), write)?;
        if reply["version"]
            .as_u64()
            .is_some_and(|saved| saved < version.into())
        {
            return session.print_confirmation(&reply, "An earlier attempt has updated");
        }
        session.print_confirmation(&reply, "Updated")?;
        let mut site_names = SiteNames::new(session);
        for site in &mut specification.sites {
            *site = SiteReference::Name(site_names.resolve_name(site));
        }
        print_saved_rule(session, &specification)
    }
}

#[derive(Debug, clap::Subcommand)]
pub(super) enum RuleCommand {
    /// Add a rule
    #[command(after_help = ADD_HELP)]
    Add {
        #[command(flatten)]
        action: ActionOptions,
        #[command(flatten)]
        command: AddCommand,
    },
    /// List the rules that the server enforces, with what they matched there. A search also finds other sites' local rules
    #[command(
        after_help = "Examples:\n  flooddrop rule list --address 198.18.0.1\n  flooddrop rule list --search 'src_port=123' --json"
    )]
    List(RuleFilter),
    /// Show a rule with its author or evidence
    #[command(after_help = "Example:\n  flooddrop rule show g42")]
    Show {
        /// The rule's ID
        id: RuleId,
    },
    /// Change a rule, keeping what is not given. An automatic rule becomes yours
    #[command(
        after_help = "Examples:\n  flooddrop rule update g42 --ttl 2h\n  flooddrop rule update g42 --mode enforce --all-sites"
    )]
    Update(UpdateCommand),
    /// End rules everywhere. Detection then ignores an automatic rule's traffic for `suppress_s`
    #[command(after_help = "Example:\n  flooddrop rule withdraw g42 --reason 'false positive'")]
    Withdraw {
        /// The IDs of rules or of attacks, at most 10,000
        #[arg(required = true, value_name = "ID", value_parser = parse_path_segment)]
        ids: Vec<String>,
        #[command(flatten)]
        write: WriteOptions,
    },
    /// Add all rules of an address list or a JSON export, or none
    #[command(
        after_help = "Examples:\n  flooddrop rule import blocklist.txt --ttl 1d\n  flooddrop rule import rules.json\n  flooddrop rule import scanners.csv --feed scanners --dry-run"
    )]
    Import {
        #[command(flatten)]
        action: ActionOptions,
        #[command(flatten)]
        command: ImportCommand,
    },
    /// Write the log's rules in a form that `rule import` reads
    #[command(
        after_help = "Examples:\n  flooddrop rule export rules.json --origin operator\n  flooddrop rule export --action allow --format list"
    )]
    Export(ExportCommand),
}

impl RuleCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        match self {
            Self::Add { action, command } => command.execute(session, action),
            Self::List(filter) => list_rules(session, filter),
            Self::Show { id } => show_rule(session, id),
            Self::Update(command) => command.execute(session),
            Self::Withdraw { ids, write } => {
                let targets = ids
                    .iter()
                    .map(|id| WithdrawalTarget::fetch_by_id(session, id));
                withdraw_rules(session, &targets.collect::<Result<Vec<_>>>()?, &write)
            }
            Self::Import { action, command } => command.execute(session, action),
            Self::Export(command) => command.execute(session),
        }
    }
}
