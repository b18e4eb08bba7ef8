//! The [`ETag`] of an object in Google Cloud Storage: `GENERATION:ENTITY_TAG`.
//!
//! The XML API takes only a generation as the condition of a PUT, and only an entity tag as the
//! condition for a 304.
//!
//! Invariants:
//!
//! - The replies to a PUT, a GET and a listing give one revision the same [`ETag`].
//! - No [`ETag`] yields the generation 0, which is the condition that the key does not exist.
//! - An entity tag can be the MD5 of the body. A 304 therefore shows that the body is unchanged, and
//!   not that the generation is. Only a PUT or an unconditional GET shows that.

use std::num::NonZeroU64;

use object_store::UpdateVersion;

use crate::ETag;

/// The largest value that the API accepts. The generations of real objects have 16 digits.
const UNUSED_GENERATION: i64 = i64::MAX;

/// Returns `None` unless `generation` is a positive number.
pub(crate) fn build_etag(entity_tag: &str, generation: Option<&str>) -> Option<ETag> {
    let generation: NonZeroU64 = generation?.parse().ok()?;
    Some(ETag(format!("{generation}:{}", entity_tag.trim_matches('"'))))
}

/// An `etag` that the store has not issued yields conditions that no object meets.
pub(super) fn split_etag(ETag(etag): &ETag) -> UpdateVersion {
    let parts = etag.split_once(':').filter(|parts| parts.0.parse::<NonZeroU64>().is_ok());
    let (generation, entity_tag) = match parts {
        Some((generation, entity_tag)) => (generation.to_owned(), entity_tag),
        None => (UNUSED_GENERATION.to_string(), "absent"),
    };
    UpdateVersion { e_tag: Some(format!("\"{entity_tag}\"")), version: Some(generation) }
}
