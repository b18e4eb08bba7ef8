//! The one syntax of durations in flags, `ATTACH` options and ages. Each caller checks its own range.

use std::time::Duration;

/// Parses a duration such as `90s`, `1h 30m` or `7 days`. Case is ignored, so `M` means minutes.
pub fn parse_duration(text: &str) -> Option<Duration> {
    humantime::parse_duration(&text.trim().to_lowercase()).ok()
}

/// Returns whether `text` has the unit `M`, which other programs read as months.
pub fn has_ambiguous_unit(text: &str) -> bool {
    text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_and_surrounding_spaces_are_ignored() {
        for text in ["5m", " 5M ", "5 Minutes", "4m 60S"] {
            assert_eq!(parse_duration(text), Some(Duration::from_secs(300)), "{text}");
        }
        assert_eq!(["", "5", "-5m", "5x"].map(parse_duration), [None; 4]);
    }

    #[test]
    fn only_an_uppercase_m_is_ambiguous() {
        assert_eq!(["6M", "1d 6M"].map(has_ambiguous_unit), [true; 2]);
        assert_eq!(["6m", "6MS", "6 Months"].map(has_ambiguous_unit), [false; 3]);
    }
}
