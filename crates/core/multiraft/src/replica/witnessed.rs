//! Joins [`Witnessing`](crate::witnessing::Witnessing) to the rest of a replica: its messages, its members and its proposals.

use std::collections::BTreeSet;

use raft::StateRole;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Now, ReplicaId, WitnessId};
use tollgate_witness_rules::WitnessStart;

use super::Replica;
use crate::StateMachine;
use crate::codec::encode;
use crate::disk::Disk;
use crate::group_entry::GroupEntry;
use crate::io::HostParts;
use crate::message::Payload;
use crate::timeouts::ALIVE_FOR;
use crate::witnessing::{Answer, Contacts, LogView};

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn take_mark_answer(&mut self, now: Now, witnesses: &mut Contacts, answer: Answer) {
        if !self.is_removed() && !self.has_forked() {
            self.witnessing.take_answer((witnesses, now), (&mut self.raft, self.lifecycle.state()), answer);
            self.stop_serving_if_deposed(now);
        }
    }

    pub fn witnesses(&self) -> Vec<WitnessId> {
        LogView::of(&self.raft, self.state()).map_or_else(Vec::new, |log| log.witnesses())
    }

    pub fn hear_of_witnesses(&mut self, witnesses: Vec<WitnessId>) {
        self.witnessing.hear_of_witnesses(witnesses);
    }

    pub fn hear_of_witness_starts(&mut self, now: Now, starts: Vec<WitnessStart>) {
        self.witnessing.hear_of_starts(now, starts);
    }

    /// The leader may be cut off from a witness that has restarted, which counts for nothing until a roster names it.
    fn tell_of_witness_starts(&self, io: &mut HostParts) {
        let leader = self.raft.leader().filter(|&id| id != self.id);
        let Some((leader, roster)) = leader.zip(self.state().map(|it| &it.roster)) else { return };
        let serving = roster.ids().filter_map(|id| io.witnesses.serving(io.now, id));
        let unnamed = Vec::from_iter(serving.filter(|&it| !roster.names(it)));
        if !unnamed.is_empty() && unnamed.len() <= roster.seats.len() / 2 {
            self.send(io, leader, Payload::WitnessStarts(unnamed));
        }
    }

    pub fn hear_fitness(&mut self, now: Now, from: ReplicaId, is_fit_to_lead: bool) {
        _ = if is_fit_to_lead {
            self.fit_members.insert(from.node, now)
        } else {
            self.fit_members.remove(&from.node)
        };
    }

    /// A replica that cannot campaign never forgets a dead leader.
    pub(super) fn has_leader(&self) -> bool {
        self.raft.leader().is_some() && self.raft.election_elapsed() <= self.tuning.election_ticks
    }

    pub(super) fn tick_witnessing(&mut self, io: &mut HostParts) {
        let has_leader = self.has_leader();
        let (witnessing, contacts) = (&mut self.witnessing, &mut io.witnesses);
        witnessing.tick((contacts, io.now), (&mut self.raft, self.lifecycle.state()), has_leader);
        let must_give_way = match self.raft.role() {
            StateRole::Leader => {
                witnessing.stalled_by(io.now).is_some_and(|roster| !contacts.reach(io.now, roster))
                    && self.other_voters().any(|voter| {
                        self.fit_members.get(&voter.node).is_some_and(|&at| io.now <= at + ALIVE_FOR)
                    })
            }
            StateRole::Candidate | StateRole::PreCandidate => !witnessing.may_lead(&self.raft),
            StateRole::Follower => false,
        };
        if must_give_way {
            reached("witnesses: a leader or candidate gave way");
            self.raft.step_down(self.raft.term());
        }
        self.stop_serving_if_deposed(io.now);
        self.propose_roster(io.now, &mut io.witnesses);
        self.tell_of_witness_starts(io);
        self.ask_partners(io, has_leader);
        self.try_join();
    }

    /// Called when the host takes a new abandonment. The witnesses that are left may never have seen this leader's seals.
    pub fn stand_again_if_witnesses_are_few(&mut self, now: Now, witnesses: &Contacts) {
        let log = LogView::of(&self.raft, self.lifecycle.state());
        if let Some(log) = log
            && self.witnessing.note_abandonment(witnesses, &log)
            && self.raft.role() == StateRole::Leader
            && !planted(Bug::LeadThroughAbandon)
        {
            self.raft.step_down(self.raft.term());
            self.stop_serving(now);
        }
    }

    /// Whether a leader has yet to compare its state with the archive, which is the second line against old disks on its witnesses.
    /// It names their new starts only after that, so a successor must compare too.
    pub(super) fn awaits_archive(&mut self, witnesses: &Contacts) -> bool {
        let is_serving = self.is_serving();
        self.state_mut().filter(|_| is_serving).is_some_and(|state| {
            let doubts = witnesses.have_most_restarted(&state.roster);
            !state.machine.check_archive(doubts.then(|| witnesses.last_incarnations(&state.roster)))
        })
    }

    /// Whether a leader should refuse requests. Slow witnesses get the time of two of their answers more, since a mark may
    /// wait for the sync that is under way before its own.
    pub(super) fn are_witnesses_overdue(&self, now: Now, witnesses: &Contacts) -> bool {
        let was_stalled = |at| self.witnessing.stalled_by(at).is_some();
        was_stalled(now) && was_stalled(now.saturating_sub(2 * witnesses.usual_delay()))
    }

    fn propose_roster(&mut self, now: Now, witnesses: &mut Contacts) {
        let hears_every_voter =
            self.other_voters().all(|voter| self.leadership(now).is_some_and(|it| it.is_alive(voter)));
        let may_propose = self.is_serving() && !self.raft.is_changing() && !self.awaits_archive(witnesses);
        let log = LogView::of(&self.raft, self.lifecycle.state()).filter(|_| may_propose);
        if let Some(log) = log
            && let Some(seats) = self.witnessing.next_seats((witnesses, now), &log, hears_every_voter)
        {
            tracing::info!(group = %self.group, ?seats, "proposing a roster");
            self.raft
                .propose(encode(&GroupEntry::Witnesses(seats)), Vec::new())
                .expect("a serving leader may propose");
        }
    }

    /// The members that have yet to answer this start.
    fn awaited_members(&self) -> impl Iterator<Item = ReplicaId> {
        let is_awaited = |&id: &ReplicaId| self.witnessing.startup().awaits(id);
        self.newest_membership().members.iter().map(|it| it.id).filter(|&id| id != self.id).filter(is_awaited)
    }

    /// Asks at the start, and whenever there is no leader. The answers also tell of commits that no leader is left to announce, and
    /// nodes outside the group tell if it has moved on.
    fn ask_partners(&mut self, io: &mut HostParts, has_leader: bool) {
        let (is_silent, mut asked) =
            (self.is_silent(&io.standing), BTreeSet::from_iter(self.awaited_members()));
        let startup = self.witnessing.startup_mut();
        if is_silent || !startup.tick(self.tuning.tick) {
            return;
        }
        let request =
            Payload::RecoveryRequest { round: startup.round(), committed: self.raft.commit_position() };
        asked.extend(startup.senders());
        // A leader that never seals must not make their answers lapse.
        if !startup.has_caught_up() {
            asked.extend(self.other_voters());
        }
        if !has_leader {
            let members = self.newest_membership();
            asked.extend(members.members.iter().map(|it| it.id).filter(|&id| id != self.id));
            io.outbox.ask_non_members(io.now, self.group, members);
        }
        asked.into_iter().for_each(|id| self.send_once_saved(io, id, request.clone()));
    }

    pub(super) fn try_join(&mut self) {
        let members = self.newest_membership();
        let have_voters_answered = members.includes(self.id)
            && self.awaited_members().all(|id| members.voters().all(|voter| voter != id));
        if have_voters_answered && self.awaited_members().next().is_none() {
            self.witnessing.startup_mut().note_known_to_all();
        }
        let Some(term) = self.witnessing.startup_mut().try_join(have_voters_answered) else {
            return;
        };
        self.raft.step_down(term);
        self.raft.abstain();
        if !have_voters_answered {
            reached("witnesses: a replica started without a partner");
            // The wait has used up an election timeout. A partner that already stands gets the time to ask once more.
            self.election.shorten_wait_to(&mut self.raft, 3 * self.tuning.heartbeat_ticks);
        }
    }
}
