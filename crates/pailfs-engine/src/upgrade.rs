//! Converting a volume from format 1 or 2 to format 3.
//!
//! Every object of an earlier format is valid in a volume of format 3, so the conversion is one
//! [change of the settings](crate::settings_change), and cannot be left half done.
//!
//! The check of the leases protects only availability. An older process that it misses cannot
//! decode the new manifest or lacks its required feature, so it neither commits, fences nor starts
//! to collect. Its lease stays valid, and what a round that it has started deletes was garbage before the upgrade.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::time::sleep;

use crate::format::{Format, Manifest, Settings};
use crate::keys::HEARTBEAT_REQUEST_KEY;
use crate::writer::FIRST_LEASE_TIMEOUT;
use crate::{Epoch, Error, LeaseInfo, Result, Volume};

/// A standby renews its request for heartbeats every 20 s.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(60);

/// Describes the holder of `lease`, unless it can continue in format 3 or its lease has expired. A
/// standby has the lease of a reader, so with `has_standby` any reader may have to become the writer.
fn describe_older_holder(
    lease: &LeaseInfo,
    store_time: SystemTime,
    epoch: Epoch,
    has_standby: bool,
) -> Option<String> {
    let summary = lease.summarize(store_time, epoch);
    let required_format = if summary.is_writer || has_standby { Format::V3 } else { Format::V2 };
    let holder = match &lease.record {
        _ if summary.expired => return None,
        Ok(record) if record.supported_format >= required_format => return None,
        Ok(record) if summary.is_writer => format!("the writer {:?}", record.host),
        Ok(record) if has_standby => format!("the reader or standby {:?}", record.host),
        Ok(record) => format!("the reader {:?}", record.host),
        Err(_) => "an unknown process, whose lease is damaged".to_owned(),
    };
    let remaining_seconds = lease.get_lifetime().as_secs().saturating_sub(summary.age_seconds);
    Some(format!(
        "  {}: {holder}, renewed {} s ago, expires in {remaining_seconds} s",
        lease.key, summary.age_seconds
    ))
}

impl Volume {
    /// Converts the volume to format 3, and returns its settings, or `None` if it already had that
    /// format. Fences no one. Fails with [`Error::OlderProcesses`] while one of those holds a lease.
    pub async fn upgrade_format(self: &Arc<Self>) -> Result<Option<Settings>> {
        loop {
            let (checked, _) = self.read_manifest().await?;
            if checked.get_format() == Format::V3 {
                return Ok(None);
            }
            self.check_lease_holders(checked.epoch).await?;
            // A writer that has opened since the check can be an older one.
            let convert = |manifest: &mut Manifest| {
                match manifest.get_format() {
                    _ if manifest.epoch != checked.epoch => {}
                    Format::V1 => manifest.settings = self.options.create_settings(Format::V3),
                    Format::V2 | Format::V3 => manifest.settings.format = Format::V3,
                }
                Ok(())
            };
            let settings = self.change_settings(convert).await?.settings;
            if settings.format == Format::V3 {
                return Ok(Some(settings));
            }
        }
    }

    /// Fails if an older process holds a lease. The writer of `epoch` opened before the call.
    async fn check_lease_holders(&self, epoch: Epoch) -> Result<()> {
        sleep(FIRST_LEASE_TIMEOUT).await;
        let store_time = self.store.read_store_time().await?;
        let leases = self.read_leases().await?;
        let has_standby = self.store.list(HEARTBEAT_REQUEST_KEY).await?.iter().any(|object| {
            object.key == HEARTBEAT_REQUEST_KEY && object.modified_at + STANDBY_TIMEOUT > store_time
        });
        self.store.wait_for_probe_deletes().await?;
        let holders: Vec<String> = leases
            .iter()
            .filter_map(|lease| describe_older_holder(lease, store_time, epoch, has_standby))
            .collect();
        if holders.is_empty() { Ok(()) } else { Err(Error::OlderProcesses(holders)) }
    }
}
