//! A bit of an entry flips in a node's memory.

use crate::cluster::Cluster;
use crate::process::{Packet, SHARD};

const WORD: &str = "a word that is easy to find";

#[test]
#[should_panic = "an entry has changed in memory"]
fn an_entry_that_changes_on_its_way_to_a_follower_is_not_stored() {
    let mut cluster = Cluster::form();
    cluster.unmarkable = "123".into();
    cluster.write('a', SHARD, WORD);
    cluster.reaches(0.1, |cluster| {
        for (_, _, packet) in &mut cluster.in_flight {
            let Packet::Replica(_, message) = packet else { continue };
            let mut bytes = borsh::to_vec(message).unwrap();
            if let Some(at) = bytes.windows(WORD.len()).position(|it| it == WORD.as_bytes()) {
                bytes[at] ^= 1;
                *message = borsh::from_slice(&bytes).unwrap();
            }
        }
        false
    });
}

#[test]
#[should_panic = "an entry has changed in memory"]
fn an_entry_that_changes_once_it_is_stored_leaves_no_state_behind() {
    let mut cluster = Cluster::form();
    cluster.commit(WORD);
    cluster.run(1.0);
    let mut image = cluster.image('b');
    image.flip_bit_of(WORD.as_bytes());
    cluster.unchecked = Some('b');
    cluster.start('b', image);
    cluster.run(3.0);
}
