//! The node's one pacing rule: packets go in rounds, and each round is paid for before the next begins.

use std::{collections::BTreeMap, time::Duration};

use tollgate_topology::{NodeId, Now};

/// Debt beyond this is forgiven, so a node with too many busy links overspends until it turns to grid routing.
const LONGEST_ROUND: Duration = Duration::from_millis(10);
/// How much unspent budget is kept, so that the bursts of a quiet node never wait.
const MAX_CREDIT: Duration = Duration::from_millis(10);
const LAZY_WAIT: Duration = Duration::from_millis(20);
/// A lazy outbox goes this much early with a round that is taken anyway.
const LAZY_SLACK: Duration = Duration::from_millis(5);
/// How long a round that is due waits for the threads that have joined it.
const GRACE: Duration = Duration::from_millis(4);

/// Why an outbox should be flushed; the weakest reason first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Lazy,
    Request,
    Replication,
}

pub struct Pacer {
    packet_cost: Duration,
    /// When the packets so far are paid for.
    paid: Now,
    /// Each outbox's strongest reason, and when it was first listed.
    waiting: BTreeMap<NodeId, (Class, Now)>,
    /// How many threads are preparing messages for the next round.
    joined: usize,
    /// When the flusher will look again by itself.
    alarm: Option<Now>,
}

impl Pacer {
    pub fn new(packets_per_s: u32) -> Self {
        Self {
            packet_cost: Duration::from_secs(1) / packets_per_s.max(1),
            paid: Now::ZERO,
            waiting: BTreeMap::new(),
            joined: 0,
            alarm: None,
        }
    }

    pub fn add(&mut self, now: Now, node: NodeId, class: Class) {
        let (strongest, since) = self.waiting.entry(node).or_insert((class, now));
        if *strongest == Class::Lazy && class > Class::Lazy {
            *since = now;
        }
        *strongest = class.max(*strongest);
    }

    pub fn join(&mut self) {
        self.joined += 1;
    }

    /// Returns whether no other thread is still preparing the round.
    pub fn leave(&mut self) -> bool {
        self.joined -= 1;
        self.joined == 0
    }

    pub fn paid(&self) -> Now {
        self.paid
    }

    /// When the next round must be taken, if any outbox waits.
    fn due(&self) -> Option<Now> {
        let ready = |&(class, since)| if class == Class::Lazy { since + LAZY_WAIT } else { since };
        let first = self.waiting.values().map(ready).min()?;
        Some(first.max(self.paid) + if self.joined > 0 { GRACE } else { Duration::ZERO })
    }

    /// If a round is due, takes its outboxes, the most pressing first, and pays for them.
    pub fn take_round(&mut self, now: Now, round: &mut Vec<(Class, NodeId)>) {
        if self.due().is_some_and(|due| due <= now) {
            self.take(now, round, |class, since| class > Class::Lazy || since + LAZY_WAIT <= now + LAZY_SLACK);
        }
    }

    /// Takes the outboxes of replication ahead of their round.
    pub fn take_replication(&mut self, now: Now, round: &mut Vec<(Class, NodeId)>) {
        self.take(now, round, |class, _| class == Class::Replication);
    }

    fn take(&mut self, now: Now, round: &mut Vec<(Class, NodeId)>, goes: impl Fn(Class, Now) -> bool) {
        let taken = self.waiting.extract_if(.., |_, &mut (class, since)| goes(class, since));
        round.extend(taken.map(|(node, (class, _))| (class, node)));
        round.sort_unstable_by(|a, b| b.cmp(a));
        let cost = self.packet_cost * round.len() as u32;
        self.paid = (self.paid.max(now.saturating_sub(MAX_CREDIT)) + cost).min(now + LONGEST_ROUND);
    }

    /// When the flusher should look again, unless [`Pacer::must_wake`] says sooner.
    pub fn set_alarm(&mut self) -> Option<Now> {
        self.alarm = self.due();
        self.alarm
    }

    /// Whether the next round is due before the flusher's alarm.
    pub fn must_wake(&mut self) -> bool {
        let wake = self.due().is_some_and(|due| self.alarm.is_none_or(|alarm| due < alarm));
        if wake {
            self.alarm = Some(Now::ZERO);
        }
        wake
    }
}
