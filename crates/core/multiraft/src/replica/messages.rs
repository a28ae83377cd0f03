//! Passing a message through the replica's parts to Raft, and one from Raft to its recipient.

use raft::eraftpb::{Message, MessageType};
use raft::{SnapshotStatus, StateRole};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{IdRange, Now, Position, ReplicaId, Slowness};

use super::election::Lateness;
use super::leadership::CAUGHT_UP_ENTRIES;
use super::{Replica, URGENT};
use crate::StateMachine;
use crate::disk::Disk;
use crate::hashes::HashedPosition;
use crate::io::{HostParts, NodeCondition, Standing};
use crate::message::{ACKNOWLEDGEMENT_FOLLOWS, Envelope, Payload, RaftMessage};
use crate::starts::Start;
use crate::witnessing::Forked;

/// In an append's context: no majority is current without its recipient. Since format [`NEEDED_FORMAT`].
const NEEDED: u8 = b'+';
const NEEDED_FORMAT: u16 = 28;

impl<M: StateMachine, D: Disk> Replica<M, D> {
    /// Whether to drop a leader's message that a much later one has overtaken. Each would reset the election timer, so a trickle
    /// of old ones would hide the leader's death.
    pub fn is_overtaken(&mut self, now: Now, message: &Message, sent_ms: u64) -> bool {
        match self.election.judge_lateness(now, message, sent_ms) {
            Lateness::Timely => return false,
            Lateness::AlwaysOvertaken if message.term == self.raft.term() => {
                self.raft.step_down(message.term + 1);
                self.stop_serving(now);
            }
            Lateness::Overtaken | Lateness::AlwaysOvertaken => {}
        }
        // One of an earlier term resets no timer, and its reply deposes the sender.
        message.term >= self.raft.term()
    }

    pub fn step(
        &mut self,
        io: &mut HostParts,
        (mut message, compared): (Message, Option<HashedPosition>),
        sender: Start,
        may_fetch: &dyn Fn(IdRange) -> Option<M>,
    ) {
        if !self.is_active() || self.would_choke_on(&message, io.has_long_backlogs) {
            return;
        }
        match self.witnessing.admit((&mut self.raft, self.lifecycle.state()), &mut message, compared) {
            Ok(true) => {}
            Ok(false) => return,
            Err(Forked) => return self.stop_for_fork(io.now, &mut io.log),
        }
        if self.raft.role() == StateRole::Leader {
            self.annex_feeds.hear(io.now, self.raft.term(), ReplicaId::from_raft(message.from));
        }
        if let Some(serving) = self.lifecycle.serving_mut() {
            serving.hear(io.now, &message, compared.map(|(position, _)| position));
        }
        let members = self.lifecycle.state().map(|state| &state.membership);
        self.starts.count(ReplicaId::from_raft(message.from), sender, members);
        let may_campaign = self.may_campaign(io.now, &io.condition);
        let speed = self
            .slowness
            .compare_speed(self.stated_slowness(&io.condition), ReplicaId::from_raft(message.from).node);
        if !self.election.hear(io.now, (&mut self.raft, members), &message, may_campaign, speed) {
            return;
        }
        match message.msg_type {
            MessageType::MsgAppend => {
                self.leaders_word.commit = message.commit;
                if message.term >= self.raft.term() {
                    self.backlog.hear_append(io.now, &message.entries, message.context.contains(&URGENT));
                    let index = message.index.max(message.commit);
                    self.witnessing.startup_mut().hear_leader(Position { term: message.term, index });
                }
            }
            MessageType::MsgHeartbeat => self.leaders_word.copied_by_all = message.index,
            // A candidate that learns of a committed change of membership gives up, which would leave the group without
            // a leader. So we wait to hear of the commit from the leader, which repeats this message.
            MessageType::MsgTimeoutNow if io.condition.is_stopping() || self.has_open_change() => return,
            MessageType::MsgTimeoutNow => self.slowness.keep_term(message.term + 1),
            MessageType::MsgSnapshot if !self.take_offer(io, &message, may_fetch) => return,
            _ => {}
        }
        if self.raft.role() != StateRole::Candidate || self.writes.is_empty() || planted(Bug::WinUnsynced) {
            self.raft.step(message);
        } else if let Some(message) = self.early_votes.screen(self.raft.term(), message) {
            self.raft.step(message);
        }
    }

    /// A [choked](Self::is_choked) follower drops new entries, which its leader sends again, so it only falls behind. If the leader
    /// cannot do without it, it stores them while its lane has memory for unapplied entries.
    fn would_choke_on(&self, message: &Message, has_long_backlogs: bool) -> bool {
        let is_needed = || message.context.iter().any(|flag| [URGENT, NEEDED].contains(flag));
        message.msg_type == MessageType::MsgAppend
            && !message.entries.is_empty()
            && self.is_choked()
            && (has_long_backlogs || !is_needed())
    }

    /// A voter's disk is [slow](super::hung_disk), and the candidate keeps its term meanwhile.
    pub fn await_vote(&mut self, term: u64) {
        if self.raft.role() == StateRole::Candidate && self.raft.term() == term {
            self.raft.cap_election_elapsed(0);
        }
    }

    pub fn hear_slowness(&mut self, now: Now, from: ReplicaId, slowness: Option<Slowness>) {
        self.slowness.hear(now, from.node, slowness, self.raft.leader() == Some(from));
    }

    /// Whether it has much to fetch or to apply.
    pub fn is_behind(&self) -> bool {
        self.raft.applied_index() + CAUGHT_UP_ENTRIES < self.raft.commit_index().max(self.leaders_word.commit)
    }

    /// It is `None` if this replica would refuse the leadership, or would first have much to catch up with.
    fn stated_slowness(&self, condition: &NodeCondition) -> Option<Slowness> {
        let is_behind = self.is_behind() || self.is_team_behind;
        let is_willing =
            self.is_active() && self.witnessing.may_soon_lead(&self.raft) && !condition.is_stopping();
        condition.slowness_as_successor().filter(|_| is_willing && !is_behind)
    }

    /// Whether this leader can commit nothing until the recipient has stored many more entries than these.
    fn is_waiting_for_backlog(&self, now: Now, append: &Message) -> bool {
        append.index + append.entries.len() as u64 + CAUGHT_UP_ENTRIES < self.raft.commit_index()
            && self.leadership(now).is_none_or(|it| !it.has_current_majority())
    }

    pub(super) fn send_raft(&mut self, io: &mut HostParts, mut message: Message, after_sync: bool) {
        if message.msg_type == MessageType::MsgSnapshot {
            // Reporting failure makes `raft` repeat the offer after each heartbeat, so we need no state of our own to
            // repeat it.
            self.raft.report_snapshot(message.to, SnapshotStatus::Failure);
            self.prepare_offer(io.now, &mut message);
        }
        if !self.witnessing.may_send(&message) {
            return;
        }
        if message.msg_type == MessageType::MsgAppend {
            let to = ReplicaId::from_raft(message.to);
            // `raft` neither sets nor reads an append's context.
            if self.is_waiting_for_backlog(io.now, &message) {
                message.context = vec![URGENT].into();
            } else if io.format.uses(NEEDED_FORMAT) && self.leadership(io.now).is_none_or(|it| it.needs(to)) {
                message.context = bytes::Bytes::from_static(&[NEEDED]);
            }
        }
        if message.msg_type == MessageType::MsgHeartbeat {
            // `raft` neither sets nor reads a heartbeat's index or its `log_term`.
            message.index = self.copied_by_all(io.now);
            message.log_term = self.raft.term_at(message.commit).unwrap_or(0);
        }
        if message.msg_type == MessageType::MsgRequestVote {
            self.election.note_vote_request(&message);
        }
        if message.msg_type == MessageType::MsgHeartbeatResponse
            && self.disk_watch.is_hung(io.now, io.log.synced())
            && !self.raft.is_voter()
        {
            return;
        }
        // A heartbeat's reply promises nothing about the disk. It goes at once, so a slow sync causes no election.
        let after_sync = after_sync && message.msg_type != MessageType::MsgHeartbeatResponse;
        let to = ReplicaId::from_raft(message.to);
        let has_unsent = || self.writes.held().any(|it| it.to == to);
        if message.msg_type == MessageType::MsgHeartbeatResponse && has_unsent() {
            message.index = ACKNOWLEDGEMENT_FOLLOWS;
        }
        // A starved voter's next tick, at which it would say so, may come after the candidate has given up.
        let is_vote = message.msg_type == MessageType::MsgRequestVoteResponse && !message.reject;
        if is_vote && io.condition.missed_ticks() > 0 && !self.writes.is_empty() {
            self.send(io, to, Payload::VoteFollows { term: message.term });
        }
        let payload = Payload::Raft(RaftMessage(Box::new(message)));
        if after_sync { self.send_once_saved(io, to, payload) } else { self.send(io, to, payload) }
    }

    /// Sends the payload once all that this replica has written is synced.
    pub fn send_once_saved(&mut self, io: &mut HostParts, to: ReplicaId, payload: Payload) {
        if let Some(envelope) = self.address(io, to, payload).and_then(|it| self.writes.hold(it)) {
            io.outbox.post(io.now, self.group, envelope);
        }
    }

    pub(super) fn send(&self, io: &mut HostParts, to: ReplicaId, payload: Payload) {
        if let Some(envelope) = self.address(io, to, payload) {
            io.outbox.post(io.now, self.group, envelope);
        }
    }

    fn address(&self, io: &mut HostParts, to: ReplicaId, payload: Payload) -> Option<Envelope> {
        if self.is_silent(&io.standing) {
            return None;
        }
        let envelope = io.outbox.address(io.now, &mut io.draws, (self.group, self.id, to), payload)?;
        // An uninitialized replica may be the first to write to another, and has only heard of the members.
        let members = self.membership().into_iter().chain([&self.heard]).flat_map(|it| &it.members);
        let is_new_member = members.filter(|it| it.id == to).any(|it| match planted(Bug::SkipForAnyStart) {
            true => it.added_during.is_some(),
            false => it.added_during == Some(envelope.recipient),
        });
        let compared = match &envelope.payload {
            Payload::Raft(RaftMessage(message)) => self.entry_to_compare(message),
            _ => None,
        };
        Some(Envelope {
            is_new_member,
            compared,
            starts: self.starts.latest().clone(),
            slowness: self.stated_slowness(&io.condition),
            is_fit_to_lead: self.is_fit_to_lead(),
            ..envelope
        })
    }

    /// Whether it sends nothing, while its process [checks its standing](crate::io::Standing).
    pub(super) fn is_silent(&self, standing: &Standing) -> bool {
        !self.has_joined() && standing.silences(self.group)
    }
}
