//! The object index in memory.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::{Manifest, ObjectId, ObjectRecord};
use crate::index::Scan;
use crate::{Epoch, Error, Result, Version, Volume};

/// Every object that one manifest knows.
#[derive(Default)]
pub(crate) struct Catalog {
    /// The version of that manifest.
    pub version: Version,
    /// Its epoch.
    pub epoch: Epoch,
    /// The start of its commit journal.
    pub journal_start: Version,
    pub records: BTreeMap<ObjectId, ObjectRecord>,
    /// The tables that its layers list. They get a record when they are retired.
    tables: BTreeSet<ObjectId>,
    /// The record with [`ObjectId::WILDCARD_COUNTER`], and its epoch. It can outlast its removal, which
    /// happens only once nothing protects it.
    wildcard: Option<(Epoch, ObjectRecord)>,
}

/// Adds the remedy to an error that reports damage of the liveness index.
pub(crate) fn suggest_repair(error: Error) -> Error {
    let Error::Corrupt { key, cause } = error else { return error };
    Error::corrupt(
        &key,
        format!("{cause}; run `pailfs repair URL`, which rebuilds the liveness index"),
    )
}

impl Catalog {
    /// Advances to `manifest`, reading only the layers that are new since the last update.
    pub async fn update(&mut self, volume: &Volume, manifest: &Manifest) -> Result<()> {
        let layers = &manifest.objects.layers;
        let unchanged_count =
            layers.iter().take_while(|layer| layer.version <= self.version).count();
        // If the update is interrupted, the next one starts from nothing.
        self.version = Version(0);
        if unchanged_count == 0 {
            // A merge into the oldest layer drops the entries that delete a key.
            self.records.clear();
        }
        let mut scan = Scan::new(volume, &layers[unchanged_count..], None);
        while let Some((object_id, record)) = scan.read_next().await.map_err(suggest_repair)? {
            if let Some(record) = record
                && object_id.counter == ObjectId::WILDCARD_COUNTER
            {
                self.wildcard = Some((object_id.epoch, record));
            }
            match record {
                Some(record) => self.records.insert(object_id, record),
                None => self.records.remove(&object_id),
            };
        }
        self.journal_start = manifest.get_journal_start();
        self.tables = manifest.list_tables().map(|(object_id, _)| object_id).collect();
        (self.version, self.epoch) = (manifest.version, manifest.epoch);
        Ok(())
    }

    pub fn contains(&self, object_id: &ObjectId) -> bool {
        self.records.contains_key(object_id) || self.tables.contains(object_id)
    }

    /// Returns the record that applies to `object_id` if it has none of its own.
    pub fn find_wildcard_record(&self, object_id: &ObjectId) -> Option<ObjectRecord> {
        self.wildcard.filter(|(epoch, _)| object_id.epoch < *epoch).map(|(_, record)| record)
    }

    pub fn list_retired(&self) -> Vec<(ObjectId, ObjectRecord)> {
        let retired = self.records.iter().filter(|(_, record)| record.retired.is_some());
        retired.map(|(&object_id, &record)| (object_id, record)).collect()
    }
}
