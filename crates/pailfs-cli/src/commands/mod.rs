//! One module for each subcommand.

pub mod gc;
pub mod mount;
mod mount_arguments;
pub mod snapshot;
pub mod status;
pub mod unmount;
