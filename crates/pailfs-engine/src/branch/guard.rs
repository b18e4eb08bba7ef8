//! The **guard**: an object that stops the `delete` of a release without branches.
//!
//! Such a release reads no pin, and cannot see the parent's format once its manifest is lost. It does
//! refuse a prefix that contains another volume, so the guard is a manifest that no release opens.

use pailfs_store::{Condition, Object};

use crate::format::{Envelope, Manifest};
use crate::{Error, Result, Volume};

pub(crate) const GUARD_KEY: &str = "shared/manifest";
const GUARD_FEATURE: &str = "branch-guard";

pub(crate) fn is_guard(object: &Object) -> bool {
    let decoded = Manifest::decode(GUARD_KEY, &object.body);
    matches!(decoded, Err(Error::UnsupportedFeature { name, .. }) if name == GUARD_FEATURE)
}

impl Volume {
    /// Stores the guard, unless its key exists. Only the deletion of the volume removes it.
    pub(super) async fn store_guard(&self) -> Result<()> {
        let mut guard = Manifest::default();
        guard.settings.features.reader.push(GUARD_FEATURE.into());
        self.store.put_if(GUARD_KEY, guard.encode(), Condition::IfAbsent).await?;
        Ok(())
    }
}
