//! Telling clients `maybe_lost` where a restore may have lost a payment.
//!
//! Shards know only what the ledger has now. So their word that a payment is absent is reworded here, if its ID lies in
//! a hole. A coin that is absent gets its parent's answer, which takes a second request.

use std::collections::BTreeMap;

use tollgate_archive_rules::Losses;
use tollgate_payment::ClientResponse::{self, Coin, Status, Submit};
use tollgate_payment::{
    ClientRequest, CoinStatus, Expiry, Payment, PaymentId, PaymentStatus, RejectReason, Rejection, Verdict,
};
use tollgate_topology::ClientId;

pub(crate) struct LossScreen {
    losses: Losses,
    /// Once this has passed, new payments cost one comparison.
    last_expiry: Option<Expiry>,
    watched: BTreeMap<u64, Watched>,
}

#[derive(Clone, Copy)]
struct Watched {
    client: ClientId,
    payment: PaymentId,
    /// What was said of the coin, while its parent's status is asked for.
    coin: Option<CoinStatus>,
    /// The submission's input whose parent is barred, while its own status is asked for.
    barred_input: Option<u16>,
}

impl LossScreen {
    pub fn new(losses: Losses) -> Self {
        Self { last_expiry: losses.last_expiry(), losses, watched: BTreeMap::new() }
    }

    /// Call it with every request. It returns the request for the validator, or else the response.
    pub fn admit(
        &mut self,
        tag: u64,
        client: ClientId,
        request: ClientRequest<Payment>,
    ) -> Result<ClientRequest<Payment>, ClientResponse> {
        let (payment, barred_input) = match &request {
            ClientRequest::Submit(payment) => (payment.id(), self.barred_input(payment)),
            ClientRequest::Status(payment) => (*payment, None),
            ClientRequest::Coin(input) => (input.coin.payment, None),
        };
        if Some(payment.expiry()) <= self.last_expiry || barred_input.is_some() {
            if !request.is_look_up() && self.losses.barred.contains(&payment) {
                return Err(Submit(Verdict::MAYBE_LOST));
            }
            self.watched.insert(tag, Watched { client, payment, coin: None, barred_input });
        }
        // Shards would wait for that parent. Its child was either kept by the restore, or can never be accepted.
        Ok(if barred_input.is_some() { ClientRequest::Status(payment) } else { request })
    }

    fn barred_input(&self, payment: &Payment) -> Option<u16> {
        let barred = Some(&self.losses.barred).filter(|it| !it.is_empty())?;
        (0..payment.input_count()).find(|&index| barred.contains(&payment.input(index).coin.payment))
    }

    /// Rewords the responses. It holds some back, and returns the statuses to be asked for under their tags.
    pub fn reword(&mut self, responses: &mut Vec<(u64, ClientResponse)>) -> Vec<(u64, ClientId, PaymentId)> {
        let mut parents = Vec::new();
        if self.watched.is_empty() {
            return parents;
        }
        responses.retain_mut(|(tag, response)| {
            let Some(watched @ Watched { client, payment, coin, barred_input }) = self.watched.remove(tag)
            else {
                return true;
            };
            let is_in_hole = || self.losses.may_include(&payment);
            *response = match (*response, coin) {
                (Coin(absent @ (CoinStatus::NotFound | CoinStatus::SpentOrMissing)), _) if is_in_hole() => {
                    self.watched.insert(*tag, Watched { coin: Some(absent), ..watched });
                    parents.push((*tag, client, payment));
                    return false;
                }
                (Submit(Verdict::EXPIRED), _) if is_in_hole() => Submit(Verdict::MAYBE_LOST),
                (Status(status), _) if barred_input.is_some() => Submit(match status {
                    PaymentStatus::Accepted => Verdict::Accepted,
                    PaymentStatus::Unavailable(retry) => Verdict::Retry(retry),
                    _ => Verdict::Rejected(Rejection {
                        reason: RejectReason::SpentOrMissing,
                        input: barred_input,
                    }),
                }),
                (Status(status), None) => Status(self.status(&payment, status)),
                (Status(status), Some(coin)) => Coin(match self.status(&payment, status) {
                    PaymentStatus::MaybeLost { for_good } => CoinStatus::MaybeLost { for_good },
                    PaymentStatus::Unavailable(retry) => CoinStatus::Unavailable(retry),
                    // The parent has been accepted between the two requests.
                    _ if coin == CoinStatus::NotFound => CoinStatus::MaybeLost { for_good: false },
                    _ => coin,
                }),
                (other, _) => other,
            };
            true
        });
        parents
    }

    fn status(&self, payment: &PaymentId, status: PaymentStatus) -> PaymentStatus {
        let is_absent = matches!(status, PaymentStatus::NotFound | PaymentStatus::Expired);
        if !is_absent || !self.losses.may_include(payment) {
            return status;
        }
        let for_good = status == PaymentStatus::Expired || self.losses.barred.contains(payment);
        PaymentStatus::MaybeLost { for_good }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_archive_rules::Hole;
    use tollgate_payment::{Amount, Draft, Output, PublicKey};
    use tollgate_topology::IdRange;

    use super::*;

    fn mint(expiry: u32) -> Payment {
        let output = Output::new(PublicKey([1; 32]), Amount::new(1).unwrap());
        Draft::mint(0, vec![output]).expiring(Expiry(expiry)).seal().unwrap()
    }

    /// What a client is told if the validator gives these responses. Expiries 10 to 20 are a hole, and 15 is barred.
    fn told(request: ClientRequest<Payment>, responses: &[ClientResponse]) -> ClientResponse {
        let holes = vec![Hole { range: IdRange::ALL, first_expiry: Expiry(10), last_expiry: Expiry(20) }];
        let mut screen = LossScreen::new(Losses { holes, barred: [mint(15).id()].into() });
        let mut sent = Vec::from_iter(screen.admit(7, ClientId(1), request).err().map(|it| (7, it)));
        for &response in responses {
            assert_eq!(sent, []);
            sent.push((7, response));
            assert_eq!(screen.reword(&mut sent).len() + sent.len(), 1);
        }
        assert!(screen.watched.is_empty());
        sent[0].1
    }

    #[test]
    fn an_absent_payment_is_maybe_lost_only_in_a_hole() {
        use PaymentStatus::*;
        for (expiry, found, expected) in [
            (9, Expired, Expired),
            (10, Expired, MaybeLost { for_good: true }),
            (15, NotFound, MaybeLost { for_good: true }),
            (20, NotFound, MaybeLost { for_good: false }),
            (20, Accepted, Accepted),
            (21, NotFound, NotFound),
        ] {
            assert_eq!(told(ClientRequest::Status(mint(expiry).id()), &[Status(found)]), Status(expected));
        }
    }

    #[test]
    fn a_lost_payment_may_be_sent_again_unless_it_is_barred_or_has_expired() {
        let send = |expiry, responses: &[_]| told(ClientRequest::Submit(mint(expiry)), responses);
        assert_eq!(send(10, &[Submit(Verdict::Accepted)]), Submit(Verdict::Accepted));
        assert_eq!(send(10, &[Submit(Verdict::EXPIRED)]), Submit(Verdict::MAYBE_LOST));
        assert_eq!(send(21, &[Submit(Verdict::EXPIRED)]), Submit(Verdict::EXPIRED));
        assert_eq!(send(15, &[]), Submit(Verdict::MAYBE_LOST));
    }

    #[test]
    fn an_absent_coin_gets_its_parents_answer() {
        use CoinStatus::*;
        for (coin, parent, expected) in [
            (SpentOrMissing, PaymentStatus::Accepted, SpentOrMissing),
            (SpentOrMissing, PaymentStatus::Expired, MaybeLost { for_good: true }),
            (NotFound, PaymentStatus::NotFound, MaybeLost { for_good: false }),
            (NotFound, PaymentStatus::Accepted, MaybeLost { for_good: false }),
        ] {
            let request = ClientRequest::Coin(mint(10).spend(0));
            assert_eq!(told(request, &[Coin(coin), Status(parent)]), Coin(expected));
        }
    }
}
