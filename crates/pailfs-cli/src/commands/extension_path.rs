//! `pailfs extension-path`.

use anyhow::{Result, ensure};

use crate::output::print_text;

pub fn print_extension_path() -> Result<()> {
    let path = std::env::current_exe()?.with_file_name("pailfs.duckdb_extension");
    ensure!(
        path.is_file(),
        "{path:?} does not exist: `cargo install` builds only this binary; install pailfs with \
         pip, or build the extension with `make -C extension` and copy it there"
    );
    print_text(format_args!("{}\n", path.display()))
}
