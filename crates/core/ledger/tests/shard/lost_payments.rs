//! A home loses a payment whose coin on another shard is settled, and gets it back from that shard's copy.

use std::time::Duration;

use tollgate_archive_rules::Segment;
use tollgate_ledger::{
    LedgerTuning, Op, PaymentCopy, Read, ReplayOutcome, ReplayRead, ReplayTask, ShardReply, UploadOutcome,
    Write,
};
use tollgate_multiraft::StateMachine;
use tollgate_payment::{Amount, Draft, Input, LedgerId, Output, Payment, Placement, RetryReason};
use tollgate_topology::{IdRange, Timestamp};

use crate::replay::{coin, records, restart};
use crate::support::*;

const NOW: Duration = Duration::ZERO;
const HALF: u32 = 1 << 31;
const HOME: IdRange = IdRange { first: 0, last: HALF - 1 };

fn home() -> TestLeader {
    let mut home = TestLeader::new();
    _ = home.shard.split(HALF);
    archive(&mut home);
    restart(&mut home);
    home
}

fn archive(shard: &mut TestLeader) {
    let start = shard.shard.state().spool().front().cursor(LedgerId([1; 16]), 0);
    let end = Segment::cut(start, &records(shard), 0).unwrap().header.end;
    shard.shard.tick_spool(NOW, false);
    shard.round();
    shard.shard.tick_spool(NOW, false).unwrap();
    shard.shard.finish_upload(NOW, UploadOutcome::Stored { start, end });
    shard.round();
}

fn other_with(tuning: LedgerTuning) -> TestLeader {
    let mut other = TestLeader::with(tuning);
    other.shard = other.shard.split(HALF);
    other.shard.lead(NOW, true);
    other.announce();
    other
}

fn mint_on(shard: &mut TestLeader, nonce: u64) -> Input {
    let range = shard.shard.state().range();
    shard.mint((nonce << 16..).find(|&it| range.contains(&mint(it).id())).unwrap())
}

fn paid_at_home(inputs: &[Input]) -> Payment {
    let amount = Amount::new(inputs.iter().map(|it| it.amount.get()).sum()).unwrap();
    let draft = Draft::transfer(inputs.to_vec(), vec![Output { owner: inputs[0].owner, amount }]);
    let seal = |nonce| Draft { nonce, placement: Placement::Scatter, ..draft.clone() }.seal().unwrap();
    (0..).map(seal).find(|it| HOME.contains(&it.id())).unwrap()
}

/// The payment's first input is on the other shard.
fn accept(home: &mut TestLeader, other: &mut TestLeader, payment: &Payment) -> PaymentCopy {
    let Some(ShardReply::Claimed { watermark: after }) = other.call(claim(payment, 2)) else { panic!() };
    let (payment, token) = (payment.clone(), Default::default());
    copy_in(home.call(Op::Write(Write::Commit {
        payment,
        ticket: ticket(2),
        claimed: vec![0],
        after,
        token,
    })))
}

fn copy_in(reply: Option<ShardReply>) -> PaymentCopy {
    let Some(ShardReply::Unarchived(copy)) = reply else { panic!("{reply:?} has no copy") };
    *copy
}

fn settle(other: &mut TestLeader, copy: &PaymentCopy) {
    other.call(Op::Write(Write::SettleWithCopy { coin: copy.payment.input(0).coin, copy: copy.clone() }));
}

/// The home's stream is empty. Returns whether the replay has ended.
fn replay(home: &mut TestLeader, mut other: Option<&mut TestLeader>, era: u64) -> bool {
    home.shard.note_era(era);
    home.shard.begin_era();
    if era > 1 {
        home.shard.note_missed_era();
    }
    for _ in 0..20 {
        home.read_clocks(100);
        match home.shard.poll_replay(NOW) {
            Some(ReplayTask::Read(asked, read)) => {
                let outcome = match read {
                    ReplayRead::Own(_) => ReplayOutcome::StreamEnded(Timestamp::ZERO),
                    ReplayRead::SpoolEnd(..) => ReplayOutcome::Kept,
                    ReplayRead::Spends { .. } => ReplayOutcome::Spends { spent: vec![], unread: vec![] },
                };
                home.shard.finish_replay_read(NOW, asked, outcome);
            }
            Some(ReplayTask::Collect(asked, collect)) => {
                if let Some(ShardReply::Copies(page)) =
                    other.as_mut().and_then(|it| it.call(Op::Write(collect)))
                {
                    home.shard.finish_collect(NOW, asked, Some(*page));
                }
            }
            _ => {}
        }
        home.round();
    }
    !home.shard.has_diverged()
}

fn status(home: &mut TestLeader, payment: &Payment) -> ShardReply {
    home.call(Op::Read(Read::Status(payment.id()))).unwrap()
}

/// Returns the input's shard, which still has the claim, and the copy that the home gave before it lost the payment.
fn accepted_and_lost() -> (TestLeader, PaymentCopy) {
    let mut other = other_with(LedgerTuning::default());
    let payment = paid_at_home(&[mint_on(&mut other, 1)]);
    let copy = accept(&mut home(), &mut other, &payment);
    (other, copy)
}

#[test]
fn a_resolver_gets_the_copy_and_a_lost_payment_comes_back_from_it_once() {
    let (mut first, mut other) = (home(), other_with(LedgerTuning::default()));
    let payment = paid_at_home(&[mint_on(&mut other, 1)]);
    accept(&mut first, &mut other, &payment);
    restart(&mut first);
    settle(&mut other, &copy_in(first.call(abort(&payment, 2))));
    restart(&mut other);
    assert_eq!(coin(&mut other, payment.input(0)), ShardReply::Spent);

    let expected = records(&first);
    for mut home in [home(), first] {
        assert!(replay(&mut home, Some(&mut other), 1));
        assert_eq!(records(&home), expected);
    }
}

#[test]
fn a_settle_that_comes_after_the_collection_deletes_no_coin() {
    let ((mut other, copy), mut home) = (accepted_and_lost(), home());
    assert!(replay(&mut home, Some(&mut other), 1));
    restart(&mut other);
    settle(&mut other, &copy);
    assert_eq!(status(&mut home, &copy.payment), ShardReply::NotFound);
    assert!(matches!(coin(&mut other, copy.payment.input(0)), ShardReply::Present { .. }));
}

/// The copy is on a disk that the first restore did not use.
#[test]
fn a_copy_of_a_payment_that_an_earlier_era_may_have_given_up_is_not_accepted() {
    let ((mut other, copy), mut home) = (accepted_and_lost(), home());
    settle(&mut other, &copy);
    assert!(replay(&mut home, Some(&mut other), 2));
    assert_eq!(status(&mut home, &copy.payment), ShardReply::NotFound);
}

#[test]
fn copies_end_in_a_refusal_and_go_once_their_payments_are_archived() {
    let (mut home, mut other) =
        (home(), other_with(LedgerTuning { max_copy_bytes: 1, ..Default::default() }));
    let [first, second] = [1, 2].map(|nonce| paid_at_home(&[mint_on(&mut other, nonce)]));
    let copy = accept(&mut home, &mut other, &first);
    settle(&mut other, &copy);
    assert_eq!(other.call(claim(&second, 3)), Some(ShardReply::Busy(RetryReason::LedgerFull)));
    assert_eq!(home.shard.poll_archived(NOW), None);

    archive(&mut home);
    let until = home.shard.poll_archived(NOW).unwrap();
    other.call(Op::Write(Write::DropCopies { at: HALF, home: HOME, until }));
    assert_eq!([&home, &other].map(|it| it.shard.state().copy_bytes()), [0, 0]);
    assert!(is_claimed(other.call(claim(&second, 3))));
}

/// This is a cost: the home cannot know that a payment is not accepted until every shard has answered.
#[test]
fn a_home_resolves_no_claim_while_any_other_shard_is_silent() {
    let ((_, copy), mut home) = (accepted_and_lost(), home());
    assert!(!replay(&mut home, None, 1));
    assert_eq!(home.call(abort(&copy.payment, 2)), Some(ShardReply::Busy(RetryReason::ArchiveUnavailable)));
}
