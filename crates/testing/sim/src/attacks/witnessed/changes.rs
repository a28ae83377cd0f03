//! Attacks on splits, moves and changes of witnesses.

use std::time::Duration;

use tollgate_topology::{ChangeKind, GroupId, NodeId, WitnessId};

use crate::attacks::script::{AttackScript, MOMENT, SHARD};
use crate::network::Cut;

fn trio_of(script: &AttackScript, group: GroupId) -> Vec<WitnessId> {
    script.world.witness_checker.roster(group).ids().collect()
}

fn other_trio(script: &AttackScript) -> Vec<WitnessId> {
    (1..=6).map(WitnessId).filter(|it| !trio_of(script, SHARD).contains(it)).collect()
}

fn change_trio(script: &mut AttackScript, group: GroupId, to: &[WitnessId]) {
    let order = |script: &mut AttackScript| script.world.order_witnesses(group, to.iter().copied());
    script.repeat("other witnesses", order, |script| trio_of(script, group) == to);
}

pub fn forgotten_split(script: &mut AttackScript) {
    let ([leader, holder, laggard], rivals) = (script.members(), script.rivals());
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let backup = script.back_up(leader);
    let new_shard = script.split();
    script.get_ack(leader, &rivals.first);

    script.link_only(&[(leader, laggard)]);
    script.roll_back(leader, backup);
    script.tempt(&[leader, laggard], &rivals);
    script.heal();
    script.pay(holder);
    script.pay_on(new_shard, holder);
}

pub fn revived_members(script: &mut AttackScript) {
    let (former @ [one, two, three], present): ([NodeId; 3], [NodeId; 3]) =
        (script.members(), script.outsiders());
    let rivals = script.rivals();
    let backups = former.map(|node| (node, script.back_up(node)));
    former.into_iter().zip(present).for_each(|(from, to)| script.move_replicas(from, to));
    script.silence_directory();
    script.get_ack(present[0], &rivals.first);

    script.stop_archive();
    script.link_only(&[(one, two), (one, three), (two, three)]);
    backups.into_iter().for_each(|(node, backup)| script.roll_back(node, backup));
    script.tempt(&former, &rivals);
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.wait(MOMENT);
    present.into_iter().for_each(|node| script.restart(node));
    script.expect_service(present[0]);
}

/// Both orders come while the witnesses are out of reach, so that one mark could cover both entries.
pub fn split_and_new_trio(script: &mut AttackScript) {
    let ([leader, holder, laggard], trio) = (script.members(), other_trio(script));
    let range = script.world.raft_checker.groups[&SHARD].range;
    let at = range.first.midpoint(range.last);
    let new_shard = SHARD.new_shard_at(at);
    script.silence_directory();
    script.world.cuts.push(script.world.silence(new_shard));
    script.world.order(SHARD, ChangeKind::Split(at));
    script.wait_for("the proposal", |script| script.has_reached("split: proposed"));
    script.witness_only(&[], &[]);
    script.world.order_witnesses(SHARD, trio.clone());
    script.wait(MOMENT);
    script.world.witness_cuts.clear();
    change_trio(script, SHARD, &trio);
    script.wait(MOMENT);

    let backup = script.back_up(holder);
    script.world.cuts.retain(|cut| cut.only != Some(new_shard));
    script.link_only(&[(leader, holder)]);
    let payment = script.pay_on(new_shard, leader);
    script.link_only(&[(holder, laggard)]);
    script.roll_back(holder, backup);
    script.keep_asking_status(&[holder, laggard], payment);
}

/// The laggard's log names only witnesses that are gone, and it has no state of the new shard. Both need its vote.
pub fn gone_trio(script: &mut AttackScript) {
    let ([leader, holder, _], old, new) = (script.members(), trio_of(script, SHARD), other_trio(script));
    script.silence_directory();
    script.link_only(&[(leader, holder)]);
    let shards = [SHARD, script.split()];
    for shard in shards {
        change_trio(script, shard, &new);
        script.pay_on(shard, leader);
    }
    for id in old {
        script.world.crash_witness(script.world.witness_of(id).expect("it is a founder"));
    }
    script.crash(leader);
    script.restart(holder);
    script.world.cuts.retain(|cut| cut.only.is_some());
    shards.into_iter().for_each(|shard| _ = script.pay_on(shard, holder));
}

/// Each vain election gives a log a later term than the holder's. That must not keep the holder from being elected.
pub fn half_known_trio(script: &mut AttackScript) {
    let (nodes @ [leader, forgetful, laggard], rivals) = (script.members(), script.rivals());
    let mut trio = other_trio(script);
    trio[0] = trio_of(script, SHARD)[0];
    trio.sort_unstable();
    script.silence_directory();
    script.link_only(&[(leader, forgetful)]);
    let backup = script.back_up(forgetful);
    change_trio(script, SHARD, &trio);
    script.get_ack(leader, &rivals.first);

    script.crash(leader);
    (0..6).for_each(|witness| script.world.crash_witness_for(witness, Duration::ZERO));
    script.link_only(&[(forgetful, laggard)]);
    script.roll_back(forgetful, backup);
    script.tempt(&[forgetful, laggard], &rivals);
    let was_reported = script.world.is_loss_reported(SHARD);
    script.world.cuts.retain(|cut| cut.only.is_some());
    nodes.into_iter().for_each(|node| script.restart(node));
    script.expect_service_after_a_read_of_the_archive(leader);
    assert!(was_reported, "no replica said what the shard was waiting for");
}

pub fn removed_alone(script: &mut AttackScript) {
    let ([leader, leaving, staying], [newcomer, ..]) = (script.members(), script.outsiders::<3>());
    script.silence_directory();
    let backup = script.back_up(staying);
    script.pay(leader);
    script.wait(MOMENT);
    script.roll_back(staying, backup);
    script.wait(5 * MOMENT);

    let order = ChangeKind::Move { from: Some(leaving), to: newcomer };
    let is_proposed = |script: &AttackScript| script.has_reached("move: a member removed");
    script.repeat("the removal", |script| script.world.order(SHARD, order), is_proposed);
    script.witness_only(&[], &[]);
    script.wait(MOMENT);
    script.link_only(&[(leader, leaving)]);
    script.world.witness_cuts.clear();
    script.wait_for("its commit", |script| script.membership(SHARD).on(leaving).is_none());
    script.wait(MOMENT);
    script.crash(leader);
    script.world.cuts.retain(|cut| cut.only.is_some());
    script.expect_service(staying);
}

/// The new shard is born on the stand-in, so the hung process has never held it.
pub fn twin_in_new_shard(script: &mut AttackScript) {
    let [leader, hung, other] = script.members();
    let server = script.server(hung);
    script.silence_directory();
    script.link_only(&[(leader, hung), (leader, other)]);
    script.world.hang_and_replace(server).expect("any replica may forget");
    script.wait(Duration::from_secs(3));
    let new_shard = script.split();
    script.pay_on(new_shard, leader);
    script.world.order(new_shard, ChangeKind::Lead(other));
    script.wait(5 * MOMENT);

    script.link_only(&[(hung, other), (leader, other)]);
    let unheard = [(hung, other), (other, hung)].map(|(from, to)| Cut {
        from: vec![from],
        to: vec![to],
        only: Some(SHARD),
    });
    script.world.cuts.extend(unheard);
    script.world.wake_twin(server, Some(other));
    script.world.start(server);
    script.wait(Duration::from_secs(8));
    script.heal();
    script.wait(Duration::from_secs(7));
    let exits = ["twin: superseded", "twin: the stand-in superseded"];
    assert!(!exits.iter().all(|it| script.has_reached(it)), "both processes have exited");
}
