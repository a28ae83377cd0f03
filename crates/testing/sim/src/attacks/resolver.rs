//! A resolver that overtakes a live validator, because the logs are slow.

use std::{iter::repeat_with, time::Duration};

use tollgate_lane::LedgerTuning;
use tollgate_payment::{Amount, Draft, Output, Payment, PublicKey, Question};

use super::stage::{MOMENT, SHARD, Stage};
use crate::network::Cut;

const RESOLVE_AFTER: Duration = Duration::from_millis(250);
const INPUTS: u16 = 12;

pub fn impatient() -> LedgerTuning {
    LedgerTuning { resolve_after: RESOLVE_AFTER, ..LedgerTuning::default() }
}

/// A slow log must not be given more to do for being slow: it would never catch up.
pub fn slow_log(stage: &mut Stage) {
    let [leader, followers @ ..] = stage.members::<3>();
    let (far, near) = (mint(stage, false), mint(stage, true));
    let inputs = [near.spend(0)].into_iter().chain((0..INPUTS).map(|index| far.spend(index))).collect();
    let payment =
        Draft::transfer(inputs, vec![output(u64::from(INPUTS) + 1)]).seal().expect("the sums agree");
    let before = writes(stage);

    // The Commit stays in the home's log for long enough to be asked about, and too briefly for an election.
    stage.world.cuts.push(Cut { from: followers.to_vec(), to: vec![leader], only: Some(SHARD) });
    stage.ask(leader, Question::Submit(payment));
    stage.wait(2 * RESOLVE_AFTER);
    stage.world.cuts.clear();
    stage.wait(6 * MOMENT);

    assert!(stage.has_reached("resolver: settled"), "the resolver must have asked");
    assert_eq!(stage.world.no_claims(), Ok(()));
    // A Claim and a Settle for each far input, the Commit and one Abort.
    assert_eq!(writes(stage) - before, 2 * u64::from(INPUTS) + 2, "writes for one payment");
}

fn writes(stage: &Stage) -> u64 {
    stage.world.replicas().map(|(_, replica)| replica.shard.writes).sum()
}

fn mint(stage: &mut Stage, on_the_shard: bool) -> Payment {
    let range = stage.world.chronicle.groups[&SHARD].range;
    let draft = || Draft::mint(stage.world.dice.bits(), vec![output(1); INPUTS.into()]);
    let mut mints = repeat_with(draft).map(|draft| draft.seal().expect("a mint is valid"));
    let mint = mints.find(|it| range.contains(&it.id()) == on_the_shard).expect("there is no end to them");
    stage.ask(stage.members::<3>()[0], Question::Submit(mint.clone()));
    stage.wait_for("the answer", |stage| stage.world.clients.calls.is_empty());
    mint
}

fn output(amount: u64) -> Output {
    Output { owner: PublicKey([1; 32]), amount: Amount::new(amount).expect("it is positive") }
}
