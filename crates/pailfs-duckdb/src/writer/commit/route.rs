//! Decides whether a transaction commits to the WAL, or by a checkpoint.

/// What a transaction has changed.
#[derive(Debug, Clone, Copy, Default)]
pub struct ChangeSummary {
    /// Whether it has changed the catalog.
    pub has_catalog_changes: bool,
    /// Whether one of those changes is outside [`crate::writer::is_allowed_in_wal`].
    pub has_unlisted_changes: bool,
    /// Whether a replay would omit one of its updates. Further entries can correct that, unless
    /// the catalog has changed.
    pub has_ambiguous_updates: bool,
    /// The estimated size of its WAL entries, including the entries of unique indexes.
    pub wal_bytes: u64,
    /// The estimated size of the index entries that their replay creates.
    pub index_bytes: u64,
}

/// The WAL before a commit.
#[derive(Debug, Clone, Copy)]
pub struct WalState {
    /// Whether another replay of it could give other values, so that no commit may follow there.
    pub is_unreliable: bool,
    /// Its size, including the index entries of its replay.
    pub replayed_bytes: u64,
    /// `checkpoint_threshold`.
    pub threshold_bytes: u64,
    /// The size that it must not exceed.
    pub limit_bytes: u64,
}

/// How a transaction is saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// In the WAL. Only row changes can share their group.
    Wal,
    /// By a checkpoint if one can start soon. The WAL's copy would be a second upload, and every
    /// reader would replay it.
    PreferredCheckpoint,
    /// By a checkpoint, or not at all.
    RequiredCheckpoint,
    /// By a checkpoint, whose blockers are cancelled.
    CheckpointAtLimit,
}

/// Returns the route of a transaction with `changes`.
pub fn choose_route(changes: ChangeSummary, wal: WalState) -> Route {
    let replayed_bytes = changes.wal_bytes.max(changes.index_bytes);
    if wal.is_unreliable
        || changes.has_unlisted_changes
        || (changes.has_catalog_changes && changes.has_ambiguous_updates)
    {
        Route::RequiredCheckpoint
    } else if wal.replayed_bytes.saturating_add(replayed_bytes) > wal.limit_bytes {
        Route::CheckpointAtLimit
    } else if changes.wal_bytes > wal.threshold_bytes {
        Route::PreferredCheckpoint
    } else {
        Route::Wal
    }
}

#[cfg(test)]
mod tests {
    use Route::{CheckpointAtLimit, PreferredCheckpoint, RequiredCheckpoint, Wal};

    use super::*;

    #[test]
    fn sends_only_small_replayable_changes_to_the_wal() {
        let wal = WalState {
            is_unreliable: false,
            replayed_bytes: 50,
            threshold_bytes: 10,
            limit_bytes: 100,
        };
        let rows = ChangeSummary { wal_bytes: 10, index_bytes: 50, ..ChangeSummary::default() };
        let schema = ChangeSummary { has_catalog_changes: true, ..rows };
        let cases = [
            (rows, Wal),
            (ChangeSummary { has_ambiguous_updates: true, ..rows }, Wal),
            (ChangeSummary { wal_bytes: 11, ..rows }, PreferredCheckpoint),
            (ChangeSummary { wal_bytes: 51, ..rows }, CheckpointAtLimit),
            (ChangeSummary { index_bytes: 51, ..rows }, CheckpointAtLimit),
            (schema, Wal),
            (ChangeSummary { has_ambiguous_updates: true, ..schema }, RequiredCheckpoint),
            (ChangeSummary { has_unlisted_changes: true, ..schema }, RequiredCheckpoint),
        ];
        for (changes, expected) in cases {
            assert_eq!(choose_route(changes, wal), expected, "{changes:?}");
        }
        assert_eq!(choose_route(rows, WalState { is_unreliable: true, ..wal }), RequiredCheckpoint);
    }
}
