//! The volumes of a daemon, and when the daemon stops.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use pailfs_client::DaemonAddress;
use pailfs_engine::Volume;
use pailfs_socket::{DescriptorPermit, Server};
use tokio::sync::{SetOnce, watch};

use crate::status::MountStatus;

/// What further clients and the metrics need of an open volume.
pub struct OpenVolume {
    pub address: DaemonAddress,
    pub volume: Arc<Volume>,
    pub server: Arc<Server>,
    pub collect_status: Box<dyn Fn() -> Option<MountStatus> + Send + Sync>,
}

/// A volume that is opening or open.
pub struct VolumeEntry {
    /// Identifies the volume's partition of the disk cache, and is unique in the table.
    pub cache_name: (String, u32),
    sharing_name: Option<String>,
    _descriptors: DescriptorPermit,
    pub opened: SetOnce<OpenVolume>,
    pub removal: SetOnce<()>,
}

pub enum Insertion {
    /// The caller must open the volume, and later call [`VolumeTable::remove_volume`].
    Inserted(Arc<VolumeEntry>),
    /// Another client has inserted it.
    Shared(Arc<VolumeEntry>),
    /// The daemon is exiting.
    Stopped,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<(String, u32), Arc<VolumeEntry>>,
    shared_entries: HashMap<String, Arc<VolumeEntry>>,
    /// The volumes that have been removed, and are releasing their leases.
    closing_count: usize,
    is_starter_released: bool,
}

impl State {
    /// Permanent, since nothing is inserted afterwards.
    fn is_stopped(&self) -> bool {
        self.is_starter_released && self.entries.is_empty()
    }
}

pub struct VolumeTable {
    state: watch::Sender<State>,
    max_volume_count: usize,
}

impl VolumeTable {
    pub fn new(max_volume_count: usize) -> Self {
        Self { state: watch::Sender::default(), max_volume_count }
    }

    /// Lets the daemon stop whenever it has no volume.
    pub fn release_starter(&self) {
        self.state.send_modify(|state| state.is_starter_released = true);
    }

    /// Returns the entry with `sharing_name`, or inserts one.
    pub fn insert_volume(&self, cache_name: &str, sharing_name: Option<&str>) -> Result<Insertion> {
        self.modify_state(|state| {
            if state.is_stopped() {
                return Ok(Insertion::Stopped);
            }
            if let Some(entry) = sharing_name.and_then(|name| state.shared_entries.get(name)) {
                return Ok(Insertion::Shared(entry.clone()));
            }
            ensure!(
                state.entries.len() < self.max_volume_count,
                "the daemon has {} open volumes, which is its --max-volumes: detach one first",
                self.max_volume_count
            );
            let descriptors =
                DescriptorPermit::reserve_volume().map_err(|error| anyhow!(error.message))?;
            // Two versions in one partition would sweep each other's chunks.
            let mut cache_name = (cache_name.to_owned(), 0);
            while state.entries.contains_key(&cache_name) {
                cache_name.1 += 1;
            }
            let entry = Arc::new(VolumeEntry {
                cache_name: cache_name.clone(),
                sharing_name: sharing_name.map(str::to_owned),
                _descriptors: descriptors,
                opened: SetOnce::new(),
                removal: SetOnce::new(),
            });
            state.entries.insert(cache_name, entry.clone());
            state.shared_entries.extend(sharing_name.map(|name| (name.to_owned(), entry.clone())));
            Ok(Insertion::Inserted(entry))
        })
    }

    /// Gives `entry` no further clients.
    pub fn stop_sharing(&self, entry: &Arc<VolumeEntry>) {
        self.modify_state(|state| {
            if let Some(name) = &entry.sharing_name
                && state.shared_entries.get(name).is_some_and(|other| Arc::ptr_eq(other, entry))
            {
                state.shared_entries.remove(name);
            }
        });
    }

    /// Returns whether the daemon has stopped. [`Self::finish_close`] must follow.
    pub fn remove_volume(&self, entry: &Arc<VolumeEntry>) -> bool {
        self.stop_sharing(entry);
        let is_stopped = self.modify_state(|state| {
            state.entries.remove(&entry.cache_name);
            state.closing_count += 1;
            state.is_stopped()
        });
        entry.removal.set(()).unwrap_or(());
        is_stopped
    }

    /// Returns whether the process exits now.
    pub fn finish_close(&self) -> bool {
        self.modify_state(|state| {
            state.closing_count -= 1;
            state.is_stopped() && state.closing_count == 0
        })
    }

    pub fn is_stopped(&self) -> bool {
        self.state.borrow().is_stopped()
    }

    pub async fn wait_until_stopped(&self) {
        drop(self.state.subscribe().wait_for(State::is_stopped).await);
    }

    pub async fn wait_until_closed(&self) {
        drop(self.state.subscribe().wait_for(|state| state.closing_count == 0).await);
    }

    pub fn collect_statuses(&self) -> Vec<MountStatus> {
        let entries = Vec::from_iter(self.state.borrow().entries.values().cloned());
        entries.iter().filter_map(|entry| (entry.opened.get()?.collect_status)()).collect()
    }

    fn modify_state<T>(&self, modify: impl FnOnce(&mut State) -> T) -> T {
        let mut result = None;
        self.state.send_modify(|state| result = Some(modify(state)));
        result.expect("`send_modify` calls its argument")
    }
}
