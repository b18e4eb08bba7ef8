//! The reader or writer of a one-shot command. Its lease is released however the command ends,
//! including by SIGINT and SIGTERM.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use clap::Args;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, Reader, Snapshot, SnapshotName, Volume, Writer};
use tokio::time::timeout;

use crate::termination::TerminationSignals;

/// How long a failed or interrupted command waits for the store. A lease also expires by itself.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);
/// A writer that has succeeded runs a last round of maintenance before it releases its lease.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct WriterArguments {
    /// Fence a running writer instead of refusing; all of its later syncs fail
    #[arg(long)]
    fence_writer: bool,
}

/// Runs `work` on the result of `open`, and then `close`, which is told whether `work` succeeded.
async fn run_session<S, T>(
    open: impl Future<Output = Result<S>>,
    work: impl AsyncFnOnce(&S) -> Result<T>,
    close: impl AsyncFnOnce(&S, bool),
) -> Result<T> {
    let mut signals = TerminationSignals::new()?;
    let mut wait_for_signal = async || {
        signals.wait_for_signal().await;
        anyhow!("interrupted by a signal")
    };
    let mut open = pin!(open);
    let session = tokio::select! {
        session = &mut open => session?,
        error = wait_for_signal() => {
            // The lease may have been stored already.
            let cleanup = async {
                if let Ok(session) = open.await {
                    close(&session, false).await;
                }
            };
            timeout(CLEANUP_TIMEOUT, cleanup).await.unwrap_or(());
            return Err(error);
        }
    };
    let result = tokio::select! {
        result = work(&session) => result,
        error = wait_for_signal() => Err(error),
    };
    let close_timeout = if result.is_ok() { CLOSE_TIMEOUT } else { CLEANUP_TIMEOUT };
    if timeout(close_timeout, close(&session, result.is_ok())).await.is_err() {
        tracing::warn!("the lease was not released within {close_timeout:?}, and will expire");
    }
    result
}

/// Runs `work` on the named snapshot `name`, or on the newest version under a lease.
pub async fn run_with_snapshot<T>(
    volume: &Arc<Volume>,
    name: Option<&SnapshotName>,
    work: impl AsyncFnOnce(&Snapshot) -> Result<T>,
) -> Result<T> {
    let open = async {
        if let Some(name) = name {
            return Ok((volume.open_named_snapshot(name).await?, None));
        }
        let reader = Reader::open(volume).await?;
        Ok((reader.get_head().snapshot, Some(reader)))
    };
    let close = async |(_, reader): &(Snapshot, Option<Reader>), _| {
        if let Some(reader) = reader {
            reader.close().await;
        }
    };
    run_session(open, async |(snapshot, _)| work(snapshot).await, close).await
}

/// Runs `work` as the writer of a volume whose manifest `check_manifest` accepts.
pub async fn run_with_writer<T>(
    volume: &Arc<Volume>,
    arguments: &WriterArguments,
    check_manifest: impl Fn(&Manifest) -> pailfs_engine::Result<()>,
    work: impl AsyncFnOnce(&Writer) -> Result<T>,
) -> Result<T> {
    let open = async {
        let opened = if arguments.fence_writer {
            Writer::open_if(volume, check_manifest).await
        } else {
            Writer::open_if_idle(volume, check_manifest).await
        };
        if opened.is_err() {
            drop(volume.get_store().wait_for_probe_deletes().await);
        }
        if let Err(error @ Error::WriterRunning(_)) = &opened {
            bail!("{error}; stop that writer, or pass --fence-writer to fence it");
        }
        Ok(opened?)
    };
    let close = async |writer: &Writer, has_succeeded: bool| {
        // The lease is stored concurrently with `work`, which may have ended first.
        drop(writer.wait_for_lease().await);
        if !has_succeeded {
            writer.fail(Error::Closed);
        }
        writer.close().await;
    };
    run_session(open, work, close).await
}
