//! The calls of the C++ that records changes, and that waits for them.

mod bridge;

use std::task::Poll;
use std::time::Duration;

use pailfs_client::{Error, ErrorKind, Result};
use pailfs_duckdb::changes::{self, CommitChanges};
use pailfs_duckdb::reader;

use self::bridge::ffi::{ChangeWaitResult, ReplayPosition, ReplayTotals};
use crate::contain_panic;
use crate::reader::Reader;
use crate::writer::Writer;

pub(crate) struct ReplayReport(changes::ReplayReport);
pub(crate) struct ChangeWait(reader::ChangeWait);

fn find_known_position(position: &mut ReplayPosition) -> bool {
    let Some(known) = changes::find_known_position() else { return false };
    *position = ReplayPosition { commit_count: known.commit_count, row_count: known.row_count };
    true
}

fn create_replay_report() -> Box<ReplayReport> {
    Box::new(ReplayReport(changes::ReplayReport::default()))
}

impl ReplayReport {
    fn set_names(&mut self, names: Vec<String>) {
        self.0.names = Some(names.into_iter().collect());
    }

    fn add_table(&mut self, table: &str) {
        self.0.tables.insert(table.to_owned());
    }
}

#[expect(clippy::boxed_local, reason = "C++ owns an opaque type only through a box")]
fn submit_replay_report(report: Box<ReplayReport>, totals: ReplayTotals) {
    let ReplayTotals { position, is_incomplete, has_bulk_load, has_definition_change } = totals;
    let ReplayPosition { commit_count, row_count } = position;
    changes::submit_report(changes::ReplayReport {
        position: changes::ReplayPosition { commit_count, row_count },
        is_incomplete,
        has_bulk_load,
        has_definition_change,
        ..report.0
    });
}

fn record_commit_changes(
    writer: &Writer,
    tables: Vec<String>,
    has_definition_change: bool,
    is_incomplete: bool,
) {
    let tables = tables.into_iter().collect();
    let changes = CommitChanges { tables, has_definition_change, is_incomplete };
    writer.writer.get_commit_tracker().record_commit(changes);
}

fn start_change_wait(
    reader: &Reader,
    after_version: u64,
    timeout_seconds: f64,
) -> Result<Box<ChangeWait>> {
    if reader.has_fixed_version() {
        let message =
            "a reader of one fixed version never advances, so it cannot wait for a change";
        return Err(Error::new(ErrorKind::InvalidArgument, message));
    }
    let timeout = Duration::try_from_secs_f64(timeout_seconds).unwrap_or(Duration::MAX);
    let wait = contain_panic(|| reader.get_follower().start_change_wait(after_version, timeout))?;
    Ok(Box::new(ChangeWait(wait)))
}

impl ChangeWait {
    fn continue_wait(&mut self) -> Result<ChangeWaitResult> {
        let Poll::Ready(change) = contain_panic(|| self.0.continue_wait())? else {
            return Ok(ChangeWaitResult::default());
        };
        let changes::Change { version, tables, has_definition_change } = change.unwrap_or_default();
        let (has_tables, tables) = (tables.is_some(), tables.into_iter().flatten().collect());
        Ok(ChangeWaitResult {
            is_finished: true,
            version,
            has_tables,
            tables,
            has_definition_change,
        })
    }
}
