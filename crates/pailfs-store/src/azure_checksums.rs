//! Adds `Content-MD5` to each upload to Azure, which then rejects a body that was damaged in transit.

use std::error::Error;

use async_trait::async_trait;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use http::Method;
use http::header::AUTHORIZATION;
use http_body_util::BodyExt;
use md5::{Digest, Md5};
use object_store::CredentialProvider;
use object_store::azure::AzureAuthorizer;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};

use crate::azure_credentials::CachedCredentials;

/// The HTTP layer below `object_store`, which has no option for that header.
#[derive(Debug)]
pub(crate) struct ChecksumService {
    pub credentials: CachedCredentials,
    pub account: String,
}

impl ChecksumService {
    async fn add_checksum(
        &self,
        request: &mut HttpRequest,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let (mut body, mut digest) = (request.body().clone(), Md5::new());
        while let Some(frame) = body.frame().await {
            frame?.data_ref().into_iter().for_each(|data| digest.update(data));
        }
        let checksum = BASE64_STANDARD.encode(digest.finalize());
        request.headers_mut().insert("content-md5", checksum.try_into()?);
        // The signature of an account key covers the header.
        if request.headers_mut().remove(AUTHORIZATION).is_some() {
            let credential = self.credentials.get_credential().await?;
            AzureAuthorizer::new(&credential, &self.account).try_authorize(request)?;
        }
        Ok(())
    }
}

#[async_trait]
impl HttpService for ChecksumService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() == Method::PUT {
            let result = self.add_checksum(&mut request).await;
            result.map_err(|error| HttpError::new_boxed(HttpErrorKind::InvalidRequest, error))?;
        }
        self.credentials.call(request).await
    }
}
