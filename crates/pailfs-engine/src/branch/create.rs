//! Creating a branch. No step depends on the size of the volume.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, try_join};
use pailfs_store::{Condition, ETag, Object, PutOutcome};

use super::Pin;
use crate::format::{
    BRANCH_FEATURE, Base, Envelope, FeatureRole, Features, Format, Heartbeat, Index, Layer,
    Manifest, OwnerRecord, PinRecord, Settings, VolumeId, WriterId,
};
use crate::keys::{HEARTBEAT_KEY, MANIFEST_KEY, PIN_PREFIX};
use crate::writer::prepare_new_volume;
use crate::{Epoch, Error, Head, Result, Version, Volume};

/// Every manifest of a branch lists all of its bases.
const MAX_BASE_COUNT: usize = 16;

/// The URL of a new branch, which has been checked.
pub struct BranchPlan {
    branch: Arc<Volume>,
    prefix: String,
    /// The condition of the first manifest's PUT.
    condition: Condition,
    /// The tombstone of the URL's last volume, whose counters the branch must exceed.
    tombstone: Option<Manifest>,
    /// The first versions of the parent's other branches.
    pub sibling_versions: Vec<Version>,
}

/// What the file layer supplies for the first manifest of a branch.
pub struct BranchStart {
    /// At least [`BranchPlan::get_min_version`].
    pub version: Version,
    /// Contains `version`, and must contain the first version of no other branch of the parent.
    pub reserved_versions: RangeInclusive<u64>,
    /// See [`Manifest::metadata`].
    pub metadata: Bytes,
    /// See [`Base::files_digest`].
    pub files_digest: Vec<u8>,
}

/// Returns `index` with `version` for each layer, since a later layer must have a higher version.
fn set_layer_versions<K: Clone, V: Clone>(index: &Index<K, V>, version: Version) -> Index<K, V> {
    let layers =
        index.layers.iter().map(|layer| Arc::new(Layer { version, ..Layer::clone(layer) }));
    Index { layers: layers.collect(), flushed_count: index.flushed_count }
}

impl BranchPlan {
    fn compute_epoch(&self, source: &Manifest) -> Epoch {
        Epoch(self.tombstone.iter().map(|last| last.epoch).fold(source.epoch, Epoch::max).0 + 1)
    }

    /// Returns the lowest version that a branch of `source` can start with.
    pub fn get_min_version(&self, source: &Manifest) -> Version {
        let last_version = self.tombstone.as_ref().map_or(0, |last| last.version.0);
        Version(self.compute_epoch(source).0.max(last_version + 1))
    }

    /// Returns the first manifest, apart from its settings, and the pin that it needs.
    fn build_manifest(
        &self,
        source: &Manifest,
        prefix: String,
        start: BranchStart,
    ) -> (Manifest, Pin) {
        let BranchStart { version, metadata, files_digest, .. } = start;
        let pin = Pin {
            parent_id: source.volume_id,
            origin: source.get_origin(),
            branch_id: VolumeId(self.branch.generate_random()),
            first_version: version,
        };
        let parent = Base {
            prefix,
            volume_id: source.volume_id.0,
            last_epoch: source.epoch.0,
            sync_version: source.sync_version.0,
            files_digest,
            pin_key: pin.format_key(),
        };
        let manifest = Manifest {
            volume_id: pin.branch_id,
            version,
            sync_version: version,
            first_version: Some(version),
            epoch: self.compute_epoch(source),
            writer_id: WriterId::with_heartbeats(self.branch.generate_random()),
            writer_host: self.branch.host.clone(),
            metadata,
            chunks: set_layer_versions(&source.chunks, version),
            objects: set_layer_versions(&source.objects, version),
            usage: source.usage,
            inline_objects: source.inline_objects.clone(),
            hash_seed: source.hash_seed,
            has_owner_record: source.has_owner_record,
            bases: source.bases.iter().cloned().chain([parent]).collect(),
            ..Manifest::default()
        };
        (manifest, pin)
    }

    async fn store_manifest(&self, manifest: &Manifest) -> Result<()> {
        let put = self.branch.store.put_if(MANIFEST_KEY, manifest.encode(), self.condition.clone());
        let PutOutcome::Superseded(object) = put.await? else { return Ok(()) };
        // The PUT can have landed without a reply, and a writer can have opened since.
        match self.branch.decode_manifest(object) {
            Ok((current, _)) if current.volume_id == manifest.volume_id => Ok(()),
            _ => Err(Error::InvalidArgument(
                "another process has meanwhile created or deleted a volume at the branch's URL, or \
                 has begun to delete the parent"
                    .into(),
            )),
        }
    }

    /// Lets the first writer open without a timeout. A late PUT replaces no heartbeat but `replaced`.
    async fn announce_close(&self, manifest: &Manifest, replaced: Option<Object>) -> Result<()> {
        let heartbeat = Heartbeat {
            writer_id: manifest.writer_id.0,
            nonce: self.branch.generate_random(),
            is_closed: true,
            last_manifest: Some(OwnerRecord::new(manifest)),
            ..Heartbeat::default()
        };
        let condition = Condition::from_object(replaced);
        self.branch.store.put_if(HEARTBEAT_KEY, heartbeat.encode(), condition).await?;
        Ok(())
    }
}

/// Returns the settings of a branch whose parent has `parent`.
fn derive_settings(parent: &Settings) -> Settings {
    Settings {
        revision: 0,
        features: Features { reader: vec![BRANCH_FEATURE.into()], ..Features::default() },
        previous_min_ages: Vec::new(),
        ..parent.clone()
    }
}

impl Volume {
    /// Checks that a branch of this volume can be created under `prefix`, in the same bucket.
    pub async fn plan_branch(&self, prefix: &str) -> Result<BranchPlan> {
        let branch = self.connect_related_volume(prefix)?;
        let (new_volume, pins) = try_join(prepare_new_volume(&branch), self.list_pins()).await?;
        let Some((condition, tombstone)) = new_volume else {
            return Err(Error::InvalidArgument(format!(
                "{} is already a volume; use another URL, or run `pailfs delete` on it first",
                self.format_url(prefix)
            )));
        };
        let sibling_versions = pins.iter().map(|pin| pin.first_version).collect();
        Ok(BranchPlan { branch, prefix: prefix.into(), condition, tombstone, sibling_versions })
    }

    /// Fails if a collector would not find `pin`. Returns whether no other pin starts in `reserved_versions`.
    async fn check_pin_listed(
        &self,
        pin: &Pin,
        reserved_versions: RangeInclusive<u64>,
    ) -> Result<bool> {
        let mut pins = self.list_pins().await?;
        pins.retain(|listed| reserved_versions.contains(&listed.first_version.0));
        if pins.iter().any(|listed| listed.branch_id == pin.branch_id) {
            return Ok(pins.len() == 1);
        }
        self.check_directories(&[PIN_PREFIX]).await?;
        Err(Error::InvalidArgument(format!(
            "the store does not list the key {:?}: another process has begun to delete the volume, \
             or its URL has special characters",
            pin.format_key()
        )))
    }

    /// Makes the condition of every tombstone false whose manifest was read before this call, without
    /// fencing the writer. Returns the volume's settings, which are at least as new as `newest`.
    async fn invalidate_deletions(&self, known: &Head, newest: &Settings) -> Result<Settings> {
        let (mut manifest, etag) =
            match self.poll_unchecked_manifest(&self.store, &known.etag).await? {
                Some(current) => current,
                None => (known.snapshot.get_manifest().clone(), known.etag.clone()),
            };
        manifest.restore_settings(newest);
        manifest.check_branch_support()?;
        manifest.settings.revision += 1;
        // Any other manifest of this volume serves as well, so one attempt is enough.
        let outcome = self.store.put_if(MANIFEST_KEY, manifest.encode(), Condition::IfMatch(etag));
        // The guard follows the check of the format, since an earlier release may delete a volume of format 2.
        let (outcome, guarded) = join(outcome, self.store_guard()).await;
        guarded?;
        if let PutOutcome::Superseded(object) = outcome? {
            self.decode_manifest(object)?;
        }
        Ok(manifest.settings)
    }

    /// Stores `pin` for `source`. Returns its ETag and the volume's settings once a branch can rely on it,
    /// or `None` if another pin starts in `reserved_versions`.
    async fn store_pin(
        &self,
        source: &Head,
        pin: &Pin,
        record: &PinRecord,
        reserved_versions: RangeInclusive<u64>,
    ) -> Result<Option<(ETag, Settings)>> {
        let (manifest, key) = (source.snapshot.get_manifest(), pin.format_key());
        let put_pin = async {
            match self.store.put_if(&key, record.encode(), Condition::IfAbsent).await? {
                PutOutcome::Applied(etag) => source.snapshot.check_stored_lease().map(|()| etag),
                PutOutcome::Superseded(_) => {
                    Err(Error::corrupt(&key, "another process has stored it"))
                }
            }
        };
        let (stored, checked) = join(
            put_pin,
            try_join(self.read_newest_settings(manifest), Box::pin(self.check_rollback(manifest))),
        )
        .await;
        let (etag, (newest, ())) = (stored?, checked?);
        let confirm = try_join(
            self.invalidate_deletions(source, &newest),
            self.check_pin_listed(pin, reserved_versions),
        );
        let (settings, is_unique) = confirm.await?;
        Ok(is_unique.then_some((etag, settings)))
    }
}

impl Manifest {
    fn check_branch_support(&self) -> Result<()> {
        self.check_features(FeatureRole::Writer)?;
        self.require_format(Format::V3, "a branch")
    }
}

impl Head {
    /// Creates the branch of `plan` at this version, and returns its first manifest, or `None` if a
    /// concurrent creation has chosen one of `start.reserved_versions`. The reader must stay open during the call.
    pub async fn create_branch(
        &self,
        plan: &BranchPlan,
        start: BranchStart,
    ) -> Result<Option<Manifest>> {
        let (parent, source) = (self.snapshot.get_volume(), self.snapshot.get_manifest());
        // A stored version can be older than the upgrade of its volume.
        if self.confirmed_at != Duration::MAX {
            source.check_branch_support()?;
        }
        if source.bases.len() >= MAX_BASE_COUNT {
            return Err(Error::InvalidArgument(format!(
                "branches can be nested {MAX_BASE_COUNT} deep; `pailfs copy` makes a volume without \
                 a parent"
            )));
        }
        assert!(start.version >= plan.get_min_version(source), "`start.version` is too low");
        let reserved_versions = start.reserved_versions.clone();
        let (mut manifest, pin) =
            plan.build_manifest(source, parent.store.get_url()?.prefix.clone(), start);
        let record = PinRecord {
            prefix: plan.prefix.clone(),
            replaced_etag: match &plan.condition {
                Condition::IfMatch(ETag(etag)) => Some(etag.clone()),
                _ => None,
            },
            sync_version: source.get_visible_version().0,
            is_created: false,
        };
        // `pailfs gc` releases a pin that remains after an error.
        let pin_etag;
        let stored_pin = parent.store_pin(self, &pin, &record, reserved_versions).await;
        (pin_etag, manifest.settings) = match stored_pin {
            Ok(Some((etag, settings))) => (etag, derive_settings(&settings)),
            Err(error) if error.is_outage() => return Err(error),
            result => {
                drop(parent.store.delete(&[pin.format_key()]).await);
                return result.map(|_| None);
            }
        };
        let (stored, old_heartbeat) =
            join(plan.store_manifest(&manifest), plan.branch.store.get(HEARTBEAT_KEY)).await;
        if stored.as_ref().is_err_and(|error| !error.is_outage()) {
            drop(parent.release_pin(&pin).await);
        }
        stored?;
        // The branch exists, whatever the outcome of these two writes.
        let (key, record) = (pin.format_key(), PinRecord { is_created: true, ..record }.encode());
        let mark_pin = parent.store.put_if(&key, record, Condition::IfMatch(pin_etag));
        let announce_close = async { plan.announce_close(&manifest, old_heartbeat?).await };
        let (marked, announced) = join(mark_pin, announce_close).await;
        parent.record_outcome("branch", &marked);
        plan.branch.record_outcome("heartbeat", &announced);
        Ok(Some(manifest))
    }
}
