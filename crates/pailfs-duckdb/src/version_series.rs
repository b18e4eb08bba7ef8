//! Which volume's version a request's `min_version` is.
//!
//! A **series** is a range of [`SERIES_LENGTH`] version numbers. A volume starts in series 0, and
//! a branch, or the target of `pailfs copy`, in a random other one. So two versions can be compared only within
//! one series, and a copy stores the last version that it has received of each other series.
//!
//! Unrelated volumes cannot agree on their series, so two can draw the same. Each therefore starts at a random
//! offset in it, and refuses the versions before its first one.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

/// Leaves room for 90 replacements of a lost manifest, each of which skips 10 billion versions.
pub const SERIES_LENGTH: u64 = 1_000_000_000_000;
/// A volume's first version is less than this far from the start of its series.
const START_OFFSET_COUNT: u64 = SERIES_LENGTH / 10;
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

/// Whether a volume whose series starts at `first_version` has had `min_version`, or can still reach it.
pub fn is_own_version(min_version: u64, first_version: u64) -> bool {
    is_same_series(min_version, first_version) && min_version >= first_version
}

/// Returns all numbers of the series of `version`.
pub fn get_series_range(version: u64) -> RangeInclusive<u64> {
    let start = version - version % SERIES_LENGTH;
    start..=start.saturating_add(SERIES_LENGTH - 1)
}

/// Returns the one of `first_versions` with which the volume of `last_version` has entered its series.
/// Without one, such as after a commit of an earlier release, it is the start of that series.
pub fn find_first_version(last_version: u64, first_versions: &[u64]) -> u64 {
    let series_start = *get_series_range(last_version).start();
    let is_match = |version: &u64| (series_start..=last_version).contains(version);
    first_versions.iter().copied().find(is_match).unwrap_or(series_start)
}

/// Returns a first version in `series`. The choice of `series` may use the remainder of `random`.
fn choose_first_version(series: u64, random: u64) -> u64 {
    series * SERIES_LENGTH + random / SERIES_COUNT % START_OFFSET_COUNT
}

/// Returns a first version in a series other than 0, which contains none of `used_versions`.
pub fn choose_series_start(used_versions: &[u64], mut generate_random: impl FnMut() -> u64) -> u64 {
    loop {
        let random = generate_random();
        let start = choose_first_version(1 + random % (SERIES_COUNT - 1), random);
        if !used_versions.iter().any(|&version| is_same_series(version, start)) {
            return start;
        }
    }
}

/// Returns a branch's first version, at or above `min_version`, in a series that contains none of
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
    choose_first_version(series, random)
}

/// Returns a first version in a series above that of `version`, which contains none of `used_versions`.
/// It draws from an eighth of the remaining series, so about 80 such steps stay below 2^53.
pub fn choose_later_series_start(
    version: u64,
    used_versions: &[u64],
    mut generate_random: impl FnMut() -> u64,
) -> u64 {
    let first_series = version / SERIES_LENGTH + 1;
    let choice_count = (SERIES_COUNT.saturating_sub(first_series) / 8).max(MIN_CHOICE_COUNT);
    loop {
        let random = generate_random();
        let start = choose_first_version(first_series + random % choice_count, random);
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
    fn volumes_in_one_series_have_different_first_versions() {
        type ChooseStart = fn(u64) -> u64;
        let choices: [(ChooseStart, u64); 3] = [
            (|random| choose_branch_start(&[], 9, random), SERIES_COUNT / 2),
            (|random| choose_series_start(&[], || random), SERIES_COUNT - 1),
            (|random| choose_later_series_start(9, &[], || random), (SERIES_COUNT - 1) / 8),
        ];
        for (choose_start, choice_count) in choices {
            let [first, second] = [1, 1 << 30].map(|factor| choose_start(factor * choice_count));
            assert!(is_same_series(first, second) && second > first + 100_000_000);
            assert_eq!(find_first_version(second + 5, &[9, second]), second);
            assert_eq!(find_first_version(first + 5, &[9, second]), SERIES_LENGTH);
        }
    }

    #[test]
    fn chosen_series_differs_from_those_of_the_sources() {
        let mut random_numbers = [0, SERIES_COUNT - 1, 1].into_iter();
        let start = choose_series_start(&[7, SERIES_LENGTH + 7], || random_numbers.next().unwrap());
        assert_eq!(start, 2 * SERIES_LENGTH);
    }
}
