//! The requests of a writer.

use std::mem::take;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use pailfs_client::protocol::{FileInfo, KnownWriters, WriterHistory, WriterIdentity};
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_engine::format::{Manifest, WriterId};
use pailfs_engine::{Epoch, Version, Volume};
use pailfs_vfs::{Role, ScanId, WritableDirectory, WritableFile};

use crate::Server;
use crate::error::{convert_error, describe_invalid_request};
use crate::reader::describe_file;
use crate::server::create_ended_error;
use crate::session::{Handle, Session};

pub(crate) enum FileChange {
    Write(u64, Bytes),
    SetSize(u64),
    Sync,
    Flush,
}

impl FileChange {
    pub async fn apply_to(self, file: &WritableFile) -> Result<()> {
        let result = match self {
            Self::Write(offset, data) => file.write_at(offset, data).await,
            Self::SetSize(size) => file.set_size(size).await,
            Self::Sync => file.sync().await,
            Self::Flush => file.flush().await,
        };
        result.map_err(convert_error)
    }
}

fn identify_writer(manifest: &Manifest) -> WriterHistory {
    let Manifest { volume_id, writer_id, epoch, previous_writers, .. } = manifest;
    WriterHistory {
        current: WriterIdentity { volume_id: volume_id.0, writer_id: writer_id.0, epoch: epoch.0 },
        previous_ids: previous_writers.iter().map(|record| record.writer_id.0).collect(),
    }
}

fn identify_directory(directory: &WritableDirectory) -> WriterHistory {
    identify_writer(directory.get_writer().get_snapshot().get_manifest())
}

/// Fails if the writer of `manifest` is attached, or has replaced one of `known_writers`.
fn check_predecessor(manifest: &Manifest, known_writers: &KnownWriters) -> Result<()> {
    let KnownWriters { predecessor, unclosed } = known_writers;
    let history = identify_writer(manifest);
    let current = history.current;
    if unclosed.iter().any(|writer| writer.is_attached && writer.identity == current) {
        return Err(KnownWriters::create_attached_error("this volume through another address"));
    }
    if predecessor.is_none_or(|writer| writer == current || writer.volume_id != current.volume_id)
        && !unclosed.iter().any(|writer| history.has_fenced(writer))
    {
        return Ok(());
    }
    let message = format!(
        "this process's writer was fenced by epoch {} on {:?}: to take the volume back and fence \
         that writer, attach with takeover=true or call pailfs.open_writer",
        manifest.epoch, manifest.writer_host
    );
    Err(Error::new(ErrorKind::Fenced, message))
}

/// Removes each unclosed writer after which its own process has opened a writer of `volume`.
/// [`check_predecessor`] sees only the last 16 writers, and the volume's other records have older ones.
async fn remove_succeeded_writers(
    volume: &Volume,
    manifest: &Manifest,
    known_writers: &mut KnownWriters,
) -> Result<()> {
    'writers: for writer in take(&mut known_writers.unclosed) {
        let successors = writer.list_own_successors();
        for successor in successors.filter(|other| other.volume_id == manifest.volume_id.0) {
            let (epoch, id) = (Epoch(successor.epoch), WriterId(successor.writer_id));
            if volume.has_recorded_writer(manifest, epoch, id).await.map_err(convert_error)? {
                continue 'writers;
            }
        }
        known_writers.unclosed.push(writer);
    }
    Ok(())
}

/// Opens the writer, unless `session` or the daemon ends first: a takeover that outlived its client
/// would fence a later writer, and leave none.
pub(crate) async fn fence_writers(
    server: &Server,
    session: &Session,
    known_writers: KnownWriters,
    inactive_version: Option<u64>,
) -> Result<WriterHistory> {
    tokio::select! {
        biased;
        () = session.shutdown.cancelled() => Err(create_ended_error()),
        () = server.role_closing.cancelled() => Err(create_ended_error()),
        result = replace_role(server, known_writers, inactive_version) => result,
    }
}

/// Replaces the reader that showed the files for the client's checks with the writer.
async fn replace_role(
    server: &Server,
    mut known_writers: KnownWriters,
    inactive_version: Option<u64>,
) -> Result<WriterHistory> {
    let _guard = server.role_change.lock().await;
    let previous_role = server.get_role();
    if let Some(Role::Writer(directory)) = &previous_role {
        return Ok(identify_directory(directory));
    }
    let open_writer = server.config.open_writer.as_ref();
    let open_writer = open_writer
        .ok_or_else(|| describe_invalid_request("the daemon was started as a reader"))?;
    if let Some(Role::Reader(snapshots)) = &previous_role {
        let manifest = snapshots.get_latest_snapshot().get_manifest().clone();
        remove_succeeded_writers(&server.config.volume, &manifest, &mut known_writers).await?;
    }
    let refusal = Arc::new(OnceLock::new());
    let shared_refusal = refusal.clone();
    let check_manifest = move |manifest: &Manifest| {
        check_predecessor(manifest, &known_writers).map_err(|error| {
            shared_refusal.get_or_init(|| error);
            pailfs_engine::Error::Fenced(manifest.epoch)
        })
    };
    let close_reader = async {
        if let Some(role) = previous_role {
            role.close().await;
        }
    };
    let open = open_writer(inactive_version.map(Version), Box::new(check_manifest));
    let open = async { open.await.map_err(|error| refusal.get().cloned().unwrap_or(error)) };
    let directory = if inactive_version.is_some() {
        // A standby that loses the race needs its reader again.
        let directory = open.await?;
        close_reader.await;
        directory
    } else {
        tokio::join!(open, close_reader).0?
    };
    let identity = identify_directory(&directory);
    server.role.send_replace(Some(Role::Writer(directory)));
    Ok(identity)
}

pub(crate) async fn confirm_epoch(server: &Server, may_wait: bool) -> Result<Duration> {
    let directory = server.get_directory()?;
    if may_wait {
        directory.get_writer().wait_for_confirmation().await.map_err(convert_error)?;
    }
    Ok(directory.get_writer().get_confirmation_validity())
}

pub(crate) fn list_files(server: &Server) -> Result<Vec<FileInfo>> {
    Ok(server
        .get_directory()?
        .list_files()
        .iter()
        .map(|(name, file)| describe_file((name, file)))
        .collect())
}

pub(crate) fn open_file(
    server: &Server,
    session: &Session,
    name: &str,
    may_create: bool,
) -> Result<Option<(u64, u64)>> {
    let directory = server.get_directory()?;
    let file = match directory.find_file(name) {
        Ok(record) => directory.open_file(record.id),
        Err(_) if may_create => directory.create_file(name),
        Err(_) => return Ok(None),
    };
    let file = file.map_err(convert_error)?;
    let size = file.get_record().size;
    Ok(Some((session.insert_handle(Handle::File(file)), size)))
}

pub(crate) fn remove_file(server: &Server, name: &str) -> Result<bool> {
    match server.get_directory()?.unlink_file(name) {
        Err(pailfs_vfs::Error::NotFound) => Ok(false),
        result => result.map(|()| true).map_err(convert_error),
    }
}

pub(crate) fn rename_file(server: &Server, name: &str, new_name: &str) -> Result<()> {
    server.get_directory()?.rename_file(name, new_name).map_err(convert_error)
}

pub(crate) fn get_sync_delay(server: &Server) -> Result<Duration> {
    Ok(server.get_directory()?.get_writer().get_commit_delay())
}

pub(crate) fn get_version(server: &Server) -> Result<u64> {
    Ok(server.get_directory()?.get_writer().get_snapshot().get_manifest().sync_version.0)
}

/// Never returns on a reader's daemon.
pub(crate) async fn wait_for_failure(server: &Server) -> Result<()> {
    drop(server.role.subscribe().wait_for(|role| matches!(role, Some(Role::Writer(_)))).await);
    match server.get_directory()?.get_writer().wait_for_failure().await {
        // The client's own request is closing the writer, and must get its reply.
        pailfs_engine::Error::Closed => std::future::pending().await,
        error => Err(convert_error(error)),
    }
}

pub(crate) async fn close_writer(server: &Server) -> Result<()> {
    let result = match server.get_directory() {
        Ok(directory) => directory.sync_directory().await.map_err(convert_error),
        Err(_) => Ok(()),
    };
    if server.config.open_writer.is_some() {
        server.close_role().await;
    }
    result
}

pub(crate) fn prefetch_scan(
    server: &Server,
    name: &str,
    id: ScanId,
    offsets: &[u64],
) -> Result<()> {
    let directory = server.get_directory()?;
    let file = directory.find_file(name).and_then(|record| directory.open_file(record.id));
    file.map_err(convert_error)?.prefetch_scan(id, offsets);
    Ok(())
}

pub(crate) fn prefetch_lookup(server: &Server, name: &str, offsets: &[u64]) -> Result<()> {
    let directory = server.get_directory()?;
    let file = directory.find_file(name).and_then(|record| directory.open_file(record.id));
    file.map(|file| file.prefetch_lookup(offsets)).map_err(convert_error)
}
