//! Output for the user: results on standard output, and progress on standard error.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pailfs_engine::Snapshot;
use pailfs_vfs::Namespace;
use pailfs_vfs::transfer::{KeptName, Progress, ReplacementReport};
use serde::Serialize;

const PROGRESS_TEMPLATE: &str =
    "{msg} [{wide_bar}] {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";

/// Writes `text` to standard output. A pipe that its reader has closed is not an error.
pub fn print_text(text: impl Display) -> Result<()> {
    let mut output = io::stdout().lock();
    match write!(output, "{text}").and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Returns `value` as indented JSON, with a final newline.
pub fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("all map keys are strings or integers") + "\n"
}

/// Returns the number, total size and version of the files of `snapshot`, as text.
pub fn summarize_files(snapshot: &Snapshot) -> Result<String> {
    let manifest = snapshot.get_manifest();
    let files = Namespace::decode(manifest)?.files;
    let size = ByteSize(files.values().map(|record| record.size).sum());
    let noun = if files.len() == 1 { "file" } else { "files" };
    Ok(format!("{} {noun} ({size}) at version {}", files.len(), manifest.get_visible_version()))
}

/// Describes the changes in `report`, as the end of the summary of a copy or an import.
pub fn describe_changes(report: &ReplacementReport) -> String {
    let note = report.kept_name.as_ref().map(|KeptName { source_name, name }| {
        format!("; {source_name:?} is stored as {name:?}, the name that readers have open")
    });
    format!(", {} changed{}", ByteSize(report.copied_bytes), note.unwrap_or_default())
}

/// A progress bar that is drawn only on a terminal, and cleared when it is dropped.
pub struct TransferBar(ProgressBar);

impl TransferBar {
    pub fn new(label: &'static str) -> Self {
        let style = ProgressStyle::with_template(PROGRESS_TEMPLATE).expect("the template is valid");
        let bar = ProgressBar::no_length().with_style(style.progress_chars("=> "));
        Self(bar.with_message(label).with_finish(ProgressFinish::AndClear))
    }
}

impl Progress for TransferBar {
    fn set_total_bytes(&self, byte_count: u64) {
        self.0.set_length(byte_count);
    }

    fn add_completed_bytes(&self, byte_count: u64) {
        self.0.inc(byte_count);
    }
}
