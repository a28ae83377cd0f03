//! A shard is stalled for so long that the others raise their horizons without it.

use std::iter::repeat_with;
use std::time::Duration;

use tollgate_payment::{ClientRequest, Draft, Expiry, Payment};
use tollgate_topology::timeouts::CLAIM_LIMIT;

use super::resolver::{merge, mint, output, unseen_beside};
use super::script::{AttackScript, MOMENT, SHARD};

const STALL: Duration = Duration::from_secs(30);

fn soon(script: &AttackScript) -> Expiry {
    Expiry(script.world.true_time().seconds() as u32 + 5)
}

fn take_archive_down(script: &mut AttackScript, outage: Duration) {
    script.world.archive.down_until = script.world.event_queue.now() + outage;
}

/// Stalls the second shard while it holds a claim for each of two payments. Their home, the first shard, has accepted only the last.
fn stall_with_claims(script: &mut AttackScript) -> [Payment; 2] {
    let ([one, two, three], near, far) = (script.members(), mint(script, true), mint(script, false));
    script.world.clients.paused = true;
    let payments = [(unseen_beside(near.spend(0)), 0), (near.spend(1), 1)].map(|(first, index)| {
        let draft = Draft::repeatable_transfer(vec![first, far.spend(index)], vec![output(2)]);
        draft.expiring(soon(script)).seal().expect("the sums agree")
    });
    for payment in &payments {
        script.wait(2 * MOMENT);
        script.ask(one, ClientRequest::Submit(payment.clone()));
    }
    script.wait_for("the payment", |script| script.is_accepted(payments[1].id()));
    script.link_only(&[(one, two), (one, three), (two, three)]);
    if script.world.rng.chance(0.5) {
        script.silence_directory();
    }
    script.wait(STALL);
    payments
}

/// The shard returns while the archive is down. The checkers object if a rival then gets the accepted payment's coin.
pub fn forgotten_claims(script: &mut AttackScript) {
    let payments = stall_with_claims(script);
    assert!(
        script.world.ledger_checker.is_forgotten(&payments[1].id()),
        "a stalled shard held a horizon back"
    );
    take_archive_down(script, CLAIM_LIMIT);
    script.world.cuts.clear();
    let ([node, ..], rivals) = (script.members::<3>(), payments.map(|it| merge(vec![it.input(1)])));
    for _second in 0..2 * CLAIM_LIMIT.as_secs() {
        rivals.iter().for_each(|rival| script.ask(node, ClientRequest::Submit(rival.clone())));
        script.wait(Duration::from_secs(1));
    }
    assert_eq!(script.world.no_claims(), Ok(()), "the archive must have ended the claims");
    assert_eq!(rivals.map(|it| script.is_accepted(it.id())), [true, false]);
    script.world.wake_clients();
}

/// The checkers object if the new shard seals a payment that is still in the spool of its stalled source.
pub fn stalled_source(script: &mut AttackScript) {
    let ([node, ..], range) = (script.members::<3>(), script.world.raft_checker.groups[&SHARD].range);
    let (upper, expiry) = (range.first.midpoint(range.last)..=range.last, soon(script));
    let draft = || Draft::mint(script.world.rng.bits(), vec![output(1)]).expiring(expiry);
    let mut mints = repeat_with(draft).map(|it| it.seal().expect("a mint is valid"));
    let mint = mints.find(|it| upper.contains(&it.id().prefix())).expect("the iterator is endless");
    take_archive_down(script, STALL);
    let submit = |script: &mut AttackScript| script.ask(node, ClientRequest::Submit(mint.clone()));
    script.repeat("the mint", submit, |script| script.is_accepted(mint.id()));
    script.split();
    script.world.cuts.push(script.world.silence(SHARD));
    take_archive_down(script, Duration::ZERO);
    script.wait(STALL);
}

#[cfg(test)]
mod tests {
    use tollgate_known_bug::known_bug;

    use super::*;
    use crate::{attacks::Attack, world::World};

    fn expect_claims_to_end_without_the_archive(grace_s: u32) {
        let mut world = World::new(0, |rng| {
            let mut mix = Attack::ForgottenClaims.mix(rng);
            mix.settings.horizon_grace_s = grace_s;
            mix
        });
        let mut script = AttackScript::set(&mut world);
        stall_with_claims(&mut script);
        take_archive_down(&mut script, 2 * CLAIM_LIMIT);
        script.world.cuts.clear();
        script.wait(CLAIM_LIMIT);
        assert_eq!(script.world.no_claims(), Ok(()), "a claim outlasted its limit");
    }

    #[test]
    fn claims_need_no_archive_after_a_stall_that_the_horizons_wait_for() {
        expect_claims_to_end_without_the_archive(3);
    }

    #[test]
    fn claims_need_no_archive_after_a_longer_stall() {
        known_bug("claims-after-a-long-stall", "a claim outlasted its limit", || {
            expect_claims_to_end_without_the_archive(0)
        });
    }
}
