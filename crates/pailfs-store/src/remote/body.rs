//! An HTTP body that reports how much of it has been consumed.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};

pub(super) struct MeteredBody<B> {
    inner: B,
    /// The rest of the last frame of `inner`.
    remainder: Bytes,
    max_frame_bytes: usize,
    offset: u64,
    report_offset: Box<dyn Fn(u64) + Send + Sync>,
}

impl<B> MeteredBody<B> {
    /// Splits the frames of `inner` at `max_frame_bytes`, and reports the end offset of each.
    pub fn new(
        inner: B,
        max_frame_bytes: usize,
        report_offset: impl Fn(u64) + Send + Sync + 'static,
    ) -> Self {
        let report_offset = Box::new(report_offset);
        Self { inner, remainder: Bytes::new(), max_frame_bytes, offset: 0, report_offset }
    }
}

impl<B: Body<Data = Bytes> + Unpin> Body for MeteredBody<B> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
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
