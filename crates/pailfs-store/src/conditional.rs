//! Conditional writes with a known outcome.
//!
//! One attempt is won, lost or unknown, and a 412 can be the result of an earlier attempt whose
//! reply was lost. The same bytes are therefore resent until the store gives a definite answer,
//! and every 412 is settled by reading the object. This relies on two things from the caller: no
//! other write has the same body, and a replaced body never comes back.

use bytes::Bytes;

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
        for index in 0..MAX_CONTRADICTIONS {
            // A command that opens no writer has not probed how the store needs its ETags.
            if index == MAX_CONTRADICTIONS / 2 {
                self.probe_conditional_writes().await?;
            }
            match self.write(key, &body, &condition).await {
                Err(StoreError::PreconditionFailed(_)) => {}
                result => return result.map(PutOutcome::Applied),
            }
            match (self.get(key).await?, &condition) {
                (Some(current), _) if current.body == body => {
                    return Ok(PutOutcome::Applied(current.etag));
                }
                (Some(current), Condition::IfMatch(etag)) if current.etag == *etag => {}
                (None, Condition::IfAbsent) => {}
                (current, _) => return Ok(PutOutcome::Superseded(current)),
            }
        }
        Err(StoreError::Unsupported(format!("it rejects writes to {key} whose condition is true")))
    }
}
