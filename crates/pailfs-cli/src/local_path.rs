//! Local paths on the command line.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::builder::{PathBufValueParser, TypedValueParser};

/// Returns the parser of an argument that names a local file or directory.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(resolve_path)
}

/// Expands a leading `~`, which a shell leaves as it is in `--option=~/path` and between quotes.
pub fn resolve_path(path: PathBuf) -> Result<PathBuf> {
    ensure!(
        !path.starts_with("s3:"),
        "expected a local path, not a URL; check the order of the arguments"
    );
    let Ok(relative_path) = path.strip_prefix("~") else { return Ok(path) };
    Ok(dirs::home_dir().context("this user has no home directory")?.join(relative_path))
}
