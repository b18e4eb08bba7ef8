//! The frame around every stored structure: magic, format version, payload and checksum.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Result};

/// The format version that this release writes.
pub const FORMAT_VERSION: u32 = 1;

/// Serializes `value` in the Postcard wire format.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types have sequences of known length")
}

/// Deserializes `bytes`, which come from the object `key`, from the Postcard wire format.
pub fn decode_value<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(Error::corrupt(key, "its payload has trailing bytes")),
        Err(error) => Err(Error::corrupt(key, error)),
    }
}

/// A structure that is stored in a frame of its own.
pub trait Envelope: Serialize + DeserializeOwned {
    /// Identifies the type.
    const MAGIC: &[u8; 8];

    /// Checks what the type's users rely on and the payload's syntax does not ensure.
    fn validate(&self) -> std::result::Result<(), &'static str> {
        Ok(())
    }

    /// Returns the framed bytes.
    fn encode(&self) -> Bytes {
        let mut frame =
            [Self::MAGIC, &FORMAT_VERSION.to_le_bytes()[..], &encode_value(self)].concat();
        frame.extend(xxh3_128(&frame).to_le_bytes());
        frame.into()
    }

    /// Verifies and parses `frame`, which comes from the object `key`.
    fn decode(key: &str, frame: &[u8]) -> Result<Self> {
        let truncated = || Error::corrupt(key, "it is truncated");
        let (content, checksum) = frame.split_last_chunk::<16>().ok_or_else(truncated)?;
        let content_after_magic = content
            .strip_prefix(Self::MAGIC)
            .ok_or_else(|| Error::corrupt(key, "it does not start with the pailfs magic number"))?;
        let (version, payload) = content_after_magic.split_first_chunk().ok_or_else(truncated)?;
        // The version comes first, because a later format may use another checksum.
        let found = u32::from_le_bytes(*version);
        if found != FORMAT_VERSION {
            return Err(Error::UnsupportedFormat { key: key.to_owned(), found });
        }
        if xxh3_128(content).to_le_bytes() != *checksum {
            return Err(Error::corrupt(key, "its checksum does not match"));
        }
        let value: Self = decode_value(key, payload)?;
        value.validate().map_err(|cause| Error::corrupt(key, cause))?;
        Ok(value)
    }
}
