//! The destination of requests that pass the fault layer: the local store or an upstream server.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use http::header::{CONNECTION, IF_MATCH, IF_NONE_MATCH};
use http::uri::Authority;
use http::{HeaderValue, Method, Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use s3s::Body;
use s3s::service::S3Service;

use crate::options::Options;
use crate::store::{Store, build_s3_service};

/// Executes S3 requests.
pub enum Backend {
    Local { store: Arc<Store>, service: S3Service },
    Upstream { authority: Authority, client: Box<Client<HttpConnector, Body>> },
}

impl Backend {
    /// Opens the data directories, or prepares the client for `--upstream`.
    pub fn open(options: &Options) -> anyhow::Result<Self> {
        if let Some(url) = &options.upstream {
            ensure!(
                url.scheme_str() == Some("http") && url.path() == "/",
                "--upstream must have the form http://HOST:PORT, got {url}"
            );
            let authority = url.authority().context("--upstream has no host")?.clone();
            let mut connector = HttpConnector::new();
            connector.set_nodelay(true);
            let client = Box::new(Client::builder(TokioExecutor::new()).build(connector));
            return Ok(Self::Upstream { authority, client });
        }
        let store = Arc::new(Store::open(&options.data_directories)?);
        store.set_condition_mode(options.conditions);
        for bucket in &options.buckets {
            store.create_bucket(bucket).with_context(|| format!("cannot create {bucket:?}"))?;
        }
        let service = build_s3_service(store.clone(), &options.access_key, &options.secret_key);
        Ok(Self::Local { store, service })
    }

    /// Returns the local store, or an error in proxy mode.
    pub fn get_store(&self) -> anyhow::Result<&Store> {
        match self {
            Self::Local { store, .. } => Ok(store),
            Self::Upstream { .. } => bail!("this command is not available with --upstream"),
        }
    }

    /// Executes `request`. An error means that there is no HTTP response.
    pub async fn execute_request(
        &self,
        mut request: Request<Body>,
    ) -> anyhow::Result<Response<Body>> {
        match self {
            Self::Local { store, service } => {
                let mut response =
                    service.call(request).await.map_err(|error| anyhow::anyhow!("{error:?}"))?;
                let date = httpdate::fmt_http_date(store.get_time());
                response.headers_mut().insert(http::header::DATE, date.try_into()?);
                Ok(response)
            }
            Self::Upstream { authority, client } => {
                // The Host header is signed, so it keeps the value that the client sent.
                let path = request.uri().path_and_query().context("request has no path")?.clone();
                let uri = Uri::builder().scheme("http").authority(authority.clone());
                *request.uri_mut() = uri.path_and_query(path).build()?;
                // MinIO closes the connection after a 412. Reusing it would fail another request.
                if is_conditional_write(&request) {
                    request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                let mut response = client.request(request).await?;
                response.headers_mut().remove(CONNECTION);
                Ok(response.map(Body::from))
            }
        }
    }
}

fn is_conditional_write(request: &Request<Body>) -> bool {
    request.method() == Method::PUT
        && [IF_MATCH, IF_NONE_MATCH].iter().any(|name| request.headers().contains_key(name))
}
