//! The connections of a session. Each carries one call at a time.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Resource, getrlimit};

use crate::Result;
use crate::connection::{CHECK_INTERVAL, Connection};

/// The idle connections that remain after the last call. Each running call permits one more.
const MAX_IDLE_COUNT: usize = 4;
/// Reads use at most this fraction of the process's file descriptors.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;

pub(crate) struct ConnectionPool {
    state: Mutex<State>,
    read_ended: Condvar,
    max_read_count: u64,
}

#[derive(Default)]
struct State {
    idle_connections: Vec<Connection>,
    call_count: usize,
    read_count: u64,
}

/// One running call.
pub(crate) struct Call<'a> {
    pool: &'a ConnectionPool,
    is_read: bool,
    /// Starts as an idle connection, if the pool had one. A connection that is left here returns to
    /// the pool when the call is dropped.
    pub connection: Option<Connection>,
}

impl ConnectionPool {
    pub fn new() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_read_count = (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR).max(1);
        Self { state: Mutex::default(), read_ended: Condvar::new(), max_read_count }
    }

    /// Starts a call. Only reads wait for each other, so that none delays a commit or a poll.
    pub fn start_call(
        &self,
        is_read: bool,
        check_wait: &dyn Fn(Duration) -> Result<()>,
    ) -> Result<Call<'_>> {
        let started_at = Instant::now();
        let mut state = self.state.lock();
        while is_read && state.read_count >= self.max_read_count {
            if self.read_ended.wait_for(&mut state, CHECK_INTERVAL).timed_out() {
                drop(state);
                check_wait(started_at.elapsed())?;
                state = self.state.lock();
            }
        }
        state.call_count += 1;
        state.read_count += u64::from(is_read);
        Ok(Call { pool: self, is_read, connection: state.idle_connections.pop() })
    }
}

impl Call<'_> {
    /// Takes this call's connection, or else one that has become idle since the call started.
    pub fn take_connection(&mut self) -> Option<Connection> {
        self.connection.take().or_else(|| self.pool.state.lock().idle_connections.pop())
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.call_count -= 1;
        state.idle_connections.extend(self.connection.take());
        let max_idle_count = MAX_IDLE_COUNT + state.call_count;
        state.idle_connections.truncate(max_idle_count);
        if self.is_read {
            state.read_count -= 1;
            self.pool.read_ended.notify_one();
        }
    }
}
