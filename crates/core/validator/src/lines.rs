//! Payments wait here for room at congested shards, before they hold any claim.
//!
//! A payment passes the shards that it needs in ID order, and takes its room at each. At one that has none, it joins that shard's
//! [`Line`]. So it waits only behind payments that need the same shard.

use std::collections::BTreeMap;

use tollgate_flow::{Cause, ClosedTo, Closure, Closures, Line};
use tollgate_payment::{Payment, RetryReason};
use tollgate_topology::timeouts::LONGEST_WAIT_IN_LINE;
use tollgate_topology::{ClientId, Now};

use crate::attempt::retry_later;
use crate::shard_client::ShardClient;

/// A payment that no attempt has begun on.
pub(crate) struct Arrival {
    pub at: Now,
    pub tag: u64,
    pub client: ClientId,
    pub payment: Payment,
}

/// A payment that has to wait no longer. It may begin, or else is refused for this reason.
pub(crate) type Departure = (Arrival, Result<(), RetryReason>);

#[derive(Default)]
pub(crate) struct Lines {
    /// By the shard's first prefix. None is empty. Each payment has the number of its arrival.
    by_shard: BTreeMap<u32, Line<(u64, Arrival)>>,
    arrivals: u64,
    waiting: usize,
}

impl Lines {
    /// How many payments wait.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// Gives the payment back unless it must wait.
    #[inline]
    pub fn enter<T: Copy>(&mut self, arrival: Arrival, shards: &mut ShardClient<T>) -> Option<Departure> {
        if !shards.limits_any() {
            return Some((arrival, Ok(())));
        }
        self.arrivals += 1;
        self.pass_shards(0, (self.arrivals, arrival), shards)
    }

    /// Takes the payment past the shards from this prefix on, as far as they have room.
    fn pass_shards<T: Copy>(
        &mut self,
        from: u32,
        (number, arrival): (u64, Arrival),
        shards: &mut ShardClient<T>,
    ) -> Option<Departure> {
        let prefixes = shards.map().prefixes_of(&arrival.payment);
        match shards.take_room(prefixes, from) {
            Ok(()) => Some((arrival, Ok(()))),
            Err((shard, RetryReason::Overloaded)) => {
                let (client, place) = (arrival.client, (arrival.payment.expiry(), number));
                self.by_shard.entry(shard).or_default().push(client, place, (number, arrival));
                self.waiting += 1;
                None
            }
            Err((_, reason)) => Some((arrival, Err(reason))),
        }
    }

    /// Moves each line up by the room that its shard has now.
    pub fn advance<T: Copy>(&mut self, shards: &mut ShardClient<T>) -> Vec<Departure> {
        let (mut departures, mut advanced) = (Vec::new(), BTreeMap::new());
        while let Some((first, mut line)) = self.by_shard.pop_first() {
            let range = shards.map().range(first);
            while !shards.is_full(first) {
                let calls = |(_, it): &(u64, Arrival)| {
                    shards.map().prefixes_of(&it.payment).filter(|&it| range.contains_prefix(it)).count()
                };
                let Some(next) = line.pop(calls) else { break };
                self.waiting -= 1;
                departures.extend(self.pass_shards(first, next, shards));
            }
            advanced.extend((!line.is_empty()).then_some((first, line)));
        }
        self.by_shard = advanced;
        departures
    }

    /// Whether payments wait for most shards, because those have busy leaders. One slow shard or team never makes that so.
    pub fn are_general<T: Copy>(&self, shards: &ShardClient<T>) -> bool {
        let half = (shards.map().routes().len() as f32 * if shards.usual_write.pressed_share > tollgate_flow::switch!("TG_MOST", 0.75) { tollgate_flow::switch!("TG_GEN", 0.5) } else { 0.5 }) as usize;
        let is_pressed = |first: &&u32| cause_at(**first, shards) == Cause::Pressure;
        self.by_shard.len() > half && self.by_shard.keys().filter(is_pressed).count() > half
    }

    /// Takes out the payments that have waited too long, and returns their tags.
    pub fn shed<T: Copy>(&mut self, now: Now, shards: &ShardClient<T>) -> Vec<(u64, Cause)> {
        let mut tags = Vec::new();
        self.by_shard.retain(|&first, line| {
            let cause = cause_at(first, shards);
            line.retain(|(_, arrival)| {
                let may_wait = now < arrival.at + LONGEST_WAIT_IN_LINE;
                tags.extend((!may_wait).then_some((arrival.tag, cause)));
                may_wait
            });
            !line.is_empty()
        });
        self.waiting -= tags.len();
        tags
    }

    /// The payments that would be refused, or would probably wait in vain.
    pub fn closures<T: Copy>(&self, shards: &ShardClient<T>) -> Closures {
        let closures = shards.without_room().filter_map(|(range, limit)| {
            let (to, reason) = match limit {
                Some(limit) => {
                    let cutoffs = BTreeMap::from_iter(self.by_shard.get(&range.first)?.cutoffs(limit.line));
                    (
                        ClosedTo::Latecomers(Some(cutoffs).filter(|it| !it.is_empty())?),
                        RetryReason::Overloaded,
                    )
                }
                None => (ClosedTo::All, RetryReason::NoMajority),
            };
            Some(Closure { range, to, answer: retry_later(reason), cause: cause_at(range.first, shards) })
        });
        closures.collect()
    }
}

fn cause_at<T: Copy>(prefix: u32, shards: &ShardClient<T>) -> Cause {
    shards.limit(prefix).map_or(Cause::SlowShard, |limit| limit.cause)
}
