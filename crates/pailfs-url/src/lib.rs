//! The one parser of volume URLs, for the commands, the daemon and the extension.
//!
//! Invariant: the text of a [`VolumeUrl`] parses to the same URL, so one process can pass it to another.

use std::ffi::{OsStr, OsString};
use std::fmt;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, percent_encode};

/// S3 allows 1,024 bytes in a key; the rest is reserved for the keys inside a volume.
const MAX_PREFIX_BYTES: usize = 768;

/// A last segment with one of these extensions names a database file, and not a volume.
const FILE_EXTENSIONS: [&str; 4] = ["duckdb", "ddb", "db", "wal"];

/// A parameter whose name contains one of these can hold a credential.
const CREDENTIAL_WORDS: [&str; 7] = ["key", "secret", "token", "signature", "pass", "cred", "auth"];

/// Each element has the marks that can open and close one quotation.
const QUOTATION_MARKS: [&str; 6] = ["\"", "'", "`", "“”„", "‘’‚", "«»"];

/// What a directory's name escapes if it is not its own segment. Without `=`, no option follows a `%3F`.
const ESCAPED_CHARACTERS: &AsciiSet = &CONTROLS.add(b'%').add(b'?').add(b'=');

const SCHEMES: [(&str, Scheme); 4] =
    [("s3", Scheme::S3), ("gs", Scheme::Gcs), ("az", Scheme::Azure), ("file", Scheme::File)];

/// Why a text is no volume URL, or no URL of a new volume. It never quotes credentials.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UrlError(String);

/// The kind of store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scheme {
    /// `s3://`.
    S3,
    /// `gs://`.
    Gcs,
    /// `az://`.
    Azure,
    /// `file://`.
    File,
}

/// `s3://bucket/prefix`, `gs://bucket/prefix`, `az://container/prefix` or `file:///directory`. A
/// prefix is literal text, as in the AWS CLI. Only a directory is percent-decoded.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VolumeUrl {
    /// The kind of store.
    pub scheme: Scheme,
    /// Empty for a directory.
    pub bucket: String,
    /// Empty, or ends with a slash.
    pub prefix: String,
}

/// Whether `character` has no width and no meaning in a name. Text that is pasted from a web page or a
/// document can contain it. The joiners U+200C and U+200D are part of some scripts' spelling.
fn is_invisible(character: char) -> bool {
    matches!(
        character,
        '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}'
            | '\u{2060}'..='\u{2069}' | '\u{feff}'
    )
}

/// Returns the last character of `name` if it separates or encloses a URL in a text: a comma, a
/// semicolon, or a quotation mark or bracket that `name` does not open.
fn find_trailing_delimiter(name: &str) -> Option<char> {
    let last = name.chars().next_back()?;
    let count_matches = |characters: &str| name.matches(|c| characters.contains(c)).count();
    let is_delimiter = match last {
        ',' | ';' => true,
        ')' => count_matches("(") < count_matches(")"),
        ']' => count_matches("[") < count_matches("]"),
        '>' => count_matches("<") < count_matches(">"),
        _ => QUOTATION_MARKS
            .iter()
            .any(|marks| marks.contains(last) && count_matches(marks) % 2 == 1),
    };
    is_delimiter.then_some(last)
}

fn is_valid_segment(segment: &str) -> bool {
    !matches!(segment, "" | "." | "..") && !segment.contains(|c: char| c.is_ascii_control())
}

/// Whether `prefix` has a parameter such as httpfs's `?s3_secret_access_key=`, a signed URL's `&sig=` or a
/// connection string's `;AccountKey=`. A URL is logged, and is an argument of the daemon.
fn has_credential(prefix: &str) -> bool {
    let mut parameters = prefix.split(['?', '&', ';', '#']).skip(1);
    parameters.any(|parameter| {
        let name = parameter.split_once('=').map_or("", |parts| parts.0).to_ascii_lowercase();
        let has_word = CREDENTIAL_WORDS.iter().any(|word| name.contains(word));
        name == "sig" || (has_word && !name.contains('/'))
    })
}

/// Whether `prefix` has `%3F` before `NAME=`, which can start the options in the path of an `ATTACH`.
fn has_escaped_query(prefix: &str) -> bool {
    let is_name =
        |name: &str| !name.is_empty() && name.chars().all(|c| c.is_ascii_lowercase() || c == '_');
    let mut queries = prefix.split("%3F").skip(1).chain(prefix.split("%3f").skip(1));
    queries.any(|query| query.split_once('=').is_some_and(|(name, _)| is_name(name)))
}

/// Returns the segment of a `file://` URL that selects the directory `name` in every interface.
fn encode_directory_name(name: &[u8]) -> String {
    let is_literal = |text: &&str| {
        percent_decode_str(text).eq(text.bytes())
            && !text.contains(|c: char| c == '?' || c.is_ascii_control())
            && !has_credential(text)
    };
    let literal = str::from_utf8(name).ok().filter(is_literal);
    literal.map_or_else(|| percent_encode(name, ESCAPED_CHARACTERS).to_string(), str::to_owned)
}

/// Whether Azure stores `key` under another name: it removes a segment's final periods, and reads a
/// backslash as a slash.
pub fn is_renamed_by_azure(key: &str) -> bool {
    key.contains('\\') || key.split('/').any(|segment| segment.ends_with('.'))
}

impl VolumeUrl {
    /// Whether the store keeps the object `key` of this volume under another name.
    pub fn is_key_renamed(&self, key: &str) -> bool {
        self.scheme == Scheme::Azure && is_renamed_by_azure(key)
    }

    /// Returns the prefixes that contain this one, the longest first.
    pub fn list_ancestors(&self) -> impl Iterator<Item = Self> {
        std::iter::successors(self.get_parent(), Self::get_parent)
    }

    /// Returns the prefix as an absolute path, which is the directory of a `file://` URL.
    pub fn decode_directory(&self) -> PathBuf {
        Path::new("/").join(OsString::from_vec(percent_decode_str(&self.prefix).collect()))
    }

    /// Returns the URL of `prefix`, which a listing of this URL has returned.
    pub fn join_prefix(&self, prefix: &str) -> Self {
        match self.scheme {
            Scheme::File => (prefix.split_terminator('/'))
                .fold(self.clone(), |url, name| url.join_directory(name.as_ref())),
            _ => Self { prefix: format!("{}{prefix}", self.prefix), ..self.clone() },
        }
    }

    /// Returns the URL of the subdirectory `name` of this `file://` URL.
    pub fn join_directory(&self, name: &OsStr) -> Self {
        let segment = encode_directory_name(name.as_encoded_bytes());
        Self { prefix: format!("{}{segment}/", self.prefix), ..self.clone() }
    }

    fn get_parent(&self) -> Option<Self> {
        let length = self.prefix.strip_suffix('/')?.rfind('/').map_or(0, |index| index + 1);
        Some(Self { prefix: self.prefix[..length].to_owned(), ..self.clone() })
    }

    /// Returns an error text if the prefix has a character that was probably copied with the URL: a
    /// trailing delimiter, or an invisible one.
    pub fn describe_pasted_character(&self) -> Option<String> {
        if let Some(delimiter) = find_trailing_delimiter(self.prefix.trim_end_matches('/')) {
            return Some(format!(
                "its URL ends with the character {delimiter} (U+{:04X}); remove it",
                u32::from(delimiter)
            ));
        }
        let code_point = u32::from(self.prefix.chars().find(|c| is_invisible(*c))?);
        Some(format!("its URL contains the invisible character U+{code_point:04X}; remove it"))
    }

    /// Fails if the prefix looks like a query or a file name, or has a pasted character.
    /// Parsing accepts those, because a volume with such a name may exist.
    pub fn check_new_volume(&self) -> Result<(), UrlError> {
        let extension = self.prefix.trim_end_matches('/').rsplit_once('.').map(|parts| parts.1);
        // A query can hold credentials, so it is not quoted.
        let cause = if self.prefix.contains(['?', '#']) {
            "its URL contains '?' or '#', but a volume URL has no query or fragment; set options \
             with variables such as AWS_REGION and AWS_ENDPOINT_URL"
                .to_owned()
        } else if self.scheme != Scheme::File && has_escaped_query(&self.prefix) {
            // Only a directory has another spelling.
            "its URL contains '%3F' before NAME=, which an ATTACH reads as the start of its options"
                .to_owned()
        } else if let Some(cause) = self.describe_pasted_character() {
            cause
        } else if self.scheme == Scheme::File
            && let Some(byte) = percent_decode_str(&self.prefix).find(u8::is_ascii_control)
        {
            format!("its directory contains the control character %{byte:02X}; remove it")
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
        Err(UrlError(format!("cannot create a volume: {cause}")))
    }
}

impl FromStr for VolumeUrl {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let invalid = |cause: &str| {
            UrlError(format!(
                "invalid volume URL: {cause}; expected s3://bucket/prefix, gs://bucket/prefix, \
                 az://container/prefix or file:///directory"
            ))
        };
        let text = text.trim_start_matches(|c: char| c.is_whitespace() || is_invisible(c));
        if text.starts_with(['"', '\'', '`', '“', '‘', '„']) {
            return Err(invalid("it starts with a quotation mark"));
        }
        let (scheme, location) = text.trim_end().split_once("://").unwrap_or_default();
        if scheme.to_ascii_lowercase().starts_with("pailfs:") {
            return Err(invalid("'pailfs:' precedes a URL only in a DuckDB path, and only once"));
        }
        let scheme = SCHEMES.iter().find(|(name, _)| name.eq_ignore_ascii_case(scheme));
        let &(_, scheme) = scheme.ok_or_else(|| invalid("the scheme is not supported"))?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_bucket_character = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if scheme == Scheme::File {
            if !bucket.is_empty() || prefix.is_empty() {
                return Err(invalid("the directory is not an absolute path below /"));
            }
        } else if bucket.is_empty() || !bucket.chars().all(is_bucket_character) {
            return Err(invalid(
                "a bucket name consists of letters, digits, '-', '.' and '_', with no credentials \
                 or port",
            ));
        }
        let prefix = prefix.trim_end_matches('/');
        if !prefix.is_empty() && !prefix.split('/').all(is_valid_segment) {
            return Err(invalid(
                "the prefix has a control character, or an empty, '.' or '..' segment",
            ));
        }
        if has_credential(prefix) {
            return Err(invalid(
                "it has a parameter for a credential; set that with a variable such as \
                 AWS_SECRET_ACCESS_KEY, a profile or a DuckDB secret",
            ));
        }
        if scheme == Scheme::Azure && is_renamed_by_azure(prefix) {
            return Err(invalid(
                "Azure removes a segment's final '.', and reads a backslash as '/', so the prefix \
                 would select another volume",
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
        // Parsing removes trailing whitespace, unless a slash follows it.
        let prefix = self.prefix.strip_suffix('/').filter(|name| *name == name.trim_end());
        write!(formatter, "{scheme}://{}/{}", self.bucket, prefix.unwrap_or(&self.prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn normalizes_equivalent_spellings() {
        for text in ["s3://b/día 1/x", "s3://b/día 1/x/", "\u{feff} S3://b/día 1/x//\n"] {
            assert_eq!(text.parse::<VolumeUrl>().unwrap().to_string(), "s3://b/día 1/x");
        }
        assert_eq!("s3://b".parse::<VolumeUrl>().unwrap().prefix, "");
        for (text, expected) in
            [("AZ://c/v/", "az://c/v"), ("Gs://b/v/", "gs://b/v"), ("file:///d/v/", "file:///d/v")]
        {
            assert_eq!(text.parse::<VolumeUrl>().unwrap().to_string(), expected);
        }
    }

    #[test]
    fn the_text_of_a_url_and_of_its_ancestors_parses_to_the_same_url() {
        for text in ["s3://b", "s3://b/v /", "s3://b/ /", "az://c/ v\u{a0}/ //", "file:///d /v%20"]
        {
            let url: VolumeUrl = text.parse().unwrap();
            let is_root_directory =
                |url: &VolumeUrl| url.bucket.is_empty() && url.prefix.is_empty();
            for url in url.list_ancestors().chain([url.clone()]).filter(|u| !is_root_directory(u)) {
                assert_eq!(url.to_string().parse::<VolumeUrl>().unwrap(), url);
            }
        }
    }

    #[test]
    fn a_new_volume_has_no_query_and_no_file_extension() {
        let check = |text: &str| text.parse::<VolumeUrl>().unwrap().check_new_volume();
        for text in [
            "s3://b/x.duckdb",
            "s3://b/v/x.DB/",
            "s3://b/v?region=x",
            "s3://b/v#x/y",
            "s3://b/v%3Fwriter=true",
            "s3://b/why%3F/v%3fat_version=1",
            "s3://b/v\u{200b}",
        ] {
            assert!(check(text).is_err(), "{text}");
        }
        for text in [
            "s3://b.db",
            "s3://b/duckdb",
            "s3://b/sales.db/v",
            "s3://b/v1.2",
            "s3://b/why%3F/year=1",
        ] {
            assert!(check(text).is_ok(), "{text}");
        }
    }

    #[test]
    fn a_new_volume_ends_with_no_delimiter_of_a_surrounding_text() {
        let check =
            |name| format!("s3://b/{name}").parse::<VolumeUrl>().unwrap().check_new_volume();
        for name in
            ["v\"", "v'", "v`", "v”", "v’", "v,", "v;", "v\",\n", "v/\"", "v,/", "v')", "v>"]
        {
            assert!(check(name).unwrap_err().0.contains("ends with the character"), "{name}");
        }
        for name in ["a,b", "o'neil", "acme (eu)", "v[1]", "the \"best\"", "„v“", "v,/w"] {
            assert!(check(name).is_ok(), "{name}");
        }
    }

    #[test]
    fn rejects_a_credential_without_quoting_it() {
        for parameters in [
            "?s3_access_key_id=a&s3_secret_access_key=VALUE",
            "?region=x&X-Amz-Signature=VALUE/x",
            "?sv=2019&sig=VALUE",
            ";AccountKey=VALUE==",
            "#token=VALUE",
        ] {
            let error = format!("s3://b/v{parameters}").parse::<VolumeUrl>().unwrap_err().0;
            assert!(error.contains("credential") && !error.contains("VALUE"), "{error}");
        }
        for text in [
            "s3://b/key=1/token=2",
            "s3://b/v?region=x",
            "s3://b/r&d keys/year=2026",
            "s3://b/r&design=1",
        ] {
            assert!(text.parse::<VolumeUrl>().is_ok(), "{text}");
        }
    }

    #[test]
    fn rejects_the_names_that_azure_merges() {
        for prefix in ["tenants/acme-inc.", "tenants/acme.../", "tenants./acme", "tenants\\acme"] {
            assert!(format!("az://c/{prefix}").parse::<VolumeUrl>().is_err(), "{prefix}");
            assert!(format!("s3://b/{prefix}").parse::<VolumeUrl>().is_ok(), "{prefix}");
        }
        assert!("az://c/.tenants/acme.inc".parse::<VolumeUrl>().is_ok());
    }

    #[test]
    fn rejects_malformed_urls() {
        for text in ["", "b/x", "ftp://b/x", "s3://", "s3:///x", "s3://k:s@b/x", "s3://b//x"] {
            assert!(text.parse::<VolumeUrl>().is_err(), "{text}");
        }
        for text in ["s3://b/a/../x", "file://d/v", "file:///", "file:///d/../v", "az:///v"] {
            assert!(text.parse::<VolumeUrl>().is_err(), "{text}");
        }
    }
}
