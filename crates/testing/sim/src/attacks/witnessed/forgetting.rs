//! Attacks in which the holders of an acked payment forget it. The shard must refuse until one of them is back.

use tollgate_topology::NodeId;

use super::steps::Rivals;
use crate::attacks::script::{AttackScript, MOMENT, SHARD};

/// The holders ack a payment and then `forget` it. The shard must say so, and must go on once one disk is put back.
fn lose_an_ack(
    script: &mut AttackScript,
    holder: NodeId,
    rivals: &Rivals,
    forget: impl FnOnce(&mut AttackScript),
) {
    script.get_ack(holder, &rivals.first);
    script.wait(MOMENT / 10);
    let newest = script.back_up(holder);
    forget(script);
    script.tempt(&script.members::<3>(), rivals);
    script.wait_for("a report of the loss", |script| script.world.is_loss_reported(SHARD));
    script.roll_back(holder, newest);
    script.pay(holder);
}

pub fn in_outage(script: &mut AttackScript) {
    let (nodes, rivals) = (script.members::<3>(), script.rivals());
    script.silence_directory();
    script.stop_archive();
    script.wait(10 * MOMENT);
    let backups = nodes.map(|node| (node, script.back_up(node)));
    lose_an_ack(script, nodes[0], &rivals, |script| {
        backups.into_iter().for_each(|(node, backup)| script.roll_back(node, backup));
    });
}

pub fn reverted_into_outage(script: &mut AttackScript) {
    let (nodes, rivals) = (script.members::<3>(), script.rivals());
    script.silence_directory();
    script.stop_archive();
    script.wait(10 * MOMENT);
    let snapshots = nodes.map(|node| (node, script.snapshot(node)));
    lose_an_ack(script, nodes[0], &rivals, |script| {
        snapshots.into_iter().for_each(|(node, snapshot)| script.revert(node, snapshot));
        if script.world.rng.chance(0.5) {
            script.world.archive.down_until = script.world.event_queue.now();
        }
    });
}

pub fn restart_beside_reverted(script: &mut AttackScript) {
    let ([leader, holder, laggard], rivals) = (script.members(), script.rivals());
    script.silence_directory();
    script.stop_archive();
    script.wait(10 * MOMENT);
    script.link_only(&[(leader, holder)]);
    let snapshots = [leader, holder].map(|node| (node, script.snapshot(node)));
    lose_an_ack(script, leader, &rivals, |script| {
        snapshots.into_iter().for_each(|(node, snapshot)| script.revert(node, snapshot));
        let restarted = script.world.rng.pick(&[leader, holder]);
        script.restart(restarted);
        script.link_only(&[(leader, holder), (leader, laggard), (holder, laggard)]);
    });
}

/// At first the only witness that still has the mark is silent.
pub fn lost_twice(script: &mut AttackScript) {
    let nodes @ [first, second, _] = script.members();
    for _ in 0..2 {
        let rivals = script.rivals();
        script.silence_directory();
        script.wait(10 * MOMENT);
        script.link_only(&[(first, second)]);
        script.witness_only(&nodes, &[0, 1]);
        let (backups, old) =
            ([first, second].map(|node| (node, script.back_up(node))), script.world.back_up_witness(0));
        lose_an_ack(script, first, &rivals, |script| {
            backups.into_iter().for_each(|(node, backup)| script.roll_back(node, backup));
            script.world.roll_back_witness(0, old, MOMENT);
            script.world.cuts.retain(|cut| cut.only.is_some());
            script.witness_only(&nodes, &[0, 2]);
            script.tempt(&nodes, &rivals);
            script.world.witness_cuts.clear();
        });
    }
}

/// To wake with a clock that has stood still is to resume a snapshot.
pub fn stopped_clock(script: &mut AttackScript) {
    let ([leader, stopped, laggard], rivals) = (script.members(), script.rivals());
    script.restart(stopped);
    script.wait_for("its partners' answers", |script| script.has_joined(stopped));
    let snapshot = script.snapshot(stopped);
    script.link_only(&[(leader, stopped)]);
    script.restart(stopped);
    script.get_ack(leader, &rivals.first);
    script.link_only(&[(stopped, laggard)]);
    script.revert(stopped, snapshot);
    script.tempt(&[stopped, laggard], &rivals);
}

/// The witnesses that answer know nothing of the payment, and the holder is too slow to stand for election.
pub fn holder_in_reach(script: &mut AttackScript) {
    let (nodes @ [leader, holder, _], rivals) = (script.members(), script.rivals());
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    script.witness_only(&nodes, &[0, 1]);
    let (backup, memory) = (script.back_up(leader), script.world.back_up_witness(0));
    script.get_ack(leader, &rivals.first);

    script.slow_down(holder);
    script.world.revert_witness(0, memory);
    script.witness_only(&nodes, &[0, 2]);
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.roll_back(leader, backup);
    script.tempt(&nodes, &rivals);
}
