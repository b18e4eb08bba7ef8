//! Combines the responses of all shards into that of one store.

use anyhow::{Context, bail};
use bytes::Bytes;
use http::Uri;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

#[derive(Deserialize, Serialize)]
#[serde(rename = "ListBucketResult", rename_all = "PascalCase")]
struct Page {
    name: String,
    prefix: String,
    max_keys: usize,
    key_count: usize,
    is_truncated: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<Entry>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    size: u64,
    e_tag: String,
    last_modified: String,
}

/// Returns whether the pages of the listing at `uri` are ordered by the keys that they show.
pub fn can_merge_listing(uri: &Uri) -> bool {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
        .all(|(name, _)| name != "delimiter" && name != "encoding-type")
}

/// Returns the first page of the union of the ListObjectsV2 pages in `bodies`.
///
/// A truncated page has `max_keys` entries, so no key that it omits is among the first `max_keys`.
pub fn merge_listings(bodies: &[Bytes]) -> anyhow::Result<Vec<u8>> {
    let mut pages = bodies.iter().map(|body| quick_xml::de::from_reader::<_, Page>(&body[..]));
    let mut merged = pages.next().context("no shard sent a listing")??;
    for page in pages {
        let page = page?;
        merged.is_truncated |= page.is_truncated;
        merged.contents.extend(page.contents);
    }
    merged.is_truncated |= merged.contents.len() > merged.max_keys;
    merged.contents.sort_by(|left, right| left.key.cmp(&right.key));
    merged.contents.truncate(merged.max_keys);
    merged.key_count = merged.contents.len();
    let last_entry = merged.contents.last().filter(|_| merged.is_truncated);
    merged.next_continuation_token = last_entry.map(|entry| hex::encode(&entry.key));
    Ok(quick_xml::se::to_string(&merged)?.into_bytes())
}

/// Sums the counts and concatenates the lists in `bodies`. A rule must have one `id` on all shards.
pub fn merge_control_results(bodies: &[Bytes]) -> anyhow::Result<Vec<u8>> {
    let mut merged = Map::new();
    for body in bodies {
        for (name, value) in serde_json::from_slice::<Map<String, Value>>(body)? {
            let value = match (merged.remove(&name), value) {
                (None, value) => value,
                (Some(Value::Array(left)), Value::Array(right)) => [left, right].concat().into(),
                (Some(left), right) => match left.as_u64().zip(right.as_u64()) {
                    Some((left, right)) if name != "id" => (left + right).into(),
                    _ if left == right => right,
                    _ => bail!("the shards returned different values of {name}: {left}, {right}"),
                },
            };
            merged.insert(name, value);
        }
    }
    Ok(serde_json::to_vec(&merged)?)
}
