//! One module for each subcommand.

pub mod export;
pub mod gc;
pub mod import;
pub mod mount;
mod mount_arguments;
pub mod restore;
pub mod snapshot;
pub mod status;
mod transfer_arguments;
pub mod unmount;
pub mod verify;
