//! Passes the changes of a replay from the host to the reader's background thread, which runs it.

use std::cell::RefCell;
use std::collections::BTreeSet;

/// How far a replica has replayed its WAL. Replicas of one version have equal positions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReplayPosition {
    /// The commits with undo entries or local rows that it has replayed since its open.
    pub commit_count: u64,
    /// The row ids that its tables have used. A bulk load raises only this number.
    pub row_count: u64,
}

/// What the new commits of one replay have changed.
#[derive(Debug, Default)]
pub struct ReplayReport {
    /// The position after the replay.
    pub position: ReplayPosition,
    /// Whether a change can be missing, or another replay of the WAL can give other values.
    pub is_incomplete: bool,
    /// Whether a commit can refer to blocks of the database file.
    pub has_bulk_load: bool,
    /// Whether a catalog entry was created, altered or dropped.
    pub has_definition_change: bool,
    /// The changed tables and views.
    pub tables: BTreeSet<String>,
    /// All tables and views, after the first replay of a replica.
    pub names: Option<BTreeSet<String>>,
}

struct Recording {
    known_position: ReplayPosition,
    report: Option<ReplayReport>,
}

thread_local! {
    static RECORDING: RefCell<Option<Recording>> = const { RefCell::new(None) };
}

/// Runs `advance`, and returns the report of its replay, if it has had one. The report omits the
/// commits up to `known_position`.
pub(crate) fn record_replay<T>(
    known_position: ReplayPosition,
    advance: impl FnOnce() -> T,
) -> (T, Option<ReplayReport>) {
    RECORDING.set(Some(Recording { known_position, report: None }));
    let result = advance();
    (result, RECORDING.take().and_then(|recording| recording.report))
}

/// Returns where the report starts, or `None` if this thread's replay needs no report.
pub fn find_known_position() -> Option<ReplayPosition> {
    // A writer can replay in an exit handler, after the thread-local value is destroyed.
    RECORDING.try_with(|recording| Some(recording.borrow().as_ref()?.known_position)).ok()?
}

/// Ends this thread's replay.
pub fn submit_report(report: ReplayReport) {
    RECORDING.with_borrow_mut(|recording| {
        if let Some(recording) = recording {
            recording.report = Some(report);
        }
    });
}
