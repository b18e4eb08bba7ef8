//! The writes that a session has sent, and whose replies it has not received.
//!
//! DuckDB writes a checkpoint's blocks under one lock, so a wait for each reply would leave all but
//! one core idle. See journal/large-checkpoints.md.
//!
//! Invariants:
//!
//! - All pending writes are on one connection, so the daemon applies them in order. Its send buffer
//!   bounds their size.
//! - A read first waits for the writes that overlap it, and any other change waits for all.
//! - A write is removed only after its reply has been received, and its error has ended the session.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::Result;
use crate::connection::{CHECK_INTERVAL, Connection};
use crate::connection_pool::ConnectionPool;

/// Given how long a call has been blocked, returns an error if it should end.
type WaitCheck<'a> = &'a dyn Fn(Duration) -> Result<()>;

#[derive(Default)]
pub(crate) struct PendingWrites {
    /// Held while a write is sent.
    sending: Mutex<()>,
    /// Held while a thread waits for the next reply.
    receiving: Mutex<()>,
    /// Never held during a wait.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    connection: Option<Arc<Connection>>,
    /// Whether `connection` ends with a part of a request, which the daemon discards at its close.
    is_truncated: bool,
    /// The offsets that each write changes. Two handles can name one file, so none is recorded.
    ranges: VecDeque<Range<u64>>,
    /// The number of writes before those.
    finished_count: u64,
}

/// The right to send the next write.
pub(crate) struct Sender<'a> {
    writes: &'a PendingWrites,
    _guard: MutexGuard<'a, ()>,
}

impl PendingWrites {
    /// Waits until no other thread sends a write.
    pub fn lock_sender(&self, check_wait: WaitCheck) -> Result<Sender<'_>> {
        let started_at = Instant::now();
        loop {
            if let Some(_guard) = self.sending.try_lock_for(CHECK_INTERVAL) {
                return Ok(Sender { writes: self, _guard });
            }
            check_wait(started_at.elapsed())?;
        }
    }

    /// Returns how many of the session's writes must have finished before an access to `range`.
    pub fn count_predecessors(&self, range: &Range<u64>) -> u64 {
        let state = self.state.lock();
        let overlaps = |other: &Range<u64>| range.start < other.end && other.start < range.end;
        state
            .ranges
            .iter()
            .rposition(overlaps)
            .map_or(0, |index| state.finished_count + 1 + index as u64)
    }

    /// Receives replies until `write_count` writes have finished, and returns whether they have. Waits
    /// up to `timeout` for each. `receive_reply` returns false if the write has failed.
    pub fn receive_replies(
        &self,
        write_count: u64,
        timeout: Duration,
        receive_reply: impl Fn(&Connection) -> bool,
    ) -> bool {
        let is_finished = || self.state.lock().finished_count >= write_count;
        while !is_finished() {
            let Some(_guard) = self.receiving.try_lock_for(timeout) else { break };
            let state = self.state.lock();
            let is_awaited = state.finished_count < write_count && !state.ranges.is_empty();
            let Some(connection) = state.connection.clone().filter(|_| is_awaited) else { break };
            drop(state);
            if !(connection.wait_until_readable(timeout) && receive_reply(&connection)) {
                break;
            }
            drop(connection);
            let mut state = self.state.lock();
            state.ranges.pop_front();
            state.finished_count += 1;
        }
        is_finished()
    }

    /// Returns the connection to `pool`, unless a write is pending or being sent.
    pub fn release_connection(&self, pool: &ConnectionPool) {
        let mut state = self.state.lock();
        let is_idle = state.ranges.is_empty();
        let connection =
            state.connection.take_if(|shared| is_idle && Arc::strong_count(shared) == 1);
        if let Some(connection) = connection.and_then(Arc::into_inner)
            && !std::mem::take(&mut state.is_truncated)
        {
            pool.add_idle_connection(connection);
        }
    }
}

impl Sender<'_> {
    /// Whether no further write can be sent before [`PendingWrites::release_connection`].
    pub fn is_truncated(&self) -> bool {
        self.writes.state.lock().is_truncated
    }

    /// Runs `send` for a write of `range`, on the connection of the pending writes, or else on one
    /// from `connect`. Returns the number of the session's writes, including this one.
    pub fn send_write(
        self,
        range: Range<u64>,
        connect: impl FnOnce() -> Result<Connection>,
        send: impl FnOnce(&Connection) -> Result<()>,
    ) -> Result<u64> {
        assert!(!self.is_truncated(), "the daemon would read the request as a payload");
        let shared = self.writes.state.lock().connection.clone();
        let connection = shared.map_or_else(|| connect().map(Arc::new), Ok)?;
        let result = send(&connection);
        let mut state = self.writes.state.lock();
        (state.connection, state.is_truncated) = (Some(connection), result.is_err());
        result?;
        state.ranges.push_back(range);
        Ok(state.finished_count + state.ranges.len() as u64)
    }
}
