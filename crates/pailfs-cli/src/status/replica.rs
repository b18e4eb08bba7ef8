//! What `pailfs status` shows of a replica and of its follower.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use pailfs_engine::format::{Envelope, FollowerRecord, Manifest};
use pailfs_engine::{FOLLOWER_RECORD_KEY, Volume};
use serde::Serialize;

use super::write_row;

/// The follower's last record. Its age uses this machine's clock, as that of a lease does.
#[derive(Serialize)]
pub struct FollowerSummary {
    pub age_seconds: u64,
    /// The lag when the record was created. `None` before the follower's first copy.
    pub lag_seconds: Option<f64>,
    /// The newest version that the follower had seen in the source.
    pub source_version: u64,
    /// Why the follower was not keeping the replica current.
    pub interruption: Option<String>,
}

impl FollowerSummary {
    /// Returns `None` unless `manifest` is a replica's, whose follower has stored a record.
    pub async fn read(volume: &Volume, manifest: &Manifest) -> Result<Option<Self>> {
        if manifest.get_replica_state().is_none() {
            return Ok(None);
        }
        let Some(object) = volume.get_store().get(FOLLOWER_RECORD_KEY).await? else {
            return Ok(None);
        };
        let record = FollowerRecord::decode(FOLLOWER_RECORD_KEY, &object.body).ok();
        let age = SystemTime::now().duration_since(object.modified_at).unwrap_or_default();
        Ok(record.filter(|record| record.writer_id == manifest.writer_id.0).map(|record| {
            let get_lag = |time| Duration::from_nanos(record.created_at.saturating_sub(time));
            Self {
                age_seconds: age.as_secs(),
                lag_seconds: record.confirmed_at.map(|time| get_lag(time).as_secs_f64()),
                source_version: record.source_version,
                interruption: record.interruption.clone(),
            }
        }))
    }
}

impl Display for FollowerSummary {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let lag = self.lag_seconds.map_or("unknown".into(), |seconds| format!("{seconds:.1} s"));
        let cause = self.interruption.as_ref().map(|cause| format!(": {}", cause.escape_debug()));
        let (age, cause) = (self.age_seconds, cause.unwrap_or_default());
        write_row(output, "follower", format_args!("lag {lag}, reported {age} s ago{cause}"))
    }
}
