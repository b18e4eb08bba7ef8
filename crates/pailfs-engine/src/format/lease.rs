//! The content of a lease.

use std::time::Duration;

use super::envelope::count_nanoseconds;
use super::{Envelope, Format, VolumeId, decode_fields, decode_value, encode_value};
use crate::{Epoch, Result, Version};

/// Format 1 has no field for a flag, so it appends these to `host`, in this order. An older
/// collector that ignores the second one protects every later version too.
const FORMAT_3_SUFFIX: &str = " (writes format 3)";
const FORMAT_2_SUFFIX: &str = " (reads format 2)";
const SINGLE_VERSION_SUFFIX: &str = " (named snapshot)";

/// States that the holder may be using `version` and every later one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LeaseRecord {
    /// The format in which the record is encoded.
    pub format: Format,
    /// The oldest version in use.
    pub version: Version,
    /// The holder's lease duration, so that collectors need not share its settings.
    pub duration: Duration,
    /// Set for a writer, whose lease ends with its epoch.
    pub writer_epoch: Option<Epoch>,
    /// The holder's host and process, for operators.
    pub host: String,
    /// Whether the holder uses only `version`, and no later one.
    pub is_single_version: bool,
    /// The newest format that the holder implements. In format 1, only a writer tells 3 from 2.
    pub supported_format: Format,
    /// The holder's volume. Format 1, and the first release of format 2, do not store it.
    pub volume_id: Option<VolumeId>,
}

#[derive(prost::Message)]
struct LeaseFields {
    #[prost(uint64, tag = "1")]
    version: u64,
    #[prost(uint64, tag = "2")]
    duration_nanoseconds: u64,
    #[prost(uint64, optional, tag = "3")]
    writer_epoch: Option<u64>,
    #[prost(string, tag = "4")]
    host: String,
    #[prost(bool, tag = "5")]
    is_single_version: bool,
    #[prost(fixed64, optional, tag = "6")]
    volume_id: Option<u64>,
    #[prost(bool, tag = "7")]
    supports_format_3: bool,
}

/// Removes `suffix` from `text`, and returns whether it was there.
fn remove_suffix(text: &mut String, suffix: &str) -> bool {
    let length = text.strip_suffix(suffix).map(str::len);
    length.inspect(|&length| text.truncate(length)).is_some()
}

impl LeaseRecord {
    /// Returns `host` as operators see it.
    pub fn describe_holder(&self) -> String {
        self.host.clone() + if self.is_single_version { SINGLE_VERSION_SUFFIX } else { "" }
    }
}

impl Envelope for LeaseRecord {
    const MAGIC: &[u8; 8] = b"pailfsLS";

    fn encode_payload(&self) -> (Format, Vec<u8>) {
        let mut host = self.host.clone();
        let supports_format_3 = self.supported_format >= Format::V3;
        let payload = match self.format {
            Format::V1 => {
                let writes_format_3 = supports_format_3 && self.writer_epoch.is_some();
                host.extend(writes_format_3.then_some(FORMAT_3_SUFFIX));
                host.extend((self.supported_format >= Format::V2).then_some(FORMAT_2_SUFFIX));
                host.extend(self.is_single_version.then_some(SINGLE_VERSION_SUFFIX));
                encode_value(&(self.version, self.duration, self.writer_epoch, host))
            }
            Format::V2 | Format::V3 => prost::Message::encode_to_vec(&LeaseFields {
                version: self.version.0,
                duration_nanoseconds: count_nanoseconds(self.duration),
                writer_epoch: self.writer_epoch.map(|epoch| epoch.0),
                host,
                is_single_version: self.is_single_version,
                volume_id: self.volume_id.map(|id| id.0),
                supports_format_3,
            }),
        };
        (self.format, payload)
    }

    fn decode_payload(key: &str, format: Format, payload: &[u8]) -> Result<Self> {
        if format == Format::V1 {
            let (version, duration, writer_epoch, mut host) = decode_value(key, payload)?;
            let is_single_version = remove_suffix(&mut host, SINGLE_VERSION_SUFFIX);
            let supports_format_2 = remove_suffix(&mut host, FORMAT_2_SUFFIX);
            let supported_format = match remove_suffix(&mut host, FORMAT_3_SUFFIX) {
                true => Format::V3,
                false if supports_format_2 => Format::V2,
                false => Format::V1,
            };
            return Ok(Self {
                format,
                version,
                duration,
                writer_epoch,
                is_single_version,
                supported_format,
                host,
                volume_id: None,
            });
        }
        let fields: LeaseFields = decode_fields(key, payload)?;
        Ok(Self {
            format,
            version: Version(fields.version),
            duration: Duration::from_nanos(fields.duration_nanoseconds),
            writer_epoch: fields.writer_epoch.map(Epoch),
            host: fields.host,
            is_single_version: fields.is_single_version,
            supported_format: if fields.supports_format_3 { Format::V3 } else { Format::V2 },
            volume_id: fields.volume_id.map(VolumeId),
        })
    }
}
