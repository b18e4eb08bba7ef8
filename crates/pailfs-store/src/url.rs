//! Volume URLs.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;

use crate::StoreError;

/// S3 allows 1,024 bytes in a key; the rest is reserved for the keys inside a volume.
const MAX_PREFIX_BYTES: usize = 768;

/// A last segment with one of these extensions names a database file, and not a volume.
const FILE_EXTENSIONS: [&str; 4] = ["duckdb", "ddb", "db", "wal"];

/// `s3://bucket/prefix`. The prefix is literal text, as in the AWS CLI: no percent-decoding.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VolumeUrl {
    pub(crate) bucket: String,
    /// Empty, or ends with a slash.
    pub(crate) prefix: String,
}

impl VolumeUrl {
    /// Returns this URL without its last segment, or `None` for the root of the bucket.
    pub(crate) fn get_parent(&self) -> Option<Self> {
        let length = self.prefix.strip_suffix('/')?.rfind('/').map_or(0, |index| index + 1);
        Some(Self { bucket: self.bucket.clone(), prefix: self.prefix[..length].to_owned() })
    }

    /// Fails if the prefix looks like a query or a file name. Parsing accepts both, because a
    /// volume with such a name may exist.
    pub(crate) fn check_new_volume(&self) -> Result<(), StoreError> {
        let extension = self.prefix.trim_end_matches('/').rsplit_once('.').map(|parts| parts.1);
        // A query can hold credentials, so it is not quoted.
        let cause = if self.prefix.contains(['?', '#']) {
            "its URL contains '?' or '#', but a volume URL has no query or fragment; set options \
             with variables such as AWS_REGION and AWS_ENDPOINT_URL"
                .to_owned()
        } else if let Some(extension) = extension
            && FILE_EXTENSIONS.iter().any(|known| known.eq_ignore_ascii_case(extension))
        {
            let url = self.to_string();
            let suggestion = &url[..url.len() - extension.len() - 1];
            format!(
                "{url} looks like a database file, but a URL names the prefix that holds the \
                 files; use a URL such as {suggestion}"
            )
        } else {
            return Ok(());
        };
        Err(StoreError::InvalidConfiguration(format!("cannot create a volume: {cause}")))
    }
}

impl FromStr for VolumeUrl {
    type Err = StoreError;

    fn from_str(text: &str) -> Result<Self, StoreError> {
        let invalid = |cause: &str| {
            StoreError::InvalidConfiguration(format!(
                "invalid volume URL: {cause}; expected s3://bucket/prefix"
            ))
        };
        let location = match text.trim().split_once("://") {
            Some((scheme, location)) if scheme.eq_ignore_ascii_case("s3") => location,
            _ if text.trim().starts_with(['"', '\'']) => {
                return Err(invalid("it starts with a quotation mark"));
            }
            _ => return Err(invalid("the scheme is not s3://")),
        };
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_bucket_character = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if bucket.is_empty() || !bucket.chars().all(is_bucket_character) {
            return Err(invalid("a bucket name consists of letters, digits, '-', '.' and '_'"));
        }
        let prefix = prefix.trim_end_matches('/');
        if prefix.starts_with('/') || Path::parse(prefix).is_err() {
            return Err(invalid(
                "the prefix has a control character, or an empty, '.' or '..' segment",
            ));
        }
        if prefix.len() > MAX_PREFIX_BYTES {
            return Err(invalid(&format!("the prefix is longer than {MAX_PREFIX_BYTES} bytes")));
        }
        let prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Self { bucket: bucket.to_owned(), prefix })
    }
}

impl fmt::Display for VolumeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "s3://{}/{}", self.bucket, self.prefix.trim_end_matches('/'))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_equivalent_spellings() {
        for text in ["s3://b/día 1/x", "s3://b/día 1/x/", " S3://b/día 1/x//\n"] {
            assert_eq!(text.parse::<VolumeUrl>().unwrap().to_string(), "s3://b/día 1/x");
        }
        assert_eq!("s3://b".parse::<VolumeUrl>().unwrap().prefix, "");
    }

    #[test]
    fn a_new_volume_has_no_query_and_no_file_extension() {
        let check = |text: &str| text.parse::<VolumeUrl>().unwrap().check_new_volume();
        for text in ["s3://b/x.duckdb", "s3://b/v/x.DB/", "s3://b/v?region=x", "s3://b/v#x/y"] {
            assert!(check(text).is_err(), "{text}");
        }
        for text in ["s3://b.db", "s3://b/duckdb", "s3://b/sales.db/v", "s3://b/v1.2"] {
            assert!(check(text).is_ok(), "{text}");
        }
    }

    #[test]
    fn rejects_malformed_urls() {
        for text in ["", "b/x", "gs://b/x", "s3://", "s3:///x", "s3://k:s@b/x", "s3://b//x"] {
            assert!(text.parse::<VolumeUrl>().is_err(), "{text}");
        }
        assert!("s3://b/a/../x".parse::<VolumeUrl>().is_err());
    }
}
