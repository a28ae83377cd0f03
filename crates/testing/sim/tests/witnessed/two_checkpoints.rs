//! A sender that is reverted with its memory can write another checkpoint at the same index, and nobody sees it restart.

use tollgate_multiraft::Phase;
use tollgate_topology::ChangeKind;

use crate::cluster::{Cluster, node};
use crate::process::{Input, SHARD};

#[test]
fn a_snapshot_is_not_made_of_two_checkpoints() {
    let mut cluster = Cluster::form();
    let cutting = cluster.memory('a').inputs.len();
    cluster.at('a').take(Input::WordsPerPiece(1));
    ["p", "q", "r", "s", "t", "u"].into_iter().for_each(|word| cluster.commit(word));
    cluster.order('a', SHARD, ChangeKind::Move { from: Some(node('c')), to: node('d') });
    let has_a_piece = |phase| matches!(phase, Phase::Receiving { bytes: 1.. });
    cluster.until(|it| it.status('d', SHARD).is_some_and(|it| has_a_piece(it.phase)));

    let mut other = cluster.memory('a');
    other.inputs[cutting] = Input::WordsPerPiece(2);
    cluster.revert('a', other);
    assert!(cluster.reaches(30.0, |it| it.holds('d', SHARD, "u")), "the snapshot has not arrived");
    assert!(tollgate_probe::take_reached().contains_key("snapshot: a piece was of another checkpoint"));
}
