//! The teams, their leaders, and their places in the grid, as one view of the cluster shows them.
//!
//! A team's leader is its *hub*: the other members reach other teams through it. Who belongs together, and where each team lies,
//! follows from the replicas alone, so an election moves nobody. All of it is a hint for speed, on which nodes may disagree.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::{NodeId, Route};

/// Up to this many hubs link directly, which is a grid of one row.
const MOST_IN_ONE_ROW: usize = 24;
/// Teams' leaders are small machines, and are bound by their packets sooner. More than this write to each other less often.
const MOST_LEADERS_ON_SHORT_BEAT: usize = 16;
const MOST_LEADERS_IN_ONE_ROW: usize = 40;
/// A request passes at most one relay of each [`Stage`].
pub const MOST_RELAYS: u8 = 3;

/// The kinds of relay, in the order of a request's path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    OwnHub,
    Corner,
    LastHub,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Team {
    /// The member that leads the most shards.
    pub leader: NodeId,
    /// The others in order of ID, with the nodes that have no replica and were allotted to this team.
    pub followers: Vec<NodeId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Place {
    pub row: usize,
    pub column: usize,
}

/// Every member is in exactly one team. Where the members of most teams share the leading, each node counts as a team by itself.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Teams {
    /// Row by row.
    teams: Vec<Team>,
    index: BTreeMap<NodeId, usize>,
    columns: usize,
}

impl Teams {
    /// `shards` leaves out the directory. Replicas on nodes that are not among the `members` are ignored.
    pub fn new(shards: &[Route], members: impl IntoIterator<Item = NodeId>) -> Self {
        let mut free = BTreeSet::from_iter(members);
        let alone = Vec::from_iter(free.iter().map(|&leader| Team { leader, followers: Vec::new() }));
        let mut leads = BTreeMap::<NodeId, usize>::new();
        shards.iter().filter_map(Route::serving_node).for_each(|node| *leads.entry(node).or_default() += 1);
        let leads = |node: &NodeId| leads.get(node).copied().unwrap_or(0);

        let (mut teams, mut with_one_leader) = (Vec::new(), 0);
        for mut followers in take_teams(shards, &mut free) {
            let all: usize = followers.iter().map(leads).sum();
            followers.sort_by_key(|node| Reverse(leads(node)));
            let leader = followers.remove(0);
            // One of three that share the leading has two thirds of it when another has died.
            with_one_leader += usize::from(3 * leads(&leader) > 2 * all);
            teams.push(Team { leader, followers });
        }
        if with_one_leader == 0 || 2 * with_one_leader < teams.len() {
            return Self::of(alone);
        }
        let count = teams.len();
        free.into_iter().for_each(|node| teams[node.0 as usize % count].followers.push(node));
        teams.iter_mut().for_each(|team| team.followers.sort_unstable());
        Self::of(teams)
    }

    /// Lays out these teams in this order.
    pub fn of(teams: Vec<Team>) -> Self {
        let index = teams.iter().enumerate().flat_map(|(at, team)| team.members().map(move |it| (it, at)));
        let row = Self { index: index.collect(), columns: teams.len(), teams };
        let most = if row.has_followers() { MOST_LEADERS_IN_ONE_ROW } else { MOST_IN_ONE_ROW };
        if row.teams.len() > most { row.squared() } else { row }
    }

    /// The same teams in rows of about √N, however few they are.
    pub fn squared(self) -> Self {
        Self { columns: grid_columns(self.teams.len()), ..self }
    }

    /// Row by row. The last row may be short.
    pub fn teams(&self) -> &[Team] {
        &self.teams
    }

    pub fn columns(&self) -> usize {
        self.columns.max(1)
    }

    pub fn rows(&self) -> usize {
        self.teams.len().div_ceil(self.columns())
    }

    pub fn has_followers(&self) -> bool {
        self.index.len() > self.teams.len()
    }

    /// Whether there are too many hubs for a node to write to them all whenever it likes.
    pub fn are_many(&self) -> bool {
        self.teams.len() > if self.has_followers() { MOST_LEADERS_ON_SHORT_BEAT } else { MOST_IN_ONE_ROW }
    }

    pub fn team_of(&self, node: NodeId) -> Option<&Team> {
        Some(&self.teams[*self.index.get(&node)?])
    }

    /// The leader of the node's team, which may be the node itself.
    pub fn hub_of(&self, node: NodeId) -> Option<NodeId> {
        Some(self.team_of(node)?.leader)
    }

    /// Whether `node` is a follower in the team of `member`.
    pub fn is_follower_with(&self, node: NodeId, member: NodeId) -> bool {
        self.team_of(member).is_some_and(|team| team.followers.contains(&node))
    }

    /// Makes `hub` the leader of the team of `member`, if it is a follower there.
    pub fn promote(&mut self, member: NodeId, hub: NodeId) {
        let Some(team) = self.index.get(&member).map(|&it| &mut self.teams[it]) else { return };
        if let Some(follower) = team.followers.iter_mut().find(|it| **it == hub) {
            std::mem::swap(follower, &mut team.leader);
            team.followers.sort_unstable();
        }
    }

    /// The node that leads most of a member's `shards`, if there is one.
    pub fn hub_among<'a>(shards: impl Iterator<Item = &'a Route> + Clone) -> Option<NodeId> {
        let (all, leaders) = (shards.clone().count(), shards.filter_map(Route::serving_node));
        leaders.clone().find(|&node| 2 * leaders.clone().filter(|&it| it == node).count() > all)
    }

    /// The relays that could come next on the way from `me` to `to`.
    pub fn stages(&self, me: NodeId, to: NodeId) -> [(Stage, [Option<NodeId>; 2]); 3] {
        let teams = self.index.get(&me).zip(self.index.get(&to)).filter(|(own, last)| own != last);
        let hubs = teams.map(|(&own, &last)| (self.teams[own].leader, self.teams[last].leader));
        [
            (Stage::OwnHub, [hubs.map(|(own, _)| own).filter(|&own| own != me), None]),
            (Stage::Corner, teams.map_or([None; 2], |(&own, &last)| self.corners_between(own, last))),
            (Stage::LastHub, [hubs.map(|(_, last)| last).filter(|&last| last != to), None]),
        ]
    }

    pub fn place_of(&self, node: NodeId) -> Option<Place> {
        Some(self.place_at(*self.index.get(&node)?))
    }

    fn place_at(&self, index: usize) -> Place {
        Place { row: index / self.columns(), column: index % self.columns() }
    }

    /// The hubs that can relay between the teams of two nodes: the one in the sender's row, and the one in its column. There are
    /// none if the teams share a row or a column.
    pub fn corners(&self, from: NodeId, to: NodeId) -> [Option<NodeId>; 2] {
        self.stages(from, to)[1].1
    }

    fn corners_between(&self, from: usize, to: usize) -> [Option<NodeId>; 2] {
        let at = |row, column| self.teams.get(row * self.columns() + column).map(|team: &Team| team.leader);
        match (self.place_at(from), self.place_at(to)) {
            (from, to) if from.row != to.row && from.column != to.column => {
                [at(from.row, to.column), at(to.row, from.column)]
            }
            _ => [None, None],
        }
    }
}

impl Team {
    /// The leader first.
    pub fn members(&self) -> impl Iterator<Item = NodeId> {
        [self.leader].into_iter().chain(self.followers.iter().copied())
    }
}

/// Takes the nodes that hold shards together out of `free`, the commonest sets first, so that a shard in the middle of a move
/// changes nothing. The teams, and the nodes in each, come in order of ID.
fn take_teams(shards: &[Route], free: &mut BTreeSet<NodeId>) -> Vec<Vec<NodeId>> {
    let mut counts = BTreeMap::<BTreeSet<NodeId>, usize>::new();
    for shard in shards {
        *counts.entry(shard.membership.old_voters().map(|it| it.node).collect()).or_default() += 1;
    }
    let mut sets = Vec::from_iter(counts);
    sets.sort_by_key(|&(_, count)| Reverse(count));
    let mut teams = Vec::new();
    // Whole teams come first, and then the short ones, which borrow from them.
    for must_be_whole in [true, false] {
        for (set, _) in &sets {
            if !must_be_whole || set.is_subset(free) {
                teams.push(Vec::from_iter(set.iter().copied().filter(|node| free.remove(node))));
            }
        }
    }
    teams.retain(|team| !team.is_empty());
    teams.sort_unstable();
    teams
}

fn grid_columns(teams: usize) -> usize {
    let square = teams.saturating_sub(1).isqrt() + 1;
    let (links, is_full) = (|width| width + teams.div_ceil(width), |width| teams.is_multiple_of(width));
    // A hub in a short last row lacks some first corners. So a narrower grid is better, if it is full and needs no more links.
    let narrower = (3..square).find(|&width| is_full(width) && links(width) <= links(square));
    narrower.filter(|_| !is_full(square)).unwrap_or(square)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GroupId, IdRange, Membership};

    fn shard(members: [u32; 3], leader: u32) -> Route {
        let (membership, leader) = (Membership::founding(members.map(NodeId)), Some(NodeId(leader)));
        Route { group: GroupId::shard(0, 0), range: IdRange::ALL, membership, term: 1, leader }
    }

    /// Teams of nodes 1 to 3, 4 to 6 and so on, with six shards each. `seat` says which member leads the nth of them.
    fn shards(teams: u32, seat: impl Fn(u32) -> u32) -> Vec<Route> {
        let of_team = |first| (0..6).map(move |nth| (first, nth));
        let all = (0..teams).flat_map(|team| of_team(3 * team + 1));
        all.map(|(first, nth)| shard([first, first + 1, first + 2], first + seat(nth))).collect()
    }

    fn teams(shards: &[Route], nodes: u32) -> Teams {
        Teams::new(shards, (1..=nodes).map(NodeId))
    }

    fn hubs(teams: &Teams) -> Vec<u32> {
        teams.index.keys().map(|&node| teams.hub_of(node).unwrap().0).collect()
    }

    #[test]
    fn every_node_goes_through_the_leader_of_its_team_and_spares_are_spread() {
        assert_eq!(hubs(&teams(&shards(2, |_| 1), 8)), [2, 2, 2, 5, 5, 5, 5, 2]);
    }

    #[test]
    fn nodes_that_share_the_leading_are_hubs_even_with_a_zone_down() {
        for seats in [[0, 0, 1, 1, 2, 2], [0, 0, 1, 1, 0, 0]] {
            assert_eq!(hubs(&teams(&shards(2, |nth| seats[nth as usize]), 7)), [1, 2, 3, 4, 5, 6, 7]);
        }
    }

    #[test]
    fn neither_a_handover_nor_a_move_changes_a_place() {
        let mut shards = shards(30, |_| 0);
        let places = |shards: &[Route]| {
            let teams = teams(shards, 90);
            Vec::from_iter((1..=90).map(|node| teams.place_of(NodeId(node))))
        };
        let before = places(&shards);
        for nth in 0..6 {
            shards[nth].leader = Some(NodeId(3));
            assert_eq!(places(&shards), before);
        }
        assert_eq!(teams(&shards, 90).hub_of(NodeId(1)), Some(NodeId(3)));
        for members in [[1, 2, 90], [1, 89, 90], [88, 89, 90]] {
            shards[0] = shard(members, 90);
            assert_eq!(places(&shards), before);
        }
    }

    #[test]
    fn a_short_team_does_not_take_the_node_that_it_borrows() {
        let mut shards = shards(1, |_| 0);
        shards.extend([shard([2, 4, 5], 4), shard([3, 4, 5], 4)]);
        assert_eq!(hubs(&teams(&shards, 5)), [1, 1, 1, 4, 4]);
    }

    #[test]
    fn a_few_dozen_hubs_link_directly_and_more_prefer_a_full_grid() {
        let columns = [0, 18, 24, 25, 53, 54, 60].map(|nodes| teams(&[], nodes).columns());
        assert_eq!(columns, [1, 18, 24, 5, 8, 6, 6]);
        assert_eq!([16, 40, 42].map(|count| teams(&shards(count, |_| 0), 3 * count).columns()), [16, 40, 7]);
    }

    #[test]
    fn the_corner_in_the_row_comes_first() {
        let teams = teams(&[], 8).squared();
        let corners = |from, to| teams.corners(NodeId(from), NodeId(to)).map(|it| it.map(|node| node.0));
        assert_eq!(corners(1, 5), [Some(2), Some(4)]);
        assert_eq!(corners(7, 3), [None, Some(1)], "the last row is short");
        for (from, to) in [(1, 3), (1, 7), (1, 1), (1, 99)] {
            assert_eq!(corners(from, to), [None, None]);
        }
    }

    #[test]
    fn a_follower_needs_only_its_team_and_a_hub_its_row_and_column_too() {
        for count in [1, 2, 18, 24, 25, 31, 72] {
            let team =
                |it| Team { leader: NodeId(3 * it), followers: vec![NodeId(3 * it + 1), NodeId(3 * it + 2)] };
            let teams = Teams::of((0..count).map(team).collect());
            let mut links = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
            for (from, to) in (0..3 * count).flat_map(|a| (0..3 * count).map(move |b| (NodeId(a), NodeId(b))))
            {
                let mut at = from;
                for _ in 0..=MOST_RELAYS {
                    let next = teams.stages(at, to).into_iter().flat_map(|(_, it)| it).flatten().next();
                    let last = std::mem::replace(&mut at, next.unwrap_or(to));
                    links.entry(last).or_default().extend((at != last).then_some(at));
                }
                assert_eq!(at, to);
            }
            for (node, others) in links {
                let hubs = if node.0 % 3 == 0 { teams.rows() + teams.columns() - 2 } else { 0 };
                assert!(others.len() <= 2 + hubs, "{node} of {count} teams links to {others:?}");
            }
        }
    }

    #[test]
    fn a_member_can_name_another_hub_only_for_its_own_team() {
        let mut shards = shards(2, |_| 0);
        let mut known = teams(&shards, 6);
        shards[..3].iter_mut().for_each(|it| it.leader = Some(NodeId(3)));
        assert_eq!(Teams::hub_among(shards[..6].iter()), None);
        shards[3].leader = Some(NodeId(3));
        let hub = Teams::hub_among(shards[..6].iter()).unwrap();
        known.promote(NodeId(5), hub);
        assert_eq!(hubs(&known), [1, 1, 1, 4, 4, 4]);
        known.promote(NodeId(2), hub);
        assert_eq!((hubs(&known), &known), (vec![3, 3, 3, 4, 4, 4], &teams(&shards, 6)));
    }
}
