//! Turns a library's panic on a malformed reply into a failure of that request.

use std::panic::AssertUnwindSafe;

use futures::FutureExt;

tokio::task_local! {
    static CONTAINED_SCOPE: ();
}

/// Returns whether this thread's panic only fails a request, and so need not end the process.
pub fn is_panic_contained() -> bool {
    CONTAINED_SCOPE.try_with(|()| ()).is_ok()
}

/// Returns `None` if `request` panics.
pub(super) async fn contain_panic<T>(request: impl Future<Output = T>) -> Option<T> {
    CONTAINED_SCOPE.scope((), AssertUnwindSafe(request).catch_unwind()).await.ok()
}
