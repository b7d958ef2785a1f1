//! The commands, one module for each noun.

mod adoption;
mod allow;
mod attacks;
mod blackhole;
mod capture;
mod existing_rules;
mod explain;
mod feed;
mod history;
mod host;
mod inspection_scope;
mod overrides;
mod policy;
mod policy_changes;
mod report;
mod rule;
mod rule_export;
mod rule_import;
mod rule_list;
mod rule_options;
mod rule_withdrawal;
mod set;
mod site_names;
mod status;
mod suppression;
mod token;
mod top;
mod upgrade;
mod upstream;
mod watch;
mod withdrawal_target;

use anyhow::Result;

use crate::arguments::WriteOptions;
use crate::client::{Client, WriteMethod};
use crate::format::get_items;
use crate::query::QueryParameters;
use crate::{ConnectionOptions, Output, format_table, run_with_spinner};

/// A command that talks to an agent.
#[derive(Debug, clap::Subcommand)]
#[command(about = None, long_about = None)]
#[expect(private_interfaces, reason = "only clap builds the variants")]
pub enum ClientCommand {
    /// Show attacks, dropped traffic, and whether every server is current
    #[command(after_help = "Examples:\n  flooddrop status\n  flooddrop status --site ams")]
    Status(status::StatusCommand),
    /// List attacks, or show one with its evidence
    #[command(
        after_help = "Examples:\n  flooddrop attacks --active\n  flooddrop attacks --address 198.18.0.1 --since 7d\n  flooddrop attacks 0-5f3a9c0d12e4b687 --pcap evidence.pcap"
    )]
    Attacks(attacks::AttacksCommand),
    /// Report the incidents, and each rule's dropped and would-drop packets, over all sites
    #[command(
        after_help = "Examples:\n  flooddrop report --since 7d\n  flooddrop report --since 7d --prefix 198.18.0.0/24 --html report.html\n  flooddrop report --rule g42"
    )]
    Report(report::ReportCommand),
    /// Show the heaviest traffic, live on a terminal
    #[command(
        after_help = "Examples:\n  flooddrop top --all-sites\n  flooddrop top dst_addr=198.18.0.1 --by src_prefix --site ams\n  flooddrop top dst_port=53 --by dns_name --json"
    )]
    Top(top::TopCommand),
    /// Write the bytes of matching packets, dropped ones included, as pcapng
    #[command(
        after_help = "Examples:\n  flooddrop capture dst_addr=198.18.0.1 --site ams --output flood.pcapng\n  flooddrop capture dst_port=53 --count 20 --output - | tshark -r -"
    )]
    Capture(capture::CaptureCommand),
    /// Name the rule or allowlist entry that decides a packet
    #[command(
        after_help = "Example:\n  flooddrop explain src_addr=192.0.2.7 dst_addr=198.18.0.1 protocol=tcp dst_port=443 tcp_flags=S length=60"
    )]
    Explain(explain::ExplainCommand),
    /// Add, inspect and withdraw rules
    #[command(
        subcommand,
        after_help = "Examples:\n  flooddrop rule list --origin automatic\n  flooddrop rule withdraw g42 --reason 'false positive'"
    )]
    Rule(rule::RuleCommand),
    /// List and remove the lists that `rule import --feed` keeps current
    #[command(subcommand, after_help = "Example:\n  flooddrop feed list")]
    Feed(feed::FeedCommand),
    /// Edit the allowlist: traffic that is never dropped
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop allow add 192.0.2.0/24 --reason monitoring"
    )]
    Allow(allow::AllowCommand),
    /// Make the routers drop all traffic to one address, to save the sites' other traffic
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop blackhole add 198.18.0.1 --ttl 15m"
    )]
    Blackhole(blackhole::BlackholeCommand),
    /// Manage named sets of source addresses, which rules refer to as `src_addr=@NAME`
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop set import scanners list.txt"
    )]
    Set(set::SetCommand),
    /// Show or change thresholds, protected prefixes and the mode
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop policy set threshold_pps=2M"
    )]
    Policy(policy::PolicyCommand),
    /// Manage what detection ignores after an automatic rule was withdrawn
    #[command(
        subcommand,
        after_help = "Examples:\n  flooddrop suppression list\n  flooddrop suppression clear g42"
    )]
    Suppression(suppression::SuppressionCommand),
    /// Stop dropping on one server or site at once, without the rule log
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop override set all --scope site --reason 'ticket 42'"
    )]
    Override(overrides::OverrideCommand),
    /// Show what a site's routers filter ahead of its uplink
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop upstream list --site ams"
    )]
    Upstream(upstream::UpstreamCommand),
    /// Give people and programs tokens of their own
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop token create alice > alice.token"
    )]
    Token(token::TokenCommand),
    /// Turn on a release's new features once every node runs it
    #[command(subcommand, after_help = "Example:\n  flooddrop upgrade finish")]
    Upgrade(upgrade::UpgradeCommand),
    /// Invite new hosts, revoke retired ones, and follow a key rotation
    #[command(
        subcommand,
        after_help = "Example:\n  flooddrop host revoke ams-7 --reason 'disk stolen'"
    )]
    Host(host::HostCommand),
    /// Search past attacks and changes
    #[command(
        after_help = "Examples:\n  flooddrop history --address 198.18.0.1 --since 2h\n  flooddrop history --category operator --since 2027-01-08"
    )]
    History(history::HistoryCommand),
    /// Print each change as this server's filter applies it
    #[command(after_help = "Example:\n  flooddrop watch --json | jq .rule.match")]
    Watch,
    /// After a restore, make agents that are ahead of the log discard their newer rules
    #[command(after_help = "Example:\n  flooddrop adopt-log --reason 'restored from backup'")]
    AdoptLog(WriteOptions),
}

impl ClientCommand {
    /// Runs the command and prints its result.
    pub fn execute(self, connection: &ConnectionOptions, output: Output) -> Result<()> {
        let session = &Session {
            client: connection.create_client()?,
            output,
        };
        match self {
            Self::Status(command) => command.execute(session),
            Self::Attacks(command) => command.execute(session),
            Self::Report(command) => command.execute(session),
            Self::Top(command) => command.execute(session),
            Self::Capture(command) => command.execute(session),
            Self::Explain(command) => command.execute(session),
            Self::Rule(command) => command.execute(session),
            Self::Feed(command) => command.execute(session),
            Self::Upstream(command) => command.execute(session),
            Self::Token(command) => command.execute(session),
            Self::Upgrade(command) => command.execute(session),
            Self::Allow(command) => command.execute(session),
            Self::Blackhole(command) => command.execute(session),
            Self::Set(command) => command.execute(session),
            Self::Policy(command) => command.execute(session),
            Self::Suppression(command) => command.execute(session),
            Self::Override(command) => command.execute(session),
            Self::Host(command) => command.execute(session),
            Self::History(command) => command.execute(session),
            Self::Watch => watch::watch_events(session),
            Self::AdoptLog(options) => adoption::adopt_log(session, &options),
        }
    }
}

/// The agent that a command asks, and the form of its result.
struct Session {
    client: Client,
    output: Output,
}

impl Session {
    /// Returns the directory's entry for the site with this name or number.
    fn fetch_site(&self, site: impl std::fmt::Display) -> Result<serde_json::Value> {
        let [entry] = <[_; 1]>::try_from(self.fetch_sites(&site)?).map_err(|sites| {
            anyhow::anyhow!(
                "{site} selects {} sites, but this command takes one",
                sites.len()
            )
        })?;
        Ok(entry)
    }

    /// Like [`Self::fetch_site`], but `label=VALUE` can select several.
    fn fetch_sites(&self, selector: impl std::fmt::Display) -> Result<Vec<serde_json::Value>> {
        let query = QueryParameters::default().with("site", selector);
        let mut directory = self.client.query_json("/v1/directory", &query)?;
        Ok(serde_json::from_value(directory["sites"].take())?)
    }

    /// Sends a write to the log, and prints `confirmation` with the ID and revision of the reply.
    fn save_change(
        &self,
        path: &str,
        write: WriteMethod<'_>,
        options: &WriteOptions,
        confirmation: &str,
    ) -> Result<()> {
        self.print_confirmation(&self.send_write(path, write, options)?, confirmation)
    }

    fn send_write(
        &self,
        path: &str,
        write: WriteMethod<'_>,
        options: &WriteOptions,
    ) -> Result<serde_json::Value> {
        run_with_spinner("Saving", || self.client.send_write(path, write, options))
    }

    /// Prints the array `name` of the reply to `GET /v1/NAME`.
    fn print_list<const N: usize>(
        &self,
        name: &str,
        empty_message: &str,
        header: [&str; N],
        format_row: impl Fn(&serde_json::Value) -> [String; N],
    ) -> Result<()> {
        let reply = self.client.get_json(&format!("/v1/{name}"))?;
        self.output
            .print_result(&reply, |reply| match get_items(&reply[name]) {
                [] => empty_message.to_owned(),
                items => format_table(header, items.iter().map(format_row)),
            })
    }

    fn print_confirmation(&self, reply: &serde_json::Value, confirmation: &str) -> Result<()> {
        self.output.print_result(reply, |reply| {
            let id = reply["id"]
                .as_str()
                .map(|id| format!(" {id}"))
                .unwrap_or_default();
            let revision = reply["revision"]
                .as_u64()
                .map(|revision| format!(" (revision {revision})"));
            format!("{confirmation}{id}{}.", revision.unwrap_or_default())
        })
    }
}
