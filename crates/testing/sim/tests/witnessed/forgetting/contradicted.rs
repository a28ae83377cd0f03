//! Every witness and a majority of the replicas go back in time, and the group goes on without entries that `a` has applied.
//!
//! That is beyond the fault model. But `a` has the only copy, and must stop and keep it if its leader's log contradicts it.

use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node, short_logs};
use crate::process::{Input, SHARD};
use crate::staging::UPPER;

fn contradict_a(later_words: usize) -> Cluster {
    let mut cluster = go_on_without_a(Cluster::form(), later_words);
    cluster.heal();
    cluster.run(10.0);
    cluster
}

fn go_on_without_a(mut cluster: Cluster, later_words: usize) -> Cluster {
    let (old, marks) = (cluster.images("b"), cluster.disks_of_witnesses());
    cluster.link("ab123");
    ["x", "xx", "xxx"].into_iter().for_each(|word| cluster.commit(word));
    cluster.only("bc123", "123");
    cluster.restore(old);
    cluster.lose_marks(marks, "");
    (cluster.history, cluster.unchecked) = ([(SHARD, Vec::new())].into(), Some('a'));
    (0..=later_words).for_each(|number| cluster.commit(&number.to_string()));
    cluster
}

#[track_caller]
fn assert_kept(cluster: &Cluster) {
    let status = cluster.status('a', SHARD).expect("the only copy has been deleted");
    assert!(cluster.holds('a', SHARD, "xx") && status.has_forked, "{}", cluster.describe());
}

/// No log still has the entries at which the two histories part, and no process remembers them.
fn meet_a_much_later(meanwhile: impl Fn(&mut Cluster)) {
    let mut cluster = go_on_without_a(Cluster::form_with(3, short_logs()), 20);
    meanwhile(&mut cluster);
    for word in ["y", "z"] {
        cluster.commit(word);
        cluster.run(5.0);
    }
    cluster.in_flight.clear();
    "abc".chars().for_each(|name| cluster.restart(name));
    cluster.heal();
    for _start in 0..2 {
        cluster.run(10.0);
        assert_kept(&cluster);
        cluster.restart('a');
    }
}

#[test]
fn a_snapshot_of_another_history_replaces_no_replica() {
    meet_a_much_later(|_| {});
}

#[test]
fn a_removal_in_another_history_deletes_no_replica() {
    meet_a_much_later(|cluster| cluster.change(SHARD, ChangeKind::Drop(node('a'))));
}

#[test]
fn a_new_member_of_another_history_takes_the_place_of_no_replica() {
    meet_a_much_later(|cluster| {
        cluster.change(SHARD, ChangeKind::Drop(node('a')));
        cluster.heal();
        cluster.change(SHARD, ChangeKind::Move { from: None, to: node('a') });
    });
}

#[test]
fn a_replica_that_is_contradicted_keeps_its_entries_through_restarts_a_drop_and_a_move() {
    for later_words in [0, 20] {
        let mut cluster = contradict_a(later_words);
        assert_kept(&cluster);
        cluster.change(SHARD, ChangeKind::Drop(node('a')));
        let members = cluster.at('b').host.membership(SHARD);
        assert!(members.on(node('a')).is_none());
        cluster.at('a').take(Input::Hearsay(members));
        for _start in 0..2 {
            cluster.restart('a');
            cluster.run(5.0);
            assert_kept(&cluster);
        }
        cluster.change(SHARD, ChangeKind::Move { from: None, to: node('a') });
        assert_kept(&cluster);
        cluster.commit("z");
    }
}

/// The node has one history of payments for both shards.
#[test]
fn nor_does_its_node_serve_a_shard_that_the_others_have_split_off() {
    let mut cluster = contradict_a(0);
    cluster.split();
    for word in ["p", "q"] {
        assert!(cluster.commits_within(1.0, UPPER, word));
        cluster.run(10.0);
        assert!(!cluster.holds('a', UPPER, "q") && cluster.status('a', UPPER).unwrap().has_forked);
        cluster.restart('a');
    }
}

/// All but `c` are reverted with their memory to before `lost`, and go on in the same term until their logs are cut.
fn part_within_a_term(mut cluster: Cluster, lost: impl Fn(&mut Cluster)) -> Cluster {
    let (memories, witnesses) = (['a', 'b'].map(|it| (it, cluster.memory(it))), cluster.witnesses.clone());
    lost(&mut cluster);
    memories.into_iter().for_each(|(name, memory)| cluster.revert(name, memory));
    (cluster.witnesses, cluster.in_flight) = (witnesses, Vec::new());
    (cluster.history, cluster.unchecked) = ([(SHARD, Vec::new())].into(), Some('c'));
    cluster.only("ab123", "123");
    for word in ["p", "q", "r"] {
        cluster.commit(word);
        cluster.run(5.0);
    }
    // A lineage has the hashes of its latest entries in any case.
    (0..4200).for_each(|number| cluster.commit(&number.to_string()));
    cluster.run(5.0);
    cluster
}

#[test]
fn a_history_that_parted_within_a_term_neither_replaces_nor_deletes_a_replica() {
    let meanwhiles: [fn(&mut Cluster); 3] = [
        |_| {},
        |cluster| "abc".chars().for_each(|name| cluster.restart(name)),
        |cluster| cluster.change(SHARD, ChangeKind::Drop(node('c'))),
    ];
    // The lost history ends before the other notes that `c` is absent, or after.
    for (words, meanwhile) in [3, 1, 1].into_iter().zip(meanwhiles) {
        let mut cluster = part_within_a_term(Cluster::form_with(3, short_logs()), |cluster| {
            ["x", "xx", "xxx"][..words].iter().for_each(|word| cluster.commit(word));
            cluster.run(0.5);
        });
        meanwhile(&mut cluster);
        cluster.heal();
        cluster.run(10.0);
        assert!(cluster.holds('c', SHARD, "x"), "the only copy is overwritten");
    }
}

/// `c` is absent, and comes back just long enough to apply `x`, which the others then forget.
fn lose_a_short_return() -> Cluster {
    let mut cluster = Cluster::form_with(3, short_logs());
    cluster.only("ab123", "123");
    cluster.run(2.0);
    part_within_a_term(cluster, |cluster| {
        cluster.commit("x");
        cluster.heal();
        cluster.until(|cluster| cluster.holds('c', SHARD, "x"));
    })
}

#[track_caller]
fn assert_kept_at_c(cluster: &Cluster, has_forked: bool) {
    assert!(cluster.holds('c', SHARD, "x"), "the only copy is gone");
    assert_eq!(cluster.status('c', SHARD).is_some_and(|it| it.has_forked), has_forked);
}

#[test]
fn nor_does_it_replace_an_absent_replica_that_came_back_only_for_a_moment() {
    let mut cluster = lose_a_short_return();
    cluster.heal();
    for _start in 0..2 {
        cluster.run(10.0);
        assert_kept_at_c(&cluster, true);
        cluster.restart('c');
    }
}

#[test]
fn such_a_replica_is_kept_though_it_has_not_heard_that_the_format_was_raised() {
    let mut cluster = lose_a_short_return();
    cluster.layout.format = 26;
    cluster.restart('c');
    assert_kept_at_c(&cluster, false);
    cluster.heal();
    cluster.run(10.0);
    assert_kept_at_c(&cluster, true);
}

#[test]
fn such_a_replica_waits_until_it_can_be_compared_even_if_it_is_removed() {
    for is_removed in [false, true] {
        let mut cluster = lose_a_short_return();
        cluster.keeps_doubts = true;
        if is_removed {
            cluster.change(SHARD, ChangeKind::Drop(node('c')));
        }
        cluster.heal();
        cluster.run(20.0);
        assert_kept_at_c(&cluster, false);
        assert!(cluster.at('c').host.doubts().count() == 1);
        cluster.keeps_doubts = false;
        cluster.run(1.0);
        assert_kept_at_c(&cluster, true);
    }
}

#[test]
fn a_replica_that_has_only_been_absent_needs_no_comparison() {
    let mut cluster = Cluster::form_with(3, short_logs());
    cluster.keeps_doubts = true;
    cluster.commit("x");
    cluster.only("ab123", "123");
    (0..4400).for_each(|number| cluster.commit(&number.to_string()));
    cluster.run(5.0);
    cluster.heal();
    cluster.run(2.0);
    assert!(cluster.holds('c', SHARD, "4399") && cluster.at('c').host.machine(SHARD).unwrap().was_loaded);
}
