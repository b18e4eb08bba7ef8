//! A limit on compaction, for a writer whose traffic must stay in proportion to its changes.

use parking_lot::Mutex;

use crate::format::{ObjectId, ObjectRecord};

/// The live bytes that compaction may still copy. `None` is no limit.
#[derive(Default)]
pub(crate) struct CompactionBudget(Mutex<Option<u64>>);

impl CompactionBudget {
    pub fn set_bytes(&self, byte_count: u64) {
        *self.0.lock() = Some(byte_count);
    }

    pub fn is_limited(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Keeps the sparsest of `candidates` that fit the budget, in their order, and deducts them.
    pub fn retain_affordable(&self, candidates: &mut Vec<(ObjectId, ObjectRecord)>) {
        let Some(remaining_bytes) = &mut *self.0.lock() else { return };
        let get_permille = |record: &ObjectRecord| {
            u64::from(record.live_bytes) * 1000 / u64::from(record.data_bytes.max(1))
        };
        candidates.sort_by_key(|(_, record)| get_permille(record));
        candidates.retain(|(_, record)| {
            let rest = remaining_bytes.checked_sub(record.live_bytes.into());
            rest.inspect(|&rest| *remaining_bytes = rest).is_some()
        });
        candidates.sort_by_key(|(object_id, _)| *object_id);
    }
}
