//! The XML API's listing with `list-type=2`, whose entries have a generation.

use std::collections::HashMap;
use std::ops::Bound;

use chrono::{DateTime, SecondsFormat, Utc};
use http::Response;
use http::header::CONTENT_TYPE;
use quick_xml::escape::escape;
use s3s::s3_error;

use super::{Reply, finish_reply};
use crate::store::Store;
use crate::store::disk::ObjectMetadata;
use crate::store::listing::decode_token;

const PAGE_SIZE: usize = 1000;
const PARAMETERS: [&str; 3] = ["list-type", "prefix", "continuation-token"];

fn format_entry(object: &ObjectMetadata) -> String {
    let ObjectMetadata { key, size, etag, generation, last_modified, .. } = object;
    let time = DateTime::<Utc>::from(*last_modified).to_rfc3339_opts(SecondsFormat::Millis, true);
    format!(
        "<Contents><Key>{}</Key><Generation>{generation}</Generation>\
         <MetaGeneration>1</MetaGeneration><LastModified>{time}</LastModified>\
         <ETag>\"{etag}\"</ETag><Size>{size}</Size></Contents>",
        escape(key)
    )
}

pub(super) fn list_objects(store: &Store, bucket: &str, query: &str) -> Reply {
    let query: HashMap<_, _> = form_urlencoded::parse(query.as_bytes()).collect();
    if query.get("list-type").is_none_or(|value| value != "2")
        || query.keys().any(|name| !PARAMETERS.contains(&name.as_ref()))
    {
        return Err(s3_error!(NotImplemented, "A listing takes only {PARAMETERS:?}"));
    }
    let prefix = query.get("prefix").map_or("", |prefix| prefix);
    let start = match query.get("continuation-token") {
        Some(token) => Bound::Excluded(decode_token(token)?),
        None => Bound::Included(prefix.to_owned()),
    };
    let index = store.get_index(bucket)?;
    let index = index.read();
    let objects = index.range((start, Bound::Unbounded)).map(|(_, object)| object);
    let mut objects = objects.take_while(|object| object.key.starts_with(prefix));
    let page: Vec<_> = objects.by_ref().take(PAGE_SIZE).collect();
    let is_truncated = page.len() == PAGE_SIZE && objects.next().is_some();
    let token = page.last().filter(|_| is_truncated).map(|object| {
        format!("<NextContinuationToken>{}</NextContinuationToken>", hex::encode(&object.key))
    });
    let body = format!(
        "<?xml version='1.0' encoding='UTF-8'?>\
         <ListBucketResult xmlns='http://doc.s3.amazonaws.com/2006-03-01'><Name>{bucket}</Name>\
         <Prefix>{}</Prefix>{}<KeyCount>{}</KeyCount><IsTruncated>{is_truncated}</IsTruncated>{}\
         </ListBucketResult>",
        escape(prefix),
        token.unwrap_or_default(),
        page.len(),
        String::from_iter(page.iter().map(|object| format_entry(object)))
    );
    finish_reply(Response::builder().header(CONTENT_TYPE, "application/xml"), body.into())
}
