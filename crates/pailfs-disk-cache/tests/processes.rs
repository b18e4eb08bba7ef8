//! Several processes that share a directory, and SIGKILL.
#![allow(clippy::unwrap_used)]

mod common;

use std::env;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use common::*;
use tempfile::tempdir;

const DIRECTORY_VARIABLE: &str = "PAILFS_TEST_CACHE_DIRECTORY";
const CAPACITY_BYTES: u64 = 16 * MIB;
const CHILD_KEY_COUNT: u64 = 1000;
const READY_MESSAGE: &str = "the cache is full";

/// Overwrites the cache continuously. Ends if the parent process has exited.
async fn run_child(directory: &Path) {
    let parent_id = std::os::unix::process::parent_id();
    let cache = open_cache(directory, CAPACITY_BYTES).await.unwrap();
    while std::os::unix::process::parent_id() == parent_id {
        insert_values(&cache, 0..CHILD_KEY_COUNT, BLOCK_BYTES).await;
        println!("{READY_MESSAGE}");
    }
}

/// Runs this test binary as a child process, and returns when its cache is full.
fn start_child(directory: &Path) -> Child {
    let mut command = Command::new(env::current_exe().unwrap());
    command.arg("--nocapture").env(DIRECTORY_VARIABLE, directory).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(READY_MESSAGE)));
    child
}

#[tokio::test(flavor = "multi_thread")]
async fn processes_are_isolated_and_contents_survive_sigkill() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        return run_child(directory.as_ref()).await;
    }
    let directory = tempdir().unwrap();
    let parent_indexes = CHILD_KEY_COUNT..CHILD_KEY_COUNT + 40;
    for _ in 0..10 {
        let mut child = start_child(directory.path());
        // The largest capacity bounds the directory, so this one leaves room for both caches.
        let second_cache = open_cache(directory.path(), 2 * CAPACITY_BYTES).await.unwrap();
        insert_values(&second_cache, parent_indexes.clone(), BLOCK_BYTES).await;
        child.kill().unwrap();
        child.wait().unwrap();

        let cache = open_cache(directory.path(), CAPACITY_BYTES).await.unwrap();
        // Of 59 slots, each of the 4 write threads loses at most one.
        assert!(count_hits(&cache, 0..CHILD_KEY_COUNT, BLOCK_BYTES).await >= 55);
        assert_eq!(count_hits(&cache, parent_indexes.clone(), BLOCK_BYTES).await, 0);
        assert_eq!(count_hits(&second_cache, parent_indexes.clone(), BLOCK_BYTES).await, 40);
        cache.close().await;
        second_cache.close().await;
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}
