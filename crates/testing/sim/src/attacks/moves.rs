//! Attacks on moves and repairs. Neither may leave a group less able to bear a loss than it was before.

use std::time::Duration;

use tollgate_directory::Command;
use tollgate_lane::Phase;
use tollgate_topology::{GroupId, NodeId, Step};

use super::stage::{SHARD, Stage};
use crate::network::Cut;
use crate::server::Input;

/// The real planner drains a node. The only fault is the loss of that node's zone, one of three.
pub fn zone_mid_move(stage: &mut Stage) {
    let [leader, drained, _] = stage.members();
    stage.pay(leader);
    stage.repeat(
        "four voters",
        |stage| stage.world.command(0, Command::Drain(drained)),
        |stage| stage.membership(SHARD).voters().count() == 4,
    );
    for server in stage.world.servers_in_zone_of(drained) {
        stage.world.crash(server);
        stage.world.lose_disk(server, true);
    }
    expect_a_leader(stage, "one zone was lost");
}

/// The copy to the successor is slow, as that of a real shard is. Two of the three disks stay sound throughout.
pub fn slow_reboot(stage: &mut Stage) {
    let ([leader, doomed, rebooted], outsiders) = (stage.members(), stage.outsiders::<3>());
    move_directory_away(stage);
    stage.pay(leader);
    stage.world.cuts.push(Cut { from: vec![leader, doomed], to: outsiders.to_vec(), only: Some(SHARD) });
    let server = server_of(stage, rebooted);
    stage.world.crash(server);
    stage.wait(Duration::from_secs(40));
    stage.world.start(server);
    stage.wait(Duration::from_secs(3));

    let server = server_of(stage, doomed);
    stage.world.crash(server);
    stage.world.lose_disk(server, true);
    stage.world.cuts.clear();
    expect_a_leader(stage, "one disk was lost");
}

/// The old voters would be a majority of both configurations, if the forgetful one did not wait for the newcomer.
pub fn hidden_swap(stage: &mut Stage) {
    let ([leader, staying, leaving], [newcomer, ..]) = (stage.members(), stage.outsiders::<3>());
    stage.silence_directory();
    stage.link_only(&[(leader, staying), (leader, leaving), (leader, newcomer)]);
    let backup = stage.back_up(leader);

    stage.order(SHARD, Step::Move { from: Some(leaving), to: newcomer }, |it| it.is_moving());
    stage.wait_for("the end of the swap", |stage| stage.has_reached("move: a member removed"));
    stage.cut_one_way(leader, staying);
    stage.cut_one_way(leader, leaving);
    stage.wait_for("its commit", |stage| !stage.membership(SHARD).is_moving());
    stage.link_only(&[(leader, newcomer)]);
    let payment = stage.pay(leader);

    stage.roll_back(leader, backup);
    stage.link_only(&[(leader, staying), (leader, leaving), (staying, leaving)]);
    stage.pester(&[leader, staying, leaving], payment);
}

/// Had the move gone on as ordered, the leader's would be the only copy left of three.
pub fn death_mid_move(stage: &mut Stage) {
    let ([leader, doomed, leaving], [newcomer, ..]) = (stage.members(), stage.outsiders::<3>());
    move_directory_away(stage);
    stage.pay(leader);
    stage.destroy(doomed);
    stage.wait(Duration::from_secs(2));
    stage.order(SHARD, Step::Move { from: Some(leaving), to: newcomer }, |it| it.is_moving());
    stage.wait(Duration::from_secs(20));
    stage.wait_for("the repair", |stage| stage.membership(SHARD).on(doomed).is_none());
    assert!(stage.membership(SHARD).on(leaving).is_some(), "a live voter was removed before a dead one");

    stage.destroy(newcomer);
    expect_a_leader(stage, "two disks were lost half a minute apart");
}

/// The rows of a snapshot go into the node's one history as they arrive, and must not outlive the move.
pub fn undone_move(stage: &mut Stage) {
    let ([leader, _, leaving], [learner, ..]) = (stage.members(), stage.outsiders::<3>());
    (0..60).for_each(|_| _ = stage.pay(leader));
    let server = server_of(stage, learner);
    let has_rows = |Stage { world }: &Stage| {
        let range = world.chronicle.groups[&SHARD].range;
        world.servers[server].drive.borrow().recorded().any(|payment| range.contains(payment))
    };
    stage.order(SHARD, Step::Move { from: Some(leaving), to: learner }, |it| it.is_moving());
    stage.wait_for("the first rows", has_rows);
    stage.world.cuts.extend(stage.world.around(vec![learner], Some(SHARD)));
    if stage.world.dice.chance(0.5) {
        stage.world.crash(server);
        stage.world.start(server);
    }
    stage.wait_for("the move to be undone", |stage| stage.membership(SHARD).on(learner).is_none());
    stage.wait(Duration::from_secs(5));
    assert!(!has_rows(stage), "{learner} keeps history of a shard that it never held");
}

fn move_directory_away(stage: &mut Stage) {
    for (from, to) in stage.members::<3>().into_iter().zip(stage.outsiders::<3>()) {
        stage.order(GroupId::DIRECTORY, Step::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
}

fn server_of(stage: &Stage, node: NodeId) -> usize {
    stage.world.server_of(node).expect("it exists")
}

/// No disk is old, so the operator vouches for all that are left.
fn expect_a_leader(stage: &mut Stage, loss: &str) {
    for server in 0..stage.world.servers.len() {
        stage.world.feed_all(server, || Input::Vouch(Duration::from_secs(600)));
    }
    stage.wait(Duration::from_secs(120));
    let is_led =
        stage.world.replicas().any(|(_, it)| it.status.group == SHARD && it.status.phase == Phase::Leading);
    assert!(is_led, "{loss}, and {:?} has no leader 120 s later", stage.membership(SHARD));
}
