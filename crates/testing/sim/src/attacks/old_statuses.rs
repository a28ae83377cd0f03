//! Attacks on the status of a payment that its home has forgotten, so that only the archive knows it.

use std::time::Duration;

use tollgate_payment::{ClientRequest, Draft, Expiry};
use tollgate_topology::timeouts::REQUEST_DEADLINE;

use super::resolver::output;
use super::script::AttackScript;

/// The checkers object if any node takes the archive's silence to mean that the payment expired.
pub fn archive_down(script: &mut AttackScript) {
    let expiry = Expiry(script.world.true_time().seconds() as u32 + 5);
    let mint = Draft { expiry, ..Draft::mint(1, vec![output(1)]) }.seal().expect("a mint is valid");
    let [node, ..] = script.members::<3>();
    let submit = |script: &mut AttackScript| script.ask(node, ClientRequest::Submit(mint.clone()));
    script.repeat("the mint", submit, |script| script.is_accepted(mint.id()));
    for _ in 0..60 {
        if script.world.every_horizon_reached(Expiry(expiry.0 + 1)).is_err() {
            script.wait(Duration::from_secs(1));
        }
    }

    script.world.archive.down_until = script.world.event_queue.now() + REQUEST_DEADLINE;
    script.world.nodes().into_iter().for_each(|node| script.ask(node, ClientRequest::Status(mint.id())));
    script.wait(REQUEST_DEADLINE);
    assert!(script.has_reached("horizon: an old status asked"), "the horizon must have passed the payment");
}
