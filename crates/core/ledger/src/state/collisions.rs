//! What a shard does if two inputs have one tag. Nobody can find such a pair, so these tests forge the tags.

use tollgate_payment::{Draft, Output, PublicKey};

use super::*;

/// No payment here is sent twice or spends a spent coin, so none needs the history.
#[derive(Clone)]
struct NoHistory;

impl History for NoHistory {
    fn get(&self, _: &PaymentId, _: &Authors) -> Option<HistoryRecord> {
        None
    }

    fn insert(&self, _: Author, _: PaymentId, _: HistoryRecord) {}
}

const TICKET: Ticket = Ticket { time_us: 1, validator: 1 };

fn commit(payment: &Payment) -> Write {
    Write::Commit {
        payment: payment.clone(),
        ticket: TICKET,
        claimed: Vec::new(),
        after: Timestamp::default(),
    }
}

fn output(amount: u64) -> Output {
    Output::new(PublicKey([1; 32]), Amount::new(amount).unwrap())
}

/// Returns a shard with one coin, that coin, and a made-up coin that the tests give the same tag.
fn coin_and_twin() -> (ShardState<NoHistory>, Input, Input) {
    let mut state = ShardState::new(IdRange::ALL, TagKey([7; 16]), NoHistory);
    let mint = Draft::mint(0, vec![output(10)]).seal().unwrap();
    assert_eq!(state.apply(&commit(&mint)), ShardReply::Accepted);
    (state, mint.spend(0), Input { coin: mint.id().coin(1), ..mint.spend(0) })
}

/// Applies the write as if each of its inputs had the tag of `coin`.
fn apply_as(state: &mut ShardState<NoHistory>, write: &Write, coin: Input) -> ShardReply {
    let tags = vec![state.tag(&coin); state.input_tags(write).len()];
    Step::with(write, &tags, |step| state.apply_step(step))
}

#[test]
fn one_entry_is_not_claimed_under_two_ids() {
    let (mut state, coin, twin) = coin_and_twin();
    let [holder, rival] = [1, 2].map(|byte| PaymentId([byte; 32]));
    let claim = |payment, input| Write::Claim { payment, ticket: TICKET, input };
    assert!(matches!(state.apply(&claim(holder, coin)), ShardReply::Claimed { .. }));

    let spend = commit(&Draft::repeatable_transfer(vec![twin], vec![output(10)]).seal().unwrap());
    for write in [claim(holder, twin), claim(rival, twin), spend] {
        let held = ShardReply::Refused { input: 0, obstacle: Obstacle::Held { holder } };
        assert_eq!(apply_as(&mut state, &write, coin), held);
    }
}

#[test]
fn one_entry_does_not_pay_for_two_inputs_of_a_payment() {
    let (mut state, coin, twin) = coin_and_twin();
    let payment = Draft::repeatable_transfer(vec![coin, twin], vec![output(20)]).seal().unwrap();
    assert!(matches!(apply_as(&mut state, &commit(&payment), coin), ShardReply::Refused { input: 1, .. }));
    assert_eq!(state.audit().unspent, 10);
}
