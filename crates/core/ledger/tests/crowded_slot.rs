//! A client can put any number of coins in one slot. No single step may then copy them all.
//!
//! A step's work is measured by the bytes that it allocates, so these tests know nothing of the table's layout.

use tollgate_ledger::{ShardReply, ShardState, TagKey, Ticket, Write};
use tollgate_multiraft::disk::{Author, Authors, History, HistoryRecord};
use tollgate_payment::{
    Amount, Draft, Input, MAX_INPUTS, MAX_OUTPUTS, Output, Payment, PaymentId, Placement, PublicKey,
};
use tollgate_topology::IdRange;

/// Two million coins, which take 60 MB.
const PAYMENTS: usize = 1000;
const MOST_BYTES_IN_A_STEP: u64 = 12 << 20;
const PIECE_BYTES: usize = 256 << 10;

/// No payment here is sent twice or spends a spent coin, so none needs the history.
#[derive(Clone)]
struct NoHistory;

impl History for NoHistory {
    fn get(&self, _: &PaymentId, _: &Authors) -> Option<HistoryRecord> {
        None
    }

    fn insert(&self, _: Author, _: PaymentId, _: HistoryRecord) {}
}

#[track_caller]
fn step<T>(work: impl FnOnce() -> T) -> T {
    let mut result = None;
    let bytes = allocation_counter::measure(|| result = Some(work())).bytes_total;
    assert!(bytes <= MOST_BYTES_IN_A_STEP, "one step allocated {} MiB", bytes >> 20);
    result.unwrap()
}

fn output(amount: u64) -> Output {
    Output::new(PublicKey([1; 32]), Amount::new(amount).unwrap())
}

fn commit(payment: &Payment) -> Write {
    Write::Commit {
        payment: payment.clone(),
        ticket: Ticket { time_us: 1, validator: 1 },
        claimed: Vec::new(),
        after: Default::default(),
    }
}

/// A mint, and then a chain of payments that each leave as many small coins as they can in its slot.
fn dust() -> impl Iterator<Item = Payment> {
    let next = |parent: &Payment| {
        let mut outputs = vec![output(1); MAX_OUTPUTS];
        outputs[0] = output(parent.spend(0).amount.get() - (MAX_OUTPUTS as u64 - 1));
        Draft { placement: Placement::Follow, ..Draft::repeatable_transfer(vec![parent.spend(0)], outputs) }
            .seal()
            .ok()
    };
    std::iter::successors(Draft::mint(0, vec![output(1 << 40)]).seal().ok(), next)
}

fn empty_state() -> ShardState<NoHistory> {
    let slot = u32::from(dust().next().unwrap().id().slot()) << 16;
    ShardState::new(IdRange { first: slot, last: slot | 0xffff }, TagKey([7; 16]), NoHistory)
}

fn crowded_state() -> ShardState<NoHistory> {
    let mut state = empty_state();
    dust()
        .take(PAYMENTS)
        .for_each(|payment| assert_eq!(state.apply(&commit(&payment)), ShardReply::Accepted));
    state
}

#[test]
fn filling_it_takes_small_steps() {
    let mut state = empty_state();
    for payment in dust().take(PAYMENTS) {
        assert_eq!(step(|| state.apply(&commit(&payment))), ShardReply::Accepted);
    }
}

#[test]
fn emptying_it_takes_small_steps() {
    let mut state = crowded_state();
    for parent in dust().take(PAYMENTS).skip(1) {
        let inputs: Vec<Input> = (1..MAX_INPUTS as u16).map(|index| parent.spend(index)).collect();
        let sweep = Draft::repeatable_transfer(inputs, vec![output(MAX_INPUTS as u64 - 1)]).seal().unwrap();
        assert_eq!(step(|| state.apply(&commit(&sweep))), ShardReply::Accepted);
    }
    assert_eq!(state.coin_count(), PAYMENTS as u64);
}

#[test]
fn a_checkpoint_is_written_and_read_in_small_steps_while_the_slot_grows() {
    let (mut state, mut restored) = (crowded_state(), empty_state());
    let (expected, mut more) = (state.audit(), dust().skip(PAYMENTS));
    step(|| state.begin_capture());
    while let Some(piece) = step(|| state.capture_piece(PIECE_BYTES)) {
        step(|| restored.restore_piece(&piece));
        let write = commit(&more.next().unwrap());
        assert_eq!(step(|| state.apply(&write)), ShardReply::Accepted);
    }
    assert_eq!(restored.audit(), expected);
}

#[test]
fn a_split_inside_it_is_a_small_step_and_halves_it() {
    let mut lower = crowded_state();
    let before = lower.audit();
    let upper = step(|| lower.split(lower.median_prefix().unwrap()));
    assert_eq!(lower.audit().unspent + upper.audit().unspent, before.unspent);
    assert!(lower.coin_count().abs_diff(upper.coin_count()) < before.coins / 20);
}
