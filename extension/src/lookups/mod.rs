//! Exposes [`pailfs_duckdb::reader::Follower::pin_for_lookup`] to the C++.

mod bridge;

use std::time::Duration;

use pailfs_duckdb::reader::Pin;

use crate::contain_panic;
use crate::reader::Reader;
use crate::timeouts::run_with_reader_timeout;

/// Covers the poll and the advance of an idle reader.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The rest of `max_execution_time` is left to the statement.
const MAX_EXECUTION_TIME_DIVISOR: u32 = 4;

pub(crate) struct LookupPin(Option<Pin>);

pub(crate) fn pin_for_lookup(reader: &Reader, max_execution_milliseconds: i64) -> Box<LookupPin> {
    let timeout = match u64::try_from(max_execution_milliseconds) {
        Ok(0) | Err(_) => LOOKUP_TIMEOUT,
        Ok(limit) => LOOKUP_TIMEOUT.min(Duration::from_millis(limit) / MAX_EXECUTION_TIME_DIVISOR),
    };
    let pin = || contain_panic(|| Ok(reader.get_follower().pin_for_lookup()));
    Box::new(LookupPin(run_with_reader_timeout(timeout, pin).ok().flatten()))
}

pub(crate) fn is_catching_up(reader: &Reader) -> bool {
    reader.get_follower().is_catching_up()
}

impl LookupPin {
    pub fn get_replica_id(&self) -> u64 {
        self.0.as_ref().map_or(0, |pin| pin.replica_id)
    }
}
