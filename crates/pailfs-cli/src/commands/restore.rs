//! `pailfs restore`.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use pailfs_engine::{Snapshot, SnapshotName, VersionSelector};
use pailfs_vfs::Namespace;
use pailfs_vfs::transfer::RestoreSource;

use super::transfer_arguments::TransferArguments;
use crate::output::{TransferBar, print_text, summarize_files};
use crate::session::{WriterArguments, run_with_prepared_snapshot, run_with_writer};

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// The named snapshot whose files replace the current ones
    name: SnapshotName,
    #[command(flatten)]
    writer: WriterArguments,
    #[command(flatten)]
    transfer: TransferArguments,
}

pub async fn run_restore(Arguments { url, name, writer, transfer }: Arguments) -> Result<()> {
    let volume = transfer.connect_volume(&url).await?;
    let selector = VersionSelector::Named(name.clone());
    let open_source = async |snapshot: &Snapshot| Ok(RestoreSource::open(snapshot.clone()).await?);
    let restore = run_with_prepared_snapshot(&volume, &selector, open_source, async |source| {
        let check_manifest = |manifest: &_| Namespace::decode(manifest).map(drop);
        run_with_writer(&volume, &writer, check_manifest, async |writer| {
            let copied_bytes = source.restore_files(writer, &TransferBar::new("restoring")).await?;
            Ok((summarize_files(&writer.get_snapshot())?, ByteSize(copied_bytes)))
        })
        .await
    });
    let (summary, copied_size) = restore.await.with_context(|| format!("cannot restore {url}"))?;
    print_text(format_args!("restored snapshot {name}: {summary}, {copied_size} copied\n"))
}
