//! Multipart uploads. An upload that is incomplete when the process exits is discarded.

use std::collections::HashMap;
use std::fs::File;
use std::sync::Arc;

use md5::{Digest, Md5};
use parking_lot::Mutex;
use s3s::dto::CompletedPart;
use s3s::{S3Result, s3_error};
use tempfile::TempPath;

use super::disk::ObjectMetadata;
use super::transfer::StagedBody;
use super::{Store, WriteCondition, convert_io_error};

/// The minimum size of every part but the last.
const MIN_PART_BYTES: u64 = 5 << 20;

struct Part {
    path: TempPath,
    size: u64,
    md5: [u8; 16],
}

/// An upload in progress.
pub struct Upload {
    /// The object's attributes, apart from its size and ETag. As on S3, `last_modified` is the
    /// start of the upload.
    metadata: ObjectMetadata,
    parts: Mutex<HashMap<i32, Part>>,
}

impl Upload {
    /// Adds or replaces a part.
    pub fn add_part(&self, part_number: i32, body: StagedBody) {
        let part = Part { path: body.file.into_temp_path(), size: body.size, md5: body.md5 };
        self.parts.lock().insert(part_number, part);
    }

    /// Concatenates the `listed` parts, commits the object and returns its ETag.
    pub fn commit_parts(
        &self,
        store: &Store,
        listed: &[CompletedPart],
        condition: &WriteCondition,
    ) -> S3Result<String> {
        if listed.is_empty() {
            return Err(s3_error!(MalformedXML, "The list of parts is empty"));
        }
        if !listed.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(s3_error!(InvalidPartOrder, "The list of parts is not in ascending order"));
        }
        let mut metadata = self.metadata.clone();
        let file = store.disk.create_staging_file(&metadata.bucket, &metadata.key);
        let mut file = file.map_err(convert_io_error)?;
        let mut hasher = Md5::new();
        let parts = self.parts.lock();
        for (index, entry) in listed.iter().enumerate() {
            let number = entry.part_number.unwrap_or_default();
            let etag = entry.e_tag.as_ref().map(|etag| etag.value());
            let part = parts.get(&number).filter(|part| etag == Some(&hex::encode(part.md5)));
            let part =
                part.ok_or_else(|| s3_error!(InvalidPart, "No part {number} has that ETag"))?;
            if part.size < MIN_PART_BYTES && index + 1 < listed.len() {
                return Err(s3_error!(EntityTooSmall, "Part {number} is smaller than 5 MiB"));
            }
            hasher.update(part.md5);
            metadata.size += File::open(&part.path)
                .and_then(|mut source| std::io::copy(&mut source, file.as_file_mut()))
                .map_err(convert_io_error)?;
        }
        let etag = format!("{}-{}", hex::encode(hasher.finalize()), listed.len());
        metadata.etag.clone_from(&etag);
        store.commit_object(file, metadata, condition)?;
        Ok(etag)
    }
}

/// Uploads in progress, by upload id.
#[derive(Default)]
pub struct Uploads(Mutex<HashMap<String, Arc<Upload>>>);

impl Uploads {
    /// Starts an upload and returns its id.
    pub fn create_upload(&self, metadata: ObjectMetadata) -> String {
        let id = format!("{:032x}", rand::random::<u128>());
        self.0.lock().insert(id.clone(), Arc::new(Upload { metadata, parts: Mutex::default() }));
        id
    }

    /// Returns the upload `id`, which must belong to `bucket` and `key`.
    pub fn get_upload(&self, id: &str, bucket: &str, key: &str) -> S3Result<Arc<Upload>> {
        let upload = self.0.lock().get(id).cloned();
        upload
            .filter(|upload| upload.metadata.bucket == bucket && upload.metadata.key == key)
            .ok_or_else(|| s3_error!(NoSuchUpload, "The specified upload does not exist"))
    }

    /// Removes the upload `id`. Its part files are deleted with its last reference.
    pub fn remove_upload(&self, id: &str) {
        self.0.lock().remove(id);
    }
}
