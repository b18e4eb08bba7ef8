//! The reader or writer of a one-shot command. Its lease is released however the command ends,
//! including by SIGINT and SIGTERM.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use clap::Args;
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, Reader, Snapshot, VersionSelector, Volume, Writer};
use pailfs_vfs::transfer::{Recovery, TransferError};
use tokio::time::timeout;

use crate::termination::TerminationSignals;

/// How long a failed or interrupted command waits for the store. A lease also expires by itself.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(5);
/// A writer that has succeeded runs a last round of maintenance before it releases its lease.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args, Default)]
pub struct WriterArguments {
    /// Fence a running writer instead of refusing; all of its later syncs fail
    #[arg(long)]
    pub fence_writer: bool,
}

/// Runs `work` on the result of `open`, and then `close`, which is told whether `work` succeeded.
///
/// The futures of `work` and `close` are boxed, and a large `open` should be too. They take up to
/// 70 KB, which every caller's stack frame would otherwise hold several times.
pub async fn run_session<S, T>(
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
                    Box::pin(close(&session, false)).await;
                }
            };
            timeout(CLEANUP_TIMEOUT, cleanup).await.unwrap_or(());
            return Err(error);
        }
    };
    let result = tokio::select! {
        result = Box::pin(work(&session)) => result,
        error = wait_for_signal() => Err(error),
    };
    release_lease(Box::pin(close(&session, result.is_ok())), result.is_ok()).await;
    result
}

/// Waits for `close`, for longer if the command `has_succeeded`.
async fn release_lease(close: impl Future<Output = ()>, has_succeeded: bool) {
    let close_timeout = if has_succeeded { CLOSE_TIMEOUT } else { CLEANUP_TIMEOUT };
    if timeout(close_timeout, close).await.is_err() {
        tracing::warn!("the lease was not released within {close_timeout:?}, and will expire");
    }
}

/// Opens the version that `selector` chooses, under a lease. Refuses a manifest that was rolled back.
async fn open_snapshot(
    volume: &Arc<Volume>,
    selector: &VersionSelector,
) -> Result<(Snapshot, Arc<Reader>)> {
    let reader = Reader::open_version(volume, selector).await?;
    let snapshot = reader.get_head().snapshot;
    if let Err(error) = volume.check_selected_version(snapshot.get_manifest(), selector).await {
        release_lease(reader.close(), false).await;
        return Err(error.into());
    }
    Ok((snapshot, Arc::new(reader)))
}

/// Reports the expiry of `snapshot` instead of the damage that its collected objects resemble.
fn attribute_to_expiry(snapshot: &Snapshot, error: anyhow::Error) -> anyhow::Error {
    let engine_error = match error.downcast_ref() {
        Some(TransferError::Engine(cause)) => Some(cause),
        _ => error.downcast_ref(),
    };
    match (engine_error, snapshot.check_lease()) {
        (Some(Error::Corrupt { .. }), Err(expiry)) => expiry.into(),
        _ => error,
    }
}

/// Runs `work` on the version that `selector` chooses, under a lease.
pub async fn run_with_snapshot<T>(
    volume: &Arc<Volume>,
    selector: &VersionSelector,
    work: impl AsyncFnOnce(&Snapshot) -> Result<T>,
) -> Result<T> {
    run_session(
        open_snapshot(volume, selector),
        async |(snapshot, _)| work(snapshot).await.map_err(|e| attribute_to_expiry(snapshot, e)),
        async |(_, reader), _| reader.close().await,
    )
    .await
}

/// Runs `prepare` on the version of `selector`, and then `work` on its result and on the reader.
/// `work` must handle signals itself, as [`run_with_writer`] does.
pub async fn run_with_prepared_snapshot<P, T>(
    volume: &Arc<Volume>,
    selector: &VersionSelector,
    prepare: impl AsyncFnOnce(&Snapshot) -> Result<P>,
    work: impl AsyncFnOnce(P, &Reader) -> Result<T>,
) -> Result<T> {
    let (prepared, (snapshot, reader)) = run_session(
        open_snapshot(volume, selector),
        async |session| {
            let prepared = prepare(&session.0).await;
            Ok((prepared.map_err(|e| attribute_to_expiry(&session.0, e))?, session.clone()))
        },
        async |(_, reader), has_succeeded| {
            if !has_succeeded {
                reader.close().await;
            }
        },
    )
    .await?;
    let result =
        work(prepared, &reader).await.map_err(|error| attribute_to_expiry(&snapshot, error));
    release_lease(reader.close(), result.is_ok()).await;
    result
}

/// Runs `work` on a [`Recovery`] of `volume`.
pub async fn run_with_recovery<T>(
    volume: &Arc<Volume>,
    work: impl AsyncFnOnce(&Recovery) -> pailfs_vfs::Result<T>,
) -> Result<T> {
    let work = async |recovery: &Recovery| match work(recovery).await {
        Err(pailfs_vfs::Error::Engine(error)) => Err(suggest_fencing(error)),
        result => Ok(result?),
    };
    let open = async { Ok(Recovery::new(volume)) };
    run_session(open, work, async |recovery, _| recovery.close().await).await
}

fn suggest_fencing(error: Error) -> anyhow::Error {
    match error {
        Error::WriterRunning(_) => {
            anyhow!("{error}; stop that writer, or pass --fence-writer to fence it")
        }
        _ => error.into(),
    }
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
        opened.map_err(suggest_fencing)
    };
    run_with_opened_writer(volume, Box::pin(open), work).await
}

/// Runs `work` as the writer of `volume` that `open` returns.
pub async fn run_with_opened_writer<T>(
    volume: &Volume,
    open: impl Future<Output = Result<Writer>>,
    work: impl AsyncFnOnce(&Writer) -> Result<T>,
) -> Result<T> {
    let open = async {
        let opened = open.await;
        if opened.is_err() {
            drop(volume.get_store().wait_for_probe_deletes().await);
        }
        opened
    };
    let close = async |writer: &Writer, has_succeeded: bool| {
        // The lease is stored concurrently with `work`, which may have ended first.
        drop(writer.wait_for_lease().await);
        if !has_succeeded {
            writer.fail(Error::Closed);
        }
        writer.close().await;
    };
    let work = async |writer: &Writer| {
        // The retention decides whether the replaced version gets a restore point.
        writer.restore_newest_settings().await?;
        work(writer).await
    };
    run_session(open, work, close).await
}
