//! A resolver that overtakes a live validator, because the logs are slow.

use std::{iter::repeat_with, time::Duration};

use tollgate_lane::LedgerTuning;
use tollgate_payment::{Amount, ClientRequest, Draft, Output, Payment, PublicKey};

use super::script::{AttackScript, MOMENT, SHARD};
use crate::network::Cut;

const RESOLVE_AFTER: Duration = Duration::from_millis(250);
const INPUTS: u16 = 12;

pub fn impatient() -> LedgerTuning {
    LedgerTuning { resolve_after: RESOLVE_AFTER, ..LedgerTuning::default() }
}

/// Checks that the resolver adds no needless writes to a slow log, which would then never catch up.
pub fn slow_log(script: &mut AttackScript) {
    let [leader, followers @ ..] = script.members::<3>();
    let (far, near) = (mint(script, false), mint(script, true));
    let inputs = [near.spend(0)].into_iter().chain((0..INPUTS).map(|index| far.spend(index))).collect();
    let payment =
        Draft::transfer(inputs, vec![output(u64::from(INPUTS) + 1)]).seal().expect("the sums agree");
    let before = writes(script);

    // The Commit stays in the home's log for long enough to be asked about, and too briefly for an election.
    script.world.cuts.push(Cut { from: followers.to_vec(), to: vec![leader], only: Some(SHARD) });
    script.ask(leader, ClientRequest::Submit(payment));
    script.wait(2 * RESOLVE_AFTER);
    script.world.cuts.clear();
    script.wait(6 * MOMENT);

    assert!(script.has_reached("resolver: settled"), "the resolver must have asked");
    assert_eq!(script.world.no_claims(), Ok(()));
    // A Claim and a Settle for each far input, the Commit and one Abort.
    assert_eq!(writes(script) - before, 2 * u64::from(INPUTS) + 2, "writes for one payment");
}

fn writes(script: &AttackScript) -> u64 {
    script.world.replicas().map(|(_, replica)| replica.shard.writes).sum()
}

fn mint(script: &mut AttackScript, on_the_shard: bool) -> Payment {
    let range = script.world.raft_checker.groups[&SHARD].range;
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1); INPUTS.into()]);
    let mut mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mint = mints.find(|it| range.contains(&it.id()) == on_the_shard).expect("the iterator is endless");
    script.ask(script.members::<3>()[0], ClientRequest::Submit(mint.clone()));
    script.wait_for("the answer", |script| script.world.clients.calls.is_empty());
    mint
}

fn output(amount: u64) -> Output {
    Output { owner: PublicKey([1; 32]), amount: Amount::new(amount).expect("it is positive") }
}
