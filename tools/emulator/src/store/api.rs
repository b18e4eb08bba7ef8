//! The S3 operations and credentials, as implementations of the `s3s` traits.

use std::sync::Arc;

use async_trait::async_trait;
use http::HeaderMap;
use s3s::auth::{S3Auth, SecretKey};
use s3s::dto::*;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::directory_bucket::{self, is_directory_bucket};
use super::disk::ObjectMetadata;
use super::multipart::Uploads;
use super::transfer::{receive_body, run_blocking, stream_file};
use super::{Store, WriteCondition, build_precondition_error, listing, matches_etag};
use crate::request::parse_client_name;

const MAX_DELETE_KEY_COUNT: usize = 1000;

/// Builds the HTTP service that verifies signatures and serves `store`.
pub fn build_s3_service(store: Arc<Store>, access_key: &str, secret_key: &str) -> S3Service {
    let mut builder = S3ServiceBuilder::new(Api { store, uploads: Uploads::default() });
    let (access_key, secret_key) = (access_key.to_owned(), secret_key.into());
    builder.set_auth(StaticCredentials { access_key, secret_key });
    builder.build()
}

/// Like [`build_s3_service`], for requests whose signature has been checked and removed.
pub(super) fn build_anonymous_service(store: Arc<Store>) -> S3Service {
    S3ServiceBuilder::new(Api { store, uploads: Uploads::default() }).build()
}

struct StaticCredentials {
    access_key: String,
    secret_key: SecretKey,
}

#[async_trait]
impl S3Auth for StaticCredentials {
    async fn get_secret_key(&self, access_key: &str) -> S3Result<SecretKey> {
        if access_key == self.access_key
            || parse_client_name(access_key, &self.access_key).is_some()
        {
            return Ok(self.secret_key.clone());
        }
        Err(s3_error!(InvalidAccessKeyId, "The access key id you provided does not exist"))
    }
}

struct Api {
    store: Arc<Store>,
    uploads: Uploads,
}

type Reply<T> = S3Result<S3Response<T>>;

#[async_trait]
impl S3 for Api {
    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        run_blocking(&self.store, move |store| store.create_bucket(&request.input.bucket)).await?;
        Ok(S3Response::new(CreateBucketOutput::default()))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.store.get_index(&request.input.bucket)?;
        Ok(S3Response::new(HeadBucketOutput::default()))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let input = request.input;
        let body = receive_body(&self.store, &input.bucket, &input.key, input.body).await?;
        let digest = if is_directory_bucket(&input.bucket) { rand::random() } else { body.md5 };
        let etag = hex::encode(digest);
        let metadata = ObjectMetadata {
            bucket: input.bucket,
            key: input.key,
            size: body.size,
            etag: etag.clone(),
            generation: 0,
            last_modified: self.store.get_time(),
            content_type: input.content_type,
            user_metadata: input.metadata,
        };
        let condition = WriteCondition {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_generation_match: None,
        };
        run_blocking(&self.store, move |store| {
            store.commit_object(body.file, metadata, &condition)
        })
        .await?;
        Ok(S3Response::new(PutObjectOutput {
            e_tag: Some(ETag::Strong(etag)),
            ..Default::default()
        }))
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let GetObjectInput { bucket, key, range, if_match, if_none_match, .. } = request.input;
        let (object, file) =
            run_blocking(&self.store, move |store| store.open_object(&bucket, &key)).await?;
        check_read_condition(&object, if_match, if_none_match)?;
        let range = range.map(|range| range.check(object.size)).transpose()?;
        let content_range = range
            .as_ref()
            .map(|range| format!("bytes {}-{}/{}", range.start, range.end - 1, object.size));
        let range = range.unwrap_or(0..object.size);
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range,
            body: Some(stream_file(file, range)),
            accept_ranges: Some("bytes".to_owned()),
            e_tag: Some(ETag::Strong(object.etag.clone())),
            last_modified: Some(object.last_modified.into()),
            content_type: object.content_type.clone(),
            metadata: object.user_metadata.clone(),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let input = request.input;
        let object = self.store.get_metadata(&input.bucket, &input.key)?;
        check_read_condition(&object, input.if_match, input.if_none_match)?;
        let ObjectMetadata { size, etag, last_modified, content_type, user_metadata, .. } =
            Arc::unwrap_or_clone(object);
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(size as i64),
            accept_ranges: Some("bytes".to_owned()),
            e_tag: Some(ETag::Strong(etag)),
            last_modified: Some(last_modified.into()),
            content_type,
            metadata: user_metadata,
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let list_objects = match is_directory_bucket(&request.input.bucket) {
            true => directory_bucket::list_objects,
            false => listing::list_objects,
        };
        list_objects(&self.store, request.input).map(S3Response::new)
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, if_match, .. } = request.input;
        if if_match.is_some() {
            return Err(s3_error!(NotImplemented, "If-Match on DELETE is not implemented"));
        }
        run_blocking(&self.store, move |store| store.delete_object(&bucket, &key)).await?;
        Ok(S3Response::new(DeleteObjectOutput::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > MAX_DELETE_KEY_COUNT {
            return Err(s3_error!(MalformedXML, "A request can delete at most 1000 keys"));
        }
        let deleted = run_blocking(&self.store, move |store| {
            let results = delete.objects.into_iter().map(|object| {
                store.delete_object(&bucket, &object.key)?;
                Ok(DeletedObject { key: Some(object.key), ..Default::default() })
            });
            results.collect()
        })
        .await?;
        let deleted = (delete.quiet != Some(true)).then_some(deleted);
        Ok(S3Response::new(DeleteObjectsOutput { deleted, ..Default::default() }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        let input = request.input;
        self.store.get_index(&input.bucket)?;
        let upload_id = self.uploads.create_upload(ObjectMetadata {
            bucket: input.bucket.clone(),
            key: input.key.clone(),
            size: 0,
            etag: String::new(),
            generation: 0,
            last_modified: self.store.get_time(),
            content_type: input.content_type,
            user_metadata: input.metadata,
        });
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(upload_id),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let input = request.input;
        let upload = self.uploads.get_upload(&input.upload_id, &input.bucket, &input.key)?;
        let body = receive_body(&self.store, &input.bucket, &input.key, input.body).await?;
        let e_tag = Some(ETag::Strong(hex::encode(body.md5)));
        upload.add_part(input.part_number, body);
        Ok(S3Response::new(UploadPartOutput { e_tag, ..Default::default() }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let input = request.input;
        let upload = self.uploads.get_upload(&input.upload_id, &input.bucket, &input.key)?;
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let condition = WriteCondition {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
            if_generation_match: None,
        };
        let etag =
            run_blocking(&self.store, move |store| upload.commit_parts(store, &parts, &condition))
                .await?;
        self.uploads.remove_upload(&input.upload_id);
        Ok(S3Response::new(CompleteMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            e_tag: Some(ETag::Strong(etag)),
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let input = request.input;
        self.uploads.get_upload(&input.upload_id, &input.bucket, &input.key)?;
        self.uploads.remove_upload(&input.upload_id);
        Ok(S3Response::new(AbortMultipartUploadOutput::default()))
    }
}

/// Fails with 412 if `if_match` does not match, and with 304 if `if_none_match` matches.
fn check_read_condition(
    object: &ObjectMetadata,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    if if_match.is_some_and(|condition| !matches_etag(&condition, &object.etag)) {
        return Err(build_precondition_error());
    }
    if if_none_match.is_some_and(|condition| matches_etag(&condition, &object.etag)) {
        let etag = ETag::Strong(object.etag.clone()).to_http_header();
        let etag = etag.map_err(S3Error::internal_error)?;
        let mut error = S3Error::new(S3ErrorCode::NotModified);
        error.set_headers(HeaderMap::from_iter([(http::header::ETAG, etag)]));
        return Err(error);
    }
    Ok(())
}
