//! One thread for all dormant readers of a process, which replaces a daemon that has exited.
//!
//! A daemon cannot open a volume in an outage, so that must not wait for the next request. The readers stay
//! dormant: waking them all at once would open a replica for each.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pailfs_client::Result;
use pailfs_client::protocol::Request;
use parking_lot::Mutex;

use super::Follower;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The volumes are preloaded one after another, unless one takes longer than this.
const PRELOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A forked child can inherit a lock that no thread will release.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

struct Watch {
    /// The process in which the thread runs, if it does.
    process_id: Option<u32>,
    /// By their addresses.
    followers: BTreeMap<usize, Weak<Follower>>,
}

static WATCH: Mutex<Watch> = Mutex::new(Watch { process_id: None, followers: BTreeMap::new() });

/// Watches the daemon of `follower` until that wakes. If this fails, its next request starts the daemon.
pub(super) fn watch_daemon(follower: &Arc<Follower>) {
    let Some(mut watch) = WATCH.try_lock_for(LOCK_TIMEOUT) else { return };
    watch.followers.insert(Arc::as_ptr(follower).addr(), Arc::downgrade(follower));
    let process_id = Some(std::process::id());
    if watch.process_id != process_id {
        let thread = std::thread::Builder::new().name("pailfs-dormant".into());
        watch.process_id = thread.spawn(run_checks).ok().and(process_id);
    }
}

fn run_checks() {
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let mut watch = WATCH.lock();
        if watch.followers.is_empty() {
            watch.process_id = None;
            return;
        }
        let followers = std::mem::take(&mut watch.followers);
        drop(watch);
        let is_watched = |(_, follower): &(usize, Weak<Follower>)| {
            follower.upgrade().is_some_and(|follower| follower.check_dormant_daemon())
        };
        let remaining: Vec<_> = followers.into_iter().filter(is_watched).collect();
        WATCH.lock().followers.extend(remaining);
    }
}

impl Follower {
    /// Returns whether to check again. A start is not repeated, since it can fail permanently.
    fn check_dormant_daemon(&self) -> bool {
        self.lock_state().is_ok_and(|state| state.is_dormant && !state.is_stopped)
            && (!self.source.has_daemon_exited() || self.restart_daemon().is_ok())
    }

    fn restart_daemon(&self) -> Result<()> {
        self.source
            .request_freshness(&Request::Poll { min_version: 0, max_staleness: Duration::MAX })?;
        // The daemon preloads a version that it has handed out, and keeps it for an outage.
        drop(self.source.open_snapshot()?);
        let request = Request::WaitForPreloads { timeout: PRELOAD_TIMEOUT };
        self.source.get_session().call_daemon::<bool>(&request)?;
        self.send_report();
        Ok(())
    }
}
