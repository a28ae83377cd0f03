//! Counters of responses, and histograms of the time spent in each stage. Each is locked once for a whole
//! batch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tollgate_api::Tag;
use tollgate_directory::{BUCKETS_US, Buckets, Traffic};
use tollgate_flow::Refusals;
use tollgate_payment::{ClientResponse, CoinStatus, PaymentStatus, RejectReason, RetryReason, Verdict};

#[derive(Default)]
pub struct Meters {
    pub responses: Mutex<BTreeMap<(RequestLabel, OutcomeLabel), u64>>,
    /// Why requests were told `overloaded` before they reached a lane.
    pub refusals: Mutex<Refusals>,
    /// From a request's arrival until it leaves the admission queue.
    pub queue: Mutex<Histogram>,
    /// The same of late.
    pub recent_queue: Mutex<RecentWait>,
    /// From then until a lane has it.
    pub signatures: Mutex<Histogram>,
    /// From then until it is answered.
    pub ledger: Mutex<Histogram>,
    /// All three together, for accepted payments only.
    pub accepted: Mutex<Histogram>,
    /// The latest measure of the node's slowness.
    pub slowness_us: AtomicU32,
    /// The same without its memory of earlier seconds, or a bad link.
    pub present_slowness_us: AtomicU32,
    /// How long input must expect to wait for the busiest lane.
    pub lane_wait_us: AtomicU32,
    /// The share of the processor time that the machine has lately wanted and its host has withheld, in percent.
    pub stolen_percent: AtomicU32,
    /// How long a request waits at the team's leader if that is another node and starved, and otherwise zero.
    pub starved_hub_us: AtomicU32,
    /// Whether the node waits far longer for a processor than most of its peers, and so wants no clients.
    pub is_starved: AtomicBool,
    /// Whether it has so much CPU to spare that nothing waits for a larger batch.
    pub is_in_haste: AtomicBool,
    /// To how many streams it last wrote responses at once.
    pub streams_answered: AtomicU32,
    /// Since when it has led a team, whose other members can take its clients.
    pub leads_team_since: Mutex<Option<Instant>>,
    /// Whether it is far behind its team's leader, and needs its processors for that.
    pub is_catching_up: AtomicBool,
}

impl Meters {
    pub fn count(&self, responses: &[(Tag, ClientResponse)]) {
        let mut counts = self.responses.lock();
        responses.iter().for_each(|(_, answer)| *counts.entry(classify(answer)).or_default() += 1);
    }

    /// The totals since the node started.
    pub fn traffic(&self) -> Traffic {
        let mut traffic = Traffic { accepted: self.accepted.lock().counts, ..Traffic::default() };
        for (kind, count) in self.responses.lock().iter() {
            match kind {
                (RequestLabel::Status | RequestLabel::Coin, _) => traffic.look_ups += count,
                (RequestLabel::Submit, OutcomeLabel::Rejected(_)) => traffic.rejected += count,
                (RequestLabel::Submit, OutcomeLabel::Retry(_)) => traffic.deferred += count,
                (RequestLabel::Submit, _) => {}
            }
        }
        traffic
    }
}

/// A mean over about the last tenth of a second. It falls when no requests come, so that clients which it drove away come back.
#[derive(Default)]
pub struct RecentWait(Option<(Instant, Duration)>);

impl RecentWait {
    const MEMORY: Duration = Duration::from_millis(100);

    pub fn note(&mut self, now: Instant, wait: Duration) {
        self.0 = Some((now, self.at(now) + wait.mul_f64(1.0 - self.kept(now))));
    }

    pub fn at(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(_, wait)| wait.mul_f64(self.kept(now)))
    }

    fn kept(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(then, _)| (-(now - then).div_duration_f64(Self::MEMORY)).exp())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestLabel {
    Submit,
    Status,
    Coin,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum OutcomeLabel {
    Accepted,
    NotFound,
    Expired,
    MaybeLost,
    Unspent,
    Spent,
    Rejected(RejectReason),
    Retry(RetryReason),
}

impl RequestLabel {
    pub fn label(self) -> &'static str {
        ["submit", "status", "coin"][self as usize]
    }
}

impl OutcomeLabel {
    /// The kind of answer, and its reason if it has one.
    pub fn labels(self) -> (&'static str, Option<&'static str>) {
        match self {
            Self::Accepted => ("accepted", None),
            Self::NotFound => ("not_found", None),
            Self::Expired => ("expired", None),
            Self::MaybeLost => ("maybe_lost", None),
            Self::Unspent => ("unspent", None),
            Self::Spent => ("spent", None),
            Self::Rejected(reason) => ("rejected", Some(reason.code())),
            Self::Retry(reason) => ("retry", Some(reason.code())),
        }
    }
}

fn classify(answer: &ClientResponse) -> (RequestLabel, OutcomeLabel) {
    match *answer {
        ClientResponse::Submit(Verdict::Accepted) => (RequestLabel::Submit, OutcomeLabel::Accepted),
        ClientResponse::Submit(Verdict::Rejected(rejection)) => {
            (RequestLabel::Submit, OutcomeLabel::Rejected(rejection.reason))
        }
        ClientResponse::Submit(Verdict::Retry(retry)) => {
            (RequestLabel::Submit, OutcomeLabel::Retry(retry.reason))
        }
        ClientResponse::Status(PaymentStatus::Accepted) => (RequestLabel::Status, OutcomeLabel::Accepted),
        ClientResponse::Status(PaymentStatus::NotFound) => (RequestLabel::Status, OutcomeLabel::NotFound),
        ClientResponse::Status(PaymentStatus::Expired) => (RequestLabel::Status, OutcomeLabel::Expired),
        ClientResponse::Status(PaymentStatus::MaybeLost { .. }) => {
            (RequestLabel::Status, OutcomeLabel::MaybeLost)
        }
        ClientResponse::Status(PaymentStatus::Unavailable(retry)) => {
            (RequestLabel::Status, OutcomeLabel::Retry(retry.reason))
        }
        ClientResponse::Coin(CoinStatus::Unspent(_)) => (RequestLabel::Coin, OutcomeLabel::Unspent),
        ClientResponse::Coin(CoinStatus::SpentOrMissing) => (RequestLabel::Coin, OutcomeLabel::Spent),
        ClientResponse::Coin(CoinStatus::NotFound) => (RequestLabel::Coin, OutcomeLabel::NotFound),
        ClientResponse::Coin(CoinStatus::MaybeLost { .. }) => (RequestLabel::Coin, OutcomeLabel::MaybeLost),
        ClientResponse::Coin(CoinStatus::Unavailable(retry)) => {
            (RequestLabel::Coin, OutcomeLabel::Retry(retry.reason))
        }
    }
}

#[derive(Debug, Clone, Default)]
pub struct Histogram {
    counts: Buckets,
    sum_us: u64,
}

impl Histogram {
    pub fn record(&mut self, time: Duration, requests: usize) {
        let us = time.as_micros() as u64;
        self.counts[BUCKETS_US.partition_point(|&bound| bound < us)] += requests as u64;
        self.sum_us += us * requests as u64;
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
