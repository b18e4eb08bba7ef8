//! How users choose the version to read.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, NaiveDateTime, SecondsFormat, Utc};
use pailfs_duration::parse_duration;

use crate::{Error, Result, SnapshotName, Version};

/// The layouts of a time without its zone, after `T` has been replaced with a space.
const TIME_LAYOUTS: [&str; 2] = ["%Y-%m-%d %H:%M:%S%.f", "%Y-%m-%d %H:%M"];

/// A version of a volume.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum VersionSelector {
    /// The newest version.
    #[default]
    Latest,
    /// A named snapshot.
    Named(SnapshotName),
    /// The newest commit at or before a time, or beyond the commit window the newest restore point.
    At(TimeSelector),
    /// The files as of a version.
    Version(Version),
}

/// A time on the store's clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TimeSelector {
    /// This time.
    Absolute(SystemTime),
    /// This long before the version is opened.
    Age(Duration),
}

impl TimeSelector {
    /// Selects the newest commit.
    pub const NOW: Self = Self::Age(Duration::ZERO);
}

/// Returns `time` in RFC 3339, with all the digits that select a restore point of that time.
pub fn format_time(time: SystemTime) -> String {
    DateTime::<Utc>::from(time).to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

impl FromStr for TimeSelector {
    type Err = Error;

    /// Accepts RFC 3339, DuckDB's text of a `TIMESTAMPTZ`, and ages such as `20m` or `2 hours ago`.
    fn from_str(text: &str) -> Result<Self> {
        let lowercase = text.trim().to_lowercase();
        let age_text = lowercase.trim_end_matches("ago").trim_start_matches('-');
        if let Some(age) = parse_duration(&age_text.replace("now", "0s")) {
            return Ok(Self::Age(age));
        }
        let time_text = lowercase.replace("utc", "z").replace('t', " ");
        let parse_time =
            |layout| DateTime::parse_from_str(&time_text, &format!("{layout} %#z")).ok();
        if let Some(time) = TIME_LAYOUTS.into_iter().find_map(parse_time) {
            return Ok(Self::Absolute(time.into()));
        }
        let lacks_zone = |layout| NaiveDateTime::parse_from_str(&time_text, layout).is_ok();
        let cause = match TIME_LAYOUTS.into_iter().any(lacks_zone) {
            true => "it has no time zone; append Z for UTC, or an offset such as +01:00",
            false => "expected a time such as 2027-01-08T09:30:00Z, or an age such as 20m",
        };
        Err(Error::InvalidArgument(format!("invalid time {text:?}: {cause}")))
    }
}

impl FromStr for Version {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        text.trim().parse().ok().filter(|number| *number > 0).map(Self).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "invalid version {text:?}: expected a positive integer, as `pailfs history URL \
                 --commits` prints"
            ))
        })
    }
}

impl fmt::Display for TimeSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Absolute(time) => formatter.pad(&format_time(time)),
            Self::Age(age) => write!(formatter, "{} ago", humantime::format_duration(age)),
        }
    }
}

impl fmt::Display for VersionSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.pad("the newest version"),
            Self::Named(name) => write!(formatter, "snapshot {name}"),
            Self::At(time) => write!(formatter, "the commit or restore point at or before {time}"),
            Self::Version(version) => write!(formatter, "the state at version {version}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_times_and_ages_as_users_type_them() {
        let expected = SystemTime::UNIX_EPOCH + Duration::from_secs(1_799_400_600);
        for text in [
            "2027-01-08T09:30:00Z",
            " 2027-01-08t09:30z\n",
            "2027-01-08 09:30:00.000+00",
            "2027-01-08T10:30:00+01:00",
            "2027-01-08 04:00:00 -0530",
            "2027-01-08 09:30 UTC",
        ] {
            assert_eq!(text.parse().ok(), Some(TimeSelector::Absolute(expected)), "{text}");
        }
        for text in ["90m", "90M", "1h 30min", "1.5h", "90 minutes ago", "-90m"] {
            let expected = TimeSelector::Age(Duration::from_secs(5400));
            assert_eq!(text.parse().ok(), Some(expected), "{text}");
        }
        assert_eq!("now".parse().ok(), Some(TimeSelector::Age(Duration::ZERO)));
    }

    #[test]
    fn names_the_cause_of_an_invalid_time() {
        for (text, expected) in [
            ("2027-01-08 09:30:00", "it has no time zone"),
            ("2027-01-08T09:30", "it has no time zone"),
            ("2027-01-08", "expected a time such as"),
            ("2027-02-30T09:30:00Z", "expected a time such as"),
            ("20", "an age such as 20m"),
            ("", "an age such as 20m"),
        ] {
            let message = text.parse::<TimeSelector>().unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
