//! The [`Backend`] for stores that `object_store` reaches over HTTP.

pub(crate) mod body;
mod classify;
mod connector;
pub(crate) mod contained_panic;
pub(crate) mod credential_cache;
mod endpoint;
mod resolver;
mod transport;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::client::{HttpClient, HttpConnector};
use object_store::path::Path;
use object_store::{ClientOptions, GetOptions, ObjectStore, PutMode, RetryConfig, UpdateVersion};

use crate::backend::MAX_KEYS_PER_DELETE;
use crate::probe_evidence::ASSUME_ATOMIC_VARIABLE;
use crate::url::parse_key;
use crate::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Result, StoreError, VolumeUrl,
};

pub(crate) use classify::{classify_error, classify_status, parse_element};
pub(crate) use connector::{CaBundle, describe_route};
pub(crate) use endpoint::parse_endpoint;
pub(crate) use transport::Transport;

/// What differs between the stores.
#[async_trait]
pub(crate) trait RemoteClient: Send + Sync + 'static {
    fn get_objects(&self) -> &dyn ObjectStore;

    /// Returns the store's URL, for error messages.
    fn get_endpoint(&self) -> &str;

    /// Returns the revision of an object whose reply has the entity tag `etag` and `version`.
    fn build_etag(&self, etag: String, _version: Option<String>) -> Result<ETag> {
        Ok(ETag(etag))
    }

    /// The inverse of [`Self::build_etag`].
    fn split_etag(&self, etag: &ETag) -> UpdateVersion {
        UpdateVersion { e_tag: Some(etag.0.clone()), version: None }
    }

    /// See [`Backend::get_max_keys_per_delete`].
    fn get_max_keys_per_delete(&self) -> usize {
        MAX_KEYS_PER_DELETE
    }

    /// See [`Backend::limits_key_writes`].
    fn limits_key_writes(&self) -> bool {
        false
    }

    /// Whether the endpoint belongs to a service that limits the writes of a key, and documents atomic
    /// conditions.
    fn is_known_to_be_atomic(&self) -> bool {
        false
    }

    /// Like [`Backend::list`], in the volume at `url`.
    async fn list_page(
        &self,
        url: &VolumeUrl,
        prefix: &str,
        cursor: Option<&ListCursor>,
    ) -> Result<ListPage>;
}

/// Makes `object_store` send its requests through this client.
#[derive(Debug)]
pub(crate) struct SharedConnector(pub HttpClient);

impl HttpConnector for SharedConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(self.0.clone())
    }
}

/// The retries of `object_store` would report a successful conditional PUT whose reply was lost as
/// a lost race.
pub(crate) fn create_single_attempt_config() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}

/// One volume's prefix in a bucket.
pub(crate) struct RemoteBackend {
    client: Arc<dyn RemoteClient>,
    url: VolumeUrl,
    omits_etag_quotes: AtomicBool,
}

impl RemoteBackend {
    pub fn new(client: Arc<dyn RemoteClient>, url: &VolumeUrl) -> Self {
        Self { client, url: url.clone(), omits_etag_quotes: AtomicBool::new(false) }
    }

    fn build_path(&self, key: &str) -> Result<Path> {
        parse_key(&format!("{}{key}", self.url.prefix))
    }

    fn create_error_classifier(&self, key: &str) -> impl Fn(object_store::Error) -> StoreError {
        move |error| classify_error(self.client.get_endpoint(), &self.url, key, &error)
    }

    fn require_etag(&self, etag: Option<String>, version: Option<String>) -> Result<ETag> {
        let etag =
            etag.ok_or_else(|| StoreError::Unsupported("its replies have no ETag".into()))?;
        self.client.build_etag(etag, version)
    }
}

#[async_trait]
impl Backend for RemoteBackend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object> {
        let options = GetOptions {
            range: range.map(Into::into),
            if_none_match: known_etag.and_then(|etag| self.client.split_etag(etag).e_tag),
            ..GetOptions::default()
        };
        let path = self.build_path(key)?;
        let reply = self
            .client
            .get_objects()
            .get_opts(&path, options)
            .await
            .map_err(self.create_error_classifier(key))?;
        let etag = self.require_etag(reply.meta.e_tag.clone(), reply.meta.version.clone())?;
        let modified_at = reply.meta.last_modified.into();
        let body = reply.bytes().await.map_err(self.create_error_classifier(key))?;
        Ok(Object { body, etag, modified_at })
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let mode = match condition {
            Condition::Always => PutMode::Overwrite,
            Condition::IfAbsent => PutMode::Create,
            Condition::IfMatch(etag) => {
                let mut revision = self.client.split_etag(etag);
                if self.omits_etag_quotes.load(Relaxed) {
                    revision.e_tag = revision.e_tag.map(|tag| tag.trim_matches('"').into());
                }
                PutMode::Update(revision)
            }
        };
        let reply = self
            .client
            .get_objects()
            .put_opts(&self.build_path(key)?, body.into(), mode.into())
            .await;
        match reply.map_err(self.create_error_classifier(key)) {
            Ok(reply) => self.require_etag(reply.e_tag, reply.version),
            // S3 answers If-Match on a missing key with 404.
            Err(StoreError::NotFound(key)) => Err(StoreError::PreconditionFailed(key)),
            Err(error) => Err(error),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let paths = keys.iter().map(|key| self.build_path(key)).collect::<Result<Vec<_>>>()?;
        let results = self.client.get_objects().delete_stream(stream::iter(paths).map(Ok).boxed());
        // `object_store` panics if the reply has an error for a key that the request lacks.
        let results = contained_panic::contain_panic(results.collect::<Vec<_>>()).await;
        let results = results.ok_or_else(|| {
            StoreError::Rejected("the reply to a bulk delete is malformed".into())
        })?;
        // The reply has a result for each key, in the order of the request.
        for (key, result) in keys.iter().zip(results) {
            // Azure and Google Cloud Storage report a missing key inside a successful reply.
            if matches!(&result, Err(error @ object_store::Error::NotFound { .. })
                if !classify::has_error_status(error))
            {
                continue;
            }
            match result.map_err(self.create_error_classifier(key)) {
                Ok(_) | Err(StoreError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn get_max_keys_per_delete(&self) -> usize {
        self.client.get_max_keys_per_delete()
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        self.client.list_page(&self.url, prefix, cursor).await
    }

    fn check_new_volume_url(&self) -> Result<()> {
        Ok(self.url.check_new_volume()?)
    }

    fn format_location(&self) -> String {
        format!("{} {}", self.url, self.client.get_endpoint())
    }

    fn get_url(&self) -> Option<&VolumeUrl> {
        Some(&self.url)
    }

    fn connect_volume(&self, url: VolumeUrl) -> Option<Arc<dyn Backend>> {
        Some(Arc::new(Self::new(self.client.clone(), &url)))
    }

    fn list_ancestors(&self) -> Vec<(String, Arc<dyn Backend>)> {
        let create_backend =
            |url: VolumeUrl| (url.to_string(), Arc::new(Self::new(self.client.clone(), &url)) as _);
        self.url.list_ancestors().map(create_backend).collect()
    }

    fn limits_key_writes(&self) -> bool {
        self.client.limits_key_writes()
    }

    fn guarantees_atomic_conditions(&self) -> bool {
        let is_assumed = |value: String| value.trim().eq_ignore_ascii_case("true");
        self.client.is_known_to_be_atomic()
            || std::env::var(ASSUME_ATOMIC_VARIABLE).is_ok_and(is_assumed)
    }

    fn set_omits_etag_quotes(&self, omits_quotes: bool) {
        self.omits_etag_quotes.store(omits_quotes, Relaxed);
    }

    fn omits_etag_quotes(&self) -> bool {
        self.omits_etag_quotes.load(Relaxed)
    }
}
