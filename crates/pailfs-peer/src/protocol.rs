//! The requests between peers: HTTP/1.1 GETs without a body. The reply is 403 if the sender is a member
//! of another volume only.

use hex::FromHex;
use hyper::header::{HeaderName, HeaderValue};
use sha2::{Digest, Sha256};

const PROBE_PATH: &str = "/v1/probe";
/// A release without notices ignores the query, and answers a probe.
const NOTICE_PATH_PREFIX: &str = "/v1/probe?version=";
const VALUE_PATH_PREFIX: &str = "/v1/chunks/";
const COMPRESSED_PATH_SUFFIX: &str = ".zst";
const PRELOAD_PATH_PREFIX: &str = "/v1/preload/";

/// Has the [`VolumeTag`] of a request. Release 217cbbd serves one volume, and neither sends nor reads it.
pub(crate) const VOLUME_HEADER: HeaderName = HeaderName::from_static("pailfs-volume");

/// Names a volume among those of a daemon. It is no secret, and grants nothing.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct VolumeTag(pub HeaderValue);

impl VolumeTag {
    /// Returns the SHA-256 digest of the volume's `prefix` in its bucket.
    pub fn compute(prefix: &str) -> Self {
        Self(hex::encode(Sha256::digest(prefix)).try_into().expect("hex digits are a valid header"))
    }
}

/// The content hash that names a value.
pub type ValueHash = [u8; 16];

/// What one peer asks of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    /// The reply is 200 without a body.
    Probe,
    /// The reply is 200 with the value, or 404 if it is not cached. It never waits for the store.
    GetValue(ValueHash),
    /// Like `GetValue`, but the member can compress the value.
    GetCompressedValue(ValueHash),
    /// The reply is 200 without a body, once the member has downloaded its share of the values that
    /// are new in this version, or has failed to.
    Preload(u64),
    /// The sender has seen this version in the bucket. The reply is 200 without a body.
    Notice(u64),
}

impl Request {
    /// Returns the path of the request, with its query.
    pub fn format_path(&self) -> String {
        match self {
            Self::Probe => PROBE_PATH.to_owned(),
            Self::GetValue(hash) => format!("{VALUE_PATH_PREFIX}{}", hex::encode(hash)),
            Self::GetCompressedValue(hash) => {
                Self::GetValue(*hash).format_path() + COMPRESSED_PATH_SUFFIX
            }
            Self::Preload(version) => format!("{PRELOAD_PATH_PREFIX}{version:016x}"),
            Self::Notice(version) => format!("{NOTICE_PATH_PREFIX}{version:016x}"),
        }
    }

    /// Returns the request that has `path`, if there is one.
    pub fn parse_path(path: &str) -> Option<Self> {
        if path == PROBE_PATH {
            return Some(Self::Probe);
        }
        let parse_version = |text| FromHex::from_hex(text).ok().map(u64::from_be_bytes);
        if let Some(version) = path.strip_prefix(PRELOAD_PATH_PREFIX) {
            return parse_version(version).map(Self::Preload);
        }
        if let Some(version) = path.strip_prefix(NOTICE_PATH_PREFIX) {
            return parse_version(version).map(Self::Notice);
        }
        let name = path.strip_prefix(VALUE_PATH_PREFIX)?;
        match name.strip_suffix(COMPRESSED_PATH_SUFFIX) {
            Some(hash) => FromHex::from_hex(hash).ok().map(Self::GetCompressedValue),
            None => FromHex::from_hex(name).ok().map(Self::GetValue),
        }
    }
}
