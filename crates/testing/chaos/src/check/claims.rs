//! How long claims last.
//!
//! A client sees a claim only when its payment is refused because of it. The holder must be another payment that names
//! the coin, so the claim's age is counted from the last time that a client was waiting on such a rival.
//!
//! A rival that is sent again and again may keep its claim, but it may not starve others: a payment that keeps retrying
//! must not be refused for 10 s on end, however many holders the coin has had meanwhile, and whatever reasons it was
//! given between one `input_held` and the next.
//!
//! An outage excuses a claim only if it may have hit the coin's shard or the holder's home.

use std::{fmt::Display, ops::Range};

use hashbrown::HashMap;
use tollgate_payment::RetryReason;

use super::{Facts, Judgement, Promise, facts::RecordFacts};
use crate::record::{Micros, Outage, RecordedExchange, RecordedReply, RecordedRequest, ShortCoinId, ShortId};

const LONGEST_CLAIM_S: f64 = 10.0;
/// If a refused client waits longer than this before it retries, the coin may have been free meanwhile.
const LONGEST_ABSENCE: Micros = 1_500_000;

/// Says whether a claim needs the shard of any prefix that passes the given test.
type NeedsAny<'a> = &'a dyn Fn(&dyn Fn(u32) -> bool) -> bool;

pub struct Claims<'a> {
    facts: &'a Facts,
    number: usize,
    part: &'a RecordFacts,
    /// Every submission that names a contested coin.
    attempts: HashMap<ShortCoinId, Vec<RecordedAttempt>>,
    /// The refusals of those submissions, each with its inputs if it was `input_held`.
    refusals: Vec<(RecordedAttempt, Option<Vec<ShortCoinId>>)>,
}

#[derive(Clone, Copy)]
struct RecordedAttempt {
    payment: ShortId,
    asked: Micros,
    answered: Micros,
}

impl<'a> Claims<'a> {
    pub fn new(facts: &'a Facts, number: usize) -> Self {
        Self { facts, number, part: &facts.parts[number], attempts: HashMap::new(), refusals: Vec::new() }
    }

    pub fn watch(&mut self, exchange: &RecordedExchange) {
        let RecordedRequest::Submit { payment, inputs, forged: false } = &exchange.request else { return };
        let attempt =
            RecordedAttempt { payment: *payment, asked: exchange.asked, answered: exchange.answered };
        let mut is_contested = false;
        for coin in inputs.iter().filter(|coin| self.part.contested.contains(*coin)) {
            self.attempts.entry(*coin).or_default().push(attempt);
            is_contested = true;
        }
        match exchange.reply {
            RecordedReply::NotNow(RetryReason::InputHeld) => {
                self.refusals.push((attempt, Some(inputs.clone())))
            }
            // A payment that lacks a parent is not yet owed its coins.
            RecordedReply::NotNow(RetryReason::ParentUnseen) => {}
            // Nor is one whose own home may be down. The outages that excuse a claim do not include that shard.
            RecordedReply::NotNow(_) if is_contested && !self.home_may_be_down(&attempt) => {
                self.refusals.push((attempt, None))
            }
            _ => {}
        }
    }

    pub fn judge_refusals(&mut self, judgement: &mut Judgement) {
        self.attempts.values_mut().for_each(|attempts| attempts.sort_by_key(|attempt| attempt.asked));
        self.refusals.sort_by_key(|(refused, _)| refused.asked);
        // For each payment, when its latest unbroken run of refusals began and ended.
        let mut waits: HashMap<ShortId, Range<Micros>> = HashMap::new();
        for (refused, inputs) in &self.refusals {
            let Some(inputs) = inputs else {
                let wait = waits
                    .get_mut(&refused.payment)
                    .filter(|wait| refused.asked <= wait.end + LONGEST_ABSENCE);
                wait.into_iter().for_each(|wait| wait.end = wait.end.max(refused.answered));
                continue;
            };
            if inputs.iter().all(|coin| self.was_untouched(coin, refused)) {
                let description = format_args!(
                    "{:?} was told that an acked output is held, with no rival",
                    refused.payment
                );
                judgement.violation(Promise::AckIsVisible, description);
            }
            let wait = waits.entry(refused.payment).or_insert(refused.asked..refused.answered);
            if refused.asked > wait.end + LONGEST_ABSENCE {
                wait.start = refused.asked;
            }
            wait.end = wait.end.max(refused.answered);
            let from =
                inputs.iter().map(|coin| self.last_rival(coin, refused)).fold(0, Micros::max).min(wait.start);
            let claim = format_args!("the claims that held up {:?}", refused.payment);
            // A refusal names neither the coin nor its holder, so it may be any input and any rival for that.
            let needs_any = |is_down: &dyn Fn(u32) -> bool| {
                let rivals = inputs.iter().flat_map(|coin| self.rivals(coin, refused)).map(|it| it.payment);
                inputs.iter().map(|coin| coin.parent).chain(rivals).any(|id| is_down(id.prefix()))
            };
            self.judge(from..refused.asked, Some(&needs_any), claim, judgement);
        }
    }

    pub fn judge_watched(&self, life: Range<Micros>, needs: Option<[u32; 2]>, judgement: &mut Judgement) {
        let needs_any = |is_down: &dyn Fn(u32) -> bool| needs.into_iter().flatten().any(is_down);
        let known = needs.is_some().then_some(&needs_any as NeedsAny);
        self.judge(life, known, format_args!("a watched claim that needs {needs:08x?}"), judgement);
    }

    fn home_may_be_down(&self, RecordedAttempt { payment, asked, answered }: &RecordedAttempt) -> bool {
        let overlaps = |outage: &Outage| outage.from < *answered && *asked < outage.until;
        self.part.outages.iter().any(|outage| overlaps(outage) && outage.covers(payment.prefix()))
    }

    /// Whether the coin's parent had been acked, and `refused` is the only submission that can have claimed it.
    fn was_untouched(&self, coin: &ShortCoinId, refused: &RecordedAttempt) -> bool {
        let is_alone = self.attempts[coin].get(1).is_none_or(|second| second.asked > refused.answered);
        let is_only_record = self.facts.parts.len() == 1;
        is_alone && is_only_record && self.facts.proved(self.number, &coin.parent) < refused.asked
    }

    /// The submissions of other payments for the coin that left before `refused` was answered, latest first.
    fn rivals(
        &self,
        coin: &ShortCoinId,
        refused: &RecordedAttempt,
    ) -> impl Iterator<Item = &RecordedAttempt> {
        let attempts = &self.attempts[coin];
        let before = &attempts[..attempts.partition_point(|attempt| attempt.asked <= refused.answered)];
        before.iter().rev().filter(|attempt| attempt.payment != refused.payment)
    }

    /// When a client was last waiting on a rival of `refused` for the coin; with none, when the coin was
    /// first named.
    fn last_rival(&self, coin: &ShortCoinId, refused: &RecordedAttempt) -> Micros {
        let mut last = self.attempts[coin][0].asked;
        for rival in self.rivals(coin, refused) {
            last = last.max(rival.answered);
            if last >= refused.asked {
                break;
            }
        }
        last
    }

    /// The time allowed starts afresh whenever a majority that it needs returns.
    fn judge(
        &self,
        life: Range<Micros>,
        needs_any: Option<NeedsAny>,
        claim: impl Display,
        judgement: &mut Judgement,
    ) {
        let Range { start: from, end: until } = life;
        let seconds = self.longest_stretch_with_majority(from, until, needs_any) as f64 / 1e6;
        judgement.longest_claim_s = judgement.longest_claim_s.max(seconds);
        if seconds > LONGEST_CLAIM_S {
            let description = format_args!("{claim} lasted {seconds:.1} s between {from} and {until} µs");
            judgement.violation(Promise::ClaimsEnd, description);
        }
    }

    fn longest_stretch_with_majority(
        &self,
        mut from: Micros,
        until: Micros,
        needs_any: Option<NeedsAny>,
    ) -> Micros {
        let is_excuse = |outage: &Outage| match needs_any {
            Some(needs_any) => needs_any(&|prefix| outage.covers(prefix)),
            None => !outage.ranges.is_empty(),
        };
        let meanwhile = self.part.outages.iter().filter(|outage| outage.from < until && from < outage.until);
        let mut gaps: Vec<_> = meanwhile.filter(|it| is_excuse(it)).map(|it| (it.from, it.until)).collect();
        if !self.part.faults_known && from < until {
            let is_needed =
                |down| needs_any.is_none_or(|any| any(&|prefix| self.part.first_of_shard(prefix) == down));
            let refusals = self.part.no_majority.range((from, 0)..(until, 0));
            gaps.extend(refusals.filter(|&&(_, down)| is_needed(down)).map(|&(at, _)| (at, at)));
        }
        gaps.sort_unstable();
        let mut longest = 0;
        for (lost, back) in gaps.into_iter().chain([(until, until)]) {
            longest = longest.max(lost.min(until).saturating_sub(from));
            from = from.max(back);
        }
        longest
    }
}
