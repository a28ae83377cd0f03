//! Counts of answers, and of the time spent on the way to them. Each is updated once for a whole batch.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tollgate_api::Tag;
use tollgate_directory::{BUCKETS_US, Buckets, Traffic};
use tollgate_payment::{Answer, CoinStatus, RejectReason, RetryReason, Status, Verdict};

#[derive(Default)]
pub struct Meters {
    pub answers: Mutex<BTreeMap<(Subject, Outcome), u64>>,
    /// From a question's arrival to its turn.
    pub queue: Mutex<Histogram>,
    /// From then until a lane has it.
    pub signatures: Mutex<Histogram>,
    /// From then until it is answered.
    pub ledger: Mutex<Histogram>,
    /// All three together, for accepted payments only.
    pub accepted: Mutex<Histogram>,
}

impl Meters {
    pub fn count(&self, answers: &[(Tag, Answer)]) {
        let mut counts = self.answers.lock();
        answers.iter().for_each(|(_, answer)| *counts.entry(classify(answer)).or_default() += 1);
    }

    /// Since the node started.
    pub fn traffic(&self) -> Traffic {
        let mut traffic = Traffic { accepted: self.accepted.lock().counts, ..Traffic::default() };
        for (kind, count) in self.answers.lock().iter() {
            match kind {
                (Subject::Status | Subject::Coin, _) => traffic.look_ups += count,
                (Subject::Submit, Outcome::Rejected(_)) => traffic.rejected += count,
                (Subject::Submit, Outcome::Retry(_)) => traffic.deferred += count,
                (Subject::Submit, _) => {}
            }
        }
        traffic
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject {
    Submit,
    Status,
    Coin,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Accepted,
    NotFound,
    Unspent,
    Spent,
    Rejected(RejectReason),
    Retry(RetryReason),
}

impl Subject {
    pub fn label(self) -> &'static str {
        ["submit", "status", "coin"][self as usize]
    }
}

impl Outcome {
    /// The kind of answer, and its reason if it has one.
    pub fn labels(self) -> (&'static str, Option<&'static str>) {
        match self {
            Self::Accepted => ("accepted", None),
            Self::NotFound => ("not_found", None),
            Self::Unspent => ("unspent", None),
            Self::Spent => ("spent", None),
            Self::Rejected(reason) => ("rejected", Some(reason.code())),
            Self::Retry(reason) => ("retry", Some(reason.code())),
        }
    }
}

fn classify(answer: &Answer) -> (Subject, Outcome) {
    match *answer {
        Answer::Submit(Verdict::Accepted) => (Subject::Submit, Outcome::Accepted),
        Answer::Submit(Verdict::Rejected(rejection)) => {
            (Subject::Submit, Outcome::Rejected(rejection.reason))
        }
        Answer::Submit(Verdict::Retry(retry)) => (Subject::Submit, Outcome::Retry(retry.reason)),
        Answer::Status(Status::Accepted) => (Subject::Status, Outcome::Accepted),
        Answer::Status(Status::NotFound) => (Subject::Status, Outcome::NotFound),
        Answer::Status(Status::Unavailable(retry)) => (Subject::Status, Outcome::Retry(retry.reason)),
        Answer::Coin(CoinStatus::Unspent(_)) => (Subject::Coin, Outcome::Unspent),
        Answer::Coin(CoinStatus::Spent) => (Subject::Coin, Outcome::Spent),
        Answer::Coin(CoinStatus::NotFound) => (Subject::Coin, Outcome::NotFound),
        Answer::Coin(CoinStatus::Unavailable(retry)) => (Subject::Coin, Outcome::Retry(retry.reason)),
    }
}

#[derive(Debug, Clone, Default)]
pub struct Histogram {
    counts: Buckets,
    sum_us: u64,
}

impl Histogram {
    pub fn record(&mut self, time: Duration, questions: usize) {
        let us = time.as_micros() as u64;
        self.counts[BUCKETS_US.partition_point(|&bound| bound < us)] += questions as u64;
        self.sum_us += us * questions as u64;
    }

    pub fn sum_s(&self) -> f64 {
        self.sum_us as f64 / 1e6
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        BUCKETS_US.iter().map(|&us| us as f64 / 1e6).chain([f64::INFINITY]).zip(self.counts).collect()
    }
}
