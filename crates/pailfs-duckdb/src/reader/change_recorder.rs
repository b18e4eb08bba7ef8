//! Adds each advance of the current replica to the change log, with what it can prove.

use pailfs_client::Result;
use pailfs_client::protocol::SnapshotInfo;

use crate::changes::{ChangeLog, CheckpointSummary, ReplayPosition, ReplayReport, Step};
use crate::database_file::{is_encrypted, read_last_checkpoint};
use crate::file_names::is_wal_of;
use crate::wal::{CheckpointId, FileSource};

/// The files of one version, as far as the next advance compares them.
pub(super) struct RecordedVersion {
    version: u64,
    series_id: u64,
    /// `None` if the manifest no longer records it.
    writer_id: Option<u64>,
    checkpoint: CheckpointId,
    /// The name, size and digest of each WAL.
    wals: Vec<(String, u64, u128)>,
    replayed: ReplayedWal,
}

/// Accumulates the [`ReplayReport`]s of one checkpoint.
#[derive(Clone, Copy, Default)]
struct ReplayedWal {
    position: ReplayPosition,
    has_changes: bool,
    has_bulk_load: bool,
    is_incomplete: bool,
}

/// An advance whose replay has not begun.
pub(super) struct PendingStep {
    step: Step,
    next: RecordedVersion,
}

impl RecordedVersion {
    fn read(
        info: &SnapshotInfo,
        snapshot: &dyn FileSource,
        database: &str,
        checkpoint: &CheckpointId,
    ) -> Result<Self> {
        let wals = (info.files.iter())
            .filter(|file| is_wal_of(&file.name, database) && file.size > 0)
            .map(|file| {
                Ok((file.name.clone(), file.size, snapshot.digest_prefix(file, file.size)?))
            });
        Ok(Self {
            version: info.version,
            series_id: info.series_id,
            writer_id: info.is_writer_exact.then_some(info.writer_id),
            checkpoint: checkpoint.clone(),
            wals: wals.collect::<Result<_>>()?,
            replayed: ReplayedWal::default(),
        })
    }

    fn find_iteration(&self) -> Option<u64> {
        read_last_checkpoint(self.checkpoint.get_headers()).map(|(iteration, _)| iteration)
    }

    /// Whether the commits in the WALs of `snapshot`, which has equal headers, start with these.
    fn is_wal_continued(&self, snapshot: &dyn FileSource) -> Result<bool> {
        for (name, size, digest) in &self.wals {
            let file = snapshot.find_file(name).filter(|file| file.size >= *size);
            if file.map(|file| snapshot.digest_prefix(file, *size)).transpose()? != Some(*digest) {
                // A checkpoint's obsolete WAL is removed by a later version.
                return Ok(!self.replayed.has_changes && self.replayed.position.commit_count == 0);
            }
        }
        Ok(true)
    }

    /// Whether equal headers and WAL bytes of another writer imply equal blocks. After a restore they
    /// need not, but a summary makes a header unique, and a new database has no block.
    fn is_identified_by_bytes(&self) -> bool {
        let is_new =
            self.find_iteration() == Some(0) && !is_encrypted(self.checkpoint.get_headers());
        !self.replayed.has_bulk_load
            && (is_new || CheckpointSummary::parse(self.checkpoint.get_headers()).is_some())
    }
}

impl PendingStep {
    /// Starts the step from `previous`, the last recorded version, to `snapshot`.
    pub fn prepare(
        previous: Option<&RecordedVersion>,
        info: &SnapshotInfo,
        snapshot: &dyn FileSource,
        database: &str,
        checkpoint: &CheckpointId,
    ) -> Result<Self> {
        let mut next = RecordedVersion::read(info, snapshot, database, checkpoint)?;
        let mut step = Step {
            start_version: previous.map_or(0, |previous| previous.version),
            end_version: next.version,
            first_covered_version: next.version,
            ..Step::default()
        };
        match previous {
            // A summary has the numbers of its own series, and that series can have changed any table.
            Some(previous) if previous.series_id != next.series_id => {}
            Some(previous) if previous.checkpoint.get_headers() == checkpoint.get_headers() => {
                let has_same_writer = previous.checkpoint == next.checkpoint;
                if (has_same_writer || previous.is_identified_by_bytes())
                    && previous.is_wal_continued(snapshot)?
                {
                    next.replayed = previous.replayed;
                    step.is_continuous = true;
                    // Between two writers, a restore can have undone commits that the reader missed.
                    if has_same_writer {
                        step.first_covered_version = 0;
                    }
                }
            }
            _ => apply_summary(&mut step, previous, &next),
        }
        if previous.is_some_and(|previous| previous.replayed.is_incomplete) {
            (step.is_continuous, step.first_covered_version) = (false, next.version);
        }
        Ok(Self { step, next })
    }

    /// Returns the end of the commits that earlier steps have.
    pub fn get_known_position(&self) -> ReplayPosition {
        self.next.replayed.position
    }

    /// Adds the step to `log`. `report` is `None` if there was no commit to replay.
    pub fn finish(self, log: &ChangeLog, report: Option<ReplayReport>) -> RecordedVersion {
        let Self { mut step, mut next } = self;
        let (version, replayed) = (next.version, &mut next.replayed);
        // A replica that has replayed nothing is at the known position only if the WAL continues.
        let is_incomplete = !step.is_continuous;
        let report = report.unwrap_or_else(|| ReplayReport {
            position: replayed.position,
            is_incomplete,
            ..ReplayReport::default()
        });
        replayed.position = report.position;
        replayed.has_changes |= report.has_definition_change || !report.tables.is_empty();
        replayed.has_bulk_load |= report.has_bulk_load;
        replayed.is_incomplete |= report.is_incomplete;
        if replayed.is_incomplete {
            (step.is_continuous, step.first_covered_version) = (false, version);
        }
        if report.has_definition_change {
            step.definitions_version = version;
        }
        step.tables.extend(report.tables.into_iter().map(|name| (name, version)));
        if step.end_version > step.start_version {
            log.add_step(step, report.names);
        }
        next
    }
}

/// Adds what the checkpoint of `next` includes to `step`, if its summary belongs to this history.
fn apply_summary(step: &mut Step, previous: Option<&RecordedVersion>, next: &RecordedVersion) {
    let Some(summary) = CheckpointSummary::parse(next.checkpoint.get_headers()) else { return };
    let writer_id = Some(summary.writer_id);
    let covers_start = step.start_version >= summary.first_covered_version;
    // A restore can install any earlier checkpoint of that writer.
    let follows_previous = previous.is_some_and(|previous| {
        previous.writer_id == writer_id && next.find_iteration() > previous.find_iteration()
    });
    if next.writer_id == writer_id {
        step.first_covered_version = summary.first_covered_version.min(next.version);
    } else if !follows_previous {
        return;
    }
    step.is_continuous = covers_start;
    if summary.definitions_version > step.start_version {
        step.definitions_version = summary.definitions_version.min(next.version);
    }
    for (name, version) in summary.tables.into_iter().filter(|table| table.1 > step.start_version) {
        step.tables.insert(name, version.min(next.version));
    }
}
