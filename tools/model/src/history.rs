//! Storing, thinning and reading a restore point while writers change and the collector pauses.
//!
//! Version 0 has one object, which a flush retires. The first writer stores that version as a
//! restore point, and may be fenced at any step without noticing. Each of its requests, and each
//! delete of the collector, is applied at any later time. A thinning delete can come from any
//! earlier round, so also from a fenced writer. A copy of a PUT can land at any later time, and its
//! condition then holds for a missing key.

use stateright::{Model, Property};

use crate::require;

/// No object of a complete restore point is deleted.
pub const COMPLETE_POINT_IS_INTACT: &str = "a complete restore point is intact";
/// A reader that has opened a restore point keeps its objects, even if it is thinned.
pub const OPENED_POINT_IS_INTACT: &str = "an opened restore point is intact";

/// A deliberately broken variant of the protocol.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutation {
    /// The writer completes the point without confirming its epoch.
    EpochNotConfirmed,
    /// The writer confirms its epoch before it stores the pending point.
    EpochConfirmedFirst,
    /// The writer publishes a flush while it stores the pending point.
    FlushNotBlocked,
    /// The completing PUT has no condition.
    UnconditionalCompletion,
    /// The collector does not record the delete of a point in the summary.
    DeleteNotRecorded,
    /// The reader's second check does not read the summary.
    SummaryNotReadAgain,
    /// The collector ignores a pending point.
    PendingPointIgnored,
    /// The round that thins a point also deletes its objects.
    ThinnedPointUnprotected,
    /// The collector lists the history before it reads the manifest.
    HistoryBeforeManifest,
    /// The collector lists the leases only before the history.
    LeasesBeforeHistory,
    /// The reader does not check the point again after storing its lease.
    ReaderCheckSkipped,
}

/// The bounds and the variant to check.
#[derive(Clone, Copy, Debug)]
pub struct HistoryModel {
    /// How often the store may apply a delete of the point.
    pub max_delete_count: u8,
    /// The collector is an earlier release's, and records no delete. The store then needs a strict
    /// `If-Match`, and must apply each attempt to store the pending point at most once.
    pub has_old_collector: bool,
    /// The broken variant, or `None` for the correct protocol.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Point {
    #[default]
    Absent,
    Pending,
    Complete,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum WriterStep {
    PutPending,
    ConfirmEpoch,
    Complete,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum CollectorStep {
    ReadManifest,
    ListHistory,
    ListLeases,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum ReaderPhase {
    #[default]
    Idle,
    Selected,
    Leased,
    Opened,
}

/// What the current round has read.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Round {
    step_count: usize,
    is_retired: bool,
    point: Point,
    has_lease: bool,
}

/// The store and the processes.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct State {
    is_fenced: bool,
    is_retired: bool,
    is_deleted: bool,
    point: Point,
    is_delete_recorded: bool,
    writer_step_count: usize,
    round: Round,
    is_object_delete_sent: bool,
    is_point_delete_sent: bool,
    point_delete_count: u8,
    reader: ReaderPhase,
}

impl State {
    fn has_complete_point(&self) -> bool {
        self.point == Point::Complete && !self.is_delete_recorded
    }
}

/// One atomic step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Another writer opens.
    TakeOver,
    /// The current writer publishes the flush that retires the object.
    Flush,
    /// The store applies the first writer's next request.
    AdvanceWriter,
    /// The store applies a late copy of the PUT of the pending point.
    RepeatPendingPut,
    /// The store applies a late copy of the completing PUT.
    RepeatCompletion,
    /// The collector makes its next read.
    AdvanceCollector,
    /// The collector sends its deletes, and starts a new round.
    Decide {
        /// Whether the point is due for thinning.
        is_thinning: bool,
    },
    /// Another collector records the delete of the point, and sends it.
    ThinPoint,
    /// The store applies a delete of the object.
    ApplyObjectDelete,
    /// The store applies a delete of the point.
    ApplyPointDelete,
    /// The reader makes its next request.
    AdvanceReader,
    /// The reader releases its lease.
    CloseReader,
}

impl HistoryModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_writer_steps(&self) -> &'static [WriterStep] {
        use WriterStep::*;
        match self.mutation {
            Some(Mutation::EpochNotConfirmed) => &[PutPending, Complete],
            Some(Mutation::EpochConfirmedFirst) => &[ConfirmEpoch, PutPending, Complete],
            _ => &[PutPending, ConfirmEpoch, Complete],
        }
    }

    fn get_collector_steps(&self) -> [CollectorStep; 3] {
        use CollectorStep::*;
        match self.mutation {
            Some(Mutation::HistoryBeforeManifest) => [ListHistory, ReadManifest, ListLeases],
            Some(Mutation::LeasesBeforeHistory) => [ReadManifest, ListLeases, ListHistory],
            _ => [ReadManifest, ListHistory, ListLeases],
        }
    }

    fn advance_writer(&self, state: &mut State) -> Option<()> {
        match self.get_writer_steps().get(state.writer_step_count)? {
            WriterStep::PutPending => state.point = Point::Pending,
            WriterStep::ConfirmEpoch => require(!state.is_fenced)?,
            WriterStep::Complete => self.complete_point(state),
        }
        state.writer_step_count += 1;
        Some(())
    }

    fn complete_point(&self, state: &mut State) {
        let is_strict =
            self.has_old_collector && !self.has_mutation(Mutation::UnconditionalCompletion);
        if state.point == Point::Pending || !is_strict {
            state.point = Point::Complete;
        }
    }

    fn advance_collector(&self, state: &mut State) -> Option<()> {
        let round = &mut state.round;
        match self.get_collector_steps().get(round.step_count)? {
            CollectorStep::ReadManifest => round.is_retired = state.is_retired,
            CollectorStep::ListHistory => round.point = state.point,
            CollectorStep::ListLeases => {
                round.has_lease = matches!(state.reader, ReaderPhase::Leased | ReaderPhase::Opened);
            }
        }
        round.step_count += 1;
        Some(())
    }

    fn decide_deletes(&self, state: &mut State, is_thinning: bool) -> Option<()> {
        let round = std::mem::take(&mut state.round);
        require(round.step_count == self.get_collector_steps().len())?;
        let is_unprotected = match round.point {
            Point::Absent => true,
            Point::Pending => self.has_mutation(Mutation::PendingPointIgnored),
            Point::Complete => is_thinning && self.has_mutation(Mutation::ThinnedPointUnprotected),
        };
        state.is_object_delete_sent |= round.is_retired && is_unprotected && !round.has_lease;
        if is_thinning && round.point != Point::Absent {
            self.send_point_delete(state);
        }
        Some(())
    }

    fn send_point_delete(&self, state: &mut State) {
        state.is_delete_recorded =
            !self.has_old_collector && !self.has_mutation(Mutation::DeleteNotRecorded);
        state.is_point_delete_sent = true;
    }

    fn advance_reader(&self, state: &mut State) -> Option<()> {
        let ignores_summary =
            state.reader == ReaderPhase::Leased && self.has_mutation(Mutation::SummaryNotReadAgain);
        let is_complete =
            state.has_complete_point() || ignores_summary && state.point == Point::Complete;
        state.reader = match state.reader {
            ReaderPhase::Idle if is_complete => ReaderPhase::Selected,
            ReaderPhase::Selected => ReaderPhase::Leased,
            ReaderPhase::Leased
                if is_complete || self.has_mutation(Mutation::ReaderCheckSkipped) =>
            {
                ReaderPhase::Opened
            }
            _ => return None,
        };
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::TakeOver => state.is_fenced = true,
            Action::Flush => {
                let is_last_step = state.writer_step_count + 1 >= self.get_writer_steps().len();
                let is_unblocked = is_last_step || self.has_mutation(Mutation::FlushNotBlocked);
                require(state.is_fenced || is_unblocked)?;
                state.is_retired = true;
            }
            Action::AdvanceWriter => self.advance_writer(state)?,
            Action::RepeatPendingPut => {
                require(!self.has_old_collector)?;
                let sent_steps = &self.get_writer_steps()[..state.writer_step_count];
                require(
                    sent_steps.contains(&WriterStep::PutPending) && state.point == Point::Absent,
                )?;
                state.point = Point::Pending;
            }
            Action::RepeatCompletion => {
                require(state.writer_step_count == self.get_writer_steps().len())?;
                self.complete_point(state);
            }
            Action::AdvanceCollector => self.advance_collector(state)?,
            Action::Decide { is_thinning } => self.decide_deletes(state, is_thinning)?,
            Action::ThinPoint => {
                require(state.point != Point::Absent)?;
                self.send_point_delete(state);
            }
            Action::ApplyObjectDelete => state.is_deleted |= state.is_object_delete_sent,
            Action::ApplyPointDelete => {
                require(
                    state.is_point_delete_sent && state.point_delete_count < self.max_delete_count,
                )?;
                state.point_delete_count += 1;
                state.point = Point::Absent;
            }
            Action::AdvanceReader => self.advance_reader(state)?,
            Action::CloseReader => state.reader = ReaderPhase::Idle,
        }
        Some(())
    }
}

impl Model for HistoryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeOver, Flush, AdvanceWriter, AdvanceCollector]);
        actions.extend([RepeatPendingPut, RepeatCompletion, ThinPoint]);
        actions.extend([false, true].map(|is_thinning| Decide { is_thinning }));
        actions.extend([ApplyObjectDelete, ApplyPointDelete, AdvanceReader, CloseReader]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COMPLETE_POINT_IS_INTACT, |_, state: &State| {
                !(state.is_deleted && state.has_complete_point())
            }),
            Property::always(OPENED_POINT_IS_INTACT, |_, state: &State| {
                !(state.is_deleted && state.reader == ReaderPhase::Opened)
            }),
            Property::sometimes("a thinned point is being read", |_, state: &State| {
                state.point == Point::Absent && state.reader == ReaderPhase::Opened
            }),
            Property::sometimes(
                "a late request recreates the point",
                |model: &Self, state: &State| {
                    model.has_old_collector || state.is_deleted && state.point == Point::Complete
                },
            ),
            Property::sometimes("a thinned point's object is deleted", |_, state: &State| {
                state.is_point_delete_sent && state.is_deleted
            }),
        ]
    }
}
