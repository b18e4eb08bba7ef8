//! Which requests yield to which.

use std::sync::Arc;

use tokio::sync::SetOnce;
use tokio::time::Instant;

/// The class of a request, which selects its queue and its backoff.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Polls, lease renewals and commits: queued only for a limit on the whole bucket, hedged
    /// repeatedly, and with short backoff.
    Control,
    /// Data that a caller is waiting for.
    Foreground,
    /// Data of a long scan: has a limit and a queue of its own, between the two others.
    Scan,
    /// Prefetch and maintenance: has a lower limit and a queue of its own, so that no foreground
    /// request waits behind it.
    Background,
}

/// The priority of a request that several callers can wait for. Clones share it, and it can rise
/// to foreground.
#[derive(Clone)]
pub struct SharedPriority {
    initial: Priority,
    promotion: Arc<SetOnce<()>>,
    /// From this time on, a control request does not wait for the bucket's limit.
    pub(crate) pacing_deadline: Option<Instant>,
    /// Whether a control request yields to the others under that limit, since no caller waits for it.
    pub(crate) is_periodic: bool,
}

impl From<Priority> for SharedPriority {
    fn from(initial: Priority) -> Self {
        Self { initial, promotion: Arc::default(), pacing_deadline: None, is_periodic: false }
    }
}

impl SharedPriority {
    /// Returns the priority that applies now.
    pub fn get_current(&self) -> Priority {
        match self.initial {
            Priority::Scan | Priority::Background if self.promotion.initialized() => {
                Priority::Foreground
            }
            priority => priority,
        }
    }

    /// Records that a caller with `priority` waits for the request too.
    pub fn add_waiter(&self, priority: Priority) {
        if priority != Priority::Background && priority != self.initial {
            self.promotion.set(()).unwrap_or(());
        }
    }

    /// Whether another clone exists.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.promotion) > 1
    }

    /// Runs `admission`, a wait that only requests with `priority` have, which is below
    /// foreground. Returns `None` if this request has another priority, or as soon as it gets one.
    pub async fn run_while_at<T>(
        &self,
        priority: Priority,
        admission: impl Future<Output = T>,
    ) -> Option<T> {
        if self.initial != priority {
            return None;
        }
        tokio::select! {
            biased;
            _ = self.promotion.wait() => None,
            result = admission => Some(result),
        }
    }
}
