//! The `pailfs` command.

mod allocator;
mod cache_directory;
mod commands;
mod connection;
mod daemon;
mod election;
mod exported_wals;
mod local_path;
mod local_resources;
mod log_thread;
mod logging;
mod metrics;
mod mount_table;
mod output;
mod overlay_recovery;
mod peers;
mod recovery;
mod runtime;
mod serving;
mod session;
mod single_file;
mod socket_table;
mod standby;
mod start_mode;
mod startup;
mod status;
mod termination;
mod version_arguments;
mod writer_id_file;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use commands::{
    copy, export, extension_path, gc, import, install_extension, mount, repair, restore, serve,
    snapshot, unmount, upgrade, verify,
};
use futures::TryFutureExt;
use futures::future::LocalBoxFuture;
use writer_id_file::{WRITER_REPLACED_EXIT_CODE, WriterReplaced};

/// Keeps a DuckDB database file in an S3 bucket: one fenced writer, many snapshot readers.
///
/// A volume URL is s3://bucket/prefix. The store is configured like the AWS CLI: by
/// AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY, AWS_SESSION_TOKEN, AWS_REGION and AWS_ENDPOINT_URL,
/// by a profile (AWS_PROFILE), or by the role of the container or instance.
///
/// A volume can also be gs://bucket/prefix, with Google's Application Default Credentials,
/// az://container/prefix, with the Azure CLI's AZURE_STORAGE_* variables, or file:///directory.
#[derive(Parser)]
#[command(name = "pailfs", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Mount a volume; its files are under MOUNTPOINT/latest
    Mount(mount::Arguments),
    /// End a mount; a writer publishes all files first
    #[command(alias = "umount")]
    Unmount(unmount::Arguments),
    /// Mount a volume, run a command with PAILFS_DIRECTORY set to its files, and unmount
    Run(commands::run::Arguments),
    /// Name the volumes in a bucket
    List(commands::list::Arguments),
    /// Delete a volume, with its history and snapshots
    Delete(commands::delete::Arguments),
    /// Show the state of a volume, of a mount, or of all mounts of this user
    Status(commands::status::Arguments),
    /// Copy local DuckDB databases, with their WALs, into a volume
    Import(import::Arguments),
    /// Copy the files of a volume into a local directory, or its database into one file
    Export(export::Arguments),
    /// Copy one version of a volume into another volume; a repeat uploads only the changes, and --follow replicates
    Copy(copy::Arguments),
    /// End the replication into a target of `copy --follow`, so that it accepts a writer
    Promote(commands::promote::Arguments),
    /// Read every live object of a volume, and name the damaged ones
    Verify(verify::Arguments),
    /// Delete the objects that no one can read any more, without fencing the writer
    Gc(gc::Arguments),
    /// Create, list and delete named snapshots
    #[command(subcommand)]
    Snapshot(snapshot::Command),
    /// Create, list and publish branches: volumes that share the objects of another
    #[command(subcommand)]
    Branch(commands::branch::Command),
    /// List the restore points
    History(commands::history::Arguments),
    /// Show or set how long history is kept, without fencing the writer
    Retention(commands::retention::Arguments),
    /// Publish the files of a named snapshot or a restore point as the newest version
    Restore(restore::Arguments),
    /// Rebuild the damaged objects that can be derived or have a copy, and name the others
    Repair(repair::Arguments),
    /// Convert a volume to the newest storage format, which older releases cannot change
    Upgrade(upgrade::Arguments),
    /// Print the path of the DuckDB extension, for LOAD or INSTALL
    ExtensionPath,
    /// Put the DuckDB extension where DuckDB finds it by name; repeat after each upgrade
    InstallExtension(install_extension::Arguments),
    /// Serve volumes on Unix sockets; the extension runs this command
    #[command(hide = true)]
    Serve(serve::Arguments),
    /// Fail unless the standard input is a volume URL; the Python package runs this command
    #[command(hide = true)]
    CheckUrl,
    /// Stop or kill the clients of a paused or dead mount; a writer mount runs this command
    #[command(hide = true, name = pailfs_fuse::SUPERVISOR_COMMAND)]
    SuperviseClients,
}

/// Boxes the command's future. In one future for all commands, an unoptimized build would keep a copy
/// of each on the stack.
fn start_command(command: Command) -> LocalBoxFuture<'static, anyhow::Result<ExitCode>> {
    if !matches!(command, Command::Mount(_) | Command::Run(_) | Command::Serve(_)) {
        logging::start_command_logging();
    }
    let future: LocalBoxFuture<_> = match command {
        Command::Run(arguments) => {
            return Box::pin(commands::run::run_in_mount(arguments).map_ok(ExitCode::from));
        }
        Command::List(arguments) => Box::pin(commands::list::run_list(arguments)),
        Command::Delete(arguments) => Box::pin(commands::delete::run_delete(arguments)),
        Command::Mount(arguments) => Box::pin(mount::run_mount(arguments)),
        Command::Unmount(arguments) => Box::pin(async move { unmount::run_unmount(&arguments) }),
        Command::Status(arguments) => Box::pin(commands::status::run_status(arguments)),
        Command::Import(arguments) => Box::pin(import::run_import(arguments)),
        Command::Export(arguments) => Box::pin(export::run_export(arguments)),
        Command::Copy(arguments) => Box::pin(copy::run_copy(arguments)),
        Command::Promote(arguments) => Box::pin(commands::promote::run_promote(arguments)),
        Command::Verify(arguments) => Box::pin(verify::run_verify(arguments)),
        Command::Restore(arguments) => Box::pin(restore::run_restore(arguments)),
        Command::Repair(arguments) => Box::pin(repair::run_repair(arguments)),
        Command::Serve(arguments) => Box::pin(serve::run_serve(arguments)),
        Command::CheckUrl => {
            Box::pin(async { connection::parse_url(&io::read_to_string(io::stdin())?).map(drop) })
        }
        Command::SuperviseClients => Box::pin(async move { mount::supervise_clients() }),
        Command::ExtensionPath => Box::pin(async move { extension_path::print_extension_path() }),
        Command::InstallExtension(arguments) => {
            Box::pin(async move { install_extension::run_install(arguments) })
        }
        Command::Upgrade(arguments) => Box::pin(upgrade::run_upgrade(arguments)),
        Command::Gc(arguments) => Box::pin(gc::run_gc(arguments)),
        Command::History(arguments) => Box::pin(commands::history::run_history(arguments)),
        Command::Retention(arguments) => Box::pin(commands::retention::run_retention(arguments)),
        Command::Branch(command) => Box::pin(commands::branch::run_branch(command)),
        Command::Snapshot(command) => Box::pin(snapshot::run_snapshot(command)),
    };
    Box::pin(future.map_ok(|()| ExitCode::SUCCESS))
}

fn run_in_runtime(command: Command) -> anyhow::Result<ExitCode> {
    // This process only starts another, so it needs no threads.
    if matches!(command, Command::Serve(_)) && !daemon::is_daemon() {
        return daemon::spawn_socket_daemon().map(|()| ExitCode::SUCCESS);
    }
    let thread_count = match command {
        // `serve` starts more once it has become the daemon.
        Command::CheckUrl | Command::SuperviseClients | Command::Serve(_) => 1,
        _ => runtime::count_worker_threads()?,
    };
    runtime::start_runtime(thread_count)?.block_on(async { start_command(command).await })
}

fn main() -> ExitCode {
    allocator::configure_buffer_arena();
    termination::install_panic_handler();
    termination::reset_child_signal();
    daemon::restore_process_name();
    match run_in_runtime(Arguments::parse().command) {
        Ok(exit_code) => exit_code,
        Err(error) => {
            // `eprintln` panics if standard error is a closed pipe.
            drop(writeln!(io::stderr(), "error: {}", connection::format_error(&error)));
            match error.is::<WriterReplaced>() {
                true => WRITER_REPLACED_EXIT_CODE.into(),
                false => ExitCode::FAILURE,
            }
        }
    }
}
