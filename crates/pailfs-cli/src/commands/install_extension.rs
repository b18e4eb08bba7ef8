//! `pailfs install-extension`: writes the files of DuckDB's `FORCE INSTALL 'path'`.

use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use tempfile::NamedTempFile;

use super::extension_path::find_extension;
use crate::local_path::create_path_parser;
use crate::output::print_text;

/// An extension ends with eight metadata fields and a signature.
const FOOTER_BYTES: usize = 512;
const FOOTER_FIELD_BYTES: usize = 32;
const EXTENSION_VERSION_FIELD_INDEX: usize = 4;
const DUCKDB_VERSION_FIELD_INDEX: usize = 5;
const PLATFORM_FIELD_INDEX: usize = 6;

#[derive(Args)]
pub struct Arguments {
    /// DuckDB's extension_directory
    #[arg(long, value_name = "DIRECTORY", default_value = "~/.duckdb/extensions")]
    #[arg(value_parser = create_path_parser())]
    extension_directory: PathBuf,
}

pub fn run_install(Arguments { extension_directory }: Arguments) -> Result<()> {
    let source = find_extension()?;
    let content = fs::read(&source).with_context(|| format!("cannot read {source:?}"))?;
    let read_field = |index| {
        read_footer_field(&content, index)
            .with_context(|| format!("{source:?} is not a DuckDB extension"))
    };
    let version = read_field(EXTENSION_VERSION_FIELD_INDEX)?;
    let directory = extension_directory
        .join(read_field(DUCKDB_VERSION_FIELD_INDEX)?)
        .join(read_field(PLATFORM_FIELD_INDEX)?);
    let target = directory.join("pailfs.duckdb_extension");
    let install_files = || {
        fs::create_dir_all(&directory)?;
        let info_path = target.with_extension("duckdb_extension.info");
        replace_file(&directory, &info_path, &encode_install_info(&source, version)?)?;
        replace_file(&directory, &target, &content)
    };
    install_files().with_context(|| format!("cannot install the extension in {directory:?}"))?;
    print_text(format_args!("installed {}\n", target.display()))
}

fn read_footer_field(content: &[u8], index: usize) -> Option<&str> {
    let field = content.last_chunk::<FOOTER_BYTES>()?.chunks(FOOTER_FIELD_BYTES).nth(index)?;
    Some(str::from_utf8(field).ok()?.trim_end_matches('\0')).filter(|text| !text.is_empty())
}

/// Returns DuckDB's `ExtensionInstallInfo`. The extension looks for this binary beside `source`.
fn encode_install_info(source: &Path, version: &str) -> Result<Vec<u8>> {
    const MODE_FIELD_ID: [u8; 2] = 100_u16.to_le_bytes();
    const CUSTOM_PATH_MODE: u8 = 2;
    const FULL_PATH_FIELD_ID: [u8; 2] = 101_u16.to_le_bytes();
    const VERSION_FIELD_ID: [u8; 2] = 103_u16.to_le_bytes();
    const END_FIELD_ID: [u8; 2] = u16::MAX.to_le_bytes();
    // Postcard and DuckDB both write an array without a length, and a slice after its LEB128
    // length.
    let path = source.as_os_str().as_bytes();
    let fields = (
        (MODE_FIELD_ID, CUSTOM_PATH_MODE),
        (FULL_PATH_FIELD_ID, path),
        (VERSION_FIELD_ID, version),
    );
    Ok(postcard::to_extend(&(fields, END_FIELD_ID), Vec::new())?)
}

/// Renames a new file over `path`, since a running DuckDB can have the old one mapped.
fn replace_file(directory: &Path, path: &Path, content: &[u8]) -> Result<()> {
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(content)?;
    file.as_file().set_permissions(Permissions::from_mode(0o644))?;
    file.persist(path)?;
    Ok(())
}
