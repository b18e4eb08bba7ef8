//! Latency, bandwidth, throttling, listeners and counters. Only lower time bounds are asserted.

use std::time::{Duration, Instant};

use futures::future::join_all;
use object_store::{ObjectStoreExt, PutMode};
use serde_json::json;

use crate::harness::*;

async fn measure_duration(future: impl Future) -> Duration {
    let started_at = Instant::now();
    future.await;
    started_at.elapsed()
}

#[tokio::test]
async fn default_latency_is_at_least_50_ms() {
    let server = Server::start_with_arguments(&[]);
    let client = server.create_client("a");
    assert!(measure_duration(get_object(&client, "key")).await >= Duration::from_millis(50));
}

#[tokio::test]
async fn slow_tail_adds_at_least_300_ms() {
    let server = Server::start_with_arguments(&["--latency-ms=0", "--slow-tail=1"]);
    let client = server.create_client("a");
    assert!(measure_duration(get_object(&client, "key")).await >= Duration::from_millis(300));
}

#[tokio::test]
async fn client_bandwidth_limits_both_directions() {
    let server = Server::start();
    let settings = json!({"bandwidth": 1_000_000});
    server
        .send_command(json!({"command": "set_network", "client": "a", "settings": settings}))
        .await;
    let (client, minimum) = (server.create_client("a"), Duration::from_millis(295));
    let upload = put_object(&client, "key", vec![0; 300_000], PutMode::Create);
    assert!(measure_duration(upload).await >= minimum);
    assert!(measure_duration(get_object(&client, "key")).await >= minimum);
}

#[tokio::test]
async fn write_rate_throttles_only_the_writes_of_its_client() {
    let server = Server::start();
    let settings = json!({"write_rate": 2});
    server
        .send_command(json!({"command": "set_network", "client": "a", "settings": settings}))
        .await;
    let (limited, other) = (server.create_client("a"), server.create_client("b"));
    let results =
        join_all((0..50).map(|_| put_object(&limited, "key", "", PutMode::Overwrite))).await;
    let (accepted, rejected): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
    assert!(accepted.len() >= 2 && !rejected.is_empty());
    rejected.into_iter().for_each(|result| assert_error_contains(result, "SlowDown"));
    for _ in 0..10 {
        get_object(&limited, "key").await.unwrap();
        put_object(&other, "key", "", PutMode::Overwrite).await.unwrap();
    }
}

#[tokio::test]
async fn key_and_prefix_rates_throttle_only_their_key_and_prefix() {
    for (option, other_key) in
        [("--key-write-rate=1", "a/other"), ("--prefix-write-rate=1", "b/key")]
    {
        let server = Server::start_with_arguments(&["--latency-ms=0", option]);
        let client = server.create_client("a");
        let puts = (0..50).map(|_| put_object(&client, "a/key", "", PutMode::Overwrite));
        let refused_put = join_all(puts).await.into_iter().find(Result::is_err);
        assert_error_contains(refused_put.unwrap(), "SlowDown");
        put_object(&client, other_key, "", PutMode::Overwrite).await.unwrap();
    }
}

#[tokio::test]
async fn counters_attribute_requests_to_listeners_and_omit_the_bypass() {
    let store = Server::start();
    let proxy = store.start_proxy();
    let connect = async |bypass: bool| {
        let command = json!({"command": "add_listener", "client": "named", "bypass": bypass});
        let result = proxy.send_command(command).await;
        proxy
            .configure_client()
            .with_endpoint(result["endpoint"].as_str().unwrap())
            .build()
            .unwrap()
    };
    let (named, bypass) = (connect(false).await, connect(true).await);
    for key in ["v/log/1", "v/log/2"] {
        put_object(&bypass, key, "0123456789", PutMode::Create).await.unwrap();
        named.get_range(&key.into(), 2..6).await.unwrap();
    }
    let expected = json!({"counters": [{
        "client": "named", "operation": "GetObject", "status": 206, "key_class": "v/log/*",
        "request_count": 2, "request_bytes": 0, "response_bytes": 8, "is_duplicate": false,
    }]});
    assert_eq!(proxy.send_command(json!({"command": "get_counters"})).await, expected);

    proxy.send_command(json!({"command": "reset_counters"})).await;
    put_object(&named, "v/head", "abc", PutMode::Create).await.unwrap();
    let expected = json!({"counters": [{
        "client": "named", "operation": "PutObject", "status": 200, "key_class": "v/head",
        "request_count": 1, "request_bytes": 3, "response_bytes": 0, "is_duplicate": false,
    }]});
    assert_eq!(proxy.send_command(json!({"command": "get_counters"})).await, expected);
}

#[tokio::test]
async fn a_request_is_a_duplicate_only_while_its_original_runs() {
    let server = Server::start();
    let client = server.create_client("a");
    let put = async |key, body| put_object(&client, key, body, PutMode::Overwrite).await.unwrap();
    let rule = server.add_rule(json!({"action": "pause", "count": 1})).await;
    tokio::join!(put("v/1", "a"), async {
        server.wait_for_rule(&rule, "triggered_count").await;
        put("v/1", "duplicate").await;
        put("v/2", "b").await;
        server.release_rule(&rule).await;
    });
    put("v/1", "c").await;
    let result = server.send_command(json!({"command": "get_counters"})).await;
    let rows = result["counters"].as_array().unwrap();
    for (is_duplicate, expected_bytes) in [(false, 3), (true, 9)] {
        let row = rows.iter().find(|row| row["is_duplicate"] == is_duplicate).unwrap();
        assert_eq!(row["request_bytes"], expected_bytes);
    }
}
