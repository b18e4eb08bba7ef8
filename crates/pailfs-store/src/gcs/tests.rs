//! The requests of the client, against a service in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use http::request::Parts;
use http_body_util::BodyExt;
use object_store::client::{HttpError, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::*;
use crate::{Backend, Condition, Store, SystemPlatform};

const STORE_HOST: &str = "store.invalid";
const OBJECT_HEADERS: [(&str, &str); 4] = [
    ("etag", "\"abc\""),
    ("x-goog-generation", "17"),
    ("last-modified", "Fri, 08 Jan 2027 09:30:00 GMT"),
    ("content-type", "multipart/mixed; boundary=b"),
];

/// The status and the body of each reply.
type ReplyQueue = VecDeque<(u16, String)>;

/// Records requests. Each host replies from its queue, and repeats its last reply.
#[derive(Clone, Debug, Default)]
struct MockService {
    replies: Arc<Mutex<BTreeMap<&'static str, ReplyQueue>>>,
    requests: Arc<Mutex<Vec<(Parts, String)>>>,
}

#[async_trait]
impl HttpService for MockService {
    async fn call(&self, request: HttpRequest) -> std::result::Result<HttpResponse, HttpError> {
        let (parts, body) = request.into_parts();
        let body = String::from_utf8(body.collect().await?.to_bytes().into()).unwrap();
        let mut replies = self.replies.lock();
        let queue = replies.get_mut(parts.uri.host().unwrap()).unwrap();
        let (status, reply) =
            if queue.len() > 1 { queue.pop_front().unwrap() } else { queue[0].clone() };
        self.requests.lock().push((parts, body));
        let mut response = http::Response::builder().status(status);
        for (name, value) in OBJECT_HEADERS {
            response = response.header(name, value);
        }
        Ok(response.header("content-length", reply.len()).body(reply.into()).unwrap())
    }
}

impl MockService {
    fn set_replies(&self, host: &'static str, replies: &[(u16, &str)]) {
        let queue = replies.iter().map(|(status, body)| (*status, (*body).into())).collect();
        self.replies.lock().insert(host, queue);
    }

    /// Returns the header `name` and the body of the last request to `host`.
    fn get_last_request(&self, host: &str, name: &str) -> (String, String) {
        let requests = self.requests.lock();
        let (parts, body) =
            requests.iter().rfind(|entry| entry.0.uri.host() == Some(host)).unwrap();
        (parts.headers[name].to_str().unwrap().into(), body.clone())
    }

    fn get_store_header(&self, name: &str) -> String {
        self.get_last_request(STORE_HOST, name).0
    }

    async fn connect_backend(&self, origin: TokenOrigin) -> Result<RemoteBackend> {
        self.set_replies(STORE_HOST, &[(200, "")]);
        let (url, endpoint) = ("gs://b/v".parse().unwrap(), format!("http://{STORE_HOST}"));
        let client = Client::connect(&url, endpoint, origin, HttpClient::new(self.clone())).await?;
        Ok(RemoteBackend::new(Arc::new(client), &url))
    }

    /// Returns the `Authorization` header that the credential file `content` yields.
    async fn authorize_with_file(&self, content: Value) -> Result<String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content.to_string()).unwrap();
        let backend = self.connect_backend(TokenOrigin::File(file.path().into())).await?;
        backend.get("key", None, None).await?;
        Ok(self.get_store_header("authorization"))
    }
}

async fn connect_with_static_token() -> (MockService, RemoteBackend) {
    let service = MockService::default();
    let backend = service.connect_backend(TokenOrigin::Static("token".into())).await.unwrap();
    (service, backend)
}

/// Returns the reply to a batch in which each of `key_count` deletes has `status` and `message`.
fn format_batch_reply(key_count: usize, status: &str, message: &str) -> String {
    let error = json!({ "error": { "message": message } });
    let format_part = |index| {
        format!(
            "--b\r\nContent-Type: application/http\r\nContent-ID: <response-x+{index}>\r\n\r\n\
             HTTP/1.1 {status}\r\n\r\n{error}\r\n"
        )
    };
    String::from_iter((0..key_count).map(format_part)) + "--b--\r\n"
}

fn format_token_reply(token: &str) -> String {
    json!({ "access_token": token, "expires_in": 600 }).to_string()
}

fn build_user_credentials() -> Value {
    json!({
        "type": "authorized_user", "client_id": "id", "client_secret": "secret-4711",
        "refresh_token": "1//4711", "token_uri": "http://oauth.invalid/token",
    })
}

#[tokio::test(start_paused = true)]
async fn put_get_and_listing_agree_on_the_etag() {
    let (service, backend) = connect_with_static_token().await;
    let etag = backend.put("key", Bytes::new(), &Condition::Always).await.unwrap();
    assert_eq!(backend.get("key", None, Some(&etag)).await.unwrap().etag, etag);
    assert_eq!(service.get_store_header("if-none-match"), "\"abc\"");
    let listing = "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>v/key</Key>\
        <Generation>17</Generation><LastModified>2027-01-08T09:30:00.123Z</LastModified>\
        <ETag>\"abc\"</ETag><Size>0</Size></Contents></ListBucketResult>";
    service.set_replies(STORE_HOST, &[(200, listing)]);
    assert_eq!(backend.list("", None).await.unwrap().objects[0].etag, Some(etag));
    assert_eq!(service.get_store_header("authorization"), "Bearer token");
}

#[tokio::test(start_paused = true)]
async fn only_if_absent_sends_generation_zero() {
    let (service, backend) = connect_with_static_token().await;
    let match_etag = |text: &str| Condition::IfMatch(ETag(text.into()));
    let unused_generation = i64::MAX.to_string();
    for (condition, expected) in [
        (Condition::IfAbsent, "0"),
        (match_etag("17:abc"), "17"),
        (match_etag("0:abc"), &unused_generation),
        (match_etag("\"00000000\""), &unused_generation),
        (match_etag(""), &unused_generation),
    ] {
        backend.put("key", Bytes::new(), &condition).await.unwrap();
        assert_eq!(service.get_store_header("x-goog-if-generation-match"), expected);
    }
    for generation in [None, Some("0"), Some("")] {
        assert_eq!(revision::build_etag("abc", generation), None);
    }
}

#[tokio::test(start_paused = true)]
async fn upload_has_a_checksum_and_is_not_cacheable() {
    let (service, backend) = connect_with_static_token().await;
    backend.put("key", "123456789".into(), &Condition::Always).await.unwrap();
    // The check value of CRC-32C is 0xe3069283.
    assert_eq!(service.get_store_header("x-goog-hash"), "crc32c=4waSgw==");
    assert_eq!(service.get_store_header("cache-control"), "no-store");
}

#[tokio::test(start_paused = true)]
async fn errors_of_a_put_are_classified() {
    let (service, backend) = connect_with_static_token().await;
    for (status, code, expected) in [
        (412, "PreconditionFailed", "the write condition on object key was false"),
        (429, "SlowDown", "the store is throttling"),
        (401, "AuthenticationRequired", "access denied"),
        (403, "RetentionPolicyNotMet", "the object or its bucket is immutable"),
        (400, "CrcMismatch", "the store is unreachable"),
        (404, "NoSuchBucket", "bucket b does not exist"),
    ] {
        service.set_replies(STORE_HOST, &[(status, &format!("<Code>{code}</Code>"))]);
        let error = backend.put("key", Bytes::new(), &Condition::IfAbsent).await.unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn result_for_one_object_of_a_batch_is_classified() {
    let (service, backend) = connect_with_static_token().await;
    for (status, message, expected) in [
        ("204 No Content", "", "Ok"),
        ("404 Not Found", "No such object", "Ok"),
        ("429 Too Many Requests", "The object exceeded the rate limit", "Err(Throttled"),
        ("503 Service Unavailable", "Backend Error", "Err(Throttled"),
        ("500 Internal Server Error", "Backend Error", "Err(Unreachable"),
        (
            "403 Forbidden",
            "No storage.objects.delete access",
            "Err(Rejected(Failure { message: \"access denied",
        ),
        (
            "403 Forbidden",
            "It is subject to bucket's retention policy",
            "Err(Rejected(Failure { message: \"the object",
        ),
    ] {
        service.set_replies(STORE_HOST, &[(200, &format_batch_reply(1, status, message))]);
        let result = format!("{:?}", backend.delete(&["name: 404 Not Found x".into()]).await);
        assert!(result.starts_with(expected), "status={status}, result={result}");
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_delete_repeats_only_its_batch() {
    let (service, backend) = connect_with_static_token().await;
    let deleted = format_batch_reply(100, "204 No Content", "");
    let throttled = format_batch_reply(100, "429 Too Many Requests", "Too many object mutations");
    service.set_replies(STORE_HOST, &[(200, &deleted), (200, &throttled), (200, &deleted)]);
    let store = Store::new(Arc::new(backend), Arc::new(SystemPlatform::default()));
    store.delete(&Vec::from_iter((0..300).map(|index| index.to_string()))).await.unwrap();
    assert_eq!((service.requests.lock().len(), store.count_key_refusals()), (4, 1));
}

#[tokio::test(start_paused = true)]
async fn token_survives_an_outage_of_its_service_and_is_renewed() {
    let (service, host) = (MockService::default(), "tokens.invalid");
    service.set_replies(host, &[(503, ""), (200, &format_token_reply("first")), (500, "")]);
    let backend = service.connect_backend(TokenOrigin::MetadataServer(host.into())).await.unwrap();
    assert_eq!(service.get_last_request(host, "metadata-flavor").0, "Google");
    let get_token_after = async |seconds| {
        sleep(Duration::from_secs(seconds)).await;
        drop(backend.get("key", None, None).await);
        service.get_store_header("authorization")
    };
    assert_eq!(get_token_after(500).await, "Bearer first");
    service.set_replies(host, &[(200, &format_token_reply("second"))]);
    assert_eq!(get_token_after(90).await, "Bearer second");

    service.set_replies(host, &[(200, &format_token_reply("third"))]);
    service.set_replies(STORE_HOST, &[(401, "")]);
    assert_eq!(get_token_after(5).await, "Bearer second");
    assert_eq!(get_token_after(5).await, "Bearer third");
}

#[tokio::test(start_paused = true)]
async fn user_login_impersonates_a_service_account() {
    let service = MockService::default();
    service.set_replies("oauth.invalid", &[(200, &format_token_reply("user"))]);
    service.set_replies("iam.invalid", &[(200, r#"{"accessToken": "account"}"#)]);
    assert_eq!(service.authorize_with_file(build_user_credentials()).await.unwrap(), "Bearer user");
    assert_eq!(
        service.get_last_request("oauth.invalid", "content-type").1,
        "grant_type=refresh_token&client_id=id&client_secret=secret-4711&refresh_token=1%2F%2F4711"
    );
    let file = json!({
        "type": "impersonated_service_account", "source_credentials": build_user_credentials(),
        "service_account_impersonation_url": "http://iam.invalid/a:generateAccessToken",
    });
    assert_eq!(service.authorize_with_file(file).await.unwrap(), "Bearer account");
    assert_eq!(service.get_last_request("iam.invalid", "authorization").0, "Bearer user");
}

#[tokio::test(start_paused = true)]
async fn external_account_exchanges_the_token_of_a_file_or_a_url() {
    let (service, token_file) = (MockService::default(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&token_file, "from-file\n").unwrap();
    service.set_replies("sts.invalid", &[(200, &format_token_reply("federated"))]);
    service.set_replies("provider.invalid", &[(200, r#"{"value": "from-url"}"#)]);
    let url_source = json!({
        "url": "http://provider.invalid/", "headers": { "Authorization": "Bearer job" },
        "format": { "type": "json", "subject_token_field_name": "value" },
    });
    let build_file = |source| {
        json!({
            "type": "external_account", "audience": "pool", "subject_token_type": "jwt",
            "token_url": "http://sts.invalid/v1/token", "credential_source": source,
        })
    };
    for (source, expected) in
        [(json!({ "file": token_file.path() }), "=from-file"), (url_source, "=from-url")]
    {
        let header = service.authorize_with_file(build_file(source)).await.unwrap();
        assert_eq!(header, "Bearer federated");
        let form = service.get_last_request("sts.invalid", "content-type").1;
        assert!(form.contains("&audience=pool&") && form.ends_with(expected), "{form}");
    }
    assert_eq!(service.get_last_request("provider.invalid", "authorization").0, "Bearer job");
    let aws_source = json!({ "environment_id": "aws1", "url": "http://provider.invalid/" });
    let error = service.authorize_with_file(build_file(aws_source)).await.unwrap_err();
    assert!(error.to_string().contains("and not AWS"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn credential_errors_name_the_cause_and_quote_no_secret() {
    let service = MockService::default();
    let refusal = r#"{"error": "invalid_grant", "error_description": "1//4711 has expired"}"#;
    service.set_replies("oauth.invalid", &[(400, refusal)]);
    let account = json!({
        "type": "service_account", "client_email": "a", "private_key_id": "b",
        "private_key": "secret-4711",
    });
    for (file, expected) in [
        (build_user_credentials(), "oauth.invalid replied HTTP 400 invalid_grant"),
        (account, "private_key is no RSA key"),
        (json!({ "type": "authorized_user" }), "missing field `client_id`"),
        (json!({ "type": "secret-4711" }), "expected a JSON object of type service_account"),
    ] {
        let message = service.authorize_with_file(file).await.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        assert!(!message.contains("secret-4711") && !message.contains("//4711"), "{message}");
    }
}
