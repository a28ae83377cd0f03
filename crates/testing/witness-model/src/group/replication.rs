//! What replicas send each other: entries, snapshots and commit indexes.

use super::state::{Replica, State};
use super::{Case, Rule, Step};
use crate::log::{ENTER_JOINT, LEAVE_JOINT, Log, ROSTER};

impl Case {
    /// How far two logs seem to agree, where this rule would compare their hashes.
    fn agreed(&self, rule: Rule, a: Log, b: Log) -> u8 {
        if self.has(rule) { a.shared_len(b) } else { a.terms().shared_len(b.terms()) }
    }

    fn follow(state: &mut State, at: usize, term: u8) -> bool {
        let it = &mut state.replicas[at];
        let follows = it.term < term || (it.term == term && it.leader.is_none());
        if follows {
            (it.has_voted, it.term) = (it.has_voted && it.term == term, term);
            state.depose(at);
        }
        follows
    }

    pub(super) fn append(&self, state: &mut State, from: usize, to: usize) {
        let (sender @ Replica { term, log, .. }, own) = (state.replicas[from], state.replicas[to].log);
        let shared = self.agreed(Rule::HashInAppends, log, own);
        let overwrites = shared < log.len() && shared < own.len();
        let refuses = overwrites && own.position().0 == term && self.has(Rule::NoOverwriteWithinTerm);
        if refuses || !Self::follow(state, to, term) {
            return;
        }
        let it = &mut state.replicas[to];
        if shared < log.len() {
            // Its commit index protects nothing, since a crash may have lost that.
            (it.commit, it.log) = (it.commit.min(shared), own.spliced(shared, log));
        }
        (it.told, it.unsent) = (None, 0);
        let (node, leader) = (it.node, state.leader(from));
        let mut matched = leader.matched;
        (matched[usize::from(node)], matched[usize::from(sender.node)]) = (log.len(), log.len());
        let holders = |index: u8| (0..4).filter(|&it| matched[it] >= index).fold(0, |set, it| set | 1 << it);
        let stored = matched.into_iter().filter(|&it| self.is_majority(&sender, holders(it)));
        leader.stored = stored.fold(leader.stored, u8::max);
        if self.moved.is_some() {
            leader.matched = matched.map(|it| if it > leader.stored { it } else { 0 });
        }
        if self.followers_commit || self.moved.is_some() {
            state.commit(to, sender.commit);
        }
    }

    /// A heartbeat, whose reply shows where the voter's log ends.
    fn muster(state: &mut State, from: usize, to: usize) {
        let (leader, voter) = (state.replicas[from], state.replicas[to]);
        let shown = voter.log.prefix(voter.log.len() - voter.unsent);
        let is_settled = shown.len() <= leader.commit || shown.position() <= leader.committed().position();
        if Self::follow(state, to, leader.term) && (is_settled || leader.log.extends(shown)) {
            state.leader(from).unmustered &= !(1 << voter.node);
        }
    }

    fn send_snapshot(&self, state: &mut State, from: usize, to: usize) {
        let (snapshot, term) = (state.replicas[from].committed(), state.replicas[from].term);
        if snapshot.len() > state.replicas[to].commit && Self::follow(state, to, term) {
            if self.agreed(Rule::HashInSnapshots, snapshot, state.replicas[to].log) < snapshot.len() {
                state.replicas[to].log = snapshot;
            }
            state.commit(to, snapshot.len());
        }
    }

    /// A commit index that comes with a vote, or from a replica that has been removed.
    pub(super) fn learn_commit(&self, state: &mut State, at: usize, sender: Replica) {
        let own = state.replicas[at];
        let agrees = self.agreed(Rule::HashWithCommitIndex, sender.log, own.log) >= sender.commit;
        if agrees && sender.commit > own.commit {
            if sender.term > own.term && self.has(Rule::CommitComesWithTerm) {
                Self::follow(state, at, sender.term);
            }
            state.commit(at, sender.commit);
        }
    }

    pub(super) fn tell_commit(&self, state: &State, from: usize, out: &mut Vec<(Step, State)>) {
        for to in self.partners(state, from).filter(|_| self.followers_commit) {
            let next = state.after(|it| self.learn_commit(it, to, state.replicas[from]));
            out.push((Step::TellsCommit { from, to }, next));
        }
    }

    pub(super) fn lead(&self, state: &State, at: usize, out: &mut Vec<(Step, State)>) {
        let Replica { log, term, tag, commit, leader: Some(leader), .. } = state.replicas[at] else { return };
        for to in self.partners(state, at).filter(|_| self.followers_commit) {
            out.push((
                Step::SendsSnapshot { from: at, to },
                state.after(|it| self.send_snapshot(it, at, to)),
            ));
        }
        for to in self.partners(state, at).filter(|_| leader.unmustered != 0) {
            out.push((Step::Musters { from: at, to }, state.after(|it| Self::muster(it, at, to))));
        }
        if leader.seals_left > 0 {
            return;
        }
        for to in self.partners(state, at) {
            out.push((Step::Appends { from: at, to }, state.after(|it| self.append(it, at, to))));
        }
        let changes_of_members = [ENTER_JOINT, LEAVE_JOINT];
        if changes_of_members.iter().any(|&it| log.index_of(it) > Some(commit)) {
            return;
        }
        let propose = |tag: u8| state.after(|it| it.replicas[at].log = log.with(term, tag));
        if state.payments < self.payments {
            out.push((Step::Pays(at), State { payments: state.payments + 1, ..propose(tag) }));
        }
        if self.moved.is_some() && log.prefix(commit).position().0 == term {
            let next = changes_of_members.into_iter().find(|&it| log.index_of(it).is_none());
            out.extend(next.map(|tag| (Step::ProposesMembers(at), propose(tag))));
        }
        let (roster, trio) = (leader.mark.number.0, self.replaced_witnesses..self.replaced_witnesses + 3);
        let differs =
            || state.witnesses[trio.clone()].iter().any(|it| it.named_by & log.name_of(roster) == 0);
        if state.changes < self.changes && log.roster() == roster && differs() {
            let changes = state.changes + 1;
            let mut next = State { changes, ..propose(ROSTER + changes) };
            for it in &mut next.witnesses[trio] {
                it.member_of |= 1 << changes;
                it.named_by |= 1 << changes;
            }
            out.push((Step::ProposesRoster(at), next));
        }
    }
}
