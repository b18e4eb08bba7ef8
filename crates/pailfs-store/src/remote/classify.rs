//! Maps `object_store` errors to [`StoreError`] by HTTP status and the store's error code.
//!
//! The variants of `object_store::Error` are not used: they merge 409 with 412, and a missing
//! bucket with a missing key. Reply bodies are never quoted, because S3 echoes the access key id
//! and the session token in them.

use std::error::Error;

use object_store::RetryError;

use crate::{Failure, FailureKind, StoreError, VolumeUrl};

const THROTTLING_CODE_PARTS: [&str; 5] =
    ["SlowDown", "Throttl", "ServerBusy", "TooManyRequest", "RequestLimitExceeded"];
/// MinIO sends these with status 503 while it lacks a quorum of its drives, at any request rate.
const LOST_QUORUM_CODES: [&str; 3] =
    ["SlowDownRead", "SlowDownWrite", "XMinioServerNotInitialized"];
/// Parts of the messages with which R2 and Google Cloud Storage throttle the writes of one key. Both
/// use the same status and code for their other limits.
const KEY_REFUSAL_PARTS: [&str; 4] =
    ["for the same object", "object mutation", "changes to the object", "Changing object "];
/// In lower case: parts of the codes and reason phrases of a 409 that no concurrent request caused.
const PERMANENT_CONFLICT_PARTS: [&str; 9] = [
    "immutab",
    "objectlocked",
    "archived",
    "rehydrat",
    "snapshots",
    "disabled",
    "beingdeleted",
    "invalidblobtype",
    "directorynotempty",
];

pub(crate) fn classify_error(
    endpoint: &str,
    url: &VolumeUrl,
    key: &str,
    error: &(dyn Error + 'static),
) -> StoreError {
    let chain: Vec<_> = std::iter::successors(Some(error), |&error| error.source()).collect();
    if let Some(error) = chain.iter().find_map(|error| error.downcast_ref::<StoreError>()) {
        return error.clone();
    }
    let reply = chain.iter().find_map(|error| error.downcast_ref::<RetryError>());
    if let Some((status, body)) = reply.and_then(|reply| Some((reply.status()?, reply.body()))) {
        return classify_reply(url, key, status.as_u16(), body.unwrap_or(""));
    }
    let cause = chain.last().map_or_else(String::new, ToString::to_string);
    if let Some((status, code)) =
        parse_gcs_delete_error(&cause, url, key).or_else(|| parse_delete_error(&cause))
    {
        return detect_key_refusal(classify_status(url, key, status, code), status, &cause);
    }
    if cause.starts_with("Received redirect") {
        return classify_status(url, key, 301, "PermanentRedirect");
    }
    // Here, a lack of space is this machine's.
    let kind = (chain.iter().filter_map(|error| error.downcast_ref()))
        .find_map(FailureKind::from_io_error)
        .map(|_| FailureKind::LocalResources);
    let message = format!("request for {url}/{key} to {endpoint} failed: {cause}");
    StoreError::Unreachable(Failure { message, kind })
}

fn classify_reply(url: &VolumeUrl, key: &str, status: u16, body: &str) -> StoreError {
    detect_key_refusal(classify_status(url, key, status, parse_element(body, "Code")), status, body)
}

fn detect_key_refusal(error: StoreError, status: u16, message: &str) -> StoreError {
    match error {
        StoreError::Throttled(reply)
            if status == 429 && KEY_REFUSAL_PARTS.iter().any(|part| message.contains(part)) =>
        {
            StoreError::from_key_refusal(&reply.message)
        }
        error => error,
    }
}

/// `object_store` exposes the error of one key of a bulk delete only as a message. Returns its
/// status and its code. S3 has no status for a key, and Azure a reason phrase instead of a code.
fn parse_delete_error(message: &str) -> Option<(u16, &str)> {
    let (description, code) = message.strip_suffix(')')?.rsplit_once(" (code: ")?;
    if description.starts_with("DeleteObjects request failed for key") {
        return Some((200, code));
    }
    let (_, reason) =
        description.strip_prefix("Bulk delete request failed for key")?.rsplit_once(": ")?;
    // An unknown code of a 500 would count as throttling.
    Some((code.parse().ok()?, if code == "500" { "" } else { reason }))
}

/// Like [`parse_delete_error`], for Google Cloud Storage, whose message has the status and no code.
fn parse_gcs_delete_error(
    message: &str,
    url: &VolumeUrl,
    key: &str,
) -> Option<(u16, &'static str)> {
    let result = message.strip_prefix(&format!("Bulk delete failed for {}{key}: ", url.prefix))?;
    let status = result.split(' ').next()?.parse().ok()?;
    let code = match status {
        403 if result.contains("retention policy") => "RetentionPolicyNotMet",
        503 => "ServiceUnavailable",
        _ => "",
    };
    Some((status, code))
}

/// Returns the cause of a refusal that is due to the request or to the state of its object.
fn find_permanent_cause(status: u16, code: &str) -> Option<&'static str> {
    let has_part = |part| code.to_lowercase().contains(part);
    let is_locked = match (status, code) {
        (413, _) | (_, "EntityTooLarge") => {
            return Some("the request body exceeds a size limit of the store or of a gateway");
        }
        (409, _) => PERMANENT_CONFLICT_PARTS.into_iter().any(has_part),
        // These are the results of Object Lock for one key of a bulk delete.
        (200, "InvalidRequest" | "MethodNotAllowed") => true,
        (_, code) => matches!(
            code,
            "InvalidObjectState"
                | "ObjectLocked"
                | "ObjectLockedByBucketPolicy"
                | "RetentionPolicyNotMet"
                | "ObjectUnderActiveHold"
        ),
    };
    is_locked.then_some("the object or its bucket is immutable, archived or disabled")
}

/// Returns the text of the first XML element `name` in `body`, or an empty one.
pub(crate) fn parse_element<'a>(body: &'a str, name: &str) -> &'a str {
    body.split_once(&format!("<{name}>"))
        .and_then(|(_, rest)| rest.split_once('<'))
        .map_or("", |(text, _)| text)
}

/// Whether `error` is the reply to a whole request, and not the result for one key of a batch.
pub(super) fn has_error_status(error: &(dyn Error + 'static)) -> bool {
    std::iter::successors(Some(error), |&error| error.source()).any(<dyn Error>::is::<RetryError>)
}

/// Stores and proxies have their own codes for an overload, or send none. An outage suspends the
/// freshness bound, so a reply that can mean either counts as throttling.
fn is_throttling(status: u16, code: &str) -> bool {
    match status {
        429 | 503 | 509 | 529 => true,
        500 => !matches!(code, "" | "InternalError" | "UnknownError"),
        // A bulk delete reports each key's error with status 200, and KMS uses 400.
        _ => THROTTLING_CODE_PARTS.iter().any(|part| code.contains(part)),
    }
}

pub(crate) fn classify_status(url: &VolumeUrl, key: &str, status: u16, code: &str) -> StoreError {
    let reply = format!("HTTP {status} {code} for {url}/{key}");
    let refuse = |kind, cause: &str| {
        StoreError::Rejected(Failure { message: format!("{cause} ({reply})"), kind })
    };
    if let Some(cause) = find_permanent_cause(status, code) {
        return refuse(Some(FailureKind::PermanentRefusal), cause);
    }
    // With 429 or 503, a quota limits the request rate.
    let is_full = status == 507 || code.ends_with("QuotaExceeded") && !matches!(status, 429 | 503);
    let kind = is_full.then_some(FailureKind::OutOfSpace);
    let describe_reply = |kind| Failure { message: reply.clone(), kind };
    match (status, code) {
        (_, "NoSuchBucket" | "ContainerNotFound") => {
            refuse(None, &format!("bucket {} does not exist", url.bucket))
        }
        (304, _) => StoreError::NotModified(key.into()),
        // A proxy's 404 says nothing about the key, and must not pass for a released lease.
        (_, "NoSuchKey" | "BlobNotFound") => StoreError::NotFound(key.into()),
        (412, _) | (409, "BlobAlreadyExists") => StoreError::PreconditionFailed(key.into()),
        (416, _) => StoreError::InvalidRange(key.into()),
        (503, "") => StoreError::Throttled(describe_reply(Some(FailureKind::AmbiguousProxyReply))),
        _ if LOST_QUORUM_CODES.contains(&code) => {
            StoreError::Unreachable(describe_reply(Some(FailureKind::NotReady)))
        }
        // 409 means that a concurrent request on the key interfered, not that a race was lost.
        (409, _) => StoreError::Throttled(describe_reply(kind.or(Some(FailureKind::Conflict)))),
        _ if is_throttling(status, code) => StoreError::Throttled(describe_reply(kind)),
        (501, _) => StoreError::Unsupported(format!("it does not implement a request ({reply})")),
        (301, _) | (_, "AuthorizationHeaderMalformed") => {
            refuse(None, &format!("bucket {} is in another region; set AWS_REGION", url.bucket))
        }
        (_, "RequestTimeTooSkewed") => {
            refuse(None, "the store rejects signatures made at the time in its own Date header")
        }
        (400..500, _) if is_full => refuse(kind, "the store's quota is exhausted"),
        (401 | 403, _) | (_, "AccessDenied" | "ExpiredToken" | "InvalidToken") => {
            let cause = "access denied: the credentials are wrong or lack permission";
            refuse(Some(FailureKind::AccessDenied), cause)
        }
        (200 | 404 | 408 | 500.., _)
        | (_, "RequestTimeout" | "IncompleteBody" | "ClientDisconnect")
        | (_, "BadDigest" | "CrcMismatch" | "Md5Mismatch" | "XAmzContentSHA256Mismatch") => {
            StoreError::Unreachable(describe_reply(kind))
        }
        _ => refuse(None, "the store rejected a request"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn classify(status: u16, body: &str) -> StoreError {
        classify_reply(&"s3://b/v".parse().unwrap(), "manifest", status, body)
    }

    #[test]
    fn only_a_429_that_names_the_object_is_a_key_refusal() {
        for (status, code, message, expected) in [
            (429, "TooManyRequests", "Reduce your request rate for the same object.", true),
            (429, "SlowDown", "b/v exceeded the rate limit for object mutation operations", true),
            (429, "SlowDown", "Please reduce your request rate.", false),
            (429, "", "", false),
            (503, "SlowDown", "Please reduce your request rate.", false),
            (409, "ConditionalRequestConflict", "A request for the same object is running.", false),
        ] {
            let error =
                classify(status, &format!("<Code>{code}</Code><Message>{message}</Message>"));
            assert!(matches!(error, StoreError::Throttled(_)), "{error}");
            assert_eq!(error.is_key_refusal(), expected, "{error}");
        }
    }

    #[test]
    fn separates_replies_that_share_a_status() {
        assert!(matches!(classify(404, "<Code>NoSuchKey</Code>"), StoreError::NotFound(_)));
        assert!(matches!(classify(404, "<Code>NoSuchBucket</Code>"), StoreError::Rejected(_)));
        assert!(matches!(
            classify(500, "<Code>OperationTimedOut</Code>"),
            StoreError::Throttled(_)
        ));
        assert!(matches!(classify(500, "<Code>InternalError</Code>"), StoreError::Unreachable(_)));
    }

    #[test]
    fn only_a_failure_of_the_server_or_a_gateway_is_an_outage() {
        for code in ["SlowDown", "ErrTooManyRequest", "ErrRequestBytesExceed", "Unlisted", ""] {
            let error = classify(503, &format!("<Code>{code}</Code>"));
            assert!(matches!(error, StoreError::Throttled(_)), "{error}");
        }
        for status in [500, 502, 504] {
            assert!(matches!(classify(status, ""), StoreError::Unreachable(_)), "{status}");
        }
    }

    #[test]
    fn an_interrupted_upload_is_transient() {
        for code in ["RequestTimeout", "IncompleteBody", "ClientDisconnect"] {
            let error = classify(400, &format!("<Code>{code}</Code>"));
            assert!(matches!(error, StoreError::Unreachable(_)), "{error}");
        }
    }

    #[test]
    fn key_management_throttling_is_throttling() {
        let error = classify(400, "<Code>KMS.ThrottlingException</Code>");
        assert!(matches!(error, StoreError::Throttled(_)));
    }

    #[test]
    fn conflict_is_transient() {
        for code in ["ConditionalRequestConflict", "OperationAborted", "Unlisted", ""] {
            let error = classify(409, &format!("<Code>{code}</Code>"));
            assert!(matches!(error, StoreError::Throttled(_)), "{error}");
        }
    }

    #[test]
    fn only_a_refusal_of_the_request_or_the_object_is_permanent() {
        for (status, code, is_permanent) in [
            (413, "", true),
            (400, "EntityTooLarge", true),
            (409, "BlobImmutableDueToPolicy", true),
            (409, "BlobArchived", true),
            (409, "ContainerBeingDeleted", true),
            (403, "InvalidObjectState", true),
            // R2 documents status 403 for a bucket lock, and is reported to send 409.
            (403, "ObjectLockedByBucketPolicy", true),
            (409, "ObjectLockedByBucketPolicy", true),
            (200, "ObjectLockedByBucketPolicy", true),
            (403, "AccessDenied", false),
            (400, "ExpiredToken", false),
        ] {
            let error = classify(status, &format!("<Code>{code}</Code>"));
            assert_eq!(error.is_permanent_refusal(), is_permanent, "{error}");
        }
    }

    #[test]
    fn classifies_the_result_for_one_blob_of_a_batch() {
        let classify_result = |status: u16, reason: &str| {
            let message =
                format!("Bulk delete request failed for key v/a: {reason} (code: {status})");
            classify_error("", &"az://b/v".parse().unwrap(), "a", &std::io::Error::other(message))
        };
        assert!(matches!(classify_result(403, "Forbidden"), StoreError::Rejected(_)));
        assert!(matches!(classify_result(503, "The server is busy."), StoreError::Throttled(_)));
        assert!(matches!(classify_result(500, "Internal Error"), StoreError::Unreachable(_)));
        assert!(classify_result(409, "The blob is immutable.").is_permanent_refusal());
    }

    #[test]
    fn only_the_status_and_the_code_show_a_full_store() {
        for (status, code, expected) in [
            (400, "XMinioAdminBucketQuotaExceeded", true),
            (403, "QuotaExceeded", true),
            (507, "XMinioStorageFull", true),
            (429, "RateQuotaExceeded", false),
            (503, "RequestQuotaExceeded", false),
            (403, "AccessDenied", false),
        ] {
            let url = "s3://b/v".parse().unwrap();
            let error = classify_status(&url, "HTTP 507 (os error 28)", status, code);
            assert_eq!(error.is_out_of_space(), expected, "{error}");
            assert!(!error.is_outage_evidence(), "{error}");
        }
    }

    #[test]
    fn a_lost_quorum_is_evidence_of_an_outage_and_a_rate_limit_is_not() {
        for (code, expected) in [("SlowDownRead", true), ("SlowDown", false), ("", false)] {
            let error = classify(503, &format!("<Code>{code}</Code>"));
            assert_eq!(error.is_outage_evidence(), expected, "{error}");
        }
    }

    #[test]
    fn a_lack_of_local_resources_is_no_evidence_of_an_outage() {
        use rustix::io::Errno;
        for (errno, expected) in [(Errno::MFILE, false), (Errno::CONNREFUSED, true)] {
            let error = std::io::Error::from(errno);
            let error = classify_error("", &"s3://b/v".parse().unwrap(), "manifest", &error);
            assert_eq!(error.is_outage_evidence(), expected, "{error}");
        }
    }

    #[test]
    fn omits_the_reply_body() {
        let body = "<Code>InvalidAccessKeyId</Code><AWSAccessKeyId>AKIA1</AWSAccessKeyId>";
        assert!(!classify(403, body).to_string().contains("AKIA1"));
    }
}
