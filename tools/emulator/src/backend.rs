//! The destination of requests that pass the fault layer: the local store, an upstream server
//! or the shards of a router.

use std::sync::Arc;

use anyhow::{Context, bail};
use http::header::{CONNECTION, IF_MATCH, IF_NONE_MATCH};
use http::{HeaderValue, Method, Request, Response};
use s3s::Body;
use s3s::service::S3Service;

use crate::options::Options;
use crate::request::get_access_key;
use crate::router::Router;
use crate::store::{DirectoryBuckets, GcsService, Store, build_s3_service, find_directory_bucket};
use crate::upstream::Upstream;

/// Executes S3 requests.
pub enum Backend {
    Local {
        store: Arc<Store>,
        service: S3Service,
        gcs: Option<GcsService>,
        express: DirectoryBuckets,
    },
    Upstream(Box<Upstream>),
    Router(Router),
}

impl Backend {
    /// Opens the data directories, or prepares the clients for `--upstream` or `--shard`.
    pub fn open(options: &Options) -> anyhow::Result<Self> {
        if let Some(url) = &options.upstream {
            return Ok(Self::Upstream(Box::new(Upstream::new("--upstream", url)?)));
        }
        if !options.shards.is_empty() {
            return Ok(Self::Router(Router::new(&options.shards)?));
        }
        let store = Arc::new(Store::open(&options.data_directories)?);
        store.set_condition_mode(options.conditions);
        for bucket in &options.buckets {
            store.create_bucket(bucket).with_context(|| format!("cannot create {bucket:?}"))?;
        }
        let service = build_s3_service(store.clone(), &options.access_key, &options.secret_key);
        let gcs = options.gcs.then(|| {
            GcsService::new(store.clone(), &options.secret_key, options.gcs_mutation_rate)
        });
        let express = DirectoryBuckets::new(store.clone(), options);
        Ok(Self::Local { store, service, gcs, express })
    }

    /// Returns the local store, or an error in proxy mode.
    pub fn get_store(&self) -> anyhow::Result<&Store> {
        match self {
            Self::Local { store, .. } => Ok(store),
            _ => bail!("this command is not available with --upstream"),
        }
    }

    /// Executes `request`. An error means that there is no HTTP response.
    pub async fn execute_request(
        &self,
        mut request: Request<Body>,
    ) -> anyhow::Result<Response<Body>> {
        match self {
            Self::Local { store, service, gcs, express } => {
                let mut response = match gcs.as_ref().filter(|_| get_access_key(&request).is_none())
                {
                    Some(gcs) => gcs.execute_request(request).await?,
                    None if find_directory_bucket(&request).is_some() => {
                        express.execute_request(store, request).await?
                    }
                    None => {
                        service.call(request).await.map_err(|error| anyhow::anyhow!("{error:?}"))?
                    }
                };
                let date = httpdate::fmt_http_date(store.get_time());
                response.headers_mut().insert(http::header::DATE, date.try_into()?);
                Ok(response)
            }
            Self::Router(router) => router.route_request(request).await,
            Self::Upstream(upstream) => {
                if is_conditional_write(&request) {
                    // MinIO closes the connection after a 412. Reusing it would fail another request.
                    request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                upstream.send_request(request).await
            }
        }
    }
}

fn is_conditional_write(request: &Request<Body>) -> bool {
    request.method() == Method::PUT
        && [IF_MATCH, IF_NONE_MATCH].iter().any(|name| request.headers().contains_key(name))
}
