//! The objects of an in-memory bucket. Each method is one atomic step.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use pailfs_store::{Condition, ETag, ListCursor, ListPage, Object, ObjectInfo, Result, StoreError};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub(crate) struct Bucket {
    pub objects: BTreeMap<String, Object>,
    /// The difference between the store's clock and the simulated time.
    pub clock_offset: Duration,
    /// Whether `If-Match` holds for a missing key, as on MinIO.
    pub accepts_missing_key: bool,
}

impl Bucket {
    /// Returns the store's clock at the simulated time `now`, in whole seconds.
    pub fn get_time(&self, now: Duration) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs((now + self.clock_offset).as_secs())
    }

    pub fn get_object(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object> {
        let object = self.objects.get(key).ok_or_else(|| StoreError::NotFound(key.into()))?;
        if known_etag == Some(&object.etag) {
            return Err(StoreError::NotModified(key.into()));
        }
        let size = object.body.len();
        let body = match range {
            None => object.body.clone(),
            Some(range) if range.start as usize >= size => {
                return Err(StoreError::InvalidRange(key.into()));
            }
            Some(range) => object.body.slice(range.start as usize..size.min(range.end as usize)),
        };
        Ok(Object { body, ..object.clone() })
    }

    /// The ETag depends on `body` alone.
    pub fn put_object(
        &mut self,
        key: &str,
        body: Bytes,
        condition: &Condition,
        now: Duration,
    ) -> Result<ETag> {
        let current_etag = self.objects.get(key).map(|object| &object.etag);
        let is_satisfied = match condition {
            Condition::Always => true,
            Condition::IfAbsent => current_etag.is_none(),
            Condition::IfMatch(etag) => {
                current_etag.map_or(self.accepts_missing_key, |e| e == etag)
            }
        };
        if !is_satisfied {
            return Err(StoreError::PreconditionFailed(key.into()));
        }
        let etag = ETag(xxh3_64(&body).to_string());
        let modified_at = self.get_time(now);
        self.objects.insert(key.into(), Object { body, etag: etag.clone(), modified_at });
        Ok(etag)
    }

    /// Returns at most `page_size` entries. A full or empty page can have a successor.
    pub fn list_page(
        &self,
        prefix: &str,
        cursor: Option<&ListCursor>,
        page_size: usize,
    ) -> ListPage {
        let last_key = cursor.map_or("", |cursor| &cursor.0);
        let start =
            if last_key.is_empty() { Bound::Included(prefix) } else { Bound::Excluded(last_key) };
        let objects: Vec<ObjectInfo> = self
            .objects
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .take(page_size)
            .map(|(key, object)| ObjectInfo {
                key: key.clone(),
                size: object.body.len() as u64,
                etag: Some(object.etag.clone()),
                modified_at: object.modified_at,
            })
            .collect();
        let last_key = objects.last().map_or(last_key, |object| &object.key);
        let next = (objects.len() == page_size).then(|| ListCursor(last_key.into()));
        ListPage { objects, next }
    }
}
