//! Another daemon as a member of one volume's group.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::PeerGroup;
use crate::link::{Link, Reply, RequestError};
use crate::protocol::{Request, VolumeTag};
use crate::record::MemberRecord;

/// Includes the handshake, and the store request with which a peer checks a new member.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Whether the other daemon serves the volume to this one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Unknown,
    Granted,
    /// It has closed the volume, or has not found this daemon's record.
    Refused,
}

pub(crate) struct Member {
    pub record: MemberRecord,
    pub link: Arc<Link>,
    pub group: Weak<PeerGroup>,
    /// Cancelled when the record is gone.
    pub removal: CancellationToken,
    /// Whether its last preload timed out, so that no read waits for its next one.
    pub is_preload_late: AtomicBool,
    volume_tag: VolumeTag,
    access: watch::Sender<Access>,
}

impl Member {
    pub fn new(group: &Arc<PeerGroup>, record: MemberRecord, link: Arc<Link>) -> Self {
        Self {
            record,
            link,
            group: Arc::downgrade(group),
            removal: group.shutdown.child_token(),
            is_preload_late: false.into(),
            volume_tag: group.volume_tag.clone(),
            access: watch::Sender::new(Access::Unknown),
        }
    }

    pub fn has_granted_access(&self) -> bool {
        *self.access.borrow() == Access::Granted
    }

    /// Whether the member gets requests.
    pub fn is_reachable(&self) -> bool {
        self.has_granted_access() && self.link.is_reachable()
    }

    fn set_access(&self, access: Access) {
        self.access.send_if_modified(|old| std::mem::replace(old, access) != access);
    }

    /// Records a request from the member, which therefore has the volume open.
    pub fn record_request(&self) {
        if *self.access.borrow() == Access::Refused {
            self.set_access(Access::Unknown);
        }
    }

    /// Returns the body of the reply, or `None` for a missing value or a refusal. Sets `has_replied`
    /// when the reply's header arrives.
    pub async fn send_request(
        &self,
        request: Request,
        max_length: usize,
        has_replied: &AtomicBool,
    ) -> Result<Option<Bytes>, RequestError> {
        match self.link.send_request(&self.volume_tag, request, max_length, has_replied).await? {
            Reply::Body(body) => return Ok(Some(body)),
            Reply::NotFound => {}
            Reply::Refused => self.set_access(Access::Refused),
        }
        Ok(None)
    }

    /// Tests the link, and whether the member serves the volume.
    pub async fn send_probe(&self) {
        let (_permit, has_replied) = (self.link.probe_permits.acquire().await, false.into());
        let request = self.link.send_request(&self.volume_tag, Request::Probe, 0, &has_replied);
        match timeout(PROBE_TIMEOUT, request).await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            Ok(reply) => {
                let is_refused = matches!(reply, Reply::Refused);
                self.set_access(if is_refused { Access::Refused } else { Access::Granted });
                self.link.record_answer();
            }
            Err(error) => self.link.record_failure(&error),
        }
    }

    /// Asks for access, and calls `report_change` whenever the member's share may have changed. Never
    /// returns.
    pub async fn follow_state(&self, report_change: impl Fn()) {
        let (mut health, mut access) = (self.link.subscribe_to_health(), self.access.subscribe());
        self.send_probe().await;
        loop {
            report_change();
            if *self.access.borrow() == Access::Unknown && self.link.is_reachable() {
                self.send_probe().await;
            }
            tokio::select! {
                _ = health.changed() => {}
                _ = access.changed() => {}
            }
        }
    }
}
