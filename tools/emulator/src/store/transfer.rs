//! Streaming between HTTP bodies and files. File I/O and MD5 run on the blocking thread pool.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use md5::{Digest, Md5};
use rustix::buffer::spare_capacity;
use s3s::dto::StreamingBlob;
use s3s::{S3Error, S3Result, s3_error};
use tempfile::NamedTempFile;

use super::{Store, convert_io_error};

/// The number of bytes that one blocking task reads or writes.
const BATCH_BYTES: usize = 512 * 1024;

/// Runs `function` on the blocking thread pool.
pub async fn run_blocking<T: Send + 'static>(
    store: &Arc<Store>,
    function: impl FnOnce(&Store) -> S3Result<T> + Send + 'static,
) -> S3Result<T> {
    let store = store.clone();
    tokio::task::spawn_blocking(move || function(&store)).await.map_err(S3Error::internal_error)?
}

/// A completely received body in a temporary file.
pub struct StagedBody {
    pub file: NamedTempFile,
    pub size: u64,
    pub md5: [u8; 16],
}

/// Writes `body` to a temporary file beside the object `key`.
pub async fn receive_body(
    store: &Arc<Store>,
    bucket: &str,
    key: &str,
    body: Option<StreamingBlob>,
) -> S3Result<StagedBody> {
    store.get_index(bucket)?;
    let (bucket, key) = (bucket.to_owned(), key.to_owned());
    let mut file = run_blocking(store, move |store| {
        store.disk.create_staging_file(&bucket, &key).map_err(convert_io_error)
    })
    .await?;
    let mut chunks = stream::iter(body).flatten().fuse();
    let (mut hasher, mut size) = (Md5::new(), 0);
    while !chunks.is_done() {
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        while batch_bytes < BATCH_BYTES
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            batch_bytes += chunk.len();
            batch.push(chunk);
        }
        size += batch_bytes as u64;
        (file, hasher) = run_blocking(store, move |_| {
            for chunk in batch {
                hasher.update(&chunk);
                file.write_all(&chunk).map_err(convert_io_error)?;
            }
            Ok((file, hasher))
        })
        .await?;
    }
    Ok(StagedBody { file, size, md5: hasher.finalize().into() })
}

/// Streams `range` of `file`.
pub fn stream_file(file: File, range: Range<u64>) -> StreamingBlob {
    StreamingBlob::wrap(stream::try_unfold((file, range), |(file, range)| async move {
        if range.is_empty() {
            return Ok(None);
        }
        tokio::task::spawn_blocking(move || {
            let mut buffer =
                Vec::with_capacity(BATCH_BYTES.min((range.end - range.start) as usize));
            let byte_count = rustix::io::pread(&file, spare_capacity(&mut buffer), range.start)?;
            if byte_count == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
            }
            Ok(Some((Bytes::from(buffer), (file, range.start + byte_count as u64..range.end))))
        })
        .await?
    }))
}
