//! One link between two sound nodes stays cut.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_topology::{GroupId, NodeId};

use super::Attack;
use super::script::AttackScript;
use crate::mix::Mix;
use crate::world::World;

#[test]
fn replicas_are_rebuilt_on_a_node_that_is_cut_from_the_directorys_leader() {
    // Servers 1 and 4 share a zone. One shares shards with the leader, and the other none.
    for (cut, dead) in [(1, 4), (4, 1)] {
        let mut world = World::new(0, |rng| {
            let mut mix = Mix { zones: 3, ..Attack::SlowRivals.mix(rng) };
            (mix.settings.grace_s, mix.settings.balancing) = (8, true);
            mix.settings.replicas_per_node = Some(3);
            mix
        });
        let mut script = AttackScript::set(&mut world);
        let [leader, cut, dead] = [0, cut, dead].map(|it| script.world.nodes()[it]);
        let leads_directory = |node: NodeId| {
            let mut statuses = script.world.replicas().filter(|it| it.0 == node).map(|it| it.1.status);
            statuses.any(|it| it.group == GroupId::DIRECTORY && it.phase == Phase::Leading)
        };
        assert!(leads_directory(leader));
        script.cut_one_way(leader, cut);
        script.cut_one_way(cut, leader);
        script.crash(dead);
        script.expect_within(Duration::from_secs(60), "the repairs", |script| {
            let mut groups = script.world.raft_checker.groups.values();
            groups.all(|it| it.membership.on(dead).is_none() && it.membership.on(cut).is_some())
        });
    }
}
