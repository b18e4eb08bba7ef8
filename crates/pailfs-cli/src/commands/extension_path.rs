//! `pailfs extension-path`.

use std::path::PathBuf;

use anyhow::{Result, ensure};

use crate::output::print_text;

pub fn find_extension() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("pailfs.duckdb_extension");
    ensure!(
        path.is_file(),
        "{path:?} does not exist: `cargo install` builds only this binary; install pailfs with \
         pip, or build the extension with `make -C extension` and copy it there"
    );
    Ok(path)
}

pub fn print_extension_path() -> Result<()> {
    print_text(format_args!("{}\n", find_extension()?.display()))
}
