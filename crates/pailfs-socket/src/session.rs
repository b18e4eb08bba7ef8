//! The open snapshots and files of one client.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use pailfs_client::Result;
use pailfs_client::protocol::ReaderReport;
use pailfs_engine::Version;
use pailfs_vfs::{SnapshotDirectory, WritableFile};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::descriptors::SessionConnections;
use crate::error::describe_invalid_request;

#[derive(Clone)]
pub(crate) enum Handle {
    /// Keeps the snapshot retained.
    Snapshot(Arc<SnapshotDirectory>),
    File(WritableFile),
}

pub(crate) struct Session {
    pub id: u64,
    /// Ends all connections of the session.
    pub shutdown: CancellationToken,
    pub connections: SessionConnections,
    handles: Mutex<HashMap<u64, Handle>>,
    /// For each snapshot's handle, the tokens of the manifests that the client can have.
    manifest_tokens: Mutex<HashMap<u64, Vec<Arc<Version>>>>,
    next_handle: AtomicU64,
    /// The last report of the session's reader, and when it arrived.
    reader_report: Mutex<Option<(ReaderReport, Duration)>>,
}

impl Session {
    pub fn new(id: u64, connections: SessionConnections) -> Self {
        Self {
            id,
            connections,
            shutdown: CancellationToken::new(),
            handles: Mutex::default(),
            manifest_tokens: Mutex::default(),
            next_handle: AtomicU64::new(1),
            reader_report: Mutex::default(),
        }
    }

    pub fn set_reader_report(&self, report: ReaderReport, now: Duration) {
        *self.reader_report.lock() = Some((report, now));
    }

    /// Returns the last report with its age added, since a blocked reader sends no further one.
    pub fn get_reader_report(&self, now: Duration) -> Option<ReaderReport> {
        let (report, received_at) = self.reader_report.lock().clone()?;
        let add_age = |seconds: f64| seconds + now.saturating_sub(received_at).as_secs_f64();
        Some(ReaderReport {
            staleness_seconds: report.staleness_seconds.map(add_age),
            oldest_transaction_seconds: report.oldest_transaction_seconds.map(add_age),
            ..report
        })
    }

    pub fn count_handles(&self) -> usize {
        self.handles.lock().len()
    }

    pub fn insert_handle(&self, handle: Handle) -> u64 {
        let number = self.next_handle.fetch_add(1, Relaxed);
        self.handles.lock().insert(number, handle);
        number
    }

    pub fn remove_handle(&self, number: u64) -> Option<Handle> {
        self.manifest_tokens.lock().remove(&number);
        self.handles.lock().remove(&number)
    }

    /// Keeps `token`, and that of `known_version`: the client may never receive the newer manifest.
    pub fn add_manifest_token(&self, number: u64, token: Arc<Version>, known_version: u64) {
        let mut manifest_tokens = self.manifest_tokens.lock();
        let tokens = manifest_tokens.entry(number).or_default();
        tokens.retain(|other| other.0 == known_version && *other != token);
        tokens.push(token);
    }

    pub fn get_handle(&self, number: u64) -> Result<Handle> {
        let handle = self.handles.lock().get(&number).cloned();
        handle.ok_or_else(|| describe_invalid_request(format!("handle {number} is not open")))
    }

    pub fn get_snapshot(&self, number: u64) -> Result<Arc<SnapshotDirectory>> {
        match self.get_handle(number)? {
            Handle::Snapshot(snapshot) => Ok(snapshot),
            Handle::File(_) => {
                Err(describe_invalid_request(format!("handle {number} is not a snapshot")))
            }
        }
    }

    pub fn get_file(&self, number: u64) -> Result<WritableFile> {
        match self.get_handle(number)? {
            Handle::File(file) => Ok(file),
            Handle::Snapshot(_) => {
                Err(describe_invalid_request(format!("handle {number} is read-only")))
            }
        }
    }
}
