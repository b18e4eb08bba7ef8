//! The races of branches. In each, a command is held before a request that the seed chooses, while
//! other processes run. Its requests can also be lost, late and duplicated.

mod process;
mod volumes;

use std::time::Duration;

use pailfs_engine::{Error, SnapshotName, VersionSelector};
use pailfs_vfs::transfer::Recovery;
use process::{Breakpoint, Command};
use tokio::time::sleep;
use volumes::{Volumes, run_collection, run_creation, run_deletion, run_publication};

use crate::damage::NoProgress;
use crate::network::Fault;
use crate::scenario::FAULT_PROBABILITIES;
use crate::world::{Report, World};

const PARENT: &str = "main/";
const BRANCH: &str = "branch/";
const NESTED_BRANCH: &str = "nested/";
/// Exceeds the longest delay of one fault.
const OBSERVATION_DURATION: Duration = Duration::from_secs(50);

/// A sequence of commands on a parent and its branches.
#[derive(Debug, Clone, Copy)]
pub enum BranchRace {
    /// The source of a held creation is replaced and collected.
    CreationAndCollection,
    /// A held collector misses both the source snapshot and the lease of a creation.
    PausedCollector,
    /// The parent of a held creation is deleted, and created again.
    CreationAndParentDeletion,
    /// A branch is created while a deletion of its parent is held.
    PausedParentDeletion,
    /// A branch is created again while its deletion is held.
    PausedBranchDeletion,
    /// A branch loses its manifest, or its parent's is rolled back.
    LostManifest,
    /// The parent or the branch changes while a publish is held.
    Publication,
    /// Three generations of branches are written, restored, collected and deleted.
    NestedBranches,
}

impl Volumes {
    /// Returns a breakpoint in a command of up to `request_count` requests.
    fn choose_breakpoint(&self, request_count: usize) -> Breakpoint {
        Breakpoint::After(self.world.get_random().generate_index(request_count))
    }

    fn choose_bool(&self) -> bool {
        self.world.get_random().generate_bool(0.5)
    }

    async fn start_creation(&self, selector: VersionSelector, breakpoint: Breakpoint) -> Command {
        Command::start(&self.world, PARENT, breakpoint, |v| run_creation(v, selector, BRANCH)).await
    }

    async fn create_branch(&self, parent: &str, prefix: &str) {
        let creation = run_creation(self.connect_volume(parent), VersionSelector::Latest, prefix);
        creation.await.expect("the creation has no rival");
    }

    async fn create_snapshot(&self, prefix: &str) -> SnapshotName {
        let name = "source".parse().expect("the name is valid");
        self.connect_volume(prefix).create_named_snapshot(&name).await.expect("it has no rival");
        name
    }

    /// Checks the branch after the late requests, and after a collection of its parent.
    async fn check_branch(&mut self, must_exist: bool) {
        sleep(OBSERVATION_DURATION).await;
        if self.find_manifest(PARENT).is_some() {
            self.write_files(PARENT, 1.0, true).await;
            self.collect_garbage(PARENT).await;
        }
        let exists = self.check_files(BRANCH).await;
        assert!(exists || !must_exist, "the creation has succeeded, and there is no branch");
        self.world.count_event(if exists { "intact branch" } else { "absent branch" });
    }

    async fn race_collection(&mut self) {
        let breakpoint = match self.choose_bool() {
            true => Breakpoint::Before("PUT", "main/branches/"),
            false => self.choose_breakpoint(24),
        };
        let creation = self.start_creation(VersionSelector::Latest, breakpoint).await;
        self.write_files(PARENT, 1.0, true).await;
        self.collect_garbage(PARENT).await;
        let has_succeeded = creation.finish().await;
        self.check_branch(has_succeeded).await;
    }

    async fn race_paused_collector(&mut self) {
        let name = self.create_snapshot(PARENT).await;
        self.write_files(PARENT, 1.0, true).await;
        self.collect_garbage(PARENT).await;
        let before_snapshots = Breakpoint::Before("LIST", "main/snapshots/");
        let collection =
            Command::start(&self.world, PARENT, before_snapshots, run_collection).await;
        let before_pin = Breakpoint::Before("PUT", "main/branches/");
        let creation = self.start_creation(VersionSelector::Named(name.clone()), before_pin).await;
        self.connect_volume(PARENT).delete_named_snapshot(&name).await.expect("it exists");
        collection.continue_until(Some(self.choose_breakpoint(16))).await;
        let has_succeeded = creation.finish().await;
        collection.finish().await;
        self.check_branch(has_succeeded).await;
    }

    async fn race_parent_deletion(&mut self) {
        let creation =
            self.start_creation(VersionSelector::Latest, self.choose_breakpoint(24)).await;
        match run_deletion(self.connect_volume(PARENT)).await {
            Ok(()) if self.choose_bool() => drop(self.write_files(PARENT, 1.0, true).await),
            _ => {}
        }
        let has_succeeded = creation.finish().await;
        self.check_branch(has_succeeded).await;
    }

    async fn race_paused_parent_deletion(&mut self) {
        let breakpoint = match self.choose_bool() {
            true => Breakpoint::Before("PUT", "main/manifest"),
            false => self.choose_breakpoint(30),
        };
        let deletion = Command::start(&self.world, PARENT, breakpoint, run_deletion).await;
        let creation =
            self.start_creation(VersionSelector::Latest, self.choose_breakpoint(60)).await;
        deletion.finish().await;
        let has_succeeded = creation.finish().await;
        self.check_branch(has_succeeded).await;
    }

    async fn race_paused_branch_deletion(&mut self) {
        self.create_branch(PARENT, BRANCH).await;
        self.write_files(BRANCH, 0.5, true).await;
        let before_tombstone = Breakpoint::Before("PUT", "branch/manifest");
        let deletion = Command::start(&self.world, BRANCH, before_tombstone, run_deletion).await;
        deletion.continue_until(Some(self.choose_breakpoint(24))).await;
        if self.choose_bool() || self.find_manifest(BRANCH).is_some() {
            // The held command's tombstone can land first.
            while run_deletion(self.connect_volume(BRANCH)).await.is_err() {}
        }
        self.create_branch(PARENT, BRANCH).await;
        self.write_files(BRANCH, 0.5, true).await;
        deletion.finish().await;
        self.check_branch(true).await;
        run_deletion(self.connect_volume(BRANCH)).await.expect("the branch has no writer");
        self.check_no_pin(PARENT).await;
    }

    async fn check_no_pin(&self, prefix: &str) {
        self.collect_garbage(prefix).await;
        let (bucket, pin_prefix) = (self.world.bucket.lock(), format!("{prefix}branches/"));
        let pin = bucket.objects.keys().find(|key| key.starts_with(&pin_prefix));
        assert_eq!(pin, None, "leaked pin");
    }

    async fn race_lost_manifest(&mut self) {
        let old_manifest = self.world.bucket.lock().objects["main/manifest"].clone();
        self.write_files(PARENT, 1.0, true).await;
        self.create_branch(PARENT, BRANCH).await;
        if self.choose_bool() {
            // Only the pin shows the rollback.
            let is_kept = |key: &String| {
                ["branch/", "main/branches/", "main/logs/", "main/tables/"]
                    .iter()
                    .any(|p| key.starts_with(p))
            };
            self.world.bucket.lock().objects.retain(|key, _| is_kept(key));
            self.world.bucket.lock().objects.insert("main/manifest".into(), old_manifest);
            let outcome = pailfs_engine::Writer::open(&self.connect_volume(PARENT)).await.map(drop);
            assert!(
                matches!(outcome, Err(Error::RolledBack { .. })),
                "unnoticed rollback: {outcome:?}"
            );
            self.collect_garbage(PARENT).await;
            return assert!(self.check_files(BRANCH).await);
        }
        let files = self.write_files(BRANCH, 0.3, true).await;
        let selector = VersionSelector::Named(self.create_snapshot(BRANCH).await);
        self.world.bucket.lock().objects.remove("branch/manifest");
        self.write_files(PARENT, 1.0, true).await;
        self.collect_garbage(PARENT).await;
        assert!(run_deletion(self.connect_volume(PARENT)).await.is_err(), "deleted parent");
        self.restore_files(BRANCH, &selector).await;
        self.record_files(BRANCH, files);
        self.write_files(BRANCH, 0.3, true).await;
        self.collect_garbage(BRANCH).await;
        self.check_branch(true).await;
    }

    async fn restore_files(&self, prefix: &str, selector: &VersionSelector) {
        let recovery = Recovery::new(&self.connect_volume(prefix));
        let restore = recovery.restore_version(selector, true, |_| Ok(()), &NoProgress);
        restore.await.unwrap_or_else(|error| panic!("lost object: cannot restore: {error}"));
    }

    async fn race_publication(&mut self) {
        self.create_branch(PARENT, BRANCH).await;
        let parent_files = self.read_files(PARENT).await;
        let mut expected = self.write_files(BRANCH, 0.4, true).await;
        let breakpoint = match self.choose_bool() {
            true => Breakpoint::Before("PUT", "main/manifest"),
            false => self.choose_breakpoint(120),
        };
        let publication = Command::start(&self.world, BRANCH, breakpoint, run_publication).await;
        let changes_parent = self.choose_bool();
        if changes_parent {
            // The takeover fences the held command, so the parent's files are settled afterwards.
            pailfs_engine::Writer::open(&self.connect_volume(PARENT))
                .await
                .expect("it exists")
                .close()
                .await;
            let files = self.read_files(PARENT).await;
            assert!(files == parent_files || files == expected, "partial publish");
            self.record_files(PARENT, files);
            expected = self.write_files(PARENT, 0.4, true).await;
        } else {
            expected = self.write_files(BRANCH, 0.4, true).await;
            // A held command that has opened the parent counts as running until its timeout.
            while let Err(error) = run_publication(self.connect_volume(BRANCH)).await {
                assert!(
                    matches!(error, pailfs_vfs::Error::Engine(Error::WriterRunning(_))),
                    "{error}"
                );
            }
        }
        publication.finish().await;
        sleep(OBSERVATION_DURATION).await;
        assert!(self.read_files(PARENT).await == expected, "dropped commit");
        let is_refused = run_publication(self.connect_volume(BRANCH)).await.is_err();
        assert_eq!(is_refused, changes_parent, "dropped commit, or a refused repeat");
        run_deletion(self.connect_volume(BRANCH)).await.expect("the branch has no writer");
        self.check_no_pin(PARENT).await;
        assert!(self.read_files(PARENT).await == expected, "wrong files without the branch");
    }

    async fn race_nested_branches(&mut self) {
        let prefixes = [PARENT, BRANCH, NESTED_BRANCH];
        for pair in prefixes.windows(2) {
            // A writer that has crashed can leave inline objects, and layers that are not flushed.
            self.write_files(pair[0], 0.4, self.choose_bool()).await;
            self.create_branch(pair[0], pair[1]).await;
        }
        let (selector, files) = (
            VersionSelector::Named(self.create_snapshot(BRANCH).await),
            self.read_files(BRANCH).await,
        );
        for _ in 0..6 {
            let prefix = self.world.get_random().choose_value(&prefixes);
            self.write_files(prefix, 0.4, self.choose_bool()).await;
        }
        self.restore_files(BRANCH, &selector).await;
        self.record_files(BRANCH, files);
        for prefix in prefixes {
            self.write_files(prefix, 0.2, true).await;
            self.collect_garbage(prefix).await;
        }
        for prefix in prefixes.into_iter().rev() {
            assert!(self.check_files(prefix).await);
            if prefix != PARENT {
                let refusal = run_deletion(self.connect_volume(PARENT)).await;
                assert!(
                    matches!(refusal, Err(pailfs_vfs::Error::Engine(Error::HasBranches(_)))),
                    "deleted parent"
                );
            }
            run_deletion(self.connect_volume(prefix)).await.expect("it has no branch");
        }
    }
}

/// Runs `race` with the settings and the faults of `seed`, and panics if a check fails.
pub fn run_branch_race(race: BranchRace, seed: u64) -> Report {
    World::run_main(seed, false, async |world| {
        // That checker follows one volume.
        world.checker.lock().is_stopped = true;
        let faults = FAULT_PROBABILITIES.into_iter().filter(|(fault, _)| *fault != Fault::Crash);
        *world.fault_probabilities.lock() = faults.collect();
        let mut volumes = Volumes::new(world);
        if matches!(race, BranchRace::Publication) && seed.is_multiple_of(5) {
            volumes.write_large_file(PARENT).await.expect("the writer has no faults");
        }
        volumes.write_files(PARENT, 1.0, true).await;
        match race {
            BranchRace::CreationAndCollection => Box::pin(volumes.race_collection()).await,
            BranchRace::PausedCollector => Box::pin(volumes.race_paused_collector()).await,
            BranchRace::CreationAndParentDeletion => Box::pin(volumes.race_parent_deletion()).await,
            BranchRace::PausedParentDeletion => {
                Box::pin(volumes.race_paused_parent_deletion()).await
            }
            BranchRace::PausedBranchDeletion => {
                Box::pin(volumes.race_paused_branch_deletion()).await
            }
            BranchRace::LostManifest => Box::pin(volumes.race_lost_manifest()).await,
            BranchRace::Publication => Box::pin(volumes.race_publication()).await,
            BranchRace::NestedBranches => Box::pin(volumes.race_nested_branches()).await,
        }
    })
}
