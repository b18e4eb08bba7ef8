//! The status as text for people.

use std::fmt::{Display, Formatter, Result, Write};

use bytesize::ByteSize;
use pailfs_engine::LeaseSummary;
use pailfs_vfs::PeerStatus;
use serde::Serialize;

use super::{BucketStatus, MountState, MountStatus, VolumeStatus};

pub fn write_row(output: &mut impl Write, label: &str, value: impl Display) -> Result {
    writeln!(output, "{label:<12} {value}")
}

impl Display for VolumeStatus {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        write_row(output, "volume", &self.url)?;
        self.format.map_or(Ok(()), |format| write_row(output, "format", format))?;
        self.parent.as_ref().map_or(Ok(()), |url| write_row(output, "branch of", url))?;
        write_row(output, "version", self.version)?;
        self.replica_of
            .iter()
            .try_for_each(|url| write_row(output, "replica of", url.escape_debug()))?;
        write_row(
            output,
            "writer",
            format_args!("epoch {}, {}", self.epoch, self.writer_host.escape_debug()),
        )?;
        for (name, size) in &self.files {
            write_row(
                output,
                "file",
                format_args!("{} ({})", name.escape_debug(), ByteSize(*size)),
            )?;
        }
        let [live, stored, retired] =
            [self.live_bytes, self.stored_bytes, self.retired_bytes].map(ByteSize);
        write_row(
            output,
            "space",
            format_args!(
                "{live} live, {stored} stored, of which {retired} await deletion (compressed, and \
                 without the latest commits)"
            ),
        )
    }
}

fn write_lease(output: &mut Formatter<'_>, lease: &LeaseSummary) -> Result {
    let holder = match (&lease.host, lease.version) {
        (Some(host), Some(version)) => {
            let role = if lease.is_writer { "writer" } else { "reader" };
            format!("{role} on {}, version {version}", host.escape_debug())
        }
        _ => "damaged".to_owned(),
    };
    let suffix = if lease.expired { " (expired)" } else { "" };
    write_row(
        output,
        "lease",
        format_args!("{holder}, renewed {} s ago{suffix}", lease.age_seconds),
    )
}

fn write_peers(output: &mut Formatter<'_>, PeerStatus { group, share }: &PeerStatus) -> Result {
    let members = format!(
        "{} members in group {} ({} unreachable), this one at {}",
        group.member_count, group.group, group.unreachable_count, group.address
    );
    write_row(output, "peers", members)?;
    let reads = format!(
        "{} hits, {} misses, {} failed requests, {} chunks served",
        group.hits, group.misses, group.failed_requests, group.served_chunks
    );
    write_row(output, "peer reads", reads)?;
    let [owned, retained, preloaded] =
        [share.share_bytes, share.retained_bytes, share.preloaded_bytes].map(ByteSize);
    let progress = format!("{owned}, of which {retained} fit the cache and {preloaded} are loaded");
    write_row(output, "share", progress)
}

impl Display for BucketStatus {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.volume.fmt(output)?;
        self.follower.iter().try_for_each(|follower| follower.fmt(output))?;
        if !self.leases.iter().any(|lease| lease.is_writer && !lease.expired) {
            write_row(output, "lease", "no writer is running")?;
        }
        self.leases.iter().try_for_each(|lease| write_lease(output, lease))
    }
}

impl Display for MountState {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        self.serialize(output)
    }
}

impl Display for MountStatus {
    fn fmt(&self, output: &mut Formatter<'_>) -> Result {
        write_row(
            output,
            "mount",
            format_args!("{}, pid {}, {} open files", self.role, self.pid, self.open_files),
        )?;
        let state = self.state.to_string();
        write_row(
            output,
            "state",
            self.error.as_ref().map_or(state.clone(), |error| format!("{state}: {error}")),
        )?;
        if let Some(seconds) = self.staleness_seconds {
            write_row(output, "staleness", format_args!("{seconds:.1} s"))?;
        }
        if let Some(byte_count) = self.unsynced_bytes {
            write_row(output, "unsynced", ByteSize(byte_count))?;
        }
        if let Some(seconds) = self.oldest_open_snapshot_age_seconds {
            write_row(output, "oldest open", format_args!("snapshot is {seconds:.1} s old"))?;
        }
        self.volume.fmt(output)?;
        self.leases.iter().try_for_each(|lease| write_lease(output, lease))?;
        if let Some(seconds) = self.lease_listing_age_seconds {
            write_row(output, "lease list", format_args!("read {seconds} s ago"))?;
        }
        let read_count = self.cache.counts.count_reads();
        let hit_rate = self.cache.hit_rate.map_or("no chunk reads yet".to_owned(), |rate| {
            format!("{:.1}% hit rate in {read_count} chunk reads", 100.0 * rate)
        });
        write_row(output, "cache", hit_rate)?;
        self.peers.iter().try_for_each(|peers| write_peers(output, peers))?;
        let store = &self.store;
        let (downloaded, uploaded) =
            (ByteSize(store.downloaded_bytes), ByteSize(store.uploaded_bytes));
        let requests = format!(
            "{} requests ({} throttled, {} failed)",
            store.requests, store.throttled_requests, store.failed_requests
        );
        write_row(output, "store", format_args!("{requests}, {downloaded} down, {uploaded} up"))?;
        if let Some(message) = &self.last_read_error {
            write_row(output, "read error", message)?;
        }
        for (task_name, error) in &self.task_errors {
            let suffix = if error.recovered { ", recovered" } else { "" };
            let age = error.age_seconds;
            write_row(
                output,
                "task error",
                format_args!("{task_name}, {age:.0} s ago{suffix}: {}", error.message),
            )?;
        }
        Ok(())
    }
}
