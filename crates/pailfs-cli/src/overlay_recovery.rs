//! Runs the recovery on overlays. The child process is kept between requests, because its start takes
//! longer than most of them.

use std::io::{self, Read, Seek};
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pailfs_client::DaemonAddress;
use pailfs_client::protocol::TOKEN_VARIABLE;
use pailfs_fuse::{OpenOverlay, OverlayAction, OverlayOutcome, OverlayRequest};
use pailfs_socket::{OverlayServer, bind_socket};
use pailfs_vfs::create_memory_file;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::commands::extension_path::find_extension;
use crate::recovery::{KEY_VARIABLE, SCRIPT, check_output, find_python};

/// The child exits after this time without a request, which frees its memory.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

type ReplySender = oneshot::Sender<Result<OverlayOutcome>>;

struct Worker {
    process: Child,
    /// A pipe would block the child when it is full.
    stderr: std::fs::File,
}

struct OverlayRecovery {
    url: String,
    cache_directory: PathBuf,
    python: PathBuf,
    token: String,
    request_count: u64,
    idle_worker: Option<Worker>,
}

/// Returns the callback of a mount of `url`. It runs one request at a time.
pub fn start_overlay_recovery(url: String, cache_directory: PathBuf) -> Result<OpenOverlay> {
    let (python, token) = (find_python(), DaemonAddress::generate()?.token);
    let recovery = OverlayRecovery {
        url,
        cache_directory,
        python,
        token,
        request_count: 0,
        idle_worker: None,
    };
    let (requests, receiver) = mpsc::unbounded_channel();
    tokio::spawn(recovery.serve_requests(receiver));
    Ok(Box::new(move |request| {
        let (sender, reply) = oneshot::channel();
        // A request that cannot be sent drops `sender`, which fails `reply`.
        requests.send((request, sender)).unwrap_or(());
        Box::pin(async { async { reply.await? }.await.map_err(|error| format!("{error:#}")) })
    }))
}

/// Whether `error` is due to an installation without the extension, Python or DuckDB.
fn is_not_installed(error: &anyhow::Error) -> bool {
    find_extension().is_err()
        || error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
        || error.to_string().starts_with("ModuleNotFoundError")
}

impl OverlayRecovery {
    async fn serve_requests(
        mut self,
        mut requests: mpsc::UnboundedReceiver<(OverlayRequest, ReplySender)>,
    ) {
        loop {
            match timeout(IDLE_TIMEOUT, requests.recv()).await {
                Ok(Some((request, reply))) => {
                    let is_optional = matches!(request.action, OverlayAction::Recover);
                    drop(reply.send(match self.run_request(request).await {
                        Err(error) if is_optional && is_not_installed(&error) => {
                            Ok(Err(format!("{error:#}")))
                        }
                        result => result,
                    }));
                }
                Ok(None) => return,
                Err(_) => self.idle_worker = None,
            }
        }
    }

    fn start_worker(&self) -> Result<Worker> {
        let stderr = create_memory_file()?;
        let mut command = Command::new(&self.python);
        command.args(["-c", SCRIPT]).arg(find_extension()?);
        command.env(TOKEN_VARIABLE, &self.token).env_remove(KEY_VARIABLE);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr.try_clone()?);
        // Python imports from its working directory. A terminal's Ctrl-C is for the mount's client.
        match command.current_dir("/").process_group(0).kill_on_drop(true).spawn() {
            Ok(process) => Ok(Worker { process, stderr }),
            Err(error) => Err(check_output(&self.python, Err(error)).expect_err("it has failed")),
        }
    }

    async fn run_request(&mut self, request: OverlayRequest) -> Result<OverlayOutcome> {
        let is_running = |worker: &mut Worker| matches!(worker.process.try_wait(), Ok(None));
        let idle_worker = self.idle_worker.take_if(is_running);
        let mut worker = idle_worker.map_or_else(|| self.start_worker(), Ok)?;
        let socket = DaemonAddress::generate()?.name;
        let listener = bind_socket(&socket).context("cannot listen on a socket")?;
        // DuckDB creates and removes this only if it spills, so a small request needs no disk.
        let spill_directory =
            self.cache_directory.join(format!(".tmp-{}", socket.replace('/', "-")));
        self.request_count += 1;
        let server = OverlayServer::new(request.overlay, self.token.clone(), self.request_count);
        let message = json!({
            "action": request.action,
            "target": {
                "url": self.url,
                "database": request.database,
                "temporary": spill_directory.to_string_lossy(),
                "socket": socket,
                "writer_alias": request.writer_alias,
            },
        });
        let reply = tokio::select! {
            reply = worker.exchange_lines(format!("{message}\n")) => reply,
            error = server.clone().accept_connections(listener) => return Err(error.into()),
        };
        let Some(reply) = reply else {
            check_output(&self.python, worker.wait_for_output().await)?;
            bail!("{:?} has exited without a reply", self.python);
        };
        self.idle_worker = Some(worker);
        if let Some(error) = server.get_first_error() {
            bail!("{error}");
        }
        Ok(serde_json::from_str(&reply)?)
    }
}

impl Worker {
    /// Returns `None` if the child has exited.
    async fn exchange_lines(&mut self, request: String) -> Option<String> {
        self.process.stdin.as_mut()?.write_all(request.as_bytes()).await.ok()?;
        BufReader::new(self.process.stdout.as_mut()?).lines().next_line().await.ok()?
    }

    async fn wait_for_output(mut self) -> io::Result<Output> {
        let (status, mut stderr) = (self.process.wait().await?, Vec::new());
        self.stderr.rewind()?;
        self.stderr.read_to_end(&mut stderr)?;
        Ok(Output { status, stdout: Vec::new(), stderr })
    }
}
