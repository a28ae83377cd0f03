//! A leader's marks. Every mark contains all that was committed under lower numbers, whatever the replicas have forgotten.
//!
//! 1. A witness's mark *counts* if it is this leader's own or of a lower term, and if this log contains it or the leader has
//!    read a higher rank.
//! 2. The leader adopts the number and the rank of a mark that counts. Its marks cover all that has counted in the highest rank.
//! 3. It goes on to the next number only once a quorum's marks count under the present one.
//! 4. A mark is *chosen* when a quorum returns exactly it.
//! 5. In each roster the first two chosen marks are *seals*, which add nothing and commit nothing. The first shuts out lower
//!    terms. The second has the leader's term as its rank, and so buries what they left on a minority. Until then the leader
//!    sends no entries, since they might replace a committed one.
//! 6. Later marks add what a majority has synced, and commit it.
//! 7. A mark stops at the entry that begins another roster. Once it is chosen in the leader's own rank, the leader moves there.
//! 8. A later mark may be left *open*, and is then [extended](super::series) under the same number. The answers to an open mark
//!    can only choose it. For rules 2 and 3, the leader asks again and closes it.

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, Now};
use tollgate_witness_rules::{Leader, Mark, MarkNumber, Overlap, Roster};

use super::canvass::Canvass;
use super::series::{Flight, Series};
use super::{Answer, Contacts, LogView};
use crate::StateMachine;
use crate::disk::Disk;
use crate::timeouts::{READ_AWAITS_MARK_FOR, YIELD_TO_MARK_AFTER};

/// It lasts for one term of one leader.
pub(crate) struct Marker {
    group: GroupId,
    known: Knowledge,
    seals_left: u8,
    /// The last one sent.
    mark: Mark,
    is_chosen: bool,
    canvass: Canvass,
    series: Series,
    /// Since when it has waited for a quorum, if it does.
    waits_since: Option<Now>,
    read: Read,
    /// Since when a wanted read has waited for the next mark, which spares the witnesses a request.
    read_waits_since: Option<Now>,
}

/// What the marks that have counted oblige a leader to.
struct Knowledge {
    leader: Leader,
    roster: Roster,
    rank: u64,
    /// Its marks must reach this index.
    floor: u64,
}

/// How far the witnesses have got in confirming the present batch of reads.
#[derive(Clone, Copy, PartialEq)]
enum Read {
    None,
    Wanted,
    Asked,
    /// Nothing beyond this index was committed when the batch was closed.
    Confirmed(u64),
}

/// What the replica must do about an answer.
pub(crate) enum Progress {
    /// It may now send its entries.
    Sealed,
    Commit(u64),
    /// Marks that do not count keep it from a quorum. It must step down, and take this term.
    Refused {
        term: u64,
    },
}

const SEALS: u8 = 2;

impl Knowledge {
    fn precedence(&self) -> (u64, u64) {
        (self.roster.number, self.rank)
    }

    /// Rule 1.
    fn counts<M: StateMachine, D: Disk>(&self, log: &LogView<M, D>, mark: &Mark) -> bool {
        let is_rival = mark.leader.term == self.leader.term && mark.leader != self.leader;
        let is_barred = (mark.leader.term > self.leader.term && !planted(Bug::CountLaterTerm))
            || (is_rival && !planted(Bug::CountRivalLeader));
        !is_barred && (mark.precedence() < self.precedence() || log.covers(mark))
    }

    /// Rule 2, for a mark that counts.
    fn adopt(&mut self, mark: &Mark, commit_index: u64) {
        if mark.precedence() > self.precedence() {
            (self.roster, self.rank, self.floor) = (mark.roster.clone(), mark.rank, commit_index);
        }
        if mark.precedence() == self.precedence() {
            self.floor = self.floor.max(mark.position.index);
        }
    }

    /// Adopts the marks that count, from the number `least` on, and returns the highest of their numbers.
    fn learn<M: StateMachine, D: Disk>(
        &mut self,
        log: &LogView<M, D>,
        canvass: &Canvass,
        least: MarkNumber,
    ) -> Option<MarkNumber> {
        let marks = canvass.marks().filter(|mark| mark.number() >= least);
        for mark in marks.clone() {
            if self.counts(log, mark) {
                self.adopt(mark, log.commit_index());
            }
        }
        marks.filter(|mark| self.counts(log, mark)).map(Mark::number).max()
    }

    fn mark<M: StateMachine, D: Disk>(&self, log: &LogView<M, D>, count: u64, index: u64) -> Mark {
        log.mark(index.max(self.floor), (self.roster.clone(), count), self.rank, self.leader)
    }
}

impl Marker {
    /// For a leader whose log ends in the first entry of its term. What it has `read` before it won is as good as a late reply.
    pub fn begin<M: StateMachine, D: Disk>(
        link: (&mut Contacts, Now),
        group: GroupId,
        log: &LogView<M, D>,
        read: Option<Canvass>,
    ) -> Self {
        let hash = log.hash_at(log.last().index).expect("a leader's first entry is stamped");
        let leader = Leader { term: log.last().term, hash };
        let mut known =
            Knowledge { leader, roster: log.committed_roster(), rank: 0, floor: log.commit_index() };
        let count = read.and_then(|read| {
            let highest = known.learn(log, &read, MarkNumber { roster: known.roster.number, count: 1 })?;
            let has_it =
                |mark: Option<&Mark>| mark.is_some_and(|it| it.number() == highest && known.counts(log, it));
            let may_go_on = read.has_quorum(link.0, &known.roster, has_it);
            reached(if may_go_on {
                "witnesses: a leader sealed at once"
            } else {
                "witnesses: a leader had read its number"
            });
            Some(highest.count + u64::from(may_go_on))
        });
        let (mark, waits_since) = (known.mark(log, count.unwrap_or(1), 0), Some(link.1));
        let canvass = Canvass::begin(link, group, log.witnesses(), Some((&mark, Overlap::default())));
        Self {
            group,
            known,
            seals_left: SEALS,
            mark,
            is_chosen: false,
            canvass,
            series: Series::default(),
            waits_since,
            read: Read::None,
            read_waits_since: None,
        }
    }

    pub fn term(&self) -> u64 {
        self.known.leader.term
    }

    pub fn roster(&self) -> &Roster {
        &self.mark.roster
    }

    pub fn is_sealed(&self) -> bool {
        self.seals_left == 0
    }

    pub fn waits_since(&self) -> Option<Now> {
        self.waits_since
    }

    /// Has a mark chosen by a request that leaves after this call. That shows that no other leader has committed anything.
    pub fn begin_read(&mut self) {
        self.read = Read::Wanted;
        self.series.begin_read();
    }

    /// The index that must be applied before the reads are answered, once they are confirmed.
    pub fn read_index(&self) -> Option<u64> {
        if let Read::Confirmed(index) = self.read { Some(index) } else { None }
    }

    /// Sends the next mark if there is something to commit, or else repeats the last if a read needs that.
    pub fn poll<M: StateMachine, D: Disk>(&mut self, link: (&mut Contacts, Now), log: &LogView<M, D>) {
        let overlap = self.canvass.overlap();
        if !(self.is_chosen || overlap.is_open && self.series.has_room()) {
            return;
        }
        let index = log.markable_index();
        let marked = if overlap.is_open { self.mark.position.index } else { 0 };
        if index > log.commit_index().max(marked) && self.known.floor <= log.stored_index() {
            self.advance(link, log, index);
        } else if self.is_chosen && !overlap.is_open && overlap.extends.is_some() {
            // A witness that has missed part of the series can take only a higher number.
            self.send(link, log, self.mark.count + 1, 0);
        } else if self.is_chosen && self.read == Read::Wanted {
            let since = *self.read_waits_since.get_or_insert(link.1);
            if log.last().index == log.commit_index() || link.1 >= since + READ_AWAITS_MARK_FOR {
                self.ask(link, log, overlap, None);
            }
        }
    }

    pub fn tick<M: StateMachine, D: Disk>(
        &mut self,
        (contacts, now): (&mut Contacts, Now),
        log: &LogView<M, D>,
    ) -> Option<Progress> {
        let Some(since) = self.waits_since else {
            match self.canvass.overlap().is_open && !self.series.goes_on(now) {
                true => self.close((contacts, now), log),
                false => self.canvass.spread((contacts, now), &self.mark),
            }
            return None;
        };
        self.canvass.repeat((contacts, now), Some(&self.mark));
        self.refusal(log).filter(|_| now >= since + YIELD_TO_MARK_AFTER)
    }

    pub fn take<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
        answer: Answer,
    ) -> Option<Progress> {
        if !self.canvass.is_answered_by(&answer) {
            let flight = self.series.take(link.0, answer)?;
            return self.choose_earlier(link.1, log, flight);
        }
        if !self.canvass.take(answer) || self.waits_since.is_none() {
            return None;
        }
        if self.canvass.overlap().is_open && !planted(Bug::MoveOnFromOpenMark) {
            return self.judge_open_mark(link, log);
        }
        let Self { known, canvass, mark: sent, .. } = self;
        if let Some(number) =
            known.learn(log, canvass, sent.number()).filter(|&number| number > sent.number())
        {
            self.send(link, log, number.count, 0);
        } else if canvass.has_quorum(link.0, &sent.roster, |mark| mark == Some(sent)) {
            return self.choose(link, log);
        } else if canvass
            .has_quorum(link.0, &sent.roster, |mark| mark.is_some_and(|it| known.counts(log, it)))
        {
            self.send(link, log, self.mark.count + 1, 0);
        } else if canvass.is_complete() {
            return self.refusal(log);
        }
        None
    }

    /// Rule 8.
    fn judge_open_mark<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
    ) -> Option<Progress> {
        let Self { canvass, mark: sent, .. } = self;
        if canvass.has_quorum(link.0, &sent.roster, |mark| mark == Some(sent)) {
            self.known.adopt(sent, log.commit_index());
            return self.choose(link, log);
        } else if canvass.marks().any(|mark| mark != sent) {
            reached("witnesses: an open mark was not taken");
            self.close(link, log);
        }
        None
    }

    fn choose_earlier<M: StateMachine, D: Disk>(
        &mut self,
        now: Now,
        log: &LogView<M, D>,
        Flight { mark, confirms_read, .. }: Flight,
    ) -> Option<Progress> {
        let index = mark.position.index;
        self.known.adopt(&mark, log.commit_index());
        self.waits_since = Some(now);
        if confirms_read && self.read == Read::Asked {
            self.read = Read::Confirmed(index);
        }
        (index <= log.stored_index()).then_some(Progress::Commit(index))
    }

    fn refusal<M: StateMachine, D: Disk>(&self, log: &LogView<M, D>) -> Option<Progress> {
        let marks = self.canvass.marks().filter(|mark| mark.number() >= self.mark.number());
        let term = marks.filter(|mark| !self.known.counts(log, mark)).map(|mark| mark.leader.term).max()?;
        Some(Progress::Refused { term })
    }

    fn choose<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
    ) -> Option<Progress> {
        let (was_sealed, index) = (self.is_sealed(), self.mark.position.index);
        (self.is_chosen, self.waits_since) = (true, None);
        self.series.forget_earlier();
        if was_sealed && !self.canvass.overlap().is_open && log.markable_index() > index {
            self.series.note_overlap(link.1);
        }
        self.seals_left = if planted(Bug::OneSeal) { 0 } else { self.seals_left.saturating_sub(1) };
        self.known.rank = if planted(Bug::NoRanks) { 0 } else { self.term() };
        if !self.is_sealed() {
            self.send(link, log, self.mark.count + 1, 0);
        } else if let Some(roster) = self.mark.successor.clone() {
            reached("witnesses: a leader went on to the next roster");
            (self.known.roster, self.known.rank) = (roster, 0);
            self.send(link, log, 1, 0);
        } else if self.read == Read::Asked {
            self.read = Read::Confirmed(index);
        }
        match was_sealed {
            true => (index <= log.stored_index()).then_some(Progress::Commit(index)),
            false => self.is_sealed().then_some(Progress::Sealed),
        }
    }

    /// Rule 6: marks the log up to `index`, by extending an open mark or else under the next number.
    fn advance<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
        index: u64,
    ) {
        let extends = self.canvass.overlap().is_open.then_some(self.mark.hash);
        match extends {
            Some(_) => self.series.note_extension(),
            None => self.series.begin(),
        }
        if !self.is_chosen {
            self.series.note_overlap(link.1);
        }
        let mark = self.known.mark(log, self.mark.count + u64::from(extends.is_none()), index);
        let is_open = link.0.allows_overlap() && self.series.goes_on(link.1) && mark.successor.is_none();
        let last = std::mem::replace(&mut self.mark, mark);
        self.is_chosen = false;
        self.ask(link, log, Overlap { extends, is_open }, extends.map(|_| last));
    }

    /// Offers the last mark again, so that the answers are final for its number.
    fn close<M: StateMachine, D: Disk>(&mut self, link: (&mut Contacts, Now), log: &LogView<M, D>) {
        self.is_chosen = false;
        self.ask(link, log, Overlap { is_open: false, ..self.canvass.overlap() }, Some(self.mark.clone()));
    }

    /// Sends a closed mark of the log up to `index`, or up to the floor if that is higher.
    fn send<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
        count: u64,
        index: u64,
    ) {
        let mark = self.known.mark(log, count, index);
        assert!(mark.number() > self.mark.number(), "a leader sends one mark under each number");
        if mark.roster.number > self.mark.roster.number {
            self.seals_left = SEALS;
        }
        (self.mark, self.is_chosen) = (mark, false);
        self.series.begin();
        self.ask(link, log, Overlap::default(), None);
    }

    /// The answers to the `last` open mark still count, if it is under way.
    fn ask<M: StateMachine, D: Disk>(
        &mut self,
        link: (&mut Contacts, Now),
        log: &LogView<M, D>,
        overlap: Overlap,
        last: Option<Mark>,
    ) {
        let (last, confirms_read) = (last.filter(|_| self.waits_since.is_some()), self.read == Read::Asked);
        if self.read == Read::Wanted {
            (self.read, self.read_waits_since) = (Read::Asked, None);
        }
        self.waits_since.get_or_insert(link.1);
        let others = if self.is_sealed() { Vec::new() } else { log.witnesses() };
        let canvass = Canvass::begin(link, self.group, others, Some((&self.mark, overlap)));
        let canvass = std::mem::replace(&mut self.canvass, canvass);
        if let Some(mark) = last {
            self.series.keep(Flight { mark, canvass, confirms_read });
        }
    }
}
