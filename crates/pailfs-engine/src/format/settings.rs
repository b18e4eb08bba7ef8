//! The part of the manifest that a process can change without being the writer.

use std::time::Duration;

use super::{Format, Manifest, WriterId};
use crate::{Error, Result, Version};

const DEFAULT_RETENTION: Duration = Duration::from_secs(24 * 60 * 60);
const DEFAULT_COMMIT_WINDOW: Duration = Duration::from_secs(60 * 60);
/// Marks the manifest of a deleted volume, which a release without tombstones thus refuses.
const TOMBSTONE_FEATURE: &str = "deleted-volume";
/// The stored form of [`Format::V3`], in [`Features::collector`]. Decoding removes it from the list.
pub(super) const FORMAT_3_FEATURE: &str = "format-3";
/// Marks a branch, whose shared objects an earlier release would not find.
pub(crate) const BRANCH_FEATURE: &str = "branch";
/// The features that this release implements beyond format 2.
const KNOWN_FEATURES: &[&str] = &[BRANCH_FEATURE, TOMBSTONE_FEATURE];

/// A volume's settings. Format 1 stores none, and has those of [`Settings::new`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Settings {
    /// Counts the calls of [`Volume::change_settings`](crate::Volume::change_settings).
    pub revision: u64,
    /// The format in which the manifest, and each new record, is written.
    pub format: Format,
    /// What a process must implement to use the volume.
    pub features: Features,
    /// How long restore points are kept.
    pub retention: Duration,
    /// Replaces the default of [`Settings::get_commit_window`].
    pub commit_window: Option<Duration>,
    /// How long a superseded version is kept, for readers without a lease.
    pub min_age: Duration,
    /// The longer minimum ages that such readers may still rely on.
    pub previous_min_ages: Vec<PreviousMinAge>,
}

/// A minimum age that has been lowered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PreviousMinAge {
    /// The value before it was lowered.
    pub min_age: Duration,
    /// The last version to which it applies.
    pub last_version: Version,
}

/// The names of the features that each [`FeatureRole`] must implement.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct Features {
    /// Required to read any version.
    #[prost(string, repeated, tag = "1")]
    pub reader: Vec<String>,
    /// Required to delete any object.
    #[prost(string, repeated, tag = "2")]
    pub collector: Vec<String>,
    /// Required to replace the manifest, or to change a named snapshot.
    #[prost(string, repeated, tag = "3")]
    pub writer: Vec<String>,
}

/// What a process does with a volume. Each role includes the earlier ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FeatureRole {
    /// See [`Features::reader`].
    Reader,
    /// See [`Features::collector`].
    Collector,
    /// See [`Features::writer`].
    Writer,
}

impl Settings {
    /// Returns the settings of a new volume of `format`.
    pub fn new(format: Format) -> Self {
        Self {
            revision: 0,
            format,
            features: Features::default(),
            retention: if format == Format::V1 { Duration::ZERO } else { DEFAULT_RETENTION },
            commit_window: None,
            min_age: Duration::ZERO,
            previous_min_ages: Vec::new(),
        }
    }

    /// Returns how long a superseded commit stays in the journal: at most the retention, and zero before
    /// format 3.
    pub fn get_commit_window(&self) -> Duration {
        let window = self.commit_window.unwrap_or(DEFAULT_COMMIT_WINDOW).min(self.retention);
        if self.format >= Format::V3 { window } else { Duration::ZERO }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self::new(Format::default())
    }
}

impl Features {
    pub(super) fn check_role(&self, role: FeatureRole) -> Result<()> {
        let lists = [
            (FeatureRole::Reader, "read", &self.reader),
            (FeatureRole::Collector, "collect garbage in", &self.collector),
            (FeatureRole::Writer, "write to", &self.writer),
        ];
        for (_, operation, names) in lists.into_iter().filter(|list| list.0 <= role) {
            if let Some(name) = names.iter().find(|name| !KNOWN_FEATURES.contains(&name.as_str())) {
                return Err(Error::UnsupportedFeature { name: name.clone(), operation });
            }
        }
        Ok(())
    }
}

impl Manifest {
    /// Returns the format in which the manifest is encoded.
    pub fn get_format(&self) -> Format {
        self.settings.format
    }

    /// Returns the manifest by which `writer_id` deletes the volume. It keeps only the counters, and
    /// the bases, so that a repeated deletion releases the pin.
    pub(crate) fn create_tombstone(&self, writer_id: WriterId) -> Self {
        let Self { volume_id, version, epoch, .. } = self.create_takeover(writer_id, "");
        let mut tombstone = Self { volume_id, version, epoch, writer_id, ..Self::default() };
        tombstone.settings.format = Format::V2;
        tombstone.bases.clone_from(&self.bases);
        tombstone.settings.features.reader.push(TOMBSTONE_FEATURE.into());
        tombstone
    }

    /// Whether this manifest records the deletion of its volume.
    pub fn is_tombstone(&self) -> bool {
        self.settings.features.reader.iter().any(|name| name == TOMBSTONE_FEATURE)
    }

    /// Fails if this release lacks a feature that `role` requires.
    pub fn check_features(&self, role: FeatureRole) -> Result<()> {
        self.settings.features.check_role(role)
    }

    /// Fails if the volume's format is older than `required`, the first that supports `operation`.
    pub fn require_format(&self, required: Format, operation: &str) -> Result<()> {
        match self.get_format() {
            found if found < required => Err(Error::InvalidArgument(format!(
                "{operation} requires format {required}, and the volume has format {found}; run `pailfs upgrade URL`"
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if the volume has format 1, which does not support `operation`.
    pub fn require_format_2(&self, operation: &str) -> Result<()> {
        self.require_format(Format::V2, operation)
    }

    /// Adopts `newest` if it has a higher revision, and returns whether it has. Readers can have
    /// relied on this manifest's minimum age since, so the versions up to this one keep that.
    pub(crate) fn restore_settings(&mut self, newest: &Settings) -> bool {
        let is_outdated = newest.revision > self.settings.revision;
        if is_outdated {
            self.settings = Settings { min_age: self.settings.min_age, ..newest.clone() };
            self.set_min_age(newest.min_age);
        }
        is_outdated
    }

    /// Sets the minimum age. The versions up to this one keep a longer previous value.
    pub fn set_min_age(&mut self, min_age: Duration) {
        let settings = &mut self.settings;
        if min_age < settings.min_age {
            let previous = PreviousMinAge { min_age: settings.min_age, last_version: self.version };
            settings.previous_min_ages.retain(|older| older.min_age > previous.min_age);
            settings.previous_min_ages.push(previous);
        }
        settings.min_age = min_age;
    }
}
