//! Decides when to flush outboxes, so that the node stays within its packet budget.
//!
//! Each flush is paid for out of the budget. While there is credit, an urgent message goes at once. In debt,
//! outboxes fill until the debt is paid, and then all go in one round, so that the flusher wakes once for
//! many links.
//!
//! A payment meets many such waits, so debt beyond [`MAX_WAIT`] is forgiven: a node with too many busy links
//! overspends until it switches to grid routing. A round with very many links still earns a longer wait,
//! since a machine that spends its CPU on packets is slow at everything.

use std::{collections::BTreeMap, time::Duration};

use tollgate_topology::{NodeId, Now};

/// The longest wait for credit. The runtime's timers may add up to a millisecond.
const MAX_WAIT: Duration = Duration::from_millis(4);
const WAIT_PER_LINK: Duration = Duration::from_micros(330);
const MAX_WAIT_OF_MANY: Duration = Duration::from_millis(10);
/// The longest time between two rounds of a dozen links or fewer.
pub const SLOWEST_ROUND: Duration = Duration::from_millis(5);
/// How much unspent budget is kept, so that the bursts of a quiet node never wait.
const MAX_CREDIT: Duration = Duration::from_millis(10);
const LAZY_WAIT: Duration = Duration::from_millis(20);
/// A lazy outbox goes this much early if the flusher is awake anyway.
const LAZY_SLACK: Duration = Duration::from_millis(5);

/// Why an outbox should be flushed; the weakest reason first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Lazy,
    Request,
    Replication,
}

pub struct Pacer {
    packet_cost: Duration,
    /// When each share of the budget is out of debt. Lazy flushes are charged to requests.
    replication_paid: Now,
    requests_paid: Now,
    /// Each outbox's strongest reason, and when it was first listed.
    waiting: BTreeMap<NodeId, (Class, Now)>,
    /// When the flusher will look again by itself.
    alarm: Option<Now>,
}

impl Pacer {
    pub fn new(share_per_s: u32) -> Self {
        Self {
            packet_cost: Duration::from_secs(1) / share_per_s,
            replication_paid: Now::ZERO,
            requests_paid: Now::ZERO,
            waiting: BTreeMap::new(),
            alarm: None,
        }
    }

    /// Lists an outbox. Returns whether the flusher must be woken.
    pub fn add(&mut self, now: Now, node: NodeId, class: Class) -> bool {
        let (strongest, _) = self.waiting.entry(node).or_insert((class, now));
        *strongest = class.max(*strongest);
        let due = self.due(class, now);
        let wake = self.alarm.is_none_or(|alarm| due < alarm);
        if wake {
            self.alarm = Some(Now::ZERO);
        }
        wake
    }

    /// Takes the outboxes to flush now, the most pressing first, and pays for them.
    pub fn take_round(&mut self, now: Now, round: &mut Vec<(Class, NodeId)>) {
        let slack = |class| if class == Class::Lazy { LAZY_SLACK } else { Duration::ZERO };
        let due =
            self.waiting.iter().filter(|(_, (class, since))| self.due(*class, *since) <= now + slack(*class));
        round.extend(due.map(|(&node, &(class, _))| (class, node)));
        round.sort_unstable_by(|a, b| b.cmp(a));
        let max_wait = (WAIT_PER_LINK * round.len() as u32).clamp(MAX_WAIT, MAX_WAIT_OF_MANY);
        for (class, node) in round {
            self.waiting.remove(node);
            let paid = match class {
                Class::Replication => &mut self.replication_paid,
                Class::Request | Class::Lazy => &mut self.requests_paid,
            };
            *paid = ((*paid).max(now.saturating_sub(MAX_CREDIT)) + self.packet_cost)
                .min(now + max_wait)
                .max(*paid);
        }
    }

    /// When to take the next round, unless [`Pacer::add`] says sooner.
    pub fn set_alarm(&mut self, now: Now) -> Option<Now> {
        // A share that is in debt will soon have outboxes waiting. Setting the timer now saves their senders
        // from waking the flusher.
        let debts = [self.replication_paid, self.requests_paid].into_iter().filter(|&paid| paid > now);
        self.alarm = self.waiting.values().map(|&(class, since)| self.due(class, since)).chain(debts).min();
        self.alarm
    }

    fn due(&self, class: Class, since: Now) -> Now {
        match class {
            Class::Lazy => since + LAZY_WAIT,
            Class::Request => self.requests_paid,
            Class::Replication => self.replication_paid,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Now = Duration::from_secs(1);
    const STEP: Duration = Duration::from_micros(100);

    fn round(pacer: &mut Pacer, now: Now) -> Vec<(Class, NodeId)> {
        let mut round = Vec::new();
        pacer.take_round(now, &mut round);
        pacer.set_alarm(now);
        round
    }

    /// Keeps two replication links and `others` busy for a second. Returns the packets of each class
    /// and their longest waits: requests first.
    fn saturate(others: u32) -> [(u32, Duration); 2] {
        let mut pacer = Pacer::new(3_000);
        let mut classes = [(0, Duration::ZERO); 2];
        let mut flushed = vec![START; 2 + others as usize];
        for now in (0..10_000).map(|step| START + STEP * step) {
            for node in 0..2 + others {
                pacer.add(now, NodeId(node), if node < 2 { Class::Replication } else { Class::Request });
            }
            for (class, node) in round(&mut pacer, now) {
                let (packets, wait) = &mut classes[usize::from(class == Class::Replication)];
                *packets += 1;
                *wait = (now - std::mem::replace(&mut flushed[node.0 as usize], now)).max(*wait);
            }
        }
        classes
    }

    #[test]
    fn a_quiet_node_flushes_a_burst_at_once() {
        let mut pacer = Pacer::new(3_000);
        for node in (1..20).map(NodeId) {
            assert!(pacer.add(START, node, Class::Request));
            assert_eq!(round(&mut pacer, START), [(Class::Request, node)]);
        }
    }

    #[test]
    fn a_busy_node_keeps_to_its_budget() {
        for (packets, _) in saturate(8) {
            assert!((2_900..3_100).contains(&packets), "{packets}");
        }
    }

    #[test]
    fn many_requests_neither_wait_long_nor_delay_replication() {
        let [(_, request_wait), replication] = saturate(200);
        assert_eq!(request_wait, MAX_WAIT_OF_MANY);
        assert_eq!(replication, saturate(0)[1]);
    }

    #[test]
    fn a_lazy_message_rides_along_or_goes_late() {
        let mut pacer = Pacer::new(3_000);
        pacer.add(START, NodeId(1), Class::Lazy);
        pacer.add(START, NodeId(2), Class::Lazy);
        assert_eq!(round(&mut pacer, START), []);

        assert!(!pacer.add(START + STEP, NodeId(1), Class::Lazy), "the alarm is early enough");
        assert!(pacer.add(START + STEP, NodeId(1), Class::Request));
        assert_eq!(round(&mut pacer, START + STEP), [(Class::Request, NodeId(1))]);

        assert_eq!(pacer.set_alarm(START + STEP), Some(START + LAZY_WAIT));
        assert_eq!(round(&mut pacer, START + LAZY_WAIT), [(Class::Lazy, NodeId(2))]);
    }
}
