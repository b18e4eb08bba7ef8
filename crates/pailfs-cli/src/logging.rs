//! Log output. `PAILFS_LOG` sets the level of pailfs's own messages.
//!
//! Libraries log warnings only: at lower levels, they print request headers and replies, which
//! can hold credentials. The AWS SDK does so in warnings too, so it logs nothing.

use std::fs::{File, OpenOptions};
use std::io::{self, IsTerminal};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use clap::ValueEnum;
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// Opens `path` for appending, private to the user. Several mounts can share the file.
pub fn open_log_file(path: &Path) -> Result<File> {
    let file = OpenOptions::new().create(true).append(true).mode(0o600).open(path);
    file.with_context(|| format!("cannot open log file {path:?}"))
}

/// Logs warnings to standard error.
pub fn start_command_logging() {
    start_logging(Level::WARN, LogFormat::Text, None);
}

/// Logs to `file`, or to standard error.
pub fn start_logging(default_level: Level, format: LogFormat, file: Option<File>) {
    let level = std::env::var("PAILFS_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(default_level);
    let filter = Targets::new()
        .with_default(Level::WARN)
        .with_target("aws", LevelFilter::OFF)
        .with_target("fuser", Level::ERROR)
        .with_target("pailfs", level);
    let use_color = file.is_none() && io::stderr().is_terminal();
    let writer = file.map_or_else(|| BoxMakeWriter::new(io::stderr), BoxMakeWriter::new);
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(use_color);
    let layer = match format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry().with(layer.with_filter(filter)).init();
}
