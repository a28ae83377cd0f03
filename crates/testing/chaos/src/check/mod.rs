//! Judges records against the promises in `docs/guarantees.md`, knowing nothing of how they are kept.
//!
//! The checker reads the records three times. The first two passes gather `Facts`: what was sent, which payments some
//! answer showed to be accepted, and which coins those spent. The third checks every answer against the facts. Unlike a
//! general linearizability checker it needs no search through possible orders, because "accepted" and "spent" never
//! change. An answer is wrong if it denies what was known before its request was sent, or affirms a payment that nobody
//! had sent yet. Those two tests compare times only within one record. All other tests ignore time, so they also hold
//! across load machines whose clocks disagree.

mod archive;
mod claims;
mod facts;
mod responses;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use self::{archive::PaymentList, claims::Claims, facts::Facts};
use crate::record::{self, RecordEntry};

/// How many violations of each promise are described. All are counted.
const EXAMPLES: u64 = 5;

/// `tollgate-chaos check`
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Records of one cluster, as `tollgate-chaos` leaves them: one for each load machine
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Fails if a promise was broken.
pub fn run(args: &Args) -> Result<()> {
    let judgement = judge(&args.records)?;
    if args.json {
        println!("{}", serde_json::to_string(&judgement)?);
    } else {
        print!("{judgement}");
    }
    anyhow::ensure!(judgement.violations == 0, "{} violations", judgement.violations);
    Ok(())
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acked payment is there at the end, with its inputs spent and its outputs made.
    AckIsSaved,
    NoDoubleSpend,
    /// No coin is spent or made but by an accepted payment.
    AllOrNothing,
    ClaimsEnd,
    /// No answer denies what an earlier one revealed, at any endpoint.
    AckIsVisible,
    /// A shard without a majority accepts nothing and denies nothing.
    NeverGuesses,
    FinalAnswersStay,
    RejectionsHaveCauses,
    /// Nothing is accepted that its owners did not sign and send.
    OnlySignedPayments,
    /// Value is conserved, no claim is left and replicas agree.
    AuditPasses,
    /// Once the faults are over every request gets an answer, and no node stops by itself.
    Recovers,
    /// What the scenario itself demands, such as that a rolling restart fails no payment.
    Scenario,
    /// The archive holds exactly the accepted payments, as they were sent.
    EveryPaymentKept,
    /// The feed gives exactly the accepted payments, and none at or below a watermark that it has given.
    EveryPaymentFed,
}

#[derive(Debug, Default, Serialize)]
pub struct Judgement {
    pub exchanges: u64,
    pub accepted: u64,
    /// Payments that still had no final answer when the closing checks began.
    pub in_doubt: u64,
    /// The number of answers that would have been violations if they had denied an earlier ack.
    pub acks_probed: u64,
    pub longest_claim_s: f64,
    pub violations: u64,
    pub broken: BTreeMap<Promise, u64>,
    pub examples: Vec<String>,
}

impl Judgement {
    fn violation(&mut self, promise: Promise, description: impl fmt::Display) {
        self.violations += 1;
        let count = self.broken.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES {
            self.examples.push(format!("{promise:?}: {description}"));
        }
    }
}

impl fmt::Display for Judgement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { exchanges, accepted, in_doubt, acks_probed, longest_claim_s, violations, .. } = self;
        writeln!(f, "{exchanges} exchanges, {accepted} payments accepted, {in_doubt} left in doubt")?;
        writeln!(f, "{acks_probed} requests about acked payments; longest claim {longest_claim_s:.1} s")?;
        writeln!(f, "{violations} violations")?;
        self.broken.iter().try_for_each(|(promise, count)| writeln!(f, "  {count} of {promise:?}"))?;
        self.examples.iter().try_for_each(|example| writeln!(f, "  {example}"))
    }
}

pub fn judge(records: &[PathBuf]) -> Result<Judgement> {
    let (mut facts, mut judgement) = (Facts::new(records.len()), Judgement::default());
    for (part, path) in records.iter().enumerate() {
        record::read(path, |entry| facts.learn(part, entry))?;
    }
    for (part, path) in records.iter().enumerate() {
        record::read(path, |entry| facts.learn_spends(part, entry, &mut judgement))?;
    }
    facts.infer_ancestors();
    let mut archive = PaymentList::new(Promise::EveryPaymentKept, "archived");
    let mut feed = PaymentList::new(Promise::EveryPaymentFed, "fed");
    for (part, path) in records.iter().enumerate() {
        let mut claims = Claims::new(&facts, part);
        record::read(path, |entry| match entry {
            RecordEntry::Exchange(exchange) => {
                responses::judge(&facts, part, exchange, &mut judgement);
                claims.watch(exchange);
            }
            RecordEntry::Claim { from, until, needs } => {
                claims.judge_watched(*from..*until, *needs, &mut judgement)
            }
            RecordEntry::Failure(promise, description) => judgement.violation(*promise, description),
            RecordEntry::Archived(id) => archive.add(&facts, id, &mut judgement),
            RecordEntry::ArchiveRead => archive.is_complete = true,
            RecordEntry::Fed(id) => feed.add(&facts, id, &mut judgement),
            RecordEntry::FeedRead => feed.is_complete = true,
            _ => {}
        })?;
        claims.judge_refusals(&mut judgement);
        if !facts.parts[part].ended {
            judgement.violation(Promise::Recovers, format_args!("{} stops before its end", path.display()));
        }
    }
    archive.judge(&facts, &mut judgement);
    feed.judge(&facts, &mut judgement);
    facts.judge_doubts(&mut judgement);
    Ok(judgement)
}
