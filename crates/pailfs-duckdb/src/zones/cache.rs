//! What the replicas of one attachment share, and what is carried to the next checkpoint.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

use super::usage::TableUsage;
use super::{ContentKeys, DigestBlocks, TableZones, ZoneListBuilder};
use crate::wal::CheckpointId;

static NEXT_CONTENT_ID: AtomicU64 = AtomicU64::new(0);
static NEXT_ATTACHMENT_ID: AtomicU64 = AtomicU64::new(0);

/// The stored statistics of one column in one zone. It is freed with the last checkpoint that has it.
pub(super) type Slot<S> = Arc<OnceLock<S>>;

struct SlotEntry<S> {
    slot: Slot<S>,
    /// The digest of the zone's metadata blocks, if it is known.
    digest: Option<u128>,
    /// Equal ids prove equal values. Only a direct successor inherits one: in a later checkpoint,
    /// equal metadata can point to a data block that has been freed and reused.
    content_id: u64,
}

struct Checkpoint<S> {
    id: CheckpointId,
    iteration: u64,
    slots: Mutex<HashMap<u128, SlotEntry<S>>>,
    content_keys: Arc<ContentKeys>,
}

type Usages = Mutex<HashMap<(String, Vec<String>), Weak<Mutex<TableUsage>>>>;

/// The state that outlives replicas.
pub struct ZoneCache<S> {
    attachment_id: u64,
    newest: Mutex<Option<Arc<Checkpoint<S>>>>,
    /// The usage of each table, by its name and column types. A replica that has the table keeps
    /// its entry alive.
    usages: Arc<Usages>,
}

impl<S> Default for ZoneCache<S> {
    fn default() -> Self {
        let attachment_id = NEXT_ATTACHMENT_ID.fetch_add(1, Relaxed);
        Self { attachment_id, newest: Mutex::default(), usages: Arc::default() }
    }
}

impl<S> ZoneCache<S> {
    /// Starts to load the tables of a replica. `iteration` is DuckDB's number of the checkpoint.
    pub fn open_checkpoint(&self, id: CheckpointId, iteration: u64) -> CheckpointZones<S> {
        self.usages.lock().retain(|_, usage| usage.strong_count() > 0);
        let usages = self.usages.clone();
        let mut newest = self.newest.lock();
        if let Some(current) = newest.clone().filter(|newest| newest.id == id) {
            return CheckpointZones { current, previous: None, is_successor: false, usages };
        }
        let previous = newest.clone();
        // A checkpoint overwrites no metadata of the one before it.
        let is_successor = (previous.as_ref())
            .is_some_and(|old| old.iteration + 1 == iteration && id.is_adjacent_to(&old.id));
        // A replica for a held version can have an older checkpoint.
        let is_older = newest
            .as_ref()
            .is_some_and(|old| iteration < old.iteration && id.has_writer_of(&old.id));
        let previous_keys = previous.as_ref().map(|old| &*old.content_keys);
        let content_keys =
            Arc::new(ContentKeys::new(self.attachment_id, previous_keys, is_successor));
        let current = Arc::new(Checkpoint { id, iteration, slots: Mutex::default(), content_keys });
        if !is_older {
            *newest = Some(current.clone());
        }
        CheckpointZones { current, previous, is_successor, usages }
    }
}

/// Creates the zones of the tables of one replica.
pub struct CheckpointZones<S> {
    current: Arc<Checkpoint<S>>,
    /// The checkpoint whose statistics can be carried over.
    previous: Option<Arc<Checkpoint<S>>>,
    /// Whether `current` directly follows `previous`.
    is_successor: bool,
    usages: Arc<Usages>,
}

impl<S: Clone> CheckpointZones<S> {
    /// Returns the content keys of the checkpoint.
    pub fn get_content_keys(&self) -> Arc<ContentKeys> {
        self.current.content_keys.clone()
    }

    /// Creates the zones of one table. `table_name` only selects the usage that a warm-up loads.
    pub fn add_table(
        &self,
        table_name: String,
        builder: ZoneListBuilder,
        digest_blocks: DigestBlocks,
    ) -> TableZones<S> {
        let layout = builder.build_layout();
        let digests = layout.digest_zones(digest_blocks);
        let previous_slots = self.previous.as_ref().map(|checkpoint| checkpoint.slots.lock());
        let mut shared_slots = self.current.slots.lock();
        let get_slot = |(index, key): (usize, &u128)| {
            let digest = digests[index / layout.column_types.len()];
            let create_entry = || {
                let previous = previous_slots.as_ref().and_then(|slots| slots.get(key));
                let inherited = previous.filter(|_| self.is_successor);
                let with_same_blocks =
                    previous.filter(|old| digest.is_some() && digest == old.digest);
                let slot = inherited.or(with_same_blocks).map(|old| old.slot.clone());
                let create_id = || NEXT_CONTENT_ID.fetch_add(1, Relaxed);
                let content_id = inherited.map_or_else(create_id, |old| old.content_id);
                SlotEntry { slot: slot.unwrap_or_default(), digest, content_id }
            };
            let entry = shared_slots.entry(*key).or_insert_with(create_entry);
            (entry.slot.clone(), entry.content_id)
        };
        let slots = layout.keys.iter().enumerate().map(get_slot).collect();
        let usage_key = (table_name, layout.column_types.clone());
        let mut usages = self.usages.lock();
        let usage = usages.get(&usage_key).and_then(Weak::upgrade).unwrap_or_default();
        usages.insert(usage_key, Arc::downgrade(&usage));
        TableZones::new(layout, slots, usage)
    }
}
