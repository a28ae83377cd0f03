//! Taking back the last payment of the spool, in a [replay](crate::replay).
//!
//! The log from before a loss may end in entries that the lost history never had. A payment that they accept may have been
//! rejected there, and its coins may have gone to a rival. So the log notes how far it is known to be released, and a replay
//! takes back what the archive contradicts, and what is later than that note if another history may have replaced it.

use tollgate_multiraft::disk::History;
use tollgate_payment::{Payment, PaymentKind};
use tollgate_probe::reached;
use tollgate_topology::Timestamp;

use super::{ShardState, audit};

impl<H> ShardState<H> {
    /// The watermark at an entry that the log says was released.
    pub(crate) fn released_watermark(&self) -> Timestamp {
        self.totals.released_watermark
    }

    /// Whether the spool holds a split that the archive may yet contradict.
    pub(crate) fn doubts_split(&self) -> bool {
        self.is_replaying_own_stream() && self.totals.last_split_end > self.spool.front().place().position
    }
}

impl<H: History> ShardState<H> {
    /// Its claims in other shards are then resolved like those of any payment that was never accepted. Time does not go back.
    pub(super) fn undo(&mut self, payment: &Payment, serial: u64, timestamp: Timestamp) {
        let fixed = self.spool.front().place().position.max(self.totals.last_split_end);
        if !self.is_replaying_own_stream()
            || serial != self.totals.accepted
            || self.spool.end().position <= fixed
        {
            return;
        }
        reached("replay: a payment undone");
        for ((output, &tag), index) in payment.outputs().zip(&self.output_tags(payment)).zip(0..) {
            let coin = payment.id().coin(index);
            self.remove_claim(&coin);
            // A payment of another shard has spent it, so it must not appear if this one is accepted again.
            if !self.coins.remove(tag, output.amount) {
                self.unbacked.insert(coin, output.amount);
            }
        }
        for (_, input) in Vec::from_iter(self.inputs_here(payment)) {
            self.coins.insert(self.tag(&input), input.amount);
        }
        self.spool.pop_payment(payment);

        let totals = &mut self.totals;
        match payment.kind() {
            PaymentKind::Transfer => {}
            PaymentKind::Mint => totals.minted -= u128::from(payment.output_sum()),
            PaymentKind::Redeem => totals.redeemed -= u128::from(payment.input_sum() - payment.output_sum()),
        }
        totals.accepted -= 1;
        totals.accepted_digest = totals.accepted_digest.wrapping_sub(audit::digest(&payment.id().0));
        // It was released, in a history that an earlier loss has given up. Nothing says when the two parted.
        if let Some(replay) = totals.replay.as_mut().filter(|it| timestamp <= it.since) {
            replay.since = Timestamp::ZERO;
        }
        // The serial will be used again, and under the same author that would bring this payment's row back.
        self.authors.forget_after(totals.accepted);
        self.author = self.author.successor();
    }
}
