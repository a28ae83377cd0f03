//! The files in `stored/` were written by 657d967a, for a cluster that grew from one node to two and revoked a token.

use tollgate_directory::{Directory, Genesis, View, before_witnesses};
use tollgate_multiraft::StateMachine;
use tollgate_topology::Incarnation;

#[test]
fn what_was_stored_before_witnesses_is_read_whole() {
    let genesis: Genesis =
        borsh::from_slice(&before_witnesses::genesis(include_bytes!("stored/genesis"))).unwrap();
    assert_eq!(genesis, crate::model::genesis(1, 1, 1).unwrap());

    let view: View = borsh::from_slice(&before_witnesses::view(include_bytes!("stored/view"))).unwrap();
    assert_eq!((view.nodes.len(), view.revoked.len(), view.witnesses.all.len()), (2, 1, 0));

    let mut directory = Directory::new(&genesis, Incarnation(1));
    include_bytes!("stored/capture").chunks(100).for_each(|piece| directory.restore_piece(piece));
    assert_eq!(*directory.view(), view);
}
