//! How busy the CPUs are that this process can use, whichever process or kernel thread uses them.

use std::fs::read_to_string;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel counts CPU time in ticks of 10 ms, so a shorter interval would be imprecise.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Cumulative CPU time, in any unit: what was used, and what could have been used.
#[derive(Debug, Clone, Copy, PartialEq)]
struct CpuTime {
    used: f64,
    capacity: f64,
}

/// The time of the process's CPUs, and that of its container's quota.
type Sample = [Option<CpuTime>; 2];

#[derive(Default)]
pub(super) struct CpuLoad {
    sample: Sample,
    sampled_at: Duration,
    busy_share: f64,
}

/// Adds up the lines of `cpus` in `stat`, which has the format of proc_stat(5). Stolen time is used.
fn parse_cpu_time(stat: &str, cpus: &CpuSet) -> Option<CpuTime> {
    let parse_line = |line: &str| {
        let (cpu, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        cpu.parse().ok().filter(|&cpu| cpu < CpuSet::MAX_CPU && cpus.is_set(cpu))?;
        let ticks: Vec<f64> = fields.split(' ').map_while(|field| field.parse().ok()).collect();
        let [user, nice, system, idle, iowait, irq, softirq, steal] = *ticks.first_chunk()?;
        let used = user + nice + system + irq + softirq + steal;
        Some(CpuTime { used, capacity: used + idle + iowait })
    };
    stat.lines().filter_map(parse_line).reduce(|total, time| CpuTime {
        used: total.used + time.used,
        capacity: total.capacity + time.capacity,
    })
}

/// Parses a cgroup's `cpu.max` and `cpu.stat` at the time `now`. Returns `None` if it has no quota.
fn parse_quota_time(max: &str, stat: &str, now: Duration) -> Option<CpuTime> {
    let (quota, period) = max.trim().split_once(' ')?;
    let cpu_count = quota.parse::<f64>().ok()? / period.parse::<f64>().ok()?;
    let used = stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?.parse().ok()?;
    Some(CpuTime { used, capacity: cpu_count * now.as_micros() as f64 })
}

fn read_sample(now: Duration) -> Sample {
    let read_text = |path| read_to_string(path).unwrap_or_default();
    let (max, stat) = (read_text("/sys/fs/cgroup/cpu.max"), read_text("/sys/fs/cgroup/cpu.stat"));
    let cpus = sched_getaffinity(None).unwrap_or_default();
    [parse_cpu_time(&read_text("/proc/stat"), &cpus), parse_quota_time(&max, &stat, now)]
}

fn compute_busy_share(earlier: Sample, later: Sample) -> f64 {
    let pairs = earlier.into_iter().zip(later).filter_map(|(earlier, later)| earlier.zip(later));
    let shares = pairs.map(|(a, b)| (b.used - a.used) / (b.capacity - a.capacity));
    // `max` ignores the NaN of counters that do not advance.
    shares.fold(0.0, f64::max)
}

impl CpuLoad {
    /// Returns the busy share, from 0 to 1, between the last two samples. Takes one if it is due.
    pub fn measure_busy_share(&mut self, now: Duration) -> f64 {
        if now - self.sampled_at >= SAMPLE_INTERVAL {
            let sample = read_sample(now);
            self.busy_share = compute_busy_share(self.sample, sample);
            (self.sample, self.sampled_at) = (sample, now);
        }
        self.busy_share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_only_the_cpus_of_the_process() {
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 9 9 9 9 9 9 9 9 0 0\n\
            cpu1 1 2 3 40 50 6 7 8 0 0\ncpu2 100 0 0 100 0 0 0 0 0 0\nintr 1 2 3 4 5 6 7 8\n";
        let mut cpus = CpuSet::new();
        assert_eq!(parse_cpu_time(stat, &cpus), None);
        [1, 2].into_iter().for_each(|cpu| cpus.set(cpu));
        assert_eq!(parse_cpu_time(stat, &cpus), Some(CpuTime { used: 127.0, capacity: 317.0 }));
    }

    #[test]
    fn a_used_quota_is_busy_on_an_idle_machine() {
        let create_sample = |max, seconds: u32| {
            let machine = CpuTime { used: seconds.into(), capacity: f64::from(seconds) * 8.0 };
            let stat = format!("usage_usec {}\nuser_usec 1\n", seconds * 1_500_000);
            [Some(machine), parse_quota_time(max, &stat, Duration::from_secs(seconds.into()))]
        };
        let compute_share = |max| compute_busy_share(create_sample(max, 5), create_sample(max, 7));
        assert_eq!(
            ["200000 100000\n", "max 100000\n", ""].map(compute_share),
            [0.75, 0.125, 0.125]
        );
    }

    #[test]
    fn counters_that_do_not_advance_are_idle() {
        let sample = [Some(CpuTime { used: 0.0, capacity: 0.0 }), None];
        assert_eq!(compute_busy_share(sample, sample), 0.0);
    }

    #[test]
    fn reads_the_counters_of_this_machine() {
        assert!(read_sample(Duration::ZERO)[0].is_some_and(|time| time.capacity > time.used));
    }
}
