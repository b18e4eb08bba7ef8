//! Request and byte counters, grouped by client, operation, status and key class.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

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
pub struct Counters(Mutex<HashMap<Labels, Arc<Totals>>>);

impl Counters {
    /// Counts one request, and returns the totals that its response bytes belong to.
    pub fn record_request(
        &self,
        summary: &RequestSummary,
        status: u16,
        request_bytes: u64,
    ) -> Arc<Totals> {
        let labels = Labels {
            client: summary.client.clone(),
            operation: summary.operation,
            status,
            key_class: summary.get_key_class(),
        };
        let totals = self.0.lock().entry(labels).or_default().clone();
        totals.request_count.fetch_add(1, Ordering::Relaxed);
        totals.request_bytes.fetch_add(request_bytes, Ordering::Relaxed);
        totals
    }

    /// Returns every row, in no particular order.
    pub fn get_rows(&self) -> Vec<CounterRow> {
        let rows = self.0.lock().clone();
        rows.into_iter().map(|(labels, totals)| CounterRow { labels, totals }).collect()
    }

    /// Removes every row.
    pub fn clear_rows(&self) {
        self.0.lock().clear();
    }
}
