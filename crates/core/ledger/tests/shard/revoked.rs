//! A shard refuses a client that its log has revoked.

use std::time::Duration;

use tollgate_ledger::{Op, Read, Shard, ShardReply, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::RetryReason;
use tollgate_topology::ClientId;

use crate::support::*;

const THIEF: ClientId = ClientId(77);
const REVOKE: Op = Op::Write(Write::Revoke { at: 0, client: THIEF });
const REFUSED: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::NotValidating));

#[test]
fn a_revoked_client_begins_nothing_but_its_claims_end_and_its_coins_can_be_spent() {
    let mut leader = TestLeader::new();
    let (coin, honest) = (leader.mint(1), std::mem::replace(&mut leader.client, THIEF));
    let payment = pay(coin, 0);
    assert!(is_claimed(leader.call(claim(&payment, 2))));
    assert_eq!(leader.call(REVOKE), Some(ShardReply::Revoked { up_to: u32::MAX }));

    for op in [claim(&payment, 3), commit(&payment, 2)] {
        let Op::Write(write) = op else { unreachable!() };
        assert_eq!(
            [Op::Write, Op::DryRun, Op::Offer].map(|kind| leader.call(kind(write.clone()))),
            [REFUSED; 3]
        );
    }
    assert_eq!(leader.call(Op::Read(Read::Coin(coin))), REFUSED);
    assert!(matches!(leader.call(abort(&payment, 2)), Some(ShardReply::Dead { .. })));
    leader.call(release(coin, 2));

    leader.client = honest;
    assert_eq!(leader.call(commit(&pay(coin, 1), 4)), Some(ShardReply::Accepted));
}

#[test]
fn a_revocation_reaches_followers_checkpoints_and_new_shards() {
    let mut leader = TestLeader::new();
    leader.call(REVOKE);
    let [mut follower, mut restored] = [(); 2].map(|()| TestLeader::new().shard);
    follower.lead(Duration::ZERO, false);
    leader.log.iter().for_each(|entry| follower.apply(Duration::ZERO, entry, false));
    leader.shard.begin_capture();
    std::iter::from_fn(|| leader.shard.capture_piece(1 << 20)).for_each(|it| restored.restore_piece(&it));
    let upper = leader.shard.split(1 << 16);
    assert_eq!(leader.call(REVOKE), Some(ShardReply::Revoked { up_to: 0xffff }));

    leader.client = THIEF;
    let answer_of = |shard: Shard<_>| {
        leader.shard = shard;
        leader.shard.lead(Duration::ZERO, true);
        leader.call(commit(&mint(1), 2))
    };
    assert_eq!([follower, restored, upper].map(answer_of), [REFUSED; 3]);
}
