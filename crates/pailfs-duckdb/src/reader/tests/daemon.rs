//! A daemon on a simulated clock. Its database has no WAL, and a header that names its checkpoint.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use pailfs_client::DaemonAddress;
use pailfs_client::protocol::{
    FRAME_PREFIX_BYTES, FileInfo, Freshness, Request, SnapshotInfo, SnapshotSource,
    decode_frame_prefix, decode_message, encode_frame,
};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::Serialize;

use crate::database_file::HEADER_BYTES;

pub const DATABASE: &str = "x.duckdb";
const CHANGE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_POLL_LAG: Duration = Duration::from_secs(2);

pub struct Daemon {
    pub now: Duration,
    /// How long the downloads after a checkpoint take.
    pub preload_duration: Duration,
    /// The total wait of the reader for those downloads.
    pub preload_wait: Duration,
    /// The time and the checkpoint number of each version, starting with version 1.
    commits: Vec<(Duration, u64)>,
    /// The daemon knows every commit up to this time.
    polled_at: Duration,
    /// The version of each open handle.
    handles: HashMap<u64, u64>,
    next_handle: u64,
    random: StdRng,
}

fn encode_reply(value: impl Serialize, payload: &[u8]) -> Vec<u8> {
    [&encode_frame(&pailfs_client::Result::Ok(value), payload.len()), payload].concat()
}

impl Daemon {
    /// Returns the daemon and the name of its socket. It commits for `duration` from `now`.
    pub fn start(seed: u64, now: Duration, duration: Duration) -> (Arc<Mutex<Self>>, String) {
        let mut random = StdRng::seed_from_u64(seed);
        let checkpoint_probability = [0.02, 0.3, 1.0][random.random_range(0..3)];
        let mut commits = vec![(Duration::ZERO, 1)];
        let (mut time, mut checkpoint) = (now, 1);
        while time < now + duration {
            time += Duration::from_millis(random.random_range(50..3000));
            checkpoint += u64::from(random.random_bool(checkpoint_probability));
            commits.push((time, checkpoint));
        }
        let daemon = Self {
            now,
            preload_duration: Duration::ZERO,
            preload_wait: Duration::ZERO,
            commits,
            polled_at: now,
            handles: HashMap::new(),
            next_handle: 0,
            random,
        };
        let (daemon, name) =
            (Arc::new(Mutex::new(daemon)), DaemonAddress::generate().unwrap().name);
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap());
        let shared = daemon.clone();
        // One thread makes all calls, so it has a control connection, a pooled one, and its last.
        thread::spawn(move || {
            for stream in listener.unwrap().incoming().take(3) {
                let daemon = shared.clone();
                thread::spawn(move || serve_connection(&daemon, stream?));
            }
        });
        (daemon, name)
    }

    /// Returns the newest version that was committed at `time`.
    pub fn find_version(&self, time: Duration) -> u64 {
        self.commits.partition_point(|&(committed_at, _)| committed_at <= time) as u64
    }

    fn poll_bucket(&mut self, max_staleness: Duration, elapsed: Duration) -> Freshness {
        self.now += elapsed;
        let lag = MAX_POLL_LAG.min(max_staleness).mul_f64(self.random.random());
        self.polled_at = self.polled_at.max(self.now - lag);
        let version = self.find_version(self.polled_at);
        Freshness {
            volume_id: 1,
            version,
            is_reachable: true,
            failure_duration: Duration::ZERO,
            has_outage: false,
            failed_poll_age: None,
            series_id: 1,
            first_version: Some(0),
            is_awaiting_first_copy: false,
            follower_outage_age: None,
            staleness: vec![(version, self.now - self.polled_at)],
            lease_remaining: None,
            lease_slack: Duration::from_secs(300),
            lease_duration: Duration::ZERO,
            elapsed,
        }
    }

    fn wait_for_preloads(&mut self, timeout: Duration) -> bool {
        let (committed_at, _) = self.commits[self.find_version(self.polled_at) as usize - 1];
        let wait = (committed_at + self.preload_duration).saturating_sub(self.now);
        self.now += wait.min(timeout);
        self.preload_wait += wait.min(timeout);
        wait <= timeout
    }

    fn open_snapshot(&mut self) -> SnapshotInfo {
        let version = self.find_version(self.polled_at);
        self.next_handle += 1;
        self.handles.insert(self.next_handle, version);
        SnapshotInfo {
            handle: self.next_handle,
            volume_id: 1,
            version,
            series_id: 1,
            writer_id: 1,
            is_writer_exact: true,
            files: vec![FileInfo { name: DATABASE.into(), id: 1, size: HEADER_BYTES.into() }],
            source: SnapshotSource::default(),
        }
    }

    fn answer_request(&mut self, request: Request) -> Vec<u8> {
        match request {
            Request::Hello { .. } => encode_reply(1_u64, &[]),
            Request::WaitForFailure => Vec::new(),
            Request::EndSession { .. } => encode_reply(false, &[]),
            Request::Poll { max_staleness, .. } => {
                encode_reply(self.poll_bucket(max_staleness, Duration::ZERO), &[])
            }
            Request::WaitForChange { version } => {
                let is_latest = version == self.find_version(self.polled_at);
                let elapsed = if is_latest { CHANGE_TIMEOUT } else { Duration::from_millis(1) };
                encode_reply(self.poll_bucket(Duration::MAX, elapsed), &[])
            }
            Request::WaitForPreloads { timeout } => {
                encode_reply(self.wait_for_preloads(timeout), &[])
            }
            Request::OpenSnapshot => encode_reply(Some(self.open_snapshot()), &[]),
            Request::Read { handle, offset, length, .. } => {
                let (_, checkpoint) = self.commits[self.handles[&handle] as usize - 1];
                let mut header = vec![0; HEADER_BYTES as usize];
                header[8..12].copy_from_slice(b"DUCK");
                header[4104..4112].copy_from_slice(&checkpoint.to_le_bytes());
                encode_reply(false, &header[offset as usize..][..length as usize])
            }
            Request::Close { handle } => {
                self.handles.remove(&handle);
                encode_reply((), &[])
            }
            Request::RefreshSource { .. } => encode_reply(SnapshotSource::default(), &[]),
            Request::ReportReader(_) => encode_reply((), &[]),
            request => panic!("the simulated daemon does not support {request:?}"),
        }
    }
}

fn serve_connection(daemon: &Mutex<Daemon>, mut stream: UnixStream) -> io::Result<()> {
    loop {
        let mut prefix = [0; FRAME_PREFIX_BYTES];
        stream.read_exact(&mut prefix)?;
        let mut message = vec![0; decode_frame_prefix(prefix).unwrap().0];
        stream.read_exact(&mut message)?;
        let reply = daemon.lock().answer_request(decode_message(&message).unwrap());
        stream.write_all(&reply)?;
    }
}
