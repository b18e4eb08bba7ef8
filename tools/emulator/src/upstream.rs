//! An HTTP client that forwards signed requests to another server.

use anyhow::{Context, ensure};
use http::header::CONNECTION;
use http::uri::Authority;
use http::{Request, Response, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use s3s::Body;

/// One server, and a pool of connections to it.
pub struct Upstream {
    authority: Authority,
    client: Client<HttpConnector, Body>,
}

impl Upstream {
    /// Prepares the client for `url`, the value of the command-line option `option_name`.
    pub fn new(option_name: &str, url: &Uri) -> anyhow::Result<Self> {
        ensure!(
            url.scheme_str() == Some("http") && url.path() == "/",
            "{option_name} must have the form http://HOST:PORT, got {url}"
        );
        let authority = url.authority().with_context(|| format!("{option_name} has no host"))?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Ok(Self { authority: authority.clone(), client })
    }

    /// Forwards `request`. Its Host header is signed, so it keeps the value that the client sent.
    pub async fn send_request(&self, mut request: Request<Body>) -> anyhow::Result<Response<Body>> {
        let path = request.uri().path_and_query().context("request has no path")?.clone();
        let uri = Uri::builder().scheme("http").authority(self.authority.clone());
        *request.uri_mut() = uri.path_and_query(path).build()?;
        let mut response = self.client.request(request).await?;
        response.headers_mut().remove(CONNECTION);
        Ok(response.map(Body::from))
    }
}
