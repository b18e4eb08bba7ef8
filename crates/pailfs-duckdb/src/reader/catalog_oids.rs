//! How long a reader keeps the oid of a catalog entry that its newest replica does not have.

/// An older replica, which a hold has reopened, lacks the newer entries. Their oids must survive it.
const MAX_ABSENT_ENTRY_COUNT: usize = 10_000;

/// Returns whether to discard the oids of the `absent_count` entries that a replica does not have.
pub fn should_discard_absent_oids(absent_count: usize) -> bool {
    absent_count > MAX_ABSENT_ENTRY_COUNT
}
