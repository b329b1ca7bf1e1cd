//! The S3 client against a real server, which verifies signatures and paginates by its own rules.
//! `scripts/test` runs these tests if `minio` is installed.

use std::net::{SocketAddr, TcpListener};
use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use super::tests::{ACCESS_KEY_ID, SECRET_ACCESS_KEY, create_builder};
use super::*;

const START_TIMEOUT: Duration = Duration::from_secs(60);

/// A MinIO process on loopback with the empty bucket `bucket`.
struct Server {
    address: SocketAddr,
    process: Child,
    _directory: TempDir,
}

impl Server {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("data/bucket")).unwrap();
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let process = Command::new("minio")
            .args([
                "server",
                "--quiet",
                "--certs-dir",
                "certificates",
                "--address",
                &address.to_string(),
                "data",
            ])
            .current_dir(&directory)
            .env_clear()
            .envs(std::env::var_os("PATH").map(|path| ("PATH", path)))
            .env("HOME", directory.path())
            .envs([("MINIO_ROOT_USER", ACCESS_KEY_ID), ("MINIO_ROOT_PASSWORD", SECRET_ACCESS_KEY)])
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let (server, started_at) = (Self { address, process, _directory: directory }, Instant::now());
        while let Err(error) = server.open_store("bucket").list_names("log").await {
            assert!(started_at.elapsed() < START_TIMEOUT, "minio did not start: {error}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        server
    }

    fn open_store(&self, bucket_and_prefix: &str) -> Store {
        Store::open_bucket(create_builder(self.address), bucket_and_prefix).unwrap()
    }

    /// Waits for the exit, so that the process creates no file while its directory is removed.
    async fn stop(mut self) {
        self.process.kill().await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs minio"]
async fn reads_back_objects_of_every_size_under_a_prefix_that_needs_escaping() {
    let server = Server::start().await;
    let store = server.open_store("bucket/a b/\u{fc}+%20&=#?");
    // The last size exceeds the largest log object.
    for byte_count in [0, MAX_SMALL_OBJECT_BYTES, MAX_SMALL_OBJECT_BYTES + 1, 40 << 20] {
        let contents = Bytes::from_iter((0..byte_count).map(|index| (index % 251) as u8));
        store.write_object("log/object", contents.clone()).await.unwrap();
        assert!(store.read_object("log/object").await.unwrap() == contents, "{byte_count} bytes differ");
    }
    assert_eq!(store.list_names("log").await.unwrap(), ["object"]);
    server.stop().await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn lists_more_than_one_page_and_no_other_prefix() {
    let server = Server::start().await;
    let store = server.open_store("bucket/archive");
    let expected = Vec::from_iter((0..1001).map(|index| format!("{index:04}")));
    let names = expected.iter().map(|name| format!("log/{name}")).chain(["logs/other".to_owned()]);
    let write_object = async |name: String| store.write_object(&name, Bytes::new()).await.unwrap();
    stream::iter(names).for_each_concurrent(8, write_object).await;
    let mut listed = store.list_names("log").await.unwrap();
    listed.sort_unstable();
    assert_eq!(listed, expected);
    server.stop().await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn distinguishes_a_missing_object_from_a_missing_bucket_and_a_wrong_key() {
    let server = Server::start().await;
    let wrong_key = create_builder(server.address).with_secret_access_key("wrong");
    for (store, code, is_not_found) in [
        (server.open_store("bucket"), "NoSuchKey", true),
        (server.open_store("missing"), "NoSuchBucket", false),
        (Store::open_bucket(wrong_key, "bucket").unwrap(), "SignatureDoesNotMatch", false),
    ] {
        let error = store.read_object("object").await.unwrap_err();
        assert!(error.to_string().contains(code), "{error}");
        assert_eq!((error.is_not_found(), error.is_transient()), (is_not_found, false), "{error}");
    }
    server.stop().await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn creates_an_object_only_while_it_is_absent() {
    let server = Server::start().await;
    let store = server.open_store("bucket/archive");
    assert!(store.create_object("restores/1.json", "first".into()).await.unwrap());
    assert!(!store.create_object("restores/1.json", "second".into()).await.unwrap());
    assert_eq!(store.read_object("restores/1.json").await.unwrap(), "first");
    store.delete_object("restores/1.json").await.unwrap();
    assert!(store.create_object("restores/1.json", "third".into()).await.unwrap());
    server.stop().await;
}

/// MinIO refuses a conditional write before it reads the body, and then resets that connection.
#[tokio::test]
#[ignore = "needs minio"]
async fn refused_creation_fails_no_later_request() {
    let server = Server::start().await;
    let store = server.open_store("bucket/archive");
    let contents = Bytes::from("record");
    assert!(store.create_object("object", contents.clone()).await.unwrap());
    for _ in 0..300 {
        assert!(!store.create_object("object", contents.clone()).await.unwrap());
        store.delete_object("other").await.unwrap();
    }
    server.stop().await;
}
