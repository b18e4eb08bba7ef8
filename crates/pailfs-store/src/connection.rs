//! Selects and configures the backend of a URL.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::bucket_limit::BucketLimits;
use crate::bucket_probe::BucketProbes;
use crate::url::Scheme;
use crate::{Backend, Platform, Result, Store, StoreError, VolumeUrl, azure, directory, gcs, s3};

/// One host name can mean a different server in each container of a network namespace.
pub(crate) const RESOLVER_FILES: [&str; 2] = ["/etc/hosts", "/etc/resolv.conf"];

/// One path names another file in each container, and a rotation can replace the file. So an
/// existing file is identified by its directory and its name.
pub(crate) fn identify_file(path: &Path) -> Option<((u64, u64), PathBuf)> {
    let directory = path.parent().filter(|_| path.exists())?;
    Some((identify_directory(directory)?, path.file_name()?.into()))
}

pub(crate) fn identify_directory(path: &Path) -> Option<(u64, u64)> {
    path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// What two processes must have in common to reach the same store with the same rights. The fields
/// are only to be compared or hashed.
#[derive(Clone)]
pub struct AccessIdentity {
    /// The store's endpoint and region, the route to it, and the key id or the role.
    pub public: String,
    /// The secrets that complete `public`.
    pub secret: String,
    /// Whether the keys are static, and the identity follows from the environment variables and
    /// from the content of [`crate::list_configuration_files`].
    pub is_static: bool,
}

/// A backend, and what its configuration resolved to.
#[derive(Clone)]
pub struct StoreConnection {
    /// The backend, which reaches the keys of one volume.
    pub backend: Arc<dyn Backend>,
    /// The identity at the time of [`Self::open`].
    pub identity: AccessIdentity,
    create_backend: Arc<CreateBackend>,
    /// `None` for directories, which can be on different file systems.
    bucket_probes: Option<Arc<BucketProbes>>,
    bucket_limits: BucketLimits,
}

type CreateBackend = dyn Fn(&VolumeUrl) -> Arc<dyn Backend> + Send + Sync;

impl StoreConnection {
    pub(crate) fn new(
        url: &VolumeUrl,
        identity: AccessIdentity,
        create_backend: impl Fn(&VolumeUrl) -> Arc<dyn Backend> + Send + Sync + 'static,
    ) -> Self {
        let (backend, bucket_probes) =
            (create_backend(url), (url.scheme != Scheme::File).then(Arc::default));
        let (create_backend, bucket_limits) = (Arc::new(create_backend), BucketLimits::default());
        Self { backend, identity, create_backend, bucket_probes, bucket_limits }
    }

    /// Like [`Store::new`], for a store that shares its probes and its request limits with the bucket's other volumes.
    pub fn create_sharing_store(&self, platform: Arc<dyn Platform>) -> Store {
        let mut store = self.bucket_limits.create_store(self.backend.clone(), platform);
        store.bucket_probes.clone_from(&self.bucket_probes);
        store
    }

    /// Returns a backend that shares this one's sockets and keys. `url` must be in the same bucket.
    pub fn connect_volume(&self, url: &VolumeUrl) -> Self {
        Self { backend: (self.create_backend)(url), ..self.clone() }
    }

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
            (Scheme::Gcs, None) => gcs::connect_bucket(url).await,
            (Scheme::File, None) => Ok(directory::connect_directory(url)),
        }
    }
}
