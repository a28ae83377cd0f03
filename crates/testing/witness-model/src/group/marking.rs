//! A leader and its witnesses.

use super::state::{COUNTS, IS_NAMED, IS_OWN, Leader, Mark, Replica, State};
use super::{Case, Rule, Step};
use crate::Harm;
use crate::log::{ENTER_JOINT, LEAVE_JOINT, Log};

/// Rival leaders could outbid each other for ever.
const HIGHEST_COUNT: u8 = 9;

impl Case {
    pub(super) fn rank_of(&self, mark: Mark) -> (u8, u8) {
        if self.has(Rule::Ranks) { (mark.number.0, mark.rank) } else { (0, 0) }
    }

    /// The rosters whose witnesses a replica asks, when it is in this one.
    pub(super) fn asked(&self, log: Log, roster: u8) -> u8 {
        let last = if self.has(Rule::ReadsNextTrio) { log.roster() } else { roster };
        (roster..=last).fold(0, |names, it| names | log.name_of(it))
    }

    fn markable(&self, replica: &Replica, leader: Leader, roster: u8) -> Log {
        let Replica { log, commit, .. } = *replica;
        let stored = if self.has(Rule::MajorityBeforeMark) { leader.stored } else { log.len() };
        let stops = self.moved.is_some() && self.has(Rule::MarkStopsAtMembers);
        let changes =
            [ENTER_JOINT, LEAVE_JOINT].into_iter().filter(|_| stops).filter_map(|it| log.index_of(it));
        let stored = changes.filter(|&it| it > commit).fold(stored, u8::min);
        let wanted = if leader.seals_left > 0 { leader.floor } else { leader.floor.max(stored) };
        log.prefix(wanted.min(log.end_of(roster).unwrap_or(wanted)))
    }

    pub(super) fn send(&self, state: &mut State, at: usize, number: (u8, u8)) {
        state.forget_replies(at);
        let (replica, it) = (state.replicas[at], state.leader(at));
        let (leader, log) =
            (replica.log.up_to_first_of(replica.term), self.markable(&replica, *it, number.0));
        it.mark = Mark { number, rank: it.rank.1, leader, log };
        (it.is_waiting, it.is_stale) = (true, false);
    }

    /// The leader's request comes to a witness. One of a later roster is only read.
    pub(super) fn reach(&self, state: &mut State, at: usize, witness: usize, replied: bool) {
        if state.witnesses[witness].is_abandoned || state.leader(at).unmustered != 0 {
            return;
        }
        let (replica, sent) = (state.replicas[at], state.leader(at).mark);
        let (roster, count) = sent.number;
        let (name, it) = (replica.log.name_of(roster), &mut state.witnesses[witness]);
        let (is_member, is_named) = (it.member_of & name != 0, it.named_by & name != 0);
        if is_member && sent.number > it.mark.number {
            it.mark = sent;
        }
        if !replied || it.member_of & self.asked(replica.log, roster) == 0 {
            return;
        }
        let (reply, rank, leader) = (it.mark, self.rank_of(it.mark), state.leader(at));
        let term = reply.leader.position().0;
        let is_barred = (term > replica.term && self.has(Rule::TermInMark))
            || (term == replica.term && reply.leader != sent.leader && self.has(Rule::LeaderHashInMark));
        if is_barred || (rank >= leader.rank && !replica.contains(reply)) {
            return;
        }
        if reply.number.0 > roster && leader.seals_left > 0 {
            leader.seals_left = self.seals();
        }
        if rank > leader.rank {
            (leader.rank, leader.floor) = (rank, replica.commit);
        }
        if rank == leader.rank {
            leader.floor = leader.floor.max(reply.log.len());
        }
        if reply.number > sent.number {
            return self.send(state, at, reply.number);
        }
        if is_member {
            state.witnesses[witness].replies[at] =
                COUNTS | if reply == sent { IS_OWN } else { 0 } | if is_named { IS_NAMED } else { 0 };
        }
        let replies = state.witnesses.each_ref().map(|it| it.replies[at]);
        if state.is_quorum(replies, IS_OWN) {
            self.choose(state, at);
        } else if state.is_quorum(replies, COUNTS) {
            self.send(state, at, (roster, count + 1));
        }
    }

    pub(super) fn seals(&self) -> u8 {
        if self.has(Rule::Seal) { 1 + u8::from(self.has(Rule::SecondSeal)) } else { 0 }
    }

    /// A quorum holds the leader's own mark.
    fn choose(&self, state: &mut State, at: usize) {
        state.forget_replies(at);
        let Replica { log, term, .. } = state.replicas[at];
        let Leader { seals_left, stored, is_stale, mark, .. } = *state.leader(at);
        let ((roster, count), marked) = (mark.number, mark.log.len());
        let own = if self.has(Rule::CommitsBeforeOwnEntry) { stored } else { marked };
        if seals_left == 0 && marked <= stored && log.prefix(own).position().0 == term {
            state.commit(at, marked);
        }
        let ends_roster = log.end_of(roster) == Some(marked);
        if is_stale && !ends_roster {
            state.harm = Some(Harm::StaleRead);
        }
        if seals_left == 1 {
            state.replicas[at].unsent = 0;
        }
        state.has_left_first_trio |= roster > 0 && self.replaced_witnesses > 0;
        let leader = state.leader(at);
        (leader.is_waiting, leader.is_stale) = (false, false);
        leader.rank = self.rank_of(Mark { rank: term, ..mark });
        leader.seals_left = seals_left.saturating_sub(1);
        if leader.seals_left > 0 {
            self.send(state, at, (roster, count + 1));
        } else if ends_roster {
            let rank = if seals_left > 0 { 0 } else { term };
            leader.rank = self.rank_of(Mark { number: (roster + 1, 1), rank, ..mark });
            leader.seals_left =
                if seals_left > 0 && self.has(Rule::SealInNewestRoster) { self.seals() } else { 0 };
            self.send(state, at, (roster + 1, 1));
        }
    }

    pub(super) fn ask_witnesses(&self, state: &State, at: usize, out: &mut Vec<(Step, State)>) {
        let replica = &state.replicas[at];
        let Some(leader) = replica.leader else { return };
        let Mark { number: (roster, count), log, .. } = leader.mark;
        if leader.is_waiting && count <= HIGHEST_COUNT {
            let asked = self.asked(replica.log, roster);
            for witness in (0..6).filter(|&it| state.witnesses[it].member_of & asked != 0) {
                for replied in [true, false] {
                    let next = state.after(|it| self.reach(it, at, witness, replied));
                    out.push((Step::Reaches { from: at, witness, replied }, next));
                }
            }
        }
        if !leader.is_waiting && self.markable(replica, leader, roster) != log {
            out.push((Step::Marks(at), state.after(|it| self.send(it, at, (roster, count + 1)))));
        }
        // Only a read that would be wrong is worth following.
        let is_wrong = replica.committed().position().0 == replica.term && !log.extends(state.acked);
        let is_confirmed = || self.partners(state, at).any(|it| state.replicas[it].term <= replica.term);
        if is_wrong && !leader.is_stale && (is_confirmed() || !self.has(Rule::MajorityConfirmsReads)) {
            let mut next = state.after(|it| it.forget_replies(at));
            *next.leader(at) = Leader { is_waiting: true, is_stale: true, ..leader };
            out.push((Step::Reads(at), next));
        }
    }
}
