//! The order in which waiting requests are admitted: classes by weight, and the volumes of a class in
//! rotation. So no class and no volume starves.

use std::collections::{HashMap, VecDeque};

use tokio::sync::oneshot::Sender;

/// In the order of urgency.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    Control,
    Foreground,
    Scan,
    Poll,
    Background,
}

const CLASSES: [Class; 5] =
    [Class::Control, Class::Foreground, Class::Scan, Class::Poll, Class::Background];

impl Class {
    /// Returns the virtual time that one admission takes. The class's share is inverse to it.
    fn get_cost(self) -> u64 {
        match self {
            Self::Control => 1,
            Self::Foreground => 4,
            Self::Scan | Self::Poll => 16,
            Self::Background => 64,
        }
    }
}

#[derive(Default)]
pub(super) struct Queues {
    queues: [Queue; CLASSES.len()],
    virtual_time: u64,
}

#[derive(Default)]
struct Queue {
    /// The virtual time of the next admission.
    due_at: u64,
    /// The keys of `waiters`, in the order of their next admissions.
    volume_ids: VecDeque<u64>,
    waiters: HashMap<u64, VecDeque<Sender<()>>>,
}

impl Queue {
    /// Admits the first waiter of the next volume, and returns false if there is none.
    fn admit_next(&mut self) -> bool {
        while let Some(id) = self.volume_ids.pop_front() {
            let mut waiters = self.waiters.remove(&id).unwrap_or_default();
            // The send fails if the wait has been cancelled.
            let is_admitted =
                std::iter::from_fn(|| waiters.pop_front()).any(|waiter| waiter.send(()).is_ok());
            if !waiters.is_empty() {
                self.waiters.insert(id, waiters);
                self.volume_ids.push_back(id);
            }
            if is_admitted {
                return true;
            }
        }
        false
    }
}

impl Queues {
    pub fn add_waiter(&mut self, class: Class, volume_id: u64, waiter: Sender<()>) {
        let queue = &mut self.queues[class as usize];
        queue.due_at = queue.due_at.max(self.virtual_time);
        let waiters = queue.waiters.entry(volume_id).or_insert_with(|| {
            queue.volume_ids.push_back(volume_id);
            VecDeque::new()
        });
        waiters.push_back(waiter);
    }

    fn list_waiting_classes(&self) -> impl Iterator<Item = Class> {
        CLASSES.into_iter().filter(|&class| !self.queues[class as usize].volume_ids.is_empty())
    }

    /// Returns the most urgent class that has a waiter.
    pub fn find_first_class(&self) -> Option<Class> {
        self.list_waiting_classes().next()
    }

    /// Admits one waiter, and returns false if there is none.
    pub fn admit_next(&mut self) -> bool {
        loop {
            let get_due_time = |&class: &Class| self.queues[class as usize].due_at;
            let Some(class) = self.list_waiting_classes().min_by_key(get_due_time) else {
                return false;
            };
            let queue = &mut self.queues[class as usize];
            if queue.admit_next() {
                self.virtual_time = queue.due_at;
                queue.due_at += class.get_cost();
                return true;
            }
        }
    }
}
