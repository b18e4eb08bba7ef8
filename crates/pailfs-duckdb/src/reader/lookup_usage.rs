//! Which indexes and columns a reader's lookups use, so that the daemon preloads and keeps their
//! blocks. See journal/lookup-prefetch.md.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use pailfs_client::read_clock;
use parking_lot::Mutex;

/// A process with fewer lookups in a table downloads only the blocks that they read.
const MIN_LOOKUP_COUNT: u64 = 4;
/// An index or column that no lookup has read for this long is no longer sent.
const USAGE_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// A table is sent again this often, because a restarted daemon has forgotten it.
const RESEND_INTERVAL: Duration = Duration::from_secs(60);

/// The lookups of one attachment, on all of its replicas.
#[derive(Default)]
pub struct LookupUsage(Mutex<HashMap<String, TableUsage>>);

#[derive(Default)]
struct TableUsage {
    lookup_count: u64,
    /// The last use of each index, by its name.
    indexes: BTreeMap<String, Duration>,
    /// The last use of each column, by its position in the table's storage.
    columns: BTreeMap<u64, Duration>,
    /// The checkpoint whose blocks were last sent, and when.
    last_send: Option<(u64, Duration)>,
}

/// A table whose blocks the daemon needs.
#[derive(Debug, PartialEq, Eq)]
pub struct UsedTable {
    /// As in [`LookupUsage::record_lookup`].
    pub name: String,
    /// The names of its indexes in use.
    pub indexes: Vec<String>,
    /// The positions of its columns in use.
    pub columns: Vec<u64>,
}

impl LookupUsage {
    /// Notes a lookup of `columns` by `index`, in the table with the qualified name `table`.
    pub fn record_lookup(&self, table: &str, index: &str, columns: &[u64]) {
        let (now, mut tables) = (read_clock(), self.0.lock());
        let usage = tables.entry(table.to_owned()).or_default();
        usage.lookup_count += 1;
        let mut is_changed = usage.indexes.insert(index.to_owned(), now).is_none();
        for &column in columns {
            is_changed |= usage.columns.insert(column, now).is_none();
        }
        usage.last_send = usage.last_send.filter(|_| !is_changed);
    }

    /// Whether lookups have recently used `table`.
    pub fn has_table(&self, table: &str) -> bool {
        self.0.lock().contains_key(table)
    }

    /// Returns the tables to send for `checkpoint` at the time `now`, and counts them as sent.
    pub fn take_due_tables(&self, checkpoint: u64, now: Duration) -> Vec<UsedTable> {
        let mut due_tables = Vec::new();
        self.0.lock().retain(|name, usage| {
            usage.indexes.retain(|_, used_at| now < *used_at + USAGE_TIMEOUT);
            usage.columns.retain(|_, used_at| now < *used_at + USAGE_TIMEOUT);
            let is_sent = usage.last_send.is_some_and(|(sent_checkpoint, sent_at)| {
                sent_checkpoint == checkpoint && now < sent_at + RESEND_INTERVAL
            });
            let is_used = !usage.indexes.is_empty();
            if is_used && !is_sent && usage.lookup_count >= MIN_LOOKUP_COUNT {
                usage.last_send = Some((checkpoint, now));
                let indexes = usage.indexes.keys().cloned().collect();
                let columns = usage.columns.keys().copied().collect();
                due_tables.push(UsedTable { name: name.clone(), indexes, columns });
            }
            is_used
        });
        due_tables
    }

    /// Makes `table` due again, after an attempt that did not send all of it.
    pub fn postpone_table(&self, table: &str) {
        if let Some(usage) = self.0.lock().get_mut(table) {
            usage.last_send = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_is_due_after_several_lookups_and_after_each_change() {
        let usage = LookupUsage::default();
        let list_columns = |checkpoint, delay: Duration| -> Vec<Vec<u64>> {
            let tables = usage.take_due_tables(checkpoint, read_clock() + delay);
            tables.into_iter().map(|table| table.columns).collect()
        };
        for _ in 0..MIN_LOOKUP_COUNT {
            assert!(list_columns(1, Duration::ZERO).is_empty());
            usage.record_lookup("items", "key", &[2]);
        }
        assert_eq!(list_columns(1, Duration::ZERO), [[2]]);
        usage.record_lookup("items", "key", &[2]);
        assert!(list_columns(1, Duration::ZERO).is_empty());
        usage.record_lookup("items", "key", &[0]);
        assert_eq!(list_columns(1, Duration::ZERO), [[0, 2]]);
        assert_eq!(list_columns(2, Duration::ZERO), [[0, 2]]);
        usage.postpone_table("items");
        assert_eq!(list_columns(2, Duration::ZERO), [[0, 2]]);
        assert_eq!(list_columns(2, RESEND_INTERVAL), [[0, 2]]);
        assert!(list_columns(3, USAGE_TIMEOUT).is_empty());
        assert!(!usage.has_table("items"));
    }
}
