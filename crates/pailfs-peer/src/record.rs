//! A member's record in the bucket: the JSON object at `peers/GROUP/FINGERPRINT`.
//!
//! Only that object grants membership. A copy at `peers/GROUP.RECORD/FINGERPRINT` has the record in its
//! key, so that a listing shows it.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_GROUP_NAME_BYTES: usize = 64;

/// The name of a set of daemons that share their caches.
#[derive(Debug, Clone)]
pub struct GroupName(String);

/// The error of parsing a [`GroupName`].
#[derive(Debug, thiserror::Error)]
#[error("expected 1 to {MAX_GROUP_NAME_BYTES} ASCII letters, digits, hyphens and underscores")]
pub struct InvalidGroupName;

impl FromStr for GroupName {
    type Err = InvalidGroupName;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = (1..=MAX_GROUP_NAME_BYTES).contains(&text.len())
            && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
        is_valid.then(|| Self(text.to_owned())).ok_or(InvalidGroupName)
    }
}

impl fmt::Display for GroupName {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        output.write_str(&self.0)
    }
}

impl GroupName {
    /// Returns what the keys of the group's records and their copies start with.
    pub(crate) fn format_prefix(&self) -> String {
        format!("peers/{self}")
    }
}

/// What a member publishes. It does not change, and a later release can add fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberRecord {
    /// Where the member listens. It also determines the member's share, so that a daemon that
    /// restarts at the same address finds its share on its disk.
    pub address: SocketAddr,
    /// Whether the member keeps a share. Otherwise it only reads from the others.
    pub is_owner: bool,
    /// Any member deletes the record once it has not been rewritten for this long.
    pub lifetime_seconds: u32,
}

impl MemberRecord {
    /// Returns the body of the object.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("every record has a JSON encoding")
    }

    /// Returns the part of a key that holds the record.
    pub fn format_name(&self) -> String {
        hex::encode(format!("{} {} {}", self.address, self.is_owner, self.lifetime_seconds))
    }

    /// Returns the record of a result of [`Self::format_name`].
    pub fn parse_name(name: &str) -> Option<Self> {
        let text = String::from_utf8(hex::decode(name).ok()?).ok()?;
        let mut fields = text.split(' ');
        Some(Self {
            address: fields.next()?.parse().ok()?,
            is_owner: fields.next()?.parse().ok()?,
            lifetime_seconds: fields.next()?.parse().ok()?,
        })
    }

    /// Returns `None` if `body` is not a record.
    pub fn decode(body: &[u8]) -> Option<Self> {
        serde_json::from_slice(body).ok()
    }
}
