//! Who is using a mount, and how it ends.

use std::time::Duration;

use fuser::Errno;
use tokio::time::timeout;

use crate::error::FuseResult;
use crate::handles::Handle;
use crate::inodes::ControlFile;
use crate::{Mount, Role};

/// The kernel reports a close after `close` has returned, so a refusal waits briefly for it.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long an ending reader stays attached for an `ATTACH` that has yet to open a WAL.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Usage {
    open_file_count: usize,
    /// Set when the mount has decided to end. No data file opens afterwards.
    is_closing: bool,
    /// Set when the client that asked for the shutdown has read the result.
    is_shutdown_acknowledged: bool,
}

impl Usage {
    fn select_counter(&mut self, handle: &Handle) -> Option<&mut usize> {
        match handle {
            Handle::Writable(_) | Handle::Snapshot(..) | Handle::Spill(_) => {
                Some(&mut self.open_file_count)
            }
            Handle::Control(..) | Handle::Directory(_) => None,
        }
    }
}

impl Mount {
    /// Returns the number of open data files.
    pub fn count_open_files(&self) -> usize {
        self.usage.borrow().open_file_count
    }

    pub(crate) fn count_open(&self, handle: &Handle) -> FuseResult<()> {
        let mut result = Ok(());
        self.usage.send_modify(|usage| match (usage.is_closing, usage.select_counter(handle)) {
            (true, Some(_)) => result = Err(Errno::EIO.into()),
            (false, Some(count)) => *count += 1,
            (_, None) => {}
        });
        result
    }

    pub(crate) fn count_release(&self, handle: &Handle) {
        self.usage.send_modify(|usage| {
            usage.is_shutdown_acknowledged |=
                matches!(handle, Handle::Control(ControlFile::Shutdown, _));
            if let Some(count) = usage.select_counter(handle) {
                *count -= 1;
            }
        });
    }

    pub(crate) async fn wait_for_usage(&self, condition: impl Fn(&Usage) -> bool) {
        // The sender lives as long as `self`.
        drop(self.usage.subscribe().wait_for(condition).await);
    }

    /// Returns whether `condition` holds once the closes that have returned are reported.
    pub(crate) async fn wait_for_release(&self, condition: impl Fn(&Usage) -> bool) -> bool {
        timeout(RELEASE_TIMEOUT, self.wait_for_usage(condition)).await.is_ok()
    }

    /// Starts closing if `condition` holds, atomically with respect to opens.
    fn start_closing_if(&self, condition: impl Fn(&Usage) -> bool) -> bool {
        self.usage.send_if_modified(|usage| {
            usage.is_closing |= condition(usage);
            usage.is_closing
        })
    }

    /// Returns once `pailfs unmount` has shut the mount down, and has read the result.
    pub async fn wait_for_unmount_request(&self) {
        self.wait_for_usage(|usage| usage.is_shutdown_acknowledged).await;
    }

    /// Waits briefly for all files to be closed. If they are, starts closing and returns true.
    pub async fn stop_if_files_closed(&self) -> bool {
        let has_no_files = |usage: &Usage| usage.open_file_count == 0;
        self.wait_for_release(has_no_files).await;
        self.start_closing_if(has_no_files) && self.count_open_files() == 0
    }

    pub(crate) async fn shut_down_on_request(&self) -> FuseResult<Result<(), String>> {
        if !self.stop_if_files_closed().await {
            return Err(Errno::EBUSY.into());
        }
        Ok(self.shut_down(true).await)
    }

    /// Ends the use of the volume. With `publish_files`, a writer first publishes all files as one
    /// version. Only the first call acts, and all calls return its result.
    pub async fn shut_down(&self, publish_files: bool) -> Result<(), String> {
        self.guarded_handles.kill_clients(None, "the mount is ending");
        self.start_closing_if(|_| true);
        let shut_down = async || {
            let mut result = Ok(());
            if let (Role::Writer(directory), true) = (self.get_role(), publish_files) {
                let sync_result = directory.sync_all_files().await;
                result = sync_result.map_err(|error| format!("the final sync failed: {error}"));
            }
            // That open now fails. In an empty mountpoint, DuckDB would take the WAL for absent.
            if matches!(self.get_role(), Role::Reader(_)) {
                let has_no_attach = |_: &Usage| !self.read_handles.has_unopened_wal();
                drop(timeout(ATTACH_TIMEOUT, self.wait_for_usage(has_no_attach)).await);
            }
            self.attach_marker.remove_unused_markers();
            self.get_role().close().await;
            self.get_volume().close_cache().await;
            result
        };
        self.shutdown_result.get_or_init(shut_down).await.clone()
    }
}
