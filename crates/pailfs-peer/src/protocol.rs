//! The requests between peers: HTTP/1.1 GETs without a body.

const PROBE_PATH: &str = "/v1/probe";
const VALUE_PATH_PREFIX: &str = "/v1/chunks/";

/// The content hash that names a value.
pub type ValueHash = [u8; 16];

/// What one peer asks of another.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    /// The reply is 200 without a body.
    Probe,
    /// The reply is 200 with the value, or 404 if it is not cached. It never waits for the store.
    GetValue(ValueHash),
}

impl Request {
    /// Returns the path of the request.
    pub fn format_path(&self) -> String {
        match self {
            Self::Probe => PROBE_PATH.to_owned(),
            Self::GetValue(hash) => format!("{VALUE_PATH_PREFIX}{}", hex::encode(hash)),
        }
    }

    /// Returns the request that has `path`, if there is one.
    pub fn parse_path(path: &str) -> Option<Self> {
        if path == PROBE_PATH {
            return Some(Self::Probe);
        }
        hex::FromHex::from_hex(path.strip_prefix(VALUE_PATH_PREFIX)?).ok().map(Self::GetValue)
    }
}
