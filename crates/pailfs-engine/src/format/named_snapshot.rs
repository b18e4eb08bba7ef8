//! The object under a snapshot's name.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Envelope, Format, Manifest, decode_fields, decode_value, encode_value};
use crate::Result;
use NamedSnapshotState::{Confirmed, Deleted, Pending};

/// The current use of a snapshot name.
#[derive(Debug)]
pub struct NamedSnapshotRecord {
    /// The format in which the record is encoded, which is at least that of its manifest.
    pub format: Format,
    /// Makes each body, and so each ETag, distinct.
    pub nonce: [u8; 8],
    /// What the name stands for.
    pub state: NamedSnapshotState,
}

/// The life cycle of a named snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub enum NamedSnapshotState {
    /// Protects the manifest's objects, but some may have been deleted before it was stored.
    Pending(Manifest),
    /// Protects the manifest's objects, all of which exist.
    Confirmed(Manifest),
    /// The name is free.
    Deleted,
}

#[derive(prost::Message)]
struct NamedSnapshotFields {
    #[prost(fixed64, required, tag = "1")]
    nonce: u64,
    /// A framed manifest of any format. A tombstone has none.
    #[prost(bytes = "bytes", optional, tag = "2")]
    manifest: Option<Bytes>,
    #[prost(bool, tag = "3")]
    is_confirmed: bool,
}

impl Envelope for NamedSnapshotRecord {
    const MAGIC: &[u8; 8] = b"pailfsSN";

    fn encode_payload(&self) -> (Format, Vec<u8>) {
        let payload = match self.format {
            Format::V1 => encode_value(&(self.nonce, &self.state)),
            Format::V2 | Format::V3 => prost::Message::encode_to_vec(&NamedSnapshotFields {
                nonce: u64::from_le_bytes(self.nonce),
                manifest: match &self.state {
                    Pending(manifest) | Confirmed(manifest) => Some(manifest.encode()),
                    Deleted => None,
                },
                is_confirmed: matches!(self.state, Confirmed(_)),
            }),
        };
        (self.format, payload)
    }

    fn decode_payload(key: &str, format: Format, payload: &[u8]) -> Result<Self> {
        if format == Format::V1 {
            let (nonce, mut state) = decode_value(key, payload)?;
            if let Pending(manifest) | Confirmed(manifest) = &mut state {
                manifest.complete_format_1();
                manifest.check_consistency(key)?;
            }
            return Ok(Self { format, nonce, state });
        }
        let fields: NamedSnapshotFields = decode_fields(key, payload)?;
        let state = match fields.manifest {
            Some(frame) if fields.is_confirmed => Confirmed(Manifest::decode(key, &frame)?),
            Some(frame) => Pending(Manifest::decode(key, &frame)?),
            None => Deleted,
        };
        Ok(Self { format, nonce: fields.nonce.to_le_bytes(), state })
    }
}
