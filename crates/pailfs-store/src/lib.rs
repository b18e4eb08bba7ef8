//! Bucket access with priorities, timeouts, retries and conditional writes.
