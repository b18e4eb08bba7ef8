//! Restarts and data directories.

use std::path::Path;
use std::process::Stdio;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tempfile::TempDir;

use crate::harness::*;

fn assert_startup_fails(directories: &[&Path], expected: &str) {
    let output = build_command(directories).arg("--exit-on-stdin-eof").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
}

#[tokio::test]
async fn objects_in_several_directories_survive_sigkill() {
    let (first, second) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let directories = [first.path(), second.path()];
    let server =
        Server::spawn(build_command(&directories).args(["--latency-ms=0", "--bucket", BUCKET]));
    let client = server.create_client("a");
    for index in 0..40 {
        let key = format!("key{}", index % 30);
        put_object(&client, &key, index.to_string(), PutMode::Overwrite).await.unwrap();
    }
    client.delete(&"key0".into()).await.unwrap();
    let expected: Vec<_> = client.list(None).try_collect().await.unwrap();
    assert_eq!(expected.len(), 29);
    assert_startup_fails(&directories, "another emulator is using it");
    drop(server);

    assert_startup_fails(&[second.path(), first.path()], "different list or order of --data-dir");
    let server = Server::spawn(&mut build_command(&directories));
    let client = server.create_client("a");
    assert_eq!(client.list(None).try_collect::<Vec<_>>().await.unwrap(), expected);
    assert_eq!(get_object(&client, "key5").await.unwrap(), "35");
    for directory in directories {
        assert!(directory.join("objects").read_dir().unwrap().count() > 0);
    }
}

#[test]
fn exits_when_standard_input_closes() {
    let directory = TempDir::new().unwrap();
    let mut command = build_command(&[directory.path()]);
    let output = command.arg("--exit-on-stdin-eof").stdin(Stdio::null()).output().unwrap();
    assert!(output.status.success());
    assert!(output.stdout.starts_with(b"http://127.0.0.1:"));
}
