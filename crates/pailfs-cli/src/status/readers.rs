//! The part of a daemon's status that describes its attached readers.

use std::collections::BTreeMap;

use pailfs_client::protocol::ReaderReport;

use super::{MAX_STALENESS_SECONDS, MountState, MountStatus};

/// Returns the state and its cause, if the requests of `reader` wait or fail.
fn find_fault(reader: &ReaderReport) -> Option<(MountState, String)> {
    let ReaderReport { pid, version, .. } = reader;
    let (state, cause) = match (reader.staleness_seconds, &reader.error) {
        (Some(seconds), error) if seconds > MAX_STALENESS_SECONDS => {
            let suffix = error.as_ref().map(|error| format!(": {error}")).unwrap_or_default();
            (MountState::Stale, format!("is {seconds:.0} s behind at version {version}{suffix}"))
        }
        (_, Some(error)) => {
            (MountState::Degraded, format!("cannot advance from version {version}: {error}"))
        }
        _ => return None,
    };
    Some((state, format!("the reader in process {pid} {cause}")))
}

impl MountStatus {
    /// Adds `readers`. A daemon is only as healthy as its readers' queries.
    pub fn add_readers(mut self, readers: BTreeMap<u64, ReaderReport>) -> Self {
        if self.is_healthy
            && let Some((state, message)) = readers.values().find_map(find_fault)
        {
            (self.state, self.error, self.is_healthy) = (state, Some(message), false);
        }
        self.readers =
            readers.into_iter().map(|(id, report)| (format!("{id:x}"), report)).collect();
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_is_faulty_if_it_is_stale_or_cannot_advance() {
        let find_state = |staleness_seconds, error: Option<&str>| {
            let reader = ReaderReport {
                pid: 1,
                version: 7,
                staleness_seconds,
                failure_count: 2,
                error: error.map(str::to_owned),
                replica_count: 2,
                revocation_count: 1,
                oldest_transaction_seconds: Some(1200.0),
            };
            find_fault(&reader).map(|(state, _)| state)
        };
        assert_eq!(find_state(None, None), None);
        assert_eq!(find_state(Some(15.0), None), None);
        assert_eq!(find_state(Some(15.1), None), Some(MountState::Stale));
        assert_eq!(find_state(Some(1.0), Some("out of memory")), Some(MountState::Degraded));
    }
}
