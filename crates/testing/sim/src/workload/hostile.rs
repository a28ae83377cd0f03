//! Further episodes, of clients that look for the corners of the claim protocol. Only `tollgate-sim --hostile` draws them.

use tollgate_payment::{ClientRequest, Draft, Expiry, Payment};

use super::{Episode, Planned, SimWorkload, submit};

const EPISODES: &[Episode] = &[
    SimWorkload::wide,
    SimWorkload::misstate_a_pending_parent,
    SimWorkload::child_of_a_loser,
    SimWorkload::expired_long_ago,
    SimWorkload::poll_while_paying,
    SimWorkload::huge_mint,
    SimWorkload::replay_at_once,
    SimWorkload::diamond,
];

impl SimWorkload {
    pub fn turn_hostile(&mut self) {
        self.menu.extend(self.rng.menu(EPISODES));
        self.scatter_share = self.rng.pick(&[0.0, 0.1, 0.5, 1.0]);
    }

    /// Sends the requests in a random order, within a random time of up to `most_ms`.
    fn within(&mut self, most_ms: f64, requests: Vec<ClientRequest<Payment>>) -> Option<Vec<Planned>> {
        let spread = self.rng.millis(0.1..=most_ms);
        Some(requests.into_iter().map(|it| (self.rng.up_to(spread), it)).collect())
    }

    /// More claims than an Offer may have, with a rival for a few of them.
    fn wide(&mut self) -> Option<Vec<Planned>> {
        let count = self.rng.number(15..=24);
        let inputs = self.take(count)?;
        let outputs = self.share_out(inputs.iter().map(|input| input.amount.get()).sum(), count);
        let wide = self.seal(Draft::repeatable_transfer(inputs.clone(), outputs));
        let mut requests = vec![ClientRequest::Submit(wide); self.rng.number(1..=2)];
        if self.rng.chance(0.5) {
            let few = vec![self.rng.pick(&inputs), self.rng.pick(&inputs)];
            requests.push(ClientRequest::Submit(self.transfer(few)));
        }
        self.within(500.0, requests)
    }

    /// A parent, its true child and children that lie about its output, all at once.
    fn misstate_a_pending_parent(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(2)?;
        let parent = self.transfer(inputs);
        let (coin, own) = (parent.spend(0), self.take(1)?[0]);
        let mut requests = vec![ClientRequest::Submit(parent)];
        for _ in 0..3 {
            let lie = self.misstated(coin);
            let mut inputs = if self.rng.chance(0.5) { vec![lie, own] } else { vec![lie] };
            self.rng.shuffle(&mut inputs);
            requests.extend([ClientRequest::Submit(self.transfer(inputs)), ClientRequest::Coin(lie)]);
        }
        requests.extend([ClientRequest::Submit(self.transfer(vec![coin, own])), ClientRequest::Coin(coin)]);
        self.within(50.0, requests)
    }

    /// Two rivals, a child of each, and a payment that spends from both.
    fn child_of_a_loser(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(2)?;
        let [one, other] = [inputs.clone(), vec![inputs[1]]].map(|it| self.transfer(it));
        let children = [vec![one.spend(0)], vec![other.spend(0)], vec![one.spend(0), other.spend(0)]];
        let children = children.map(|it| self.transfer(it));
        self.within(50.0, [one, other].into_iter().chain(children).map(ClientRequest::Submit).collect())
    }

    /// A payment that is past its expiry or below the horizon when it is made, and a child of it.
    fn expired_long_ago(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(2)?;
        self.wallet.extend(&inputs);
        let outputs = self.share_out(inputs.iter().map(|input| input.amount.get()).sum(), 1);
        let ago = self.rng.pick(&[0, 1, 2, 4, 8, 3600, u32::MAX]);
        let expiry = Expiry((self.true_time.seconds() as u32).saturating_sub(ago));
        let parent = self.seal_expiring(Draft::repeatable_transfer(inputs, outputs), expiry);
        let child = self.transfer(vec![parent.spend(0)]);
        let reads = self.reads_about(&parent).into_iter().map(|it| it.1);
        self.within(2000.0, reads.chain([parent, child].map(ClientRequest::Submit)).collect())
    }

    fn poll_while_paying(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(3)?;
        let payment = self.transfer(inputs);
        let mut plan = vec![submit(payment.clone())];
        let spread = self.rng.millis(5.0..=5000.0);
        for _ in 0..3 {
            let reads = self.reads_about(&payment);
            plan.extend(reads.into_iter().map(|(_, it)| (self.rng.up_to(spread), it)));
        }
        Some(plan)
    }

    fn huge_mint(&mut self) -> Option<Vec<Planned>> {
        let outputs = self.share_out(1 << 44, 30);
        Some(vec![submit(self.seal(Draft::mint(0, outputs)))])
    }

    /// A mint or a redemption, sent over and over for longer than a short life.
    fn replay_at_once(&mut self) -> Option<Vec<Planned>> {
        let (_, request) = if self.rng.chance(0.5) { self.mint() } else { self.redeem() }?.pop()?;
        self.within(12_000.0, vec![request; 8])
    }

    /// A payment that spends from two pending parents, and from their pending parent.
    fn diamond(&mut self) -> Option<Vec<Planned>> {
        let inputs = self.take(1)?;
        let outputs = self.share_out(inputs[0].amount.get(), 3);
        let top = Some(self.seal(Draft::repeatable_transfer(inputs, outputs)))
            .filter(|it| it.output_count() == 3)?;
        let [left, right] = [0, 1].map(|index| self.transfer(vec![top.spend(index)]));
        let mut inputs = vec![left.spend(0), right.spend(0), top.spend(2)];
        self.rng.shuffle(&mut inputs);
        let bottom = self.transfer(inputs);
        self.within(200.0, [top, left, right, bottom.clone(), bottom].map(ClientRequest::Submit).into())
    }
}
