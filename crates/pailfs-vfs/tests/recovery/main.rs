//! The commands that back up and recover a volume, with faults of the store, on Tokio's paused clock.

#![allow(clippy::unwrap_used)]

mod bucket;
mod commands;
mod copy;
mod foreign_input;
mod full_store;
mod records;
mod window;
