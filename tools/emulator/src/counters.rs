//! Request and byte counters, grouped by client, operation, status and key class.
//!
//! Duplicates have their own rows, since their number depends on the store's latency.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::Serialize;

use crate::request::{Operation, RequestSummary};

#[derive(Clone, Eq, Hash, PartialEq, Serialize)]
struct Labels {
    client: String,
    operation: Operation,
    /// 0 if the connection was reset without a response.
    status: u16,
    key_class: String,
    is_duplicate: bool,
}

/// Exists from the arrival of a request until the end of its response body.
pub struct RunningRequest {
    /// Whether a request with the same identity was running at its arrival.
    is_duplicate: bool,
    _group: Arc<RequestGroup>,
}

type RequestGroups = Mutex<HashMap<String, Weak<RequestGroup>>>;

/// Shared by the running requests with one identity.
struct RequestGroup {
    identity: String,
    groups: Arc<RequestGroups>,
}

impl Drop for RequestGroup {
    fn drop(&mut self) {
        let mut groups = self.groups.lock();
        if groups.get(&self.identity).is_some_and(|group| group.strong_count() == 0) {
            groups.remove(&self.identity);
        }
    }
}

/// The totals of one combination of labels. Bytes are body bytes.
#[derive(Default, Serialize)]
pub struct Totals {
    request_count: AtomicU64,
    request_bytes: AtomicU64,
    response_bytes: AtomicU64,
}

impl Totals {
    /// Counts response bytes as they are sent, so that a cancelled download counts only in part.
    pub fn add_response_bytes(&self, byte_count: usize) {
        self.response_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}

/// One row of the counter report.
#[derive(Serialize)]
pub struct CounterRow {
    #[serde(flatten)]
    labels: Labels,
    #[serde(flatten)]
    totals: Arc<Totals>,
}

/// All counters of the server.
#[derive(Default)]
pub struct Counters {
    rows: Mutex<HashMap<Labels, Arc<Totals>>>,
    groups: Arc<RequestGroups>,
}

impl Counters {
    /// Records the arrival of a request.
    pub fn start_request(&self, summary: &RequestSummary) -> RunningRequest {
        let (mut groups, identity) = (self.groups.lock(), summary.identity.clone());
        if let Some(group) = groups.get(&identity).and_then(Weak::upgrade) {
            return RunningRequest { is_duplicate: true, _group: group };
        }
        let group = Arc::new(RequestGroup { identity, groups: self.groups.clone() });
        groups.insert(group.identity.clone(), Arc::downgrade(&group));
        RunningRequest { is_duplicate: false, _group: group }
    }

    /// Counts one request, and returns the totals that its response bytes belong to.
    pub fn record_request(
        &self,
        summary: &RequestSummary,
        request: &RunningRequest,
        status: u16,
        request_bytes: u64,
    ) -> Arc<Totals> {
        let labels = Labels {
            client: summary.client.clone(),
            operation: summary.operation,
            status,
            key_class: summary.get_key_class(),
            is_duplicate: request.is_duplicate,
        };
        let totals = self.rows.lock().entry(labels).or_default().clone();
        totals.request_count.fetch_add(1, Ordering::Relaxed);
        totals.request_bytes.fetch_add(request_bytes, Ordering::Relaxed);
        totals
    }

    /// Returns every row, in no particular order.
    pub fn get_rows(&self) -> Vec<CounterRow> {
        let rows = self.rows.lock().clone();
        rows.into_iter().map(|(labels, totals)| CounterRow { labels, totals }).collect()
    }

    /// Removes every row.
    pub fn clear_rows(&self) {
        self.rows.lock().clear();
    }
}
