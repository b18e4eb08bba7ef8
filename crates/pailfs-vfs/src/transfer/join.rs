//! A full outer join of two streams of one file's chunks.

use std::pin::Pin;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use pailfs_engine::ChunkKey;

/// Returns each index of `left` or `right`, with its value in both. They ascend by index, and so
/// does the result.
pub(super) fn join_by_index<L, R, E>(
    left: impl Stream<Item = Result<(ChunkKey, L), E>>,
    right: impl Stream<Item = Result<(ChunkKey, R), E>>,
) -> impl Stream<Item = Result<(u64, Option<L>, Option<R>), E>> {
    let sides = (Side::new(left), Side::new(right));
    stream::try_unfold(sides, |(mut left, mut right)| async move {
        let indexes = [left.peek_index().await?, right.peek_index().await?];
        let Some(index) = indexes.into_iter().flatten().min() else { return Ok(None) };
        Ok(Some(((index, left.take_value(index), right.take_value(index)), (left, right))))
    })
}

struct Side<S, T> {
    entries: Pin<Box<stream::Fuse<S>>>,
    next_entry: Option<(ChunkKey, T)>,
}

impl<S: Stream<Item = Result<(ChunkKey, T), E>>, T, E> Side<S, T> {
    fn new(entries: S) -> Self {
        Self { entries: Box::pin(entries.fuse()), next_entry: None }
    }

    async fn peek_index(&mut self) -> Result<Option<u64>, E> {
        if self.next_entry.is_none() {
            self.next_entry = self.entries.try_next().await?;
        }
        Ok(self.next_entry.as_ref().map(|(key, _)| key.index))
    }

    fn take_value(&mut self, index: u64) -> Option<T> {
        self.next_entry.take_if(|(key, _)| key.index == index).map(|(_, value)| value)
    }
}
