//! Makes the readers with one sharing key select one version, also in different processes.
//!
//! Their leases are the only record: the upper half of each id is [`Options::sharing_id`].
//!
//! Invariant: a reader first stores its lease, and then lists the others. It keeps its version only once
//! each listed lease of its key has the same files or has ended. Of two readers, the later listing has the
//! other's lease, so they cannot keep different versions. A reader that stores no lease cannot take part, and
//! is refused if it selects by an age, which gives another version at each open.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::keys::LEASE_PREFIX;
use crate::lease::format_lease_key;
use crate::{
    Error, Options, Reader, Result, Snapshot, TimeSelector, Version, VersionSelector, Volume,
};

/// Starts the keys that Python generates. Only forked children share those, and each checks its version.
const GENERATED_KEY_PREFIX: &str = "pailfs-python-";
const MAX_ATTEMPT_COUNT: u32 = 8;
/// A reader with the lowest version checks this often whether the others have given up theirs.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// After this many checks, those have already kept their version.
const MAX_CHECK_COUNT: u32 = 20;

impl Options {
    /// Shares the version of `selector` with the other readers that give the same `selector` and `key`.
    pub fn share_version(&mut self, selector: &VersionSelector, key: &str) {
        let is_ambiguous = matches!(selector, VersionSelector::Named(_) | VersionSelector::At(_));
        let hash = xxh3_64(format!("{selector}\0{key}").as_bytes());
        self.sharing_id = is_ambiguous.then_some(hash as u32);
        self.needs_sharing_lease = matches!(selector, VersionSelector::At(TimeSelector::Age(_)))
            && !key.starts_with(GENERATED_KEY_PREFIX);
    }
}

impl Volume {
    /// Returns the id for a new lease on one stored version.
    pub(crate) fn generate_shared_lease_id(&self) -> u64 {
        let id = self.generate_random();
        self.options.sharing_id.map_or(id, |sharing_id| u64::from(sharing_id) << 32 | id >> 32)
    }

    /// Returns the keys of the leases that begin like `own_id`, except that one.
    async fn list_sharing_leases(&self, own_id: u64) -> Result<BTreeSet<String>> {
        let prefix = format!("{LEASE_PREFIX}{:08x}", own_id >> 32);
        let keys = self.list_lease_keys(&BTreeSet::from([format_lease_key(own_id)])).await?;
        let is_shared =
            |(key, is_released): &(String, bool)| key.starts_with(&prefix) && !is_released;
        Ok(keys.into_iter().filter(is_shared).map(|(key, _)| key).collect())
    }

    /// Returns the lowest version with other files than `snapshot` that another reader keeps or may keep.
    async fn find_conflicting_version(&self, snapshot: &Snapshot) -> Result<Option<Version>> {
        let own_id = match snapshot.get_lease_id() {
            Some(own_id) => own_id,
            None if self.options.needs_sharing_lease => {
                return Err(Error::InvalidArgument(
                    "with lease=false or in a full store, a sharing_key cannot give its readers one \
                     version for a relative `at`; pass an absolute time, or at_version"
                        .into(),
                ));
            }
            None => return Ok(None),
        };
        let keys = self.list_sharing_leases(own_id).await?;
        if keys.is_empty() {
            return Ok(None);
        }
        let own_lease = self.read_lease(format_lease_key(own_id)).await?;
        let now = own_lease.ok_or(Error::LeaseExpired)?.renewed_at;
        let manifest = snapshot.get_manifest();
        let mut conflicts = Vec::new();
        for lease in try_join_all(keys.into_iter().map(|key| self.read_lease(key))).await? {
            if let Some(lease) = lease
                && !lease.exceeds_lifetime(lease.renewed_at, now)
                && !self.is_obsolete_lease(&lease)
                && let Ok(record) = lease.record
                && !(record.version <= manifest.version && manifest.has_files_of(record.version))
            {
                conflicts.push((record.version, lease.key));
            }
        }
        // The holder of a later lease sees this reader's, so only the first listing counts.
        for _ in 0..MAX_CHECK_COUNT {
            if conflicts.iter().map(|(version, _)| *version).min() < Some(manifest.version) {
                break;
            }
            sleep(CHECK_INTERVAL).await;
            let keys = self.list_sharing_leases(own_id).await?;
            conflicts.retain(|(_, key)| keys.contains(key));
        }
        Ok(conflicts.into_iter().map(|(version, _)| version).min())
    }
}

impl Reader {
    /// Returns `reader`, or replaces it with one of the version that others with its sharing key have.
    pub(crate) async fn adopt_shared_version(
        volume: &Arc<Volume>,
        mut reader: Self,
    ) -> Result<Self> {
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let conflict = volume.find_conflicting_version(&reader.get_head().snapshot).await;
            if matches!(conflict, Ok(None)) {
                return Ok(reader);
            }
            reader.close().await;
            let Some(version) = conflict? else { break };
            // Keeps two readers from exchanging their versions each time.
            let max_delay_milliseconds = (1 << attempt_index) * 20;
            sleep(Duration::from_millis(volume.generate_random() % max_delay_milliseconds)).await;
            reader = Box::pin(Self::open_commit(volume, version)).await.map_err(
                |error| match error {
                    Error::InvalidArgument(cause) => describe_conflict(&cause),
                    error => error,
                },
            )?;
        }
        reader.close().await;
        Err(describe_conflict("their leases have different versions"))
    }
}

fn describe_conflict(cause: &str) -> Error {
    Error::InvalidArgument(format!(
        "cannot join the other readers with this sharing_key, so use a new key: {cause}"
    ))
}
