//! The [`Backend`] for S3 and compatible stores.

mod body;
mod classify;
mod client;
mod clock;
mod connector;
mod credentials;
mod identity;
mod listing;
mod settings;
mod signing;
mod transport;

use std::iter::successors;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, PutMode, UpdateVersion};

use crate::{
    Backend, Condition, ETag, ListCursor, ListPage, Object, Result, StoreError, VolumeUrl,
};

pub use identity::AccessIdentity;

/// One volume's prefix in an S3 bucket.
pub struct S3Backend {
    client: client::Client,
    url: VolumeUrl,
}

impl S3Backend {
    /// Configures a client for `url` from the standard AWS settings, and loads the credentials.
    pub async fn connect(url: &VolumeUrl) -> Result<Self> {
        Ok(Self { client: client::build_client(url).await?, url: url.clone() })
    }

    /// Returns what the configuration resolved to when the backend was connected.
    pub fn get_identity(&self) -> &AccessIdentity {
        &self.client.identity
    }

    fn build_path(&self, key: &str) -> Result<Path> {
        Path::parse(format!("{}{key}", self.url.prefix))
            .map_err(|error| StoreError::InvalidConfiguration(error.to_string()))
    }

    fn classify(&self, key: &str) -> impl Fn(object_store::Error) -> StoreError {
        move |error| classify::classify_error(&self.client.endpoint, &self.url, key, &error)
    }
}

fn require_etag(etag: Option<String>) -> Result<ETag> {
    etag.map(ETag).ok_or_else(|| StoreError::Unsupported("its replies have no ETag".into()))
}

#[async_trait]
impl Backend for S3Backend {
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        known_etag: Option<&ETag>,
    ) -> Result<Object> {
        let options = GetOptions {
            range: range.map(Into::into),
            if_none_match: known_etag.map(|etag| etag.0.clone()),
            ..GetOptions::default()
        };
        let path = self.build_path(key)?;
        let reply =
            self.client.objects.get_opts(&path, options).await.map_err(self.classify(key))?;
        let etag = require_etag(reply.meta.e_tag.clone())?;
        let modified_at = reply.meta.last_modified.into();
        let body = reply.bytes().await.map_err(self.classify(key))?;
        Ok(Object { body, etag, modified_at })
    }

    async fn put(&self, key: &str, body: Bytes, condition: &Condition) -> Result<ETag> {
        let mode = match condition {
            Condition::Always => PutMode::Overwrite,
            Condition::IfAbsent => PutMode::Create,
            Condition::IfMatch(etag) => {
                PutMode::Update(UpdateVersion { e_tag: Some(etag.0.clone()), version: None })
            }
        };
        let reply =
            self.client.objects.put_opts(&self.build_path(key)?, body.into(), mode.into()).await;
        match reply.map_err(self.classify(key)) {
            Ok(reply) => require_etag(reply.e_tag),
            // S3 answers If-Match on a missing key with 404.
            Err(StoreError::NotFound(key)) => Err(StoreError::PreconditionFailed(key)),
            Err(error) => Err(error),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let paths = keys.iter().map(|key| self.build_path(key)).collect::<Result<Vec<_>>>()?;
        let results = self.client.objects.delete_stream(stream::iter(paths).map(Ok).boxed());
        // The reply has a result for each key, in the order of the request.
        for (key, result) in keys.iter().zip(results.collect::<Vec<_>>().await) {
            match result.map_err(self.classify(key)) {
                Ok(_) | Err(StoreError::NotFound(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn list(&self, prefix: &str, cursor: Option<&ListCursor>) -> Result<ListPage> {
        listing::list_page(&self.client, &self.url, prefix, cursor).await
    }

    fn check_new_volume_url(&self) -> Result<()> {
        self.url.check_new_volume()
    }

    fn list_ancestors(&self) -> Vec<(String, Arc<dyn Backend>)> {
        let create_backend = |url: VolumeUrl| {
            (url.to_string(), Arc::new(Self { client: self.client.clone(), url }) as _)
        };
        successors(self.url.get_parent(), VolumeUrl::get_parent).map(create_backend).collect()
    }
}
