//! The rules that each single answer must obey.

use tollgate_payment::{RejectReason, Rejection, RetryReason};

use super::{Facts, Judgement, Promise};
use crate::record::{Micros, RecordedExchange, RecordedReply, RecordedRequest, ShortCoinId, ShortId};

/// How long after a fault has ended the status of an acked payment may still be refused.
const AFTER_A_FAULT: Micros = 10_000_000;

type CheckResult = Result<(), (Promise, &'static str)>;

pub fn judge(facts: &Facts, part: usize, exchange: &RecordedExchange, judgement: &mut Judgement) {
    let case = ExchangeCheck { facts, part, exchange };
    let ruling = match &exchange.request {
        RecordedRequest::Submit { payment, inputs, forged: false } => case.submission(payment, inputs),
        RecordedRequest::Submit { payment, inputs, forged: true } => case.forgery(payment, inputs),
        RecordedRequest::Status(payment) => {
            let probed = !exchange.reply.is_open() && case.knew(facts.acked(part, payment));
            judgement.acks_probed += u64::from(probed);
            case.status(payment)
        }
        RecordedRequest::Coin(coin) => case.coin(coin),
    };
    judgement.exchanges += 1;
    if let Err((promise, why)) = ruling {
        judgement.violation(promise, format_args!("{why}: record {part}, {exchange:?}"));
    }
}

struct ExchangeCheck<'a> {
    facts: &'a Facts,
    part: usize,
    exchange: &'a RecordedExchange,
}

impl ExchangeCheck<'_> {
    fn submission(&self, payment: &ShortId, inputs: &[ShortCoinId]) -> CheckResult {
        match self.exchange.reply {
            RecordedReply::Accepted => {
                let is_false = self.facts.misstated.contains_key(payment);
                forbid(is_false, Promise::AllOrNothing, "accepted with a wrong amount")?;
                let since = self.facts.earliest(self.part, payment);
                let mut needed = inputs.iter().map(|coin| &coin.parent).chain([payment]);
                needed.try_for_each(|id| self.had_majority(id, since))?;
                let orphan = inputs.iter().any(|coin| !self.was_sent(&coin.parent));
                forbid(orphan, Promise::AllOrNothing, "accepted before its parent was sent")
            }
            RecordedReply::Rejected(rejection) => {
                forbid(self.facts.is_accepted(payment), Promise::FinalAnswersStay, "accepted and rejected")?;
                self.rejection(payment, inputs, rejection)
            }
            RecordedReply::Expired => self.expiry(payment),
            RecordedReply::NotNow(RetryReason::ParentUnseen) => {
                let all_made =
                    inputs.iter().all(|coin| self.knew(self.facts.proved(self.part, &coin.parent)));
                forbid(all_made, self.forgetting(), "every parent had been acked")
            }
            RecordedReply::NotNow(_) | RecordedReply::Lost => Ok(()),
            RecordedReply::NotFound | RecordedReply::Unspent | RecordedReply::Spent => Err(WRONG_KIND),
        }
    }

    fn forgery(&self, payment: &ShortId, inputs: &[ShortCoinId]) -> CheckResult {
        match self.exchange.reply {
            RecordedReply::Accepted => {
                let genuine = self.was_sent(payment) && self.facts.is_accepted(payment);
                forbid(!genuine, Promise::OnlySignedPayments, "a forgery was accepted")
            }
            RecordedReply::Rejected(rejection) if rejection.reason != RejectReason::BadSignature => {
                self.rejection(payment, inputs, rejection)
            }
            RecordedReply::Expired => self.expiry(payment),
            _ => Ok(()),
        }
    }

    /// The record has no expiries. The recording client checks that this answer does not come too early.
    fn expiry(&self, payment: &ShortId) -> CheckResult {
        forbid(self.facts.is_accepted(payment), Promise::FinalAnswersStay, "accepted and expired")
    }

    /// Checks that a rejection has a cause. The only invalid payments that these clients send are forgeries and wrong
    /// amounts, and both are recorded. Any other rejection needs another payment to have spent the input, or the
    /// input's parent to have expired.
    fn rejection(&self, payment: &ShortId, inputs: &[ShortCoinId], rejection: Rejection) -> CheckResult {
        let blamed = rejection.input.and_then(|position| inputs.get(usize::from(position)));
        let is_false = blamed.is_some_and(|coin| self.facts.misstated.get(payment) == Some(coin));
        if is_false && rejection.reason == RejectReason::WrongAmount {
            return Ok(());
        }
        let spender = blamed.and_then(|coin| self.facts.spender(coin));
        let caused = rejection.reason == RejectReason::SpentOrMissing
            && (spender.is_some_and(|spender| spender != *payment && self.was_sent(&spender))
                || blamed
                    .is_some_and(|coin| self.had_lapsed(&coin.parent) || self.may_have_hidden_cause(coin)));
        forbid(!caused, Promise::RejectionsHaveCauses, "no other accepted payment had spent that input")
    }

    fn status(&self, payment: &ShortId) -> CheckResult {
        match self.exchange.reply {
            RecordedReply::Accepted => {
                forbid(!self.was_sent(payment), Promise::OnlySignedPayments, "it was not sent")
            }
            RecordedReply::Expired => self.expiry(payment),
            RecordedReply::NotFound => {
                let expired = self.knew(self.facts.expired(self.part, payment));
                forbid(expired, Promise::FinalAnswersStay, "it had expired")?;
                let acked = self.knew(self.facts.proved(self.part, payment));
                forbid(acked, self.forgetting(), "it had been acked")?;
                self.had_majority(payment, self.exchange.asked)
            }
            RecordedReply::NotNow(RetryReason::RateLimited) | RecordedReply::Lost => Ok(()),
            RecordedReply::NotNow(RetryReason::NotValidating) if self.met_a_joining_node() => Ok(()),
            RecordedReply::NotNow(_) => {
                let acked = self.knew(self.facts.proved(self.part, payment));
                forbid(
                    acked && !self.met_a_fault(),
                    Promise::AckIsVisible,
                    "it had been acked, and nothing had failed",
                )
            }
            RecordedReply::Rejected(_) | RecordedReply::Unspent | RecordedReply::Spent => Err(WRONG_KIND),
        }
    }

    fn coin(&self, coin: &ShortCoinId) -> CheckResult {
        match self.exchange.reply {
            RecordedReply::Spent => {
                let spent = self.facts.spender(coin).is_some_and(|spender| self.was_sent(&spender));
                let is_missing = self.had_lapsed(&coin.parent);
                forbid(
                    !spent && !is_missing && !self.may_have_hidden_cause(coin),
                    Promise::AllOrNothing,
                    "no accepted payment had spent it",
                )
            }
            RecordedReply::Unspent => {
                let made = self.facts.may_be_accepted(&coin.parent) && self.was_sent(&coin.parent);
                forbid(!made, Promise::AllOrNothing, "its parent was not accepted")?;
                let spent = self.knew(self.facts.known_spent(self.part, coin));
                forbid(spent, self.forgetting(), "it was known to be spent")?;
                self.had_majority(&coin.parent, self.exchange.asked)
            }
            RecordedReply::NotFound => {
                let made = self.knew(self.facts.proved(self.part, &coin.parent));
                forbid(made, self.forgetting(), "its parent had been acked")?;
                self.had_majority(&coin.parent, self.exchange.asked)
            }
            RecordedReply::NotNow(_) | RecordedReply::Lost => Ok(()),
            RecordedReply::Accepted | RecordedReply::Rejected(_) | RecordedReply::Expired => Err(WRONG_KIND),
        }
    }

    /// The shard of `id` must have had a majority at some moment between `since` and the answer.
    fn had_majority(&self, id: &ShortId, since: Micros) -> CheckResult {
        let guessed = self.facts.parts[self.part].outages.iter().any(|outage| {
            outage.is_certain
                && outage.from < since
                && self.exchange.answered < outage.until
                && outage.covers(id.prefix())
        });
        forbid(guessed, Promise::NeverGuesses, "a shard that this needs had no majority")
    }

    /// Whether a fault may have been in force during the exchange, or shortly before it. Load is not a fault.
    fn met_a_fault(&self) -> bool {
        let (part, RecordedExchange { asked, answered, .. }) = (&self.facts.parts[self.part], self.exchange);
        let mut faults =
            part.disturbed.iter().cloned().chain(part.outages.iter().map(|it| it.from..it.until));
        !part.faults_known
            || faults
                .any(|fault| fault.start <= *answered && *asked <= fault.end.saturating_add(AFTER_A_FAULT))
    }

    /// Whether the endpoint had yet to serve anything. Clients know the spare nodes from the start, and joining is no fault.
    fn met_a_joining_node(&self) -> bool {
        !self.facts.parts[self.part]
            .first_served
            .get(&self.exchange.endpoint)
            .is_some_and(|&at| self.knew(at))
    }

    fn may_have_hidden_cause(&self, coin: &ShortCoinId) -> bool {
        self.facts.may_have_hidden_cause(self.part, coin, self.exchange.answered)
    }

    fn had_lapsed(&self, payment: &ShortId) -> bool {
        self.facts.had_lapsed(self.part, payment, self.exchange.answered)
    }

    /// Whether something learnt at `time` was known before the request left.
    fn knew(&self, time: Micros) -> bool {
        time < self.exchange.asked
    }

    /// Whether the cluster can have seen the payment before it answered.
    fn was_sent(&self, payment: &ShortId) -> bool {
        self.facts.earliest(self.part, payment) <= self.exchange.answered
    }

    /// The promise that an answer breaks if it denies an earlier ack at this point in the run.
    fn forgetting(&self) -> Promise {
        let closing = self.facts.parts[self.part].closing <= self.exchange.asked;
        if closing { Promise::AckIsSaved } else { Promise::AckIsVisible }
    }
}

const WRONG_KIND: (Promise, &str) = (Promise::NeverGuesses, "the answer belongs to another kind of request");

fn forbid(broken: bool, promise: Promise, why: &'static str) -> CheckResult {
    if broken { Err((promise, why)) } else { Ok(()) }
}
