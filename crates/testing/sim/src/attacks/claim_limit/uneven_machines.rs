//! Who leads when some machines are slower than others.

use std::time::Duration;

use tollgate_payment::ClientRequest;
use tollgate_topology::{ChangeKind, NodeId, OwnSlowness, Slowness};

use super::{leader, run};
use crate::attacks::script::{AttackScript, SHARD};
use crate::server::SimInput;

const USUAL_US: u32 = 2_000;

fn set_slowness(script: &mut AttackScript, node: NodeId, present_us: u32, stated_us: u32) {
    let slowness = OwnSlowness { present: Slowness(present_us), ..OwnSlowness::steady(Slowness(stated_us)) };
    script.world.feed_all(script.server(node), || SimInput::Slowness(slowness));
}

/// Gives `play` the shard's members, which are equally quick. The first leads.
fn with_members(play: impl Fn(&mut AttackScript, [NodeId; 3])) {
    for seed in 0..8 {
        run(seed, |script| {
            let members = script.members();
            members.into_iter().for_each(|node| set_slowness(script, node, USUAL_US, USUAL_US));
            play(script, members);
        });
    }
}

#[test]
fn a_leader_stays_once_its_slow_spell_is_over() {
    with_members(|script, [first, ..]| {
        let term = script.term_on(first);
        set_slowness(script, first, 4 * USUAL_US, 4 * USUAL_US);
        script.wait(Duration::from_secs(1));
        set_slowness(script, first, USUAL_US, 4 * USUAL_US);
        script.wait(Duration::from_secs(5));
        assert_eq!(script.term_on(first), term, "the leadership moved");
    });
}

#[test]
fn a_leader_that_is_six_times_as_slow_leaves_within_a_second() {
    with_members(|script, [first, ..]| {
        set_slowness(script, first, 6 * USUAL_US, 6 * USUAL_US);
        script.expect_within(Duration::from_secs(1), "the handover", |script| !script.leads(first));
    });
}

#[test]
fn a_slow_leader_that_hears_its_followers_only_in_bursts_still_leaves() {
    with_members(|script, [first, second, third]| {
        set_slowness(script, first, 6 * USUAL_US, 6 * USUAL_US);
        for _ in 0..4 {
            [second, third].into_iter().for_each(|follower| script.cut_one_way(follower, first));
            script.wait(Duration::from_millis(300));
            script.link_only(&[(first, second), (first, third), (second, third)]);
            script.wait(Duration::from_millis(200));
        }
        assert!(!script.leads(first));
    });
}

#[test]
fn the_quicker_follower_succeeds_a_silent_leader() {
    for (slow, quick) in [(1, 2), (2, 1)] {
        with_members(|script, members| {
            set_slowness(script, members[slow], USUAL_US, 4 * USUAL_US);
            script.crash(members[0]);
            script.expect_within(Duration::from_secs(1), "the election", |script| script.has_leader(SHARD));
            assert_eq!(leader(script, SHARD), Some(members[quick]));
        });
    }
}

#[test]
fn a_starved_follower_that_wins_by_its_longer_log_never_serves() {
    with_members(|script, [first, starved, quick]| {
        set_slowness(script, starved, 6 * USUAL_US, 6 * USUAL_US);
        script.link_only(&[(first, starved), (starved, quick)]);
        script.pay(first);
        let term = script.term_on(first);
        script.crash(first);
        script.wait_for("a leader", |script| script.has_leader(SHARD));
        assert_eq!(leader(script, SHARD), Some(quick));
        assert!(script.term_on(quick) >= term + 2, "the starved follower never won");
    });
}

#[test]
fn among_starved_machines_a_leader_sits_out_a_worse_spell() {
    with_members(|script, members @ [first, ..]| {
        let term = script.term_on(first);
        members.into_iter().for_each(|node| set_slowness(script, node, 40_000, 40_000));
        set_slowness(script, first, 100_000, 100_000);
        script.wait(Duration::from_secs(5));
        assert_eq!(script.term_on(first), term, "the leadership moved");
    });
}

#[test]
fn no_leader_leaves_while_the_witnesses_would_keep_its_successor_waiting() {
    with_members(|script, [first, ..]| {
        let term = script.term_on(first);
        script.world.witnesses.iter_mut().for_each(|it| it.sync_delay = Duration::from_millis(450));
        for step in 0..120 {
            if step == 60 {
                set_slowness(script, first, 20 * USUAL_US, 20 * USUAL_US);
            }
            let payment = script.new_mint();
            script.ask(first, ClientRequest::Submit(payment));
            script.wait(Duration::from_millis(50));
        }
        assert_eq!(script.term_on(first), term, "the leadership moved");
        script.world.witnesses.iter_mut().for_each(|it| it.sync_delay = Duration::ZERO);
        script.expect_within(Duration::from_secs(3), "the handover", |script| !script.leads(first));
    });
}

#[test]
fn a_successor_serves_before_it_hands_over_again() {
    with_members(|script, [first, second, _]| {
        set_slowness(script, second, 6 * USUAL_US, 6 * USUAL_US);
        script.wait(Duration::from_millis(300));
        let term = script.term_on(first);
        script.world.order(SHARD, ChangeKind::Lead(second));
        script.wait_for("the next leader", |script| !script.leads(first) && script.has_leader(SHARD));
        assert_eq!((leader(script, SHARD), script.term_on(second)), (Some(second), term + 1));
    });
}

#[test]
fn a_shard_does_not_pause_for_a_successor_that_lags() {
    with_members(|script, [first, lagging, _]| {
        script.stall_log(lagging, super::now(script) + Duration::from_secs(1));
        script.pay(first);
        script.wait(Duration::from_millis(150));
        script.world.order(SHARD, ChangeKind::Lead(lagging));
        script.wait(Duration::from_millis(20));
        let began = super::now(script);
        script.pay(first);
        assert!(super::now(script) < began + Duration::from_millis(200), "a payment waited for it");
    });
}

fn slow_voters(script: &AttackScript, leader: NodeId) -> Vec<NodeId> {
    let mut replicas = script.world.replicas();
    replicas.find(|(node, it)| *node == leader && it.status.group == SHARD).unwrap().1.slow_voters.clone()
}

#[test]
fn the_planner_is_kept_from_a_voter_that_has_just_fallen_silent() {
    with_members(|script, [first, silent, _]| {
        script.wait(Duration::from_millis(500));
        assert_eq!(slow_voters(script, first), []);
        script.crash(silent);
        script.wait(Duration::from_millis(400));
        assert_eq!(slow_voters(script, first), [silent]);
    });
}

#[test]
fn while_commits_are_slow_the_planner_is_kept_from_a_slightly_slower_voter() {
    with_members(|script, [first, slower, quicker]| {
        for (sync_ms, expected) in [(0, vec![]), (120, vec![slower])] {
            for (node, slowness_us) in [(first, 10_000), (slower, 12_000), (quicker, 9_000)] {
                script.world.delay_syncs(script.server(node), Duration::from_millis(sync_ms));
                set_slowness(script, node, slowness_us, slowness_us);
            }
            script.wait(Duration::from_millis(500));
            script.pay(first);
            assert_eq!(slow_voters(script, first), expected);
        }
    });
}

/// As on a full link, the followers are heard, but acknowledge the last entry only after the handover has timed out.
#[test]
fn a_leader_with_a_bad_link_steps_down_if_its_handover_fails() {
    with_members(|script, [first, second, third]| {
        let until = super::now(script) + Duration::from_millis(1_450);
        [second, third].into_iter().for_each(|follower| script.stall_log(follower, until));
        let payment = script.new_mint();
        script.ask(first, ClientRequest::Submit(payment));
        let slowness = OwnSlowness { has_bad_link: true, ..Duration::from_millis(102).into() };
        script.world.feed_all(script.server(first), || SimInput::Slowness(slowness));
        let has_moved = |script: &AttackScript| script.leads(second) || script.leads(third);
        script.expect_within(Duration::from_secs(3), "another leader", has_moved);
    });
}
