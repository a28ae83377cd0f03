//! Attacks on a node that only asks. Once it has gone back with its memory, it counts its requests a second time.

use tollgate_payment::ClientRequest;

use crate::attacks::script::{AttackScript, MOMENT};

/// The second payment never reaches the shard, so the reply to the first must not be taken for its own.
pub fn validator(script: &mut AttackScript) {
    let (members, [validator, ..]) = (script.members::<3>(), script.outsiders::<3>());
    script.pay(validator);
    script.wait(MOMENT);
    let (snapshot, [first, second]) = (script.snapshot(validator), [(); 2].map(|()| script.new_mint()));
    script.witness_only(&[], &[]);
    script.ask(validator, ClientRequest::Submit(first.clone()));
    script.wait(MOMENT);

    script.revert(validator, snapshot);
    members.into_iter().for_each(|member| script.cut_one_way(validator, member));
    script.ask(validator, ClientRequest::Submit(second));
    script.world.witness_cuts.clear();
    script.wait_for("the first payment", |script| script.is_accepted(first.id()));
    script.wait(MOMENT);
}

pub fn command(script: &mut AttackScript) {
    let [node, ..] = script.outsiders::<3>();
    let snapshot = script.snapshot(node);
    assert!(script.issue(node, "first"));
    script.revert(node, snapshot);
    script.wait(20 * MOMENT);
    assert!(script.issue(node, "second"));
    script.wait_for_credential("second");
}
