//! What a reader's starting daemons have reported about the store. All times are
//! [`pailfs_client::read_clock`] values.

use std::time::Duration;

use pailfs_client::opening::OpenProgress;

/// Combines the reports of several opens, since each can end at its timeout or be killed.
#[derive(Default)]
pub(super) struct RestartLog {
    /// Whether an open has been refused since the last session began. An outage must not undo that.
    pub is_refused: bool,
    /// When any daemon has last found the store unreachable, even briefly.
    pub unreachable_at: Option<Duration>,
    /// The outage has lasted until this time. Zero after a later reply.
    outage_time: Duration,
    /// A request that was sent at this time has failed, in an outage.
    failed_request_time: Option<Duration>,
}

impl RestartLog {
    pub fn record_progress(&mut self, progress: OpenProgress) {
        self.is_refused |= progress.is_refused;
        self.record_unreachable_store(progress.failed_probe.map(|probe| probe.failed_at));
        if progress.replied_at > self.outage_time {
            self.outage_time = Duration::ZERO;
        }
        if let Some(probe) = progress.failed_probe
            && probe.failed_at > progress.replied_at
            && probe.min_outage_time <= self.outage_time
        {
            self.outage_time = probe.failed_at;
            self.failed_request_time = self.failed_request_time.max(Some(probe.sent_at));
        }
    }

    pub fn record_unreachable_store(&mut self, time: Option<Duration>) {
        self.unreachable_at = self.unreachable_at.max(time);
    }

    /// Whether there was an outage in which a request that was sent after `time` has failed.
    pub fn has_outage_since(&self, time: Duration) -> bool {
        self.failed_request_time >= Some(time)
    }
}

#[cfg(test)]
mod tests {
    use pailfs_client::opening::FailedProbe;

    use super::*;

    /// Returns whether a probe at 110 s continues an outage that has lasted until 100 s.
    fn continues_outage(replied_at: u64, min_outage_time: u64) -> bool {
        let mut log = RestartLog::default();
        for times in [[0, 100, 0], [replied_at, 110, min_outage_time]] {
            let [replied_at, sent_at, min_outage_time] = times.map(Duration::from_secs);
            let failed_probe = Some(FailedProbe { sent_at, failed_at: sent_at, min_outage_time });
            log.record_progress(OpenProgress { is_refused: false, replied_at, failed_probe });
        }
        log.has_outage_since(Duration::from_secs(110))
    }

    #[test]
    fn next_open_continues_an_outage_unless_a_reply_or_a_gap_precedes_its_failures() {
        assert!(continues_outage(0, 99));
        assert!(!continues_outage(101, 99));
        assert!(!continues_outage(0, 101));
        assert!(continues_outage(0, 0));
    }
}
