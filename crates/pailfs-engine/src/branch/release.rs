//! Finding out what has become of each pin's branch, and releasing the pins that none needs.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use pailfs_store::{Condition, PutOutcome};

use super::Pin;
use crate::format::{Base, Envelope, Manifest, PinRecord, WriterId};
use crate::keys::MANIFEST_KEY;
use crate::writer::find_foreign_key;
use crate::{Error, Result, Version, Volume};

const CONCURRENT_CHECKS: usize = 32;
/// A creation takes seconds. Cancelling one early makes it fail, and loses nothing.
const CREATION_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// What the prefix of a pin's branch holds.
#[derive(Debug, Clone)]
pub enum BranchState {
    /// The branch.
    Active,
    /// Nothing yet: the creation is running, or was interrupted.
    Incomplete,
    /// A tombstone or another volume, so the branch cannot exist any more.
    Deleted,
    /// The branch may exist, but this prevents reading its manifest.
    Unknown(Error),
}

/// A branch, as its parent's pin shows it.
#[derive(Debug, Clone)]
pub struct BranchInfo {
    /// The branch's URL, or `pin_key` if the pin cannot be decoded.
    pub url: String,
    /// The key of the pin in the parent.
    pub pin_key: String,
    /// The parent's commit at which it starts.
    pub sync_version: Version,
    /// When it was created, on the store's clock.
    pub created_at: SystemTime,
    /// Whether it exists.
    pub state: BranchState,
}

/// The state of a branch's prefix at one time.
enum Inspection {
    Settled(BranchState),
    /// The first manifest can still replace the tombstone or the missing key under this condition.
    Pending(Option<Box<Manifest>>, Condition),
}

/// Reads the manifest under the prefix of `branch`, for which `pin` has `record`.
async fn inspect_branch(branch: &Volume, pin: &Pin, record: &PinRecord) -> Result<Inspection> {
    let mut object = branch.store.get(MANIFEST_KEY).await?;
    if object.is_none() && !record.is_created {
        if find_foreign_key(branch).await?.is_none() {
            return Ok(Inspection::Pending(None, Condition::IfAbsent));
        }
        // The listed objects can belong to a manifest that has landed since.
        object = branch.store.get(MANIFEST_KEY).await?;
    }
    // `pailfs repair` can rebuild a lost manifest, and a directory can be unmounted.
    let object = object.ok_or_else(|| Error::report_missing_object(MANIFEST_KEY))?;
    let manifest = Manifest::decode(MANIFEST_KEY, &object.body)?;
    Ok(if record.replaced_etag.as_ref() == Some(&object.etag.0) {
        Inspection::Pending(Some(Box::new(manifest)), Condition::IfMatch(object.etag))
    } else if manifest.volume_id == pin.branch_id && !manifest.is_tombstone() {
        Inspection::Settled(BranchState::Active)
    } else {
        Inspection::Settled(BranchState::Deleted)
    })
}

impl Volume {
    /// Returns `None` if `pin` has been released.
    async fn read_pin_record(&self, pin: &Pin) -> Result<Option<PinRecord>> {
        let key = pin.format_key();
        self.store.get(&key).await?.map(|object| PinRecord::decode(&key, &object.body)).transpose()
    }

    /// Returns the state of the branch of `pin`. With `cancels_creation`, that is never incomplete.
    async fn find_branch_state(
        &self,
        pin: &Pin,
        record: &PinRecord,
        cancels_creation: bool,
    ) -> Result<BranchState> {
        let branch: Arc<Self> = self.connect_related_volume(&record.prefix)?;
        loop {
            let (replaced, condition) = match inspect_branch(&branch, pin, record).await? {
                Inspection::Settled(state) => return Ok(state),
                Inspection::Pending(..) if !cancels_creation => return Ok(BranchState::Incomplete),
                Inspection::Pending(replaced, condition) => (replaced, condition),
            };
            let writer_id = WriterId(self.generate_random());
            let tombstone = replaced.unwrap_or_default().create_tombstone(writer_id).encode();
            if let PutOutcome::Applied(_) =
                branch.store.put_if(MANIFEST_KEY, tombstone, condition).await?
            {
                return Ok(BranchState::Deleted);
            }
        }
    }

    /// Returns the branch of each pin that exists, sorted by URL. With `release_before`, it releases the
    /// pins of deleted branches, and cancels the incomplete creations that began before that time.
    async fn check_branches(
        &self,
        pins: Vec<(Pin, SystemTime)>,
        release_before: Option<SystemTime>,
    ) -> Result<Vec<BranchInfo>> {
        let check_branch = |(pin, created_at): (Pin, SystemTime)| async move {
            let mut info = BranchInfo {
                url: pin.format_key(),
                pin_key: pin.format_key(),
                sync_version: pin.origin.version,
                created_at,
                state: BranchState::Deleted,
            };
            let find_state = async {
                let Some(record) = self.read_pin_record(&pin).await? else {
                    return Ok(BranchState::Deleted);
                };
                info.url = self.format_url(&record.prefix);
                info.sync_version = Version(record.sync_version);
                self.find_branch_state(&pin, &record, release_before >= Some(created_at)).await
            };
            info.state = match self.isolate_object_failure(MANIFEST_KEY, find_state).await {
                Err(error) if error.is_outage() => return Err(error),
                result => result.flatten().unwrap_or_else(BranchState::Unknown),
            };
            if matches!(info.state, BranchState::Deleted) && release_before.is_some() {
                self.store.delete(&[pin.format_key()]).await?;
            }
            Ok(info)
        };
        let checks = stream::iter(pins).map(check_branch).buffer_unordered(CONCURRENT_CHECKS);
        let mut branches: Vec<BranchInfo> = checks.try_collect().await?;
        branches.retain(|branch| !matches!(branch.state, BranchState::Deleted));
        branches.sort_by(|first, second| first.url.cmp(&second.url));
        Ok(branches)
    }

    /// Returns the branches of this volume, without those of its branches. Writes nothing.
    pub async fn list_branches(&self) -> Result<Vec<BranchInfo>> {
        let pins = self.list_dated_pins().await?;
        if pins.is_empty() {
            self.read_manifest().await?;
        }
        self.check_branches(pins, None).await
    }

    /// Releases the pins that an interrupted creation or deletion of a branch has left.
    pub async fn release_unused_pins(&self) -> Result<()> {
        let pins = self.list_dated_pins().await?;
        if pins.is_empty() {
            return Ok(());
        }
        let store_time = match self.store.read_store_time().await {
            Err(error) if error.may_mean_full_store() => SystemTime::UNIX_EPOCH,
            result => result?,
        };
        let release_before = store_time.checked_sub(CREATION_TIMEOUT).unwrap_or(store_time);
        self.check_branches(pins, Some(release_before)).await.map(drop)
    }

    /// Releases `pin` unless its branch exists, and cancels its creation.
    pub(super) async fn release_pin(&self, pin: &Pin) -> Result<()> {
        let time = SystemTime::UNIX_EPOCH;
        match self.check_branches(vec![(*pin, time)], Some(time)).await?.pop() {
            Some(BranchInfo { state: BranchState::Unknown(error), .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// Releases the pin in `parent` of this volume, which has been deleted. A byte copy of a branch
    /// has the same `parent`, so only the prefix that the pin names decides.
    pub(crate) async fn release_own_pin(&self, parent: &Base) -> Result<()> {
        let Some(pin) = Pin::parse_key(&parent.pin_key) else { return Ok(()) };
        self.connect_related_volume(&parent.prefix)?.release_pin(&pin).await
    }

    /// Fails if a branch exists. Writes nothing, so a deletion that is refused cancels no creation.
    pub(crate) async fn check_no_created_branches(&self) -> Result<()> {
        let mut branches = self.check_branches(self.list_dated_pins().await?, None).await?;
        branches.retain(|branch| !matches!(branch.state, BranchState::Incomplete));
        refuse_deletion(branches)
    }

    /// Fails if a branch may need this volume's objects. Cancels the creations that are incomplete.
    pub(crate) async fn check_no_branches(&self) -> Result<()> {
        let pins = self.list_dated_pins().await?;
        let release_before = pins.iter().map(|(_, created_at)| *created_at).max();
        refuse_deletion(self.check_branches(pins, release_before).await?)
    }
}

/// Fails with the names of `branches`, unless there is none.
fn refuse_deletion(branches: Vec<BranchInfo>) -> Result<()> {
    let describe_branch = |BranchInfo { url, pin_key, state, .. }| match state {
        BranchState::Unknown(error) => format!(
            "  {url}, which cannot be read ({error}); if it no longer exists, delete this volume's \
             object {pin_key}"
        ),
        _ => format!("  {url}"),
    };
    match branches.is_empty() {
        true => Ok(()),
        false => Err(Error::HasBranches(branches.into_iter().map(describe_branch).collect())),
    }
}
