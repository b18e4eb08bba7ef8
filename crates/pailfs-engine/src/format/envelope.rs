//! The frame around every stored structure: magic, format version, payload and checksum.

use std::fmt;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Result};

/// No release will write a higher format version, so a higher one is damage.
const MAX_FUTURE_FORMAT: u32 = 255;

/// The format of a volume, and the encoding of a frame's payload.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Format {
    /// Positional fields, in the Postcard wire format.
    V1 = 1,
    /// Tagged fields, in the Protocol Buffers wire format. A decoder skips unknown tags.
    V2 = 2,
    /// The frames of format 2, in a volume that only a collector and a writer of this format may
    /// change. A reader of format 2 can read it, unless it requires another feature.
    #[default]
    V3 = 3,
}

impl Format {
    /// Returns the format that a frame's header names. No frame has version 3.
    pub fn get_frame_format(self) -> Self {
        self.min(Self::V2)
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u32).fmt(formatter)
    }
}

/// Serializes `value` in the Postcard wire format.
pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("stored types have sequences of known length")
}

/// Deserializes `bytes`, which come from the object `key`, from the Postcard wire format.
pub fn decode_value<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => {
            Err(Error::corrupt(key, format!("its payload has {} trailing bytes", rest.len())))
        }
        Err(error) => Err(Error::corrupt(key, error)),
    }
}

/// Deserializes `bytes`, which come from the object `key`, from tagged fields.
pub fn decode_fields<T: prost::Message + Default>(key: &str, bytes: &[u8]) -> Result<T> {
    T::decode(bytes).map_err(|error| Error::corrupt(key, error))
}

/// A structure that is stored in a frame of its own.
pub trait Envelope: Sized {
    /// Identifies the type.
    const MAGIC: &[u8; 8];

    /// Returns the payload and its format.
    fn encode_payload(&self) -> (Format, Vec<u8>);

    /// Parses `payload`, and checks what the type's users rely on.
    fn decode_payload(key: &str, format: Format, payload: &[u8]) -> Result<Self>;

    /// Returns the framed bytes.
    fn encode(&self) -> Bytes {
        let (format, payload) = self.encode_payload();
        build_frame(Self::MAGIC, format.get_frame_format(), &payload).into()
    }

    /// Verifies and parses `frame`, which comes from the object `key`.
    fn decode(key: &str, frame: &[u8]) -> Result<Self> {
        let truncated = || Error::corrupt(key, format!("it is truncated to {} bytes", frame.len()));
        let (content, checksum) = frame.split_last_chunk::<16>().ok_or_else(truncated)?;
        let content_after_magic = content
            .strip_prefix(Self::MAGIC)
            .ok_or_else(|| Error::corrupt(key, "it does not start with the pailfs magic number"))?;
        let (version, payload) = content_after_magic.split_first_chunk().ok_or_else(truncated)?;
        // The version comes first, because a later format may use another checksum.
        let format = match u32::from_le_bytes(*version) {
            1 => Format::V1,
            2 => Format::V2,
            found => return Err(report_unknown_format(key, found, Self::MAGIC, payload, checksum)),
        };
        if xxh3_128(content).to_le_bytes() != *checksum {
            return Err(Error::corrupt(key, "its checksum does not match"));
        }
        Self::decode_payload(key, format, payload)
    }
}

fn build_frame(magic: &[u8], format: Format, payload: &[u8]) -> Vec<u8> {
    let mut frame = [magic, &(format as u32).to_le_bytes()[..], payload].concat();
    frame.extend(xxh3_128(&frame).to_le_bytes());
    frame
}

/// Returns the error for the format version `found`, which is damage if `checksum` is that of the
/// same frame with a known version.
fn report_unknown_format(
    key: &str,
    found: u32,
    magic: &[u8],
    payload: &[u8],
    checksum: &[u8],
) -> Error {
    let has_checksum = |format: &Format| build_frame(magic, *format, payload).ends_with(checksum);
    match [Format::V1, Format::V2].into_iter().find(has_checksum) {
        Some(format) => Error::corrupt(
            key,
            format!("it has format version {found}, and the checksum of version {format}"),
        ),
        None if (1..=MAX_FUTURE_FORMAT).contains(&found) => {
            Error::UnsupportedFormat { key: key.to_owned(), found }
        }
        None => {
            Error::corrupt(key, format!("it has format version {found}, which no release writes"))
        }
    }
}

/// Fails unless `found`, the format of the object `key`, is `expected`.
pub(super) fn check_format(key: &str, found: Format, expected: Format) -> Result<()> {
    if found == expected {
        return Ok(());
    }
    Err(Error::UnsupportedFormat { key: key.to_owned(), found: found as u32 })
}

/// A structure that exists only with tagged fields.
pub trait TaggedRecord: prost::Message + Default {
    /// The value of [`Envelope::MAGIC`].
    const RECORD_MAGIC: &[u8; 8];
}

impl<T: TaggedRecord> Envelope for T {
    const MAGIC: &[u8; 8] = T::RECORD_MAGIC;

    fn encode_payload(&self) -> (Format, Vec<u8>) {
        (Format::V2, self.encode_to_vec())
    }

    fn decode_payload(key: &str, format: Format, payload: &[u8]) -> Result<Self> {
        check_format(key, format, Format::V2)?;
        decode_fields(key, payload)
    }
}

/// Implements [`Envelope`] for a type that has positional fields in volumes of every format.
macro_rules! impl_positional_envelope {
    ($name:ty, $magic:literal) => {
        impl super::Envelope for $name {
            const MAGIC: &[u8; 8] = $magic;

            fn encode_payload(&self) -> (super::Format, Vec<u8>) {
                (super::Format::V1, super::encode_value(self))
            }

            fn decode_payload(
                key: &str,
                format: super::Format,
                payload: &[u8],
            ) -> crate::Result<Self> {
                super::envelope::check_format(key, format, super::Format::V1)?;
                super::decode_value(key, payload)
            }
        }
    };
}
pub(super) use impl_positional_envelope;

/// Returns the tagged form of `duration`, which saturates at 584 years.
pub(super) fn count_nanoseconds(duration: std::time::Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}
