//! Which volume's version a request's `min_version` is.
//!
//! A **series** is a range of [`SERIES_LENGTH`] version numbers. A volume starts in series 0, and
//! `pailfs copy` moves its target into a random other one. So two versions can be compared only within
//! one series, and a copy stores the last version that it has received of each other series.

/// Leaves room for 100 replacements of a lost manifest, each of which skips 10 billion versions.
pub const SERIES_LENGTH: u64 = 1_000_000_000_000;
/// The versions of these series are below 2^53, so a JSON number holds them exactly.
const SERIES_COUNT: u64 = 9000;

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chosen_series_differs_from_those_of_the_sources() {
        let mut random_numbers = [0, SERIES_COUNT - 1, 1].into_iter();
        let start = choose_series_start(&[7, SERIES_LENGTH + 7], || random_numbers.next().unwrap());
        assert_eq!(start, 2 * SERIES_LENGTH);
    }
}
