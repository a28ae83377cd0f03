//! When a replica stands for election, and which messages about elections it heeds.
//!
//! All of this changes only timing, on which Raft's safety does not depend. [`super::slow_members`] has the numbered rules.

use std::{cmp::Ordering, sync::Arc};

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use rand::{Rng, RngExt};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Membership, Now, Position, ReplicaId};

use super::slow_members::Silences;
use crate::ReplicaTuning;
use crate::disk::Disk;
use crate::raft_node::RaftNode;
use crate::timeouts::{BUSY_LEADER_HEARD_EVERY, BUSY_TEAM_LEADER_MISSED_AFTER};
use crate::timeouts::{EAGER_FOR, LONGEST_OVERTAKEN, MOST_DOUBLINGS};

/// So few that a follower which wakes from a pause still listens for its leader for several turns.
const MOST_TICKS_MADE_UP: usize = 3;
/// A leader's message is late if one that it sent this much later has arrived.
const OVERTAKEN_BY_MS: u64 = 200;

/// A replica's Raft, and its members unless it is uninitialized.
type Voter<'a, D> = (&'a mut RaftNode<D>, Option<&'a Membership>);

pub(super) struct Election {
    id: ReplicaId,
    tuning: Arc<ReplicaTuning>,
    timeout_ticks: usize,
    /// How many candidacies have timed out since the replica last knew a leader, up to [`MOST_DOUBLINGS`].
    timed_out: u32,
    /// The term of the newest message from a leader, and when that leader sent it.
    last_led: (u64, u64),
    /// When that message arrived.
    last_led_at: Now,
    /// For this many more ticks, it campaigns without waiting for an election timeout.
    eager_ticks: u32,
    /// A candidate's unanswered vote requests, at most one for each voter.
    vote_requests: Vec<Message>,
    /// The last term in which it has sent copies of them.
    asked_in: u64,
    silences: Silences,
    /// Its leader leads a whole team, and so holds up three times as many payments if it stands still.
    pub is_in_team: bool,
}

pub(super) enum Lateness {
    Timely,
    Overtaken,
    /// Only such messages have come for long. The clock of a reverted leader goes back, and a second leader of the term has
    /// another, so the replica must end the term.
    AlwaysOvertaken,
}

impl Election {
    pub fn new(tuning: Arc<ReplicaTuning>, random: &mut impl Rng, id: ReplicaId) -> Self {
        let (timed_out, last_led, last_led_at, eager_ticks, vote_requests, silences) = Default::default();
        let timeout_ticks = draw_timeout(&tuning, random);
        Self {
            id,
            tuning,
            timeout_ticks,
            timed_out,
            last_led,
            last_led_at,
            eager_ticks,
            vote_requests,
            asked_in: 0,
            silences,
            is_in_team: false,
        }
    }

    /// Whether a leader sent this message well before one that has already arrived.
    pub fn judge_lateness(&mut self, now: Now, message: &Message, sent_ms: u64) -> Lateness {
        let is_from_leader = matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        if !is_from_leader || planted(Bug::AcceptOvertaken) {
            return Lateness::Timely;
        }
        if (message.term, sent_ms) > self.last_led {
            (self.last_led, self.last_led_at) = ((message.term, sent_ms), now);
        }
        match message.term == self.last_led.0 && sent_ms + OVERTAKEN_BY_MS < self.last_led.1 {
            false => Lateness::Timely,
            true if now < self.last_led_at + LONGEST_OVERTAKEN => Lateness::Overtaken,
            true => Lateness::AlwaysOvertaken,
        }
    }

    /// Returns whether to give Raft the message. `speed` compares this node's with the sender's.
    pub fn hear<D: Disk>(
        &mut self,
        now: Now,
        (raft, members): Voter<D>,
        message: &Message,
        may_campaign: bool,
        speed: Ordering,
    ) -> bool {
        self.silences.hear(now, message);
        match (message.msg_type, raft.role()) {
            // Our leader is campaigning, so it has stepped down. Forget it, or each of its late messages would make us
            // ignore every candidate for another election timeout.
            (MessageType::MsgRequestPreVote | MessageType::MsgRequestVote, _)
                if Some(ReplicaId::from_raft(message.from)) == raft.leader()
                    && message.term > raft.term()
                    && !planted(Bug::KeepDeposedLeader) =>
            {
                raft.forget_leader()
            }
            (MessageType::MsgRequestPreVote, StateRole::PreCandidate) => {
                return !self.break_pre_vote_tie((raft, members), message, speed);
            }
            (MessageType::MsgRequestPreVote, StateRole::Follower) => {
                self.miss_a_silent_leader(now, raft, message, may_campaign)
            }
            _ => {}
        }
        true
    }

    /// Decides between two pre-candidates. If both go on they split the vote, and one that asked too early was ignored;
    /// either costs a second timeout. So the one with the lesser log, speed or ID withdraws, and the other asks again
    /// at once. Returns true if the rival's request must go unanswered: `raft` would grant it for an equal log, and the
    /// rival would stand on that grant before it came to withdraw.
    fn break_pre_vote_tie<D: Disk>(
        &self,
        (raft, members): Voter<D>,
        rival: &Message,
        speed: Ordering,
    ) -> bool {
        if rival.term <= raft.term() {
            return false;
        }
        let (own, its) = (raft.last_position(), Position { term: rival.log_term, index: rival.index });
        let pair = [self.id.node, ReplicaId::from_raft(rival.from).node];
        let can_win = members.is_some_and(|it| it.has_quorum(|node| pair.contains(&node)));
        // Speed is no total order. Among several candidates, each might withdraw for another.
        let speed = if can_win { speed } else { Ordering::Equal };
        if own.cmp(&its).then(speed).then(self.id.to_raft().cmp(&rival.from)).is_lt() {
            reached("election: withdrew for a rival");
            raft.step_down(raft.term());
            return false;
        }
        raft.campaign();
        // If it needs more votes than the rival's, it may be unable to get them, and must not hold the rival back.
        can_win && own == its && rival.term == raft.term() + 1
    }

    /// Rule 2, for a follower that is asked for a pre-vote. If the rival's log is behind it cannot win, so this replica stands.
    fn miss_a_silent_leader<D: Disk>(
        &self,
        now: Now,
        raft: &mut RaftNode<D>,
        rival: &Message,
        may_campaign: bool,
    ) {
        // In a team it is enough that one follower has waited its time. The other may be patient only because it has itself stalled.
        let timeout = match self.is_in_team {
            true => BUSY_TEAM_LEADER_MISSED_AFTER - self.tuning.tick,
            false => self.tuning.tick * self.tuning.election_ticks as u32,
        };
        let is_silent = |leader: ReplicaId| !self.silences.has_heard(leader.node, now, timeout);
        if !raft.leader().is_some_and(is_silent) || rival.term <= raft.term() {
            return;
        }
        reached("election: missed the leader by the clock");
        raft.forget_leader();
        let is_ahead = raft.last_position() > Position { term: rival.log_term, index: rival.index };
        if !is_ahead {
            // Its own timer may be about to fire, and it would then compete with the rival that it is about to support.
            raft.cap_election_elapsed(self.tuning.election_ticks / 2);
        } else if raft.is_voter() && may_campaign {
            raft.campaign();
        }
    }

    /// The tick of a replica that may not campaign. It must still notice that its leader has gone, or it would refuse to vote.
    pub fn tick_as_voter<D: Disk>(&mut self, now: Now, raft: &mut RaftNode<D>) {
        self.silences.expire(now);
        raft.tick_without_campaigning();
    }

    /// Returns the vote requests to send again. `is_synced` is false while the replica has a write under way.
    pub fn tick<D: Disk>(
        &mut self,
        now: Now,
        missed_ticks: usize,
        random: &mut impl Rng,
        (raft, members): Voter<D>,
        is_synced: bool,
    ) -> Vec<Message> {
        self.silences.expire(now);
        // A vote needs the candidate's sync and the voter's, which on slow disks outlast a timeout every time. So a
        // candidate's timer starts when its own has ended, and runs twice as long after each timeout.
        if raft.role() != StateRole::Candidate || is_synced {
            self.adjust_timer(now, missed_ticks, (raft, members));
            self.run_timer(random, raft);
        }
        self.eager_ticks = self.eager_ticks.saturating_sub(1);
        self.campaign_if_eager(raft);

        // `raft` asks each voter once, but the first messages between two nodes are always lost, while they learn each
        // other's incarnations. Each copy restarts the voter's election timer, so copies stop well before the timeout.
        let is_asking =
            raft.role() == StateRole::Candidate && raft.election_elapsed() <= self.tuning.election_ticks / 2;
        self.vote_requests.retain(|it| is_asking && it.term == raft.term() && !raft.has_answered(it.to));
        // The first requests wait for the candidate's sync. If that is slow, one copy goes ahead, so that the voters sync
        // meanwhile. More copies from a disk that hangs would keep them from standing.
        let is_first_tick = is_asking && std::mem::replace(&mut self.asked_in, raft.term()) != raft.term();
        if is_synced || is_first_tick { std::mem::take(&mut self.vote_requests) } else { Vec::new() }
    }

    /// Applies rule 1 to a follower, and rule 3 to a leader.
    fn adjust_timer<D: Disk>(&self, now: Now, missed_ticks: usize, (raft, members): Voter<D>) {
        let patience_ticks = self.silences.patience_ticks(&self.tuning);
        match raft.role() {
            StateRole::Follower => {
                (0..missed_ticks.min(MOST_TICKS_MADE_UP)).for_each(|_| raft.tick_without_campaigning())
            }
            // The same timer ends a handover, during which the shard pauses.
            StateRole::Leader if patience_ticks > self.tuning.election_ticks && !raft.is_handing_over() => {
                let patience = self.tuning.tick * patience_ticks as u32;
                let is_heard = |node| node == self.id.node || self.silences.has_heard(node, now, patience);
                if members.is_some_and(|members| members.has_quorum(is_heard)) {
                    raft.cap_election_elapsed(self.tuning.election_ticks - 2);
                }
            }
            _ => {}
        }
    }

    fn run_timer<D: Disk>(&mut self, random: &mut impl Rng, raft: &mut RaftNode<D>) {
        let is_candidate = raft.role() == StateRole::Candidate;
        // Followers that lose their leader all stand at once, since `break_pre_vote_tie` picks one of them. The random
        // part of the timeout is needed only if that election fails.
        let timeout = if raft.leader().is_some() {
            self.timed_out = 0;
            // A leader that has been steady is missed sooner. That deposes it only if a majority misses it.
            let least = match self.is_in_team && self.silences.are_usually_below(BUSY_LEADER_HEARD_EVERY) {
                true => BUSY_TEAM_LEADER_MISSED_AFTER.div_duration_f32(self.tuning.tick).round() as usize,
                false => self.tuning.election_ticks * 2 / 3,
            };
            let wait = least.max(self.silences.patience_ticks(&self.tuning) * 2 / 3);
            if raft.role() == StateRole::Follower && raft.is_voter() && raft.election_elapsed() + 1 >= wait {
                return raft.campaign();
            }
            self.tuning.election_ticks
        } else if is_candidate {
            self.silences.patience_ticks(&self.tuning).max(self.timeout_ticks << self.timed_out)
        } else {
            self.timeout_ticks
        };
        if raft.tick(timeout) {
            self.timeout_ticks = draw_timeout(&self.tuning, random);
            self.timed_out = MOST_DOUBLINGS.min(self.timed_out + u32::from(is_candidate));
        } else if raft.role() == StateRole::PreCandidate
            && raft.election_elapsed().is_multiple_of(2 * self.tuning.heartbeat_ticks)
        {
            // Repeat the pre-vote, which disturbs nobody, so that a voter that has just started is asked soon.
            raft.campaign();
        }
    }

    pub fn note_vote_request(&mut self, request: &Message) {
        self.vote_requests.retain(|it| it.to != request.to);
        self.vote_requests.push(request.clone());
    }

    pub fn campaign_eagerly(&mut self) {
        self.eager_ticks = EAGER_FOR.div_duration_f32(self.tuning.tick) as u32;
    }

    pub fn campaign_if_eager<D: Disk>(&mut self, raft: &mut RaftNode<D>) {
        if raft.leader().is_some() {
            self.eager_ticks = 0;
        } else if self.eager_ticks > 0 && raft.role() != StateRole::Candidate && raft.is_voter() {
            raft.campaign();
        }
    }

    /// Lets all of the timeout pass but for these ticks.
    pub fn shorten_wait_to<D: Disk>(&self, raft: &mut RaftNode<D>, ticks: usize) {
        (ticks..self.timeout_ticks).for_each(|_| raft.tick_without_campaigning());
    }
}

fn draw_timeout(tuning: &ReplicaTuning, random: &mut impl Rng) -> usize {
    random.random_range(tuning.election_ticks..=tuning.election_ticks * 3 / 2)
}
