//! Volume URLs.

use std::fmt;
use std::str::FromStr;

use object_store::path::Path;

use crate::StoreError;

/// S3 allows 1,024 bytes in a key; the rest is reserved for the keys inside a volume.
const MAX_PREFIX_BYTES: usize = 768;

/// A last segment with one of these extensions names a database file, and not a volume.
const FILE_EXTENSIONS: [&str; 4] = ["duckdb", "ddb", "db", "wal"];

const SCHEMES: [(&str, Scheme); 3] =
    [("s3", Scheme::S3), ("az", Scheme::Azure), ("file", Scheme::File)];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scheme {
    S3,
    Azure,
    File,
}

/// `s3://bucket/prefix`, `az://container/prefix` or `file:///directory`. A prefix is literal text,
/// as in the AWS CLI. Only a directory is percent-decoded, by its backend.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VolumeUrl {
    pub(crate) scheme: Scheme,
    /// Empty for a directory.
    pub(crate) bucket: String,
    /// Empty, or ends with a slash.
    pub(crate) prefix: String,
}

/// Fails if `key` has a control character, or an empty, `.` or `..` segment.
pub(crate) fn parse_key(key: &str) -> Result<Path, StoreError> {
    Path::parse(key).map_err(|error| StoreError::InvalidConfiguration(error.to_string()))
}

impl VolumeUrl {
    /// Returns the prefixes that contain this one, the longest first.
    pub(crate) fn list_ancestors(&self) -> impl Iterator<Item = Self> {
        std::iter::successors(self.get_parent(), Self::get_parent)
    }

    fn get_parent(&self) -> Option<Self> {
        let length = self.prefix.strip_suffix('/')?.rfind('/').map_or(0, |index| index + 1);
        Some(Self { prefix: self.prefix[..length].to_owned(), ..self.clone() })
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
                "invalid volume URL: {cause}; expected s3://bucket/prefix, az://container/prefix \
                 or file:///directory"
            ))
        };
        if text.trim().starts_with(['"', '\'']) {
            return Err(invalid("it starts with a quotation mark"));
        }
        let (scheme, location) = text.trim().split_once("://").unwrap_or_default();
        let scheme = SCHEMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(scheme));
        let &(_, scheme) = scheme.ok_or_else(|| invalid("the scheme is not supported"))?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_bucket_character = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if scheme == Scheme::File {
            if !bucket.is_empty() || prefix.is_empty() {
                return Err(invalid("the directory is not an absolute path below /"));
            }
        } else if bucket.is_empty() || !bucket.chars().all(is_bucket_character) {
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
        Ok(Self { scheme, bucket: bucket.to_owned(), prefix })
    }
}

impl fmt::Display for VolumeUrl {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = SCHEMES.iter().find(|(_, scheme)| *scheme == self.scheme).ok_or(fmt::Error)?.0;
        write!(formatter, "{scheme}://{}/{}", self.bucket, self.prefix.trim_end_matches('/'))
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
        for (text, expected) in [("AZ://c/v/", "az://c/v"), ("file:///d/v/", "file:///d/v")] {
            assert_eq!(text.parse::<VolumeUrl>().unwrap().to_string(), expected);
        }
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
        for text in ["s3://b/a/../x", "file://d/v", "file:///", "file:///d/../v", "az:///v"] {
            assert!(text.parse::<VolumeUrl>().is_err(), "{text}");
        }
    }
}
