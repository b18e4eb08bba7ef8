//! Divides the process's file descriptors, so that no client takes those that another needs.
//!
//! Each volume and each session reserves enough to work, and is refused without them. A session's
//! further connections borrow the rest. At least a sixteenth remains for the store and the cache.

use pailfs_client::{Error, ErrorKind, Result};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

/// The control connection, the wait for changes, a read and one other call.
const RESERVED_CONNECTION_COUNT: usize = 4;
/// A session also has a descriptor of its client's process.
const SESSION_DESCRIPTOR_COUNT: u64 = RESERVED_CONNECTION_COUNT as u64 + 1;
/// The volume's listener.
const VOLUME_DESCRIPTOR_COUNT: u64 = 1;
/// The share of a volume with one session, including that of the store and the cache.
const LIMIT_PER_SESSION: u64 = 8;
/// Always left for the runtime, the log, the cache's files, the store, and connections to refuse.
const UNCOUNTED_DESCRIPTOR_COUNT: u64 = 48;

struct Usage {
    reserved_count: u64,
    borrowed_count: u64,
}

static USAGE: Mutex<Usage> = Mutex::new(Usage { reserved_count: 0, borrowed_count: 0 });

/// Returns its descriptors when it is dropped.
pub struct DescriptorPermit(Usage);

impl DescriptorPermit {
    /// Reserves the descriptors of a volume. Fails unless its first session fits too.
    pub fn reserve_volume() -> Result<Self> {
        Self::reserve_descriptors(VOLUME_DESCRIPTOR_COUNT, SESSION_DESCRIPTOR_COUNT)
    }

    fn reserve_session() -> Result<Self> {
        Self::reserve_descriptors(SESSION_DESCRIPTOR_COUNT, 0)
    }

    fn borrow_descriptor() -> Result<Self> {
        let permit = Usage { reserved_count: 0, borrowed_count: 1 };
        Self::acquire_permit(permit, |usage, limit| {
            usage.count_all() + UNCOUNTED_DESCRIPTOR_COUNT.max(limit / 8) < limit
        })
    }

    fn reserve_descriptors(reserved_count: u64, spare_count: u64) -> Result<Self> {
        let required_count = reserved_count + spare_count;
        Self::acquire_permit(Usage { reserved_count, borrowed_count: 0 }, |usage, limit| {
            usage.reserved_count + required_count <= limit.div_ceil(8) * 6
                && usage.count_all() + required_count + UNCOUNTED_DESCRIPTOR_COUNT.max(limit / 16)
                    <= limit
        })
    }

    fn acquire_permit(permit: Usage, has_capacity: impl Fn(&Usage, u64) -> bool) -> Result<Self> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let mut usage = USAGE.lock();
        if !has_capacity(&usage, limit) {
            let message = format!(
                "the daemon may open {limit} files, and its open volumes need them: raise the hard \
                 limit (ulimit -Hn) to {LIMIT_PER_SESSION} for each attachment of each process"
            );
            return Err(Error::new(ErrorKind::DaemonFailed, message));
        }
        usage.reserved_count += permit.reserved_count;
        usage.borrowed_count += permit.borrowed_count;
        Ok(Self(permit))
    }
}

impl Usage {
    fn count_all(&self) -> u64 {
        self.reserved_count + self.borrowed_count
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        let mut usage = USAGE.lock();
        usage.reserved_count -= self.0.reserved_count;
        usage.borrowed_count -= self.0.borrowed_count;
    }
}

/// The connections of one session.
pub(crate) struct SessionConnections {
    _reservation: DescriptorPermit,
    /// The number of connections, and a permit for each beyond the reserved ones.
    state: Mutex<(usize, Vec<DescriptorPermit>)>,
}

impl SessionConnections {
    /// Counts the control connection.
    pub fn new() -> Result<Self> {
        let _reservation = DescriptorPermit::reserve_session()?;
        Ok(Self { _reservation, state: Mutex::new((1, Vec::new())) })
    }

    /// After an error, the client waits for one of its other connections.
    pub fn add_connection(&self) -> Result<()> {
        let (connection_count, permits) = &mut *self.state.lock();
        if *connection_count >= RESERVED_CONNECTION_COUNT {
            permits.push(DescriptorPermit::borrow_descriptor()?);
        }
        *connection_count += 1;
        Ok(())
    }

    pub fn remove_connection(&self) {
        let (connection_count, permits) = &mut *self.state.lock();
        *connection_count -= 1;
        permits.pop();
    }
}
