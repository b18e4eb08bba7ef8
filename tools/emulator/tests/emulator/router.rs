//! Several shards behind routers behave as one store.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, PutMode};
use serde_json::json;

use crate::harness::{
    BUCKET, Server, assert_error_contains, build_if_match, get_object, put_object,
};

fn start_shards() -> [Server; 3] {
    std::array::from_fn(|_| Server::start())
}

async fn count_objects(server: &Server) -> u64 {
    let usage = server.send_command(json!({"command": "get_usage", "bucket": BUCKET})).await;
    usage["object_count"].as_u64().unwrap()
}

#[tokio::test]
async fn listings_and_bulk_deletes_cover_every_shard() {
    let shards = start_shards();
    let router = Server::start_router(&shards);
    let client = router.create_client("writer");
    // Each shard has more than one page.
    let keys: Vec<_> = (0..3_500).map(|index| format!("volume/a&b {index:04}")).collect();
    let puts = stream::iter(&keys).map(|key| put_object(&client, key, "body", PutMode::Create));
    puts.buffer_unordered(16).try_collect::<Vec<_>>().await.unwrap();
    let list_keys = async || -> Vec<String> {
        client.list(None).map_ok(|object| object.location.into()).try_collect().await.unwrap()
    };

    assert_eq!(list_keys().await, keys);
    assert_eq!(count_objects(&router).await, 3_500);
    for shard in &shards {
        assert!(count_objects(shard).await > 1_000);
    }

    let paths: Vec<_> = keys[5..].iter().map(|key| Ok(Path::from(key.as_str()))).collect();
    client.delete_stream(stream::iter(paths).boxed()).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list_keys().await, keys[..5]);
}

#[tokio::test]
async fn one_conditional_write_wins_across_routers() {
    let shards = start_shards();
    let routers: [_; 4] = std::array::from_fn(|_| Server::start_router(&shards));
    let clients = routers.each_ref().map(|router| router.create_client("writer"));
    let version = put_object(&clients[0], "manifest", "first", PutMode::Create).await.unwrap();

    let writes = clients.iter().enumerate().map(|(index, client)| {
        put_object(client, "manifest", index.to_string(), build_if_match(&version))
    });
    let results = join_all(writes).await;

    let winners: Vec<_> = (0..results.len()).filter(|index| results[*index].is_ok()).collect();
    assert_eq!(winners.len(), 1);
    for client in &clients {
        assert_eq!(get_object(client, "manifest").await.unwrap(), winners[0].to_string());
    }
}

#[tokio::test]
async fn a_rule_applies_on_every_shard_and_a_listing_counts_once() {
    let shards = start_shards();
    let router = Server::start_router(&shards);
    let client = router.create_client("writer");
    let rule = router.add_rule(json!({"action": "error", "status": 503})).await;
    for index in 0..20 {
        let result = put_object(&client, &index.to_string(), "body", PutMode::Create).await;
        assert_error_contains(result, "SlowDown");
    }
    assert_error_contains(client.list(None).try_collect::<Vec<_>>().await, "SlowDown");
    let status = router.send_command(json!({"command": "get_rule", "id": rule})).await;
    assert_eq!(status["triggered_count"], 21);

    router.release_rule(&rule).await;
    router.send_command(json!({"command": "reset_counters"})).await;
    assert_eq!(client.list(None).try_collect::<Vec<_>>().await.unwrap(), []);

    let result = router.send_command(json!({"command": "get_counters"})).await;
    let rows = result["counters"].as_array().unwrap();
    assert_eq!(rows.iter().map(|row| &row["request_count"]).collect::<Vec<_>>(), [1]);
}

#[tokio::test]
async fn a_listing_fails_while_a_shard_is_down() {
    let mut shards = Vec::from(start_shards());
    let router = Server::start_router(&shards);
    shards.pop();

    assert!(router.create_client("writer").list(None).try_collect::<Vec<_>>().await.is_err());
}
