//! The command line of the evaluation.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Parser, Subcommand, ValueEnum, value_parser};
use flooddrop_core::ReactionScope;
use flooddrop_evaluation::{
    Case, CaseScore, ExportScore, FloodFamily, SurgeFamily, evaluate_exports, evaluate_scenario,
    format_table, get_file_stem, select_in_turn,
};
use flooddrop_scenario::{Scenario, ScenarioOverrides, ScenarioSource};
use indicatif::ProgressBar;
use rayon::iter::{ParallelBridge, ParallelIterator};

/// Scores the detector on generated traffic, in virtual time. Exits with 1 if a case misses a target.
#[derive(Parser)]
#[command(after_help = "Examples:
  flooddrop-evaluation files scenarios --count 20 --without-connection
  flooddrop-evaluation floods --count 1000 --threads 8
  flooddrop-evaluation floods --seed 17 --trace
  flooddrop-evaluation floods --seed 17 --print > case.toml
  flooddrop-evaluation surges --count 144 --duration-s 600")]
#[expect(clippy::struct_excessive_bools, reason = "each is a flag")]
struct Arguments {
    #[command(subcommand)]
    mode: Mode,
    /// The first seed [default: 0, or a file's own]
    #[arg(long, global = true)]
    seed: Option<u32>,
    /// The number of consecutive seeds
    #[arg(long, global = true, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    count: u32,
    /// The number of cases that run at once; 0 for one per core
    #[arg(long, global = true, default_value_t = 1)]
    threads: usize,
    /// Replace the number of sites of `files` and `floods`
    #[arg(long, global = true, value_parser = value_parser!(u16).range(1..=1000))]
    sites: Option<u16>,
    /// Spread each flood and surge over several sites, below the threshold of each
    #[arg(long, global = true)]
    spread: bool,
    /// Ignore the flows' `connection` fields, as if the samples came from sFlow
    #[arg(long, global = true)]
    without_connection: bool,
    /// Replace the policy's `reaction_test`: off, peers or all
    #[arg(long, global = true, value_name = "SCOPE", value_parser = parse_reaction_scope)]
    reaction_test: Option<ReactionScope>,
    /// Print one line of JSON per run, with its misses and its report, instead of text
    #[arg(long, global = true, conflicts_with = "trace")]
    json: bool,
    /// Print each run's rules and report
    #[arg(long, global = true)]
    trace: bool,
    /// Score the export of each run's rules as FlowSpec routes, instead of the detector
    #[arg(long, global = true, conflicts_with = "json")]
    upstream: bool,
    /// Validate each case instead of running it
    #[arg(long, global = true)]
    check: bool,
    /// Print the scenario file of --seed instead of running it
    #[arg(long, global = true)]
    print: bool,
}

#[derive(Subcommand)]
enum Mode {
    /// Random separable floods on random legitimate traffic
    Floods {
        /// The families, taken in turn by seed [default: all]
        families: Vec<FloodFamily>,
    },
    /// Legitimate traffic with surges and server crashes, which must create no rule
    Surges {
        /// The families, taken in turn by seed [default: all]
        families: Vec<SurgeFamily>,
        /// The duration of each case
        #[arg(long, default_value_t = 60, value_parser = value_parser!(u32).range(5..=1800))]
        duration_s: u32,
    },
    /// Each flood capture, in turn, against the benign captures at the same address
    Captures {
        /// The directory that holds floods/ and benign/
        #[arg(env = "FLOODDROP_CAPTURES")]
        directory: PathBuf,
    },
    /// Scenario files, each with --count seeds
    Files {
        /// Scenario files, or directories of them
        #[arg(required = true, conflicts_with = "print")]
        paths: Vec<PathBuf>,
    },
}

fn parse_reaction_scope(text: &str) -> serde_json::Result<ReactionScope> {
    serde_json::from_value(text.into())
}

fn main() -> ExitCode {
    // `RUST_LOG=flooddrop_detect=debug` prints each verdict.
    if std::env::var_os("RUST_LOG").is_some() {
        tracing_subscriber::fmt::init();
    }
    run_cases(Arguments::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_cases(mut arguments: Arguments) -> Result<ExitCode> {
    if arguments.print {
        write!(stdout(), "{}", build_case(&arguments, 0)?.0.text)?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut run_count = u64::from(arguments.count);
    if let Mode::Files { paths } = &mut arguments.mode {
        *paths = paths
            .iter()
            .map(|path| list_scenario_files(path))
            .collect::<Result<Vec<_>>>()?
            .concat();
        run_count *= paths.len() as u64;
    }
    if arguments.check {
        (0..run_count).try_for_each(|index| build_scenario(&arguments, index).map(drop))?;
        writeln!(stdout(), "{run_count} cases are valid")?;
        return Ok(ExitCode::SUCCESS);
    }
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .build_global()?;
    let progress = ProgressBar::new(run_count);
    if arguments.upstream {
        return run_export_cases(&arguments, run_count, &progress);
    }
    let scores = (0..run_count)
        .par_bridge()
        .map(|index| run_case(&arguments, index, &progress))
        .collect::<Result<Vec<_>>>()?;
    progress.finish_and_clear();

    let passed_count = scores
        .iter()
        .filter(|(_, score)| score.misses.is_empty())
        .count();
    let reports = scores.iter().map(|(_, score)| &score.report);
    let flood_count: usize = reports.clone().map(|report| report.floods.len()).sum();
    let site_hours: f64 = reports
        .map(|report| report.duration_s * report.site_count as f64 / 3600.0)
        .sum();
    if !arguments.json {
        writeln!(stdout(), "{}", format_table(&scores))?;
        writeln!(
            stdout(),
            "{passed_count} of {run_count} runs met every target: {flood_count} floods, {site_hours:.2} simulated site-hours"
        )?;
    }
    Ok(ExitCode::from(u8::from(passed_count < scores.len())))
}

fn list_scenario_files(path: &Path) -> Result<Vec<PathBuf>> {
    let Ok(entries) = path.read_dir() else {
        return Ok(vec![path.to_owned()]);
    };
    let mut paths = entries
        .map(|entry| Ok(entry?.path()))
        .collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension() == Some("toml".as_ref()));
    paths.sort();
    ensure!(!paths.is_empty(), "{} holds no .toml file", path.display());
    Ok(paths)
}

fn run_export_cases(
    arguments: &Arguments,
    run_count: u64,
    progress: &ProgressBar,
) -> Result<ExitCode> {
    let run_export_case = |index| {
        let (name, scenario) = build_scenario(arguments, index)?;
        let score = evaluate_exports(&scenario).with_context(|| name.clone())?;
        let lines = score
            .misses
            .iter()
            .chain(score.trace.iter().filter(|_| arguments.trace));
        let text = lines.fold(String::new(), |text, line| {
            text + &format!("seed {} {name}: {line}\n", scenario.seed)
        });
        progress.suspend(|| write!(stdout(), "{text}"))?;
        progress.inc(1);
        Ok(score)
    };
    let scores = (0..run_count)
        .par_bridge()
        .map(run_export_case)
        .collect::<Result<Vec<_>>>()?;
    progress.finish_and_clear();
    writeln!(stdout(), "{}", ExportScore::format_summary(&scores))?;
    Ok(ExitCode::from(u8::from(
        scores.iter().any(|score| !score.misses.is_empty()),
    )))
}

/// Returns the name and the scenario of the run at `index`.
fn build_scenario(arguments: &Arguments, index: u64) -> Result<(String, Scenario)> {
    let (case, seed) = build_case(arguments, index)?;
    let overrides = ScenarioOverrides {
        seed: Some(seed),
        sites: (arguments.sites)
            .filter(|_| matches!(arguments.mode, Mode::Files { .. }) && !arguments.spread),
        without_connection: arguments.without_connection,
        ..ScenarioOverrides::default()
    };
    let name = match arguments.mode {
        Mode::Files { .. } => get_file_stem(case.family.as_ref()),
        _ => case.family.clone(),
    };
    let mut scenario = case.parse_scenario(overrides)?;
    if let Some(scope) = arguments.reaction_test {
        scenario.policy.reaction_test = scope;
    }
    Ok((name, scenario))
}

fn run_case(
    arguments: &Arguments,
    index: u64,
    progress: &ProgressBar,
) -> Result<(String, CaseScore)> {
    let (name, scenario) = build_scenario(arguments, index)?;
    let mut score = evaluate_scenario(&scenario).with_context(|| name.clone())?;
    // Only plots use the time series, and thousands of runs are kept.
    score.report.traffic = Vec::new();
    progress.suspend(|| print_score(arguments, &name, &score))?;
    progress.inc(1);
    Ok((name, score))
}

fn print_score(
    arguments: &Arguments,
    name: &str,
    CaseScore { report, misses }: &CaseScore,
) -> std::io::Result<()> {
    let mut output = stdout().lock();
    if arguments.json {
        let misses: Vec<_> = misses
            .iter()
            .map(|miss| format!("{:?}", miss.target))
            .collect();
        return writeln!(
            output,
            "{}",
            serde_json::json!({"case": name, "misses": misses, "report": report})
        );
    }
    if arguments.trace {
        for rule in &report.automatic_rules {
            writeln!(
                output,
                "{:8.3} s  site {}: {} {}",
                rule.time_s, rule.site, rule.action, rule.matcher
            )?;
        }
        writeln!(output, "{report}")?;
    }
    misses.iter().try_for_each(|miss| {
        writeln!(
            output,
            "seed {} {name}: {:?}: {}",
            report.seed, miss.target, miss.description
        )
    })
}

/// Returns the case of the run at `index`, and its seed.
fn build_case(arguments: &Arguments, index: u64) -> Result<(Case, u64)> {
    let mut seed = arguments.seed.map_or(0, u64::from) + index;
    let case = match &arguments.mode {
        Mode::Floods { families } => Case::generate_flood(
            select_family(families, seed),
            seed,
            arguments
                .sites
                .filter(|_| !arguments.spread)
                .map(usize::from),
        )?,
        Mode::Surges {
            families,
            duration_s,
        } => Case::generate_surge(select_family(families, seed), seed, f64::from(*duration_s)),
        Mode::Captures { directory } => Case::generate_capture(directory, seed)?,
        Mode::Files { paths } => {
            let path = select_in_turn(paths, index / u64::from(arguments.count));
            let text = ScenarioSource::read_file(&path, ScenarioOverrides::default())?.text;
            let case = Case {
                family: path.display().to_string(),
                text,
            };
            let own_seed = case.parse_scenario(ScenarioOverrides::default())?.seed;
            let first_seed = arguments.seed.map_or(own_seed, u64::from);
            seed = first_seed.wrapping_add(index % u64::from(arguments.count));
            case
        }
    };
    if arguments.spread {
        return Ok((case.spread_over_sites(arguments.sites, seed)?, seed));
    }
    Ok((case, seed))
}

fn select_family<T: ValueEnum>(families: &[T], seed: u64) -> T {
    select_in_turn(
        if families.is_empty() {
            T::value_variants()
        } else {
            families
        },
        seed,
    )
}
