//! Attacks on moves and repairs. Neither may leave a group less able to bear a loss than it was before.

use std::{mem::take, time::Duration};

use tollgate_directory::{DirectoryCommand, NodeLifecycle, View};
use tollgate_lane::Phase;
use tollgate_payment::ClientRequest;
use tollgate_topology::timeouts::UNREACHABLE_AFTER;
use tollgate_topology::{ChangeKind, GroupId, NodeId};

use super::script::{AttackScript, MOMENT, SHARD};
use crate::network::Cut;
use crate::server::Server;

/// The real planner drains a node. The only fault is the loss of that node's zone, one of three.
pub fn zone_mid_move(script: &mut AttackScript) {
    let [leader, drained, _] = script.members();
    script.pay(leader);
    script.repeat(
        "four voters",
        |script| script.world.command(0, DirectoryCommand::Drain(drained)),
        |script| script.membership(SHARD).voters().count() == 4,
    );
    for server in script.world.servers_in_zone_of(drained) {
        script.world.crash(server);
        script.world.lose_disk(server, true);
    }
    expect_a_leader(script, "one zone was lost");
}

/// The copy to the successor is slow, as that of a real shard is. Two of the three disks stay sound throughout.
pub fn slow_reboot(script: &mut AttackScript) {
    let ([leader, doomed, rebooted], outsiders) = (script.members(), script.outsiders::<3>());
    move_directory_away(script);
    script.pay(leader);
    script.world.cuts.push(Cut { from: vec![leader, doomed], to: outsiders.to_vec(), only: Some(SHARD) });
    let server = server_of(script, rebooted);
    script.world.crash(server);
    script.wait(Duration::from_secs(40));
    script.world.start(server);
    script.wait(Duration::from_secs(3));

    let server = server_of(script, doomed);
    script.world.crash(server);
    script.world.lose_disk(server, true);
    script.world.cuts.clear();
    expect_a_leader(script, "one disk was lost");
}

/// Like [`slow_reboot`], but the node runs on an empty disk meanwhile, and so the directory takes its own for replaced.
pub fn unmounted_disk(script: &mut AttackScript) {
    let ([leader, doomed, unmounted], outsiders) = (script.members(), script.outsiders::<3>());
    move_directory_away(script);
    script.pay(leader);
    let server = server_of(script, unmounted);
    let successors = [&outsiders[..], &[NodeId(7)]].concat();
    script.world.cuts.push(Cut { from: vec![leader, doomed], to: successors, only: Some(SHARD) });
    script.world.crash(server);
    let machine = &mut script.world.servers[server];
    let disk =
        (take(&mut machine.drive), machine.node.take(), machine.view.clone(), take(&mut machine.backups));
    let has_joined = |script: &AttackScript| script.world.servers[server].node.is_some();
    script.repeat("the join", |script| script.world.join(server), has_joined);
    script.wait(Duration::from_secs(15));

    let doomed = server_of(script, doomed);
    script.world.crash(doomed);
    script.world.lose_disk(doomed, true);
    // The stand-in moves to a machine of its own, since it may by now hold other shards.
    script.world.crash(server);
    let machine = &mut script.world.servers[server];
    let mut stand_in = Server::new(machine.profile.clone(), machine.node, machine.view.clone());
    (stand_in.drive, stand_in.backups) = (take(&mut machine.drive), take(&mut machine.backups));
    (machine.drive, machine.node, machine.view, machine.backups) = disk;
    script.world.servers.push(stand_in);
    script.world.start(server);
    script.world.cuts.clear();
    script.wait(Duration::from_secs(3));
    expect_a_leader(script, "one disk was lost");
}

/// The old voters would be a majority of both configurations, if the rolled-back one did not wait for the newcomer.
pub fn hidden_swap(script: &mut AttackScript) {
    let ([leader, staying, leaving], [newcomer, ..]) = (script.members(), script.outsiders::<3>());
    script.silence_directory();
    script.link_only(&[(leader, staying), (leader, leaving), (leader, newcomer)]);
    let backup = script.back_up(leader);

    script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: newcomer }, |it| it.is_moving());
    script.wait_for("the end of the swap", |script| script.has_reached("move: a member removed"));
    script.cut_one_way(leader, staying);
    script.cut_one_way(leader, leaving);
    script.wait_for("its commit", |script| !script.membership(SHARD).is_moving());
    script.link_only(&[(leader, newcomer)]);
    let payment = script.pay(leader);

    script.perhaps_lose_marks();
    script.roll_back(leader, backup);
    script.link_only(&[(leader, staying), (leader, leaving), (staying, leaving)]);
    script.keep_asking_status(&[leader, staying, leaving], payment);
}

/// Had the move gone on as ordered, the leader's would be the only copy left of three.
pub fn death_mid_move(script: &mut AttackScript) {
    let ([leader, doomed, leaving], [newcomer, ..]) = (script.members(), script.outsiders::<3>());
    move_directory_away(script);
    script.pay(leader);
    script.destroy(doomed);
    script.wait(Duration::from_secs(2));
    script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: newcomer }, |it| it.is_moving());
    script.wait(Duration::from_secs(20));
    script.wait_for("the repair", |script| script.membership(SHARD).on(doomed).is_none());
    assert!(script.membership(SHARD).on(leaving).is_some(), "a live voter was removed before a dead one");

    script.destroy(newcomer);
    expect_a_leader(script, "two disks were lost half a minute apart");
}

/// The rows of a snapshot go into the node's one history as they arrive, and must not outlive the move.
pub fn undone_move(script: &mut AttackScript) {
    let ([leader, _, leaving], [learner, ..]) = (script.members(), script.outsiders::<3>());
    (0..60).for_each(|_| _ = script.pay(leader));
    let server = server_of(script, learner);
    let has_rows = |AttackScript { world }: &AttackScript| {
        let range = world.raft_checker.groups[&SHARD].range;
        world.servers[server].drive.borrow().recorded().any(|payment| range.contains(payment))
    };
    script.order(SHARD, ChangeKind::Move { from: Some(leaving), to: learner }, |it| it.is_moving());
    script.wait_for("the first rows", has_rows);
    script.world.cuts.extend(script.world.around(vec![learner], Some(SHARD)));
    if script.world.rng.chance(0.5) {
        script.world.crash(server);
        script.world.start(server);
    }
    script.wait_for("the move to be undone", |script| script.membership(SHARD).on(learner).is_none());
    script.wait(Duration::from_secs(5));
    assert!(!has_rows(script), "{learner} keeps history of a shard that it never held");
}

/// With five voters, the newcomer needs the vote of a follower whose incarnation it has yet to learn.
pub fn transfer_to_newcomer(script: &mut AttackScript) {
    let ([_, leaving, ..], [newcomer]) = (script.members::<5>(), script.outsiders());
    script.silence_directory();
    script
        .order(SHARD, ChangeKind::Move { from: Some(leaving), to: newcomer }, |it| it.on(leaving).is_none());
    script.wait(MOMENT);
    script.world.order(SHARD, ChangeKind::Lead(newcomer));
    expect_a_prompt_transfer(script, newcomer);
}

/// The leader proposes nothing during a transfer, so it must not wait for the transfer to time out.
pub fn lost_transfer(script: &mut AttackScript) {
    let [leader, successor, _] = script.members();
    script.silence_directory();
    script.cut_one_way(leader, successor);
    script.world.order(SHARD, ChangeKind::Lead(successor));
    script.wait(MOMENT);
    script.world.cuts.pop();
    expect_a_prompt_transfer(script, successor);
}

/// After a longer gap, validators would tell their clients that the shard has no majority.
fn expect_a_prompt_transfer(script: &mut AttackScript, successor: NodeId) {
    script.wait(UNREACHABLE_AFTER - MOMENT);
    assert!(script.leads(successor), "the transfer to {successor} failed");
}

fn move_directory_away(script: &mut AttackScript) {
    for (from, to) in script.members::<3>().into_iter().zip(script.outsiders::<3>()) {
        script
            .order(GroupId::DIRECTORY, ChangeKind::Move { from: Some(from), to }, |it| it.on(from).is_none());
    }
}

fn server_of(script: &AttackScript, node: NodeId) -> usize {
    script.world.server_of(node).expect("the node exists")
}

fn expect_a_leader(script: &mut AttackScript, loss: &str) {
    script.wait(Duration::from_secs(120));
    let is_led =
        script.world.replicas().any(|(_, it)| it.status.group == SHARD && it.status.phase == Phase::Leading);
    assert!(is_led, "{loss}, and {:?} has no leader 120 s later", script.membership(SHARD));
}

/// Only one of the present members is on an old disk. The newcomer's clock is slowed so that it speaks only when asked.
pub fn forgotten_swap(script: &mut AttackScript) {
    let ([leader, laggard, leaver], [newcomer, ..]) = (script.members(), script.outsiders::<3>());
    move_directory_away(script);
    script.silence_directory();
    let swap = ChangeKind::Move { from: Some(leaver), to: newcomer };
    script.order(SHARD, swap, |members| members.on(newcomer).is_some());
    script.link_only(&[(leader, laggard), (leader, leaver)]);
    script.wait(2 * MOMENT);
    let backups = [leader, leaver].map(|node| (node, script.back_up(node)));

    script.link_only(&[(leader, leaver), (leader, newcomer)]);
    script.wait_for("the swap", |script| script.membership(SHARD).on(leaver).is_none());
    let payment = script.pay(leader);

    script.slow_down(newcomer);
    script.link_only(&[]);
    script.wait(MOMENT);
    script.perhaps_lose_marks();
    backups.into_iter().for_each(|(node, backup)| script.roll_back(node, backup));
    let former = [leader, laggard, leaver];
    let among_former = [(leader, laggard), (leader, leaver), (laggard, leaver)];
    script.link_only(&[among_former, former.map(|node| (node, newcomer))].concat());
    script.keep_asking_status(&former, payment);

    let server = script.server(newcomer);
    script.world.crash(server);
    script.world.start(server);
}

/// A voter dies, and the operator removes it. Few storms get that far, since a repair usually comes first.
pub fn removed_voter(script: &mut AttackScript) {
    let [leader, _, dead] = script.members();
    script.destroy(dead);
    let remove = DirectoryCommand::Remove(vec![dead]);
    script.repeat(
        "the directory to drop the voter",
        |script| script.world.command(0, remove.clone()),
        |script| script.has_reached("directory: dropping a lost replica"),
    );
    script.pay(leader);
}

/// The follower answers heartbeats, so the shard keeps its leader, but it commits nothing. Its disk then turns out dead.
pub fn hung_partner(script: &mut AttackScript) {
    let [leader, hung, rebooting] = script.members();
    move_directory_away(script);
    script.pay(leader);
    let server = server_of(script, rebooting);
    script.world.crash(server);
    script.stall_log(hung, script.world.event_queue.now() + Duration::from_secs(25));
    let mint = script.new_mint();
    script.ask(leader, ClientRequest::Submit(mint));
    script.wait(Duration::from_secs(6));
    assert!(script.leads(leader), "the script needs the leader to stay");

    script.world.command(0, DirectoryCommand::Remove(vec![rebooting]));
    script.wait(Duration::from_secs(10));
    let is_removed = |view: &View| view.node(rebooting).unwrap().lifecycle == NodeLifecycle::Removed;
    assert!(
        !script.world.servers.iter().flat_map(Server::lanes).any(|lane| is_removed(lane.view())),
        "{rebooting} was removed, although the shard commits nothing without it"
    );
    script.destroy(hung);
    script.world.start(server);
    expect_a_leader(script, "one disk was lost");
}
