//! The requests of one attempt: the original and its duplicates.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, abortable};
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use crate::progress::Transfer;

/// `F` resolves to the index of its request and the reply.
pub(crate) struct Requests<F> {
    replies: FuturesUnordered<Abortable<F>>,
    /// In the order of sending. The handle is `None` once the request has ended.
    transfers: Vec<(Arc<Transfer>, Option<AbortHandle>)>,
    pub last_sent_at: Instant,
}

impl<T, F: Future<Output = (usize, T)>> Requests<F> {
    pub fn new() -> Self {
        Self {
            replies: FuturesUnordered::new(),
            transfers: Vec::new(),
            last_sent_at: Instant::now(),
        }
    }

    /// `send` gets the transfer and the index of the new request.
    pub fn add_request(
        &mut self,
        transfer: Arc<Transfer>,
        send: impl Fn(Arc<Transfer>, usize) -> F,
    ) {
        let (reply, handle) = abortable(send(transfer.clone(), self.transfers.len()));
        self.replies.push(reply);
        self.transfers.push((transfer, Some(handle)));
        self.last_sent_at = Instant::now();
    }

    pub fn count_in_flight(&self) -> usize {
        self.transfers.iter().filter(|(_, handle)| handle.is_some()).count()
    }

    /// Returns the index and the reply of the next request that ends. One must be in flight.
    pub async fn wait_for_reply(&mut self) -> (usize, T) {
        loop {
            if let Ok((index, reply)) = self.replies.select_next_some().await {
                self.transfers[index].1 = None;
                return (index, reply);
            }
        }
    }

    pub fn get_transfer(&self, index: usize) -> &Transfer {
        &self.transfers[index].0
    }

    pub fn get_last_progress_time(&self) -> Option<Instant> {
        self.transfers.iter().filter_map(|(transfer, _)| transfer.get_last_progress_time()).max()
    }

    /// Whether the request at `index` has transferred nothing since the last one was sent.
    pub fn is_stalled(&self, index: usize) -> bool {
        self.get_transfer(index).get_last_progress_time().is_none_or(|at| at <= self.last_sent_at)
    }

    /// Cancels all requests but the one that is furthest ahead, unless that one is stalled.
    pub fn cancel_trailing_requests(&mut self) {
        let in_flight =
            (0..self.transfers.len()).filter(|&index| self.transfers[index].1.is_some());
        // The oldest wins a tie.
        let leader = in_flight.rev().max_by_key(|&index| self.get_transfer(index).get_offset());
        let Some(leader) = leader.filter(|&index| !self.is_stalled(index)) else { return };
        for (index, (_, handle)) in self.transfers.iter_mut().enumerate() {
            handle.take_if(|_| index != leader).inspect(AbortHandle::abort);
        }
    }
}
