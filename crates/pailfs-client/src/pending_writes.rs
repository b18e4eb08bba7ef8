//! The writes that a session has sent, and whose replies it has not received.
//!
//! DuckDB writes a checkpoint's blocks under one lock, so a wait for each reply would leave all but
//! one core idle. See journal/large-checkpoints.md.
//!
//! Invariants:
//!
//! - Each write has a connection of its own, and the daemon applies them in any order. So a read or
//!   a write first waits for the writes that overlap it, and any other change waits for all.
//! - A write is removed only after its reply has been received, and its error has ended the session.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::connection::{CHECK_INTERVAL, Connection};

/// A write waits until fewer than this many are pending. Each holds its payload in the daemon.
const MAX_PENDING_COUNT: usize = 4;

/// Identifies a write. Later writes have greater numbers.
pub(crate) type WriteNumber = u64;

#[derive(Default)]
pub(crate) struct PendingWrites {
    state: Mutex<State>,
    state_changed: Condvar,
}

#[derive(Default)]
struct State {
    writes: BTreeMap<WriteNumber, PendingWrite>,
    next_number: WriteNumber,
}

struct PendingWrite {
    /// The offsets that it changes. Two handles can name one file, so the handle is not compared.
    range: Range<u64>,
    /// `None` while a thread waits for the reply.
    connection: Option<Connection>,
}

/// A request that must follow some pending writes.
pub(crate) enum Access {
    Read(Range<u64>),
    Write(Range<u64>),
    /// Follows all of them.
    Barrier,
}

impl PendingWrites {
    /// Adds a write of `range` that has been sent on `connection`.
    pub fn add_write(&self, range: Range<u64>, connection: Connection) -> WriteNumber {
        let mut state = self.state.lock();
        let number = state.next_number;
        state.next_number += 1;
        state.writes.insert(number, PendingWrite { range, connection: Some(connection) });
        number
    }

    /// Returns the writes that must end before `access` is sent.
    pub fn list_predecessors(&self, access: &Access) -> Vec<WriteNumber> {
        let state = self.state.lock();
        let precedes = |index: usize, write: &PendingWrite| {
            let overlaps =
                |range: &Range<u64>| range.start < write.range.end && write.range.start < range.end;
            match access {
                Access::Read(range) => overlaps(range),
                Access::Write(range) => {
                    overlaps(range) || state.writes.len() - index >= MAX_PENDING_COUNT
                }
                Access::Barrier => true,
            }
        };
        let writes = state.writes.iter().enumerate();
        writes.filter(|(index, (_, write))| precedes(*index, write)).map(|(_, (&n, _))| n).collect()
    }

    /// Waits up to [`CHECK_INTERVAL`] for the write `number`, and returns whether it has ended.
    /// `receive_reply` gets its connection once that is readable.
    pub fn wait_for_write(&self, number: WriteNumber, receive_reply: impl Fn(Connection)) -> bool {
        let mut state = self.state.lock();
        let Some(write) = state.writes.get_mut(&number) else { return true };
        let Some(connection) = write.connection.take() else {
            let is_awaited = |state: &mut State| {
                state.writes.get(&number).is_some_and(|write| write.connection.is_none())
            };
            self.state_changed.wait_while_for(&mut state, is_awaited, CHECK_INTERVAL);
            return !state.writes.contains_key(&number);
        };
        let range = write.range.clone();
        let unanswered = MutexGuard::unlocked(&mut state, || {
            if !connection.wait_until_readable(CHECK_INTERVAL) {
                return Some(connection);
            }
            receive_reply(connection);
            None
        });
        let has_ended = unanswered.is_none();
        if has_ended {
            state.writes.remove(&number);
        } else {
            state.writes.insert(number, PendingWrite { range, connection: unanswered });
        }
        self.state_changed.notify_all();
        has_ended
    }

    /// Returns a write whose reply has arrived.
    pub fn find_answered_write(&self) -> Option<WriteNumber> {
        let is_answered =
            |write: &PendingWrite| write.connection.as_ref().is_some_and(Connection::is_readable);
        self.state.lock().writes.iter().find(|(_, write)| is_answered(write)).map(|(&n, _)| n)
    }
}
