//! S3 operations without faults.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn etag_is_the_md5_with_signed_and_unsigned_payloads() {
    let server = Server::start();
    for is_unsigned in [false, true] {
        let client = server.configure_client().with_unsigned_payload(is_unsigned).build().unwrap();
        for (body, md5) in
            [("", "d41d8cd98f00b204e9800998ecf8427e"), ("abc", "900150983cd24fb0d6963f7d28e17f72")]
        {
            let version = put_object(&client, "a b/é+", body, PutMode::Overwrite).await.unwrap();
            assert_eq!(version.e_tag.unwrap(), format!("\"{md5}\""));
            assert_eq!(get_object(&client, "a b/é+").await.unwrap(), body);
        }
    }
}

#[tokio::test]
async fn ranges_return_the_requested_bytes() {
    let server = Server::start();
    let (client, body) = (server.create_client("a"), generate_bytes(3_000_000));
    put_object(&client, "key", body.clone(), PutMode::Create).await.unwrap();
    let get_range = async |range| {
        let options = GetOptions { range: Some(range), ..Default::default() };
        client.get_opts(&"key".into(), options).await?.bytes().await
    };
    assert_eq!(get_range((7..1_500_001).into()).await.unwrap(), body[7..1_500_001]);
    assert_eq!(get_range((2_999_990..4_000_000).into()).await.unwrap(), body[2_999_990..]);
    assert_eq!(get_range(GetRange::Suffix(5)).await.unwrap(), body[2_999_995..]);
    assert_error_contains(get_range(GetRange::Offset(3_000_000)).await, "InvalidRange");
}

#[tokio::test]
async fn invalid_credentials_and_buckets_give_s3_error_codes() {
    let server = Server::start();
    for (builder, code) in [
        (server.configure_client().with_access_key_id("keyless"), "InvalidAccessKeyId"),
        (server.configure_client().with_secret_access_key("other"), "SignatureDoesNotMatch"),
        (server.configure_client().with_skip_signature(true), "AccessDenied"),
        (server.configure_client().with_bucket_name("missing"), "NoSuchBucket"),
    ] {
        let client = builder.build().unwrap();
        let result = put_object(&client, "key", vec![0; 8 << 20], PutMode::Overwrite).await;
        assert_error_contains(result, code);
    }
    assert_eq!(get_object(&server.create_client("a"), "key").await, None);
}

#[tokio::test]
async fn listing_and_bulk_delete_span_pages() {
    let server = Server::start();
    let client = server.create_client("a");
    let keys = (0..1100).flat_map(|index| ["a", "b"].map(|name| format!("v/{index:04}/{name}")));
    let keys: Vec<String> = keys.collect();
    stream::iter(keys.iter().map(String::as_str).chain(["u", "v/z", "w"]))
        .for_each_concurrent(32, async |key| {
            put_object(&client, key, "abc", PutMode::Create).await.unwrap();
        })
        .await;
    let prefix = Path::from("v");

    let listed = client.list_with_offset(Some(&prefix), &keys[9].as_str().into());
    let listed: Vec<_> =
        listed.map_ok(|meta| meta.location.to_string()).try_collect().await.unwrap();
    assert_eq!(listed, [&keys[10..], &["v/z".to_owned()]].concat());
    let grouped = client.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!((grouped.common_prefixes.len(), grouped.objects.len()), (1100, 1));

    let locations = client.list(Some(&prefix)).map_ok(|meta| meta.location).boxed();
    let deleted: Vec<_> = client.delete_stream(locations).try_collect().await.unwrap();
    assert_eq!(deleted.len(), 2201);
    let usage = server.send_command(json!({"command": "get_usage", "bucket": BUCKET})).await;
    assert_eq!(usage, json!({"object_count": 2, "stored_bytes": 6}));
}

#[tokio::test]
async fn multipart_upload_concatenates_parts_of_the_minimum_size() {
    let server = Server::start();
    let (client, body) = (server.create_client("a"), generate_bytes(11 << 20));
    let upload_parts = async |part_size| {
        let mut upload = client.put_multipart(&"key".into()).await?;
        for part in body.chunks(part_size) {
            upload.put_part(part.to_vec().into()).await?;
        }
        upload.complete().await
    };
    assert_error_contains(upload_parts(4 << 20).await, "EntityTooSmall");
    assert_eq!(get_object(&client, "key").await, None);
    assert!(upload_parts(5 << 20).await.unwrap().e_tag.unwrap().ends_with("-3\""));
    assert!(get_object(&client, "key").await.unwrap() == body);
}

#[tokio::test]
async fn clock_offset_shifts_last_modified_in_whole_seconds() {
    let server = Server::start();
    let client = server.create_client("a");
    put_object(&client, "a", "", PutMode::Create).await.unwrap();
    server.send_command(json!({"command": "set_clock_offset", "offset_seconds": 7200})).await;
    put_object(&client, "b", "", PutMode::Create).await.unwrap();
    let listed: Vec<_> = client.list(None).try_collect().await.unwrap();
    assert_eq!((listed[1].last_modified - listed[0].last_modified).num_hours(), 2);
    assert_eq!(listed[1].last_modified.timestamp_subsec_nanos(), 0);
    assert_eq!(client.head(&"b".into()).await.unwrap(), listed[1]);
}
