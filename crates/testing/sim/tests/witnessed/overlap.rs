//! Marks that are left open, and extended before they are chosen.

use crate::cluster::Cluster;
use crate::process::{Packet, SHARD};

/// `a` writes in each step, which is sooner than a mark returns. Gives the steps that each word took to commit.
fn write_steadily(cluster: &mut Cluster, words: usize) -> Vec<usize> {
    let (before, mut took) = (cluster.history[&SHARD].len(), Vec::new());
    for step in 0..words + 12 {
        if step < words {
            cluster.write('a', SHARD, &format!("w{}", before + step));
        }
        cluster.step();
        took.extend((took.len()..cluster.history[&SHARD].len() - before).map(|word| step - word));
    }
    assert_eq!(took.len(), words);
    took
}

/// Everything is committed, and its mark is open.
fn with_open_mark() -> Cluster {
    let mut cluster = Cluster::form();
    write_steadily(&mut cluster, 10);
    cluster
}

#[test]
fn an_entry_does_not_wait_for_the_mark_before_its_own() {
    let mut cluster = Cluster::form();
    let alone = write_steadily(&mut cluster, 1)[0];
    let took = write_steadily(&mut cluster, 50);
    assert!(took[..5].iter().any(|&it| it > alone), "it begins with closed marks: {took:?}");
    assert!(took[5..].iter().all(|&it| it == alone), "{alone}: {took:?}");
}

#[test]
fn a_witness_that_misses_part_of_a_series_gets_the_last_mark() {
    let mut cluster = with_open_mark();
    cluster.only("abc123", "12");
    write_steadily(&mut cluster, 5);
    cluster.heal();
    cluster.until(|cluster| cluster.mark('3', SHARD) == cluster.mark('1', SHARD));
}

#[test]
fn a_mark_that_a_successor_has_read_is_not_extended() {
    let mut cluster = with_open_mark();
    let old = cluster.image('b');
    cluster.store("x", ['a', 'b'], "");
    cluster.start('b', old);
    cluster.elect('c', 'b');
    cluster.only("a123", "123");
    cluster.until(|cluster| cluster.is_committed("x"));
    cluster.only("bc123", "123");
    assert!(!cluster.commits_within(2.0, SHARD, "y"));
}

#[test]
fn a_reverted_leader_does_not_extend_the_mark_that_it_has_forgotten() {
    let mut cluster = with_open_mark();
    let memories = ['a', 'b'].map(|name| (name, cluster.memory(name)));
    cluster.store("x", ['a', 'b'], "123");
    assert!(cluster.is_committed("x"));
    memories.into_iter().for_each(|(name, memory)| cluster.revert(name, memory));
    cluster.in_flight.clear();
    ["y", "z"].into_iter().for_each(|word| cluster.store(word, ['a', 'b'], ""));
    cluster.only("ab123", "123");
    cluster.until(|cluster| !cluster.has_won('a'));
}

#[test]
fn the_answers_to_an_open_mark_do_not_end_its_number() {
    let mut cluster = with_open_mark();
    let (a, b) = (cluster.memory('a'), cluster.memory('b'));
    ["x", "y"].into_iter().for_each(|word| cluster.store(word, ['a', 'b'], ""));
    // The witnesses have missed x, so they answer the mark of y with the one that they have.
    cluster.only("a123", "123");
    let has_slots = |it: &(_, _, Packet)| matches!(&it.2, Packet::Reply(reply) if !reply.slots.is_empty());
    cluster.until(|cluster| cluster.in_flight.iter().any(has_slots));
    cluster.step();
    let late = std::mem::take(&mut cluster.in_flight);

    cluster.revert('a', a);
    cluster.revert('b', b.clone());
    cluster.store("z", ['a', 'b'], "123");
    assert!(cluster.is_committed("z"));
    cluster.revert('b', b);
    cluster.in_flight = late;
    cluster.step();
    cluster.only("bc123", "123");
    assert!(!cluster.commits_within(3.0, SHARD, "v"));
}
