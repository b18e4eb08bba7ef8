//! ListObjectsV2 of S3 and of Google Cloud Storage, with strict parsing.
//!
//! A lease that is missing from a listing protects nothing, so a reply counts only if it states
//! whether it is complete. `object_store` takes any XML document for an empty, complete listing,
//! and fails a whole page for one key that is not a valid path, such as `a//b`.

use chrono::{DateTime, Utc};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use serde::Deserialize;
use url::form_urlencoded;

use super::zone::find_zone;
use crate::gcs::revision;
use crate::remote::{classify_error, classify_status, parse_element};
use crate::url::Scheme;
use crate::{ETag, ListCursor, ListPage, ObjectInfo, Result, StoreError, VolumeUrl};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    size: u64,
    last_modified: DateTime<Utc>,
    e_tag: Option<String>,
    generation: Option<String>,
}

pub(crate) async fn list_page(
    http: &HttpClient,
    endpoint: &str,
    url: &VolumeUrl,
    prefix: &str,
    cursor: Option<&ListCursor>,
) -> Result<ListPage> {
    // A directory bucket lists only whole directories. The volume's own is listed without its content.
    let is_partial = url.scheme == Scheme::S3
        && find_zone(&url.bucket).is_some()
        && !(prefix.is_empty() || prefix.ends_with('/'));
    let directory = &prefix[..prefix.rfind('/').map_or(0, |index| index + 1)];
    let sent_prefix = if is_partial { directory } else { prefix };
    let query = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(cursor.map(|cursor| ("continuation-token", &cursor.0)))
        .extend_pairs((is_partial && directory.is_empty()).then_some(("delimiter", "/")))
        .append_pair("list-type", "2")
        .append_pair("prefix", &format!("{}{sent_prefix}", url.prefix))
        .finish();
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = format!("{endpoint}/{}?{query}", url.bucket)
        .parse()
        .map_err(|error| classify_error(endpoint, url, prefix, &error))?;
    let reply = http.execute(request).await;
    let (parts, body) =
        reply.map_err(|error| classify_error(endpoint, url, prefix, &error))?.into_parts();
    let body = body.bytes().await.map_err(|error| classify_error(endpoint, url, prefix, &error))?;
    let body = String::from_utf8_lossy(&body);
    if !parts.status.is_success() {
        return Err(match parse_element(&body, "Code") {
            "NoSuchKey" => StoreError::Rejected(format!(
                "the store interpreted ListObjectsV2 as GetObject: the endpoint {endpoint} must not \
                 include the bucket name"
            ).into()),
            code => classify_status(url, prefix, parts.status.as_u16(), code),
        });
    }
    let mut page = parse_page(url, &body).map_err(|cause| {
        StoreError::Unreachable(format!("invalid listing of {url}/{prefix}: {cause}").into())
    })?;
    if is_partial {
        page.objects.retain(|object| object.key.starts_with(prefix));
    }
    Ok(page)
}

fn parse_page(url: &VolumeUrl, body: &str) -> std::result::Result<ListPage, &'static str> {
    let listing: Listing =
        quick_xml::de::from_str(body).map_err(|_| "it is not a ListObjectsV2 result")?;
    let next = match listing.next_continuation_token {
        _ if !listing.is_truncated => None,
        Some(token) if !token.is_empty() => Some(ListCursor(token)),
        _ => return Err("it is truncated and has no continuation token"),
    };
    let mut objects = Vec::new();
    for Entry { key, size, last_modified, e_tag, generation } in listing.contents {
        let key = key.strip_prefix(&url.prefix).ok_or("a key is outside the requested prefix")?;
        // Consoles create an empty object, whose key ends with a slash, for each directory.
        if size > 0 || !(key.is_empty() || key.ends_with('/')) {
            objects.push(ObjectInfo {
                key: key.into(),
                size,
                etag: match url.scheme {
                    Scheme::Gcs => {
                        e_tag.and_then(|tag| revision::build_etag(&tag, generation.as_deref()))
                    }
                    _ => e_tag.map(ETag),
                },
                modified_at: last_modified.into(),
            });
        }
    }
    Ok(ListPage { objects, next })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(content: &str) -> std::result::Result<ListPage, &'static str> {
        let body = format!("<ListBucketResult>{content}</ListBucketResult>");
        parse_page(&"s3://b/ v".parse().unwrap(), &body)
    }

    fn format_entry(key: &str) -> String {
        let time = "<LastModified>2026-01-02T03:04:05.000Z</LastModified>";
        format!("<Contents><Key>{key}</Key><Size>0</Size>{time}</Contents>")
    }

    #[test]
    fn keeps_keys_verbatim_and_skips_directory_markers() {
        let entries = [" v/", " v/logs/", " v/a//b ", " v/../&amp;&#x1;"].map(format_entry);
        let page = parse(&format!("<IsTruncated>false</IsTruncated>{}", entries.concat())).unwrap();
        let keys: Vec<_> = page.objects.iter().map(|object| &object.key).collect();
        assert_eq!(keys, ["a//b ", "../&\u{1}"]);
    }

    #[test]
    fn empty_page_can_have_a_successor() {
        let token = "<NextContinuationToken>t</NextContinuationToken>";
        let page = parse(&format!("{token}<IsTruncated>true</IsTruncated>")).unwrap();
        assert_eq!(page.next, Some(ListCursor("t".into())));
    }

    #[test]
    fn rejects_a_listing_that_may_be_incomplete() {
        assert!(parse("").is_err());
        assert!(parse("<IsTruncated>true</IsTruncated>").is_err());
        assert!(parse(&format!("<IsTruncated>false</IsTruncated>{}", format_entry("x"))).is_err());
    }
}
