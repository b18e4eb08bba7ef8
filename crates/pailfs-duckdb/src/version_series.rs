//! Which volume's version a request's `min_version` is.
//!
//! A **series** is a range of [`SERIES_LENGTH`] version numbers. A volume starts in series 0, and
//! a branch, or the target of `pailfs copy`, in a random other one. So two versions can be compared only within
//! one series, and a copy stores the last version that it has received of each other series.

use std::collections::BTreeSet;

/// Leaves room for 100 replacements of a lost manifest, each of which skips 10 billion versions.
pub const SERIES_LENGTH: u64 = 1_000_000_000_000;
/// The versions of these series are below 2^53, so a JSON number holds them exactly.
const SERIES_COUNT: u64 = 9000;
/// Exceeds the number of other series that a volume records.
const MIN_CHOICE_COUNT: u64 = 32;

/// Whether both versions belong to one series.
pub fn is_same_series(first: u64, second: u64) -> bool {
    first / SERIES_LENGTH == second / SERIES_LENGTH
}

/// Whether `min_version` is a requirement that a comparison with `version` cannot decide.
pub fn is_foreign_version(min_version: u64, version: u64) -> bool {
    min_version != 0 && !is_same_series(min_version, version)
}

/// Returns the start of a series other than 0, which contains none of `used_versions`.
pub fn choose_series_start(used_versions: &[u64], mut generate_random: impl FnMut() -> u64) -> u64 {
    loop {
        let start = (1 + generate_random() % (SERIES_COUNT - 1)) * SERIES_LENGTH;
        if !used_versions.iter().any(|&version| is_same_series(version, start)) {
            return start;
        }
    }
}

/// Returns the start of a series for a branch, at or above `min_version`, which contains none of
/// `used_versions`. A URL that is used again takes the next series, so the first is in the lower half.
pub fn choose_branch_start(used_versions: &[u64], min_version: u64, random: u64) -> u64 {
    let used_series = BTreeSet::from_iter(used_versions.iter().map(|v| v / SERIES_LENGTH));
    let mut series = match min_version / SERIES_LENGTH {
        0 => 1 + random % (SERIES_COUNT / 2),
        series => series + 1,
    };
    while used_series.contains(&series) {
        series += 1;
    }
    series * SERIES_LENGTH
}

/// Returns the start of a series above that of `version`, which contains none of `used_versions`.
/// It draws from an eighth of the remaining series, so about 80 such steps stay below 2^53.
pub fn choose_later_series_start(
    version: u64,
    used_versions: &[u64],
    mut generate_random: impl FnMut() -> u64,
) -> u64 {
    let first_series = version / SERIES_LENGTH + 1;
    let choice_count = (SERIES_COUNT.saturating_sub(first_series) / 8).max(MIN_CHOICE_COUNT);
    loop {
        let start = (first_series + generate_random() % choice_count) * SERIES_LENGTH;
        if !used_versions.iter().any(|&version| is_same_series(version, start)) {
            return start;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn branch_starts_in_an_unused_series_above_the_deleted_volume() {
        let used_versions = [7, 3 * SERIES_LENGTH + 7, 4 * SERIES_LENGTH];
        assert_eq!(choose_branch_start(&used_versions, 9, 0), SERIES_LENGTH);
        assert_eq!(choose_branch_start(&used_versions, 9, 2), 5 * SERIES_LENGTH);
        assert_eq!(
            choose_branch_start(&used_versions, 2 * SERIES_LENGTH + 9, 0),
            5 * SERIES_LENGTH
        );
    }

    #[test]
    fn chosen_series_differs_from_those_of_the_sources() {
        let mut random_numbers = [0, SERIES_COUNT - 1, 1].into_iter();
        let start = choose_series_start(&[7, SERIES_LENGTH + 7], || random_numbers.next().unwrap());
        assert_eq!(start, 2 * SERIES_LENGTH);
    }
}
