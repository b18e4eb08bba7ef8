//! The keys of pins, from which a collector learns the pinned versions without a download.

use std::time::SystemTime;

use futures::future::try_join;

use crate::evidence::Evidence;
use crate::format::{Manifest, VolumeId};
use crate::keys::PIN_PREFIX;
use crate::rollback::ManifestOrigin;
use crate::{Result, Version, Volume};

/// The fields in the key of a pin.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pin {
    pub parent_id: VolumeId,
    /// The pinned manifest of the parent.
    pub origin: ManifestOrigin,
    pub branch_id: VolumeId,
    /// The version of the branch's first manifest.
    pub first_version: Version,
}

impl Pin {
    pub fn format_key(&self) -> String {
        let Self { parent_id, origin, branch_id, first_version } = self;
        format!("{PIN_PREFIX}{parent_id}-{branch_id}-{first_version}-{}", origin.format_name())
    }

    /// Returns the pin whose [`Self::format_key`] is exactly `key`.
    pub fn parse_key(key: &str) -> Option<Self> {
        let mut fields = key.strip_prefix(PIN_PREFIX)?.splitn(4, '-');
        let pin = Self {
            parent_id: VolumeId(u64::from_str_radix(fields.next()?, 16).ok()?),
            branch_id: VolumeId(u64::from_str_radix(fields.next()?, 16).ok()?),
            first_version: Version(fields.next()?.parse().ok()?),
            origin: ManifestOrigin::parse_name(fields.next()?)?,
        };
        (pin.format_key() == key).then_some(pin)
    }
}

impl Volume {
    /// Returns each pin under the prefix, of whichever volume id, with the time of its PUT.
    pub(super) async fn list_dated_pins(&self) -> Result<Vec<(Pin, SystemTime)>> {
        let objects = self.store.list(PIN_PREFIX).await?;
        Ok(objects.iter().filter_map(|o| Some((Pin::parse_key(&o.key)?, o.modified_at))).collect())
    }

    /// Makes a collector's last two reads: the pinned versions, and the manifest. Fails after a rollback.
    pub(crate) async fn read_pins_and_manifest(&self) -> Result<(Vec<Version>, Manifest)> {
        let (pins, (manifest, _)) = try_join(self.list_pins(), self.read_manifest()).await?;
        let evidence = Evidence { pins: pins.clone(), ..Evidence::default() };
        self.confirm_rollback(&manifest, |manifest| evidence.check_manifest(manifest)).await?;
        Ok((pins.iter().map(|pin| pin.origin.version).collect(), manifest))
    }

    /// Returns the pins, without those of another volume that has had this prefix.
    pub(crate) async fn list_pins(&self) -> Result<Vec<Pin>> {
        let pins = self.list_dated_pins().await?.into_iter().map(|(pin, _)| pin);
        Ok(pins.filter(|pin| !self.is_other_volume(pin.parent_id)).collect())
    }
}
