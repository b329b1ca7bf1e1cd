//! The S3 client against a loopback server that sends scripted responses.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::*;

pub(super) const ACCESS_KEY_ID: &str = "test-key";
pub(super) const SECRET_ACCESS_KEY: &str = "test-secret";

pub(super) fn create_builder(address: SocketAddr) -> AmazonS3Builder {
    let endpoint = format!("http://{address}");
    AmazonS3Builder::new()
        .with_access_key_id(ACCESS_KEY_ID)
        .with_secret_access_key(SECRET_ACCESS_KEY)
        .with_allow_http(true)
        // Naming the server as the proxy overrides any proxy in the environment.
        .with_proxy_url(&endpoint)
        .with_endpoint(endpoint)
}

/// The listener of this store answers nothing, and its requests for small objects time out after 10 ms.
pub(crate) async fn open_unresponsive_store() -> (Store, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = create_builder(listener.local_addr().unwrap())
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10ms")
        .with_retry(object_store::RetryConfig { max_retries: 0, ..Default::default() });
    (Store::open_bucket(builder, "bucket").unwrap(), listener)
}

/// Answers one request with each status and body, after `delay`. The task returns the request lines.
pub(super) async fn start_server(
    responses: Vec<(u16, String)>,
    delay: Duration,
) -> (AmazonS3Builder, JoinHandle<Vec<String>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();

    let builder = create_builder(listener.local_addr().unwrap());
    let server = tokio::spawn(async move {
        let mut request_lines = Vec::new();
        for (status, body) in responses {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            socket.read_exact(&mut vec![0; length.unwrap_or(0)]).await.unwrap();
            request_lines.extend(head.lines().next().map(str::to_owned));
            tokio::time::sleep(delay).await;
            let headers = format!("connection: close\r\netag: \"1\"\r\ncontent-length: {}", body.len());
            socket
                .write_all(format!("HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}").as_bytes())
                .await
                .unwrap();
        }
        request_lines
    });
    (builder, server)
}

#[tokio::test]
async fn large_upload_outlasts_the_request_timeout_and_a_throttled_attempt() {
    let responses = vec![(503, "<Error><Code>SlowDown</Code></Error>".into()), (200, String::new())];
    let (builder, server) = start_server(responses, Duration::from_millis(100)).await;
    let builder = builder.with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "10ms");
    let store = Store::open_bucket(builder, "bucket/prefix").unwrap();
    store.write_object("part", vec![0; MAX_SMALL_OBJECT_BYTES + 1].into()).await.unwrap();
    let request_lines = server.await.unwrap();
    assert!(request_lines.iter().all(|line| line.contains("/bucket/prefix/part ")), "{request_lines:?}");
}

#[tokio::test]
async fn listing_follows_continuation_tokens() {
    let build_page = |name: &str, continuation: &str| {
        let attributes = "<Size>1</Size><LastModified>2030-01-01T00:00:00Z</LastModified>";
        let object = format!("<Contents><Key>prefix/log/{name}</Key>{attributes}</Contents>");
        (200, format!("<ListBucketResult>{object}{continuation}</ListBucketResult>"))
    };
    let pages =
        vec![build_page("a", "<NextContinuationToken>next</NextContinuationToken>"), build_page("b", "")];
    let (builder, server) = start_server(pages, Duration::ZERO).await;
    let store = Store::open_bucket(builder, "bucket/prefix/").unwrap();
    assert_eq!(store.list_names("log").await.unwrap(), ["a", "b"]);
    assert!(server.await.unwrap()[1].contains("continuation-token=next"));
}

#[tokio::test]
async fn conflict_is_transient_and_invalid_credentials_are_not() {
    for (status, code, expected) in [
        (409, "OperationAborted", true),
        (400, "RequestTimeout", true),
        (400, "ExpiredToken", false),
        (403, "AccessDenied", false),
        (404, "NoSuchBucket", false),
    ] {
        let responses = vec![(status, format!("<Error><Code>{code}</Code></Error>"))];
        let (builder, _server) = start_server(responses, Duration::ZERO).await;
        let builder = builder.with_retry(object_store::RetryConfig { max_retries: 0, ..Default::default() });
        let store = Store::open_bucket(builder, "bucket").unwrap();
        let error = store.write_object("part", Bytes::new()).await.unwrap_err();
        assert!(error.to_string().contains(code), "{error}");
        assert_eq!(error.is_transient(), expected, "{error}");
    }
}

#[test]
fn names_the_variable_that_an_unusable_endpoint_needs() {
    let builder = create_builder(([127, 0, 0, 1], 1).into()).with_allow_http(false);
    for (builder, expected) in [
        (builder.clone(), "set AWS_ALLOW_HTTP=true"),
        (builder.with_endpoint("127.0.0.1:1"), "must start with https://"),
    ] {
        let message = Store::open_bucket(builder, "bucket").err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
