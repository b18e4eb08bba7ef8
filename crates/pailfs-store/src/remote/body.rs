//! An HTTP body that reports how much of it has been consumed, and that can be delayed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use tokio::time::{Instant, Sleep, sleep_until};

tokio::task_local! {
    static BODY_START_TIME: Instant;
}

/// Runs `request`, which sends its headers immediately, and its body at `start_time`. A backend
/// without HTTP is not delayed.
pub(crate) async fn delay_request_body<F: Future>(start_time: Instant, request: F) -> F::Output {
    BODY_START_TIME.scope(start_time, request).await
}

/// Returns the `start_time` of the enclosing [`delay_request_body`], if there is one.
pub(crate) fn find_body_start_time() -> Option<Instant> {
    BODY_START_TIME.try_with(|time| *time).ok()
}

pub(super) struct MeteredBody<B> {
    inner: B,
    /// The rest of the last frame of `inner`.
    remainder: Bytes,
    max_frame_bytes: usize,
    offset: u64,
    report_offset: Box<dyn Fn(u64) + Send + Sync>,
    delay: Option<Pin<Box<Sleep>>>,
}

impl<B> MeteredBody<B> {
    /// Splits the frames of `inner` at `max_frame_bytes`, and reports the end offset of each.
    pub fn new(
        inner: B,
        max_frame_bytes: usize,
        report_offset: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let report_offset = Box::new(report_offset);
        Self {
            inner,
            remainder: Bytes::new(),
            max_frame_bytes,
            offset: 0,
            report_offset,
            delay: None,
        }
    }

    /// Applies the enclosing [`delay_request_body`], if there is one.
    pub fn with_task_delay(self) -> Self {
        let delay = find_body_start_time().map(|time| Box::pin(sleep_until(time)));
        Self { delay, ..self }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for MeteredBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        if let Some(delay) = &mut self.delay {
            ready!(delay.as_mut().poll(context));
        }
        if self.remainder.is_empty() {
            let Some(frame) = ready!(Pin::new(&mut self.inner).poll_frame(context)?) else {
                return Poll::Ready(None);
            };
            match frame.into_data() {
                Ok(data) => self.remainder = data,
                Err(trailers) => return Poll::Ready(Some(Ok(trailers))),
            }
        }
        let length = self.remainder.len().min(self.max_frame_bytes);
        self.offset += length as u64;
        (self.report_offset)(self.offset);
        Poll::Ready(Some(Ok(Frame::data(self.remainder.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.inner.size_hint().exact();
        length.map_or_else(SizeHint::new, |length| {
            SizeHint::with_exact(length + self.remainder.len() as u64)
        })
    }
}
