//! The requests between peers: HTTP/1.1 GETs without a body.

use hex::FromHex;

const PROBE_PATH: &str = "/v1/probe";
const VALUE_PATH_PREFIX: &str = "/v1/chunks/";
const COMPRESSED_PATH_SUFFIX: &str = ".zst";
const PRELOAD_PATH_PREFIX: &str = "/v1/preload/";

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
}

impl Request {
    /// Returns the path of the request.
    pub fn format_path(&self) -> String {
        match self {
            Self::Probe => PROBE_PATH.to_owned(),
            Self::GetValue(hash) => format!("{VALUE_PATH_PREFIX}{}", hex::encode(hash)),
            Self::GetCompressedValue(hash) => {
                Self::GetValue(*hash).format_path() + COMPRESSED_PATH_SUFFIX
            }
            Self::Preload(version) => format!("{PRELOAD_PATH_PREFIX}{version:016x}"),
        }
    }

    /// Returns the request that has `path`, if there is one.
    pub fn parse_path(path: &str) -> Option<Self> {
        if path == PROBE_PATH {
            return Some(Self::Probe);
        }
        if let Some(version) = path.strip_prefix(PRELOAD_PATH_PREFIX) {
            return FromHex::from_hex(version).ok().map(u64::from_be_bytes).map(Self::Preload);
        }
        let name = path.strip_prefix(VALUE_PATH_PREFIX)?;
        match name.strip_suffix(COMPRESSED_PATH_SUFFIX) {
            Some(hash) => FromHex::from_hex(hash).ok().map(Self::GetCompressedValue),
            None => FromHex::from_hex(name).ok().map(Self::GetValue),
        }
    }
}
