//! Tells the other members about a new version, so that they poll at once.
//!
//! A notice only starts a poll. Freshness rests on the bucket, so a lost or false one is harmless.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::PeerGroup;
use crate::protocol::Request;

/// A group sends about one notice in this time, and a member answers at most one with a poll.
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Notice {
    version: u64,
    seen_at: Instant,
}

/// The last notice that this member has sent or received.
#[derive(Default)]
pub(crate) struct LastNotice(watch::Sender<Option<Notice>>);

impl LastNotice {
    /// Ignores a duplicate, which would restart the interval, and so delay the next version.
    pub fn record_version(&self, version: u64) {
        self.0.send_if_modified(|notice| {
            let is_new = notice.is_none_or(|notice| notice.version != version);
            if is_new {
                *notice = Some(Notice { version, seen_at: Instant::now() });
            }
            is_new
        });
    }

    fn is_announcement_due(&self, version: u64) -> bool {
        self.0.borrow().is_none_or(|notice| {
            notice.version != version && notice.seen_at.elapsed() >= NOTICE_INTERVAL
        })
    }

    async fn follow_versions<F: Future<Output = ()>>(&self, poll: impl Fn(u64) -> F) {
        let mut notices = self.0.subscribe();
        while notices.changed().await.is_ok() {
            let version = notices.borrow_and_update().map_or(0, |notice| notice.version);
            tokio::join!(poll(version), sleep(NOTICE_INTERVAL));
        }
    }
}

impl PeerGroup {
    /// Tells all members about `version`, unless one has, or there has just been another notice.
    pub async fn announce_version(&self, version: u64) {
        if !self.last_notice.is_announcement_due(version) {
            return;
        }
        self.last_notice.record_version(version);
        let members = Vec::from_iter(self.members.lock().listed.values().cloned());
        let has_replied = AtomicBool::new(false);
        let requests = (members.iter().filter(|member| member.is_reachable()))
            .map(|member| member.send_request(Request::Notice(version), 0, &has_replied));
        // The probes find a member that has failed.
        drop(timeout(NOTICE_INTERVAL, join_all(requests)).await);
    }

    /// Runs `poll` with the version of each notice, at most once in an interval. Never returns.
    pub async fn follow_notices<F: Future<Output = ()>>(&self, poll: impl Fn(u64) -> F) {
        self.last_notice.follow_versions(poll).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use tokio::time::sleep_until;

    use super::*;

    /// Each element of `notices` and of the result has a time in milliseconds, and a version.
    async fn list_polls(notices: &[(u64, u64)]) -> Vec<(u128, u64)> {
        let (last_notice, started_at) = (LastNotice::default(), Instant::now());
        let polls = RefCell::new(Vec::new());
        let poll = |version| {
            polls.borrow_mut().push((started_at.elapsed().as_millis(), version));
            async {}
        };
        let send_notices = async {
            for &(milliseconds, version) in notices {
                sleep_until(started_at + Duration::from_millis(milliseconds)).await;
                last_notice.record_version(version);
            }
        };
        let follow = timeout(Duration::from_secs(10), last_notice.follow_versions(poll));
        tokio::join!(follow, send_notices).0.unwrap_err();
        polls.take()
    }

    #[tokio::test(start_paused = true)]
    async fn duplicate_does_not_delay_the_poll_for_the_next_version() {
        assert_eq!(list_polls(&[(10, 1), (20, 1), (600, 2)]).await, [(10, 1), (600, 2)]);
    }

    #[tokio::test(start_paused = true)]
    async fn notices_within_an_interval_share_one_poll() {
        assert_eq!(list_polls(&[(10, 9), (20, 2), (30, 3)]).await, [(10, 9), (510, 3)]);
    }

    #[tokio::test(start_paused = true)]
    async fn duplicate_does_not_suppress_the_next_announcement() {
        let last_notice = LastNotice::default();
        last_notice.record_version(1);
        assert!(!last_notice.is_announcement_due(2));
        sleep(NOTICE_INTERVAL).await;
        last_notice.record_version(1);
        assert_eq!([1, 2].map(|version| last_notice.is_announcement_due(version)), [false, true]);
    }
}
