//! Regenerates the tables of `docs/performance.md`.
//!
//! The page has a block for each benchmark, from `<!-- figures: NAME -->` to `<!-- end -->`. This
//! replaces the content of those blocks, and keeps the text around them.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// A benchmark's name, its options for the full figures, and its options for `--quick`.
type Benchmark = [&'static str; 3];

/// The benchmarks of a group run at the same time with `--quick`, and fit 32 cores.
const GROUPS: &[&[Benchmark]] = &[
    &[
        ["time-to-drop", "--jobs 2", "--floods 9 --jobs 3"],
        ["detection", "--floods 20", "--floods 10"],
        ["agent-cost", "", "--servers 6 --jobs 3"],
    ],
    &[
        [
            "filter",
            "--suites peer",
            "--suites peer --rule-counts 100,10000,100000",
        ],
        ["chatter", "", "--servers 15,60,240 --jobs 3"],
    ],
    &[["kernel", "", "--shard-lengths 0,22 --repetitions 3"]],
    &[["kernel-cost", "", "--repetitions 7"]],
    &[["fanout", "", "--duration-s 2"]],
    &[[
        "rule-log",
        "--wan-rtt-ms 200 --duration-s 60",
        "--wan-rtt-ms 200 --duration-s 10",
    ]],
    &[["rule-log-overload", "", "kill-leader"]],
];
const BLOCK_END: &str = "<!-- end -->";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Use fewer and shorter runs, several at once: under 10 minutes on 32 cores
    #[arg(long)]
    quick: bool,
    /// Run only these benchmarks
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    only: Vec<String>,
    /// The commit that was built [default: from git]
    #[arg(long)]
    commit: Option<String>,
    /// The page to update
    #[arg(long, value_name = "FILE", default_value = "docs/performance.md")]
    page: PathBuf,
}

impl Arguments {
    pub(crate) fn write_figures(&self) -> Result<()> {
        let (setup, mut failed_names) = (self.describe_setup()?, Vec::new());
        let batches = GROUPS
            .iter()
            .flat_map(|group| group.chunks(if self.quick { group.len() } else { 1 }));
        for batch in batches {
            let mut runs = Vec::new();
            for &[name, full_options, quick_options] in batch {
                if self.only.is_empty() || self.only.iter().any(|selected| selected == name) {
                    let arguments = format!(
                        "{name} {}",
                        if self.quick {
                            quick_options
                        } else {
                            full_options
                        }
                    );
                    let mut command = Command::new(std::env::current_exe()?);
                    let child = command
                        .args(arguments.split_whitespace())
                        .stdout(Stdio::piped())
                        .spawn()?;
                    runs.push((name, arguments, child));
                }
            }
            for (name, arguments, child) in runs {
                let output = child.wait_with_output()?;
                let mut block = format!("`benchmarks/run {}`, {setup}:\n\n", arguments.trim());
                let text = String::from_utf8_lossy(&output.stdout);
                block.extend(
                    text.split_inclusive('\n')
                        .filter(|line| line.starts_with('|')),
                );
                if !output.status.success() {
                    block.push_str("\n**This run failed.**\n");
                    failed_names.push(name);
                }
                let update_page = || {
                    fs::write(
                        &self.page,
                        replace_block(&fs::read_to_string(&self.page)?, name, &block),
                    )
                };
                update_page().with_context(|| format!("cannot update {}", self.page.display()))?;
            }
        }
        ensure!(
            failed_names.is_empty(),
            "these benchmarks failed: {}",
            failed_names.join(", ")
        );
        Ok(())
    }

    fn describe_setup(&self) -> Result<String> {
        let read_commit = || {
            let output = Command::new("git")
                .args(["describe", "--always", "--dirty", "--exclude=*"])
                .output()
                .ok()?;
            String::from_utf8(output.stdout)
                .ok()
                .filter(|_| output.status.success())
        };
        let commit = self
            .commit
            .clone()
            .or_else(read_commit)
            .context("git cannot name the commit; pass --commit")?;
        let processors = fs::read_to_string("/proc/cpuinfo")?;
        let model = processors
            .lines()
            .find_map(|line| line.strip_prefix("model name\t: "));
        let core_count = std::thread::available_parallelism()?;
        Ok(format!(
            "at {} on {core_count} cores ({})",
            commit.trim(),
            model.unwrap_or(std::env::consts::ARCH)
        ))
    }
}

/// Returns `page` with `content` in the block `name`, which is appended if the page lacks it.
fn replace_block(page: &str, name: &str, content: &str) -> String {
    let start = format!("<!-- figures: {name} -->");
    let (before, remainder) = page.split_once(&start).unwrap_or((page, ""));
    let after = remainder
        .split_once(BLOCK_END)
        .map_or(remainder, |(_, after)| after);
    format!(
        "{before}{start}\n{content}\n{BLOCK_END}\n{}",
        after.strip_prefix('\n').unwrap_or(after)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_block_changes() {
        let build_page = |content| {
            replace_block(
                &(replace_block("Title\n", "a", content) + "Text\n"),
                "b",
                "kept\n",
            )
        };
        assert_eq!(
            replace_block(&build_page("old\n"), "a", "new\n"),
            build_page("new\n")
        );
        assert!(
            build_page("new\n")
                .starts_with("Title\n<!-- figures: a -->\nnew\n\n<!-- end -->\nText\n")
        );
    }
}
