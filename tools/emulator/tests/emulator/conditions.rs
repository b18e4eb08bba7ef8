//! Conditional requests, and the modes that imitate defective stores.

use futures::future::join_all;
use object_store::aws::AmazonS3;
use object_store::{Error, GetOptions, ObjectStore, PutMode};
use serde_json::json;

use crate::harness::*;

/// Sends 32 concurrent PUTs with distinct bodies, and returns the bodies that were accepted.
async fn race_writes(client: &AmazonS3, key: &str, mode: PutMode) -> Vec<bytes::Bytes> {
    let writes = (0..32).map(|_| generate_bytes(4096)).map(async |body| {
        match put_object(client, key, body.clone(), mode.clone()).await {
            Ok(_) => Some(body),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => None,
            Err(error) => panic!("unexpected error: {error}"),
        }
    });
    join_all(writes).await.into_iter().flatten().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn exactly_one_of_32_conditional_writes_succeeds() {
    let store = Server::start();
    for server in [&store, &store.start_proxy()] {
        let client = server.create_client("writer");
        for _ in 0..25 {
            let key = &format!("{}", rand::random::<u64>());
            let accepted = race_writes(&client, key, PutMode::Create).await;
            assert_eq!(accepted, [get_object(&client, key).await.unwrap()]);
            let version = put_object(&client, key, "base", PutMode::Overwrite).await.unwrap();
            let accepted = race_writes(&client, key, build_if_match(&version)).await;
            assert_eq!(accepted, [get_object(&client, key).await.unwrap()]);
        }
    }
}

#[tokio::test]
async fn if_match_on_a_missing_key_is_404() {
    let server = Server::start();
    let client = server.create_client("writer");
    let version = put_object(&client, "other", "body", PutMode::Create).await.unwrap();
    let result = put_object(&client, "missing", "body", build_if_match(&version)).await;
    assert_error_contains(result, "NoSuchKey");
    assert_eq!(get_object(&client, "missing").await, None);
}

#[tokio::test]
async fn if_none_match_on_get_is_304_until_the_object_changes() {
    let server = Server::start();
    let client = server.create_client("reader");
    let version = put_object(&client, "key", "old", PutMode::Create).await.unwrap();
    let options = GetOptions { if_none_match: version.e_tag, ..Default::default() };
    let result = client.get_opts(&"key".into(), options.clone()).await;
    assert!(matches!(result, Err(Error::NotModified { .. })));
    put_object(&client, "key", "new", PutMode::Overwrite).await.unwrap();
    let result = client.get_opts(&"key".into(), options).await.unwrap();
    assert_eq!(result.bytes().await.unwrap(), "new");
}

#[tokio::test]
async fn ignore_mode_accepts_every_write() {
    let server = Server::start_with_arguments(&["--conditions=ignore"]);
    assert_eq!(race_writes(&server.create_client("a"), "key", PutMode::Create).await.len(), 32);
}

#[tokio::test]
async fn non_atomic_mode_rejects_sequential_writes_but_accepts_concurrent_ones() {
    let server = Server::start();
    server.send_command(json!({"command": "set_conditions", "mode": "non_atomic"})).await;
    let client = server.create_client("writer");
    assert!(race_writes(&client, "key", PutMode::Create).await.len() > 1);
    assert!(race_writes(&client, "key", PutMode::Create).await.is_empty());
}
