//! The options by which a command selects an older version.

use clap::Args;
use pailfs_engine::{SnapshotName, TimeSelector, Version, VersionSelector};

#[derive(Args)]
#[group(id = "stored_version", multiple = false)]
pub struct VersionArguments {
    /// Read this named snapshot instead of the newest version
    #[arg(long, value_name = "NAME")]
    snapshot: Option<SnapshotName>,
    /// Read the newest commit or restore point at or before TIME: 2027-01-08T09:30:00Z, or an age such as 20m
    #[arg(long, value_name = "TIME")]
    at: Option<TimeSelector>,
    /// Read the files as of VERSION, which `pailfs history URL --commits` lists
    #[arg(long, value_name = "VERSION")]
    at_version: Option<Version>,
}

impl VersionArguments {
    pub fn get_selector(&self) -> VersionSelector {
        let named = self.snapshot.clone().map(VersionSelector::Named);
        let version = self.at_version.map(VersionSelector::Version);
        named.or(self.at.map(VersionSelector::At)).or(version).unwrap_or_default()
    }
}
