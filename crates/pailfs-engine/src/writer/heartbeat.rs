//! A writer's heartbeats. It sends them only on a standby's request, so that a volume without a
//! standby costs one GET a second and no PUT. They never touch the manifest, or delay a commit.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pailfs_store::{Condition, Priority, PutOutcome, Store};
use tokio::time::sleep;

use super::WriterState;
use crate::format::{Envelope, Heartbeat, HeartbeatRequest};
use crate::keys::{HEARTBEAT_KEY, HEARTBEAT_REQUEST_KEY};
use crate::{Error, Result};

/// The interval of heartbeats, and of the polls for a request.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The number of heartbeats that answer one request. A standby repeats its request before the last
/// one.
const HEARTBEATS_PER_REQUEST: usize = 60;

pub(super) async fn answer_heartbeat_requests(state: Arc<WriterState>) {
    let (store, mut last_etag) = (state.get_store(Priority::Control), None);
    let mut condition = Condition::IfAbsent;
    sleep(HEARTBEAT_INTERVAL).await;
    loop {
        let object = store.get(HEARTBEAT_REQUEST_KEY).await.ok().flatten();
        let request = object
            .filter(|object| last_etag.replace(object.etag.clone()).as_ref() != Some(&object.etag))
            .and_then(|object| HeartbeatRequest::decode(HEARTBEAT_REQUEST_KEY, &object.body).ok());
        if request.is_none_or(|request| request.writer_id != state.allocator.writer_id.0) {
            sleep(HEARTBEAT_INTERVAL).await;
            continue;
        }
        for _ in 0..HEARTBEATS_PER_REQUEST {
            let outcome = state.put_heartbeat(&store, &mut condition).await;
            state.volume.record_outcome("heartbeat", &outcome);
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }
}

impl WriterState {
    fn encode_heartbeat(&self, is_closed: bool) -> Bytes {
        let (writer_id, nonce) = (self.allocator.writer_id.0, self.volume.generate_random());
        Heartbeat { writer_id, nonce, is_closed }.encode()
    }

    /// The PUT is conditional, so that a late copy cannot replace the record of the close.
    async fn put_heartbeat(&self, store: &Store, condition: &mut Condition) -> Result<()> {
        loop {
            let body = self.encode_heartbeat(false);
            *condition = match store.put_if(HEARTBEAT_KEY, body, condition.clone()).await? {
                PutOutcome::Applied(etag) => {
                    *condition = Condition::IfMatch(etag);
                    return Ok(());
                }
                PutOutcome::Superseded(Some(object)) => Condition::IfMatch(object.etag),
                PutOutcome::Superseded(None) => Condition::IfAbsent,
            };
        }
    }

    /// Lets the next writer open without a timeout. `failure` is what has ended this one.
    pub(super) async fn announce_close(&self, failure: &Error) {
        // The key then belongs to another writer, or to no volume.
        if !matches!(failure, Error::Fenced(_) | Error::VolumeReplaced(_)) {
            let outcome = self.volume.store.put(HEARTBEAT_KEY, self.encode_heartbeat(true)).await;
            self.volume.record_outcome("heartbeat", &outcome);
        }
    }
}
