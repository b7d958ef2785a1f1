//! `capture`: the bytes of matching packets, as a pcapng file.

use std::fs::{self, OpenOptions, Permissions};
use std::io::{self, IsTerminal, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flooddrop_core::convert_to_millis;
use pcap_file::pcapng::blocks::interface_statistics::InterfaceStatisticsOption;
use pcap_file::pcapng::blocks::opt_common::CommonOption;
use pcap_file::pcapng::{Block, PcapNgReader};
use serde::Serialize;
use serde_json::json;

use super::Session;
use super::inspection_scope::InspectionScope;
use crate::UsageError;
use crate::arguments::{get_login_name, parse_duration, parse_text};
use crate::format::format_text;
use crate::output::print_json;
use crate::query::QueryParameters;

/// A capture has other people's payloads.
const FILE_MODE: u32 = 0o600;

#[derive(Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub(super) struct CaptureCommand {
    #[command(flatten)]
    scope: InspectionScope,
    /// The pcapng file, or - for standard output
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Stop after this many packets, up to 100000
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    count: usize,
    /// Stop after this time, up to 10m
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "30s")]
    duration: Duration,
    /// Why, for the history
    #[arg(long, value_name = "TEXT", value_parser = parse_text::<256>)]
    reason: Option<String>,
    /// Who, for the history. A named token's own name replaces it [default: the login name]
    #[arg(long, value_name = "NAME", value_parser = parse_text::<64>)]
    user: Option<String>,
}

#[derive(Default, Serialize)]
struct CaptureSummary {
    packet_count: u64,
    dropped_count: u64,
    /// Whether some packets are samples of a higher rate.
    is_sampled: bool,
    warnings: Vec<String>,
}

/// Copies what is read to `writer` at once, so that a pipe is live and an interrupted file is usable.
struct CopyingReader<'a, R> {
    reader: R,
    writer: &'a mut dyn Write,
    write_error: &'a mut Option<io::Error>,
}

impl<R: Read> Read for CopyingReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        let result = self.writer.write_all(&buffer[..length]);
        if let Err(error) = result.and_then(|()| self.writer.flush()) {
            return Err(self.write_error.insert(error).kind().into());
        }
        Ok(length)
    }
}

/// Reads the blocks of a capture, of which the last has the warnings.
fn summarize_capture(reader: impl Read) -> Result<CaptureSummary> {
    use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketOption::Common;
    let (mut blocks, mut summary) = (PcapNgReader::new(reader)?, CaptureSummary::default());
    while let Some(block) = blocks.next_block() {
        match block?.0 {
            Block::EnhancedPacket(packet) => {
                summary.packet_count += 1;
                for option in packet.options {
                    if let Common(CommonOption::Comment(comment)) = option {
                        summary.dropped_count += u64::from(comment == "dropped");
                        summary.is_sampled |= comment.starts_with("1 in ");
                    }
                }
            }
            Block::InterfaceStatistics(statistics) => {
                for option in statistics.options {
                    if let InterfaceStatisticsOption::Common(CommonOption::Comment(text)) = option {
                        summary.warnings.push(format_text(&text.into()));
                    }
                }
                return Ok(summary);
            }
            _ => {}
        }
    }
    bail!("it has no summary")
}

impl CaptureCommand {
    pub(super) fn execute(self, session: &Session) -> Result<()> {
        let mut body = self.scope.build_body()?;
        body["count"] = self.count.into();
        body["duration_ms"] = json!(convert_to_millis(self.duration));
        let query = QueryParameters::default()
            .with_optional("user", self.user.clone().or_else(get_login_name))
            .with_optional("reason", self.reason.as_ref());
        let start_capture =
            || (session.client).open_stream("/v1/captures", &query, &body, self.duration);
        let is_stdout = self.output == Path::new("-");
        let (stream, mut writer): (_, Box<dyn Write>) = if is_stdout {
            let message = "--output - would write binary data to the terminal; add a pipe";
            ensure!(!io::stdout().is_terminal(), UsageError(message.to_owned()));
            (start_capture()?, Box::new(io::stdout().lock()))
        } else {
            self.open_file(start_capture)?
        };
        eprintln!(
            "Capturing up to {} packets at {}, for up to {}.",
            self.count,
            self.scope.describe_servers(),
            humantime::format_duration(self.duration)
        );
        let mut write_error = None;
        let summary = summarize_capture(CopyingReader {
            reader: stream,
            writer: &mut writer,
            write_error: &mut write_error,
        });
        if let Some(error) = write_error {
            return Err(error).with_context(|| format!("cannot write {}", self.output.display()));
        }
        let summary =
            summary.context("the agent's reply ended early, so the capture is incomplete")?;
        if session.output.json && !is_stdout {
            print_json(&summary)?;
        }
        report_summary(&summary)
    }

    /// A path that cannot be written starts no capture, and a refused capture changes no file.
    fn open_file<R>(&self, start_capture: impl Fn() -> Result<R>) -> Result<(R, Box<dyn Write>)> {
        let (path, is_new) = (&self.output, !self.output.exists());
        let describe_error = || format!("cannot write {}", path.display());
        let mut options = OpenOptions::new();
        options
            .write(true)
            .create(true)
            .truncate(false)
            .mode(FILE_MODE);
        let file = options.open(path).with_context(describe_error)?;
        let stream =
            start_capture().inspect_err(|_| drop(is_new.then(|| fs::remove_file(path))))?;
        if file.metadata()?.is_file() {
            file.set_len(0).with_context(describe_error)?;
            // `options` set the mode only of a new file. Some file systems have no modes.
            if !is_new && let Err(error) = file.set_permissions(Permissions::from_mode(FILE_MODE)) {
                eprintln!(
                    "warning: cannot set the mode of {} to {FILE_MODE:o}: {error}",
                    path.display()
                );
            }
        }
        Ok((stream, Box::new(file)))
    }
}

/// An empty capture is an error if a warning may explain it.
fn report_summary(summary: &CaptureSummary) -> Result<()> {
    ensure!(
        summary.packet_count > 0 || summary.warnings.is_empty(),
        "no packet was captured. {}",
        summary.warnings.join(" ")
    );
    let sampling = if summary.is_sampled {
        " Some are samples: the comment \"1 in N\" of each says so."
    } else {
        ""
    };
    eprintln!(
        "Captured {} packets, of which {} were dropped.{sampling}",
        summary.packet_count, summary.dropped_count
    );
    for warning in &summary.warnings {
        eprintln!("warning: {warning}");
    }
    Ok(())
}
