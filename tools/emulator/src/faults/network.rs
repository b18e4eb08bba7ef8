//! Latency, bandwidth and request rate limits, for all clients or for one.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use s3s::S3ErrorCode;
use serde::Deserialize;

use super::random::create_generator;
use super::rate_limits::{RateLimits, Scope};
use super::realistic::{self, RunningWrites};
use crate::request::RequestSummary;

/// The error code of a 429 for the write rate of one key.
pub const KEY_REFUSAL_CODE: &str = "TooManyRequests";
const SLOW_TAIL_DELAY: Range<Duration> = Duration::from_millis(300)..Duration::from_millis(1200);

/// How the store behaves without a fault rule.
#[derive(clap::ValueEnum, Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum StoreProfile {
    /// Every request has a latency in one range.
    Uniform,
    /// Lognormal latencies by operation, stalls, 503s, 409s, and S3's limits for each prefix.
    Realistic,
}

/// A partial set of network parameters. An unset field keeps its previous value.
#[derive(clap::Args, Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSettings {
    /// `realistic` replaces the latency range, and the limits for each prefix that are not given.
    #[arg(long, value_enum, env = "PAILFS_EMULATOR_PROFILE")]
    profile: Option<StoreProfile>,

    /// Latency of each request in milliseconds: a uniform range MIN-MAX, or one value.
    #[arg(long, value_name = "MIN-MAX", default_value = "50-150", value_parser = parse_latency)]
    latency_ms: Option<(u32, u32)>,

    /// Bandwidth of each request in bytes a second. 0 is unlimited.
    #[arg(long, value_name = "BYTES", default_value = "90000000")]
    bandwidth: Option<u64>,

    /// GET and HEAD requests a second above which the response is 503 SlowDown. 0 is unlimited.
    #[arg(long, value_name = "RATE")]
    read_rate: Option<u32>,

    /// The same limit for PUT, POST and DELETE requests.
    #[arg(long, value_name = "RATE")]
    write_rate: Option<u32>,

    /// The limit of reads for each prefix, which is a key up to its last slash.
    #[arg(long, value_name = "RATE")]
    prefix_read_rate: Option<u32>,

    /// The limit of writes for each prefix.
    #[arg(long, value_name = "RATE")]
    prefix_write_rate: Option<u32>,

    /// The limit of writes for each key.
    #[arg(long, value_name = "RATE")]
    key_write_rate: Option<u32>,

    /// The status above that limit: 503, or 429 with a message that names the object.
    #[arg(long, value_name = "STATUS")]
    key_write_status: Option<u16>,
}

fn parse_latency(text: &str) -> Result<(u32, u32), std::num::ParseIntError> {
    let (minimum, maximum) = text.split_once('-').unwrap_or((text, text));
    Ok((minimum.parse()?, maximum.parse()?))
}

#[derive(Default)]
struct ClientSettings {
    profile: Option<StoreProfile>,
    latency_ms: Option<(u32, u32)>,
    bandwidth: Option<u64>,
    key_write_status: Option<u16>,
    read_limits: RateLimits,
    write_limits: RateLimits,
}

/// The network parameters drawn for one request.
#[derive(Default)]
pub struct Link {
    /// The part of the latency that elapses before the request is applied.
    pub request_delay: Duration,
    /// The part that elapses afterwards.
    pub response_delay: Duration,
    /// Bytes a second, or 0 for unlimited.
    pub bandwidth: u64,
    /// The error that the request gets, unless a rule selects it.
    pub refusal: Option<S3ErrorCode>,
}

/// The network between the clients and the store.
pub struct Network {
    /// Settings by client name. The key `None` has those of all clients.
    clients: Mutex<HashMap<Option<String>, ClientSettings>>,
    running_writes: RunningWrites,
    /// Latency generators by client name.
    generators: Mutex<HashMap<String, SmallRng>>,
    seed: u64,
    slow_tail_probability: f64,
}

impl Network {
    /// Creates a network in which `settings` apply to all clients.
    pub fn new(
        settings: NetworkSettings,
        seed: u64,
        slow_tail_probability: f64,
    ) -> anyhow::Result<Self> {
        let is_valid = (0.0..=1.0).contains(&slow_tail_probability);
        ensure!(is_valid, "--slow-tail must be between 0 and 1, got {slow_tail_probability}");
        let network = Self {
            clients: Mutex::default(),
            running_writes: RunningWrites::default(),
            generators: Mutex::default(),
            seed,
            slow_tail_probability,
        };
        network.update_settings(None, settings)?;
        Ok(network)
    }

    /// Applies the fields that are set in `settings` to `client`, or to all clients.
    pub fn update_settings(
        &self,
        client: Option<String>,
        settings: NetworkSettings,
    ) -> anyhow::Result<()> {
        if let Some((minimum, maximum)) = settings.latency_ms {
            ensure!(minimum <= maximum, "latency minimum {minimum} exceeds maximum {maximum}");
        }
        if let Some(status) = settings.key_write_status {
            ensure!(
                matches!(status, 429 | 503),
                "key_write_status must be 429 or 503, not {status}"
            );
        }
        let mut clients = self.clients.lock();
        let current = clients.entry(client).or_default();
        let implied_profile = settings.latency_ms.map(|_| StoreProfile::Uniform);
        current.profile = settings.profile.or(implied_profile).or(current.profile);
        current.latency_ms = settings.latency_ms.or(current.latency_ms);
        current.bandwidth = settings.bandwidth.or(current.bandwidth);
        current.key_write_status = settings.key_write_status.or(current.key_write_status);
        let get_default = |rate| {
            settings.profile.map(|name| if name == StoreProfile::Realistic { rate } else { 0 })
        };
        let prefix_read_rate =
            settings.prefix_read_rate.or(get_default(realistic::PREFIX_READ_RATE));
        let prefix_write_rate =
            settings.prefix_write_rate.or(get_default(realistic::PREFIX_WRITE_RATE));
        current.read_limits.set_rate(Scope::Store, settings.read_rate);
        current.read_limits.set_rate(Scope::Prefix, prefix_read_rate);
        current.write_limits.set_rate(Scope::Store, settings.write_rate);
        current.write_limits.set_rate(Scope::Prefix, prefix_write_rate);
        current.write_limits.set_rate(Scope::Key, settings.key_write_rate);
        Ok(())
    }

    /// Draws the parameters of one request. A client's profile, latency and bandwidth override those
    /// of all clients; its rate limits apply in addition to the shared ones.
    pub fn draw_link(&self, summary: &RequestSummary) -> Link {
        let (mut profile, mut latency_ms, mut bandwidth) = (None, None, None);
        let (mut clients, mut throttling) = (self.clients.lock(), None);
        for name in [Some(summary.client.clone()), None] {
            let Some(settings) = clients.get_mut(&name) else { continue };
            profile = profile.or(settings.profile);
            latency_ms = latency_ms.or(settings.latency_ms);
            bandwidth = bandwidth.or(settings.bandwidth);
            let is_read = summary.method.is_safe();
            let limits =
                if is_read { &mut settings.read_limits } else { &mut settings.write_limits };
            throttling = throttling.or_else(|| {
                Some(
                    match (limits.acquire_tokens(&summary.key).err()?, settings.key_write_status) {
                        (Scope::Key, Some(429)) => S3ErrorCode::Custom(KEY_REFUSAL_CODE.into()),
                        _ => S3ErrorCode::SlowDown,
                    },
                )
            });
        }
        let mut generators = self.generators.lock();
        let generator = generators
            .entry(summary.client.clone())
            .or_insert_with_key(|client| create_generator(self.seed, client));
        let (latency, refusal) = if profile == Some(StoreProfile::Realistic) {
            realistic::draw_behavior(summary, &self.running_writes, generator)
        } else {
            let (minimum, maximum) = latency_ms.unwrap_or_default();
            (Duration::from_millis(generator.random_range(minimum..=maximum).into()), None)
        };
        let refusal = throttling.or(refusal);
        let mut delays = [latency / 2; 2];
        // Without a tail, no draw changes the sequence of latencies.
        if self.slow_tail_probability > 0.0 && generator.random_bool(self.slow_tail_probability) {
            let index = generator.random_range(0..delays.len());
            delays[index] += generator.random_range(SLOW_TAIL_DELAY);
        }
        let [request_delay, response_delay] = delays;
        Link { request_delay, response_delay, bandwidth: bandwidth.unwrap_or(0), refusal }
    }
}
