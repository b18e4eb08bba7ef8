//! ListObjectsV2.

use std::ops::Bound;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{CommonPrefix, ETag, EncodingType, ListObjectsV2Input, ListObjectsV2Output, Object};
use s3s::{S3Result, s3_error};

use super::Store;
use super::disk::ObjectMetadata;

pub(super) const MAX_PAGE_SIZE: i32 = 1000;
const URL_ENCODED: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

pub(super) fn encode_key(key: &str, encoding: Option<&EncodingType>) -> String {
    encoding.map_or_else(|| key.to_owned(), |_| utf8_percent_encode(key, URL_ENCODED).to_string())
}

pub(super) fn describe_object(encoded_key: String, object: &ObjectMetadata) -> Object {
    Object {
        key: Some(encoded_key),
        size: Some(object.size as i64),
        e_tag: Some(ETag::Strong(object.etag.clone())),
        last_modified: Some(object.last_modified.into()),
        ..Default::default()
    }
}

/// Returns one page. The continuation token is the hex encoding of the last key consumed.
pub fn list_objects(store: &Store, input: ListObjectsV2Input) -> S3Result<ListObjectsV2Output> {
    let prefix = input.prefix.unwrap_or_default();
    let delimiter = input.delimiter.filter(|delimiter| !delimiter.is_empty());
    let max_keys = input.max_keys.unwrap_or(MAX_PAGE_SIZE).clamp(0, MAX_PAGE_SIZE);
    let mut last_key = match &input.continuation_token {
        Some(token) => decode_token(token)?,
        None => input.start_after.clone().unwrap_or_default(),
    };
    let encode_text = |text: &str| encode_key(text, input.encoding_type.as_ref());

    let index = store.get_index(&input.bucket)?;
    let index = index.read();
    let (mut contents, mut common_prefixes, mut key_count) = (Vec::new(), Vec::new(), 0);
    let is_truncated = loop {
        let start =
            if last_key < prefix { Bound::Included(&prefix) } else { Bound::Excluded(&last_key) };
        let next = index.range::<String, _>((start, Bound::Unbounded)).next();
        let Some((key, object)) = next.filter(|(key, _)| key.starts_with(&prefix)) else {
            break false;
        };
        if key_count == max_keys {
            break max_keys > 0;
        }
        key_count += 1;
        if let Some(delimiter) = &delimiter
            && let Some(offset) = key[prefix.len()..].find(delimiter)
        {
            let common_prefix = &key[..prefix.len() + offset + delimiter.len()];
            common_prefixes.push(CommonPrefix { prefix: Some(encode_text(common_prefix)) });
            let group = index.range::<String, _>(key..).map(|(key, _)| key);
            last_key.clone_from(
                group.take_while(|key| key.starts_with(common_prefix)).last().unwrap_or(key),
            );
        } else {
            contents.push(describe_object(encode_text(key), object));
            last_key.clone_from(key);
        }
    };
    Ok(ListObjectsV2Output {
        name: Some(input.bucket),
        prefix: Some(encode_text(&prefix)),
        delimiter: delimiter.as_deref().map(encode_text),
        start_after: input.start_after.as_deref().map(encode_text),
        max_keys: Some(max_keys),
        key_count: Some(key_count),
        is_truncated: Some(is_truncated),
        continuation_token: input.continuation_token,
        next_continuation_token: is_truncated.then(|| hex::encode(last_key)),
        contents: Some(contents),
        common_prefixes: Some(common_prefixes),
        encoding_type: input.encoding_type,
        ..Default::default()
    })
}

pub(super) fn decode_token(token: &str) -> S3Result<String> {
    let key = hex::decode(token).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    key.ok_or_else(|| s3_error!(InvalidArgument, "The continuation token provided is incorrect"))
}
