//! Reaching another volume of the same bucket.

use crate::{Result, Store, StoreError, VolumeUrl};

fn describe_single_volume() -> StoreError {
    StoreError::Unsupported("it holds only one volume".into())
}

impl Store {
    /// Returns the URL of the volume.
    pub fn get_url(&self) -> Result<&VolumeUrl> {
        self.backend.get_url().ok_or_else(describe_single_volume)
    }

    /// Returns the URL that has `prefix` in this bucket. Fails unless it is a valid prefix of a volume.
    pub fn resolve_prefix(&self, prefix: &str) -> Result<VolumeUrl> {
        let url = VolumeUrl { prefix: prefix.into(), ..self.get_url()?.clone() };
        match url.to_string().parse::<VolumeUrl>()? == url {
            true => Ok(url),
            false => {
                Err(StoreError::InvalidConfiguration(format!("{prefix:?} is no volume prefix")))
            }
        }
    }

    /// Returns a handle on the volume under `prefix`, with this one's connections, limits and counters.
    pub fn with_prefix(&self, prefix: &str) -> Result<Self> {
        let backend = self.backend.connect_volume(self.resolve_prefix(prefix)?);
        let mut store = self.clone();
        store.backend = backend.ok_or_else(describe_single_volume)?;
        Ok(store)
    }
}
