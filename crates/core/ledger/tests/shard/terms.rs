//! A payment's home judges its terms: whether its time has come, and whether its issuer is the asset's.

use std::time::Duration;

use tollgate_ledger::{Op, ShardAudit, ShardReply, Tenure, Write};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{
    Address, Draft, Expiry, Input, Issuer, Ledger, LedgerId, Output, Payment, Policy, Proposal, RetryReason,
    SecretKey,
};
use tollgate_topology::Timestamp;

use crate::support::*;

const START_S: u64 = 1_800_000_000;
const DEADLINE_S: u64 = START_S + 20;
const ACCEPTED: Option<ShardReply> = Some(ShardReply::Accepted);
const TOO_EARLY: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::TooEarly));
const NOT_ISSUER: Option<ShardReply> = Some(ShardReply::Busy(RetryReason::NotIssuer));

fn key(who: u8) -> SecretKey {
    SecretKey::from_seed(&[who; 32])
}

fn ledger() -> Ledger {
    Ledger { id: LedgerId([1; 16]), issuer: key(0).public() }
}

fn pass(leader: &mut TestLeader, seconds: std::ops::RangeInclusive<u64>) {
    for second in seconds {
        leader.wait(1000);
        leader.read_clocks(second);
        leader.round();
    }
}

/// A coin on hold, with its capture and its reclaim.
fn hold() -> (TestLeader, [Payment; 2]) {
    let (mut leader, [shop, buyer]) = (TestLeader::new(), [1, 2].map(|who| Address(key(who).public())));
    let policy: Policy =
        format!("any(all({shop}, before({DEADLINE_S})), all({buyer}, after({DEADLINE_S})))").parse().unwrap();
    let output = Output { owner: policy.owner(), ..mint(0).output(0) };
    let parent = Draft::mint(0, vec![output]).seal().unwrap();
    assert_eq!(leader.call(commit(&parent, 1)), ACCEPTED);
    pass(&mut leader, START_S..=START_S);
    let spend = |coin: Input, who, expiry: u64| {
        let payment = Draft::repeatable_transfer(vec![coin], vec![output])
            .expiring(Expiry(expiry as u32))
            .seal()
            .unwrap();
        Proposal::new(ledger(), payment, vec![policy.clone()])
            .sign(&key(who))
            .finish()
            .unwrap()
            .into_payment()
    };
    (leader, [spend(parent.spend(0), 1, DEADLINE_S - 1), spend(parent.spend(0), 2, DEADLINE_S + 15)])
}

/// Every order of five steps, each of which sends one of the two, or lets 15 s pass.
#[test]
fn a_hold_has_one_winner_in_its_own_window_and_final_answers_stay() {
    let mut winners = [0; 2];
    for order in 0..3_usize.pow(5) {
        let ((mut leader, payments), mut now, mut answers) = (hold(), START_S, [None; 2]);
        for (ticket, step) in (0..5).map(|n| (2 + u64::from(n), order / 3_usize.pow(n) % 3)) {
            let Some(payment) = payments.get(step) else {
                pass(&mut leader, now + 1..=now + 15);
                now += 15;
                continue;
            };
            let reply = leader.call(commit(payment, ticket));
            let answer = (reply != TOO_EARLY).then_some(reply == ACCEPTED);
            if answers[step].is_none() && reply == ACCEPTED {
                assert_eq!(leader.shard.state().watermark().seconds() >= DEADLINE_S, step == 1);
                winners[step] += 1;
            }
            assert!(answers[step].is_none() || answers[step] == answer, "{order}: {reply:?}");
            answers[step] = answer;
        }
        assert_ne!(answers, [Some(true); 2]);
    }
    assert!(winners[0] > 0 && winners[1] > 0);
}

#[test]
fn an_early_reclaim_neither_waits_for_the_coin_nor_passes_a_dry_run() {
    let (mut leader, [capture, reclaim]) = hold();
    assert!(is_claimed(leader.call(claim(&capture, 2))));
    let Op::Write(write) = commit(&reclaim, 3) else { unreachable!() };
    assert_eq!([Op::Write, Op::DryRun].map(|kind| leader.call(kind(write.clone()))), [TOO_EARLY; 2]);
}

fn set_tenure(number: u32, since: Option<Timestamp>) -> Op {
    let issuer = Some(key(number as u8).public());
    let tenure = Box::new(Tenure { number, issuer, redeemer: issuer, since, ..Tenure::default() });
    Op::Write(Write::SetTenure { at: 0, tenure })
}

fn mint_by(who: u8, nonce: u64) -> Op {
    commit(Issuer::from(&key(who)).propose(ledger(), mint(nonce)).finish().unwrap().payment(), 2)
}

#[test]
fn only_the_issuer_of_the_latest_step_mints_and_what_was_accepted_stays_so() {
    let mut leader = TestLeader::new();
    assert_eq!([0, 1].map(|who| leader.call(mint_by(who, who.into()))), [ACCEPTED, NOT_ISSUER]);

    // This mint passes the leader's screening, and is behind the rotation in the log.
    let calls = [set_tenure(1, None), mint_by(0, 2)].map(|op| leader.send(op, true));
    leader.round();
    let Some(ShardReply::Watermark { watermark, .. }) = leader.reply(calls[0]) else {
        panic!("no watermark")
    };
    assert_eq!([leader.reply(calls[1]), leader.call(mint_by(1, 2))], [NOT_ISSUER, TOO_EARLY]);

    leader.call(set_tenure(1, Some(watermark)));
    leader.call(set_tenure(1, None));
    let mints = [(0, 0), (0, 2), (1, 2), (0, 2)].map(|(who, nonce)| leader.call(mint_by(who, nonce)));
    assert_eq!(mints, [ACCEPTED, NOT_ISSUER, ACCEPTED, ACCEPTED]);

    leader.call(set_tenure(2, Some(Timestamp(watermark.0 + 1000))));
    leader.call(set_tenure(1, Some(watermark)));
    assert_eq!([1, 2].map(|who| leader.call(mint_by(who, 3))), [NOT_ISSUER, TOO_EARLY]);
}

#[test]
fn a_rotation_reaches_followers_checkpoints_and_new_shards() {
    let mut leader = TestLeader::new();
    leader.call(set_tenure(1, Some(Timestamp::ZERO)));
    let [mut follower, mut restored] = [(); 2].map(|()| TestLeader::new().shard);
    follower.lead(Duration::ZERO, false);
    leader.log.iter().for_each(|entry| follower.apply(Duration::ZERO, entry, false));
    leader.shard.begin_capture();
    std::iter::from_fn(|| leader.shard.capture_piece(1 << 20)).for_each(|it| restored.restore_piece(&it));
    for shard in [follower, restored, leader.shard.split(1 << 16)] {
        leader.shard = shard;
        leader.shard.lead(Duration::ZERO, true);
        assert_eq!([0, 1].map(|who| leader.call(mint_by(who, 1))), [NOT_ISSUER, ACCEPTED]);
    }
}

/// Key 1 mints euros, and key 2 redeems them.
fn euro_tenure(number: u32, since: Option<Timestamp>) -> Op {
    let [issuer, redeemer] = [1, 2].map(|who| Some(key(who).public()));
    let tenure =
        Box::new(Tenure { number, asset: "EUR".parse().unwrap(), issuer, redeemer, seizer: None, since });
    Op::Write(Write::SetTenure { at: 0, tenure })
}

fn signed_by(who: u8, draft: Draft) -> Payment {
    let mut proposal =
        Issuer::from(&key(who)).propose(ledger(), draft.expiring(mint(0).expiry()).seal().unwrap());
    proposal.sign(&key(9)).finish().unwrap().into_payment()
}

fn mint_of(code: &str, who: u8, nonce: u64) -> Payment {
    let output = Output { owner: key(9).public(), ..mint(0).output(0) }.of(code.parse().unwrap());
    signed_by(who, Draft::mint(nonce, vec![output]))
}

#[test]
fn an_asset_is_minted_only_by_its_issuer_and_redeemed_only_by_its_redeemer() {
    let mut leader = TestLeader::new();
    assert_eq!([0, 1].map(|who| leader.call(commit(&mint_of("EUR", who, 0), 2))), [NOT_ISSUER; 2]);
    leader.call(euro_tenure(1, None));
    let mints = [("EUR", 1), ("", 0)].map(|(code, who)| leader.call(commit(&mint_of(code, who, 0), 2)));
    assert_eq!(mints, [TOO_EARLY, ACCEPTED], "a rotation stops only its own asset");

    leader.call(euro_tenure(1, Some(Timestamp::ZERO)));
    let tries = [("EUR", 0), ("EUR", 2), ("USD", 1), ("", 1), ("EUR", 1)];
    let mints = tries.map(|(code, who)| leader.call(commit(&mint_of(code, who, 1), 2)));
    assert_eq!(mints, [NOT_ISSUER, NOT_ISSUER, NOT_ISSUER, NOT_ISSUER, ACCEPTED]);
    let redemption =
        |who| signed_by(who, Draft::repeatable_redeem(vec![mint_of("EUR", 1, 1).spend(0)], Vec::new()));
    assert_eq!(
        [0, 1, 2].map(|who| leader.call(commit(&redemption(who), 2))),
        [NOT_ISSUER, NOT_ISSUER, ACCEPTED]
    );

    let audit = leader.shard.state().audit();
    let supply = audit.supply.iter().map(|(asset, it)| (asset.to_string(), it.minted, it.redeemed));
    assert_eq!(Vec::from_iter(supply), [("".into(), 10, 0), ("EUR".into(), 10, 10)]);
    assert_eq!(borsh::from_slice::<ShardAudit>(&borsh::to_vec(&audit).unwrap()).unwrap(), audit);
}

#[test]
fn a_registration_reaches_followers_checkpoints_and_new_shards() {
    let mut leader = TestLeader::new();
    leader.call(euro_tenure(2, Some(Timestamp::ZERO)));
    leader.call(euro_tenure(1, None));
    leader.call(set_tenure(3, Some(Timestamp::ZERO)));
    leader.call(commit(&mint_of("EUR", 1, 0), 2));
    let [mut follower, mut restored] = [(); 2].map(|()| TestLeader::new().shard);
    follower.lead(Duration::ZERO, false);
    leader.log.iter().for_each(|entry| follower.apply(Duration::ZERO, entry, false));
    leader.shard.begin_capture();
    std::iter::from_fn(|| leader.shard.capture_piece(1 << 20)).for_each(|it| restored.restore_piece(&it));
    assert_eq!(
        [&follower, &restored].map(|it| it.state().audit()),
        [(); 2].map(|()| leader.shard.state().audit())
    );
    let split = leader.shard.split(1 << 16);
    assert!(split.state().audit().supply.is_empty());
    for shard in [follower, restored, split] {
        leader.shard = shard;
        leader.shard.lead(Duration::ZERO, true);
        assert_eq!([3, 1].map(|who| leader.call(commit(&mint_of("EUR", who, 1), 2))), [NOT_ISSUER, ACCEPTED]);
    }
}

#[test]
fn the_founding_asset_alone_has_the_bytes_of_format_26() {
    let mut leader = TestLeader::new();
    leader.call(mint_by(0, 0));
    let audit @ ShardAudit { range, coins, claims, unspent, digest, .. } = leader.shard.state().audit();
    assert_eq!(
        borsh::to_vec(&audit).unwrap(),
        borsh::to_vec(&(range, coins, claims, unspent, 10u128, 0u128, digest)).unwrap()
    );
    let (issuer, since) = (Some(key(1).public()), Some(Timestamp(5)));
    let tenure = Tenure { number: 3, issuer, redeemer: issuer, since, ..Tenure::default() };
    assert_eq!(borsh::to_vec(&tenure).unwrap(), borsh::to_vec(&(3u32, issuer, since)).unwrap());
    for tenure in
        [tenure, Tenure { redeemer: None, ..tenure }, Tenure { asset: "EUR".parse().unwrap(), ..tenure }]
    {
        assert_eq!(borsh::from_slice::<Tenure>(&borsh::to_vec(&tenure).unwrap()).unwrap(), tenure);
    }
}
