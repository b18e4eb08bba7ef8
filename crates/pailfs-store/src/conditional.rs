//! Conditional writes with a known outcome.
//!
//! One attempt is won, lost or unknown, and a 412 can be the result of an earlier attempt whose
//! reply was lost. The same bytes are therefore resent until the store gives a definite answer,
//! and every 412 is settled by reading the object. This relies on two things from the caller: no
//! other write has the same body, and a replaced body never comes back.
//!
//! A refusal for the key's write rate is settled by a read too. A process that writes the key each second
//! takes every admitted write, so the repeats of another would never get their 412.

use bytes::Bytes;
use tokio::time::Instant;

use crate::retry::MIN_THROTTLING_TIMEOUT;
use crate::{Condition, ETag, Object, Result, Store, StoreError};

/// How often a 412 may contradict the following read before the store is considered faulty.
const MAX_CONTRADICTIONS: usize = 8;

/// The outcome of a conditional write. In both cases no attempt of the call can land later.
#[derive(Debug)]
pub enum PutOutcome {
    /// The write was applied, and the object has this ETag.
    Applied(ETag),
    /// The key now holds this other object, or none. The write may have been applied and then
    /// replaced; only the content of the other object can tell.
    Superseded(Option<Object>),
}

impl Condition {
    /// Returns the condition that a key still holds `object`, where `None` stands for a missing one.
    pub fn from_object(object: Option<Object>) -> Self {
        object.map_or(Self::IfAbsent, |object| Self::IfMatch(object.etag))
    }
}

impl Store {
    /// Writes `body` if `condition` holds. After an error, the write may still land.
    pub async fn put_if(&self, key: &str, body: Bytes, condition: Condition) -> Result<PutOutcome> {
        let (mut contradiction_count, mut first_refused_at) = (0, None);
        while contradiction_count < MAX_CONTRADICTIONS {
            let error = match self.write_unless_contended(key, &body, &condition).await {
                Err(error @ StoreError::PreconditionFailed(_)) => error,
                Err(error) if error.is_key_refusal() => error,
                result => return result.map(PutOutcome::Applied),
            };
            match (self.get(key).await?, &condition) {
                (Some(current), _) if current.body == body => {
                    return Ok(PutOutcome::Applied(current.etag));
                }
                (Some(current), Condition::IfMatch(etag)) if current.etag == *etag => {}
                (None, Condition::IfAbsent) | (_, Condition::Always) => {}
                (current, _) => return Ok(PutOutcome::Superseded(current)),
            }
            if error.is_key_refusal() {
                let timeout = self.policy.timeout.max(MIN_THROTTLING_TIMEOUT);
                if first_refused_at.get_or_insert_with(Instant::now).elapsed() >= timeout {
                    return Err(error);
                }
                continue;
            }
            contradiction_count += 1;
            // A command that opens no writer has not probed how the store needs its ETags.
            if contradiction_count == MAX_CONTRADICTIONS / 2 {
                self.probe_conditional_writes().await?;
            }
        }
        Err(StoreError::Unsupported(format!("it rejects writes to {key} whose condition is true")))
    }
}
