//! Which of a node's threads go first when the processors are all busy.
//!
//! Those that a commit waits for go first, then those that take new payments, and then those that no payment waits for.

use std::sync::OnceLock;

use rustix::process::{getpriority_process, nice, setpriority_process};

const BACKGROUND_STEPS: i32 = 5;

/// The niceness with which the process began, and the steps by which its lanes go before that.
static PRIORITY: OnceLock<(i32, u8)> = OnceLock::new();

/// Call it before any thread is started. With no steps, only [`yield_to_other_threads`] has an effect.
pub fn set_lane_priority(steps: u8) {
    // Elsewhere, niceness belongs to the whole process. And a sandbox may forbid even a call that changes nothing.
    if cfg!(target_os = "linux") && steps > 0 {
        PRIORITY.get_or_init(|| (getpriority_process(None).unwrap_or(0), steps));
    }
}

/// For a thread that commits wait for.
pub fn go_before_other_threads() -> std::io::Result<()> {
    Ok(PRIORITY
        .get()
        .map_or(Ok(()), |&(usual, steps)| setpriority_process(None, usual - i32::from(steps)))?)
}

/// For a thread that takes new work.
pub fn yield_to_other_threads() {
    if cfg!(target_os = "linux") {
        let _ = nice(2);
    }
}

/// For a thread that no new payment waits for. It still gets a fifth of a core that it shares with two that take new work.
pub fn go_after_payments() {
    if let Some(&(usual, _)) = PRIORITY.get() {
        let _ = setpriority_process(None, usual + BACKGROUND_STEPS);
    }
}
