//! Joins an [`Annex`] to the rest of a replica: a leader feeds it, its owner stores it, and a log that reaches it takes its entries.

use raft::StateRole;
use raft::eraftpb::Message;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Now, ReplicaId};

use super::{Fork, Replica};
use crate::StateMachine;
use crate::annex::{Annex, AnnexAppend, Refusal};
use crate::codec::encode;
use crate::disk::{Disk, Entry, LogWrite};
use crate::hashes::{HashedPosition, Stamp, hashed_position};
use crate::io::{HostParts, LogWriter};
use crate::message::{AnnexMessage, Payload, RaftMessage};
use crate::saved::{SavedAnnex, SavedGroup};
use crate::starts::Start;
use crate::timeouts::ASK_AGAIN_AFTER;
use crate::witnessing::{Contacts, LogView};

/// The entries that a replica has asked of another's annex.
pub(super) struct Borrowing {
    lender: ReplicaId,
    next: u64,
    until: Now,
}

/// Entries of an annex, and what their holder knows of it.
struct Loan<'a> {
    entries: &'a [Entry],
    term: u64,
    commit: u64,
    last: HashedPosition,
    /// Those of the borrower's [lacked marks](crate::witnessing::Witnessing::lacked_marks) that the annex has.
    marks: &'a [HashedPosition],
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub fn restore_annex(&mut self, annex: Annex) {
        if annex.term() > self.raft.term() {
            self.raft.step_down(annex.term());
        }
        self.annex = Some(annex);
        self.show_annex();
    }

    /// Keeps the record of an annex whose entries were damaged, until the log or another annex has passed them. It tells
    /// [salvage](crate::Vote) that this disk has acknowledged more than it has.
    pub fn note_lost_annex(&mut self, log: &mut LogWriter, saved: SavedAnnex) {
        log.push(LogWrite::Clear(self.group.annex()));
        log.push(LogWrite::State(self.group.annex(), encode(&SavedGroup::Annex(saved))));
        self.has_lost_annex = true;
    }

    pub fn delete_annex(&mut self, log: &mut LogWriter) {
        if self.annex.take().is_some() | std::mem::take(&mut self.has_lost_annex) {
            log.push(LogWrite::Clear(self.group.annex()));
        }
        self.show_annex();
    }

    /// Rule 3. An annex that a mark contradicts is of a history that has lost.
    fn show_annex(&mut self) {
        let has_lost = |annex: &Annex| {
            let fence = self.witnessing.lacked_mark();
            fence.is_some_and(|(at, hash)| annex.hash_at(at.index).is_some_and(|own| own != hash))
        };
        let end = self.annex.as_ref().filter(|it| !has_lost(it) && !planted(Bug::HideAnnex)).map(Annex::last);
        self.witnessing.set_annex_end(end);
    }

    pub fn take_annex_message(
        &mut self,
        io: &mut HostParts,
        (from, start): (ReplicaId, Start),
        message: AnnexMessage,
    ) {
        match message {
            AnnexMessage::Append { append: RaftMessage(append), in_logs, has_committed } => {
                // A new shard's first commit must prove that a majority has its state.
                if has_committed || self.state().is_some() || planted(Bug::AnnexBeforeFirstCommit) {
                    self.store_in_annex(io, from, &append, in_logs)
                }
            }
            AnnexMessage::Stored { term, last } if self.leads_in(term) => {
                self.starts.count(from, start, self.lifecycle.state().map(|state| &state.membership));
                if LogView::of(&self.raft, self.state()).is_some_and(|log| log.contains(last)) {
                    self.raft.note_annexed(from, last.0.index);
                    self.annex_feeds.hear(io.now, term, from);
                    self.annex_feeds.note_stored(io.now, from, last.0.index);
                }
            }
            AnnexMessage::Wants { term, index } if self.leads_in(term) => {
                self.annex_feeds.note_wanted(from, index)
            }
            AnnexMessage::Stored { .. } | AnnexMessage::Wants { .. } => {}
            AnnexMessage::Offer { first, last } => {
                let is_of_use = |log: LogView<M, D>| first <= log.last().index + 1 && !log.contains(last);
                if self.borrowing.as_ref().is_none_or(|it| io.now > it.until)
                    && LogView::of(&self.raft, self.state()).is_some_and(is_of_use)
                {
                    self.borrow(io, from, first);
                }
            }
            AnnexMessage::Borrow { next, marks } => self.lend(io, from, next, marks),
            AnnexMessage::Loan { append: RaftMessage(append), last, marks } => {
                let first = append.entries.first().map(|it| it.index);
                let is_asked = |it: &Borrowing| (it.lender, Some(it.next)) == (from, first);
                if !self.borrowing.as_ref().is_some_and(is_asked) || !self.may_borrow() {
                    return;
                }
                let (entries, term, commit) = (&append.entries, append.term, append.commit);
                let taken =
                    self.take_loan(&io.witnesses, Loan { entries, term, commit, last, marks: &marks });
                if let Some(index) = taken {
                    reached("annex: lent to a member");
                    self.borrowing = None;
                    if index < last.0.index {
                        self.borrow(io, from, index + 1);
                    }
                }
            }
        }
    }

    fn leads_in(&self, term: u64) -> bool {
        self.is_active() && self.raft.role() == StateRole::Leader && self.raft.term() == term
    }

    /// Call it once Raft's new entries have been stamped.
    pub(super) fn feed_annexes(&mut self, io: &mut HostParts) {
        let has_committed = self.is_serving() || self.raft.commit_index() > self.raft.store().base().index;
        let term = self.raft.term();
        let may_feed = self.leads_in(term) && self.witnessing.has_sealed(term);
        let Some(state) = self.lifecycle.state().filter(|_| may_feed) else {
            return;
        };
        for (to, entries) in self.annex_feeds.poll(io.now, self.id.node, (&self.raft, &state.membership)) {
            let (commit, in_logs) = (self.raft.commit_index(), self.raft.index_in_logs_of_majority());
            let append = entries_message(term, commit, entries);
            let append = AnnexMessage::Append { append, in_logs: in_logs.min(commit), has_committed };
            self.send(io, to, Payload::Annex(append));
        }
    }

    /// It goes on while a snapshot is being installed, which touches neither the annex nor the term.
    fn store_in_annex(&mut self, io: &mut HostParts, from: ReplicaId, append: &Message, in_logs: u64) {
        let Message { term, commit, ref entries, .. } = *append;
        let is_led = (self.raft.term(), self.raft.leader()) == (term, Some(from));
        let Some(first) = entries.first().filter(|_| is_led && self.fork == Fork::None) else { return };
        // Raft's own appends are about to bring these, or to find out that the leader has forgotten some.
        let is_in_reach = first.index <= self.raft.commit_index()
            || self.hash_at(first.index - 1).is_some_and(|own| Some(own) == previous_hash(first))
            || (self.raft.last_position().term == term && first.index <= self.raft.last_index());
        if is_in_reach && first.index <= commit {
            return self.send(io, from, Payload::Annex(AnnexMessage::Wants { term, index: commit + 1 }));
        } else if is_in_reach || io.room.is_full() {
            return;
        }
        let is_spare = |last| last <= in_logs || planted(Bug::RestartAnnex);
        if self
            .annex
            .as_ref()
            .map(|it| it.last().0.index)
            .is_some_and(|it| it + 1 < first.index && is_spare(it))
        {
            reached("annex: given up for a later one");
            self.delete_annex(&mut io.log);
        }
        let append = AnnexAppend { term, commit, entries };
        let stored = match &mut self.annex {
            // A restart would have to read it all, and a borrower to apply it.
            Some(annex) if annex.bytes() > self.tuning.max_replay_bytes => return reached("annex: full"),
            Some(annex) => annex.append(append, &mut io.log),
            None => Annex::begin(self.group, self.id, append, &mut io.log).map(|annex| {
                tracing::info!(group = %self.group, "storing new entries ahead of the log, since the group needs this replica");
                self.annex.insert(annex).last()
            }),
        };
        self.show_annex();
        match stored {
            Ok(last) => {
                self.writes.add(io.log.next_job());
                self.send_once_saved(io, from, Payload::Annex(AnnexMessage::Stored { term, last }));
            }
            Err(Refusal::Wants(index)) => {
                self.send(io, from, Payload::Annex(AnnexMessage::Wants { term, index }))
            }
            Err(Refusal::LeaderHasForgotten) if self.is_active() => self.raft.step_down(term + 1),
            Err(Refusal::LeaderHasForgotten | Refusal::Contradicted) => {}
        }
    }

    /// Call it for a member that asks its partners, as one does that has no leader.
    pub fn offer_annex(&self, io: &mut HostParts, to: ReplicaId) {
        if let Some(annex) = self.annex.as_ref().filter(|_| !planted(Bug::KeepAnnexToItself)) {
            self.send(
                io,
                to,
                Payload::Annex(AnnexMessage::Offer { first: annex.first(), last: annex.last() }),
            );
        }
    }

    fn may_borrow(&self) -> bool {
        self.is_active()
            && self.state().is_some()
            && self.raft.role() != StateRole::Leader
            && !self.has_leader()
    }

    fn borrow(&mut self, io: &mut HostParts, lender: ReplicaId, next: u64) {
        if self.may_borrow() {
            let (next, marks) = (next.max(self.raft.commit_index() + 1), self.lacked_marks());
            self.borrowing = Some(Borrowing { lender, next, until: io.now + ASK_AGAIN_AFTER });
            self.send(io, lender, Payload::Annex(AnnexMessage::Borrow { next, marks }));
        }
    }

    fn lacked_marks(&self) -> Vec<HashedPosition> {
        LogView::of(&self.raft, self.state()).map_or_else(Vec::new, |log| self.witnessing.lacked_marks(&log))
    }

    fn lend(&self, io: &mut HostParts, to: ReplicaId, next: u64, mut marks: Vec<HashedPosition>) {
        let Some(annex) = &self.annex else { return };
        let entries = annex.read(self.raft.store().disk(), next, self.tuning.piece_bytes);
        marks.retain(|&mark| annex.contains(mark));
        let append = entries_message(annex.term(), annex.commit(), entries);
        self.send(io, to, Payload::Annex(AnnexMessage::Loan { append, last: annex.last(), marks }));
    }

    /// Moves the next entries of the replica's own annex into its log, and deletes an annex that the log has passed.
    pub(super) fn poll_annex(&mut self, io: &mut HostParts) {
        if self.has_lost_annex
            && self.annex.is_none()
            && self.has_caught_up()
            && self.raft.applied_index() <= self.raft.persisted_index()
        {
            return self.delete_annex(&mut io.log);
        }
        let (Some(annex), Some(log)) = (&self.annex, LogView::of(&self.raft, self.state())) else { return };
        let (last, persisted) = (annex.last(), self.raft.persisted_index());
        let has_lost = self.raft.commit_position().term > annex.term() && log.commit_index() <= persisted;
        if has_lost || (log.contains(last) && last.0.index <= persisted) {
            reached("annex: the log passed it");
            return self.delete_annex(&mut io.log);
        }
        // The entries of an earlier term need not be the present leader's.
        let leader = self.raft.leader().filter(|_| last.0.term == self.raft.term());
        let first = annex.first().max(log.commit_index() + 1);
        let joins = log.hash_at(first - 1).is_some_and(|own| annex.hash_at(first - 1) == Some(own));
        let has_memory = !(io.has_long_backlogs && self.is_choked());
        let is_ready =
            joins && has_memory && persisted == log.last().index && (leader.is_some() || self.may_borrow());
        let lacked = (first..=last.0.index).find(|&it| !is_ready || log.hash_at(it) != annex.hash_at(it));
        if let Some(next) = lacked.filter(|_| is_ready) {
            let entries = &annex.read(self.raft.store().disk(), next, self.tuning.piece_bytes);
            let marks = Vec::from_iter(self.lacked_marks().into_iter().filter(|&it| annex.contains(it)));
            let loan = Loan { entries, term: annex.term(), commit: annex.commit(), last, marks: &marks };
            if let Some((index, leader)) = self.take_loan(&io.witnesses, loan).zip(leader) {
                reached("annex: moved into the log");
                self.raft.acknowledge(leader, index);
            }
        }
        self.show_annex();
    }

    /// Adds the entries to the log if they follow it, as a late append of their leader would. Returns the index of the last.
    fn take_loan(&mut self, witnesses: &Contacts, loan: Loan) -> Option<u64> {
        let log = LogView::of(&self.raft, self.lifecycle.state())?;
        let (last, _) = hashed_position(loan.entries.last()?);
        let open = &loan.entries[loan.entries.partition_point(|it| it.index <= log.commit_index())..];
        let first = open.first()?;
        if log.hash_at(first.index - 1) != previous_hash(first) {
            return None;
        }
        let new = &open[open.iter().take_while(|it| log.contains(hashed_position(it))).count()..];
        if let Some(from) = new.first().map(|it| it.index).filter(|&index| index <= log.last().index) {
            let may_replace = self.witnessing.may_replace(witnesses, &log, from, (loan.last.0, loan.marks));
            let is_synced = self.raft.persisted_index() == self.raft.last_index();
            if !(may_replace && is_synced && self.raft.drop_uncommitted_from(from)) {
                return None;
            }
            reached("annex: replaced entries of a log");
        }
        if loan.term > self.raft.term() || self.raft.role() != StateRole::Follower {
            self.raft.step_down(loan.term);
        }
        if !new.is_empty() {
            self.witnessing.forget_unsent();
        }
        self.raft.append_borrowed(new, loan.commit.min(last.index));
        Some(last.index)
    }
}

fn previous_hash(entry: &Entry) -> Option<tollgate_topology::LogHash> {
    Stamp::of(entry).map(|stamp| stamp.previous)
}

fn entries_message(term: u64, commit: u64, entries: Vec<Entry>) -> RaftMessage {
    RaftMessage(Box::new(Message { term, commit, entries: entries.into(), ..Message::default() }))
}
