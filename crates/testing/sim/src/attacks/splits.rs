//! Followers that learn of a split late, or never.

use std::time::Duration;

use tollgate_lane::Phase;
use tollgate_topology::{GroupId, NodeId, Step};

use super::stage::{MOMENT, SHARD, Stage};
use crate::network::Cut;

/// The follower gets past the split by a snapshot of the parent. No process restarts, so nothing can have been
/// forgotten, and nobody vouches.
pub fn leapt_child(stage: &mut Stage) {
    let (members @ [leader, doomed, laggard], outsiders) = (stage.members(), stage.outsiders::<3>());
    for (from, to) in members.into_iter().zip(outsiders) {
        stage.order(GroupId::DIRECTORY, Step::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
    stage.world.cuts.extend(stage.world.around(vec![laggard], None));
    stage.wait(Duration::from_secs(2));
    let child = stage.split();
    (0..20).for_each(|_| _ = stage.pay(leader));
    stage.wait(Duration::from_secs(5));
    stage.destroy(doomed);
    stage.world.cuts.clear();
    stage.wait(Duration::from_secs(120));
    let replicas = stage.world.replicas().filter(|(_, it)| it.status.group == child);
    let phases: Vec<_> = replicas.map(|(node, it)| (node, it.status.phase)).collect();
    let is_led = phases.iter().any(|(_, phase)| *phase == Phase::Leading);
    assert!(is_led, "the child has no leader after 120 s, though nobody restarted: {phases:?}");
}

/// The follower refuses the child's entries while it is blank. Once it has split too, it must be sent those
/// entries, and not left to wait for a copy of the whole shard.
pub fn late_birth(stage: &mut Stage) {
    let [leader, _, laggard] = stage.members();
    (0..60).for_each(|_| _ = stage.pay(leader));
    stage.wait(MOMENT);
    stage.world.cuts.push(Cut { from: vec![leader], to: vec![laggard], only: Some(SHARD) });
    let child = stage.split();
    stage.wait(2 * MOMENT);
    stage.world.cuts.clear();
    stage.wait(3 * MOMENT);
    assert_eq!(applied_on(stage, laggard, child), Some(stage.applied(child)), "the follower is behind");
    assert!(!stage.has_reached("snapshot: filled a blank"), "the follower fetched a snapshot");
}

fn applied_on(stage: &Stage, node: NodeId, group: GroupId) -> Option<u64> {
    let replica = stage.world.replicas().find(|(on, it)| *on == node && it.status.group == group);
    replica.map(|(_, it)| it.status.applied)
}
