//! Divides the process's file descriptors, so that no client takes those that another needs.
//!
//! Each volume and each session reserves enough to work, and is refused without them. A session's
//! further connections borrow the rest. At least a sixteenth remains, and limits the store's shared connections.

use pailfs_client::{Error, ErrorKind, Result};
use pailfs_store::{count_required_connections, set_max_connection_count};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

/// The control connection, the wait for changes, a read and one other call.
const RESERVED_CONNECTION_COUNT: usize = 4;
/// A session also has a descriptor of its client's process.
const SESSION_DESCRIPTOR_COUNT: u64 = RESERVED_CONNECTION_COUNT as u64 + 1;
/// The volume's listener.
const VOLUME_DESCRIPTOR_COUNT: u64 = 1;
/// A volume's connections to the store: one for a data request, and one for a control request.
const VOLUME_CONNECTION_COUNT: u64 = 2;
/// The share of a volume with one session, including that of the store and the cache.
const LIMIT_PER_SESSION: u64 = 10;
/// Those of the runtime, the log and the cache's files, and of connections to refuse.
const OWN_DESCRIPTOR_COUNT: u64 = 30;
/// Always left for [`OWN_DESCRIPTOR_COUNT`] and the store.
const UNCOUNTED_DESCRIPTOR_COUNT: u64 = 40;

#[derive(Default)]
struct Usage {
    reserved_count: u64,
    /// The connections to the store that volumes have reserved, in addition to `reserved_count`.
    store_count: u64,
    borrowed_count: u64,
}

static USAGE: Mutex<Usage> =
    Mutex::new(Usage { reserved_count: 0, store_count: 0, borrowed_count: 0 });

fn read_descriptor_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Returns its descriptors when it is dropped.
pub struct DescriptorPermit(Usage);

impl DescriptorPermit {
    /// Reserves the descriptors of a volume. Fails unless its first session fits too.
    pub fn reserve_volume() -> Result<Self> {
        let permit = Usage {
            reserved_count: VOLUME_DESCRIPTOR_COUNT,
            store_count: VOLUME_CONNECTION_COUNT,
            borrowed_count: 0,
        };
        Self::reserve_descriptors(permit, SESSION_DESCRIPTOR_COUNT)
    }

    fn reserve_session() -> Result<Self> {
        Self::reserve_descriptors(
            Usage { reserved_count: SESSION_DESCRIPTOR_COUNT, ..Usage::default() },
            0,
        )
    }

    fn borrow_descriptor() -> Result<Self> {
        let permit = Usage { borrowed_count: 1, ..Usage::default() };
        Self::acquire_permit(permit, |usage, limit| {
            let used_count = OWN_DESCRIPTOR_COUNT + count_required_connections();
            usage.count_all() + UNCOUNTED_DESCRIPTOR_COUNT.max(limit / 8).max(used_count) < limit
        })
    }

    fn reserve_descriptors(permit: Usage, spare_count: u64) -> Result<Self> {
        let reserved_count = permit.reserved_count + spare_count;
        let required_count = permit.count_all() + spare_count;
        Self::acquire_permit(permit, |usage, limit| {
            // Sessions borrow up to seven eighths, so a full daemon still has some to lend.
            usage.reserved_count + reserved_count <= limit.div_ceil(8) * 6
                && usage.reserved_count + usage.store_count + required_count <= limit / 6 * 5
                && usage.count_all() + required_count + UNCOUNTED_DESCRIPTOR_COUNT.max(limit / 16)
                    <= limit
        })
    }

    fn acquire_permit(permit: Usage, has_capacity: impl Fn(&Usage, u64) -> bool) -> Result<Self> {
        let (limit, mut usage) = (read_descriptor_limit(), USAGE.lock());
        if !has_capacity(&usage, limit) {
            let message = format!(
                "the daemon may open {limit} files, and its open volumes need them: raise the hard \
                 limit (ulimit -Hn) to {LIMIT_PER_SESSION} for each attachment of each process"
            );
            return Err(Error::new(ErrorKind::DaemonFailed, message));
        }
        usage.reserved_count += permit.reserved_count;
        usage.store_count += permit.store_count;
        usage.borrowed_count += permit.borrowed_count;
        usage.limit_store_connections(limit);
        Ok(Self(permit))
    }
}

impl Usage {
    fn count_all(&self) -> u64 {
        self.reserved_count + self.store_count + self.borrowed_count
    }

    fn limit_store_connections(&self, limit: u64) {
        let shared_count = limit.saturating_sub(self.count_all() + OWN_DESCRIPTOR_COUNT);
        set_max_connection_count(self.store_count, shared_count);
    }
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        let mut usage = USAGE.lock();
        usage.reserved_count -= self.0.reserved_count;
        usage.store_count -= self.0.store_count;
        usage.borrowed_count -= self.0.borrowed_count;
        usage.limit_store_connections(read_descriptor_limit());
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
