//! A group as the directory sees it: a route that changes when its leader obeys an order.

use std::time::Duration;

use tollgate_directory::RosterReport;
use tollgate_topology::{ChangeKind, GroupChange, GroupId, Member, NodeId, Now, ReplicaId, Route};

pub const BYTES_PER_COIN: u64 = 100;
const SNAPSHOT_BYTES_PER_S: f64 = 50e6;
const LEARNER_PATIENCE: Duration = Duration::from_secs(10);

pub struct SimulatedShard {
    pub route: Route,
    pub coins: u64,
    pub roster: Option<RosterReport>,
    /// It ignores orders, as while a split is open.
    pub is_stuck: bool,
    /// How long a learner waits for its first byte.
    pub wait_for_checkpoint_s: u64,
    /// When its learner began to copy.
    pub copying_since: Now,
}

/// What the groups have done.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct WorkDone {
    pub copies: u32,
    pub drops: u32,
    pub handovers: u32,
    /// The leadership transfers that were ordered while the group had fewer than three voters.
    pub short_handovers: u32,
    pub splits: u32,
}

impl SimulatedShard {
    pub fn new(route: Route, coins: u64) -> Self {
        Self {
            route,
            coins,
            roster: None,
            is_stuck: false,
            wait_for_checkpoint_s: 0,
            copying_since: Now::ZERO,
        }
    }

    pub fn voters(&self) -> Vec<NodeId> {
        self.route.membership.voters().map(|replica| replica.node).collect()
    }

    /// Its share of all IDs.
    pub fn share(&self) -> f64 {
        let width = f64::from(self.route.range.last - self.route.range.first) + 1.0;
        if self.route.group == GroupId::DIRECTORY { 0.0 } else { width / 2f64.powi(32) }
    }

    /// Returns the new shard, if the order was a split.
    pub fn obey(
        &mut self,
        now: Now,
        order: GroupChange,
        is_up: impl Fn(NodeId) -> bool,
        work: &mut WorkDone,
    ) -> Option<Self> {
        let membership = &mut self.route.membership;
        let learner = membership.learner().map(|learner| learner.id.node);
        let is_busy = match order.step {
            ChangeKind::Drop(_) => membership.is_joint(),
            ChangeKind::Move { to, .. } if learner == Some(to) => false,
            _ => membership.is_moving(),
        };
        if (order.range, order.version) != (self.route.range, membership.version) || is_busy || self.is_stuck
        {
            return None;
        }
        match order.step {
            ChangeKind::Move { from, to } if learner == Some(to) => {
                // Like a real leader, it changes a move only to replace another voter, and only a silent one.
                let silent = membership.on(from.filter(|&from| !is_up(from))?).expect("a member leaves").id;
                if membership.leaving.replace(silent) != Some(silent) {
                    membership.version += 1;
                }
            }
            ChangeKind::Move { from, to } => {
                assert!(membership.on(to).is_none(), "{order:?} names a member as the newcomer");
                membership.version += 1;
                membership.leaving = from.map(|from| membership.on(from).expect("a member leaves").id);
                let id = ReplicaId { serial: membership.version, node: to };
                membership.members.push(Member { id, voter: false, added_during: None });
                self.copying_since = now + Duration::from_secs(self.wait_for_checkpoint_s);
                work.copies += 1;
            }
            ChangeKind::Drop(node) => {
                self.remove(node);
                work.drops += 1;
            }
            ChangeKind::Lead(node) => {
                assert!(self.voters().contains(&node), "{order:?} names no voter");
                self.elect(Some(node));
                work.handovers += 1;
                work.short_handovers += u32::from(self.voters().len() < 3);
            }
            ChangeKind::Witnesses { from, to } => {
                let roster = self.roster.as_mut().filter(|roster| roster.number == from)?;
                (roster.number, roster.witnesses) = (from + 1, to);
            }
            ChangeKind::Split(at) => {
                let (whole, (lower, upper)) =
                    (self.share(), self.route.range.split(at).expect("a cut inside"));
                let new_shard =
                    Route { group: self.route.group.new_shard_at(at), range: upper, ..self.route.clone() };
                let mut new_shard = Self { roster: self.roster, ..Self::new(new_shard, 0) };
                new_shard.coins = (self.coins as f64 * new_shard.share() / whole) as u64;
                (self.route.range, self.coins) = (lower, self.coins - new_shard.coins);
                work.splits += 1;
                return Some(new_shard);
            }
        }
        None
    }

    /// Holds an election if it must and can, and finishes or undoes a move.
    pub fn advance(&mut self, now: Now, is_up: impl Fn(NodeId) -> bool) {
        let voters = self.voters();
        let alive: Vec<NodeId> = voters.iter().copied().filter(|&node| is_up(node)).collect();
        if !self.route.membership.has_quorum(&is_up) {
            self.route.leader = None;
            return;
        }
        if !self.route.leader.is_some_and(|leader| alive.contains(&leader)) {
            self.elect(Some(alive[self.route.term as usize % alive.len()]));
        }
        let copied = self.copied_bytes(now) > self.coins * BYTES_PER_COIN + 10_000_000;
        let membership = &mut self.route.membership;
        let can_swap = membership.leaving.is_none_or(|leaving| !is_up(leaving.node) || alive == voters);
        match membership.members.iter_mut().find(|member| !member.voter) {
            Some(learner) if is_up(learner.id.node) && copied && can_swap => {
                learner.voter = true;
                membership.version += 1;
            }
            Some(&mut Member { id, .. })
                if !is_up(id.node) && now > self.copying_since + LEARNER_PATIENCE =>
            {
                self.remove(id.node);
            }
            Some(_) => {}
            None => membership.leaving.into_iter().for_each(|leaving| self.remove(leaving.node)),
        }
    }

    pub fn copied_bytes(&self, now: Now) -> u64 {
        (now.saturating_sub(self.copying_since).as_secs_f64() * SNAPSHOT_BYTES_PER_S) as u64
    }

    pub fn elect(&mut self, leader: Option<NodeId>) {
        (self.route.term, self.route.leader) = (self.route.term + 1, leader);
    }

    fn remove(&mut self, node: NodeId) {
        let membership = &mut self.route.membership;
        membership.members.retain(|member| member.id.node != node);
        (membership.version, membership.leaving) = (membership.version + 1, None);
        if self.route.leader == Some(node) {
            self.elect(self.voters().last().copied());
        }
    }
}
