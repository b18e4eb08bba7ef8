//! Volume URLs, and the keys below them.

use object_store::path::Path;
pub(crate) use pailfs_url::Scheme;
use pailfs_url::UrlError;
pub use pailfs_url::VolumeUrl;

use crate::StoreError;

impl From<UrlError> for StoreError {
    fn from(error: UrlError) -> Self {
        Self::InvalidConfiguration(error.to_string())
    }
}

/// Fails if `key` has a control character, or an empty, `.` or `..` segment.
pub(crate) fn parse_key(key: &str) -> Result<Path, StoreError> {
    Path::parse(key).map_err(|error| StoreError::InvalidConfiguration(error.to_string()))
}
