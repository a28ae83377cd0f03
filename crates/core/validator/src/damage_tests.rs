//! A bit flips in a payment that a validator holds, before its Claims are made.

use tollgate_ledger::{Obstacle, ShardReply, Ticket};
use tollgate_payment::{Amount, Draft, Output, Payment, PaymentId, PublicKey, RejectReason, Verdict};

use crate::attempt::{Attempt, AttemptContext, Effect};

struct Effects(Vec<Effect>);

impl AttemptContext for Effects {
    fn ticket(&mut self) -> Ticket {
        Ticket::default()
    }

    fn together(&self, _: &PaymentId, _: &PaymentId) -> bool {
        false
    }

    fn may_offer(&self, _: &Payment, _: usize) -> bool {
        false
    }

    fn emit(&mut self, effect: Effect) {
        self.0.push(effect);
    }
}

#[test]
fn a_payment_is_rejected_only_if_it_is_as_it_was_read() {
    let output = Output::new(PublicKey([1; 32]), Amount::new(300).unwrap());
    let input = Draft::mint(0, vec![output]).seal().unwrap().spend(0);
    let signed =
        Draft::repeatable_transfer(vec![input], vec![output]).seal().unwrap().with_signatures(&[[7; 64]]);
    let sound = signed.unwrap().into_payment();
    let mut bytes = sound.submission().to_vec();
    let parent = bytes.windows(32).position(|it| it == input.coin.payment.0).unwrap();
    bytes[parent + 9] ^= 1;
    let damaged = Payment::of_parts(sound.id(), bytes.into()).with_checksum(sound.checksum());

    for (payment, is_rejected) in [(sound, true), (damaged, false)] {
        let mut effects = Effects(Vec::new());
        let mut attempt = Attempt::begin(payment, &mut effects);
        let Some(Effect::Ask { call, .. }) = effects.0.pop() else { panic!("it claims its input") };
        let obstacle = Obstacle::Invalid(RejectReason::NoSuchOutput);
        attempt.hear(call, ShardReply::Refused { input: 0, obstacle }, &mut effects);
        let Some(Effect::Answer(verdict)) = effects.0.pop() else { panic!("it is over") };
        assert_eq!(matches!(verdict, Verdict::Rejected(_)), is_rejected, "{verdict:?}");
    }
}
