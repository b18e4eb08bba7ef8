//! A manifest that is missing, corrupt or rolled back, and the counters of its replacement.

use std::ops::Range;

use futures::future::{try_join, try_join3};
use pailfs_store::Condition;
use xxhash_rust::xxh3::xxh3_64;

use super::StoredVersion;
use crate::evidence::{Evidence, StoredEvidence};
use crate::format::{FeatureRole, Format, Manifest, ObjectId, ObjectKind, WriterId};
use crate::keys::{LOG_PREFIX, MANIFEST_KEY, TABLE_PREFIX};
use crate::lease::LeaseEtags;
use crate::listing_checks::RECORD_DIRECTORIES;
use crate::rollback::ManifestOrigin;
use crate::{Epoch, Error, LeaseInfo, Result, Snapshot, Version, Volume};

/// Nothing in the bucket bounds the lost versions and epochs, so a reset skips this many beyond the
/// highest that it finds. Half of it is 18 months at 100 commits a second.
pub(crate) const COUNTER_GAP: u64 = 10_000_000_000;
/// No volume counts this far. A manifest is invalid at twice this value.
const MAX_FOUND_COUNTER: u64 = u64::MAX / 4;

/// Returns the version and epoch that follow a lost manifest, if `highest` is the highest in any record.
pub(crate) fn skip_lost_counters(highest: u64) -> Result<u64> {
    if highest > MAX_FOUND_COUNTER {
        return Err(Error::InvalidArgument(format!(
            "an object has the version or epoch {highest}, which no volume reaches; remove the object \
             whose key has that number"
        )));
    }
    Ok(highest + COUNTER_GAP)
}

/// The state of a manifest from which no writer can continue.
pub struct LostManifest {
    /// What is wrong with it.
    pub cause: Error,
    /// The condition for replacing the manifest, which holds until its object changes.
    pub(crate) condition: Condition,
    rolled_back: Option<Box<Manifest>>,
}

impl Manifest {
    /// Returns the counters of the objects that a writer stores to replace a lost manifest with this
    /// version. They hold no later commit, and no other writer counts this far.
    pub(crate) fn compute_replacement_counters(&self) -> Range<u64> {
        let hash = xxh3_64(self.get_origin().format_name().as_bytes());
        let start = (1 << 62) | (hash >> 34 << 32);
        start..start + (1 << 32)
    }

    /// Fails if a lost manifest has been replaced since `basis`, which was read earlier. The
    /// replacement can refer to objects that `basis` has retired.
    pub(crate) fn check_no_reset_since(&self, basis: ManifestOrigin) -> Result<()> {
        if self.epoch.0.saturating_sub(basis.epoch.0) < COUNTER_GAP / 2 {
            return Ok(());
        }
        Err(Error::VolumeReplaced(format!(
            "its manifest was lost after version {}, and has been rebuilt",
            basis.version
        )))
    }
}

impl LeaseInfo {
    /// Whether the holder is a writer of `epoch` or a later one, or the record is damaged.
    pub(crate) fn may_be_writer_since(&self, epoch: Epoch) -> bool {
        self.record.as_ref().map_or(true, |record| record.writer_epoch >= Some(epoch))
    }
}

impl Volume {
    /// Returns `None` if a writer can continue from the manifest.
    pub async fn find_lost_manifest(&self) -> Result<Option<LostManifest>> {
        let Some(object) = self.store.get(MANIFEST_KEY).await? else {
            let cause = Error::report_missing_object(MANIFEST_KEY);
            return Ok(Some(LostManifest {
                cause,
                condition: Condition::IfAbsent,
                rolled_back: None,
            }));
        };
        let condition = Condition::IfMatch(object.etag.clone());
        let (cause, rolled_back) = match self.decode_manifest(Some(object)) {
            Err(cause @ Error::Corrupt { .. }) => (cause, None),
            Err(error) => return Err(error),
            Ok((manifest, _)) => match self.check_rollback(&manifest).await {
                Err(cause @ Error::RolledBack { .. }) => (cause, Some(Box::new(manifest))),
                result => return result.map(|()| None),
            },
        };
        Ok(Some(LostManifest { cause, condition, rolled_back }))
    }

    /// Returns the id and the size of each log object and table in the bucket, with those of the bases.
    pub(crate) async fn list_stored_objects(&self) -> Result<Vec<(ObjectId, u32)>> {
        let directories = [&RECORD_DIRECTORIES[..], &[LOG_PREFIX, TABLE_PREFIX]].concat();
        let list_objects = async { Ok(self.store.list("").await?) };
        let (objects, base_objects, ()) =
            try_join3(list_objects, self.list_base_objects(), self.check_directories(&directories))
                .await?;
        if objects.is_empty() {
            self.probe_listing("").await?;
        }
        let parse_key = |key: &str| ObjectId::parse_key(key, self.get_id());
        Ok(objects
            .into_iter()
            .filter_map(|object| Some((parse_key(&object.key)?, object.size as u32)))
            .chain(base_objects)
            .collect())
    }
}

impl LostManifest {
    /// Describes why `newest`, the newest readable stored version, may lack a commit. Returns `None`
    /// if neither a log object nor any record shows a later version.
    pub async fn find_later_commit(&self, newest: &Snapshot) -> Result<Option<String>> {
        let (volume, manifest) = (newest.get_volume(), newest.get_manifest());
        // A writer stores its last restore point before it deletes its lease.
        let (leases, objects) =
            try_join(volume.read_leases(), volume.list_stored_objects()).await?;
        let StoredEvidence { mut evidence, snapshot_error, .. } =
            volume.read_evidence(manifest.get_origin(), &LeaseEtags::new(), |_| false).await?;
        evidence.leases.extend(leases);
        // A writer that commits nothing stores no restore point, but can store a segment.
        if let Some(name) = evidence.segments.iter().max_by_key(|name| name.origin.version)
            && let Ok(Some(last)) = volume.read_segment(name).await
            && last.sync_version == manifest.sync_version
            && last.is_descendant_of(manifest.get_origin())
        {
            evidence.segments.clear();
        }
        let records = volume.read_intact_records(manifest).await?;
        if let Some(error) = snapshot_error {
            return Ok(Some(error.to_string()));
        }
        let later_reference = evidence.find_later_reference(manifest);
        let Evidence { leases, history, .. } = &evidence;
        let writer_lease = leases.iter().find(|lease| lease.may_be_writer_since(manifest.epoch));
        let replacement_counters = manifest.compute_replacement_counters();
        let later_log = objects.iter().find(|(id, _)| {
            id.kind == ObjectKind::Log
                && id.epoch >= manifest.epoch
                && !records.contains_key(id)
                && !replacement_counters.contains(&id.counter)
        });
        let other_branch = self
            .rolled_back
            .as_ref()
            .filter(|rolled_back| manifest.check_descent(rolled_back.get_origin()).is_err());
        // A commit that only renames, truncates or deletes stores no object. A restore point
        // follows it when its writer closes, and otherwise that writer's lease remains.
        let has_point =
            history.get_newest_point().is_some_and(|point| point.version >= manifest.sync_version);
        let descriptions = [
            other_branch
                .map(|other| format!("the manifest's version {} is no ancestor", other.version)),
            later_reference
                .map(|later| format!("{} refers to version {}", later.key, later.version)),
            later_log.map(|(id, _)| format!("{} is newer", id.format_key(manifest.volume_id))),
            writer_lease.map(|lease| {
                format!("{} belongs to a writer that has stored no last restore point", lease.key)
            }),
            (!has_point).then(|| {
                format!(
                    "no restore point shows that version {} has the last files",
                    manifest.sync_version
                )
            }),
        ];
        Ok(descriptions.into_iter().flatten().next())
    }

    /// Returns the replacement, without files. It has the newest known settings, and continues from
    /// every stored version, since it records no previous writer.
    pub(crate) async fn create_replacement(
        &self,
        source: &Snapshot,
        objects: &[(ObjectId, u32)],
    ) -> Result<Manifest> {
        let volume = source.get_volume();
        let (origin, no_leases) = (source.get_manifest().get_origin(), LeaseEtags::new());
        let (StoredEvidence { evidence, .. }, stored) = try_join(
            volume.read_evidence(origin, &no_leases, |_| false),
            volume.list_stored_versions(),
        )
        .await?;
        let mut manifests = vec![source.get_manifest().clone()];
        manifests.extend(self.rolled_back.as_deref().cloned());
        for stored_version in &stored.versions {
            if let Some(reader) = stored_version.open_reader(volume).await? {
                manifests.push(reader.get_head().snapshot.get_manifest().clone());
                reader.close().await;
                break;
            }
        }
        // No manifest has an epoch above its version.
        let counters = (manifests.iter().map(|manifest| manifest.version.0))
            .chain(evidence.list_references(volume.get_id()).map(|reference| reference.version.0))
            .chain(objects.iter().map(|(id, _)| id.epoch.0));
        let counter = skip_lost_counters(counters.fold(0, u64::max))?;
        let newest = manifests.iter().max_by_key(|m| (m.get_format(), m.get_sequence_key()));
        let newest = newest.expect("`manifests` has the manifest of `source`");
        newest.check_features(FeatureRole::Writer)?;
        let mut settings = volume.read_newest_settings(newest).await?;
        if stored.versions.iter().any(|stored| matches!(stored, StoredVersion::Point(_))) {
            settings.format = settings.format.max(Format::V2);
        }
        // Only `pailfs promote` ends a replication, and a replica names the sync whose files it has.
        let mut replication = newest.replication.clone();
        if let Some(state) = replication.as_mut().filter(|state| state.promotion_version.is_none())
        {
            state.commit = source.get_manifest().get_source_commit().cloned();
        }
        Ok(Manifest {
            volume_id: newest.volume_id,
            hash_seed: newest.hash_seed,
            bases: newest.bases.clone(),
            replication,
            first_version: newest.first_version,
            settings,
            version: Version(counter),
            epoch: Epoch(counter),
            writer_id: WriterId::with_heartbeats(volume.generate_random()),
            writer_host: volume.host.clone(),
            ..Manifest::default()
        })
    }
}
