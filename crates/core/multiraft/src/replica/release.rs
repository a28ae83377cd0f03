//! Releasing entries: when anybody may be told of them.
//!
//! A committed entry may be on two disks only, and both may go back in time. Or one of them may have a twin that never hears
//! of it. So answers wait until their entry is *released*, which a leader brings about in one of two ways.
//!
//! - In a **round** it writes its [mark](Mark) to the archive, and *then* reads those of the members. The round passes if its
//!   log contains them all. Of two leaders with different histories, the one that reads last sees the other's mark.
//! - By the **shortcut**, every voter has acknowledged the entry. That alone does not show that an earlier term's released
//!   entries are still there, so it counts only after a round in this term and with these voters, unless the leader
//!   [inherits](super::inherit) the right. Nor does it help if several voters forget, so a leader uses that right only while
//!   the archive is [out](crate::archive_outage), and goes on trying rounds meanwhile.
//!
//! Two rounds must meet. So one that only some of the archive's stores have answered counts only once every voter has the
//! marked entry. It does not count at all for the entry that drops a voter or begins an era, or while an overwritten entry may have been released,
//! since the store that answers may have gone back in time. And a group changes its members only after a round has covered the last change.
//!
//! A read needs a reading of the marks that began after it, in every store. If every voter confirms it, one store is enough, or
//! none while the shortcut is open.
//!
//! A leader that meets a mark which it lacks stops serving, and so does one that finds [marks missing](super::missing_marks). It stays Raft's leader, since an election would only put new marks
//! above those of the true history.

use std::collections::VecDeque;
use std::time::Duration;

use raft::StateRole;
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{Losses, Mark, Marks, Membership, NodeId, Now, Position, ReplicaId, era};

use super::old_tail::OldTail;
use super::{HashedPosition, MarkCheck, Replica};
use crate::disk::{Disk, Entry};
use crate::hashes::Stamp;
use crate::io::HostContext;
use crate::timeouts::{
    ALIVE_FOR, READ_MARKS_AGAIN_AFTER, REPORT_REFUSAL_AFTER, RETRY_MARKS_AFTER, ROUND_IS_FRESH_FOR,
    STALLED_AFTER, VOTER_MISSING_AFTER,
};
use crate::{Release, RoundOutcome, StateMachine};

/// A leader proposes nothing while this many entries are applied and not released, except for one after each
/// [new start](super::new_starts) of a voter. Each replica keeps a hash for each.
pub(super) const MAX_UNRELEASED_ENTRIES: u64 = 1024;
/// A follower remembers this many released entries that it has yet to apply.
const MAX_ANNOUNCED: usize = 4;

/// Why a leader has for some time been unable to answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Hold {
    /// Its rounds fail or hang, and it may not take the shortcut. It needs every store while some voters are `missing`.
    Archive { missing: Vec<NodeId> },
    /// The archive has this mark, and the leader's log does not.
    OtherHistory(Mark),
    /// The archive has lost the marks of these nodes.
    MarksMissing(Vec<NodeId>),
    /// These nodes may hold the shard, which a replay has made again here, or whose loss a vouch for the whole disk would accept.
    /// There are none if the archive could not be searched.
    MayExistOn(Vec<NodeId>),
    /// A vouch for the whole disk would accept a loss, once this node has the directory's present routes.
    DirectoryUnheard,
}

/// What a leader knows towards releasing its entries. It ends with the term.
pub(super) struct Releaser {
    term: u64,
    /// The highest index that a round of this term has covered.
    checked: u64,
    /// The shortcut needs a round that covers this index.
    shortcut_from: u64,
    inherits: Inherits,
    /// A term's first round only reads. The loser of a fork then adds no mark that would stop the winner.
    has_read_marks: bool,
    round: Option<Round>,
    /// Rounds repeat this mark until it is released. The archive must keep every unreleased one, so they would pile up.
    last_mark: Option<Mark>,
    /// The index of a round that passed in only some stores, and waits for every voter.
    half_checked: Option<u64>,
    /// The token of the last round that found no mark against this log.
    last_clear: u64,
    /// The same, for a round that every store has answered.
    last_clear_everywhere: u64,
    last_failed: Covered,
    last_ended: Now,
    last_passed: Option<Now>,
    has_failed: bool,
    /// A change of the group waits for a fresh round.
    is_round_wanted: bool,
    /// An applied index that is not released, and since when. The next field is the same for one that a voter lacks.
    unreleased: Option<(u64, Now)>,
    lacked: Option<(u64, Now)>,
    /// Why the marks keep it from serving, and since when they have.
    refusal: Option<(Hold, Now)>,
    awaited_holders: Vec<NodeId>,
    old_tail: OldTail,
}

#[derive(PartialEq, Eq)]
enum Inherits {
    No,
    IfAllTestify,
    Yes,
}

/// The entries and the reads that came before some round began.
#[derive(Default, Clone, Copy)]
struct Covered {
    applied: u64,
    token: u64,
}

struct Round {
    token: u64,
    applied: u64,
    /// `None` if the round only reads.
    written: Option<u64>,
    /// Set once the archive has answered, while some mark names an entry that is yet to be applied here.
    read: Option<(Vec<Mark>, bool)>,
    missing: Losses,
    holders: Option<Vec<NodeId>>,
}

/// The released entries that a leader has named, and that this follower has yet to apply.
#[derive(Default)]
pub(super) struct Announced(VecDeque<HashedPosition>);

impl Releaser {
    /// For a leader that has just applied the first entry of its term.
    pub fn new(now: Now, applied: Position) -> Self {
        Self {
            term: applied.term,
            checked: 0,
            shortcut_from: applied.index,
            inherits: Inherits::No,
            has_read_marks: false,
            round: None,
            last_mark: None,
            half_checked: None,
            last_clear: 0,
            last_clear_everywhere: 0,
            last_failed: Covered::default(),
            last_ended: now,
            last_passed: None,
            has_failed: false,
            is_round_wanted: false,
            unreleased: None,
            lacked: None,
            refusal: None,
            awaited_holders: Vec::new(),
            old_tail: OldTail::Unknown,
        }
    }

    fn may_take_shortcut(&self) -> bool {
        self.checked >= self.shortcut_from
            || self.inherits == Inherits::Yes
            || planted(Bug::ShortcutWithoutRound)
    }

    /// What may take the shortcut now, if every voter has it.
    fn open_to_shortcut<D>(&self, io: &HostContext<D>) -> Covered {
        if !self.may_take_shortcut() {
            Covered::default()
        } else if io.outage.is_unresponsive() || planted(Bug::ShortcutWithoutOutage) {
            Covered { applied: u64::MAX, token: u64::MAX }
        } else if io.outage.is_out() {
            self.last_failed
        } else {
            Covered::default()
        }
    }
}

/// Keeps the oldest applied index that is beyond `reached`, with the time at which it was first seen to be.
fn track(oldest: &mut Option<(u64, Now)>, reached: u64, applied: u64, now: Now) {
    *oldest = oldest.filter(|&(index, _)| index > reached).or((applied > reached).then_some((applied, now)));
}

impl<M: StateMachine, D: Disk> Replica<M, D> {
    pub(super) fn holds_answers(&self) -> bool {
        self.state().is_some_and(|state| state.roster.is_none() && state.machine.holds_answers())
    }

    pub(super) fn begin_releasing(&mut self, io: &HostContext<D>) {
        let applied = self.state().filter(|_| self.holds_answers()).map(|state| state.applied);
        self.take_announced();
        self.share_loss_as_first_leader();
        let may_inherit = self.has_released_with_these_members() && !self.is_provisional();
        let inherits = if may_inherit { Inherits::IfAllTestify } else { Inherits::No };
        self.releaser = applied.map(|applied| Releaser { inherits, ..Releaser::new(io.now, applied) });
    }

    fn releaser(&self) -> Option<&Releaser> {
        let leads = self.raft.role() == StateRole::Leader && self.is_active();
        self.releaser.as_ref().filter(|it| leads && it.term == self.raft.term())
    }

    pub(super) fn is_refused_by_marks(&self) -> bool {
        self.releaser().is_some_and(|it| it.refusal.is_some())
    }

    pub(super) fn other_voters(&self) -> impl Iterator<Item = ReplicaId> {
        self.membership().into_iter().flat_map(Membership::voters).filter(|&id| id != self.id)
    }

    /// The last applied index that the present start of every voter has acknowledged.
    fn stored_by_all(&self) -> u64 {
        let matched = self.other_voters().map(|id| self.raft.matched(id));
        match planted(Bug::ReleaseOnMajority) {
            true => self.raft.applied_index(),
            false => matched.fold(self.raft.applied_index(), u64::min),
        }
    }

    /// Whether the last change has dropped a voter, and is not yet released. That voter and one that forgets may be a majority
    /// of the old members, who could read the marks in any one store. So the mark of the change must be in all of them.
    fn is_dropping_voter(&self) -> bool {
        self.state().is_some_and(|state| {
            let members = &state.membership;
            // Only a drop leaves an even number, and one that leaves an odd number leaves no such majority.
            let is_drop = !members.is_moving() && members.voters().count().is_multiple_of(2);
            is_drop && state.last_removed.is_some() && self.released().index < members.made_by.index
        })
    }

    /// Whether no voter can make up for a store. The first release of an era hides the lost marks, so the
    /// [old tail](super::old_tail) must have been judged by then. The replay that follows needs every store anyway.
    fn needs_every_store(&self) -> bool {
        let begins_era = era(self.released().term) < era(self.raft.term());
        self.is_dropping_voter() || self.may_have_overwritten_released() || begins_era
    }

    /// How far the voters make up for a store that a round has missed.
    fn spares_a_store_up_to(&self) -> u64 {
        if self.needs_every_store() { 0 } else { self.stored_by_all() }
    }

    /// Takes away the shortcut until a round has met the new voters. A voter that is dropped with no successor could still
    /// elect a leader under the old membership, with one that forgets the change, so that round must reach further.
    pub(super) fn note_new_voters(&mut self, is_dropped: bool) {
        let from = self.state().map_or(0, |state| state.applied.index) + u64::from(is_dropped);
        if let Some(releaser) = &mut self.releaser {
            (releaser.shortcut_from, releaser.half_checked, releaser.inherits) =
                (from.max(releaser.shortcut_from), None, Inherits::No);
            releaser.round.iter_mut().for_each(|round| round.written = None);
        }
    }

    /// Takes away the shortcut if a voter has a [new start](super::new_starts). Returns whether this leader has it now.
    fn meet_new_starts(&mut self) -> bool {
        let first = self.first_entry_of_starts();
        let Some(releaser) = &mut self.releaser else { return false };
        if first > releaser.shortcut_from {
            (releaser.shortcut_from, releaser.inherits) = (first, Inherits::No);
        }
        releaser.may_take_shortcut()
    }

    /// Releases what can be released now, and tells the machine.
    pub(super) fn poll_release(&mut self, io: &mut HostContext<D>) {
        if self.releaser().is_none() {
            self.releaser = None;
        }
        let had_shortcut = self.meet_new_starts();
        let round = self.releaser.as_ref().and_then(|it| it.round.as_ref());
        let has_answer = |it: &Round| it.written.is_some() && matches!(it.read, Some((_, true)));
        self.update_use_of_rounds(io, round.is_some_and(has_answer));
        self.judge_round(io);
        let first_of_starts = self.first_entry_of_starts();
        let (applied, everywhere) = (self.raft.applied_index(), self.stored_by_all());
        let (mut released, spared) = (self.released().index, self.spares_a_store_up_to());
        let is_heir = |it: &Releaser| it.inherits == Inherits::IfAllTestify && self.may_inherit(everywhere);
        let is_heir = self.releaser.as_ref().is_some_and(is_heir);
        if let Some(releaser) = &mut self.releaser {
            if is_heir {
                reached("held: a leader inherited the shortcut");
                releaser.inherits = Inherits::Yes;
            }
            if let Some(index) = releaser.half_checked.take_if(|index| first_of_starts.max(*index) <= spared)
            {
                reached("held: every voter made up for a store");
                releaser.has_failed = false;
                (releaser.checked, releaser.last_passed) = (index.max(releaser.checked), Some(io.now));
            }
            let by_shortcut = everywhere.min(releaser.open_to_shortcut(io).applied);
            if by_shortcut > released.max(releaser.checked) {
                reached("held: an entry took the shortcut");
            }
            released = released.max(releaser.checked).max(by_shortcut);
            track(&mut releaser.unreleased, released, applied, io.now);
            track(&mut releaser.lacked, everywhere, applied, io.now);
        }
        if !had_shortcut && self.releaser.as_ref().is_some_and(Releaser::may_take_shortcut) {
            self.hear_of_marked_starts(self.hash_of_starts());
        }
        self.note_released(released);
        self.take_announced();
        self.save_marked_starts(io);
        self.tell_machine(io);
    }

    fn take_announced(&mut self) {
        let applied = self.raft.applied_index();
        while let Some((position, hash)) = self.announced.0.pop_front_if(|it| it.0.index <= applied) {
            // Twins may have led one term, so the position alone could name another entry.
            if self.hash_at(position.index) == Some(hash) {
                self.note_released(position.index);
            }
        }
    }

    pub(super) fn may_keep_old_tail(&self) -> bool {
        self.releaser().is_some_and(|it| it.old_tail != OldTail::Contested)
    }

    pub(super) fn tell_machine(&mut self, io: &HostContext<D>) {
        if !self.holds_answers() {
            self.note_released(u64::MAX);
        }
        let (released, is_stalled) = (self.released().index, self.is_stalled(io));
        let is_old_tail_contested = self.releaser().is_none_or(|it| it.old_tail != OldTail::Uncontested);
        if let Some(state) = self.state_mut() {
            let applied = state.applied.index;
            state.machine.release(io.now, Release { applied, released, is_stalled, is_old_tail_contested });
        }
    }

    /// What a leader tells its followers with each append and heartbeat. One that catches up is told of the `last_sent` entry,
    /// or it would keep a hash for each until it had reached the leader's.
    pub(super) fn released_to_announce(&self, last_sent: Option<&Entry>) -> Option<HashedPosition> {
        let released = self.releaser().map(|_| self.released())?;
        match last_sent.filter(|entry| entry.index < released.index) {
            Some(entry) if era(entry.term) < era(released.term) => None,
            Some(entry) => Some((Position { term: entry.term, index: entry.index }, Stamp::of(entry)?.hash)),
            None => Some((released, self.hash_at(released.index)?)),
        }
    }

    pub fn hear_of_release(&mut self, released: HashedPosition) {
        self.recovery.drop_reported_up_to(released.0);
        if released.0 > self.released()
            && let Err(place) = self.announced.0.binary_search(&released)
        {
            self.announced.0.insert(place, released);
            // The oldest stay, or a follower that is always behind would reach none. So does the newest.
            if self.announced.0.len() > MAX_ANNOUNCED {
                self.announced.0.remove(MAX_ANNOUNCED - 1);
            }
        }
    }

    /// Whether a batch of reads that a majority has confirmed may be answered.
    pub(super) fn may_answer_reads(
        &self,
        io: &HostContext<D>,
        token: u64,
        confirmed_by: &[ReplicaId],
    ) -> bool {
        if let Some(witnessing) = &self.witnessing {
            return witnessing.confirms_read(self.raft.applied_index());
        }
        let Some(releaser) = &self.releaser else { return true };
        let is_unanimous = self.other_voters().all(|id| confirmed_by.contains(&id));
        (is_unanimous && (releaser.open_to_shortcut(io).token > token || releaser.last_clear > token))
            || releaser.last_clear_everywhere > token
            || planted(Bug::ReadWithoutRound)
    }

    /// When this leader stops counting on its slowest voter to make up for a store, unless it hears from it first.
    fn voter_missing_from(&self) -> Option<Now> {
        let serving = self.lifecycle.serving()?;
        let silent = self.other_voters().map(|id| serving.last_heard(id) + VOTER_MISSING_AFTER);
        silent.chain(self.releaser()?.lacked.map(|(_, since)| since + VOTER_MISSING_AFTER)).min()
    }

    /// When this leader wants a round, if it does and has none under way.
    pub fn round_due(&self, io: &HostContext<D>) -> Option<Now> {
        let releaser = self.releaser().filter(|it| it.round.is_none())?;
        let Some(serving) = self.lifecycle.serving() else {
            return Some(releaser.last_ended + READ_MARKS_AGAIN_AFTER);
        };
        let heard = self.other_voters().map(|id| serving.last_heard(id)).min();
        let (applied, again) = (self.raft.applied_index(), releaser.last_ended + READ_MARKS_AGAIN_AFTER);
        let read = serving.read_asked().filter(|&(token, _)| token > releaser.last_clear);
        let open = releaser.open_to_shortcut(io);
        let is_closed = open.applied.max(self.released().index) < applied
            || read.is_some_and(|(token, _)| open.token < token);
        // Either outcome of a round would let these be answered, so there is no pause after a failure.
        if io.outage.is_out() && releaser.may_take_shortcut() && is_closed {
            return Some(Now::ZERO);
        }
        let is_unchecked = releaser.checked < releaser.shortcut_from.min(applied);
        let is_awaited = releaser.unreleased.is_some() || read.is_some() || releaser.is_round_wanted;
        let is_untried = releaser.last_mark.is_none_or(|last| last.position.index < applied);
        let due = [
            (is_unchecked || is_awaited || is_untried).then_some(Now::ZERO),
            // What has taken the shortcut gets its round once the archive is back.
            (releaser.checked < applied).then_some(again),
            // An idle leader should notice too that the missing voter has gone on with a twin.
            heard.map(|heard| (heard + ALIVE_FOR).max(again)),
        ];
        let due = due.into_iter().flatten().min()?;
        Some(if releaser.has_failed { due.max(releaser.last_ended + RETRY_MARKS_AFTER) } else { due })
    }

    /// Returns the mark to write, the nodes whose marks are to be read, and whether some voter is missing.
    pub fn begin_round(&mut self, io: &mut HostContext<D>) -> (Option<Mark>, Vec<NodeId>, bool) {
        let mark = self.mark(io);
        let is_lacked =
            self.voter_missing_from().is_some_and(|from| from <= io.now) || self.needs_every_store();
        let (state, released) = (self.state().expect("it leads"), self.released());
        let applied = state.applied.index;
        // A fork that began before the last change may have its marks with the node that left. Once a round has covered the
        // change, that fork meets its mark instead.
        let nodes = state
            .membership
            .nodes()
            .chain(state.last_removed.filter(|_| !self.is_change_checked()))
            .collect();
        // A term's first entry may have been committed under the members from before a change. A mark would bind the group to
        // an entry that too few of the present ones hold.
        let has_it = |id| id == self.id || self.raft.matched(id) >= applied;
        let is_held =
            state.membership.has_quorum(|node| state.membership.on(node).is_some_and(|it| has_it(it.id)));
        let releaser = self.releaser.as_mut().expect("it wanted a round");
        let mark = mark.filter(|_| releaser.has_read_marks && (is_held || releaser.checked > 0));
        let is_of_use =
            |last: &Mark| last.position > released && last.position.index >= releaser.shortcut_from;
        let mark = mark.map(|mark| releaser.last_mark.filter(is_of_use).unwrap_or(mark));
        releaser.last_mark = mark.or(releaser.last_mark);
        let written = mark.map(|mark| mark.position.index);
        releaser.round = Some(Round {
            token: io.token(),
            applied,
            written,
            read: None,
            missing: Losses::new(),
            holders: None,
        });
        releaser.is_round_wanted &= written.is_none();
        (mark.filter(|_| !planted(Bug::RoundWithoutWrite)), nodes, is_lacked && written.is_some())
    }

    /// `None` if no store has answered. A replica that has no part in the host's round ignores this.
    pub fn finish_round(&mut self, io: &HostContext<D>, outcome: Option<&RoundOutcome>) {
        let Some(releaser) = &mut self.releaser else { return };
        let Some(round) = releaser.round.as_mut().filter(|round| round.read.is_none()) else { return };
        match outcome {
            Some(RoundOutcome { marks, is_from_every_store, holders }) => {
                round.holders = holders.get(&self.group).map(|it| it.iter().map(|id| id.node).collect());
                round.missing = marks.missing.clone();
                let read = marks.all_of(self.group).filter(|_| !planted(Bug::RoundWithoutRead));
                round.read = Some((read.collect(), *is_from_every_store || planted(Bug::RoundInOneStore)));
                self.retain_losses(|node, number| marks.missing.get(&node) == Some(&number));
            }
            None => {
                reached("held: a round failed");
                releaser.last_failed = Covered { applied: round.applied, token: round.token };
                releaser.awaited_holders.clear();
                (releaser.round, releaser.has_failed, releaser.last_ended) = (None, true, io.now);
            }
        }
    }

    /// Stops a leader that lacks one of these marks, however they were read.
    pub fn notice_marks(&mut self, io: &mut HostContext<D>, marks: &Marks) {
        if self.releaser().is_some()
            && let (Some(mark), _) = self.compare_marks(marks.all_of(self.group))
        {
            self.refuse(io, Some(mark), Losses::new());
        }
    }

    /// The highest mark that this log lacks, and whether any names an entry that is yet to be applied here.
    fn compare_marks(&self, marks: impl Iterator<Item = Mark>) -> (Option<Mark>, bool) {
        let (mut lacked, mut is_pending) = (None, false);
        for mark in marks {
            match self.check_mark(&mark) {
                MarkCheck::Contains | MarkCheck::TooOld => {}
                // A follower may apply an entry before its leader has synced it.
                MarkCheck::Behind if self.raft.has_entry(mark.position) => is_pending = true,
                MarkCheck::Behind | MarkCheck::Contradicts => lacked = lacked.max(Some(mark)),
            }
        }
        (lacked, is_pending)
    }

    fn judge_round(&mut self, io: &mut HostContext<D>) {
        self.excuse_shared_loss(io);
        let round = self.releaser.as_ref().and_then(|it| it.round.as_ref());
        let Some(&Round {
            token,
            written,
            read: Some((ref marks, is_from_every_store)),
            ref missing,
            ref holders,
            ..
        }) = round
        else {
            return;
        };
        let (lacked, mut is_pending) = self.compare_marks(marks.iter().copied());
        is_pending |= written.is_some() && is_from_every_store && !self.may_release_by_round(io);
        if is_pending && lacked.is_none() {
            return;
        }
        let old_tail = self.judge_old_tail(marks, is_from_every_store);
        let missing = self.needed_of(missing);
        // `None` if the search has failed.
        let awaited = match self.is_provisional() {
            true => holders.clone().map(|holders| self.await_holders(io, &holders)),
            false => Some(Vec::new()),
        };
        let (spared, first_of_starts) = (self.spares_a_store_up_to(), self.first_entry_of_starts());
        let releaser = self.releaser.as_mut().expect("it has a round");
        (releaser.round, releaser.last_ended, releaser.has_failed) = (None, io.now, false);
        if lacked.is_some() || !missing.is_empty() {
            return self.refuse(io, lacked, missing);
        }
        (releaser.refusal, releaser.old_tail) = (None, releaser.old_tail.max(old_tail));
        releaser.has_failed = awaited.as_ref().is_none_or(|awaited| !awaited.is_empty());
        releaser.awaited_holders = awaited.unwrap_or_default();
        if releaser.has_failed {
            return;
        }
        (releaser.last_clear, releaser.has_read_marks) = (token, true);
        if is_from_every_store {
            releaser.last_clear_everywhere = token;
        }
        match written {
            Some(index) if is_from_every_store => {
                reached("held: a round passed");
                (releaser.checked, releaser.last_passed) = (index.max(releaser.checked), Some(io.now));
            }
            Some(index) => {
                releaser.half_checked = releaser.half_checked.filter(|_| index > spared).or(Some(index));
                releaser.has_failed = index.max(first_of_starts) > spared;
            }
            None => {}
        }
    }

    fn refuse(&mut self, io: &mut HostContext<D>, lacked: Option<Mark>, missing: Losses) {
        reached("held: a leader met a mark that it lacks");
        let hold =
            lacked.map_or_else(|| Hold::MarksMissing(missing.keys().copied().collect()), Hold::OtherHistory);
        let releaser = self.releaser.as_mut().expect("it made a round");
        let since = releaser.refusal.as_ref().map_or(io.now, |&(_, since)| since);
        *releaser = Releaser {
            refusal: Some((hold.clone(), since)),
            ..Releaser::new(io.now, Position { term: releaser.term, index: u64::MAX })
        };
        self.stop_serving(io);
        // A leader that has merely been deposed finds that out sooner.
        let is_lasting = io.now >= since + REPORT_REFUSAL_AFTER;
        if is_lasting {
            self.count_break();
            self.save(io);
        }
        if self.may_override_marks(io) && is_lasting {
            tracing::warn!(group = %self.group, ?hold, "overriding the marks on the operator's word");
            self.excuse_nodes(io, missing);
            self.excuse_marks(io, lacked.map(|it| it.position).unwrap_or_default());
        }
    }

    /// Whether a round of this term covers the last change of members, as the next one requires. If not, it asks for one.
    pub(super) fn may_change_members(&mut self, io: &HostContext<D>) -> bool {
        self.has_round_within(io, Duration::MAX)
    }

    /// The same, for a step that ends the right to the shortcut. In an outage of the archive it would stop the shard, so the
    /// round must have passed just now.
    pub(super) fn has_fresh_round(&mut self, io: &HostContext<D>) -> bool {
        self.has_round_within(io, ROUND_IS_FRESH_FOR)
    }

    fn has_round_within(&mut self, io: &HostContext<D>, age: Duration) -> bool {
        let changed_at = self.membership().map_or(0, |members| members.made_by.index);
        let Some(releaser) = &mut self.releaser else { return true };
        // A lane that is starved of processor time may take its next tick only after any such age.
        let age = age.saturating_add(io.tuning.tick * io.missed_ticks as u32);
        let is_fresh = releaser.last_passed.is_some_and(|passed| io.now - passed <= age)
            && releaser.checked >= changed_at;
        releaser.is_round_wanted = !is_fresh && releaser.round.is_none();
        is_fresh
    }

    /// Whether a round that a change of members needs is under way, or about to be.
    pub(super) fn is_in_round(&self) -> bool {
        let unchecked = self.releaser().filter(|_| !self.is_change_checked());
        unchecked.is_some_and(|it| it.round.is_some() || (it.is_round_wanted && !it.has_failed))
    }

    /// Whether a round of this term has covered the last change of members.
    fn is_change_checked(&self) -> bool {
        let changed_at = self.membership().map_or(0, |members| members.made_by.index);
        self.releaser().is_some_and(|it| it.last_passed.is_some() && it.checked >= changed_at)
    }

    pub(super) fn is_stalled(&self, io: &HostContext<D>) -> bool {
        if let Some(witnessing) = &self.witnessing {
            return self.is_serving() && witnessing.stalled_by(io.now).is_some();
        }
        let (Some(releaser), Some(serving)) = (self.releaser(), self.lifecycle.serving()) else {
            return false;
        };
        let (now, is_hung) = (io.now, io.archive.is_hung(io.now));
        let waits = releaser.unreleased.into_iter().chain(serving.read_asked());
        // A read that only some stores have cleared waits for every voter.
        let lacks_a_store = serving
            .read_asked()
            .is_some_and(|(token, _)| releaser.last_clear > token && releaser.last_clear_everywhere < token);
        (releaser.has_failed || is_hung || lacks_a_store)
            && waits.into_iter().any(|(_, since)| now >= since + STALLED_AFTER)
    }

    /// Whether its rounds reach the archive, and wait only for other nodes. Another leader would fare no better.
    pub(super) fn awaits_holders(&self) -> bool {
        self.releaser().is_some_and(|it| !it.awaited_holders.is_empty())
    }

    pub(super) fn hold(&self, io: &HostContext<D>) -> Option<Hold> {
        let (now, releaser) = (io.now, self.releaser()?);
        if let Some((hold, since)) = &releaser.refusal {
            return (now >= *since + REPORT_REFUSAL_AFTER).then(|| match self.may_have_moved_to() {
                Some(nodes) => Hold::MayExistOn(nodes),
                None if self.awaits_directory(io) => Hold::DirectoryUnheard,
                None => hold.clone(),
            });
        }
        let serving = self.lifecycle.serving().filter(|_| self.is_stalled(io))?;
        if !releaser.awaited_holders.is_empty() {
            return Some(Hold::MayExistOn(releaser.awaited_holders.clone()));
        }
        let oldest = releaser.unreleased.map_or(0, |(index, _)| index);
        let is_missing =
            |&id: &ReplicaId| self.raft.matched(id) < oldest || !serving.heard_within(id, now, ALIVE_FOR);
        let missing = self.other_voters().filter(is_missing).map(|id| id.node).collect();
        Some(Hold::Archive { missing })
    }
}
