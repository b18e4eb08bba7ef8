//! The connections of a session. Each carries one call at a time.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::process::{Resource, getrlimit};

use crate::Result;
use crate::connection::{CHECK_INTERVAL, Connection};

/// The idle connections that remain after the last call. Each running call permits one more.
const MAX_IDLE_COUNT: usize = 4;
/// Concurrent reads leave this many connections to the other calls, such as a poll and a commit. A read
/// can wait for minutes, and the daemon can refuse a further connection.
const SPARE_COUNT: usize = 2;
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
    /// The calls that have a connection.
    connected_count: usize,
    connected_read_count: usize,
}

/// One running call.
pub(crate) struct Call<'a> {
    pool: &'a ConnectionPool,
    is_read: bool,
    is_connected: bool,
    /// A connection that is left here returns to the pool when the call is dropped.
    pub connection: Option<Connection>,
}

impl ConnectionPool {
    pub fn new() -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_read_count = (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR).max(1);
        Self { state: Mutex::default(), read_ended: Condvar::new(), max_read_count }
    }

    /// Adds a connection that has outlived its call. The end of the next call can close it.
    pub fn add_idle_connection(&self, connection: Connection) {
        self.state.lock().idle_connections.push(connection);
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
        Ok(Call { pool: self, is_read, is_connected: false, connection: None })
    }
}

impl Call<'_> {
    /// Adds `new_connection` to the idle ones, and takes one of them if this call may.
    pub fn take_connection(&mut self, new_connection: Option<Connection>) -> Option<Connection> {
        let mut state = self.pool.state.lock();
        state.idle_connections.extend(new_connection);
        let other_count =
            state.idle_connections.len() + state.connected_count - state.connected_read_count;
        if self.is_read && state.connected_read_count > 0 && other_count <= SPARE_COUNT {
            return None;
        }
        let connection = state.idle_connections.pop()?;
        state.connected_count += 1;
        state.connected_read_count += usize::from(self.is_read);
        self.is_connected = true;
        Some(connection)
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.call_count -= 1;
        state.connected_count -= usize::from(self.is_connected);
        state.connected_read_count -= usize::from(self.is_connected && self.is_read);
        state.idle_connections.extend(self.connection.take());
        let max_idle_count = MAX_IDLE_COUNT + state.call_count;
        state.idle_connections.truncate(max_idle_count);
        if self.is_read {
            state.read_count -= 1;
            self.pool.read_ended.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn blocked_reads_leave_connections_for_other_calls() {
        let pool = ConnectionPool::new();
        let create_connection = || Connection::from_stream(UnixStream::pair().unwrap().0).ok();
        let start_call = |is_read| pool.start_call(is_read, &|_| Ok(())).unwrap();
        let (mut first_read, mut second_read) = (start_call(true), start_call(true));
        assert!(first_read.take_connection(create_connection()).is_some());
        for _ in 0..SPARE_COUNT {
            assert!(second_read.take_connection(create_connection()).is_none());
        }
        let mut other_calls = [start_call(false), start_call(false)];
        assert!(other_calls.iter_mut().all(|call| call.take_connection(None).is_some()));
        assert!(second_read.take_connection(create_connection()).is_some());
    }
}
