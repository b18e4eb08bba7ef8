//! Azure's List Blobs.
//!
//! `object_store` fails a whole page for one name that is not a valid path, such as `a//b`.

use chrono::DateTime;
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;

use crate::remote::{classify_error, classify_status, parse_element};
use crate::{ETag, ListCursor, ListPage, ObjectInfo, Result, StoreError, VolumeUrl};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listing {
    blobs: Blobs,
    next_marker: Option<String>,
}

#[derive(Deserialize)]
struct Blobs {
    #[serde(rename = "Blob", default)]
    entries: Vec<Blob>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Blob {
    name: String,
    properties: Properties,
}

#[derive(Deserialize)]
struct Properties {
    #[serde(rename = "Content-Length")]
    size: u64,
    #[serde(rename = "Last-Modified")]
    last_modified: String,
    #[serde(rename = "Etag")]
    etag: Option<String>,
    #[serde(rename = "ResourceType")]
    resource_type: Option<String>,
}

/// Sends signed requests for listings.
pub(crate) struct BlobLister {
    pub http: HttpClient,
    pub credentials: AzureCredentialProvider,
    pub account: String,
}

impl BlobLister {
    pub async fn list_page(
        &self,
        endpoint: &str,
        url: &VolumeUrl,
        prefix: &str,
        cursor: Option<&ListCursor>,
    ) -> Result<ListPage> {
        let encode = |text: &str| utf8_percent_encode(text, NON_ALPHANUMERIC).to_string();
        let uri = format!(
            "{}/{}?restype=container&comp=list&prefix={}{}",
            endpoint.trim_end_matches('/'),
            url.bucket,
            encode(&format!("{}{prefix}", url.prefix)),
            cursor.map_or_else(String::new, |cursor| format!("&marker={}", encode(&cursor.0)))
        );
        let send_request = async {
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            *request.uri_mut() = uri.parse()?;
            let credential = self.credentials.get_credential().await?;
            AzureAuthorizer::new(&credential, &self.account).try_authorize(&mut request)?;
            let (parts, body) = self.http.execute(request).await?.into_parts();
            Ok::<_, Box<dyn std::error::Error + Send + Sync>>((parts.status, body.bytes().await?))
        };
        let (status, body) =
            send_request.await.map_err(|error| classify_error(endpoint, url, prefix, &*error))?;
        let body = String::from_utf8_lossy(&body);
        if !status.is_success() {
            return Err(classify_status(
                url,
                prefix,
                status.as_u16(),
                parse_element(&body, "Code"),
            ));
        }
        parse_page(url, &body).map_err(|cause| {
            StoreError::Unreachable(format!("invalid listing of {url}/{prefix}: {cause}").into())
        })
    }
}

fn parse_page(url: &VolumeUrl, body: &str) -> std::result::Result<ListPage, &'static str> {
    let listing: Listing =
        quick_xml::de::from_str(body).map_err(|_| "it is not a List Blobs result")?;
    let mut objects = Vec::new();
    for Blob { name, properties } in listing.blobs.entries {
        let Properties { size, last_modified, etag, resource_type } = properties;
        let key = name.strip_prefix(&url.prefix).ok_or("a name is outside the requested prefix")?;
        let is_directory_marker = size == 0 && (key.is_empty() || key.ends_with('/'));
        if !is_directory_marker && resource_type.as_deref() != Some("directory") {
            let time =
                DateTime::parse_from_rfc2822(&last_modified).map_err(|_| "a time is invalid")?;
            objects.push(ObjectInfo {
                key: key.into(),
                size,
                etag: etag.map(ETag),
                modified_at: time.into(),
            });
        }
    }
    let next = listing.next_marker.filter(|marker| !marker.is_empty()).map(ListCursor);
    Ok(ListPage { objects, next })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(content: &str) -> std::result::Result<ListPage, &'static str> {
        let body = format!(
            "\u{feff}<?xml version=\"1.0\"?><EnumerationResults>{content}</EnumerationResults>"
        );
        parse_page(&"az://c/v".parse().unwrap(), &body)
    }

    fn format_blob((name, resource_type): (&str, &str)) -> String {
        format!(
            "<Blob><Name>{name}</Name><Properties><Content-Length>0</Content-Length>\
             <Last-Modified>Fri, 08 Jan 2027 09:30:00 GMT</Last-Modified>\
             <ResourceType>{resource_type}</ResourceType></Properties></Blob>"
        )
    }

    #[test]
    fn keeps_names_verbatim_and_skips_directories() {
        let blobs =
            [("v/a//b ", "file"), ("v/logs", "directory"), ("v/c/", "file")].map(format_blob);
        let page = parse(&format!("<Blobs>{}</Blobs><NextMarker/>", blobs.concat())).unwrap();
        assert_eq!(Vec::from_iter(page.objects.iter().map(|object| &object.key)), ["a//b "]);
        assert_eq!(page.next, None);
    }

    #[test]
    fn empty_page_can_have_a_successor_and_another_document_is_no_page() {
        let page = parse("<Blobs/><NextMarker>m</NextMarker>").unwrap();
        assert_eq!(page.next, Some(ListCursor("m".into())));
        assert!(parse("").is_err());
    }
}
