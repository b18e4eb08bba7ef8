//! One module for each subcommand.

pub mod branch;
pub mod copy;
pub mod daemon_arguments;
pub mod delete;
pub mod export;
pub mod extension_path;
mod follow;
pub mod gc;
pub mod history;
pub mod import;
pub mod install_extension;
pub mod list;
pub mod mount;
pub mod promote;
pub mod repair;
pub mod restore;
pub mod retention;
pub mod run;
pub mod serve;
pub mod snapshot;
pub mod status;
pub mod transfer_arguments;
pub mod unmount;
pub mod upgrade;
pub mod verify;
