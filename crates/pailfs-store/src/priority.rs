//! Which requests yield to which.

use std::sync::Arc;

use tokio::sync::SetOnce;

/// The class of a request, which selects its queue and its backoff.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Polls, lease renewals and commits: never queued, hedged repeatedly, and with short backoff.
    Control,
    /// Data that a caller is waiting for.
    Foreground,
    /// Prefetch and maintenance: has a lower limit and a queue of its own, so that no foreground
    /// request waits behind it.
    Background,
}

/// The priority of a request that several callers can wait for. Clones share it, and it can rise
/// from background to foreground.
#[derive(Clone)]
pub struct SharedPriority {
    initial: Priority,
    promotion: Arc<SetOnce<()>>,
}

impl From<Priority> for SharedPriority {
    fn from(initial: Priority) -> Self {
        Self { initial, promotion: Arc::default() }
    }
}

impl SharedPriority {
    /// Returns the priority that applies now.
    pub fn get_current(&self) -> Priority {
        match self.initial {
            Priority::Background if self.promotion.initialized() => Priority::Foreground,
            priority => priority,
        }
    }

    /// Records that a caller with `priority` waits for the request too.
    pub fn add_waiter(&self, priority: Priority) {
        if priority != Priority::Background {
            self.promotion.set(()).unwrap_or(());
        }
    }

    /// Whether another clone exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.promotion) > 1
    }

    /// Runs `admission`, a wait that only background requests have. Returns `None` as soon as the
    /// priority is higher.
    pub async fn run_while_background<T>(&self, admission: impl Future<Output = T>) -> Option<T> {
        if self.initial != Priority::Background {
            return None;
        }
        tokio::select! {
            biased;
            _ = self.promotion.wait() => None,
            result = admission => Some(result),
        }
    }
}
