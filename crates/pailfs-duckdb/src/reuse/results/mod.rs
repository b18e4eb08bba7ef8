//! Complete results of queries: which are recorded, how long they are valid, and who waits for one.

mod admission;
mod executions;
mod stored;

pub use admission::{Admission, ExecutionTimer, is_cheap_execution};
pub use executions::{Claim, Executions};
pub use stored::{MAX_PAYLOAD_BYTES, ResultSource, StoredResult};
