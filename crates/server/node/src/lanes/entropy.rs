//! Numbers that a machine does not draw again when it is reverted or cloned with its memory.

use rand::{TryRng, rngs::SysRng};

/// A generator in this process would go back with it. The kernel seeds its own anew when the hypervisor tells it of a revert, and
/// from interrupts. The wall clock helps on a kernel that is not told.
pub fn entropy() -> u64 {
    SysRng.try_next_u64().expect("the kernel gives random numbers") ^ tollgate_process::wall_clock().0
}
