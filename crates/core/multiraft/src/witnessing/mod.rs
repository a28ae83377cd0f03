//! A replica's dealings with its witnesses.
//!
//! **An entry commits when a majority of the voters has synced it, and a quorum of witnesses has then synced its mark.** So every
//! applied entry is final, whatever any replica forgets.
//!
//! - [`marker`] is the leader's part, on which that rests. [`series`] lets its marks overlap.
//! - [`mod@screen`] compares logs by their hashes, since a replica that forgets can write one term and index twice.
//! - [`fence`] and [`startup`] keep a replica that lacks a committed entry from getting in the way of one that has it.
//! - [`seating`] chooses the next roster, and [`muster`] makes up for abandoned witnesses.
//!
//! Each part owns its state, and sees the log only through a [`LogView`]. [`Witnessing`] carries out their decisions in Raft.

mod canvass;
mod contacts;
mod fence;
mod log_view;
mod marker;
mod muster;
mod screen;
mod seating;
mod series;
mod startup;
mod status;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};
use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, NodeId, Now, Position, ReplicaId};
use tollgate_witness_rules::{Mark, Roster, Seat, WitnessId, WitnessSet, WitnessStart};

pub(crate) use self::canvass::Answer;
pub(crate) use self::contacts::Contacts;
use self::fence::Fence;
pub(crate) use self::log_view::LogView;
use self::marker::{Marker, Progress};
use self::muster::Muster;
use self::screen::{Verdict, screen};
use self::seating::Seating;
pub(crate) use self::startup::Startup;
pub use self::status::{WitnessContact, WitnessWait, WitnessingStatus};
use crate::StateMachine;
use crate::disk::Disk;
use crate::hashes::HashedPosition;
use crate::raft_node::RaftNode;
use crate::state::AppliedState;
use crate::timeouts::{REPORT_REFUSAL_AFTER, STALLED_AFTER};

/// A replica's Raft, and its state unless it is uninitialized.
pub(crate) type Member<'a, M, D> = (&'a mut RaftNode<D>, Option<&'a AppliedState<M>>);

pub(crate) struct Witnessing {
    group: GroupId,
    startup: Startup,
    fence: Fence,
    seating: Seating,
    /// Set while so many of its witnesses are abandoned that the others may have missed a mark.
    muster: Option<Muster>,
    /// It may outlast its term until the next call that is given Raft.
    marker: Option<Marker>,
    /// Whether a quorum was answering at the last tick.
    reaches_quorum: bool,
    /// Since when it has been fenced, or has reached no quorum of a roster that it needs.
    unfit_since: Option<Now>,
    /// The first entry of a term that this replica won and never sealed, and where its log would end without such entries.
    unsent: Option<(Position, Position)>,
    /// The last entry of the replica's [annex](crate::annex).
    annex_end: Option<HashedPosition>,
}

impl Witnessing {
    pub fn new(group: GroupId, startup: Startup) -> Self {
        Self {
            group,
            startup,
            fence: Fence::default(),
            seating: Seating::default(),
            muster: None,
            marker: None,
            reaches_quorum: false,
            unfit_since: None,
            unsent: None,
            annex_end: None,
        }
    }

    pub fn startup(&self) -> &Startup {
        &self.startup
    }

    pub fn startup_mut(&mut self) -> &mut Startup {
        &mut self.startup
    }

    fn marker<D: Disk>(&mut self, raft: &RaftNode<D>) -> Option<&mut Marker> {
        self.marker.take_if(|marker| raft.role() != StateRole::Leader || marker.term() != raft.term());
        self.marker.as_mut()
    }

    /// Sends whatever mark is due. Raft's new entries must have been stamped.
    pub fn poll<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        (raft, state): Member<M, D>,
    ) {
        let Some(log) = LogView::of(raft, state) else { return };
        self.fence.lift_if_reached(&log);
        if state.is_some_and(|state| self.startup.note_applied(state.applied)) {
            tracing::info!(group = %self.group, "this replica is current as of this process's start");
        }
        if let Some(marker) = self.marker(raft) {
            marker.poll(link, &log);
        } else if raft.role() == StateRole::Leader {
            if self.unsent.is_none_or(|(unsent, _)| unsent != log.last()) {
                let index = raft.last_index() - 1;
                let before = Position { term: raft.term_at(index).expect("a log has a base"), index };
                self.unsent = Some((log.last(), self.without_unsent(before)));
                self.startup.hear_leader(log.last());
            }
            self.note_abandonment(link.0, &log);
            let has_passed = self.unmustered(raft, state).is_empty() && !self.musters_nobody(state);
            if has_passed || planted(Bug::SealUnmustered) {
                self.marker = Some(Marker::begin(link, self.group, &log, self.fence.take_answers()));
            }
        } else if raft.role() == StateRole::Candidate && !self.fence.is_reading() {
            // After a handover there is no tick before the votes are in.
            self.fence.read(link, self.group, &log);
        }
    }

    /// Returns whether a leader must now muster its voters.
    pub fn note_abandonment<M: StateMachine, D: Disk>(
        &mut self,
        contacts: &Contacts,
        log: &LogView<M, D>,
    ) -> bool {
        self.muster =
            contacts.may_miss_marks(|| log.rosters()).then(|| self.muster.take().unwrap_or_default());
        if self.muster.is_none() {
            self.fence.forget_muster();
        }
        self.muster.is_some()
    }

    /// The nodes of the voters for which this leader waits before it seals.
    fn unmustered<M, D: Disk>(&self, raft: &RaftNode<D>, state: Option<&AppliedState<M>>) -> Vec<NodeId> {
        let muster =
            self.muster.as_ref().filter(|_| raft.role() == StateRole::Leader && self.marker.is_none());
        let voters =
            state.into_iter().flat_map(|it| it.membership.voters()).filter(|&id| Some(id) != raft.leader());
        voters.filter(|&id| muster.is_some_and(|it| it.awaits(raft.term(), id))).map(|id| id.node).collect()
    }

    /// A lone log that has forgotten looks just like a sound one, so it cannot vouch for itself.
    fn musters_nobody<M>(&self, state: Option<&AppliedState<M>>) -> bool {
        self.muster.is_some()
            && self.marker.is_none()
            && state.is_some_and(|it| it.membership.voters().count() == 1)
    }

    /// Takes a heartbeat's reply, which shows the `last` entry that its sender may have helped to commit.
    fn muster_voter<M: StateMachine, D: Disk>(
        &mut self,
        (raft, state): Member<M, D>,
        voter: ReplicaId,
        last: Option<HashedPosition>,
    ) {
        if !self.unmustered(raft, state).contains(&voter.node) {
            return;
        }
        // A log that ends before this one's committed entry has nothing committed that this one lacks.
        let open = last.filter(|&(position, _)| position > raft.commit_position());
        if let Some(lacked) = open.filter(|&it| LogView::of(raft, state).is_some_and(|log| !log.contains(it)))
        {
            reached("witnesses: a leader failed its muster");
            self.fence.fail_muster(lacked);
            raft.step_down(raft.term());
        } else if let Some(muster) = &mut self.muster {
            muster.pass(raft.term(), voter);
        }
    }

    pub fn tick<M: StateMachine, D: Disk>(
        &mut self,
        (contacts, now): (&mut Contacts, Now),
        (raft, state): Member<M, D>,
        has_leader: bool,
    ) {
        let Some(log) = LogView::of(raft, state) else { return };
        self.note_abandonment(contacts, &log);
        self.reaches_quorum = false;
        for roster in log.rosters() {
            contacts.watch(now, roster.ids());
            self.reaches_quorum |= contacts.reach(now, &roster);
        }
        match has_leader {
            true => self.fence.follow(&log, raft.term(), raft.role() == StateRole::Leader),
            false => self.fence.read((contacts, now), self.group, &log),
        }
        // A later roster that is in reach lets it campaign, but every leader may be stopped by this one.
        let is_unfit = self.out_of_reach((contacts, now), log.applied_roster()).is_some()
            || (!has_leader && self.fence(raft).is_some());
        self.unfit_since = is_unfit.then(|| self.unfit_since.unwrap_or(now));
        if let Some(progress) = self.marker(raft).and_then(|marker| marker.tick((contacts, now), &log)) {
            self.carry_out(raft, progress);
        }
    }

    pub fn take_answer<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        (raft, state): Member<M, D>,
        mut answer: Answer,
    ) {
        let Some(log) = LogView::of(raft, state) else { return };
        answer.is_lacked = answer.mark.as_ref().is_some_and(|mark| !log.covers(mark));
        if let Some(marker) = self.marker(raft) {
            if let Some(progress) = marker.take(link, &log, answer) {
                self.carry_out(raft, progress);
            }
        } else if let Some((committed, term)) = self.fence.take((link.0, link.1), &log, answer)
            && raft.role() != StateRole::Leader
            && raft.commit_to(committed)
        {
            reached("witnesses: a reading confirmed a commit");
            // A candidate's votes may not be a majority of the members that it is about to apply. And a leader of a term below
            // the one that committed a new roster would find nothing there to stop it.
            raft.step_down(if planted(Bug::CommitWithoutTerm) { 0 } else { term });
        }
    }

    fn carry_out<D: Disk>(&mut self, raft: &mut RaftNode<D>, progress: Progress) {
        match progress {
            Progress::Sealed => {
                self.unsent = None;
                raft.resume_appends();
            }
            Progress::Commit(index) => raft.commit_marked(index),
            Progress::Refused { term } => {
                reached("witnesses: a leader was refused");
                tracing::warn!(group = %self.group, term, "stepping down, since the witnesses have another leader's mark");
                raft.step_down(term);
            }
        }
    }

    /// Takes note that some entry at this position is said to be committed. It counts once a reading confirms it.
    pub fn hear_of_commit<D: Disk>(&mut self, raft: &RaftNode<D>, committed: Position) {
        if committed.index > raft.commit_index() && raft.has_entry(committed) {
            self.fence.hear_of_commit(committed);
        }
    }

    /// Takes note of the witnesses that a partner's log names.
    pub fn hear_of_witnesses(&mut self, witnesses: Vec<WitnessId>) {
        self.fence.hear_of_witnesses(witnesses);
    }

    /// Returns whether to give Raft the message, which may have been altered.
    pub fn admit<M: StateMachine, D: Disk>(
        &mut self,
        (raft, state): Member<M, D>,
        message: &mut Message,
        compared: Option<HashedPosition>,
    ) -> Result<bool, Forked> {
        if message.term < raft.term() {
            return Ok(true);
        }
        if message.msg_type == MessageType::MsgHeartbeatResponse && message.term == raft.term() {
            self.muster_voter((raft, state), ReplicaId::from_raft(message.from), compared);
        }
        if matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot) {
            self.forget_unsent();
            self.fence.note_leader();
        }
        let log = LogView::of(raft, state).inspect(|log| self.fence.lift_if_reached(log));
        match screen(log.as_ref(), message, compared) {
            Verdict::Take => Ok(self.may_lead(raft) || self.admit_while_unfit(raft, message)),
            Verdict::Ignore => Ok(false),
            Verdict::DropFrom(index) => {
                reached("witnesses: a follower had another entry at its leader's position");
                // A write under way would pass for that of the new entries.
                Ok(raft.persisted_index() == raft.last_index() && raft.drop_uncommitted_from(index))
            }
            Verdict::ForceElection => {
                reached("witnesses: a replica forced an election");
                raft.step_down(message.term + 1);
                Ok(false)
            }
            Verdict::Forked => Err(Forked),
        }
    }

    fn admit_while_unfit<D: Disk>(&self, raft: &RaftNode<D>, message: &mut Message) -> bool {
        if !matches!(message.msg_type, MessageType::MsgRequestVote | MessageType::MsgRequestPreVote) {
            return message.msg_type != MessageType::MsgTimeoutNow;
        }
        let (own, theirs) = (raft.last_position(), Position { term: message.log_term, index: message.index });
        if theirs < self.least_to_elect(raft).max(self.startup.fence()) {
            // `raft` refuses a log behind its own by itself.
            return theirs < own;
        }
        if theirs < own && !planted(Bug::FenceBesideOwnLog) {
            reached("witnesses: a replica voted for a log behind its own");
            (message.log_term, message.index) = (own.term, own.index);
        }
        true
    }

    /// Call it when another entry may come to have that position.
    pub fn forget_unsent(&mut self) {
        self.unsent = None;
    }

    pub fn set_annex_end(&mut self, end: Option<HashedPosition>) {
        self.annex_end = end;
    }

    pub fn annex_end(&self) -> Option<HashedPosition> {
        self.annex_end
    }

    /// The mark that keeps this log from being sealed.
    pub fn lacked_mark(&self) -> Option<HashedPosition> {
        self.fence.lacked()
    }

    /// The marked entries of the present reading that this log lacks.
    pub fn lacked_marks<M: StateMachine, D: Disk>(&self, log: &LogView<M, D>) -> Vec<HashedPosition> {
        self.fence.marks().filter(|mark| !log.covers(mark)).map(|mark| (mark.position, mark.hash)).collect()
    }

    /// Whether the entries from the index `from` on may give way to those of an annex, which ends at `last` and has these `marks`.
    ///
    /// A later term's leader had sealed, so it had all that was committed with this log's help. Within a term, or against an
    /// entry of a term that was never sealed, only the witnesses can tell.
    pub fn may_replace<M: StateMachine, D: Disk>(
        &self,
        contacts: &Contacts,
        log: &LogView<M, D>,
        from: u64,
        (last, marks): (Position, &[HashedPosition]),
    ) -> bool {
        let own = self.without_unsent(log.last());
        let covers = |mark: &Mark| {
            marks.contains(&(mark.position, mark.hash)) || (mark.position.index < from && log.covers(mark))
        };
        from > own.index
            || last.term > own.term
            || ((last > own || self.lacked_mark().is_some())
                && self.fence.would_be_clear(contacts, log, covers))
            || planted(Bug::BorrowOverAnything)
    }

    pub fn without_unsent(&self, last: Position) -> Position {
        self.unsent.filter(|&(unsent, _)| unsent == last).map_or(last, |(_, before)| before)
    }

    /// Where a candidate's log must end, going by this log and the witnesses.
    pub fn least_to_elect<D: Disk>(&self, raft: &RaftNode<D>) -> Position {
        let least = self.fence.position().unwrap_or(self.without_unsent(raft.last_position()));
        least.max(raft.commit_position()).max(self.annex_end.unwrap_or_default().0)
    }

    /// An entry that this log lacks, though the witnesses, a partner or its annex have it.
    pub fn fence<D: Disk>(&self, raft: &RaftNode<D>) -> Option<Position> {
        let known = self.startup.fence().max(self.annex_end.unwrap_or_default().0);
        self.fence.position().or(Some(known).filter(|&it| it > raft.last_position()))
    }

    pub fn may_lead<D: Disk>(&self, raft: &RaftNode<D>) -> bool {
        self.reaches_quorum && self.fence(raft).is_none()
    }

    /// Whether it may be elected with the votes of lost nodes. A log that lags must not get the first entry of a new term while
    /// witnesses that were abandoned could seal it, since real voters would take it for the latest.
    pub fn may_stand_alone<M: StateMachine, D: Disk>(
        &self,
        contacts: &Contacts,
        raft: &RaftNode<D>,
        state: Option<&AppliedState<M>>,
    ) -> bool {
        contacts.quorum(self.group).earlier.is_empty()
            || LogView::of(raft, state)
                .is_some_and(|log| self.fence.is_clear_before(contacts, &log, u64::MAX))
    }

    /// Whether the witnesses have just shown that the entry at `index` was not committed.
    pub fn is_unmarked<M: StateMachine, D: Disk>(
        &self,
        contacts: &Contacts,
        (raft, state): (&RaftNode<D>, Option<&AppliedState<M>>),
        index: u64,
    ) -> bool {
        LogView::of(raft, state).is_some_and(|log| {
            !contacts.may_miss_marks(|| log.rosters()) && self.fence.is_clear_before(contacts, &log, index)
        })
    }

    /// Like [`Self::may_lead`], but it overlooks a fence that the log has just reached, and that the next poll is likely to lift.
    pub fn may_soon_lead<D: Disk>(&self, raft: &RaftNode<D>) -> bool {
        self.reaches_quorum && self.fence(raft).is_none_or(|fence| fence <= raft.last_position())
    }

    pub fn may_send(&self, message: &Message) -> bool {
        !matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgSnapshot)
            || self.has_sealed(message.term)
            || planted(Bug::SendUnsealed)
    }

    pub fn has_sealed(&self, term: u64) -> bool {
        self.marker.as_ref().is_some_and(|marker| marker.term() == term && marker.is_sealed())
    }

    pub fn begin_read(&mut self) {
        self.marker.iter_mut().for_each(Marker::begin_read);
    }

    /// Whether the reads that were closed at the last [`Self::begin_read`] may be answered from a state at `applied`.
    pub fn confirms_read(&self, applied: u64) -> bool {
        self.marker.as_ref().and_then(Marker::read_index).is_some_and(|index| index <= applied)
            || planted(Bug::ReadWithoutWitnesses)
    }

    /// The roster for whose quorum this leader has waited so long that it should refuse requests.
    pub fn stalled_by(&self, now: Now) -> Option<&Roster> {
        let marker = self.marker.as_ref()?;
        (now >= marker.waits_since()? + STALLED_AFTER).then(|| marker.roster())
    }

    /// The order is void unless the roster has the number `from`.
    pub fn take_order(&mut self, now: Now, from: u64, to: WitnessSet) {
        self.seating.take_order(now, from, to);
    }

    pub fn hear_of_starts(&mut self, now: Now, starts: Vec<WitnessStart>) {
        self.seating.hear_of_starts(now, starts);
    }

    /// The seats of the roster that this leader should now propose.
    pub fn next_seats<M: StateMachine, D: Disk>(
        &self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
        hears_every_voter: bool,
    ) -> Option<Vec<Seat>> {
        let seats = self.seating.next_seats(link, log.applied_roster(), hears_every_voter);
        seats.filter(|_| self.is_sealed_in(log.applied_roster()) && log.unapplied_rosters().next().is_none())
    }

    /// The `applied` roster, or a later one that the witnesses have shown, if no quorum of it answers.
    fn out_of_reach<'a>(
        &'a self,
        (contacts, now): (&Contacts, Now),
        applied: &'a Roster,
    ) -> Option<&'a Roster> {
        let later = self.fence.newest_roster().filter(|it| it.number > applied.number);
        [applied].into_iter().chain(later).find(|roster| !contacts.reach(now, roster))
    }

    fn is_sealed_in(&self, roster: &Roster) -> bool {
        self.marker.as_ref().is_some_and(|marker| marker.is_sealed() && marker.roster() == roster)
    }

    pub fn status<M, D: Disk>(
        &self,
        (contacts, now): (&Contacts, Now),
        raft: &RaftNode<D>,
        state: &AppliedState<M>,
    ) -> WitnessingStatus {
        let (roster, unmustered) = (&state.roster, self.unmustered(raft, Some(state)));
        let is_unfit = self.unfit_since.is_some_and(|since| now >= since + REPORT_REFUSAL_AFTER);
        // An old log may name only former witnesses, whose marks have led its reading to a quorum of the present ones.
        let has_read = self.reaches_quorum || self.fence.position().is_some();
        let wait = match self.fence(raft).filter(|_| is_unfit && has_read) {
            Some(lacked) => Some(WitnessWait::Lacks(lacked)),
            None if self.musters_nobody(Some(state)) => Some(WitnessWait::OnlyVoter),
            None if !unmustered.is_empty() => Some(WitnessWait::Voters(unmustered)),
            None => {
                let needed = is_unfit.then(|| self.out_of_reach((contacts, now), roster).unwrap_or(roster));
                self.stalled_by(now).or(needed).map(|it| contacts.why_no_quorum(now, it))
            }
        };
        WitnessingStatus { roster: roster.clone(), is_roster_marked: self.is_sealed_in(roster), wait }
    }
}

/// A leader has committed another entry where this replica has a committed one.
pub(crate) struct Forked;
