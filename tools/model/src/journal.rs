//! The commit journal, while writers change, segments land late and the collector pauses.
//!
//! Each version has one object, which the next version retires. A segment's PUT, the summary's PUT and
//! each delete land at any later time. Time is not modelled: a collector may expire any version. The volume
//! can be removed and created again, with versions that start at 0.

use stateright::{Model, Property};

use crate::{Mask, collect_mask, has_index, require};

/// Each version from the journal's start on has its manifest and its object.
pub const WINDOW_HAS_NO_GAP: &str = "the window has no gap";
/// A reader that has opened a version has the manifest of this volume, and keeps its object.
pub const OPENED_VERSION_IS_INTACT: &str = "an opened version is intact";

const MAX_VERSION: u8 = 2;

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The writer omits entries once it has sent their segment.
    EntriesOmittedEarly,
    /// A takeover drops the entries.
    EntriesLostInTakeover,
    /// The round that raises the start also relies on it.
    PlannedStartUsed,
    /// The collector reads the summary after it lists the leases.
    LeasesBeforeSummary,
    /// The collector reads the manifest after it lists the leases.
    LeasesBeforeManifest,
    /// A paused collector's summary replaces a higher start.
    StartLowered,
    /// The reader does not check the start after storing its lease.
    ReaderCheckSkipped,
    /// The reader takes the existence of a segment as its check.
    LateSegmentTrusted,
    /// The reader accepts a segment of the previous volume.
    OtherVolumeRead,
    /// A paused collector sweeps the segments of the next volume.
    OtherVolumeSwept,
}

/// The variant to check.
#[derive(Clone, Copy, Debug)]
pub struct JournalModel {
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

/// A manifest, which has the versions from `first_version` on.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Manifest {
    volume_id: u8,
    version: u8,
    first_version: u8,
    start: u8,
}

impl Manifest {
    fn has_version(&self, version: u8) -> bool {
        (self.first_version..=self.version).contains(&version)
    }
}

/// A segment that has been sent. A copy of its PUT can land at any later time.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Segment {
    manifest: Manifest,
    is_stored: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum CollectorStep {
    ReadManifest,
    ReadSummary,
    ListLeases,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Round {
    step_count: usize,
    volume_id: u8,
    version: u8,
    start: u8,
    leased_version: Option<u8>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, PartialOrd)]
enum ReaderPhase {
    Selected,
    Leased,
    Opened,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Reader {
    phase: ReaderPhase,
    version: u8,
    volume_id: u8,
}

/// The store and the processes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    head: Manifest,
    segment: Option<Segment>,
    /// The version of the segment that the current writer knows to be stored.
    stored_version: u8,
    summary_start: u8,
    /// The starts that collectors have sent to the summary.
    sent_starts: Mask,
    round: Round,
    /// The versions whose object's delete has been sent, which counts as applied.
    deleted_objects: Mask,
    /// The volume id and the start of the last round, whose sweep can list the segment at any time.
    sweep: Option<(u8, u8)>,
    reader: Option<Reader>,
}

impl State {
    fn get_start(&self) -> u8 {
        self.head.start.max(self.summary_start)
    }

    fn find_stored_segment(&self, version: u8) -> Option<Manifest> {
        let segment = self.segment.filter(|segment| segment.is_stored)?;
        Some(segment.manifest).filter(|manifest| manifest.has_version(version))
    }

    fn is_readable(&self, version: u8) -> bool {
        let segment = self.find_stored_segment(version);
        let has_segment = segment.is_some_and(|segment| segment.volume_id == self.head.volume_id);
        (self.head.has_version(version) || has_segment) && !has_index(self.deleted_objects, version)
    }
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// The writer publishes a version.
    Commit,
    /// The writer publishes a version while the commit window is zero.
    CommitWithoutJournal,
    /// Another writer opens.
    TakeOver,
    /// The writer sends its head as a segment.
    SendSegment,
    /// The store applies a copy of that PUT.
    StoreSegment,
    /// The writer receives the reply to it.
    ConfirmSegment,
    /// The collector makes its next read.
    AdvanceCollector,
    /// The collector sends its deletes and this start, and begins a new round.
    Decide(u8),
    /// The store applies the summary with this start.
    StoreSummary(u8),
    /// The last round deletes the segment.
    SweepSegment,
    /// The reader finds this version in the manifest or in the segment.
    Select(u8),
    /// The reader makes its next request.
    AdvanceReader,
    /// The reader releases its lease.
    CloseReader,
    /// The volume's objects are removed, and a new volume is created.
    Recreate,
}

impl JournalModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_collector_steps(&self) -> [CollectorStep; 3] {
        use CollectorStep::*;
        match self.mutation {
            Some(Mutation::LeasesBeforeSummary) => [ReadManifest, ListLeases, ReadSummary],
            Some(Mutation::LeasesBeforeManifest) => [ReadSummary, ListLeases, ReadManifest],
            _ => [ReadManifest, ReadSummary, ListLeases],
        }
    }

    fn publish_version(&self, state: &mut State, action: Action) -> Option<()> {
        let head = &mut state.head;
        require(head.version < MAX_VERSION)?;
        head.version += 1;
        match action {
            Action::CommitWithoutJournal => {
                (head.start, head.first_version) = (head.version, head.version);
            }
            Action::TakeOver if self.has_mutation(Mutation::EntriesLostInTakeover) => {
                head.first_version = head.version - 1;
            }
            Action::TakeOver => state.stored_version = 0,
            _ => head.first_version = head.first_version.max(state.stored_version),
        }
        Some(())
    }

    fn advance_collector(&self, state: &mut State) -> Option<()> {
        let round = &mut state.round;
        if round.step_count == 0 {
            round.volume_id = state.head.volume_id;
        }
        // A round that finds another volume ends.
        require(round.volume_id == state.head.volume_id)?;
        match self.get_collector_steps().get(round.step_count)? {
            CollectorStep::ReadManifest => {
                (round.version, round.start) =
                    (state.head.version, round.start.max(state.head.start));
            }
            CollectorStep::ReadSummary => round.start = round.start.max(state.summary_start),
            CollectorStep::ListLeases => {
                let reader = state.reader.filter(|reader| reader.phase >= ReaderPhase::Leased);
                round.leased_version = reader.map(|reader| reader.version);
            }
        }
        round.step_count += 1;
        Some(())
    }

    fn decide_deletes(&self, state: &mut State, next_start: u8) -> Option<()> {
        let round = std::mem::take(&mut state.round);
        require(round.step_count == self.get_collector_steps().len())?;
        require((round.start..=round.version).contains(&next_start))?;
        state.sweep = Some((round.volume_id, round.start));
        // The keys of objects and the summary have the volume's id.
        if round.volume_id == state.head.volume_id {
            let start = match self.has_mutation(Mutation::PlannedStartUsed) {
                true => next_start,
                false => round.start,
            };
            let expired = (0..start).filter(|&version| Some(version) != round.leased_version);
            state.deleted_objects |= collect_mask(expired);
            state.sent_starts |= collect_mask((next_start > round.start).then_some(next_start));
        }
        Some(())
    }

    fn select_version(&self, state: &mut State, version: u8) -> Option<()> {
        require(state.reader.is_none())?;
        let is_accepted = |segment: &Manifest| {
            segment.volume_id == state.head.volume_id
                || self.has_mutation(Mutation::OtherVolumeRead)
        };
        let head = Some(state.head).filter(|head| head.has_version(version));
        let Manifest { volume_id, .. } =
            state.find_stored_segment(version).filter(is_accepted).or(head)?;
        state.reader = Some(Reader { phase: ReaderPhase::Selected, version, volume_id });
        Some(())
    }

    fn advance_reader(&self, state: &mut State) -> Option<()> {
        let reader = state.reader?;
        let is_confirmed = match self.mutation {
            Some(Mutation::ReaderCheckSkipped) => true,
            Some(Mutation::LateSegmentTrusted) => {
                state.find_stored_segment(reader.version).is_some()
            }
            _ => reader.version >= state.get_start(),
        };
        let phase = match reader.phase {
            ReaderPhase::Selected => ReaderPhase::Leased,
            ReaderPhase::Leased if is_confirmed => ReaderPhase::Opened,
            _ => return None,
        };
        state.reader = Some(Reader { phase, ..reader });
        Some(())
    }

    fn apply_segment_action(&self, state: &mut State, action: Action) -> Option<()> {
        let segment = state.segment.as_mut()?;
        let Manifest { volume_id, version, .. } = segment.manifest;
        match action {
            Action::StoreSegment => segment.is_stored = true,
            Action::ConfirmSegment => {
                require(volume_id == state.head.volume_id)?;
                require(segment.is_stored || self.has_mutation(Mutation::EntriesOmittedEarly))?;
                state.stored_version = version;
            }
            _ => {
                let (swept_id, start) = state.sweep?;
                require(swept_id == volume_id || self.has_mutation(Mutation::OtherVolumeSwept))?;
                require(version <= start)?;
                segment.is_stored = false;
            }
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Commit | Action::CommitWithoutJournal | Action::TakeOver => {
                self.publish_version(state, action)?;
            }
            Action::SendSegment => {
                require(state.segment.is_none())?;
                state.segment = Some(Segment { manifest: state.head, is_stored: false });
            }
            Action::StoreSegment | Action::ConfirmSegment | Action::SweepSegment => {
                self.apply_segment_action(state, action)?;
            }
            Action::AdvanceCollector => self.advance_collector(state)?,
            Action::Decide(next_start) => self.decide_deletes(state, next_start)?,
            Action::StoreSummary(start) => {
                require(has_index(state.sent_starts, start))?;
                require(start > state.summary_start || self.has_mutation(Mutation::StartLowered))?;
                state.summary_start = start;
            }
            Action::Select(version) => self.select_version(state, version)?,
            Action::AdvanceReader => self.advance_reader(state)?,
            Action::CloseReader => state.reader = None,
            Action::Recreate => {
                require(state.head.volume_id == 0)?;
                *state = State {
                    head: Manifest { volume_id: 1, ..Manifest::default() },
                    segment: state.segment.map(|segment| Segment { is_stored: false, ..segment }),
                    round: state.round,
                    sweep: state.sweep,
                    ..State::default()
                };
            }
        }
        Some(())
    }
}

impl Model for JournalModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, CommitWithoutJournal, TakeOver, Recreate]);
        actions.extend([SendSegment, StoreSegment, ConfirmSegment, SweepSegment]);
        actions.extend([AdvanceCollector, AdvanceReader, CloseReader]);
        actions.extend((0..=MAX_VERSION).flat_map(|v| [Decide(v), StoreSummary(v), Select(v)]));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WINDOW_HAS_NO_GAP, |_, state: &State| {
                (state.get_start()..=state.head.version).all(|version| state.is_readable(version))
            }),
            Property::always(OPENED_VERSION_IS_INTACT, |_, state: &State| {
                state.reader.filter(|reader| reader.phase == ReaderPhase::Opened).is_none_or(|r| {
                    r.volume_id == state.head.volume_id
                        && !has_index(state.deleted_objects, r.version)
                })
            }),
            Property::sometimes("an expired version is being read", |_, state: &State| {
                state.reader.is_some_and(|reader| {
                    reader.phase == ReaderPhase::Opened && reader.version < state.get_start()
                })
            }),
            Property::sometimes("a segment has a collected version", |_, state: &State| {
                state.find_stored_segment(0).is_some() && has_index(state.deleted_objects, 0)
            }),
            Property::sometimes("only a segment has a version", |_, state: &State| {
                state.head.first_version > state.get_start()
            }),
        ]
    }
}
