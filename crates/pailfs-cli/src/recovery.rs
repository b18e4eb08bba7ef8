//! Checkpoints a database in a child process, which runs the pinned DuckDB with the extension. For
//! the recovery on a writer mount, it attaches to the mount's own writer over a private socket.

use std::path::{Path, PathBuf, absolute};
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use pailfs_client::DaemonAddress;
use pailfs_client::protocol::TOKEN_VARIABLE;
use pailfs_engine::Volume;
use pailfs_fuse::{RecoverDatabase, RecoveryRequest};
use pailfs_socket::{Server, ServerConfig, bind_socket};
use pailfs_vfs::{Role, SnapshotSet, restore_private_directory};
use tokio::process::Command;

use crate::commands::extension_path::find_extension;

pub const SCRIPT: &str = include_str!("recovery.py");
const PYTHON_VARIABLE: &str = "PAILFS_PYTHON";
pub const KEY_VARIABLE: &str = "PAILFS_ENCRYPTION_KEY";
/// The JSON with which the socket of a recovery answers a request for its status.
pub const RECOVERY_SOCKET_STATUS: &str = "null";
const REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// What every recovery of one mount uses.
pub struct Recovery {
    volume: Arc<Volume>,
    url: String,
    cache_directory: PathBuf,
    python: PathBuf,
}

/// Returns `$PAILFS_PYTHON`, or the interpreter of the environment that has this program, or
/// the one on `PATH`.
pub fn find_python() -> PathBuf {
    let is_path = |path: &PathBuf| path.components().count() > 1;
    let find_sibling = || {
        // A link to this program can be beside an interpreter of another installation.
        let programs = [env::current_exe().ok(), env::args_os().next().map(PathBuf::from)];
        let programs = programs.into_iter().flatten().filter(is_path);
        programs.map(|program| program.with_file_name("python3")).find(|path| path.is_file())
    };
    let configured = env::var_os(PYTHON_VARIABLE).filter(|value| !value.is_empty());
    let python = configured.map(PathBuf::from).or_else(find_sibling).unwrap_or("python3".into());
    // A daemon leaves its working directory.
    if is_path(&python) { absolute(&python).unwrap_or(python) } else { python }
}

impl Recovery {
    pub fn new(volume: Arc<Volume>, url: String, cache_directory: PathBuf) -> Self {
        Self { volume, url, cache_directory, python: find_python() }
    }

    pub fn into_callback(self) -> RecoverDatabase {
        let recovery = Arc::new(self);
        Box::new(move |request| {
            let recovery = recovery.clone();
            Box::pin(async move {
                recovery.recover_database(request).await.map_err(|error| {
                    format!(
                        "{error:#}; committed data is intact; correct that and open it again, or \
                         attach 'pailfs:{}?writer' with the extension and run CHECKPOINT",
                        recovery.url
                    )
                })
            })
        })
    }

    async fn recover_database(&self, request: RecoveryRequest) -> Result<()> {
        ensure!(
            !request.is_encrypted || env::var_os(KEY_VARIABLE).is_some(),
            "it is encrypted, and the mount was started without {KEY_VARIABLE}"
        );
        let address = DaemonAddress::generate()?;
        let listener = bind_socket(&address.name).context("cannot listen on a socket")?;
        let spill_directory =
            tempfile::tempdir_in(restore_private_directory(&self.cache_directory)?)?;
        let mut command =
            build_command(&self.python, &self.url, &request.database, spill_directory.path())?;
        command.args([&address.name, &request.writer_alias]).env(TOKEN_VARIABLE, &address.token);
        if !request.is_encrypted {
            command.env_remove(KEY_VARIABLE);
        }
        // The extension first checks on a snapshot that DuckDB can replay the whole WAL.
        request.directory.sync_directory().await?;
        let directory = request.directory;
        let server = Server::new(ServerConfig {
            volume: self.volume.clone(),
            token: address.token,
            role: Some(Role::Reader(SnapshotSet::open(&self.volume).await?)),
            open_writer: Some(Box::new(move |_, _| {
                Box::pin(std::future::ready(Ok(directory.clone())))
            })),
            is_writer_borrowed: true,
            render_status: Box::new(|_, _| RECOVERY_SOCKET_STATUS.to_owned()),
        });
        let listener = tokio::spawn(server.clone().accept_connections(listener));
        let output = command.output().await;
        listener.abort();
        // The last write of a child that was killed must not overlap those of the next client.
        while Arc::strong_count(&server) > 1 {
            tokio::time::sleep(REQUEST_POLL_INTERVAL).await;
        }
        server.close_role().await;
        check_output(&self.python, output)
    }
}

/// Opens the volume at `url` as its writer, and checkpoints `database`.
pub async fn checkpoint_database(
    url: &str,
    database: &str,
    is_encrypted: bool,
    work_directory: &Path,
) -> Result<()> {
    let python = find_python();
    let mut command = build_command(&python, url, database, work_directory)?;
    if !is_encrypted {
        command.env_remove(KEY_VARIABLE);
    }
    check_output(&python, command.output().await)
}

fn build_command(python: &Path, url: &str, database: &str, directory: &Path) -> Result<Command> {
    let mut command = Command::new(python);
    command.args(["-c", SCRIPT]).arg(find_extension()?).args([url, database]).arg(directory);
    // Python imports from its working directory.
    command.current_dir(directory).stdin(Stdio::null()).kill_on_drop(true);
    Ok(command)
}

pub fn check_output(python: &Path, output: io::Result<Output>) -> Result<()> {
    let description = format!(
        "{python:?}, which must have pailfs's release of the duckdb package ({PYTHON_VARIABLE} \
         selects another interpreter)"
    );
    let output = output.with_context(|| format!("cannot run {description}"))?;
    if !output.status.success() {
        let stderr = String::from_utf8_lossy(&output.stderr);
        let cause = stderr.lines().next_back().unwrap_or("no message");
        bail!("{cause} ({}), from {description}", output.status);
    }
    Ok(())
}
