//! Separates the commits that a reader replays without DuckDB. See journal/row-replay.md.

use super::scan::{CommitRun, Entries};
use super::{COMMIT_ENTRY, Tail};

impl Tail {
    /// Returns WALs to be replayed in turn, of which those at odd indexes have only row changes.
    ///
    /// The first gets an empty commit if it has no other, so that DuckDB still compares the header
    /// with the database.
    pub fn split_into_parts(mut self) -> Vec<Self> {
        let (mut ranges, mut parts) = (std::mem::take(&mut self.ranges), Vec::<Vec<_>>::new());
        ranges.reverse();
        for &CommitRun { has_only_rows, mut byte_count } in &self.runs {
            if parts.is_empty() && has_only_rows {
                let (file, _) = ranges.last().expect("a run has a commit");
                parts.push(vec![(file.clone(), Entries::Placeholder(COMMIT_ENTRY.into()))]);
            }
            let mut part = Vec::new();
            while byte_count > 0 {
                let (file, mut entries) = ranges.pop().expect("the ranges contain every run");
                if let Entries::Stored(range) = &mut entries
                    && range.end - range.start > byte_count
                {
                    let boundary = range.start + byte_count;
                    ranges.push((file.clone(), Entries::Stored(boundary..range.end)));
                    range.end = boundary;
                }
                byte_count -= entries.count_bytes();
                part.push((file, entries));
            }
            parts.push(part);
        }
        let create_part = |ranges| Self {
            files: self.files.clone(),
            header: self.header.clone(),
            ranges,
            runs: Vec::new(),
            is_reordered: self.is_reordered,
            end: self.end.clone(),
        };
        parts.into_iter().map(create_part).collect()
    }
}
