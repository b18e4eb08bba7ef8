//! The last error of each background task, so that no failure reaches only a log.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::pin::pin;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Volume;

/// The steps of a writer's maintenance. While one keeps failing, the bucket or the manifest grows,
/// or commits get no restore point.
const MAINTENANCE_TASKS: [&str; 5] = ["flush", "compaction", "collection", "history", "journal"];
/// A task keeps failing once it has failed this many times in a row.
const PERSISTENT_FAILURE_COUNT: u32 = 3;

/// The last error of one background task.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TaskError {
    /// The error message.
    pub message: String,
    /// How long ago it occurred.
    pub age_seconds: f64,
    /// Whether the task has succeeded since.
    pub recovered: bool,
    /// How many failures in a row ended with this one.
    #[serde(default)]
    pub failure_count: u32,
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
                let last = errors.get(task_name).filter(|(last, _)| !last.recovered);
                if last.is_none() {
                    tracing::warn!(task = task_name, %error, "background task failed");
                }
                let error = TaskError {
                    message: error.to_string(),
                    age_seconds: 0.0,
                    recovered: false,
                    failure_count: last.map_or(1, |(last, _)| last.failure_count.saturating_add(1)),
                };
                errors.insert(task_name, (error, self.get_time()));
            }
        }
    }

    /// Runs `step` as one run of the task `task_name`, and records its outcome. Uploads retry
    /// without limit, so a step that is still running while requests fail counts as failing too:
    /// it keeps failing after the sync timeout.
    pub(crate) async fn run_recorded<T>(
        &self,
        task_name: &'static str,
        step: impl Future<Output = crate::Result<T>>,
    ) -> crate::Result<T> {
        let check_interval = self.options.sync_timeout / PERSISTENT_FAILURE_COUNT;
        let (mut step, started_at) = (pin!(step), self.get_time());
        loop {
            let previous_count = self.store.get_metrics().failed_requests;
            if let Ok(outcome) = timeout(check_interval, &mut step).await {
                self.record_outcome(task_name, &outcome);
                return outcome;
            }
            let failed_count = self.store.get_metrics().failed_requests - previous_count;
            if failed_count > 0 {
                let message = format!(
                    "it has been running for {} s, and {failed_count} store requests failed in the last {check_interval:.0?}",
                    (self.get_time() - started_at).as_secs()
                );
                self.record_outcome(task_name, &Err::<(), _>(message));
            }
        }
    }

    /// Describes a step of the writer's maintenance that keeps failing, if there is one.
    pub fn find_maintenance_failure(&self) -> Option<String> {
        let errors = self.task_errors.lock();
        MAINTENANCE_TASKS.iter().find_map(|task_name| {
            let (error, _) = errors.get(task_name)?;
            (!error.recovered && error.failure_count >= PERSISTENT_FAILURE_COUNT)
                .then(|| format!("{task_name} keeps failing: {}", error.message))
        })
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
