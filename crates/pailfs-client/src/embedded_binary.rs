//! Runs the `pailfs` binary that a released extension contains.
//!
//! DuckDB's `INSTALL` downloads one file, and its signature covers only that file. The binary runs
//! from a memory file, so it needs no writable and executable directory.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::{Errno, fcntl_dupfd_cloexec};

use crate::pinned_binary::MIN_DESCRIPTOR;

/// Selects the embedded binary in a `DaemonCommand`, and is its daemon's `argv[0]`.
const EMBEDDED_BINARY_NAME: &str = "embedded:pailfs";

static EMBEDDED_BINARY: OnceLock<&'static [u8]> = OnceLock::new();

/// Makes `content` the default binary. Only the first call has an effect.
pub fn register_embedded_binary(content: &'static [u8]) {
    EMBEDDED_BINARY.get_or_init(|| content);
}

/// Returns the name of the embedded binary if there is one, or else the name to search on `PATH`.
pub fn get_default_binary() -> PathBuf {
    EMBEDDED_BINARY.get().map_or("pailfs", |_| EMBEDDED_BINARY_NAME).into()
}

/// Returns the content of the embedded binary, if `binary` is its name.
pub(crate) fn find_embedded_binary(binary: &Path) -> Option<&'static [u8]> {
    EMBEDDED_BINARY.get().copied().filter(|_| binary == Path::new(EMBEDDED_BINARY_NAME))
}

/// An executable in memory, which is freed when this is dropped and no process runs it.
pub(crate) struct MemoryExecutable {
    /// Valid in this process, and in a child until its `exec`.
    pub(crate) path: PathBuf,
    _file: File,
}

impl MemoryExecutable {
    pub(crate) fn create(content: &[u8]) -> io::Result<Self> {
        let descriptor = match memfd_create("pailfs", MemfdFlags::CLOEXEC | MemfdFlags::EXEC) {
            // Before Linux 6.3, the flag is unknown and every memory file is executable.
            Err(Errno::INVAL) => memfd_create("pailfs", MemfdFlags::CLOEXEC),
            result => result,
        }?;
        let mut file = File::from(fcntl_dupfd_cloexec(descriptor, MIN_DESCRIPTOR)?);
        file.write_all(content)?;
        Ok(Self { path: format!("/proc/self/fd/{}", file.as_raw_fd()).into(), _file: file })
    }
}
