//! The clock, the randomness and the task spawner, as parameters so that a simulation can
//! replace them.

use std::time::Duration;

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};

/// Everything nondeterministic that the storage code uses, apart from the store and Tokio timers.
pub trait Platform: Send + Sync + 'static {
    /// Returns the time on a monotonic clock that keeps counting while the machine is suspended.
    fn get_time(&self) -> Duration;
    /// Returns a uniformly distributed random number.
    fn generate_random(&self) -> u64;
    /// Runs `task` in the background.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);
}

/// The operating system, and the Tokio runtime in which the value was created.
pub struct SystemPlatform(tokio::runtime::Handle);

impl Default for SystemPlatform {
    fn default() -> Self {
        Self(tokio::runtime::Handle::current())
    }
}

impl Platform for SystemPlatform {
    fn get_time(&self) -> Duration {
        Duration::try_from(clock_gettime(ClockId::Boottime)).expect("boot time is not negative")
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        self.0.spawn(task);
    }
}
