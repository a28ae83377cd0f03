//! What the records establish, before any answer is judged.

use std::collections::BTreeSet;
use std::ops::Range;

use hashbrown::{HashMap, HashSet};
use tollgate_payment::{RejectReason, RetryReason};

use super::{Judgement, Promise};
use crate::record::{
    Micros, Outage, RecordEntry, RecordedExchange, RecordedReply, RecordedRequest, ShortCoinId, ShortId,
};

pub const NEVER: Micros = Micros::MAX;
/// A client records a request as lost after 4 s. One that is younger when the cluster is destroyed may be in no record.
const RECORDED_WITHIN: Micros = 6_000_000;

pub struct Facts {
    pub parts: Vec<RecordFacts>,
    /// The accepted payment that spent each coin.
    spenders: HashMap<ShortCoinId, ShortId>,
    /// The input that each of these payments lies about.
    pub misstated: HashMap<ShortId, ShortCoinId>,
    called_spent_before_expiry: HashSet<ShortId>,
    /// A destroyed cluster cannot say which payments in doubt it had accepted.
    is_destroyed: bool,
    /// The inputs of those payments.
    doubted_inputs: HashSet<ShortCoinId>,
    /// The complete part of a destroyed cluster's archive.
    outlived: HashSet<ShortId>,
}

/// What one record establishes, on its own clock.
pub struct RecordFacts {
    payments: HashMap<ShortId, PaymentHistory>,
    /// When an answer first called the coin spent.
    called_spent: HashMap<ShortCoinId, Micros>,
    /// The inputs of payments that were refused because an input was held.
    pub contested: HashSet<ShortCoinId>,
    pub outages: Vec<Outage>,
    pub faults_known: bool,
    pub disturbed: Vec<Range<Micros>>,
    /// When each endpoint first gave an answer that was no refusal.
    pub first_served: HashMap<u16, Micros>,
    /// When each answer came that blamed a missing majority, to a tenth of a second, with each shard that its request needed.
    pub no_majority: BTreeSet<(Micros, u32)>,
    /// The first prefix of each shard.
    shards: BTreeSet<u32>,
    last_answer: Micros,
    pub closing: Micros,
    pub ended: bool,
}

/// What became of one payment. A time is [`NEVER`] if the thing did not happen, and zero for a starting mint.
#[derive(Clone, Copy)]
struct PaymentHistory {
    /// When it was first sent with valid signatures.
    sent: Micros,
    /// When an answer first called it accepted.
    acked: Micros,
    /// When an answer first proved that it was accepted: its own ack, a descendant's, or an unspent output of either.
    proved: Micros,
    rejected: Micros,
    expired: Micros,
    /// When the last status query was sent that did not find it, or zero.
    last_not_found: Micros,
}

impl Facts {
    pub fn new(parts: usize) -> Self {
        let part = |_| RecordFacts {
            payments: HashMap::new(),
            called_spent: HashMap::new(),
            contested: HashSet::new(),
            outages: Vec::new(),
            faults_known: true,
            disturbed: Vec::new(),
            first_served: HashMap::new(),
            no_majority: BTreeSet::new(),
            shards: BTreeSet::new(),
            last_answer: 0,
            closing: NEVER,
            ended: false,
        };
        Self {
            parts: (0..parts).map(part).collect(),
            spenders: HashMap::new(),
            misstated: HashMap::new(),
            called_spent_before_expiry: HashSet::new(),
            is_destroyed: false,
            doubted_inputs: HashSet::new(),
            outlived: HashSet::new(),
        }
    }

    pub fn learn(&mut self, part: usize, entry: &RecordEntry) {
        let part = &mut self.parts[part];
        match entry {
            RecordEntry::Exchange(exchange) => part.learn(exchange),
            RecordEntry::Minted(mint) => {
                let history_of = part.history_of(*mint);
                (history_of.sent, history_of.acked) = (0, 0);
            }
            RecordEntry::FaultsUnknown => part.faults_known = false,
            RecordEntry::Outage(outage) => part.outages.push(outage.clone()),
            RecordEntry::Disturbed(from, until) => part.disturbed.push(*from..*until),
            RecordEntry::Shards(firsts) => part.shards.extend(firsts),
            RecordEntry::Closing(at) => part.closing = *at,
            RecordEntry::End => part.ended = true,
            RecordEntry::Misstated(payment, coin) => _ = self.misstated.insert(*payment, *coin),
            RecordEntry::CalledSpentBeforeExpiry(parent) => {
                _ = self.called_spent_before_expiry.insert(*parent)
            }
            RecordEntry::Destroyed => self.is_destroyed = true,
            RecordEntry::Outlived(payment) => _ = self.outlived.insert(*payment),
            RecordEntry::Claim { .. } | RecordEntry::Failure(..) => {}
            RecordEntry::Archived(_)
            | RecordEntry::ArchiveRead
            | RecordEntry::Fed(_)
            | RecordEntry::FeedRead => {}
        }
    }

    /// Needs every record to have been through [`Facts::learn`].
    pub fn learn_spends(&mut self, part: usize, entry: &RecordEntry, judgement: &mut Judgement) {
        let RecordEntry::Exchange(RecordedExchange {
            request: RecordedRequest::Submit { payment, inputs, .. },
            ..
        }) = entry
        else {
            return;
        };
        if self.acked(part, payment) == NEVER && !self.is_accepted(payment) {
            if self.may_be_accepted(payment) {
                self.doubted_inputs.extend(inputs);
            }
            return;
        }
        for coin in inputs {
            if let Some(other) = self.spenders.insert(*coin, *payment).filter(|other| other != payment) {
                let description = format_args!("{other:?} and {payment:?} both spent {coin:?}");
                judgement.violation(Promise::NoDoubleSpend, description);
            }
            if !self.may_be_parent_of(&coin.parent, payment) {
                let description = format_args!("{payment:?} spent {coin:?}, whose parent was not accepted");
                judgement.violation(Promise::AllOrNothing, description);
            }
        }
    }

    /// A destroyed cluster may have owed the parent its answer. The archive then decides, if it reaches as far as the child,
    /// whose timestamp is the later one.
    fn may_be_parent_of(&self, parent: &ShortId, child: &ShortId) -> bool {
        self.is_accepted(parent)
            || (self.may_be_accepted(parent)
                && (self.outlived.contains(parent) || !self.outlived.contains(child)))
    }

    /// Passes each proof of acceptance on to the payment's ancestors. Needs [`Facts::learn_spends`] to be complete.
    pub fn infer_ancestors(&mut self) {
        let mut parents = Vec::from_iter(self.spenders.iter().map(|(coin, child)| (child.0, coin.parent)));
        parents.sort_unstable_by_key(|(child, _)| *child);
        for part in &mut self.parts {
            let mut proofs =
                Vec::from_iter(part.payments.iter().map(|(id, it)| (it.acked.min(it.proved), *id)));
            // With the earliest first, a proof that does not improve on a payment's cannot improve on its ancestors'.
            proofs.sort_unstable_by_key(|(at, _)| *at);
            part.payments.values_mut().for_each(|history| history.proved = NEVER);
            for (at, payment) in proofs {
                let mut unvisited = vec![payment];
                while let Some(payment) = unvisited.pop() {
                    let proved = &mut part.history_of(payment).proved;
                    if at < *proved {
                        *proved = at;
                        let first = parents.partition_point(|(child, _)| *child < payment.0);
                        let own = parents[first..].iter().take_while(|(child, _)| *child == payment.0);
                        unvisited.extend(own.map(|(_, parent)| *parent));
                    }
                }
            }
        }
    }

    /// Checks that every payment ends up accepted, rejected, expired, or reported as not found after the faults ended.
    pub fn judge_doubts(&self, judgement: &mut Judgement) {
        for (index, part) in self.parts.iter().enumerate() {
            for (payment, history_of) in
                part.payments.iter().filter(|(_, history_of)| (1..NEVER).contains(&history_of.sent))
            {
                let counted = self.parts[..index].iter().any(|earlier| earlier.sent(payment) != NEVER);
                let accepted = self.is_accepted(payment);
                judgement.accepted += u64::from(accepted && !counted);
                let decided = history_of.acked.min(history_of.rejected).min(history_of.expired);
                judgement.in_doubt += u64::from(history_of.sent < part.closing && part.closing <= decided);
                if !accepted
                    && !self.is_destroyed
                    && decided == NEVER
                    && history_of.last_not_found < part.closing.max(history_of.sent)
                {
                    judgement.violation(Promise::Recovers, format_args!("{payment:?} is still in doubt"));
                }
            }
        }
    }

    /// Whether any answer in any record said that the payment was accepted.
    pub fn is_accepted(&self, payment: &ShortId) -> bool {
        (0..self.parts.len()).any(|part| self.acked(part, payment) != NEVER)
    }

    /// Whether it was accepted, or the cluster was destroyed before it gave the payment a final answer.
    pub fn may_be_accepted(&self, payment: &ShortId) -> bool {
        let mut histories = self.parts.iter().filter_map(|part| part.payments.get(payment));
        self.is_accepted(payment)
            || (self.is_destroyed && histories.all(|it| it.rejected.min(it.expired) == NEVER))
    }

    /// Whether a destroyed cluster may have had a cause to call the coin spent at that time, which no answer has shown: a
    /// spender in doubt, a spender that was still under way, or a parent that had expired.
    pub fn may_have_hidden_cause(&self, part: usize, coin: &ShortCoinId, at: Micros) -> bool {
        self.is_destroyed
            && (self.doubted_inputs.contains(coin)
                || self.parts[part].last_answer < at.saturating_add(RECORDED_WITHIN)
                || !self.is_accepted(&coin.parent))
    }

    /// The payments that some answer called accepted, once for each record in which one did.
    pub fn accepted(&self) -> impl Iterator<Item = &ShortId> {
        let payments = self.parts.iter().flat_map(|part| &part.payments);
        payments.filter(|(_, history_of)| history_of.acked != NEVER).map(|(payment, _)| payment)
    }

    /// When `part` first heard that it was accepted.
    pub fn acked(&self, part: usize, payment: &ShortId) -> Micros {
        self.parts[part].payments.get(payment).map_or(NEVER, |history_of| history_of.acked)
    }

    /// When `part` first had proof that it was accepted, which a descendant's ack is too.
    pub fn proved(&self, part: usize, payment: &ShortId) -> Micros {
        self.parts[part].payments.get(payment).map_or(NEVER, |history_of| history_of.proved)
    }

    /// Whether the payment had certainly expired at time `at` on the clock of `part`, so that its outputs can never
    /// exist. That needs some answer to have said `expired` and none `accepted`, and nothing to show that the payment
    /// was still open at that time.
    pub fn had_lapsed(&self, part: usize, payment: &ShortId, at: Micros) -> bool {
        let was_open = self.called_spent_before_expiry.contains(payment)
            || self.parts[part]
                .payments
                .get(payment)
                .is_some_and(|history_of| at < history_of.last_not_found);
        let has_expired = (0..self.parts.len()).any(|part| self.expired(part, payment) != NEVER);
        has_expired && !was_open && !self.is_accepted(payment)
    }

    /// When `part` first heard that it had expired.
    pub fn expired(&self, part: usize, payment: &ShortId) -> Micros {
        self.parts[part].payments.get(payment).map_or(NEVER, |history_of| history_of.expired)
    }

    /// When `part` first knew that the coin was spent.
    pub fn known_spent(&self, part: usize, coin: &ShortCoinId) -> Micros {
        let acked = self.spender(coin).map_or(NEVER, |spender| self.proved(part, &spender));
        acked.min(self.parts[part].called_spent.get(coin).copied().unwrap_or(NEVER))
    }

    pub fn spender(&self, coin: &ShortCoinId) -> Option<ShortId> {
        self.spenders.get(coin).copied()
    }

    /// The earliest time on the clock of `part` at which the cluster can have seen the payment.
    pub fn earliest(&self, part: usize, payment: &ShortId) -> Micros {
        let elsewhere = |(index, other): (usize, &RecordFacts)| index != part && other.sent(payment) != NEVER;
        if self.parts.iter().enumerate().any(elsewhere) {
            return 0;
        }
        self.parts[part].sent(payment)
    }
}

impl RecordFacts {
    /// The first prefix of the shard that had this prefix as the run began. Without a list of shards, all are as one.
    pub fn first_of_shard(&self, prefix: u32) -> u32 {
        self.shards.range(..=prefix).next_back().copied().unwrap_or(0)
    }

    fn learn(&mut self, exchange: &RecordedExchange) {
        let RecordedExchange { asked, answered, reply, endpoint, .. } = *exchange;
        if !reply.is_open() {
            self.last_answer = self.last_answer.max(answered);
            lower(self.first_served.entry(endpoint).or_insert(NEVER), answered);
        }
        if reply == RecordedReply::NotNow(RetryReason::NoMajority) {
            let at = answered.next_multiple_of(100_000);
            for prefix in exchange.request.needs().iter().map(ShortId::prefix) {
                self.no_majority.insert((at, self.first_of_shard(prefix)));
            }
        }
        match &exchange.request {
            RecordedRequest::Submit { payment, inputs, forged: false } => {
                let history_of = self.history_of(*payment);
                lower(&mut history_of.sent, asked);
                match reply {
                    RecordedReply::Accepted => lower(&mut history_of.acked, answered),
                    RecordedReply::Expired => lower(&mut history_of.expired, answered),
                    RecordedReply::Rejected(rejection) => {
                        lower(&mut history_of.rejected, answered);
                        let input = rejection.input.and_then(|position| inputs.get(usize::from(position)));
                        if let (RejectReason::SpentOrMissing, Some(coin)) = (rejection.reason, input) {
                            self.call_spent(*coin, answered);
                        }
                    }
                    RecordedReply::NotNow(RetryReason::InputHeld) => self.contested.extend(inputs),
                    _ => {}
                }
            }
            RecordedRequest::Status(payment) if reply == RecordedReply::Accepted => {
                lower(&mut self.history_of(*payment).acked, answered);
            }
            RecordedRequest::Status(payment) if reply == RecordedReply::Expired => {
                lower(&mut self.history_of(*payment).expired, answered);
            }
            RecordedRequest::Status(payment) if reply == RecordedReply::NotFound => {
                let history_of = self.history_of(*payment);
                history_of.last_not_found = history_of.last_not_found.max(asked);
            }
            RecordedRequest::Coin(coin) if reply == RecordedReply::Unspent => {
                lower(&mut self.history_of(coin.parent).proved, answered);
            }
            RecordedRequest::Coin(coin) if reply == RecordedReply::Spent => self.call_spent(*coin, answered),
            _ => {}
        }
    }

    fn history_of(&mut self, payment: ShortId) -> &mut PaymentHistory {
        let blank = PaymentHistory {
            sent: NEVER,
            acked: NEVER,
            proved: NEVER,
            rejected: NEVER,
            expired: NEVER,
            last_not_found: 0,
        };
        self.payments.entry(payment).or_insert(blank)
    }

    fn sent(&self, payment: &ShortId) -> Micros {
        self.payments.get(payment).map_or(NEVER, |history_of| history_of.sent)
    }

    fn call_spent(&mut self, coin: ShortCoinId, at: Micros) {
        lower(self.called_spent.entry(coin).or_insert(NEVER), at);
    }
}

fn lower(time: &mut Micros, to: Micros) {
    *time = to.min(*time);
}
