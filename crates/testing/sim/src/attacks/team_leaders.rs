//! Attacks on clusters in which one node leads all the shards of its team.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_payment::{ClientRequest, Payment};
use tollgate_topology::{GroupId, NodeId};

use super::script::{AttackScript, SHARD};
use super::slow_leaders::{payments, use_shipped_limits};
use crate::mix::Mix;
use crate::network::Cut;
use crate::server::SimInput;

const PAYMENT_GAP: Duration = Duration::from_millis(8);
const HANDS_OVER_WITHIN: Duration = Duration::from_millis(400);
/// An election timeout, perhaps a second one after a split vote, and then a handover.
const ELECTS_WITHIN: Duration = Duration::from_millis(2_000);

/// Three teams of small machines, with six shards each.
pub fn use_teams(mix: &mut Mix) {
    use_shipped_limits(mix);
    (mix.zones, mix.max_lanes, mix.max_groups) = (3, 1, 22);
    mix.settings.replicas_per_node = Some(6);
}

/// Amid payments, and without the directory, one team's leaders in turn are slowed, stopped, killed and cut off.
pub fn team_leaders(script: &mut AttackScript) {
    let mut faults = [Fault::Slow, Fault::Stop, Fault::Kill, Fault::Cut];
    script.world.rng.shuffle(&mut faults);
    for fault in faults {
        script.silence_directory();
        let (old, payments) = (leader(script).expect("the team has one leader"), payments(script));
        let (server, refusals) = (script.server(old), script.world.clients.told_to_retry);
        let took = time_to_next_leader(script, old, payments, |script| fault.strike(script, old));
        if matches!(fault, Fault::Slow | Fault::Stop) {
            assert!(took <= HANDS_OVER_WITHIN, "after {fault:?}, the handover took {took:?}");
            script.wait_for("the answers", |script| script.world.clients.calls.is_empty());
            assert_eq!(script.world.clients.told_to_retry, refusals, "refusals after {fault:?}");
        } else {
            assert!(took <= ELECTS_WITHIN, "after {fault:?}, the team had one leader only after {took:?}");
        }

        script.world.cuts.clear();
        script.world.delay_syncs(server, Duration::ZERO);
        if matches!(fault, Fault::Stop | Fault::Kill) {
            script.restart(old);
        }
        // A slow leader is remembered for 20 s.
        script.wait(Duration::from_secs(if matches!(fault, Fault::Slow) { 21 } else { 4 }));
    }
}

#[derive(Debug, Clone, Copy)]
enum Fault {
    Slow,
    Stop,
    Kill,
    Cut,
}

impl Fault {
    fn strike(self, script: &mut AttackScript, node: NodeId) {
        let (server, nodes) = (script.server(node), script.world.nodes());
        match self {
            Self::Slow => script.world.delay_syncs(server, Duration::from_millis(20)),
            Self::Stop => script.world.feed_all(server, || SimInput::HandOver),
            Self::Kill => script.crash(node),
            Self::Cut => script.world.cuts.extend([
                Cut { from: vec![node], to: nodes.clone(), only: None },
                Cut { from: nodes, to: vec![node], only: None },
            ]),
        }
    }
}

/// Submits the payments at a steady rate, and calls `strike` early on. Returns how long after that the team had its next leader,
/// which must then stay.
fn time_to_next_leader(
    script: &mut AttackScript,
    old: NodeId,
    payments: Vec<Payment>,
    strike: impl Fn(&mut AttackScript),
) -> Duration {
    const STRIKE_AT: u32 = 20;
    let (mut payments, mut next) = (payments.into_iter(), None);
    for step in 0..STRIKE_AT + (2 * ELECTS_WITHIN).div_duration_f32(PAYMENT_GAP) as u32 {
        if step == STRIKE_AT {
            strike(script);
        }
        if let Some(payment) = payments.next() {
            let others = Vec::from_iter(script.world.nodes().into_iter().filter(|&it| it != old));
            let validator = script.world.rng.pick(&others);
            script.ask(validator, ClientRequest::Submit(payment));
        }
        script.wait(PAYMENT_GAP);
        let leader = leader(script).filter(|&it| it != old);
        next = next.or(leader.map(|it| (it, step + 1)));
        assert_eq!(leader, next.map(|it| it.0), "the team changed its leader twice");
    }
    next.map_or(Duration::MAX, |(_, step)| PAYMENT_GAP * (step - STRIKE_AT))
}

/// The node that leads every shard of [`SHARD`]'s team, if one does.
fn leader(script: &AttackScript) -> Option<NodeId> {
    let team = leaders(script).remove(&BTreeSet::from_iter(script.membership(SHARD).nodes()))?;
    team.first().copied().flatten().filter(|_| team.len() == 1)
}

/// For each set of members, the leaders of their shards.
fn leaders(script: &AttackScript) -> BTreeMap<BTreeSet<NodeId>, BTreeSet<Option<NodeId>>> {
    let statuses = script.world.servers.iter().flat_map(|server| {
        server.lanes().flat_map(|lane| lane.statuses()).map(|status| (server.node, status))
    });
    // A leader that is cut off does not know at once that it has been replaced.
    let mut newest = BTreeMap::new();
    for (node, status) in statuses.filter(|(_, status)| status.phase == Phase::Leading) {
        let known = newest.entry(status.group).or_insert((0, None));
        *known = (*known).max((status.applied_term, node));
    }
    let mut teams: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (id, group) in script.world.raft_checker.groups.iter().filter(|it| *it.0 != GroupId::DIRECTORY) {
        teams
            .entry(group.membership.nodes().collect())
            .or_default()
            .insert(newest.get(id).and_then(|it| it.1));
    }
    teams
}

#[cfg(test)]
mod tests {
    use tollgate_directory::DirectoryCommand;
    use tollgate_topology::{FORMAT, OwnSlowness, Slowness};

    use super::*;
    use crate::{Attack, network::NetworkConditions, world::World};

    /// Plays on three teams, with the planner at work.
    fn run(tune: impl Fn(&mut Mix), format: u16, play: impl Fn(&mut AttackScript)) {
        for seed in 0..3 {
            let mut world = World::new(seed, |rng| {
                let mut mix = Attack::TeamLeaders.mix(rng);
                mix.settings.balancing = true;
                tune(&mut mix);
                mix
            });
            world.genesis.format = format;
            world.servers.iter_mut().for_each(|it| it.view = world.genesis.view());
            play(&mut AttackScript::set(&mut world));
        }
    }

    /// The zones of the teams' leaders, in order. It is `None` unless every team has one leader.
    fn zones(script: &AttackScript) -> Option<String> {
        let zone = |team: BTreeSet<Option<NodeId>>| {
            let node = team.first().copied().flatten().filter(|_| team.len() == 1)?;
            Some(script.world.servers[script.server(node)].profile.zone.clone())
        };
        let mut zones: Vec<String> = leaders(script).into_values().map(zone).collect::<Option<_>>()?;
        zones.sort();
        Some(zones.concat())
    }

    fn wait_for_zones(script: &mut AttackScript, expected: &str) {
        let limit = script.world.event_queue.now() + Duration::from_secs(60);
        while zones(script).as_deref() != Some(expected) {
            assert!(script.world.event_queue.now() < limit, "the leaders are {:?}", leaders(script));
            script.wait(Duration::from_millis(500));
        }
    }

    fn terms(script: &AttackScript) -> BTreeMap<GroupId, u64> {
        let leading = script.world.replicas().filter(|(_, it)| it.status.phase == Phase::Leading);
        leading.map(|(_, it)| (it.status.group, it.status.applied_term)).collect()
    }

    fn expect_stillness(script: &mut AttackScript) {
        let before = terms(script);
        script.wait(Duration::from_secs(30));
        assert_eq!(terms(script), before, "a shard was split or handed over");
    }

    #[test]
    fn teams_are_founded_with_one_leader_each_and_keep_it_through_a_split() {
        run(
            |_| {},
            FORMAT,
            |script| {
                assert_eq!(zones(script).as_deref(), Some("012"));
                assert!(!script.has_reached("team: a shard followed its anchor"));
                script.split();
                assert_eq!(zones(script).as_deref(), Some("012"));
                expect_stillness(script);
            },
        );
    }

    #[test]
    fn two_teams_share_the_leading() {
        run(
            |mix| mix.founders = 6,
            FORMAT,
            |script| {
                expect_stillness(script);
                assert!(leaders(script).values().all(|team| team.len() == 3), "{:?}", leaders(script));
            },
        );
    }

    #[test]
    fn a_zone_that_returns_gets_its_share_of_the_teams() {
        run(
            |_| {},
            FORMAT,
            |script| {
                let zone = [1, 4, 7].map(NodeId);
                zone.into_iter().for_each(|node| script.crash(node));
                script.wait(ELECTS_WITHIN);
                assert!(zones(script).is_some(), "{:?}", leaders(script));
                zone.into_iter().for_each(|node| script.restart(node));
                wait_for_zones(script, "012");
                expect_stillness(script);
            },
        );
    }

    #[test]
    fn a_team_that_is_drained_leaves_the_others_their_leaders() {
        run(
            |mix| mix.founders = 12,
            FORMAT,
            |script| {
                for node in 1..=3 {
                    script.world.command(0, DirectoryCommand::Drain(NodeId(node)));
                }
                wait_for_zones(script, "012");
                script.wait(Duration::from_secs(20));
                expect_stillness(script);
                assert_eq!(zones(script).as_deref(), Some("012"));
            },
        );
    }

    #[test]
    fn a_team_whose_own_load_makes_its_leader_slow_goes_round_once() {
        run(
            |_| {},
            FORMAT,
            |script| {
                let (members, mut turns) = (script.members::<3>(), Vec::new());
                for _ in 0..300 {
                    turns.extend(leader(script));
                    for node in members {
                        let delay = Duration::from_millis(if script.leads(node) { 10 } else { 1 });
                        script.world.delay_syncs(script.server(node), delay);
                    }
                    script.wait(Duration::from_millis(250));
                }
                turns.dedup();
                assert!(turns.len() <= 3 && leader(script).is_some(), "in 75 s it was led by {turns:?}");
            },
        );
    }

    /// Has the shard make an entry in every beat.
    fn keep_busy(script: &mut AttackScript, node: NodeId, shard: GroupId, time: Duration) {
        for _ in 0..time.as_millis() / 9 {
            let payment = script.new_mint_on(shard);
            script.ask(node, ClientRequest::Submit(payment));
            script.wait(Duration::from_millis(9));
        }
    }

    fn with_a_steady_team(play: impl Fn(&mut AttackScript, [NodeId; 3])) {
        let tune =
            |mix: &mut Mix| (mix.settings.balancing, mix.conditions) = (false, NetworkConditions::steady());
        run(tune, FORMAT, |script| {
            // The followers forget the silences of the cluster's start.
            script.wait(Duration::from_secs(11));
            let members = script.members();
            play(script, members)
        });
    }

    #[test]
    fn a_busy_leader_is_replaced_within_350_ms_even_if_one_follower_has_lately_stalled() {
        with_a_steady_team(|script, [first, second, third]| {
            script.cut_one_way(first, third);
            keep_busy(script, first, SHARD, Duration::from_millis(400));
            script.world.cuts.clear();
            keep_busy(script, first, SHARD, Duration::from_secs(2));
            assert!(script.leads(first));
            script.crash(first);
            let is_led = |script: &AttackScript| script.leads(second) || script.leads(third);
            script.expect_within(Duration::from_millis(350), "the election", is_led);
        });
    }

    #[test]
    fn a_follower_that_returns_says_that_it_is_catching_up_until_it_has() {
        with_a_steady_team(|script, [first, _, third]| {
            let is_catching_up = move |script: &AttackScript| {
                script.world.servers[script.server(third)].lanes().any(|lane| lane.is_catching_up())
            };
            script.cut_one_way(first, third);
            keep_busy(script, first, SHARD, Duration::from_secs(3));
            script.world.delay_syncs(script.server(third), Duration::from_millis(200));
            script.world.cuts.clear();
            script.wait_for("the news that it is behind", is_catching_up);
            script.wait_for("it to catch up", |script| !is_catching_up(script));
        });
    }

    /// For so many seconds, each member of a busy team states `slowness_ms` of its place in `members`, of whether it leads, and of the
    /// seconds that it has led. Other teams' leaders state 4 ms. Returns the places of the leaders in turn.
    fn busy_turns(
        script: &mut AttackScript,
        seconds: u32,
        slowness_ms: impl Fn(usize, bool, u32) -> u32,
    ) -> Vec<usize> {
        let (members, mut turns, mut led_steps) = (script.members::<3>(), Vec::new(), 0);
        for _ in 0..10 * seconds {
            let place = members.iter().position(|&it| Some(it) == leader(script));
            led_steps = if place.is_some() && place == turns.last().copied() { led_steps + 1 } else { 0 };
            turns.extend(place.filter(|it| turns.last() != Some(it)));
            for (place, node) in members.into_iter().enumerate() {
                let own = Slowness(1_000 * slowness_ms(place, script.leads(node), led_steps / 10));
                let own = OwnSlowness { of_busy_leaders: Some(Slowness(4_000)), ..OwnSlowness::steady(own) };
                script.world.feed_all(script.server(node), || SimInput::Slowness(own));
            }
            script.wait(Duration::from_millis(100));
        }
        turns
    }

    fn with_a_busy_team(play: impl Fn(&mut AttackScript)) {
        run(
            |mix| mix.settings.balancing = false,
            FORMAT,
            |script| {
                assert_eq!(busy_turns(script, 10, |_, leads, _| if leads { 5 } else { 1 }), [0]);
                play(script);
            },
        );
    }

    #[test]
    fn a_busy_leader_leaves_only_if_it_is_slower_than_other_leaders_and_its_successor_has_time_to_settle() {
        with_a_busy_team(|script| {
            let turns = busy_turns(script, 20, |place, leads, led_s| match (place, leads, led_s) {
                (0, true, _) => 20,
                (_, true, 0) => 100,
                (_, true, _) => 5,
                (_, false, _) => 1 + place as u32,
            });
            assert_eq!(turns, [0, 1]);
        });
    }

    #[test]
    fn a_busy_leader_sits_out_a_spell_if_its_followers_are_slow_too() {
        with_a_busy_team(|script| {
            let spell = |place, _, _| if place == 0 { 60 } else { 10 };
            assert_eq!(busy_turns(script, 1, spell), [0]);
            assert_eq!(busy_turns(script, 2, spell).len(), 2);
        });
    }

    #[test]
    fn a_team_that_overloads_every_leader_does_not_go_round_and_round() {
        with_a_busy_team(|script| {
            let turns = busy_turns(script, 10, |_, leads, led_s| if leads { 40 << led_s.min(2) } else { 2 });
            assert!(turns.len() <= 3, "in 10 s it was led by {turns:?}");
        });
    }
}
