//! The [`Backend`] for a local directory: one file for each key, whose ETag is its content's hash.

mod staging;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use crate::url::parse_key;
use crate::{
    AccessIdentity, Backend, Condition, ETag, Failure, FailureKind, ListCursor, ListPage, Object,
    ObjectInfo, Result, StoreConnection, StoreError, VolumeUrl,
};

/// Separates the directories that a listing has still to read. No file name contains it.
const CURSOR_SEPARATOR: &str = "\0";

struct DirectoryBackend {
    url: VolumeUrl,
}

pub(crate) fn connect_directory(url: &VolumeUrl) -> StoreConnection {
    // One path can name a different directory in each container.
    let public = format!("{:?}", fs::read_link("/proc/self/ns/mnt").ok());
    let identity = AccessIdentity { public, secret: String::new(), is_static: false };
    StoreConnection::new(url, identity, |url| Arc::new(DirectoryBackend { url: url.clone() }))
}

impl DirectoryBackend {
    /// Runs `operation` on a blocking thread, with the volume's directory and `key`.
    async fn run_operation<T: Send + 'static>(
        &self,
        key: &str,
        operation: impl FnOnce(&Path, &str) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        parse_key(key)?;
        let (root, owned_key) = (self.url.decode_directory(), key.to_owned());
        let result = tokio::task::spawn_blocking(move || operation(&root, &owned_key)).await;
        result.unwrap_or_else(|error| Err(error.into())).map_err(|error| {
            let message = format!("cannot access {}/{key}: {error}", self.url);
            let failure = Failure { message, kind: FailureKind::from_io_error(&error) };
            match error.kind() {
                ErrorKind::UnexpectedEof => StoreError::InvalidRange(key.into()),
                ErrorKind::PermissionDenied => {
                    StoreError::Rejected(Failure::new(FailureKind::AccessDenied, failure.message))
                }
                ErrorKind::ReadOnlyFilesystem
                | ErrorKind::NotADirectory
                | ErrorKind::AlreadyExists => StoreError::Rejected(failure),
                _ => StoreError::Unreachable(failure),
            }
        })
    }
}

fn compute_etag(body: &[u8]) -> ETag {
    ETag(format!("{:032x}", xxh3_128(body)))
}

/// Returns `None` if `result` failed because its path does not exist.
fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// The ETag of a `range` is that of its bytes, and satisfies no condition.
fn read_object(path: &Path, range: Option<Range<u64>>) -> io::Result<Option<Object>> {
    let Some(mut file) = ignore_missing(File::open(path))? else { return Ok(None) };
    let (metadata, mut body) = (file.metadata()?, Vec::new());
    match range {
        _ if metadata.is_dir() => return Ok(None),
        Some(range) if range.end > metadata.len() => return Err(ErrorKind::UnexpectedEof.into()),
        Some(range) => {
            body.resize((range.end - range.start) as usize, 0);
            file.read_exact_at(&mut body, range.start)?;
        }
        None => drop(file.read_to_end(&mut body)?),
    }
    let etag = compute_etag(&body);
    Ok(Some(Object { body: body.into(), etag, modified_at: metadata.modified()? }))
}

/// Makes the rename that created `path` durable. Its writer does that only after the file is
/// visible, so a power loss could otherwise undo a commit that a reader has seen.
fn sync_parent_directory(path: &Path) -> io::Result<()> {
    match File::open(path.parent().unwrap_or(path))?.sync_all() {
        // A read-only file system has no pending rename.
        Err(error)
            if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::ReadOnlyFilesystem) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Lists the last of the `pending` directories, and replaces it by its subdirectories. Each of them
/// is empty or ends with a slash.
fn list_directory(root: &Path, prefix: &str, mut pending: Vec<String>) -> io::Result<ListPage> {
    let (directory, mut objects) = (pending.pop().unwrap_or_default(), Vec::new());
    // On some file systems, a listing can miss a file that a concurrent rename replaces.
    let (path, mut names) = (root.join(&directory), BTreeSet::new());
    for _ in 0..2 {
        for entry in ignore_missing(fs::read_dir(&path))?.into_iter().flatten() {
            names.insert(entry?.file_name());
        }
    }
    for name in names {
        let key = format!("{directory}{}", name.to_string_lossy());
        if !key.starts_with(prefix) || key == staging::STAGING_NAME {
            continue;
        }
        match ignore_missing(fs::symlink_metadata(path.join(name)))? {
            Some(metadata) if metadata.is_dir() => pending.push(key + "/"),
            Some(metadata) => {
                let (size, modified_at) = (metadata.len(), metadata.modified()?);
                objects.push(ObjectInfo { key, size, etag: None, modified_at });
            }
            None => {}
        }
    }
    let next = (!pending.is_empty()).then(|| ListCursor(pending.join(CURSOR_SEPARATOR)));
    Ok(ListPage { objects, next })
}

#[async_trait]
impl Backend for DirectoryBackend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object> {
        let durable_etag = known_etag.cloned();
        let read = move |root: &Path, key: &str| {
            // A range is read only from an immutable object that a durable manifest refers to.
            let (path, is_whole) = (root.join(key), range.is_none());
            let object = read_object(&path, range)?;
            if is_whole && object.as_ref().is_some_and(|o| Some(&o.etag) != durable_etag.as_ref()) {
                ignore_missing(sync_parent_directory(&path))?;
            }
            Ok(object)
        };
        match self.run_operation(key, read).await? {
            None => Err(StoreError::NotFound(key.into())),
            Some(object) if Some(&object.etag) == known_etag => {
                Err(StoreError::NotModified(key.into()))
            }
            Some(object) => Ok(object),
        }
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let condition = condition.clone();
        let is_permitted = move |path: &Path| {
            Ok(match &condition {
                Condition::Always => true,
                Condition::IfAbsent => !path.try_exists()?,
                Condition::IfMatch(etag) => {
                    read_object(path, None)?.is_some_and(|object| object.etag == *etag)
                }
            })
        };
        let write = move |root: &Path, key: &str| {
            Ok(staging::write_file(root, key, &body, is_permitted)?.then(|| compute_etag(&body)))
        };
        let etag = self.run_operation(key, write).await?;
        etag.ok_or_else(|| StoreError::PreconditionFailed(key.into()))
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        for key in keys {
            self.run_operation(key, staging::delete_file).await?;
        }
        Ok(())
    }

    async fn delete_incomplete_writes(&self) -> Result<()> {
        let remove_changes = |root: &Path, name: &str| {
            ignore_missing(staging::remove_changes(&root.join(name), |_| true)).map(drop)
        };
        self.run_operation(staging::STAGING_NAME, remove_changes).await
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        let first_directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
        let pending = cursor.map_or(first_directory, |cursor| &cursor.0);
        let pending = pending.split(CURSOR_SEPARATOR).map(str::to_owned).collect();
        self.run_operation(prefix, |root, prefix| list_directory(root, prefix, pending)).await
    }

    fn check_new_volume_url(&self) -> Result<()> {
        Ok(self.url.check_new_volume()?)
    }

    fn format_location(&self) -> String {
        self.url.to_string()
    }

    fn get_url(&self) -> Option<&VolumeUrl> {
        Some(&self.url)
    }

    fn connect_volume(&self, url: VolumeUrl) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self { url }))
    }

    fn list_ancestors(&self) -> Vec<(String, Arc<dyn Backend>)> {
        self.url
            .list_ancestors()
            .map(|url| (url.to_string(), Arc::new(Self { url }) as _))
            .collect()
    }
}
