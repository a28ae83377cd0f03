//! One replica's disk hangs, while its process goes on sending and answering heartbeats.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::timeouts::CLAIM_LIMIT;
use tollgate_topology::{ChangeKind, NodeId};

use super::{BusyDisks, TURN, claims, expect_claims_to_end, now, run, run_each};
use crate::attacks::resolver::{merge, mint};
use crate::attacks::script::{AttackScript, SHARD};
use crate::server::SimInput;

const FOR_GOOD: Duration = Duration::from_secs(1000);

/// `hang` stops the disk of a home's leader, and names its node. The followers are a majority, and sync in `others`.
fn claim_on_a_hung_leader(others: Duration, hang: impl Fn(&mut AttackScript) -> NodeId) {
    let play = |script: &mut AttackScript| {
        let (near, far) = (mint(script, true), mint(script, false));
        let [validator, ..] = script.outsiders::<3>();
        for node in script.members::<3>() {
            script.world.delay_syncs(script.server(node), others);
        }
        let (hung, began) = (hang(script), now(script));
        script.ask(validator, ClientRequest::Submit(merge(vec![near.spend(0), far.spend(0)])));
        script.wait_for("the claim", |script| !claims(script).is_empty());
        expect_claims_to_end(script, |script| {
            // A node states the age of a sync that has not ended.
            let slowness = (now(script) - began).max(others);
            script.world.feed_all(script.server(hung), || SimInput::Slowness(slowness.into()));
        });
    };
    (0..4).for_each(|seed| run(seed, play));
}

fn hang_the_leader(script: &mut AttackScript, change: Option<ChangeKind>) -> NodeId {
    let leader = super::leader(script, SHARD).expect("it is led");
    script.stall_log(leader, FOR_GOOD);
    change.into_iter().for_each(|change| script.world.order(SHARD, change));
    leader
}

/// A slow leader hands over only to a follower that syncs within 150 ms.
#[test]
fn a_leader_whose_disk_hangs_gives_way_to_slow_followers() {
    for others_ms in [140, 160] {
        claim_on_a_hung_leader(Duration::from_millis(others_ms), |script| hang_the_leader(script, None));
    }
}

#[test]
fn a_leader_whose_disk_hangs_during_a_split_gives_way() {
    claim_on_a_hung_leader(Duration::ZERO, |script| {
        let last = script.world.raft_checker.groups[&SHARD].range.last;
        let leader = hang_the_leader(script, Some(ChangeKind::Split(last)));
        script.expect_within(TURN, "the proposal", |script| script.has_reached("split: proposed"));
        leader
    });
}

/// The split follows an entry that the leader has yet to sync.
#[test]
fn a_leader_whose_disk_hangs_just_before_a_split_gives_way() {
    claim_on_a_hung_leader(Duration::ZERO, |script| {
        let (leader, mint) = (hang_the_leader(script, None), script.new_mint());
        script.ask(leader, ClientRequest::Submit(mint));
        script.wait(5 * TURN);
        script.world.order(SHARD, ChangeKind::Split(script.world.raft_checker.groups[&SHARD].range.last));
        script.wait(TURN);
        assert!(script.has_reached("split: proposed"), "the script needs the split");
        leader
    });
}

#[test]
fn a_leader_whose_disk_hangs_during_a_move_gives_way() {
    claim_on_a_hung_leader(Duration::ZERO, |script| {
        let ([.., from], [.., to]) = (script.members::<3>(), script.outsiders::<3>());
        hang_the_leader(script, Some(ChangeKind::Move { from: Some(from), to }))
    });
}

#[test]
fn a_leader_whose_disk_hangs_as_it_is_elected_gives_way() {
    claim_on_a_hung_leader(Duration::ZERO, |script| {
        let [_, successor, _] = script.members();
        let hand_over = |script: &mut AttackScript| script.world.order(SHARD, ChangeKind::Lead(successor));
        script.repeat("the election", hand_over, |script| script.has_won(successor));
        script.stall_log(successor, FOR_GOOD);
        successor
    });
}

/// A voter that restarts asks the learner what it may have forgotten, and the answer would wait for a sync.
#[test]
fn a_learner_whose_disk_hangs_does_not_keep_voters_from_rejoining() {
    run_each(64, |script| {
        let ([leader, followers @ ..], [learner, ..]) = (script.members::<3>(), script.outsiders::<3>());
        script.stall_log(learner, FOR_GOOD);
        let step = ChangeKind::Move { from: Some(followers[0]), to: learner };
        script.order(SHARD, step, |members| members.learner().is_some());
        script.expect_within(2 * CLAIM_LIMIT, "undoing the move", |it| !it.membership(SHARD).is_moving());
        for node in followers {
            script.wait(CLAIM_LIMIT);
            script.world.crash(script.server(node));
            script.world.start(script.server(node));
        }
        script.pay(leader);
    });
}

/// One replica dies, so that the majority needs one whose disk takes `sync`. The third is quick.
fn expect_a_payment_beside_a_slow_disk(seed: u64, sync: Duration, is_slow_one_leading: bool) {
    run(seed, |script| {
        let ([first, _, last], [validator, ..]) = (script.members(), script.outsiders::<3>());
        let (slow, dead) = if is_slow_one_leading { (first, last) } else { (last, first) };
        script.world.crash(script.server(dead));
        let mut disks = BusyDisks::on(script, vec![slow], sync);
        let (mint, slow_from) = (script.new_mint(), now(script) + sync);
        let limit = slow_from + 6 * CLAIM_LIMIT;
        while !script.is_accepted(mint.id()) {
            assert!(now(script) < limit, "a shard with a majority accepted nothing for a minute");
            if now(script) >= slow_from {
                script.ask(validator, ClientRequest::Submit(mint.clone()));
            }
            for _ in 0..50 {
                disks.turn(script);
                script.wait(TURN);
            }
        }
    })
}

/// The slow replica wins each election, since the quick one does not wait long enough for its vote.
#[test]
fn a_slow_leader_that_its_shard_needs_does_not_step_down_again_and_again() {
    for (seed, is_slow_one_leading) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        expect_a_payment_beside_a_slow_disk(seed, Duration::from_millis(1500), is_slow_one_leading);
    }
}

#[test]
fn a_leader_is_elected_when_the_majority_includes_a_disk_that_takes_seconds() {
    (0..16).for_each(|seed| expect_a_payment_beside_a_slow_disk(seed, Duration::from_millis(2500), true));
}
