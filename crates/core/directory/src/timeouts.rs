//! The timeouts on which agents and the directory's leader must agree, and how they relate.

use std::time::Duration;

pub const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The least time between two reports, however much changes.
pub const REPORT_GAP: Duration = Duration::from_millis(50);
/// After this long without an update, an agent sends its next report to another node.
pub const ANSWER_WITHIN: Duration = Duration::from_millis(500);
/// A node that has been silent for this long is down.
pub const DOWN_AFTER: Duration = Duration::from_secs(4);
/// A report or request whose stamp is older than this is too late to be acted on.
pub const FRESH_FOR_MS: u64 = 10_000;

/// An agent repeats a command this often, and gives it up after `COMMAND_WITHIN`.
pub const RESEND_EVERY: Duration = Duration::from_millis(500);
pub const COMMAND_WITHIN: Duration = Duration::from_secs(8);
/// How long a command that gives up a disk may wait for the reports that would allow it.
pub const EVIDENCE_WITHIN: Duration = Duration::from_secs(5);
/// A request whose turn has not come for this long is dropped, and queued again only if its agent still repeats it. Otherwise a
/// leader that has fallen behind would spend every entry on a command that was given up, and answer none in time.
pub const TURN_WITHIN: Duration = Duration::from_secs(2);

const _: () = {
    assert!(2 * (TURN_WITHIN.as_millis() + RESEND_EVERY.as_millis()) < COMMAND_WITHIN.as_millis());
    assert!(REPORT_GAP.as_millis() < ANSWER_WITHIN.as_millis());
    assert!(ANSWER_WITHIN.as_millis() < REPORT_EVERY.as_millis());
    // An agent can try all three members of the directory, and one other node, before its node counts as down.
    assert!(REPORT_EVERY.as_millis() + 4 * ANSWER_WITHIN.as_millis() < DOWN_AFTER.as_millis());
    // The stamp of a node that is up is still fresh.
    assert!(DOWN_AFTER.as_millis() < FRESH_FOR_MS as u128);
    // A new leader may take `DOWN_AFTER` before it answers commands, and a command outlasts that.
    assert!(DOWN_AFTER.as_millis() + RESEND_EVERY.as_millis() < COMMAND_WITHIN.as_millis());
    // A node that stopped just before a join is known to be down in time, and the refusal of a command still arrives.
    assert!(DOWN_AFTER.as_millis() < EVIDENCE_WITHIN.as_millis());
    assert!(EVIDENCE_WITHIN.as_millis() + 2 * RESEND_EVERY.as_millis() < COMMAND_WITHIN.as_millis());
};
