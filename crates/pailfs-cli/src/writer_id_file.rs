//! `--writer-id-file`: lets a supervisor restart a writer mount without fencing its successor.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use pailfs_engine::format::Manifest;
use pailfs_engine::{Error, Version, Volume};
use pailfs_vfs::WritableDirectory;

/// The exit code of a mount that fails with [`WriterReplaced`], after which a restart is useless.
pub const WRITER_REPLACED_EXIT_CODE: u8 = 3;

/// Another writer has opened the volume since the one that the file names.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct WriterReplaced(pub String);

/// Opens `volume` as its writer, unless `path` names another writer than the volume's last one, and
/// stores the new writer's id in `path`. An absent or blank file allows any takeover. A standby, which
/// has an `inactive_version`, fences no live writer, and replaces that version whatever `path` names.
pub async fn resume_writer(
    volume: &Arc<Volume>,
    path: &Path,
    inactive_version: Option<Version>,
    check_takeover: impl Fn(&Manifest) -> pailfs_engine::Result<()>,
) -> Result<Arc<WritableDirectory>> {
    let (file, recorded_id) =
        read_writer_id(path).with_context(|| format!("cannot use --writer-id-file {path:?}"))?;
    let refusal = OnceLock::new();
    let check_manifest = |manifest: &Manifest| {
        check_takeover(manifest)?;
        if inactive_version.is_some() {
            return Ok(());
        }
        let Manifest { writer_id, writer_host, epoch, .. } = manifest;
        if recorded_id.is_empty() || epoch.0 == 0 || writer_id.to_string() == recorded_id {
            return Ok(());
        }
        let message = format!(
            "this writer has been replaced by epoch {epoch} on {writer_host:?}; to fence that \
             writer, delete {path:?} and mount again"
        );
        Err(Error::InvalidArgument(refusal.get_or_init(|| message).clone()))
    };
    let opened = WritableDirectory::open_if(volume, check_manifest).await;
    // An open that has succeeded can have seen an outdated manifest first.
    if let Some(message) = refusal.into_inner().filter(|_| opened.is_err()) {
        return Err(WriterReplaced(message).into());
    }
    let directory = opened?;
    let writer_id = directory.get_writer().get_snapshot().get_manifest().writer_id;
    // The epoch is taken, so a failure must not end the mount.
    if let Err(error) = write_writer_id(&file, &writer_id.to_string()) {
        tracing::error!(%error, ?path, "cannot update --writer-id-file");
    }
    Ok(directory)
}

/// Also writes the content back, so that a full or read-only disk fails before the takeover.
fn read_writer_id(path: &Path) -> io::Result<(File, String)> {
    let mut file =
        File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    let mut content = String::new();
    file.read_to_string(&mut content)?;
    write_writer_id(&file, content.trim())?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()?;
    Ok((file, content.trim().to_owned()))
}

/// Overwrites before it truncates, so that no crash leaves a blank file in place of an id.
fn write_writer_id(file: &File, writer_id: &str) -> io::Result<()> {
    let line = format!("{writer_id}\n");
    file.write_all_at(line.as_bytes(), 0)?;
    file.set_len(line.len() as u64)?;
    file.sync_all()
}
