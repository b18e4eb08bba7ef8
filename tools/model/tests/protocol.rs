//! The correct protocols satisfy every property, and each mutation violates a named one.
//!
//! Run with `--nocapture` to see state counts and counterexamples.

use pailfs_model::{assert_correct, assert_violated};

const THREAD_COUNT: usize = 2;

/// Defines a test for each `name: base model, mutation => violated property`.
macro_rules! define_mutation_tests {
    ($model:ident; $($name:ident: $base:expr, $mutation:ident => $property:ident;)*) => {$(
        #[test]
        fn $name() {
            assert_violated($model { mutation: Some(Mutation::$mutation), ..$base }, $property);
        }
    )*};
}

/// Defines a test for each `name: model` that must satisfy every property.
macro_rules! define_correctness_tests {
    ($($name:ident: $model:expr;)*) => {$(
        #[test]
        fn $name() {
            println!("{:?}: {} states", $model, assert_correct($model, THREAD_COUNT));
        }
    )*};
}

mod commit {
    use pailfs_model::commit::*;

    use super::*;

    const MODEL: CommitModel =
        CommitModel { writer_count: 3, sync_count: 2, history_limit: 1, mutation: None };

    define_correctness_tests! { satisfies_properties: MODEL; }

    define_mutation_tests! { CommitModel;
        missing_fence_exposes_stale_data: MODEL, UnconditionalPut => STALE_COMMIT_IS_INVISIBLE;
        missing_fence_loses_syncs: MODEL, UnconditionalPut => ACKNOWLEDGED_SYNC_IS_DURABLE;
        detects_ownership_by_epoch: MODEL, OwnershipByEpoch => EPOCH_HAS_ONE_WRITER;
        detects_unchecked_empty_sync: MODEL, EmptySyncSkipsCheck => STALE_SYNC_FAILS;
        detects_lost_reply_as_rejection: MODEL, LostReplyIsRejection => REJECTED_SYNC_IS_INVISIBLE;
        detects_412_as_rejection:
            MODEL, PreconditionFailureIsRejection => REJECTED_SYNC_IS_INVISIBLE;
        detects_unchanged_manifest_as_rejection:
            MODEL, UnchangedManifestIsRejection => REJECTED_SYNC_IS_INVISIBLE;
        detects_ignored_history: MODEL, HistoryIgnored => REJECTED_SYNC_IS_INVISIBLE;
        detects_missing_history_as_rejection:
            MODEL, MissingHistoryIsRejection => REJECTED_SYNC_IS_INVISIBLE;
        detects_sync_after_timeout: MODEL, ContinueAfterTimeout => ACKNOWLEDGED_SYNC_IS_DURABLE;
    }
}

mod history {
    use pailfs_model::history::*;

    use super::*;

    const MODEL: HistoryModel =
        HistoryModel { max_delete_count: 2, has_old_collector: false, mutation: None };
    const OLD_COLLECTOR: HistoryModel = HistoryModel { has_old_collector: true, ..MODEL };

    define_correctness_tests! {
        satisfies_properties: MODEL;
        satisfies_properties_with_old_collector: OLD_COLLECTOR;
    }

    define_mutation_tests! { HistoryModel;
        detects_unconditional_completion:
            OLD_COLLECTOR, UnconditionalCompletion => COMPLETE_POINT_IS_INTACT;
        detects_late_point_of_fenced_writer: MODEL, EpochNotConfirmed => COMPLETE_POINT_IS_INTACT;
        detects_early_epoch_confirmation: MODEL, EpochConfirmedFirst => COMPLETE_POINT_IS_INTACT;
        detects_concurrent_flush: MODEL, FlushNotBlocked => COMPLETE_POINT_IS_INTACT;
        detects_late_completion: MODEL, DeleteNotRecorded => COMPLETE_POINT_IS_INTACT;
        detects_opened_recreated_point: MODEL, SummaryNotReadAgain => OPENED_POINT_IS_INTACT;
        detects_ignored_pending_point: MODEL, PendingPointIgnored => COMPLETE_POINT_IS_INTACT;
        detects_late_thinning: MODEL, ThinnedPointUnprotected => OPENED_POINT_IS_INTACT;
        detects_history_before_manifest: MODEL, HistoryBeforeManifest => COMPLETE_POINT_IS_INTACT;
        detects_leases_before_history: MODEL, LeasesBeforeHistory => OPENED_POINT_IS_INTACT;
        detects_skipped_reader_check: MODEL, ReaderCheckSkipped => OPENED_POINT_IS_INTACT;
    }
}

mod flush {
    use pailfs_model::flush::*;

    use super::*;

    const MODEL: FlushModel = FlushModel { object_count: 4, flush_count: 2, mutation: None };

    define_correctness_tests! { satisfies_properties: MODEL; }

    define_mutation_tests! { FlushModel;
        detects_ignored_pins: MODEL, PinsIgnored => RECORD_COVERS_REFERENCES;
        detects_manifest_before_pins: MODEL, ManifestBeforePins => RECORD_COVERS_REFERENCES;
        detects_unpinned_later_objects: MODEL, LaterObjectsUnpinned => RECORD_COVERS_REFERENCES;
        detects_early_pin_drop: MODEL, PinDroppedBeforePublish => RECORD_COVERS_REFERENCES;
        detects_early_retired_version: MODEL, RetiredAtBaseVersion => RECORD_COVERS_REFERENCES;
        detects_late_added_version: MODEL, AddedVersionOverwritten => RECORD_COVERS_REFERENCES;
        detects_unconditional_relocation: MODEL, UnconditionalRelocation => FLUSH_PRESERVES_CONTENT;
        detects_shadowed_commit: MODEL, RelocationShadowsCommit => FLUSH_PRESERVES_CONTENT;
    }
}

mod sweep {
    use pailfs_model::sweep::*;

    use super::*;

    const MODEL: SweepModel = SweepModel { object_counts: [2, 1], mutation: None };

    define_correctness_tests! { satisfies_properties: MODEL; }

    define_mutation_tests! { SweepModel;
        detects_current_epoch_sweep: MODEL, CurrentEpochSwept => CURRENT_VERSION_IS_READABLE;
        detects_newer_epoch_sweep: MODEL, NewerEpochSwept => CURRENT_VERSION_IS_READABLE;
        detects_manifest_before_pins: MODEL, ManifestBeforePins => CURRENT_VERSION_IS_READABLE;
        detects_unpinned_later_objects: MODEL, LaterObjectsUnpinned => CURRENT_VERSION_IS_READABLE;
        detects_early_failure_check: MODEL, FailureCheckedFirst => CURRENT_VERSION_IS_READABLE;
        detects_early_pin_drop: MODEL, PinDroppedBeforeFailure => CURRENT_VERSION_IS_READABLE;
        detects_commit_before_upload: MODEL, CommitBeforeUpload => CURRENT_VERSION_IS_READABLE;
        detects_deferred_record: MODEL, RecordDeferred => CURRENT_VERSION_IS_READABLE;
        detects_early_record_removal:
            MODEL, RecordRemovedBeforeDelete => LEASED_VERSION_IS_READABLE;
        detects_early_inline_drop: MODEL, InlineDroppedBeforeUpload => CURRENT_VERSION_IS_READABLE;
        detects_inherited_inline_drop: MODEL, InheritedInlineDropped => CURRENT_VERSION_IS_READABLE;
    }
}

mod rollback {
    use pailfs_model::rollback::*;

    use super::*;

    const MODEL: RollbackModel = RollbackModel { manifest_count: 6, mutation: None };

    define_correctness_tests! { satisfies_properties: MODEL; }

    define_mutation_tests! { RollbackModel;
        detects_unchecked_sweep: MODEL, SweepNotChecked => NAMED_SNAPSHOT_IS_INTACT;
        detects_versions_that_caught_up: MODEL, OnlyVersionsCompared => NAMED_SNAPSHOT_IS_INTACT;
        detects_ignored_leases: MODEL, LeasesIgnored => ROLLED_BACK_MANIFEST_IS_NOT_EXTENDED;
        detects_single_check: MODEL, CheckNotRepeated => ROLLED_BACK_MANIFEST_IS_NOT_EXTENDED;
        detects_skipped_second_read: MODEL, SecondReadSkipped => REFUSAL_FOLLOWS_A_ROLLBACK;
    }
}

mod expiry {
    use pailfs_model::expiry::*;

    use super::*;

    const MODEL: ExpiryModel = ExpiryModel { max_time: 4, has_single_step: false, mutation: None };

    define_correctness_tests! {
        satisfies_properties: MODEL;
        satisfies_properties_for_longer: ExpiryModel { max_time: 7, has_single_step: true, ..MODEL };
    }

    define_mutation_tests! { ExpiryModel;
        detects_trusted_store_clock: MODEL, StoreClockTrusted => EXPIRY_FOLLOWS_THE_LIFETIME;
        detects_young_marker: MODEL, MarkerAgeIgnored => EXPIRY_FOLLOWS_THE_LIFETIME;
        detects_marker_on_one_clock: MODEL, MarkerHasNoOwnTime => EXPIRY_FOLLOWS_THE_LIFETIME;
        detects_earlier_marker: MODEL, EarlierMarkerAccepted => EXPIRY_FOLLOWS_THE_LIFETIME;
        detects_kept_observation: MODEL, ObservationKeptAfterRenewal => EXPIRY_FOLLOWS_THE_LIFETIME;
        detects_late_own_clock: MODEL, OwnClockReadLate => EXPIRY_FOLLOWS_THE_LIFETIME;
    }
}

mod leaseless {
    use pailfs_model::leaseless::*;

    use super::*;

    const MODEL: LeaselessModel =
        LeaselessModel { max_time: 3, max_change_count: 2, mutation: None };

    define_correctness_tests! { satisfies_properties: MODEL; }

    define_mutation_tests! { LeaselessModel;
        detects_term_from_reply: MODEL, TermStartsAtReply => USED_VERSION_IS_KEPT;
        detects_extended_older_term: MODEL, PollExtendsOlderTerms => USED_VERSION_IS_KEPT;
        detects_immediate_lowering: MODEL, PreviousMinAgeIgnored => USED_VERSION_IS_KEPT;
        detects_age_from_publication: MODEL, AgeStartsAtPublication => USED_VERSION_IS_KEPT;
        detects_early_settings: MODEL, SettingsReadEarly => USED_VERSION_IS_KEPT;
    }
}

mod lease {
    use pailfs_model::lease::Read::{Leases, Manifest, NewLeases, Snapshots, Time};
    use pailfs_model::lease::*;

    use super::*;

    const READER: LeaseModel = LeaseModel {
        role: Role::Reader,
        version_count: 2,
        max_time: 3,
        collector_order: CORRECT_ORDER,
        mutation: None,
    };
    const WRITER: LeaseModel = LeaseModel { role: Role::Writer, ..READER };
    const CREATOR: LeaseModel = LeaseModel { role: Role::SnapshotCreator, ..READER };
    /// The third version shows that the lease protects no later one.
    const NAMED_READER: LeaseModel =
        LeaseModel { role: Role::NamedSnapshotReader, version_count: 3, ..READER };
    /// No lease lapses here. The `large` example combines both.
    const NAME_REUSE: LeaseModel =
        LeaseModel { role: Role::RetryingSnapshotCreator, max_time: 0, ..READER };

    define_correctness_tests! {
        reader_satisfies_properties: READER;
        writer_satisfies_properties: WRITER;
        snapshot_creator_satisfies_properties: CREATOR;
        named_snapshot_reader_satisfies_properties: NAMED_READER;
        name_reuse_satisfies_properties: NAME_REUSE;
    }

    define_mutation_tests! { LeaseModel;
        detects_skipped_second_read: READER, SecondReadSkipped => LEASED_VERSION_IS_INTACT;
        detects_lapsed_lease_renewal: READER, LapsedLeaseRenewed => LEASED_VERSION_IS_INTACT;
        detects_unchecked_renewal_reply: READER, ReplyNotChecked => LEASED_VERSION_IS_INTACT;
        detects_validity_from_reply: READER, ValidityFromReply => LEASED_VERSION_IS_INTACT;
        detects_exposure_after_lapse: READER, ExposedAfterLapse => LEASED_VERSION_IS_INTACT;
        detects_newest_version_renewal: READER, NewestVersionRenewed => LEASED_VERSION_IS_INTACT;
        detects_ignored_writer_lease: WRITER, CurrentWriterLeaseIgnored => LEASED_VERSION_IS_INTACT;
        detects_hand_out_under_expiring_lease:
            READER, RemainingDurationNotChecked => HANDED_OUT_VERSION_HAS_FULL_DURATION;
        detects_skipped_second_read_of_snapshot:
            NAMED_READER, SecondReadSkipped => LEASED_VERSION_IS_INTACT;
        detects_old_manifest_under_new_lease:
            CREATOR, NewestLeaseChecked => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_unchecked_snapshot_lease:
            CREATOR, SnapshotLeaseNotChecked => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_ignored_snapshots: CREATOR, SnapshotsIgnored => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_ignored_pending_snapshot:
            CREATOR, PendingSnapshotsIgnored => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_skipped_pending_state: CREATOR, PendingStateSkipped => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_late_pending_put: CREATOR, UnconditionalPendingPut => ACKNOWLEDGED_SNAPSHOT_EXISTS;
        detects_confirmation_after_delete:
            NAME_REUSE, UnconditionalConfirmation => CONFIRMED_SNAPSHOT_IS_INTACT;
        detects_late_snapshot_delete:
            NAME_REUSE, UnconditionalSnapshotDelete => ACKNOWLEDGED_SNAPSHOT_EXISTS;
    }

    #[test]
    fn detects_store_time_after_leases() {
        let collector_order = &[Manifest, Leases, Time, Snapshots, NewLeases];
        assert_violated(LeaseModel { collector_order, ..READER }, LEASED_VERSION_IS_INTACT);
    }

    #[test]
    fn detects_leases_before_manifest() {
        let collector_order = &[Time, Leases, Manifest, Snapshots];
        assert_violated(LeaseModel { collector_order, ..READER }, LEASED_VERSION_IS_INTACT);
    }

    #[test]
    fn detects_skipped_second_listing_of_leases() {
        let collector_order = &[Time, Manifest, Leases, Snapshots];
        assert_violated(LeaseModel { collector_order, ..NAMED_READER }, LEASED_VERSION_IS_INTACT);
    }

    #[test]
    fn every_wrong_collector_order_damages_a_named_snapshot() {
        for collector_order in [
            &[Time, Manifest, Snapshots, Leases, NewLeases],
            &[Time, Leases, Manifest, Snapshots, NewLeases],
            &[Time, Leases, Snapshots, Manifest, NewLeases],
            &[Time, Snapshots, Manifest, Leases, NewLeases],
            &[Time, Snapshots, Leases, Manifest, NewLeases],
        ] {
            let model = LeaseModel { collector_order, ..CREATOR };
            assert_violated(model, CONFIRMED_SNAPSHOT_IS_INTACT);
        }
    }
}

mod standby {
    use pailfs_model::standby::*;

    use super::*;

    const MODEL: StandbyModel =
        StandbyModel { max_version: 6, has_false_timeouts: false, mutation: None };
    const FALSE_TIMEOUTS: StandbyModel = StandbyModel { has_false_timeouts: true, ..MODEL };

    define_correctness_tests! {
        satisfies_properties: MODEL;
        satisfies_properties_with_false_timeouts: FALSE_TIMEOUTS;
    }

    define_mutation_tests! { StandbyModel;
        detects_unconditional_takeover: MODEL, UnconditionalTakeover => LIVE_WRITER_IS_KEPT;
        detects_close_of_any_writer: MODEL, CloseOfAnyWriter => LIVE_WRITER_IS_KEPT;
        detects_takeover_after_a_commit:
            FALSE_TIMEOUTS, ConditionalOnWriter => TAKEOVER_REPLACES_THE_JUDGED_VERSION;
    }
}
