//! Every benchmark of flooddrop. `benchmarks/run` builds this program and checks for the peers.

mod detection;
mod fanout;
mod figures;
mod filter;
mod flows;
mod interfaces;
mod kernel;
mod process;
mod report;
mod saturation;
mod scenarios;

use std::ffi::OsString;
use std::path::PathBuf;

use clap::Parser;

use self::report::Report;

/// Each benchmark prints a Markdown table, and then its results as one line of JSON.
#[derive(Parser)]
#[command(
    bin_name = "benchmarks/run",
    after_help = "`benchmarks/run dashboard [SITE_COUNT]` times the dashboard in headless Chromium."
)]
enum Command {
    /// The in-memory filter, beside the ACL library of DPDK
    Filter(filter::Options),
    /// The XDP filter, beside nftables; it needs root
    Kernel(kernel::Options),
    /// The XDP programs' own time per packet, beside xdp-filter's; it needs root
    KernelCost(kernel::program_cost::Arguments),
    /// What a set, a condition on the payload or a limit per source adds to a packet; it needs root
    ConditionCost(kernel::condition_cost::Arguments),
    /// Real agents and clients, with receive queues that overflow; it needs root
    Saturation(saturation::Arguments),
    /// One sFlow stream, sent to flooddrop and to the fastnetmon daemon
    Detection(detection::Arguments),
    /// Many floods in each case of the time-to-drop targets
    TimeToDrop(scenarios::TimeToDropArguments),
    /// One site's time-to-drop over hundreds of floods and pulses
    EarlyRounds(scenarios::EarlyRoundsArguments),
    /// The time-to-drop at sites that get a tenth of the threshold
    Hints(scenarios::HintsArguments),
    /// A site's datagrams at several site sizes
    Chatter(scenarios::ChatterArguments),
    /// An agent's CPU, memory and disk writes, idle and under churn of each kind of rule
    AgentCost(scenarios::AgentCostArguments),
    /// The time of each API endpoint
    Endpoints(Product),
    /// The time of each command
    Commands(Product),
    /// The time of `top` and `capture`, on fleets of up to 300 sites
    Top(interfaces::top::Arguments),
    /// The time of `report` for a week with 100,000 attacks at 300 sites
    Report(interfaces::week_report::Arguments),
    /// The import of a million rules, and an agent's memory and start with them
    LargeFeed(interfaces::large_feed::Arguments),
    #[command(flatten)]
    Fanout(fanout::Command),
    /// Regenerate each table of docs/performance.md that follows its commands
    Figures(figures::Arguments),
    #[command(hide = true)]
    Execute {
        program: OsString,
        #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
        arguments: Vec<OsString>,
    },
}

/// The release that a benchmark measures through its command line, sFlow and HTTP API.
#[derive(clap::Args)]
struct Product {
    /// The flooddrop binary
    #[arg(long, value_name = "FILE", default_value_os_t = get_build_path("flooddrop"))]
    executable: PathBuf,
}

/// Returns the path of `name` in the directory of this executable.
fn get_build_path(name: &str) -> PathBuf {
    std::env::current_exe()
        .unwrap_or_default()
        .with_file_name(name)
}

fn main() -> anyhow::Result<()> {
    let report = &mut Report::default();
    match Command::parse() {
        Command::Filter(options) => options.run_benchmark(report),
        Command::Kernel(options) => options.run_benchmark(report),
        Command::KernelCost(arguments) => arguments.run_benchmark(report),
        Command::ConditionCost(arguments) => arguments.run_benchmark(report),
        Command::Saturation(arguments) => arguments.run_benchmark(report),
        Command::Detection(arguments) => arguments.run_benchmark(report),
        Command::TimeToDrop(arguments) => arguments.run_benchmark(report),
        Command::EarlyRounds(arguments) => arguments.run_benchmark(report),
        Command::Hints(arguments) => arguments.run_benchmark(report),
        Command::Chatter(arguments) => arguments.run_benchmark(report),
        Command::AgentCost(arguments) => arguments.run_benchmark(report),
        Command::Endpoints(product) => interfaces::time_endpoints(&product.executable, report),
        Command::Commands(product) => interfaces::time_commands(&product.executable, report),
        Command::Top(arguments) => arguments.run_benchmark(report),
        Command::Report(arguments) => arguments.run_benchmark(report),
        Command::LargeFeed(arguments) => arguments.run_benchmark(report),
        Command::Fanout(command) => command.execute(report),
        Command::Figures(arguments) => arguments.write_figures(),
        Command::Execute { program, arguments } => process::execute_as_child(&program, &arguments),
    }?;
    report.print_results()
}
