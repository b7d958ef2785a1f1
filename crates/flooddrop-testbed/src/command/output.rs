//! Where a report goes.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;

use flooddrop_scenario::report::Report;

pub(super) fn create_directory(path: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}

#[derive(Debug, Default, PartialEq, clap::Args)]
pub(super) struct ReportOptions {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report as an HTML page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write each plot as an SVG file
    #[arg(long, value_name = "DIR")]
    plots: Option<PathBuf>,
}

impl ReportOptions {
    /// Creates and removes the files. A bad path then fails before the run, and a failed run leaves
    /// neither an older report nor an empty one.
    pub(super) fn prepare_paths(&self) -> anyhow::Result<()> {
        for path in [&self.report, &self.html].into_iter().flatten() {
            let result = path
                .parent()
                .map_or(Ok(()), fs::create_dir_all)
                .and_then(|()| File::create(path))
                .and_then(|_| fs::symlink_metadata(path))
                .and_then(|metadata| {
                    if metadata.is_file() {
                        fs::remove_file(path)
                    } else {
                        Ok(())
                    }
                });
            result.with_context(|| format!("cannot create {}", path.display()))?;
        }
        self.plots.as_deref().map_or(Ok(()), create_directory)
    }

    /// Writes and prints `report`, and returns the exit code of its verdict.
    pub(super) fn publish_report(&self, report: &Report) -> anyhow::Result<ExitCode> {
        let write_file = |path: &PathBuf, content: String| {
            fs::write(path, content).with_context(|| format!("cannot write {}", path.display()))
        };
        if let Some(path) = &self.report {
            write_file(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        if let Some(path) = &self.html {
            write_file(path, report.render_html()?)?;
        }
        if let Some(directory) = &self.plots {
            for plot in report.build_plots() {
                write_file(
                    &directory.join(format!("{}.svg", plot.file_stem)),
                    plot.render_svg()?,
                )?;
            }
        }
        println!("\n{report}");
        Ok(if report.has_passed() {
            ExitCode::SUCCESS
        } else {
            ExitCode::FAILURE
        })
    }
}
