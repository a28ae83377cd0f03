//! Rules of Raft and of starts whose work the witnesses also do. Breaking one gives no wrong answer, so each is checked directly.

use tollgate_sim::DiskImage;
use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, Name, node, short_logs};
use crate::process::{Input, Packet, SHARD};

const CONFIRMATION: &str = "MsgHeartbeatResponse";
const VOTE: &str = "MsgRequestVoteResponse";

/// Returns the packets with this text, none of which has arrived.
fn run_without(cluster: &mut Cluster, seconds: f32, text: &str) -> Vec<(Name, Name, Packet)> {
    let mut held = Vec::new();
    cluster.reaches(seconds, |cluster| {
        held.extend(cluster.hold_back(text));
        false
    });
    held
}

fn answered_reads(cluster: &mut Cluster) -> u32 {
    cluster.at('a').host.machine(SHARD).unwrap().answered_reads
}

#[test]
fn a_late_confirmation_does_not_serve_the_next_read() {
    let mut cluster = Cluster::form();
    cluster.read('a', SHARD);
    let confirmations = run_without(&mut cluster, 0.05, CONFIRMATION);
    cluster.kill("bc");
    for _ in 0..2 {
        cluster.in_flight.extend(confirmations.clone());
        cluster.run(0.05);
        assert_eq!(answered_reads(&mut cluster), 1);
        cluster.read('a', SHARD);
        cluster.run(0.05);
    }
}

#[test]
fn a_leader_answers_no_read_while_a_follower_has_more_than_it_has_applied() {
    let mut cluster = Cluster::form();
    cluster.write('a', SHARD, "x");
    let acknowledgements = run_without(&mut cluster, 0.1, "MsgAppendResponse");
    cluster.read('a', SHARD);
    run_without(&mut cluster, 0.2, "MsgAppendResponse");
    assert_eq!(answered_reads(&mut cluster), 0);
    cluster.in_flight.extend(acknowledgements);
    cluster.until(|cluster| answered_reads(cluster) == 1);
}

#[test]
fn a_confirmation_lapses_when_its_sender_starts_again() {
    for restarts in [false, true] {
        let mut cluster = Cluster::form_with(5, Default::default());
        cluster.only("ab12345", "12345");
        cluster.read('a', SHARD);
        cluster.run(0.05);
        restarts.then(|| cluster.restart('b'));
        run_without(&mut cluster, 0.2, CONFIRMATION);
        cluster.only("ac12345", "12345");
        cluster.run(0.2);
        assert_eq!(answered_reads(&mut cluster), u32::from(!restarts));
    }
}

#[test]
fn a_vote_lapses_when_its_sender_starts_again() {
    for restarts in [false, true] {
        let (mut cluster, mut votes) = (Cluster::form_with(5, Default::default()), Vec::new());
        cluster.kill("ae");
        cluster.until(|cluster| {
            votes = cluster.hold_back(VOTE);
            votes.retain(|it| !format!("{it:?}").contains("reject: true"));
            votes.len() == 2
        });
        let (voter, candidate, _) = votes[0];
        cluster.in_flight.push(votes.remove(0));
        cluster.step();
        restarts.then(|| cluster.restart(voter));
        run_without(&mut cluster, 0.15, VOTE);
        cluster.in_flight.extend(votes);
        run_without(&mut cluster, 0.02, VOTE);
        assert_eq!(cluster.has_won(candidate), !restarts);
    }
}

#[test]
fn only_the_start_that_a_move_named_is_a_new_member() {
    let mut cluster = Cluster::form();
    let is_told_so = |cluster: &mut Cluster| {
        let recipient = format!("recipient: {:016x}", cluster.at('d').memory.incarnation);
        let mut packets = cluster.in_flight.iter().map(|it| format!("{it:?}"));
        packets.any(|it| it.contains(&recipient) && it.contains("is_new_member: true"))
    };
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    cluster.until(is_told_so);
    cluster.start('d', DiskImage::default());
    assert!(!cluster.reaches(3.0, is_told_so));
}

#[test]
fn a_members_start_is_kept_until_its_removal_is_applied() {
    let mut cluster = Cluster::form();
    let removed = cluster.at('b').host.membership(SHARD).on(node('c')).unwrap().id;
    let old = cluster.memory('b');
    cluster.move_replicas(SHARD, "cd");
    // That makes the leader drop the start, so that `b` cannot learn it again.
    cluster.restart('d');
    cluster.run(1.0);
    cluster.revert('b', old);
    let members = cluster.at('a').host.membership(SHARD);
    cluster.at('b').take(Input::Hearsay(members));
    cluster.restart('a');
    cluster.in_flight.clear();
    cluster.only("ab", "");
    run_without(&mut cluster, 1.0, "Raft(");
    let sent = run_without(&mut cluster, 2.0, "Envelope").into_iter().rfind(|it| it.0 == 'b');
    assert!(format!("{sent:?}").contains(&format!("({removed:?}, Start")), "{sent:?}");
}

#[test]
fn a_fetch_ends_when_the_replica_stores_entries() {
    for stores_entries in [false, true] {
        let mut cluster = Cluster::form_with(3, short_logs());
        let old = cluster.memory('c');
        cluster.link("ab123 c123");
        ["x", "y", "z"].into_iter().for_each(|word| cluster.commit(word));
        let late = cluster.stopped.iter().find(|it| format!("{it:?}").contains("entries {")).cloned();
        cluster.heal();
        cluster.until(|cluster| cluster.carries("MsgSnapshot"));
        cluster.in_flight = cluster.hold_back("MsgSnapshot");
        // It would otherwise drop the late entries as overtaken.
        cluster.revert('c', old);
        cluster.step();
        cluster.hold_back("Raft(");
        cluster.in_flight.extend(stores_entries.then(|| late.unwrap()));
        run_without(&mut cluster, 0.3, "Raft(");
        assert_eq!(cluster.holds('c', SHARD, "z"), !stores_entries);
    }
}
