//! The clock, the randomness and the task spawner, as parameters so that a simulation can
//! replace them.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;

/// A time that another process can compare with its own.
pub struct HostTime {
    /// Equal for the processes that share a monotonic clock. Has no whitespace.
    pub boot_id: String,
    /// The time on that clock.
    pub monotonic: Duration,
    /// The time since 1970 on the machine's wall clock.
    pub wall: Duration,
}

impl HostTime {
    /// Whether both times are from one boot of one machine.
    pub fn shares_monotonic_clock(&self, other: &Self) -> bool {
        !self.boot_id.is_empty() && self.boot_id == other.boot_id
    }

    /// Returns the time since `earlier`: on the monotonic clock if they share one.
    pub fn get_duration_since(&self, earlier: &Self) -> Duration {
        match self.shares_monotonic_clock(earlier) {
            true => self.monotonic.saturating_sub(earlier.monotonic),
            false => self.wall.saturating_sub(earlier.wall),
        }
    }
}

/// Everything nondeterministic that the storage code uses, apart from the store and Tokio timers.
pub trait Platform: Send + Sync + 'static {
    /// Returns the time on a monotonic clock that keeps counting while the machine is suspended.
    fn get_time(&self) -> Duration;
    /// Returns how much time [`Platform::get_time`] can have omitted since it returned `start`, as in a
    /// restored virtual machine. It can be too high, so it may only revoke a confirmation.
    fn measure_omitted_time(&self, _start: Duration) -> Duration {
        Duration::ZERO
    }
    /// Returns the machine's clocks. By default, all processes share [`Platform::get_time`].
    fn read_host_time(&self) -> HostTime {
        HostTime { boot_id: String::new(), monotonic: self.get_time(), wall: self.get_time() }
    }
    /// Returns [`HostTime::wall`], without the cost of reading the boot id.
    fn read_wall_clock(&self) -> Duration {
        self.read_host_time().wall
    }
    /// Returns a uniformly distributed random number.
    fn generate_random(&self) -> u64;
    /// Runs `task` in the background.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
    /// Whether the tasks have been ended, as by a crash. One that is still running must not act.
    fn has_ended(&self) -> bool {
        false
    }
}

/// The operating system, and the Tokio runtime in which the value was created.
pub struct SystemPlatform(tokio::runtime::Handle);

impl Default for SystemPlatform {
    fn default() -> Self {
        // Only the pauses after the first call are detected.
        pailfs_clock::measure_omitted_time(Duration::ZERO);
        Self(tokio::runtime::Handle::current())
    }
}

impl Platform for SystemPlatform {
    fn get_time(&self) -> Duration {
        pailfs_clock::read_clock()
    }

    fn measure_omitted_time(&self, start: Duration) -> Duration {
        pailfs_clock::measure_omitted_time(start)
    }

    fn read_host_time(&self) -> HostTime {
        let boot_id =
            std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let wall = self.read_wall_clock();
        HostTime { boot_id: boot_id.trim().into(), monotonic: self.get_time(), wall }
    }

    fn read_wall_clock(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
}
