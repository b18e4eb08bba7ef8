//! Tells the other members about a new version, so that they poll at once.
//!
//! A notice only starts a poll. Freshness rests on the bucket, so a lost or false one is harmless.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::PeerGroup;
use crate::protocol::Request;

/// A group sends about one notice in this time, and a member answers at most one with a poll.
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);

/// The last notice that this member has sent or received.
#[derive(Clone, Copy)]
pub(crate) struct Notice {
    version: u64,
    seen_at: Instant,
}

impl PeerGroup {
    pub(crate) fn record_notice(&self, version: u64) {
        self.last_notice.send_replace(Some(Notice { version, seen_at: Instant::now() }));
    }

    /// Tells all members about `version`, unless one has, or there has just been another notice.
    pub async fn announce_version(&self, version: u64) {
        let last_notice = *self.last_notice.borrow();
        if last_notice.is_some_and(|notice| {
            notice.version == version || notice.seen_at.elapsed() < NOTICE_INTERVAL
        }) {
            return;
        }
        self.record_notice(version);
        let members = Vec::from_iter(self.members.lock().listed.values().cloned());
        let has_replied = AtomicBool::new(false);
        let requests = (members.iter().filter(|member| member.is_reachable()))
            .map(|member| member.send_request(Request::Notice(version), 0, &has_replied));
        // The probes find a member that has failed.
        drop(timeout(NOTICE_INTERVAL, join_all(requests)).await);
    }

    /// Runs `poll` with the version of each notice, at most once in an interval. Never returns.
    pub async fn follow_notices<F: Future<Output = ()>>(&self, poll: impl Fn(u64) -> F) {
        let mut notices = self.last_notice.subscribe();
        while notices.changed().await.is_ok() {
            let version = notices.borrow_and_update().map_or(0, |notice| notice.version);
            tokio::join!(poll(version), sleep(NOTICE_INTERVAL));
        }
    }
}
