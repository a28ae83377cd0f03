//! Copies of a payment, which impatient clients send.
//!
//! A copy that comes while its payment is under way **joins** it, and causes no attempt. It must have the same bytes, since
//! other signatures may get another verdict. And it must come from the same client, which so cannot hold up another's copy.
//!
//! Looking for copies costs every payment something. So a lane looks at only a sample of the IDs, until it finds one.

use hashbrown::{HashMap, hash_map::Entry};
use tollgate_payment::{ClientResponse, Payment, PaymentId, Retry, RetryReason, Verdict};
use tollgate_topology::ClientId;

const SAMPLE_ONE_IN: u8 = 32;
/// Each copy that is found pays for looking at this many payments. So all are looked at while a sixteenth are copies.
const CREDIT_PER_COPY: u32 = 16;
const MOST_CREDIT: u32 = 1 << 14;
/// A copy beyond these makes its own attempt, which the validator's limits bound.
const MOST_COPIES: usize = 64;

#[derive(Default)]
pub(crate) struct Copies {
    credit: u32,
    /// The tag of each payment in `under_way`.
    tags: HashMap<(ClientId, PaymentId), u64>,
    under_way: HashMap<u64, UnderWay>,
}

struct UnderWay {
    client: ClientId,
    payment: Payment,
    copies: Vec<u64>,
}

impl Copies {
    /// Call it once for each submission.
    pub fn is_worth_a_look(&mut self, payment: &PaymentId) -> bool {
        let credit = self.credit;
        self.credit = credit.saturating_sub(1);
        credit > 0 || payment.0[16].is_multiple_of(SAMPLE_ONE_IN)
    }

    pub fn note_found(&mut self) {
        self.credit = MOST_CREDIT.min(self.credit + CREDIT_PER_COPY);
    }

    /// Returns whether the submission has joined an earlier one. If not, the caller must answer it.
    pub fn join(&mut self, tag: u64, client: ClientId, payment: &Payment) -> bool {
        let first = match self.tags.entry((client, payment.id())) {
            Entry::Occupied(first) => self.under_way.get_mut(first.get()).expect("both maps have it"),
            Entry::Vacant(place) => {
                place.insert(tag);
                self.under_way.insert(tag, UnderWay { client, payment: payment.clone(), copies: Vec::new() });
                return false;
            }
        };
        let joins = first.copies.len() < MOST_COPIES && first.payment.submission() == payment.submission();
        if joins {
            first.copies.push(tag);
            self.note_found();
        }
        joins
    }

    /// Adds a response for each copy of a payment that these answer.
    pub fn answer(&mut self, responses: &mut Vec<(u64, ClientResponse)>) {
        for place in 0..if self.under_way.is_empty() { 0 } else { responses.len() } {
            let (tag, response) = responses[place];
            if let Some(UnderWay { client, payment, copies }) = self.under_way.remove(&tag) {
                self.tags.remove(&(client, payment.id()));
                responses.extend(copies.into_iter().map(|copy| (copy, for_a_copy(response))));
            }
        }
    }
}

/// A final answer holds for ever. But the reason for a retry, such as a missing parent, may have passed before the copy was sent.
fn for_a_copy(response: ClientResponse) -> ClientResponse {
    match response.retry() {
        Some(retry) if retry.reason != RetryReason::NoMajority => {
            ClientResponse::Submit(Verdict::Retry(Retry { reason: RetryReason::Overloaded, ..retry }))
        }
        _ => response,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::{Amount, Draft, Output, PublicKey};

    use super::*;

    const ACCEPTED: ClientResponse = ClientResponse::Submit(Verdict::Accepted);

    fn signed(nonce: u64, signature: u8) -> Payment {
        let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
        let mint = Draft::mint(nonce, vec![output]).seal().unwrap();
        mint.with_signatures(&[[signature; 64]]).unwrap().into_payment()
    }

    fn answered(copies: &mut Copies, tag: u64, response: ClientResponse) -> Vec<(u64, ClientResponse)> {
        let mut responses = vec![(tag, response)];
        copies.answer(&mut responses);
        responses
    }

    #[test]
    fn only_the_same_bytes_from_the_same_client_join_and_only_until_the_answer() {
        let (mut copies, payment) = (Copies::default(), signed(0, 1));
        let resigned = payment.with_signatures(&[[2; 64]]).unwrap().into_payment();
        let submissions = [(1, 1, &payment), (2, 1, &payment), (3, 1, &resigned), (4, 2, &payment)];
        let joined = submissions.map(|(tag, client, it)| copies.join(tag, ClientId(client), it));
        assert_eq!(joined, [false, true, false, false]);
        assert_eq!(answered(&mut copies, 3, ACCEPTED), [(3, ACCEPTED)]);
        assert_eq!(answered(&mut copies, 1, ACCEPTED), [(1, ACCEPTED), (2, ACCEPTED)]);
        assert!(!copies.join(1, ClientId(1), &payment));
    }

    #[test]
    fn a_copy_is_told_no_reason_that_may_have_passed_before_it_came() {
        let (mut copies, payment) = (Copies::default(), signed(0, 1));
        [1, 2].into_iter().for_each(|tag| _ = copies.join(tag, ClientId(1), &payment));
        let held = ClientResponse::Submit(Verdict::Retry(Retry::new(RetryReason::InputHeld, 50)));
        let reasons = answered(&mut copies, 1, held).into_iter().map(|(_, it)| it.retry().unwrap().reason);
        assert_eq!(Vec::from_iter(reasons), [RetryReason::InputHeld, RetryReason::Overloaded]);
    }

    #[test]
    fn nearly_all_copies_are_found_when_they_are_common_and_few_payments_are_looked_at_when_they_are_rare() {
        let looks_and_joins = |copy_one_in: u64| {
            let (mut copies, mut looks, mut joins) = (Copies::default(), 0, 0);
            for nonce in 0..5000 {
                let payment = signed(nonce, 1);
                for tag in 0..if nonce % copy_one_in == 0 { 3 } else { 1 } {
                    if copies.is_worth_a_look(&payment.id()) {
                        looks += 1;
                        joins += u32::from(copies.join(tag, ClientId(1), &payment));
                    }
                }
                answered(&mut copies, 0, ACCEPTED);
                copies.answer(&mut vec![(1, ACCEPTED), (2, ACCEPTED)]);
            }
            (looks, joins)
        };
        assert!(looks_and_joins(1).1 > 9000 && looks_and_joins(200).0 < 500);
    }
}
