//! An S3-compatible test server with fault injection and request counters.
//!
//! A request passes through `server` (sockets), `faults` (latency, throttling and rules) and
//! `backend`, which is either the on-disk `store` or a proxy to another S3 server. `control`
//! changes the faults and reads the `counters` at run time. A `router` has none of these: it
//! forwards each request to other emulators.

mod backend;
mod control;
mod counters;
mod faults;
mod options;
mod request;
mod router;
mod server;
mod store;
mod upstream;

use std::sync::Arc;

use anyhow::Context;
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::backend::Backend;
use crate::faults::network::Network;
use crate::faults::rules::Rules;
use crate::options::Options;
use crate::server::{Emulator, ListenerIdentity};

/// Tokio's default of 512 threads costs more CPU in lock contention than it gains in I/O depth.
const BLOCKING_THREAD_COUNT: usize = 64;

fn main() -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.enable_all().max_blocking_threads(BLOCKING_THREAD_COUNT).build()?;
    runtime.block_on(run_server(Options::parse()))
}

async fn run_server(options: Options) -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })
        .context("cannot raise the open file limit")?;
    let mut terminate = signal(SignalKind::terminate())?;

    let emulator = Arc::new(Emulator {
        network: Network::new(options.network, options.seed, options.slow_tail)?,
        backend: Backend::open(&options)?,
        rules: Rules::new(options.seed),
        counters: Default::default(),
        access_key: options.access_key,
        listen_ip: options.listen.ip(),
        silenced_clients: tokio::sync::broadcast::Sender::new(64),
    });
    for rule in options.rules {
        emulator.rules.add_rule(rule)?;
    }
    let endpoint = emulator.start_listener(options.listen.port(), ListenerIdentity::default())?;
    println!("{endpoint}");

    if options.exit_on_stdin_eof {
        std::thread::spawn(|| {
            let result = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(result.is_err().into());
        });
    }
    tokio::select! {
        _ = terminate.recv() => {}
        result = tokio::signal::ctrl_c() => result?,
    }
    Ok(())
}
