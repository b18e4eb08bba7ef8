//! Selects and configures the backend of a URL.

use std::sync::Arc;

use crate::url::Scheme;
use crate::{Backend, Result, StoreError, VolumeUrl, azure, directory, s3};

/// What two processes must have in common to reach the same store with the same rights. The fields
/// are only to be compared or hashed.
#[derive(Clone)]
pub struct AccessIdentity {
    /// The store's endpoint and region, the route to it, and the key id or the role.
    pub public: String,
    /// The secrets that complete `public`.
    pub secret: String,
}

/// A backend, and what its configuration resolved to.
#[derive(Clone)]
pub struct StoreConnection {
    /// The backend, which reaches the keys of one volume.
    pub backend: Arc<dyn Backend>,
    /// The identity at the time of [`Self::open`].
    pub identity: AccessIdentity,
}

impl StoreConnection {
    /// Loads the settings and the credentials for `url`. Sends no request to the store.
    ///
    /// An AWS `profile` replaces every `AWS_*` variable that selects a store or its keys.
    pub async fn open(url: &VolumeUrl, profile: Option<&str>) -> Result<Self> {
        match (url.scheme, profile) {
            (Scheme::S3, _) => s3::connect_bucket(url, profile).await,
            (_, Some(profile)) => Err(StoreError::InvalidConfiguration(format!(
                "the profile {profile:?} applies only to an s3:// URL, and not to {url}"
            ))),
            (Scheme::Azure, None) => azure::connect_container(url),
            (Scheme::File, None) => Ok(directory::connect_directory(url)),
        }
    }
}
