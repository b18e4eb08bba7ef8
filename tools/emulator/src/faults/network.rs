//! Latency, bandwidth and request rate limits, for all clients or for one.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::ensure;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Deserialize;

use super::random::create_generator;
use crate::request::RequestSummary;

/// A partial set of network parameters. An unset field keeps its previous value.
#[derive(clap::Args, Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkSettings {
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
}

fn parse_latency(text: &str) -> Result<(u32, u32), std::num::ParseIntError> {
    let (minimum, maximum) = text.split_once('-').unwrap_or((text, text));
    Ok((minimum.parse()?, maximum.parse()?))
}

/// A token bucket that holds one second of requests.
struct RateLimiter {
    rate: f64,
    token_count: f64,
    refilled_at: Instant,
}

impl RateLimiter {
    fn new(rate: u32) -> Option<Self> {
        let rate = f64::from(rate);
        (rate > 0.0).then(|| Self { rate, token_count: rate, refilled_at: Instant::now() })
    }

    fn acquire_token(&mut self) -> bool {
        let now = Instant::now();
        let refill = (now - self.refilled_at).as_secs_f64() * self.rate;
        self.token_count = (self.token_count + refill).min(self.rate);
        self.refilled_at = now;
        let is_available = self.token_count >= 1.0;
        if is_available {
            self.token_count -= 1.0;
        }
        is_available
    }
}

#[derive(Default)]
struct Profile {
    latency_ms: Option<(u32, u32)>,
    bandwidth: Option<u64>,
    read_limiter: Option<RateLimiter>,
    write_limiter: Option<RateLimiter>,
}

/// The network parameters drawn for one request.
#[derive(Default)]
pub struct Link {
    /// Half of the latency. It elapses once before the request is applied and once after.
    pub one_way_delay: Duration,
    /// Bytes a second, or 0 for unlimited.
    pub bandwidth: u64,
    pub is_throttled: bool,
}

/// The network between the clients and the store.
pub struct Network {
    /// Profiles by client name. The key `None` is the profile of all clients.
    profiles: Mutex<HashMap<Option<String>, Profile>>,
    /// Latency generators by client name.
    generators: Mutex<HashMap<String, SmallRng>>,
    seed: u64,
}

impl Network {
    /// Creates a network in which `settings` apply to all clients.
    pub fn new(settings: NetworkSettings, seed: u64) -> anyhow::Result<Self> {
        let network = Self { profiles: Mutex::default(), generators: Mutex::default(), seed };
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
        let mut profiles = self.profiles.lock();
        let profile = profiles.entry(client).or_default();
        profile.latency_ms = settings.latency_ms.or(profile.latency_ms);
        profile.bandwidth = settings.bandwidth.or(profile.bandwidth);
        if let Some(rate) = settings.read_rate {
            profile.read_limiter = RateLimiter::new(rate);
        }
        if let Some(rate) = settings.write_rate {
            profile.write_limiter = RateLimiter::new(rate);
        }
        Ok(())
    }

    /// Draws the parameters of one request. A client's latency and bandwidth override those of
    /// all clients; its rate limits apply in addition to the shared ones.
    pub fn draw_link(&self, summary: &RequestSummary) -> Link {
        let (mut latency_ms, mut bandwidth, mut is_throttled) = (None, None, false);
        let mut profiles = self.profiles.lock();
        for name in [Some(summary.client.clone()), None] {
            let Some(profile) = profiles.get_mut(&name) else { continue };
            latency_ms = latency_ms.or(profile.latency_ms);
            bandwidth = bandwidth.or(profile.bandwidth);
            let is_read = summary.method.is_safe();
            let limiter =
                if is_read { &mut profile.read_limiter } else { &mut profile.write_limiter };
            is_throttled =
                is_throttled || limiter.as_mut().is_some_and(|limiter| !limiter.acquire_token());
        }
        let (minimum, maximum) = latency_ms.unwrap_or_default();
        let mut generators = self.generators.lock();
        let generator = generators
            .entry(summary.client.clone())
            .or_insert_with_key(|client| create_generator(self.seed, client));
        let latency = Duration::from_millis(generator.random_range(minimum..=maximum).into());
        Link { one_way_delay: latency / 2, bandwidth: bandwidth.unwrap_or(0), is_throttled }
    }
}
