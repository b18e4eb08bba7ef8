//! The calls between a reader's C++ and its [`Follower`].

mod bridge;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cxx::SharedPtr;
use pailfs_client::{Error, ErrorKind, Result};
use pailfs_duckdb::reader::{self, Follower, ReplicaFiles, Requirements};
use parking_lot::Mutex;

use crate::bridge::ffi;
use crate::files::Directory;
use crate::options::Options;
use crate::timeouts::check_reader_wait;
use crate::{contain_panic, run_replay};

/// Every reader of the process, for [`stop_readers`].
static FOLLOWERS: Mutex<Vec<Weak<Follower>>> = Mutex::new(Vec::new());
/// Bounds the wait for a lock that a thread of the parent process held at a fork.
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(1);

/// The first flag is true for a named snapshot or a restore point, whose staleness has no known
/// bound. The second is set once a request has failed in a way that can need a new reader.
pub(crate) struct Reader(Arc<Follower>, bool, AtomicBool);
pub(crate) struct Pin(reader::Pin);
pub(crate) struct Hold(reader::Hold);
pub(crate) struct WarmUp<'a>(&'a dyn Fn() -> bool);
struct Host(SharedPtr<ffi::ReplicaHost>);

pub(crate) fn connect_reader(options: &Options) -> Result<Box<Reader>> {
    let follower = contain_panic(|| Follower::connect(options.0.clone(), check_reader_wait))?;
    if let Some(mut followers) = FOLLOWERS.try_lock_for(REGISTRY_TIMEOUT) {
        followers.retain(|follower| follower.strong_count() > 0);
        followers.push(Arc::downgrade(&follower));
    }
    Ok(Box::new(Reader(follower, options.0.has_fixed_version(), AtomicBool::new(false))))
}

/// A request can fail before the background thread does.
fn has_reader_failed(reader: &Reader) -> bool {
    reader.2.load(Ordering::Relaxed) || reader.0.has_failed()
}

/// Returns once no background thread runs DuckDB's code, whose statics an exit destroys.
pub(crate) fn stop_readers() {
    let followers = FOLLOWERS.try_lock_for(REGISTRY_TIMEOUT).map(|followers| followers.clone());
    followers.iter().flatten().filter_map(Weak::upgrade).for_each(|follower| follower.stop());
}

// SAFETY: The main bridge declares this type as the opaque `pailfs::Reader`.
#[expect(unsafe_code, reason = "other bridges refer to the type through this trait")]
unsafe impl cxx::ExternType for Reader {
    type Id = cxx::type_id!("pailfs::Reader");
    type Kind = cxx::kind::Opaque;
}

impl Reader {
    pub fn get_follower(&self) -> &Arc<Follower> {
        &self.0
    }

    pub fn has_fixed_version(&self) -> bool {
        self.1
    }

    pub fn start(&self, host: SharedPtr<ffi::ReplicaHost>) -> Result<()> {
        contain_panic(|| self.0.start(Box::new(Host(host))))
    }

    pub fn stop(&self) {
        self.0.stop();
    }

    pub fn request_poll(&self) {
        self.0.request_poll();
    }

    pub fn get_database(&self) -> &str {
        self.0.get_database()
    }

    pub fn pin_newest(&self, min_version: u64, max_staleness: f64) -> Result<Box<Pin>> {
        let max_staleness = if max_staleness < 0.0 {
            self.0.get_requirements().max_staleness
        } else {
            Duration::try_from_secs_f64(max_staleness).unwrap_or(Duration::MAX)
        };
        if self.1 && max_staleness != Duration::MAX {
            let message =
                "a reader of snapshot or at never advances, so it cannot meet max_staleness";
            return Err(Error::new(ErrorKind::StaleSnapshot, message));
        }
        let requirements = Requirements { min_version, max_staleness };
        contain_panic(|| Ok(Box::new(Pin(self.0.pin_newest(requirements)?)))).inspect_err(|error| {
            self.2.fetch_or(reader::can_need_new_reader(error), Ordering::Relaxed);
        })
    }

    pub fn hold_version(&self, version: u64) -> Result<Box<Hold>> {
        contain_panic(|| Ok(Box::new(Hold(self.0.hold_version(version)?))))
    }

    pub fn get_staleness(&self, version: u64) -> Result<f64> {
        let staleness = contain_panic(|| self.0.get_staleness(version))?;
        Ok(if self.1 { f64::INFINITY } else { staleness.as_secs_f64() })
    }

    pub fn find_warning(&self) -> Result<String> {
        contain_panic(|| Ok(self.0.find_warning()?.unwrap_or_default()))
    }

    pub fn render_status(&self) -> Result<String> {
        let (reader, daemon) = contain_panic(|| self.0.get_status())?;
        Ok(format!(r#"{{"reader": {}, "daemon": {daemon}}}"#, serde_json::json!(reader)))
    }
}

impl Pin {
    pub fn get_replica_id(&self) -> u64 {
        self.0.replica_id
    }

    pub fn get_version(&self) -> u64 {
        self.0.version
    }
}

impl Hold {
    pub fn pin_replica(&self) -> Result<Box<Pin>> {
        contain_panic(|| Ok(Box::new(Pin(self.0.pin_replica()?))))
    }
}

impl WarmUp<'_> {
    pub fn should_stop(&self) -> bool {
        (self.0)()
    }
}

impl reader::ReplicaHost for Host {
    fn retain_instance(&self) -> bool {
        self.0.RetainInstance()
    }

    fn release_instance(&self) {
        self.0.ReleaseInstance();
    }

    fn release_complete_results(&self) {
        // After a failure the pins remain, and the next round tries again.
        self.0.ReleaseCompleteResults().unwrap_or(());
    }

    fn fail_stalled_results(&self, id: u64, pin_count: usize, cause: &str) {
        self.0.FailStalledResults(id, pin_count as u64, cause).unwrap_or(());
    }

    fn revoke_replica(&self, id: u64, error: &Error) {
        // The replica counts as revoked even if the rollback of an idle transaction fails.
        self.0.RevokeReplica(id, &error.to_string()).unwrap_or(());
    }

    fn open_replica(&self, id: u64, files: Arc<ReplicaFiles>) -> Result<u64> {
        run_replay(|| self.0.OpenReplica(id, Box::new(Directory(files))))
    }

    fn replay_wal(&self, id: u64) -> Result<u64> {
        run_replay(|| self.0.ReplayWal(id))
    }

    fn warm_up_replica(&self, id: u64, should_stop: &dyn Fn() -> bool) {
        // A failure concerns only the queries that read the same columns, and they report it.
        self.0.WarmUpReplica(id, &WarmUp(should_stop)).unwrap_or(());
    }

    fn send_resident_blocks(&self, id: u64) -> bool {
        // After a failure, lookups download their own blocks until the next attempt.
        self.0.SendResidentBlocks(id).unwrap_or(true)
    }

    fn close_replica(&self, id: u64) {
        self.0.CloseReplica(id);
    }

    fn get_metadata_bytes(&self, id: u64) -> u64 {
        self.0.GetMetadataBytes(id).unwrap_or(0)
    }

    fn get_memory_limit(&self) -> u64 {
        self.0.GetMemoryLimit()
    }

    fn log_warning(&self, message: &str) {
        // With `warnings_as_errors`, logging throws.
        self.0.LogWarning(message).unwrap_or(());
    }
}
