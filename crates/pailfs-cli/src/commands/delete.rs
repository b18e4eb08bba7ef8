//! `pailfs delete`.

use std::io;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use clap::Args;
use pailfs_engine::{Error, VolumeObjects};

use crate::connection::connect_for_command;
use crate::output::print_text;

#[derive(Args)]
pub struct Arguments {
    /// The volume: s3://bucket/prefix
    url: String,
    /// Do not ask for a confirmation
    #[arg(long, short)]
    yes: bool,
}

pub async fn run_delete(Arguments { url, yes }: Arguments) -> Result<()> {
    let volume = connect_for_command(&url).await?;
    let deletion = async {
        let plan = volume.plan_deletion().await.map_err(suggest_making_room)?;
        if !yes {
            confirm_deletion(&url, &plan.objects)?;
            // A paused writer can have resumed during the prompt.
            volume.plan_deletion().await?;
        }
        volume.delete_volume(&plan).await?;
        anyhow::Ok(plan.objects)
    };
    let objects = deletion.await.with_context(|| format!("cannot delete {url}"))?;
    print_text(format_args!("deleted {url}: {}\n", describe_objects(&objects)))?;
    if !objects.foreign.is_empty() {
        print_text(format_args!("kept {} objects that are not pailfs's\n", objects.foreign.len()))?;
    }
    Ok(())
}

/// Only a PUT can ask a writer whether it is alive, and the history of a live one must stay.
fn suggest_making_room(error: Error) -> anyhow::Error {
    if !error.is_out_of_space() {
        return error.into();
    }
    anyhow!(
        "{error}; its writer has not closed, and a full store cannot show whether it is running; \
         make room with `pailfs gc URL`, or give up the history with `pailfs retention URL 0s`"
    )
}

fn describe_objects(objects: &VolumeObjects) -> String {
    let size = ByteSize(objects.own.iter().map(|object| object.size).sum());
    format!("{} objects, {size}", objects.own.len())
}

fn confirm_deletion(url: &str, objects: &VolumeObjects) -> Result<()> {
    eprint!(
        "Delete {url} ({}), with its history and snapshots? This cannot be undone. [y/N] ",
        describe_objects(objects)
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).context("cannot read the answer")?;
    let is_confirmed = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
    ensure!(is_confirmed, "it was not confirmed; answer y, or pass --yes");
    Ok(())
}
