//! The resident set: DuckDB's metadata, and the indexes and columns that clients' lookups read.
//! They are preloaded and exempt from eviction, as far as they fit. See journal/resident-set.md.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use futures::future::join;
use pailfs_engine::format::{ContentHash, MAX_CHUNK_BYTES};
use pailfs_engine::{CachePriority, FileId, Priority, Result, Snapshot, Volume};

use super::download::list_keys;
use super::preloads::PreloadGuard;
use super::{Prefetcher, Shared};
use crate::FileRecord;

/// A group of an older revision of its file is removed if no client has sent it for this long.
const GROUP_LIFETIME: Duration = Duration::from_secs(60 * 60);
const MAX_GROUP_COUNT: usize = 4096;
/// A table's columns, or an index group's chunks, are retained only if this fraction of them fits.
const MIN_RETAINED_DIVISOR: usize = 2;
const SELECTION_DELAY: Duration = Duration::from_millis(100);
/// How many chunks are looked up at once.
const LOOKUP_BATCH_SIZE: usize = 4096;

/// What the chunks of a group hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupKind {
    /// DuckDB's metadata, which every open reads.
    Metadata,
    /// An index's nodes of one type. A lookup reads about one block of each type, in series.
    Index,
    /// A column. A lookup reads one block of each of its columns in parallel.
    Column,
}

/// Consecutive chunks of a group.
pub struct GroupPart {
    /// What the group holds.
    pub kind: GroupKind,
    /// The table of an index or a column.
    pub table: String,
    /// Identifies the group in that table, across checkpoints.
    pub name: String,
    /// How many chunks the earlier parts have.
    pub position: usize,
    /// How many chunks all parts have.
    pub total_count: usize,
    /// The chunks of this part.
    pub indexes: Vec<u64>,
}

/// The last two fields are the table and the name.
type GroupKey = (GroupKind, FileId, String, String);

#[derive(Default)]
struct Group {
    /// The state of the file that `total_count` and `received` describe.
    revision: u64,
    total_count: usize,
    received: Vec<u64>,
    received_at: Duration,
    /// How many chunks of `received` were selected when its last preload started.
    preloaded_count: Option<usize>,
    /// The hashes of the last selected list, which stay retained until the next list is complete.
    hashes: Vec<ContentHash>,
}

#[derive(Default)]
pub(super) struct ResidentSet(BTreeMap<GroupKey, Group>);

/// Returns the fewest chunks that are worth retaining of a group of `kind` with `total_count`.
fn count_required_chunks(kind: GroupKind, total_count: usize) -> usize {
    if kind == GroupKind::Index { total_count.div_ceil(MIN_RETAINED_DIVISOR) } else { total_count }
}

/// Returns the members of a unit's `groups` to retain within `max_count` chunks. Both lists have
/// a chunk count with each key.
fn select_from_unit(
    kind: GroupKind,
    mut groups: Vec<(usize, &GroupKey)>,
    max_count: usize,
) -> Vec<(usize, &GroupKey)> {
    groups.sort_unstable();
    let (mut selected, mut remaining_count) = (Vec::new(), max_count);
    for &(total_count, key) in &groups {
        if count_required_chunks(kind, total_count) <= remaining_count {
            let count = total_count.min(remaining_count);
            remaining_count -= count;
            selected.push((count, key));
        }
    }
    // A lookup waits for its slowest column, so a minority of them would only take the space.
    if selected.len() * MIN_RETAINED_DIVISOR < groups.len() {
        selected.clear();
    }
    selected
}

impl ResidentSet {
    /// Returns how many chunks to retain of each selected group, at most `max_count` in total.
    ///
    /// An index group, or all columns of a table, is one unit, which saves a lookup about one round
    /// trip. So the metadata comes first, and then the units in ascending order of size.
    fn select_groups(&self, max_count: usize) -> BTreeMap<GroupKey, usize> {
        let mut units = BTreeMap::<_, Vec<(usize, &GroupKey)>>::new();
        for (key @ (kind, file_id, table, name), group) in &self.0 {
            let unit = (*kind, file_id, table, (*kind != GroupKind::Column).then_some(name));
            units.entry(unit).or_default().push((group.total_count, key));
        }
        let mut units: Vec<_> = units.into_iter().map(|(unit, groups)| (unit.0, groups)).collect();
        units.sort_by_cached_key(|(kind, groups)| {
            (*kind != GroupKind::Metadata, groups.iter().map(|(count, _)| count).sum::<usize>())
        });
        let (mut selected, mut remaining_count) = (BTreeMap::new(), max_count);
        for (kind, groups) in units {
            for (count, key) in select_from_unit(kind, groups, remaining_count) {
                remaining_count -= count;
                selected.insert(key.clone(), count);
            }
        }
        selected
    }

    /// Releases the chunks that are no longer selected. Returns the selected chunks of the complete
    /// groups of `file`, unless an earlier call has returned the same selection.
    fn take_pending(&mut self, file: &FileRecord, max_count: usize) -> Vec<(GroupKey, Vec<u64>)> {
        let (selected, mut pending) = (self.select_groups(max_count), Vec::new());
        for (key, group) in &mut self.0 {
            let Some(&count) = selected.get(key) else {
                (group.preloaded_count, group.hashes) = (None, Vec::new());
                continue;
            };
            group.hashes.truncate(count);
            if (key.1, group.revision) == (file.id, file.revision)
                && group.received.len() == group.total_count
                && group.preloaded_count.replace(count) != Some(count)
            {
                pending.push((key.clone(), group.received[..count].to_vec()));
            }
        }
        pending
    }

    fn list_hashes(&self) -> Vec<ContentHash> {
        self.0.values().flat_map(|group| &group.hashes).copied().collect()
    }

    /// Adds `part`, unless it is known or out of order, or `max_count` chunks are too few
    /// for its group.
    fn add_part(
        &mut self,
        file: &FileRecord,
        part: GroupPart,
        max_count: usize,
        now: Duration,
    ) -> bool {
        self.0.retain(|key, group| {
            let is_current = (key.1, group.revision) == (file.id, file.revision);
            is_current || now.saturating_sub(group.received_at) < GROUP_LIFETIME
        });
        let key = (part.kind, file.id, part.table, part.name);
        if self.0.len() >= MAX_GROUP_COUNT && !self.0.contains_key(&key) {
            return false;
        }
        let group = self.0.entry(key).or_default();
        if file.revision > group.revision || group.total_count == 0 {
            (group.revision, group.total_count) = (file.revision, part.total_count);
            (group.received, group.preloaded_count) = (Vec::new(), None);
        }
        group.received_at = now;
        let is_next = (file.revision, part.position) == (group.revision, group.received.len())
            && part.position + part.indexes.len() <= group.total_count;
        if !is_next || count_required_chunks(part.kind, group.total_count) > max_count {
            return false;
        }
        group.received.extend(part.indexes);
        true
    }
}

impl Prefetcher {
    /// Adds `part` to its group, which is preloaded and retained once it is complete, if it fits.
    /// Returns whether the daemon needs the group's next part.
    pub fn retain_chunks(&self, snapshot: &Snapshot, file: FileRecord, part: GroupPart) -> bool {
        let max_count = count_resident_chunks(&self.volume);
        let now = self.volume.get_time();
        let is_last = part.position + part.indexes.len() >= part.total_count;
        let is_added = self.shared.state.lock().resident_set.add_part(&file, part, max_count, now);
        if is_added && is_last {
            let preload = self.preloads.register_preload();
            self.start_task(snapshot, |shared, snapshot| async move {
                shared.update_resident_set(&snapshot, &file, preload).await
            });
        }
        is_added && !is_last
    }
}

/// Half of the cache stays for the rows that are in demand.
fn count_resident_chunks(volume: &Volume) -> usize {
    let half_count = volume.get_cache_capacity() / u64::from(MAX_CHUNK_BYTES) / 2;
    volume.count_retainable_chunks(CachePriority::ResidentSet).min(half_count as usize)
}

impl Shared {
    /// Selects the groups again, and preloads those of `file` that have changed. Holds `preload` for
    /// the chunks that are new in a known group, and for the others only if they are few: a group's
    /// first download can take minutes.
    async fn update_resident_set(
        &self,
        snapshot: &Snapshot,
        file: &FileRecord,
        preload: PreloadGuard,
    ) -> Result<()> {
        // A client sends its groups together, and the selection depends on all of them.
        tokio::time::sleep(SELECTION_DELAY).await;
        let volume = snapshot.get_volume();
        let pending =
            self.state.lock().resident_set.take_pending(file, count_resident_chunks(volume));
        let (mut rewritten, mut others) = (Vec::new(), Vec::new());
        for (key, indexes) in &pending {
            let mut chunks = Vec::new();
            for batch in indexes.chunks(LOOKUP_BATCH_SIZE) {
                let found =
                    snapshot.find_chunks(&list_keys(file, batch), Priority::Background).await?;
                chunks.extend(batch.iter().zip(found).filter_map(|(&i, c)| Some((i, c?.hash))));
            }
            let hashes = chunks.iter().map(|&(_, hash)| hash).collect();
            let previous = (self.state.lock().resident_set.0.get_mut(key))
                .map(|group| std::mem::replace(&mut group.hashes, hashes));
            let previous: HashSet<ContentHash> = previous.into_iter().flatten().collect();
            for (index, hash) in chunks.into_iter().filter(|&(_, hash)| !volume.is_cached(hash)) {
                let is_rewritten = !previous.is_empty() && !previous.contains(&hash);
                if is_rewritten { &mut rewritten } else { &mut others }.push(index);
            }
        }
        if pending.is_empty() {
            return Ok(());
        }
        let hashes = self.state.lock().resident_set.list_hashes();
        volume.set_retained_chunks(CachePriority::ResidentSet, hashes);
        if others.len() as u64 <= self.resident_downloader.max_chunks_in_flight {
            rewritten.append(&mut others);
        }
        let download_rewritten = async {
            let _preload = preload;
            self.rewritten_downloader.download_chunks(snapshot, file, &rewritten).await
        };
        let download_others = self.resident_downloader.download_chunks(snapshot, file, &others);
        let (rewritten_outcome, other_outcome) = join(download_rewritten, download_others).await;
        rewritten_outcome.and(other_outcome)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Grid;

    fn create_file(revision: u64) -> FileRecord {
        FileRecord { id: FileId(0), revision, size: 1 << 40, grid: Grid::default(), modified_at: 0 }
    }

    fn create_part(
        kind: GroupKind,
        name: &str,
        range: std::ops::Range<usize>,
        total_count: usize,
    ) -> GroupPart {
        let (table, name) =
            (name.split_once('.').unwrap_or_default().0.to_owned(), name.to_owned());
        GroupPart {
            kind,
            table,
            name,
            position: range.start,
            total_count,
            indexes: range.map(|n| n as u64).collect(),
        }
    }

    /// Returns the name and the retained chunk count of each group that a limit of 100 selects.
    fn list_selected(sizes: &[(GroupKind, &str, usize)]) -> Vec<String> {
        let (mut set, file) = (ResidentSet::default(), create_file(1));
        for &(kind, name, count) in sizes {
            set.add_part(&file, create_part(kind, name, 0..count, count), 100, Duration::ZERO);
        }
        let pending = set.take_pending(&file, 100);
        assert!(set.take_pending(&file, 100).is_empty());
        pending.iter().map(|(key, indexes)| format!("{} {}", key.3, indexes.len())).collect()
    }

    #[test]
    fn selects_columns_only_if_most_fit() {
        use GroupKind::{Column, Index};
        let narrow = [(Column, "a", 10), (Column, "b", 20), (Column, "c", 500), (Index, "i", 60)];
        assert_eq!(list_selected(&narrow), ["i 60", "a 10", "b 20"]);
        let wide = [(Column, "a", 30), (Column, "b", 30), (Column, "c", 30), (Index, "i", 60)];
        assert_eq!(list_selected(&wide), ["i 60"]);
        let joined = [&wide[..], &[(Column, "small.a", 5), (Column, "small.b", 5)]].concat();
        assert_eq!(list_selected(&joined), ["i 60", "small.a 5", "small.b 5"]);
    }

    #[test]
    fn selects_the_smallest_units_first_and_at_least_half_of_an_index_group() {
        use GroupKind::{Column, Index, Metadata};
        let groups = [(Index, "i", 90), (Index, "j", 20), (Column, "a", 30), (Metadata, "m", 5)];
        assert_eq!(list_selected(&groups), ["m 5", "i 45", "j 20", "a 30"]);
        assert_eq!(list_selected(&[(Index, "i", 200)]), ["i 100"]);
        assert_eq!(list_selected(&[(Index, "i", 200), (Metadata, "m", 1)]), ["m 1"]);
    }

    #[test]
    fn a_partly_retained_group_shrinks_for_a_smaller_one() {
        let (mut set, file) = (ResidentSet::default(), create_file(1));
        let mut add_group = |name, count| {
            let part = create_part(GroupKind::Index, name, 0..count, count);
            set.add_part(&file, part, 100, Duration::ZERO);
            let pending = set.take_pending(&file, 100);
            pending.iter().map(|(_, indexes)| indexes.len()).collect::<Vec<_>>()
        };
        assert_eq!(add_group("i", 120), [100]);
        assert_eq!(add_group("j", 30), [70, 30]);
    }

    #[test]
    fn accepts_each_part_of_the_newest_checkpoint_once() {
        let mut set = ResidentSet::default();
        let mut add_part = |revision, range| {
            let part = create_part(GroupKind::Index, "i", range, 4);
            set.add_part(&create_file(revision), part, 100, Duration::ZERO)
        };
        let parts = [(2, 0..2), (2, 0..2), (1, 2..4), (2, 2..4), (2, 0..2), (3, 0..2)];
        assert_eq!(
            parts.map(|(revision, range)| add_part(revision, range)),
            [true, false, false, true, false, true]
        );
        assert!(set.take_pending(&create_file(3), 100).is_empty());
    }
}
