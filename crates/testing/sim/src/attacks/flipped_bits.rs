//! A bit flips in a node's memory, somewhere between a signature's check and a spool.

use std::time::Duration;

use tollgate_payment::{ClientRequest, Payment};

use super::Attack;
use super::script::AttackScript;
use crate::server::SimInput;
use crate::world::World;

#[test]
fn a_signature_that_changes_after_its_check_is_not_archived() {
    for seed in 0..20 {
        let mut world = World::new(seed, |rng| Attack::DamagedLog.mix(rng));
        let mut script = AttackScript::set(&mut world);
        let mint = script.new_mint().with_signatures(&[[7; 64]]).unwrap().into_payment();
        let mut bytes = mint.submission().to_vec();
        bytes[mint.body().len() + script.world.rng.number(0..=63)] ^= 1 << script.world.rng.number(0..=7);
        let damaged = Payment::of_parts(mint.id(), bytes.into()).with_checksum(mint.checksum());
        script.world.ledger_checker.note_submission(&mint);
        for node in script.world.nodes() {
            // The simulated clients would sign it again. No answer with this tag reaches them.
            script.world.feed(
                script.server(node),
                0,
                SimInput::ClientRequest(0, ClientRequest::Submit(damaged.clone())),
            );
        }
        script.wait(Duration::from_secs(5));
        assert!(!script.is_accepted(mint.id()), "the damaged copy is accepted");
        assert!(script.has_reached("proposer: a damaged payment refused"));

        // The last checks compare the archive with what clients have signed.
        script.get_ack(script.world.nodes()[0], &mint);
        script.clear();
    }
}
