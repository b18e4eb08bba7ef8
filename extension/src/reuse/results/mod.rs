//! The calls between the result cache's C++ and [`pailfs_duckdb::reuse::results`].

mod bridge;

use std::sync::Arc;
use std::time::Instant;

use pailfs_duckdb::changes::{Condition, ScanDependency};
use pailfs_duckdb::reuse::results::{
    self, Admission, Claim, ExecutionTimer, Executions, ResultSource,
};

use self::bridge::ffi::KeyRange;
use crate::bridge::ffi::IsQueryInterrupted;
use crate::reader::Reader;
use crate::reuse::bridge::ffi::ReuseKey;
use crate::timeouts::check_reader_wait;

#[derive(Default)]
pub(crate) struct ResultPolicy {
    admission: Admission,
    executions: Arc<Executions>,
}
pub(crate) struct ExecutionClaim(Option<Claim>);
pub(crate) struct ResultDraft(ResultSource, ExecutionTimer);
pub(crate) struct StoredResult(results::StoredResult);
pub(crate) struct FetchedResult(Option<results::StoredResult>);

fn fetch_shared_result(
    reader: &Reader,
    key: ReuseKey,
    alias: &str,
    known_version: u64,
) -> Box<FetchedResult> {
    let follower = reader.get_follower();
    Box::new(FetchedResult(results::StoredResult::fetch_shared(
        follower,
        key.into(),
        alias,
        known_version,
    )))
}

fn get_max_recorded_bytes() -> usize {
    results::MAX_PAYLOAD_BYTES
}

fn create_result_policy() -> Box<ResultPolicy> {
    Box::default()
}

fn create_result_draft(
    alias: String,
    functions: Vec<String>,
    schemas: Vec<String>,
    version: u64,
) -> Box<ResultDraft> {
    Box::new(ResultDraft(
        ResultSource { alias, functions, schemas, version, ..ResultSource::default() },
        ExecutionTimer::start_timer(),
    ))
}

impl ResultPolicy {
    fn is_selective(&self) -> bool {
        self.admission.is_selective()
    }

    fn admit_miss(&self, request_count: u32) -> bool {
        self.admission.admit_miss(request_count, None)
    }

    fn admit_replacement(&self, outdated: &StoredResult) -> bool {
        self.admission.admit_miss(2, Some(outdated.0.get_source().duration))
    }

    fn record_miss(&self, reader: &Reader, draft: &ResultDraft) {
        self.admission.record_miss();
        self.update_watches(reader, &draft.0);
    }

    fn record_hit(&self, reader: &Reader, result: &StoredResult) {
        self.admission.record_hit(result.0.get_source().duration);
        self.update_watches(reader, result.0.get_source());
    }

    fn update_watches(&self, reader: &Reader, source: &ResultSource) {
        let log = reader.get_follower().get_change_log();
        if self.admission.is_selective() {
            log.clear_watches()
        } else {
            log.watch_scans(&source.scans)
        }
    }

    fn claim_or_wait(&self, key: ReuseKey, attachment: u64, version: u64) -> Box<ExecutionClaim> {
        let started_at = Instant::now();
        let should_stop =
            || IsQueryInterrupted() || check_reader_wait(started_at.elapsed()).is_err();
        let id = (key.into(), attachment, version);
        Box::new(ExecutionClaim(self.executions.claim_or_wait(id, should_stop)))
    }
}

impl ExecutionClaim {
    fn record_task(&self, has_started: bool) {
        self.0.iter().for_each(|claim| claim.record_task(has_started));
    }
}

impl FetchedResult {
    fn is_found(&self) -> bool {
        self.0.is_some()
    }

    fn take_result(&mut self) -> Box<StoredResult> {
        Box::new(StoredResult(self.0.take().expect("the caller has checked is_found")))
    }
}

impl ResultDraft {
    fn add_scan(&mut self, table: String, read_columns: Vec<u64>, reads_row_ids: bool) {
        self.0.scans.push(ScanDependency { table, read_columns, conditions: Vec::new() });
        self.0.reads_row_ids |= reads_row_ids;
    }

    fn add_condition(&mut self, column: u64, ranges: &[KeyRange]) {
        if let Some(scan) = self.0.scans.last_mut() {
            let ranges = ranges.iter().map(|range| (range.low, range.high)).collect();
            scan.conditions.push(Condition { column, ranges });
        }
    }

    fn complete_result(&mut self, payload: &[u8]) -> Box<StoredResult> {
        let source =
            ResultSource { duration: self.1.read_duration(), ..std::mem::take(&mut self.0) };
        Box::new(StoredResult(results::StoredResult::new(source, payload.to_vec().into())))
    }
}

impl StoredResult {
    fn get_alias(&self) -> &str {
        &self.0.get_source().alias
    }

    fn get_functions(&self) -> &[String] {
        &self.0.get_source().functions
    }

    fn get_schemas(&self) -> &[String] {
        &self.0.get_source().schemas
    }

    fn get_version(&self) -> u64 {
        self.0.get_source().version
    }

    fn get_payload(&self) -> &[u8] {
        self.0.get_payload()
    }

    fn is_cheap(&self) -> bool {
        results::is_cheap_execution(self.0.get_source().duration)
    }

    fn count_bytes(&self) -> usize {
        self.0.count_bytes()
    }

    fn is_valid_at(&self, reader: &Reader, version: u64) -> bool {
        self.0.is_valid_at(reader.get_follower().get_change_log(), version)
    }

    fn share_result(&self, reader: &Reader, key: ReuseKey) {
        self.0.share_result(reader.get_follower(), key.into());
    }
}
