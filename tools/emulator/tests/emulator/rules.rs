//! Fault rules, on the local store and through the proxy.

use object_store::{ObjectStoreExt, PutMode};
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn each_action_has_its_response_and_its_effect() {
    let store = Server::start();
    let cases = [
        (json!({"action": "error", "status": 409}), Some("ConditionalRequestConflict"), false),
        (json!({"action": "error", "status": 503}), Some("SlowDown"), false),
        (json!({"action": "reset"}), Some("ConnectionReset"), false),
        (json!({"action": "black_hole", "delay_ms": 10}), Some("ConnectionReset"), false),
        (json!({"action": "apply_then_error"}), Some("InternalError"), true),
        (json!({"action": "apply_then_drop"}), Some("ConnectionReset"), true),
        (json!({"action": "apply_late", "delay_ms": 10}), Some("ConnectionReset"), true),
        (json!({"action": "pause", "delay_ms": 10}), None, true),
        (json!({"action": "delay_response", "delay_ms": 10}), None, true),
    ];
    for server in [&store, &store.start_proxy()] {
        let client = server.create_client("writer");
        for (mut rule, expected_error, is_applied) in cases.clone() {
            rule["count"] = json!(1);
            let id = server.add_rule(rule.clone()).await;
            let body = generate_bytes(1 << 20);
            let result = put_object(&client, "key", body.clone(), PutMode::Create).await;
            match expected_error {
                Some(expected) => assert_error_contains(result, expected),
                None => assert!(result.is_ok(), "{rule}: {result:?}"),
            }
            server.wait_for_rule(&id, "completed_count").await;
            assert!(get_object(&client, "key").await == is_applied.then_some(body), "{rule}");
            client.delete(&"key".into()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn late_write_evaluates_its_condition_when_applied() {
    let server = Server::start();
    let (old, new) = (server.create_client("old"), server.create_client("new"));
    let id = server.add_rule(json!({"action": "apply_late", "client": "old"})).await;
    assert!(put_object(&old, "key", "old", PutMode::Create).await.is_err());
    put_object(&new, "key", "new", PutMode::Create).await.unwrap();
    server.release_rule(&id).await;
    server.wait_for_rule(&id, "completed_count").await;
    assert_eq!(get_object(&new, "key").await.unwrap(), "new");
}

#[tokio::test]
async fn hold_outlasts_a_client_that_disconnects() {
    for (action, is_applied_during_hold, is_applied_after_release) in
        [("pause", false, true), ("delay_response", true, true), ("black_hole", false, false)]
    {
        let server = Server::start();
        let (writer, reader) = (server.create_client("writer"), server.create_client("reader"));
        let id = server.add_rule(json!({"action": action, "client": "writer"})).await;
        tokio::select! {
            result = put_object(&writer, "key", "body", PutMode::Create) => panic!("{result:?}"),
            () = server.wait_for_rule(&id, "triggered_count") => {}
        }
        assert_eq!(get_object(&reader, "key").await.is_some(), is_applied_during_hold, "{action}");
        server.release_rule(&id).await;
        server.wait_for_rule(&id, "completed_count").await;
        assert_eq!(
            get_object(&writer, "key").await.is_some(),
            is_applied_after_release,
            "{action}"
        );
    }
}

#[tokio::test]
async fn truncated_body_fails_after_the_headers() {
    let server = Server::start();
    let client = server.create_client("reader");
    put_object(&client, "key", generate_bytes(1000), PutMode::Create).await.unwrap();
    server.add_rule(json!({"action": "truncate_body"})).await;
    let response = client.get(&"key".into()).await.unwrap();
    assert_eq!(response.meta.size, 1000);
    assert!(response.bytes().await.is_err());
    let counters = server.send_command(json!({"command": "get_counters"})).await;
    let mut rows = counters["counters"].as_array().unwrap().iter();
    assert_eq!(rows.find(|row| row["operation"] == "GetObject").unwrap()["response_bytes"], 500);
}

#[tokio::test]
async fn filters_skip_and_count_select_requests() {
    let server = Server::start();
    let (target, other) = (server.create_client("target"), server.create_client("other"));
    server.add_rule(json!({"action": "error", "probability": 0.0})).await;
    let rule = json!({
        "action": "error", "client": "target", "method": "PUT", "key_contains": "a b",
        "skip": 1, "count": 2,
    });
    server.add_rule(rule).await;
    for is_success_expected in [true, false, false, true] {
        put_object(&other, "v/a b", "", PutMode::Overwrite).await.unwrap();
        put_object(&target, "v/c", "", PutMode::Overwrite).await.unwrap();
        get_object(&target, "v/a b").await.unwrap();
        let result = put_object(&target, "v/a b", "", PutMode::Overwrite).await;
        assert_eq!(result.is_ok(), is_success_expected);
    }
}

#[tokio::test]
async fn invalid_commands_name_the_cause() {
    let store = Server::start();
    let proxy = store.start_proxy();
    let build_rule = |field: &str, value| json!({"command": "add_rule", "rule": {"action": "error", field: value}});
    for (command, expected) in [
        (build_rule("status", 418), "got 418"),
        (build_rule("probability", 2), "between 0 and 1"),
        (build_rule("key", 1), "unknown field `key`"),
        (json!({"command": "release_rule", "id": 7}), "no rule has id 7"),
        (json!({"command": "set_network", "settings": {"latency_ms": [9, 1]}}), "exceeds maximum"),
        (json!({"command": "set_conditions", "mode": "ignore"}), "not available with --upstream"),
    ] {
        assert_error_contains(proxy.try_command(command).await, expected);
    }
}

#[tokio::test]
async fn seed_determines_the_requests_that_a_probability_selects() {
    let list_failures = async |seed| {
        let server = Server::start_with_arguments(&["--latency-ms=0", seed]);
        server.add_rule(json!({"action": "error", "probability": 0.5})).await;
        let client = server.create_client("writer");
        let mut failures = Vec::new();
        for _ in 0..64 {
            failures.push(put_object(&client, "key", "body", PutMode::Overwrite).await.is_err());
        }
        failures
    };
    let failures = list_failures("--seed=1").await;
    assert_eq!(list_failures("--seed=1").await, failures);
    assert_ne!(list_failures("--seed=2").await, failures);
}
