//! An emulator process and clients for it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig, UpdateVersion};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tempfile::TempDir;

pub const BUCKET: &str = "bucket";

/// Returns the emulator command, with fixed credentials and its data in `directories`.
pub fn build_command(directories: &[&Path]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pailfs-emulator"));
    command.args(["--access-key=key", "--secret-key=secret"]);
    for directory in directories {
        command.arg("--data-dir").arg(directory);
    }
    command
}

/// A running emulator, which is sent SIGKILL on drop.
pub struct Server {
    process: Child,
    pub endpoint: String,
    directory: Option<TempDir>,
}

impl Server {
    /// Starts a store without latency in a temporary directory.
    pub fn start() -> Self {
        Self::start_with_arguments(&["--latency-ms=0", "--bandwidth=0"])
    }

    pub fn start_with_arguments(arguments: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let mut command = build_command(&[directory.path()]);
        let mut server = Self::spawn(command.args(["--bucket", BUCKET]).args(arguments));
        server.directory = Some(directory);
        server
    }

    /// Starts a proxy without latency in front of this server.
    pub fn start_proxy(&self) -> Self {
        Self::spawn(build_command(&[]).args(["--latency-ms=0", "--upstream", &self.endpoint]))
    }

    /// Starts a router in front of `shards`.
    pub fn start_router(shards: &[Self]) -> Self {
        let arguments = shards.iter().map(|shard| format!("--shard={}", shard.endpoint));
        Self::spawn(build_command(&[]).args(arguments))
    }

    pub fn spawn(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let stdout = BufReader::new(process.stdout.take().unwrap());
        let endpoint = stdout.lines().next().expect("the emulator exited at startup").unwrap();
        Self { process, endpoint, directory: None }
    }

    /// Returns a builder for a client that does not retry.
    pub fn configure_client(&self) -> AmazonS3Builder {
        AmazonS3Builder::new()
            .with_endpoint(&self.endpoint)
            .with_allow_http(true)
            .with_bucket_name(BUCKET)
            .with_access_key_id("key")
            .with_secret_access_key("secret")
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
    }

    pub fn create_client(&self, name: &str) -> AmazonS3 {
        self.configure_client().with_access_key_id(format!("key-{name}")).build().unwrap()
    }

    /// Sends a control command, and returns its result or its error message.
    pub async fn try_command(&self, command: Value) -> Result<Value, String> {
        let request = reqwest::Client::new().post(format!("{}/_control", self.endpoint));
        let response = request.json(&command).send().await.unwrap();
        let is_success = response.status().is_success();
        let body: Value = response.json().await.unwrap();
        if is_success { Ok(body) } else { Err(body["error"].to_string()) }
    }

    pub async fn send_command(&self, command: Value) -> Value {
        self.try_command(command).await.unwrap()
    }

    pub async fn add_rule(&self, rule: Value) -> Value {
        self.send_command(json!({"command": "add_rule", "rule": rule})).await["id"].take()
    }

    pub async fn release_rule(&self, id: &Value) {
        self.send_command(json!({"command": "release_rule", "id": id})).await;
    }

    /// Waits until the count `field` of a rule is 1.
    pub async fn wait_for_rule(&self, id: &Value, field: &str) {
        let command = json!({"command": "wait_for_rule", "id": id, "minimum": {field: 1}, "timeout_ms": 30_000});
        assert_eq!(self.send_command(command).await[field], 1);
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

pub async fn put_object(
    client: &AmazonS3,
    key: &str,
    body: impl Into<Bytes>,
    mode: PutMode,
) -> object_store::Result<PutResult> {
    client.put_opts(&key.into(), body.into().into(), mode.into()).await
}

/// Returns the body of `key`, or `None` if the object does not exist.
pub async fn get_object(client: &AmazonS3, key: &str) -> Option<Bytes> {
    match client.get(&key.into()).await {
        Err(object_store::Error::NotFound { .. }) => None,
        result => Some(result.unwrap().bytes().await.unwrap()),
    }
}

pub fn build_if_match(version: &PutResult) -> PutMode {
    PutMode::Update(UpdateVersion { e_tag: version.e_tag.clone(), version: None })
}

/// Returns different bytes in each call, and the same sequence in each run.
pub fn generate_bytes(length: usize) -> Bytes {
    static NEXT_SEED: AtomicU64 = AtomicU64::new(0);
    let seed = NEXT_SEED.fetch_add(1, Ordering::Relaxed);
    SmallRng::seed_from_u64(seed).random_iter().take(length).collect()
}

#[track_caller]
pub fn assert_error_contains<T, E: std::fmt::Debug>(result: Result<T, E>, expected: &str) {
    let message = format!("{:?}", result.err().expect("expected an error"));
    assert!(message.contains(expected), "expected {expected:?} in {message}");
}
