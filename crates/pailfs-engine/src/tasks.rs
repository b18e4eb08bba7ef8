//! The last error of each background task, so that no failure reaches only a log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Volume;

/// The last error of one background task.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TaskError {
    /// The error message.
    pub message: String,
    /// How long ago it occurred.
    pub age_seconds: f64,
    /// Whether the task has succeeded since.
    pub recovered: bool,
}

/// Each task's last error, with the time at which it occurred.
pub(crate) type TaskErrors = BTreeMap<&'static str, (TaskError, Duration)>;

impl Volume {
    /// Records the outcome of one run of the background task `task_name`.
    pub fn record_outcome<T>(&self, task_name: &'static str, outcome: &Result<T, impl Display>) {
        let mut errors = self.task_errors.lock();
        match outcome {
            Ok(_) => drop(errors.entry(task_name).and_modify(|(last, _)| last.recovered = true)),
            Err(error) => {
                if errors.get(task_name).is_none_or(|(last, _)| last.recovered) {
                    tracing::warn!(task = task_name, %error, "background task failed");
                }
                let error =
                    TaskError { message: error.to_string(), age_seconds: 0.0, recovered: false };
                errors.insert(task_name, (error, self.get_time()));
            }
        }
    }

    /// Returns the last error of each background task that has had one.
    pub fn get_task_errors(&self) -> BTreeMap<String, TaskError> {
        self.record_outcome("disk_cache", &self.cache.get_disk_error().map_or(Ok(()), Err));
        self.record_outcome("store", &self.store.get_last_error().map_or(Ok(()), Err));
        let errors = self.task_errors.lock();
        let now = self.get_time();
        let describe = |(name, (error, time)): (&&str, &(TaskError, Duration))| {
            (
                (*name).to_owned(),
                TaskError { age_seconds: (now - *time).as_secs_f64(), ..error.clone() },
            )
        };
        errors.iter().map(describe).collect()
    }
}
