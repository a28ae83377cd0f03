//! The messages that wait for a link between two nodes which cannot carry them all.
//!
//! In one queue, heartbeats and the writes that end claims would wait behind payments, and behind the copies that their
//! senders add every second. So each kind of traffic has a queue of its own, and the queues share the link by bytes.
//! A kind that needs little then hardly waits, and new work gets a smaller share than what finishes work.
//! What its sender will repeat anyway is dropped once it is stale.
//!
//! Shards that catch up at equal shares would all be back only at the end. Until one is, no node has a lease to serve tokens, even
//! for a status. So the one that has waited longest gets half of all their shares.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// About half of the time after which a request is sent again.
const STALE_AFTER: Duration = Duration::from_millis(500);
/// A link is narrow if a message has waited this long for it, and counts as that for the next time.
const NARROW_AFTER: Duration = Duration::from_millis(100);
const NARROW_FOR: Duration = Duration::from_secs(5);
/// Each other kind of traffic gets this many times the share of one that begins work.
const FINISHING_SHARE: usize = 8;
/// A shard with this much waiting counts as catching up.
const BACKLOG_BYTES: usize = 128 << 10;
/// With this much in all, a message is taken only if its own queue stays short.
const FULL_BYTES: usize = 16 << 20;
const SHORT_QUEUE_BYTES: usize = 16 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkTraffic {
    /// Requests that start a payment.
    NewWork,
    /// Requests that finish a payment which holds claims.
    Commits,
    /// Questions about who leads, and their answers.
    Probes,
    /// Queries for a status or a coin. They may be late, but should not be lost.
    LookUps,
    /// What another node has asked this one to pass on. A relay cannot tell what that is, and the sender has another path.
    Relayed(u8),
    /// Anything else that may be relayed: replies, and the writes that end claims. It has the message's lane key.
    Relayable(u8),
    /// Replication, and whatever else goes directly. By the lane key, a shard that is catching up delays few others.
    Direct(u8),
    /// New entries for a replica that is catching up, by the lane key. Commits wait for them, so they must pass the old ones.
    Annex(u8),
}

impl LinkTraffic {
    /// For a message of which no more is known.
    pub fn other(may_relay: bool, lane_key: u8) -> Self {
        if may_relay { Self::Relayable(lane_key) } else { Self::Direct(lane_key) }
    }

    /// Whether it is a kind of request. Those are told apart only on a congested link or in a burst, and so always queue.
    pub fn is_request(self) -> bool {
        matches!(self, Self::NewWork | Self::Commits | Self::LookUps)
    }

    /// What a byte of it costs in virtual time.
    fn cost(self) -> usize {
        if matches!(self, Self::NewWork | Self::Probes) { FINISHING_SHARE } else { 1 }
    }

    fn goes_stale(self) -> bool {
        matches!(self, Self::NewWork | Self::Commits | Self::Probes | Self::Relayed(_))
    }
}

/// Self-clocked fair queuing. Messages of one kind stay in order.
pub struct LinkQueue<T> {
    /// None is empty.
    queues: BTreeMap<LinkTraffic, Queue<T>>,
    /// The virtual time, in bytes, at which the last message that left was finished.
    clock: usize,
    bytes: usize,
    narrow_until: Option<Duration>,
}

struct Queue<T> {
    /// Each has the time at which it came, and its size.
    messages: VecDeque<(Duration, usize, T)>,
    /// The virtual time at which the first one starts.
    start: usize,
    bytes: usize,
}

impl<T> Queue<T> {
    fn is_backlog(&self, traffic: LinkTraffic) -> bool {
        matches!(traffic, LinkTraffic::Direct(_)) && self.bytes >= BACKLOG_BYTES
    }
}

impl<T> Default for LinkQueue<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), clock: 0, bytes: 0, narrow_until: None }
    }
}

impl<T> LinkQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether a new message should come here even if the link has room. On a narrow link, one burst that went straight out
    /// would hold up all others for seconds.
    pub fn is_needed(&self) -> bool {
        !self.is_empty() || self.narrow_until.is_some()
    }

    /// How many messages wait.
    pub fn len(&self) -> usize {
        self.queues.values().map(|queue| queue.messages.len()).sum()
    }

    /// Returns whether there was room.
    pub fn push(&mut self, now: Duration, traffic: LinkTraffic, bytes: usize, message: T) -> bool {
        let own = self.queues.get(&traffic).map_or(0, |queue| queue.bytes);
        if self.bytes >= FULL_BYTES && own + bytes > SHORT_QUEUE_BYTES {
            return false;
        }
        let new = || Queue { messages: VecDeque::new(), start: self.clock, bytes: 0 };
        let queue = self.queues.entry(traffic).or_insert_with(new);
        queue.messages.push_back((now, bytes, message));
        queue.bytes += bytes;
        self.bytes += bytes;
        true
    }

    /// Call it before taking messages out. It notes how long they have waited, and returns how many it dropped.
    pub fn drop_stale(&mut self, now: Duration) -> usize {
        if self.queues.values().any(|queue| queue.messages[0].0 + NARROW_AFTER < now) {
            self.narrow_until = Some(now + NARROW_FOR);
        }
        self.narrow_until.take_if(|until| *until <= now);
        let mut dropped = 0;
        self.queues.retain(|traffic, queue| {
            let is_stale =
                |(came, ..): &mut (Duration, _, _)| traffic.goes_stale() && *came + STALE_AFTER < now;
            while let Some((_, bytes, _)) = queue.messages.pop_front_if(is_stale) {
                queue.bytes -= bytes;
                self.bytes -= bytes;
                dropped += 1;
            }
            !queue.messages.is_empty()
        });
        dropped
    }

    pub fn pop(&mut self) -> Option<T> {
        let backlogs = || self.queues.iter().filter(|(traffic, it)| it.is_backlog(**traffic));
        let oldest = backlogs().min_by_key(|(_, it)| it.messages[0].0).map(|(&traffic, _)| traffic);
        let backlogs = backlogs().count();
        let first_ends = |traffic: LinkTraffic, queue: &Queue<T>| {
            let cost = queue.messages[0].1 * traffic.cost();
            queue.start
                + match queue.is_backlog(traffic) {
                    true if oldest == Some(traffic) => 2 * cost / (backlogs + 1),
                    true => 2 * cost,
                    false => cost,
                }
        };
        let (&traffic, queue) =
            self.queues.iter_mut().min_by_key(|(traffic, it)| first_ends(**traffic, it))?;
        queue.start = first_ends(traffic, queue);
        let (_, bytes, message) = queue.messages.pop_front().expect("no queue is empty");
        queue.bytes -= bytes;
        self.bytes -= bytes;
        self.clock = self.clock.max(queue.start);
        if queue.messages.is_empty() {
            self.queues.remove(&traffic);
        }
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_message_passes_a_full_link_and_only_what_will_be_repeated_goes_stale() {
        let (mut queue, now) = (LinkQueue::default(), Duration::ZERO);
        assert!(queue.push(now, LinkTraffic::NewWork, 300, "payment"));
        assert!(queue.push(now, LinkTraffic::LookUps, 300, "status"));
        let pieces = (0..100).filter(|_| queue.push(now, LinkTraffic::Direct(1), 1 << 20, "piece")).count();
        assert!(queue.push(now, LinkTraffic::Direct(2), 100, "heartbeat"));
        assert_eq!((pieces, queue.drop_stale(2 * STALE_AFTER)), (16, 1));
        assert_eq!([queue.pop(), queue.pop(), queue.pop()], ["heartbeat", "status", "piece"].map(Some));
    }

    #[test]
    fn new_work_gets_a_small_share_but_is_never_shut_out() {
        let mut queue = LinkQueue::default();
        for traffic in [LinkTraffic::NewWork, LinkTraffic::Direct(1)].repeat(100) {
            assert!(queue.push(Duration::ZERO, traffic, 100, traffic));
        }
        assert_eq!((0..90).filter(|_| queue.pop() == Some(LinkTraffic::NewWork)).count(), 10);
    }

    #[test]
    fn of_twelve_shards_that_catch_up_one_is_soon_done_and_none_is_shut_out() {
        let mut queue = LinkQueue::default();
        for left in (0..50).rev() {
            (0..12).for_each(|key| {
                assert!(queue.push(Duration::ZERO, LinkTraffic::Direct(key), 26_000, (key, left)))
            });
        }
        let order = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
        let first_done = order.iter().position(|&(_, left)| left == 0).unwrap();
        assert!(first_done < order.len() / 4, "it took {first_done} messages");
        assert!((0..12).all(|key| order[..first_done].contains(&(key, 49))));
    }

    #[test]
    fn only_a_long_wait_keeps_the_empty_queue_in_use_and_only_for_a_while() {
        for (wait, is_narrow) in [(NARROW_AFTER / 2, false), (2 * NARROW_AFTER, true)] {
            let mut queue = LinkQueue::default();
            assert!(queue.push(Duration::ZERO, LinkTraffic::Direct(1), 100, ()));
            queue.drop_stale(wait);
            assert_eq!((queue.pop(), queue.is_needed()), (Some(()), is_narrow));
            queue.drop_stale(wait + NARROW_FOR);
            assert!(!queue.is_needed());
        }
    }
}
