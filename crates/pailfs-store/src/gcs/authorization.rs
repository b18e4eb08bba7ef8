//! The HTTP layer below `object_store`, which adds the access token and the headers of an upload.

use std::fmt;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crc_fast::{CrcAlgorithm, Digest};
use http::header::{AUTHORIZATION, CACHE_CONTROL};
use http::{HeaderValue, Method, StatusCode};
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpService,
};

use super::token_service::AccessToken;
use crate::remote::credential_cache::CredentialCache;

pub(super) struct AuthorizingService {
    pub transport: HttpClient,
    pub tokens: CredentialCache<AccessToken>,
}

/// Returns the value of `x-goog-hash`, with which the store rejects a body that was damaged in transit.
async fn format_checksum(mut body: HttpRequestBody) -> Result<HeaderValue, HttpError> {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    while let Some(frame) = body.frame().await {
        frame?.data_ref().into_iter().for_each(|data| digest.update(data));
    }
    let checksum = BASE64_STANDARD.encode((digest.finalize() as u32).to_be_bytes());
    HeaderValue::try_from(format!("crc32c={checksum}"))
        .map_err(|error| HttpError::new(HttpErrorKind::InvalidRequest, error))
}

#[async_trait]
impl HttpService for AuthorizingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            let checksum = format_checksum(request.body().clone()).await?;
            request.headers_mut().insert("x-goog-hash", checksum);
            // By default, the store serves a publicly readable object from a cache for an hour.
            request.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        }
        request.headers_mut().insert(AUTHORIZATION, self.tokens.get_credentials().header);
        let reply = self.transport.execute(request).await?;
        if matches!(reply.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            self.tokens.report_rejection();
        }
        Ok(reply)
    }
}

impl fmt::Debug for AuthorizingService {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AuthorizingService").finish_non_exhaustive()
    }
}
