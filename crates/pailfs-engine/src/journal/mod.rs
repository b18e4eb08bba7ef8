//! The commit journal: every version of the commit window, an hour by default.
//!
//! Each manifest carries the [differences](crate::format::CommitJournal) that rebuild its most recent
//! predecessors. Once they are large, the writer stores that manifest as a **segment**, and later
//! manifests omit them. Invariants:
//!
//! - The PUT that replaces a version also publishes its entry, and an entry is omitted only after a
//!   segment has it or it has expired. So neither a crash nor a takeover leaves a gap.
//! - The journal's **start** is the higher of the manifest's and the history summary's. Both only rise.
//! - A collector protects the start that it has read **before** it lists the leases, and every later
//!   version. It records a higher start in the summary, and only a later round relies on that.
//! - A reader stores a lease on its version, and **then** checks the start. So a round that misses the
//!   lease protects the version.
//! - A segment is a published manifest, and protects nothing. One that lands late is therefore harmless:
//!   readers refuse its expired versions, and a sweep deletes it. Its key has the volume's id, so the next
//!   volume at the URL ignores it.
//!
//! See journal/commit-journal.md.

mod clock;
mod clock_steps;
mod listing;
mod opening;
mod recorder;
mod segment;
mod window;

pub(crate) use clock::StoreClock;
pub(crate) use opening::CommitSelection;
pub(crate) use recorder::{JournalRecorder, store_segments};
pub(crate) use segment::SegmentName;
