//! Branches: volumes that start at a version of their **parent**, and refer to its objects.
//!
//! The first manifest of a branch has the indexes of that version, and a higher epoch. The epoch in
//! an object's id therefore tells which volume stores it. A **pin** in the parent protects the
//! version, as a named snapshot does. Invariants:
//!
//! - The first manifest is sent only after the pin was stored under a valid lease. A collector lists
//!   the pins after its last listing of the leases, so it finds one of the two.
//! - It is also sent only after the parent's manifest has been replaced since the pin was stored. A
//!   deletion lists the pins after it has read the manifest, so it finds the pin, or the condition of
//!   its tombstone is false.
//! - A pin is released only once the first manifest can no longer land, and the branch's prefix has a
//!   tombstone or another volume. No key of a pin is used twice, so a late DELETE is harmless.
//! - Nor is it sent if the listing after the pin has another pin with the same first version. Of two
//!   concurrent creations, at least one finds the other's pin.
//! - A branch of a branch pins only its parent, which cannot be deleted, and so keeps its own pin.
//! - A volume deletes and compacts only its own objects.

mod base_objects;
mod create;
mod guard;
mod pin;
mod release;

pub use create::{BranchPlan, BranchStart};
pub(crate) use guard::{GUARD_KEY, is_guard};
pub(crate) use pin::Pin;
pub use release::{BranchInfo, BranchState};
