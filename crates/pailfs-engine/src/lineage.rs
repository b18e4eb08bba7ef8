//! Reading and updating the two objects from which [`crate::ancestry`] is known once the manifest no
//! longer shows it: the [`Lineage`] and the [`WriterLog`].

use std::time::Duration;

use pailfs_store::{Condition, Object, PutOutcome, RetryPolicy, Store};
use tokio::time::timeout;

use crate::format::{CopyReceipt, Envelope, Lineage, Manifest, VersionRange, WriterLog};
use crate::keys::{LINEAGE_KEY, WRITER_LOG_KEY};
use crate::{Result, Version, Volume};

/// The receipts of 512 targets. The oldest ones are removed first.
const MAX_RECEIPT_COUNT: usize = 1024;
/// A store that is full, or throttles its writes, delays a copy or a writer's open by at most this.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(10);

impl Volume {
    /// Returns an empty record if `object` is absent or an earlier volume's.
    fn decode_lineage(&self, object: Option<&Object>) -> Result<Lineage> {
        let volume_id = self.get_id().0;
        let lineage =
            object.map(|object| Lineage::decode(LINEAGE_KEY, &object.body)).transpose()?;
        let lineage = lineage.filter(|lineage| lineage.volume_id == volume_id);
        Ok(lineage.unwrap_or(Lineage { volume_id, ..Lineage::default() }))
    }

    /// Fails if the object exists, and is damaged or cannot be read.
    pub async fn read_lineage(&self) -> Result<Lineage> {
        self.decode_lineage(self.store.get_optional(LINEAGE_KEY).await?.as_ref())
    }

    /// Returns the replacement of a damaged record, which can have named any replaced commit as lost.
    /// The volume has had at least the version `known`.
    async fn replace_damaged_lineage(&self, known: Version) -> Result<Lineage> {
        let newest = self.read_manifest_or_loss().await?.map_or(known, |m| m.sync_version);
        let range = VersionRange { first: 0, last: newest.0.saturating_sub(1) };
        Ok(Lineage { lost_versions: vec![range], ..self.decode_lineage(None)? })
    }

    /// Applies `update` atomically. Writes nothing if it changes nothing. The volume has had at least
    /// the version `known`.
    async fn update_lineage(
        &self,
        store: &Store,
        known: Version,
        update: impl Fn(&mut Lineage),
    ) -> Result<()> {
        let mut object = store.get_optional(LINEAGE_KEY).await?;
        loop {
            let stored = match self.decode_lineage(object.as_ref()) {
                Ok(stored) => stored,
                Err(_) => self.replace_damaged_lineage(known).await?,
            };
            let mut lineage = stored.clone();
            update(&mut lineage);
            if lineage == stored {
                return Ok(());
            }
            lineage.nonce = self.generate_random();
            let condition = Condition::from_object(object);
            match store.put_if(LINEAGE_KEY, lineage.encode(), condition).await? {
                PutOutcome::Applied(_) => return Ok(()),
                PutOutcome::Superseded(other) => object = other,
            }
        }
    }

    /// Records that damage has taken the commits after `restored`, up to `replaced`.
    pub async fn record_lost_versions(&self, restored: Version, replaced: Version) -> Result<()> {
        let range = VersionRange { first: restored.0 + 1, last: replaced.0 };
        let add_range = |lineage: &mut Lineage| {
            if !lineage.lost_versions.contains(&range) {
                lineage.lost_versions.push(range);
            }
        };
        self.update_lineage(&self.store, replaced, add_range).await
    }

    /// Stores `receipt`, and removes those of its target except the one of `kept_origin`. Returns false
    /// if this process may not write it, or if the store does not accept it promptly.
    pub async fn store_receipt(&self, receipt: &CopyReceipt, kept_origin: Option<&str>) -> bool {
        let add_receipt = |Lineage { receipts, .. }: &mut Lineage| {
            if receipts.contains(receipt) {
                return;
            }
            receipts.retain(|other| {
                other.target_id != receipt.target_id || Some(other.origin.as_str()) == kept_origin
            });
            receipts.push(receipt.clone());
            receipts.drain(..receipts.len().saturating_sub(MAX_RECEIPT_COUNT));
        };
        let store = self.store.with_retry_policy(RetryPolicy::FAIL_FAST);
        let update = self.update_lineage(&store, receipt.get_version(), add_receipt);
        self.options.has_reader_lease && matches!(timeout(UPDATE_TIMEOUT, update).await, Ok(Ok(())))
    }

    /// Fails if the object exists, and is damaged or cannot be read.
    pub(crate) async fn read_writer_log(&self) -> Result<WriterLog> {
        let object = self.store.get_optional(WRITER_LOG_KEY).await?;
        object.map_or(Ok(WriterLog::default()), |o| WriterLog::decode(WRITER_LOG_KEY, &o.body))
    }

    /// Adds the writers of `manifest`, which is a takeover, to the log if that is due. A failure does
    /// not stop the writer, since each writer is part of four consecutive updates.
    pub(crate) async fn log_writers(&self, manifest: &Manifest) {
        if !manifest.should_log_writers() {
            return;
        }
        let update = async {
            let object = self.store.get_optional(WRITER_LOG_KEY).await?;
            let decode = |object: &Object| WriterLog::decode(WRITER_LOG_KEY, &object.body).ok();
            let mut log = object.as_ref().and_then(decode).unwrap_or_default();
            log.add_writers(manifest);
            log.nonce = self.generate_random();
            self.store.put_if(WRITER_LOG_KEY, log.encode(), Condition::from_object(object)).await
        };
        let cause = match timeout(UPDATE_TIMEOUT, Box::pin(update)).await {
            Ok(Ok(_)) => return,
            Ok(Err(error)) => error.to_string(),
            Err(elapsed) => elapsed.to_string(),
        };
        tracing::warn!("cannot update {WRITER_LOG_KEY}, which a repeated copy can need: {cause}");
    }
}
