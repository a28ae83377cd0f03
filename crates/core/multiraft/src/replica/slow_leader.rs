//! A leader on a slow node hands over to a quicker follower, without asking the directory.
//!
//! Every envelope carries its sender's [`Slowness`]. A leader that has been clearly slower than a follower for long enough
//! transfers its leadership. That is half a second for a large difference, and up to 16 s for a small one.
//! Two rules keep the leadership from moving back and forth:
//!
//! 1. For 20 s after a voter has led the group, it counts as no quicker than it was as the leader. So the leadership
//!    returns within that time only from a leader that is clearly slower still.
//! 2. If every voter was slow as the leader, and only as the leader, the cause is the shard's own load. Rule 1 then holds
//!    for as long as that lasts, so a hot shard goes round its voters once and stays.
//!
//! A [team's](super::team_leader) anchor decides for all its shards. It waits a quarter as long or less, since its node is on the path
//! of three times as many payments. But a busy team's leader is slower than its followers by its load alone, and a handover leaves the
//! successor a backlog and its own clients too. So three more rules hold there:
//!
//! 3. A follower counts as no quicker than most other teams' leaders.
//! 4. A new leader first has time to work off the backlog, and four times as long if both others have lately had their turn.
//! 5. A follower that is already slower than those leaders gets the team only after a longer wait. The planner gives it none, nor any
//!    follower while commits are slow. A leader that has left is forgiven sooner, since its successor may be unable to carry the load.
//!
//! An election goes to the longest log, however slow its node. So a winner that is far slower than a follower hands over before it
//! serves. It would otherwise get the whole backlog first, and need seconds to be rid of the shard. Its successor always serves.
//!
//! A follower that would take long to begin serving is handed nothing: one that is behind in any of its team's
//! shards, or whose witnesses answer slowly. Where everything is starved, the leaders therefore stay.
//!
//! A handover may never get through a bad link. Such a leader steps down instead, if it hears a quicker follower. It hears too
//! little to know whether the others can do without it, so it does that at most once in 20 s.
//!
//! The leader reports which voters count as slow, and the planner gives those no leadership. When they no longer do, the
//! planner evens out the leaderships again.

use std::{cmp::Ordering, collections::BTreeMap, ops::Range, time::Duration};

use rand::{Rng, seq::IndexedRandom};
use tollgate_probe::reached;
use tollgate_topology::timeouts::{LOG_SLOW_AFTER, LOG_SLOW_FOR};
use tollgate_topology::{GroupId, NodeId, Now, OwnSlowness, ReplicaId, Slowness};

use super::leadership::Leadership;
use crate::disk::Disk;
use crate::timeouts::{ALIVE_FOR, HAND_OVER_AFTER, HAND_OVER_AGAIN_AFTER, SLOW_LEADER_MEMORY};
use crate::timeouts::{HAND_OVER_TEAM_AFTER, LEAD_ON_BAD_LINK_FOR, STAND_ASIDE_FOR};

/// A new leader starts a move's snapshot again, and a new leader of the directory its grace periods. So those
/// leaderships move only for a difference of this much.
const GRAVE: Duration = Duration::from_millis(50);
/// A leader in the leader zone moves for this much. A payment meets its slowness several times, and the distance to another zone once or twice.
const WORTH_THE_DISTANCE: Duration = Duration::from_millis(10);
/// A follower that is slower than this is given no leadership, even by a leader that is slower still. Its election would
/// pause the shard for seconds, and a few of those would keep claims beyond their limit.
const TOO_SLOW_TO_TAKE_OVER: Duration = Duration::from_millis(150);

/// A leader that is twice as slow as a follower hands over after this long. One that is five times as slow takes a second.
const TWICE_AS_SLOW_FOR: Duration = Duration::from_secs(16);

/// The winner of an election hands over at once if it would otherwise do so within this time.
const WINNER_LEAVES_WITHIN: Duration = Duration::from_secs(1);

/// Rule 4, after one predecessor, and the wait of rule 5.
const TIME_TO_SETTLE: Duration = Duration::from_secs(2);
const BUSY_LEADER_MEMORY: Duration = Duration::from_secs(6);

/// What a handover would move.
#[derive(Clone, Copy)]
pub(super) enum Stake {
    Shard,
    Team,
}

impl Stake {
    fn least_wait(self) -> Duration {
        match self {
            Self::Shard => HAND_OVER_AFTER,
            Self::Team => HAND_OVER_TEAM_AFTER,
        }
    }

    /// On busy hosts, every node is now and then twice as slow as its partners. A handover costs more than such a spell does, and the
    /// slower the successor, the more it costs. So only the ratio counts, however large the difference.
    fn time_to_be_sure(self, own: Duration, successors: Duration) -> Duration {
        let doubt = successors.div_duration_f32(own - successors);
        let twice_as_slow_for = match self {
            Self::Shard => TWICE_AS_SLOW_FOR,
            Self::Team => TWICE_AS_SLOW_FOR / 4,
        };
        self.least_wait().max(twice_as_slow_for.mul_f32(doubt.min(1.0).powi(2)))
    }
}

/// What a replica knows of the other members' slowness.
#[derive(Default)]
pub(super) struct MemberSlowness {
    /// What each member that could lead last said, and when.
    current: BTreeMap<NodeId, (Slowness, Now)>,
    /// The same, from when it last led this group.
    as_leader: BTreeMap<NodeId, (Slowness, Now)>,
    /// Set while this replica leads and has a quicker follower: since when that counts.
    slower_since: Option<Now>,
    /// See [`OwnSlowness::of_busy_leaders`]. Only an anchor has it.
    of_leaders: Option<Slowness>,
    /// See [`OwnSlowness::is_in_leader_zone`].
    is_in_leader_zone: Option<bool>,
    /// Until then rule 4 keeps this leader.
    settles_until: Now,
    /// Until then its commits count as slow.
    slow_commits_until: Now,
    /// The last term that it has won, or been handed.
    won_term: u64,
    /// Set while this replica leads and its node's link is bad.
    bad_link_since: Option<Now>,
    /// When it last stepped down for that reason.
    stepped_down_at: Option<Now>,
}

impl MemberSlowness {
    pub fn hear(&mut self, now: Now, from: NodeId, slowness: Option<Slowness>, is_leader: bool) {
        let Some(slowness) = slowness else {
            self.current.remove(&from);
            return;
        };
        self.current.insert(from, (slowness, now));
        if is_leader {
            self.as_leader.insert(from, (slowness, now));
        }
    }

    /// Takes the time from appending one of its own entries to applying it.
    pub fn note_commit(&mut self, time: Range<Now>) {
        if time.end > time.start + LOG_SLOW_AFTER {
            self.slow_commits_until = time.end + LOG_SLOW_FOR;
        }
    }

    /// How slow the member would be as the leader, or `None` if it cannot lead just now.
    fn expected(&self, node: NodeId) -> Option<Slowness> {
        let current = self.current.get(&node)?.0;
        Some(self.as_leader.get(&node).map_or(current, |&(then, _)| then.max(current)))
    }

    /// The least that any other member has lately stated.
    pub fn quickest(&self) -> Option<Slowness> {
        self.current.values().map(|&(slowness, _)| slowness).min()
    }

    /// `Greater` if this node is clearly the quicker. Both go by what they have stated, and so agree.
    pub fn compare_speed(&self, own: Option<Slowness>, other: NodeId) -> Ordering {
        let Some((own, &(its, _))) = own.zip(self.current.get(&other)) else { return Ordering::Equal };
        its.is_clearly_above(own).cmp(&own.is_clearly_above(its))
    }

    /// Whether `other` is clearly slower than this node, or `None` if it cannot take over.
    pub fn is_slower(&self, other: NodeId, own: Option<OwnSlowness>) -> Option<bool> {
        let its = self.current.get(&other)?.0;
        (Duration::from(its) <= TOO_SLOW_TO_TAKE_OVER)
            .then(|| own.is_some_and(|own| its.is_clearly_above(own.stated)))
    }

    /// Forgets what is out of date. `own` is this node's slowness, if it leads.
    fn expire(&mut self, now: Now, own: Option<Slowness>) {
        self.current.retain(|_, (_, heard)| now <= *heard + ALIVE_FOR);
        let was_slow_only_as_leader = |(node, &(current, _)): (&NodeId, &(Slowness, Now))| {
            let then = self.as_leader.get(node).map(|&(then, _)| then);
            then.min(own).is_some_and(|leading| leading.is_clearly_above(current))
        };
        if !self.current.is_empty() && self.current.iter().all(was_slow_only_as_leader) {
            reached("slowness: it followed the leadership");
            self.as_leader.values_mut().for_each(|(_, heard)| *heard = now);
        }
        let memory = if self.of_leaders.is_some() { BUSY_LEADER_MEMORY } else { SLOW_LEADER_MEMORY };
        self.as_leader.retain(|_, (_, heard)| now <= *heard + memory);
    }

    /// For a leader, the voters to which the planner must not give the leadership, perhaps including itself. One that is not answering
    /// counts as slow, since the directory takes seconds to miss a dead node, and meanwhile finds it the idlest.
    pub fn slow_voters<D: Disk>(&self, leader: &Leadership<D>, own: Slowness) -> Vec<NodeId> {
        let mut fit = self.quick_voters(leader, own);
        if self.is_in_leader_zone == Some(false) {
            // The planner then hands over only to the leader zone, where any node is fit that would stay.
            let would_stay =
                |its| Duration::from(its) <= TOO_SLOW_TO_TAKE_OVER.min(WORTH_THE_DISTANCE + own.into());
            fit.extend(
                leader.membership.voters().filter(|id| self.expected(id.node).is_some_and(would_stay)),
            );
        } else if let Some(usual) = self.of_leaders {
            let is_calm = leader.now >= self.slow_commits_until;
            fit.retain(|id| is_calm && self.expected(id.node).is_some_and(|it| !it.is_clearly_above(usual)));
            fit.extend((!own.is_clearly_above(usual)).then_some(leader.id));
        }
        fit.retain(|&id| id == leader.id || leader.is_answering(id));
        leader.membership.voters().filter(|id| !fit.contains(id)).map(|id| id.node).collect()
    }

    /// The voters that have stated their slowness, and would not be clearly slower leaders than the quickest.
    fn quick_voters<D: Disk>(&self, leader: &Leadership<D>, own: Slowness) -> Vec<ReplicaId> {
        let membership = leader.membership;
        let expected = |id: ReplicaId| if id == leader.id { Some(own) } else { self.expected(id.node) };
        let quickest = membership.voters().filter_map(expected).fold(own, Slowness::min);
        // A handover takes several commits, and then the successor gets the whole backlog. While commits are slow, one that is
        // any slower than the leader may never work that off.
        let slowest_fit = match leader.now < self.slow_commits_until {
            true => TOO_SLOW_TO_TAKE_OVER.min(own.into()),
            false => TOO_SLOW_TO_TAKE_OVER,
        };
        // How slow it once was as the leader does not count here, since rule 2 may remember that for ever.
        let is_unfit = |id: ReplicaId| {
            let stated = self.current.get(&id.node).filter(|_| id != leader.id);
            stated.is_some_and(|&(it, _)| Duration::from(it) > slowest_fit)
        };
        let is_slow =
            |&id: &ReplicaId| expected(id).is_none_or(|it| it.is_clearly_above(quickest)) || is_unfit(id);
        membership.voters().filter(|id| !is_slow(id)).collect()
    }

    /// Has it serve if it wins this term, which it is being handed. Otherwise noisy figures could pass a shard round while nobody serves.
    pub fn keep_term(&mut self, term: u64) {
        self.won_term = self.won_term.max(term);
    }

    /// Returns the follower, of those that have its whole log, to which the winner of an election should hand over. It tries once a term.
    pub fn successor_of_winner(
        &mut self,
        (term, stake): (u64, Stake),
        own: Option<Slowness>,
        followers: impl Iterator<Item = ReplicaId>,
    ) -> Option<ReplicaId> {
        if std::mem::replace(&mut self.won_term, term) == term {
            return None;
        }
        let (its, quickest) = followers.filter_map(|id| Some((self.expected(id.node)?, id))).min()?;
        let own =
            own.filter(|own| own.is_clearly_above(its) && Duration::from(its) <= TOO_SLOW_TO_TAKE_OVER)?;
        let stays =
            self.is_in_leader_zone == Some(true) && Duration::from(own) <= WORTH_THE_DISTANCE + its.into();
        (!stays && stake.time_to_be_sure(own.into(), its.into()) <= WINNER_LEAVES_WITHIN).then_some(quickest)
    }

    pub fn stands_aside(&self, now: Now) -> bool {
        self.stepped_down_at.is_some_and(|then| now < then + STAND_ASIDE_FOR)
    }

    /// Returns whether a `leader` must step down because of its link.
    pub fn tick_link<D: Disk>(
        &mut self,
        now: Now,
        own: Option<OwnSlowness>,
        group: GroupId,
        leader: Option<Leadership<D>>,
    ) -> bool {
        let Some((leader, own)) = leader.zip(own.filter(|it| it.has_bad_link)) else {
            self.bad_link_since = None;
            return false;
        };
        let must_step_down = now >= *self.bad_link_since.get_or_insert(now) + LEAD_ON_BAD_LINK_FOR
            && self.stepped_down_at.is_none_or(|then| now >= then + SLOW_LEADER_MEMORY)
            && !self.quicker_followers(group, &leader, own.stated).is_empty();
        if must_step_down {
            self.stepped_down_at = Some(now);
        }
        must_step_down
    }

    /// Returns the follower to which a `leader` should now hand over.
    pub fn tick<D: Disk>(
        &mut self,
        now: Now,
        own: Option<OwnSlowness>,
        random: &mut impl Rng,
        (group, stake): (GroupId, Stake),
        leader: Option<Leadership<D>>,
    ) -> Option<ReplicaId> {
        let of_leaders = own.and_then(|it| it.of_busy_leaders).filter(|_| matches!(stake, Stake::Team));
        (self.of_leaders, self.is_in_leader_zone) = (of_leaders, own.and_then(|it| it.is_in_leader_zone));
        let leader = leader.zip(own);
        self.expire(now, leader.as_ref().map(|(_, own)| own.stated));
        if leader.is_none() {
            self.settles_until = now + TIME_TO_SETTLE * if self.as_leader.len() > 1 { 4 } else { 1 };
        }
        let may_go = |own: &OwnSlowness| {
            of_leaders.is_none_or(|usual| now >= self.settles_until && own.present.is_clearly_above(usual))
        };
        // A spell that is over is no reason to leave, though it is still one to be given nothing.
        let leader = leader.filter(|(_, own)| may_go(own)).map(|(leader, own)| (leader, own.present));
        let mut successors =
            leader.as_ref().map_or_else(Vec::new, |(it, own)| self.quicker_followers(group, it, *own));
        let Some((leader, own)) = leader.filter(|_| !successors.is_empty()) else {
            self.slower_since = None;
            return None;
        };
        let quickest = successors.iter().filter_map(|it| self.expected(it.node)).min()?;
        let wait = stake.time_to_be_sure(own.into(), quickest.max(of_leaders.unwrap_or_default()).into());
        let is_doubtful = of_leaders.is_some_and(|usual| quickest.is_clearly_above(usual));
        let due =
            *self.slower_since.get_or_insert(now) + if is_doubtful { wait.max(TIME_TO_SETTLE) } else { wait };
        if now < due || leader.raft.is_changing() {
            return None;
        }
        // A follower that falls behind for a moment does not restart the wait, since a starved leader sees many such moments.
        successors.retain(|&id| leader.can_soon_succeed(id));
        let successor = *match stake {
            // The choice is random, so that a node with many shards does not give them all to one other.
            Stake::Shard => successors.choose(random),
            Stake::Team => successors.iter().min_by_key(|it| self.expected(it.node)),
        }?;
        let (own_us, its_us) = (own.0, self.expected(successor.node).map(|it| it.0));
        tracing::info!(%group, to = %successor.node, own_us, its_us, "handing over to a quicker node");
        reached("slowness: leadership handed over");
        self.slower_since = Some(now + HAND_OVER_AGAIN_AFTER - stake.least_wait());
        Some(successor)
    }

    fn quicker_followers<D: Disk>(
        &self,
        group: GroupId,
        leader: &Leadership<D>,
        own: Slowness,
    ) -> Vec<ReplicaId> {
        let (quick, membership) = (self.quick_voters(leader, own), leader.membership);
        if quick.contains(&leader.id) {
            return Vec::new();
        }
        let is_costly = group == GroupId::DIRECTORY || membership.is_moving();
        let distance = if self.is_in_leader_zone == Some(true) { WORTH_THE_DISTANCE } else { Duration::ZERO };
        let least_gain = if is_costly { GRAVE } else { distance };
        let gains = |its| own.is_clearly_above(its) && Duration::from(own) > Duration::from(its) + least_gain;
        let staying = membership.voters().filter(|&id| Some(id) != membership.leaving);
        staying
            .filter(|id| quick.contains(id))
            .filter(|id| self.expected(id.node).is_some_and(gains))
            .collect()
    }
}
