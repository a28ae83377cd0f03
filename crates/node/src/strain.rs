//! Keeping floods away from a lane that cannot keep up.
//!
//! A lane does its shards' work first, and takes new questions in the time that is left. So the floods that
//! quick nodes let in could leave a slower one no time for its own clients. A lane that keeps questions waiting
//! is *strained*, and says so with its shards' replies. Whoever hears that turns away what a flood asks of those
//! shards, before any signature is checked. The flood's other questions go on, and nobody else is touched.

use std::time::{Duration, Instant};

use hashbrown::HashMap;
use tollgate_lane::Strain;
use tollgate_payment::{CoinId, PaymentId, Question, SignedPayment};
use tollgate_topology::{GroupId, NodeId, RangeMap};

/// A lane is strained if it keeps any questions outside for this long,
const LONG_HOLD: Duration = Duration::from_millis(4);
/// or one that is not a flood's until it has been at the node for this long.
const LONG_MODEST_WAIT: Duration = Duration::from_millis(10);
/// It is severe at this many times either.
const SEVERE: u32 = 2;
/// A few rounds of a strained lane.
const BELIEVED_FOR: Duration = Duration::from_millis(20);

/// Questions that wait outside a lane until its next round.
pub struct Hold {
    since: Instant,
    /// When the oldest that is not a flood's reached the node.
    modest_since: Option<Instant>,
}

impl Hold {
    pub fn new(now: Instant) -> Self {
        Self { since: now, modest_since: None }
    }

    pub fn include_modest(&mut self, arrived: Instant) {
        self.modest_since = Some(self.modest_since.map_or(arrived, |since| since.min(arrived)));
    }

    pub fn strain(&self, now: Instant) -> Option<Strain> {
        let exceeds = |times| {
            now > self.since + times * LONG_HOLD
                || self.modest_since.is_some_and(|since| now > since + times * LONG_MODEST_WAIT)
        };
        exceeds(1).then(|| if exceeds(SEVERE) { Strain::Severe } else { Strain::Mild })
    }
}

/// What floods must keep off, and until when.
#[derive(Default)]
pub struct Spared {
    shards: HashMap<GroupId, Instant>,
    /// With every shard that has a replica there.
    nodes: HashMap<NodeId, Instant>,
}

impl Spared {
    pub fn hear(&mut self, now: Instant, leader: NodeId, shard: GroupId, strain: Strain) {
        match strain {
            Strain::Mild => self.shards.insert(shard, now + BELIEVED_FOR),
            Strain::Severe => self.nodes.insert(leader, now + BELIEVED_FOR),
        };
    }

    pub fn is_needed_by(&self, now: Instant, shards: &RangeMap, question: &Question<SignedPayment>) -> bool {
        let is_spared = |id: PaymentId| {
            let route = shards.route(id.prefix());
            let of_nodes = route.membership.nodes().filter_map(|node| self.nodes.get(&node));
            of_nodes.chain(self.shards.get(&route.group)).any(|&until| now < until)
        };
        match question {
            Question::Submit(signed) => {
                is_spared(signed.id()) || signed.payment().inputs().any(|it| is_spared(it.coin.payment))
            }
            Question::Status(payment) | Question::Coin(CoinId { payment, .. }) => is_spared(*payment),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_topology::{IdRange, Membership, Route};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_modest_question_that_has_waited_makes_even_a_short_hold_a_strain() {
        let start = Instant::now();
        let mut hold = Hold::new(start + 100 * MS);
        let strains = |hold: &Hold| [101, 105, 150].map(|ms| hold.strain(start + ms * MS));
        assert_eq!(strains(&hold), [None, Some(Strain::Mild), Some(Strain::Severe)]);
        hold.include_modest(start + 90 * MS);
        assert_eq!(strains(&hold)[0], Some(Strain::Mild));
    }

    #[test]
    fn mild_strain_spares_a_shard_and_severe_strain_all_of_its_leaders_replicas() {
        let route = |byte: u32, nodes: [u32; 2]| Route {
            group: GroupId::shard(byte << 24, 0),
            range: IdRange {
                first: byte << 24,
                last: if byte < 2 { byte << 24 | 0xff_ffff } else { u32::MAX },
            },
            membership: Membership::founding(nodes.map(NodeId)),
            term: 1,
            leader: Some(NodeId(nodes[0])),
        };
        let shards = RangeMap::new([route(0, [1, 2]), route(1, [2, 1]), route(2, [2, 3])]);
        let spared_after = |strain, delay| {
            let (now, mut spared) = (Instant::now(), Spared::default());
            spared.hear(now, NodeId(1), GroupId::shard(0, 0), strain);
            [0, 1, 2].map(|byte| {
                spared.is_needed_by(now + delay, &shards, &Question::Status(PaymentId([byte; 32])))
            })
        };
        assert_eq!(spared_after(Strain::Mild, MS), [true, false, false]);
        assert_eq!(spared_after(Strain::Severe, MS), [true, true, false]);
        assert_eq!(spared_after(Strain::Severe, BELIEVED_FOR), [false; 3]);
    }
}
