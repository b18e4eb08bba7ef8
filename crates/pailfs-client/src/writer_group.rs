//! Which writers share a daemon: those of one process, apart from two of one volume.
//!
//! A daemon is in the control group of the process that has started it, and so is stopped or frozen
//! with it. A standby or a successor must outlive that, and also a failure of its predecessor's daemon.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::pinned_binary::LOCK_TIMEOUT;
use crate::{DaemonAddress, Result};

struct ProcessWriters {
    process_id: u32,
    /// Random, since a process id is reused, and is unique only in its namespace.
    name: String,
    /// The URL and the group index of each writer.
    members: BTreeSet<(String, u32)>,
}

static WRITERS: Mutex<Option<ProcessWriters>> = Mutex::new(None);

/// Keeps other writers of one volume out of a group, until it is dropped.
pub(crate) struct GroupMembership {
    pub group_name: String,
    process_id: u32,
    member: Option<(String, u32)>,
}

impl GroupMembership {
    /// Joins this process's first group that has no writer of `url`.
    pub fn join_group(url: &str) -> Result<Self> {
        let (process_id, name) = (std::process::id(), DaemonAddress::generate()?.token);
        let Some(mut writers) = WRITERS.try_lock_for(LOCK_TIMEOUT) else {
            return Ok(Self { group_name: name, process_id, member: None });
        };
        writers.take_if(|writers| writers.process_id != process_id);
        let writers =
            writers.get_or_insert(ProcessWriters { process_id, name, members: BTreeSet::new() });
        let mut member = (url.to_owned(), 0);
        while !writers.members.insert(member.clone()) {
            member.1 += 1;
        }
        let group_name = format!("{}-{}", writers.name, member.1);
        Ok(Self { group_name, process_id, member: Some(member) })
    }

    /// Keeps the volume's later writers out of the group, whose daemon does not answer.
    pub fn exclude_successors(mut self) {
        self.member = None;
    }
}

impl Drop for GroupMembership {
    fn drop(&mut self) {
        if let Some(member) = self.member.take().filter(|_| self.process_id == std::process::id())
            && let Some(writers) = &mut *WRITERS.lock()
        {
            writers.members.remove(&member);
        }
    }
}
