//! Command-line options.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::Parser;
use http::Uri;

use crate::faults::network::NetworkSettings;
use crate::faults::rules::RuleSpec;
use crate::store::ConditionMode;

/// An S3-compatible test server with fault injection. Prints its endpoint when ready.
#[derive(Parser)]
#[command(version)]
pub struct Options {
    /// Address to listen on. Port 0 selects a free port.
    #[arg(long, default_value = "127.0.0.1:0")]
    pub listen: SocketAddr,

    /// Directory for objects. Repeat the option to distribute objects over several directories.
    #[arg(long = "data-dir", value_name = "DIRECTORY", required_unless_present_any = ["upstream", "shards"])]
    pub data_directories: Vec<PathBuf>,

    /// Bucket to create at startup if it does not exist. Repeatable.
    #[arg(long = "bucket", value_name = "NAME")]
    pub buckets: Vec<String>,

    /// Forward requests to this http:// S3 endpoint instead of storing objects.
    #[arg(
        long,
        value_name = "URL",
        conflicts_with_all = ["data_directories", "buckets", "conditions"]
    )]
    pub upstream: Option<Uri>,

    /// Route each key to one of these emulators, whose options and faults apply. Repeatable.
    #[arg(
        long = "shard",
        value_name = "URL",
        conflicts_with_all = [
            "data_directories", "buckets", "conditions", "upstream", "rules", "NetworkSettings"
        ]
    )]
    pub shards: Vec<Uri>,

    /// Access key id. `KEY-NAME` is accepted too, and identifies the client NAME.
    #[arg(long, env = "PAILFS_EMULATOR_ACCESS_KEY", default_value = "emulator")]
    pub access_key: String,

    /// Secret access key.
    #[arg(
        long,
        env = "PAILFS_EMULATOR_SECRET_KEY",
        hide_env_values = true,
        default_value = "emulator-secret"
    )]
    pub secret_key: String,

    /// Serve the requests that have no AWS signature as Google Cloud Storage. The secret key is the
    /// access token.
    #[arg(long, conflicts_with_all = ["upstream", "shards"])]
    pub gcs: bool,

    /// With --gcs, the writes and deletes a second of one name above which the response is 429. 0 is
    /// unlimited.
    #[arg(
        long,
        value_name = "RATE",
        env = "PAILFS_EMULATOR_GCS_MUTATION_RATE",
        default_value_t = 1
    )]
    pub gcs_mutation_rate: u32,

    /// Lifetime of the sessions of a directory bucket, which is one whose name ends with `--x-s3`.
    #[arg(
        long,
        value_name = "SECONDS",
        env = "PAILFS_EMULATOR_SESSION_SECONDS",
        default_value_t = 300
    )]
    pub session_seconds: u32,

    /// How the store evaluates If-Match and If-None-Match on writes.
    #[arg(long, value_enum, default_value_t)]
    pub conditions: ConditionMode,

    /// A fault rule as JSON, such as '{"action":"error","probability":0.01}'. Repeatable.
    #[arg(long = "rule", value_name = "JSON", value_parser = parse_rule)]
    pub rules: Vec<RuleSpec>,

    /// Seed of the latencies and of the rules that have a probability.
    #[arg(long, env = "PAILFS_EMULATOR_SEED", default_value_t = 0)]
    pub seed: u64,

    /// The probability that a request takes 0.3 to 1.2 s longer, before or after it is applied.
    #[arg(long, value_name = "PROBABILITY", default_value_t = 0.0)]
    #[arg(env = "PAILFS_EMULATOR_SLOW_TAIL")]
    pub slow_tail: f64,

    /// Exit when standard input closes. With a pipe, the server does not outlive its parent.
    #[arg(long)]
    pub exit_on_stdin_eof: bool,

    #[command(flatten)]
    pub network: NetworkSettings,
}

fn parse_rule(text: &str) -> serde_json::Result<RuleSpec> {
    serde_json::from_str(text)
}
