//! The range map: where to send a request for an ID.
//!
//! It is only a hint, pieced together from the directory and from redirects in any order. That is safe
//! to merge because every part moves one way: shards only appear, and versions and leaders' terms only grow.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_payment::{ClientRequest, CoinId, Input, Payment, PaymentId};

use crate::{GroupId, IdRange, Membership, NodeId, Position};

/// What a node knows of one group's range, members and leader. It may be out of date.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Route {
    pub group: GroupId,
    pub range: IdRange,
    pub membership: Membership,
    pub term: u64,
    /// The leader in `term`, if it is known.
    pub leader: Option<NodeId>,
}

impl Route {
    /// Takes from `other`, a route of the same group, whatever is newer. Returns whether anything was.
    pub fn merge(&mut self, other: &Route) -> bool {
        let narrower = other.range.last < self.range.last;
        if narrower {
            self.range = other.range;
        }
        let changed = other.membership.version > self.membership.version;
        if changed {
            self.membership = other.membership.clone();
        }
        // Ignore a term that has no leader, since the candidate may crash before it has synced that term.
        let elected = other.leader.is_some() && (self.leader.is_none() || other.term > self.term);
        if elected {
            (self.term, self.leader) = (other.term, other.leader);
        }
        // A new shard that has never moved has membership version zero, and so does a guess. The right one is the
        // membership that includes the shard's leader.
        let has_leader =
            |route: &Route| self.leader.is_some_and(|leader| route.membership.on(leader).is_some());
        let corrected = self.membership.version == 0 && !has_leader(self) && has_leader(other);
        if corrected {
            self.membership = other.membership.clone();
        }
        narrower || changed || elected || corrected
    }

    /// The leader, unless it is known to have left.
    pub fn serving_node(&self) -> Option<NodeId> {
        self.leader.filter(|&leader| self.membership.on(leader).is_some())
    }
}

/// A route for every ID.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct RangeMap {
    /// Each route's first prefix, ascending from zero. They are stored separately so that a search stays in
    /// cache.
    firsts: Vec<u32>,
    routes: Vec<Route>,
}

impl RangeMap {
    /// # Panics
    /// If no route starts at the first ID.
    pub fn new(routes: impl IntoIterator<Item = Route>) -> Self {
        let mut routes: Vec<Route> = routes.into_iter().collect();
        routes.sort_by_key(|route| route.range.first);
        let firsts: Vec<u32> = routes.iter().map(|route| route.range.first).collect();
        assert_eq!(firsts.first(), Some(&0), "a range map covers every ID");
        Self { firsts, routes }
    }

    #[inline]
    pub fn route(&self, prefix: u32) -> &Route {
        &self.routes[self.position(prefix)]
    }

    /// The place in [`RangeMap::routes`] of the route for `prefix`. It changes when a shard appears.
    #[inline]
    pub fn position(&self, prefix: u32) -> usize {
        self.firsts.partition_point(|&first| first <= prefix) - 1
    }

    /// The range of the route for `prefix`. It does not read the route, which is seldom in cache.
    #[inline]
    pub fn range(&self, prefix: u32) -> IdRange {
        let position = self.position(prefix);
        IdRange {
            first: self.firsts[position],
            last: self.firsts.get(position + 1).map_or(u32::MAX, |next| next - 1),
        }
    }

    /// The prefixes of the shards that a client request needs: that of each input which is not on the home shard, and
    /// then the home's. An input in the home's slot may still be on another shard, since a split may lie inside a slot.
    pub fn prefixes_needed_by<'a, P: AsRef<Payment>>(
        &self,
        request: &'a ClientRequest<P>,
    ) -> impl Iterator<Item = u32> + Clone + use<'a, P> {
        let (home, payment) = match request {
            ClientRequest::Submit(payment) => (payment.as_ref().id(), Some(payment.as_ref())),
            ClientRequest::Status(payment)
            | ClientRequest::Coin(Input { coin: CoinId { payment, .. }, .. }) => (*payment, None),
        };
        self.prefixes(home, payment)
    }

    /// The same for a payment.
    pub fn prefixes_of<'a>(&self, payment: &'a Payment) -> impl Iterator<Item = u32> + Clone + use<'a> {
        self.prefixes(payment.id(), Some(payment))
    }

    fn prefixes<'a>(
        &self,
        home: PaymentId,
        payment: Option<&'a Payment>,
    ) -> impl Iterator<Item = u32> + Clone + use<'a> {
        let at_home = self.range(home.prefix());
        let parents = payment.into_iter().flat_map(Payment::inputs).map(|input| input.coin.payment);
        parents.filter(move |parent| !at_home.contains(parent)).chain([home]).map(|id| id.prefix())
    }

    /// In ID order.
    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    /// Merges a route into the map. Returns whether anything in it was new.
    pub fn learn(&mut self, news: &Route) -> bool {
        // A range that ends early implies a new shard after it, which began with its source shard's members. The new
        // shard is added first, so that its members are guessed from the older route and not from `news`, whose members
        // may have changed since the split.
        let has_split = news.range.last.checked_add(1).is_some_and(|next| {
            let source = self.route(next).clone();
            self.divide_at(next, &Route { group: source.group.new_shard_at(next), term: 0, ..source })
        });
        let added = self.divide_at(news.range.first, news);
        let position = self.position(news.range.first);
        self.routes[position].merge(news) || added || has_split
    }

    /// Takes a leader's own word over a route that names another leader for its term. Returns whether there was one.
    ///
    /// A term has only one leader, but a group that is restored from old disks goes through its terms a second time.
    pub fn correct_leader(&mut self, from_leader: &Route) -> bool {
        let position = self.position(from_leader.range.first);
        let known = &mut self.routes[position];
        let is_wrong = (known.group, known.term) == (from_leader.group, from_leader.term)
            && known.leader != from_leader.leader;
        if is_wrong {
            known.leader = from_leader.leader;
        }
        is_wrong
    }

    /// Adds a route that starts at `first` and is otherwise a copy of `template`, unless a route starts there already.
    fn divide_at(&mut self, first: u32, template: &Route) -> bool {
        let position = self.position(first);
        let Some((lower, upper)) = self.routes[position].range.split(first) else { return false };
        self.routes[position].range = lower;
        // Version zero marks the members as a guess, which any report from the shard itself replaces.
        let membership =
            Membership { version: 0, made_by: Position::default(), ..template.membership.clone() };
        self.firsts.insert(position + 1, first);
        self.routes.insert(position + 1, Route { range: upper, membership, ..template.clone() });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_guess_at_a_new_shard_gives_way_to_members_that_include_its_leader() {
        let (group, [moved, founding]) =
            (GroupId::shard(0, 0), [[1, 2, 4], [1, 2, 3]].map(|it| it.map(NodeId)));
        let membership = Membership { version: 3, ..Membership::founding(moved) };
        let source = Route { group, range: IdRange::ALL, membership, term: 2, leader: Some(moved[0]) };
        let mut map = RangeMap::new([source.clone()]);
        let (lower, upper) = IdRange::ALL.split(1 << 31).unwrap();
        map.learn(&Route { range: lower, ..source });

        let (group, membership) = (group.new_shard_at(upper.first), Membership::founding(founding));
        map.learn(&Route { group, range: upper, membership, term: 3, leader: Some(founding[2]) });
        assert_eq!(map.route(upper.first).serving_node(), Some(founding[2]));
    }
}
