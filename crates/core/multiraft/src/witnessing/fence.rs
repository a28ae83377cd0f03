//! Reading the witnesses while a replica has no leader.
//!
//! A log is *clear* if a quorum's marks would count for it, so that it could be sealed. Otherwise the lowest mark that would make
//! it clear is its *fence*. A fenced replica does not campaign, and compares candidates with the fence instead of its own log, which
//! may be of a history that has lost. A replica that gets no quorum, or has no state and so no roster, votes as in Raft.
//!
//! Seals keep every election safe, so a fence only saves useless ones. Safety rests on a reading in one place: others tell of
//! commits by position alone, and a position may have been written twice. But a clear log contains all that was committed
//! when its reading began.

use std::collections::BTreeSet;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, Now, Position};
use tollgate_witness_rules::{Mark, Roster, WitnessId};

use super::canvass::Canvass;
use super::{Answer, Contacts, LogView};
use crate::StateMachine;
use crate::disk::Disk;
use crate::hashes::HashedPosition;
use crate::timeouts::{LONGEST_READING, PAUSE_BETWEEN_READINGS};

#[derive(Default)]
pub(crate) struct Fence {
    lacked: Option<HashedPosition>,
    /// An entry that a voter has shown in a [muster](super::muster). No reading can lift this fence.
    mustered: Option<HashedPosition>,
    /// The highest position of this log at which some entry is said to be committed.
    hearsay: Position,
    /// The witnesses that partners or marks name are read too. This log may be of a history that has lost, and name only former ones.
    others: BTreeSet<WitnessId>,
    /// The newest roster in the marks that it has read, which this log may lack.
    newest: Option<Roster>,
    reading: Option<Reading>,
    /// The answers of the last reading that a quorum has answered, once that has ended.
    answered: Option<Canvass>,
}

struct Reading {
    canvass: Canvass,
    /// What had been heard when it began.
    hearsay: Position,
    has_quorum: bool,
    /// A leader has sent entries since it began, which it may have committed.
    is_outdated: bool,
    ends: Now,
}

impl Fence {
    pub fn position(&self) -> Option<Position> {
        self.lacked.max(self.mustered).map(|(position, _)| position).filter(|_| !planted(Bug::NoFence))
    }

    pub fn lacked(&self) -> Option<HashedPosition> {
        self.lacked
    }

    /// Those of the present reading.
    pub fn marks(&self) -> impl Iterator<Item = &Mark> {
        self.reading.iter().flat_map(|it| it.canvass.marks())
    }

    pub fn note_leader(&mut self) {
        self.reading.iter_mut().for_each(|it| it.is_outdated = true);
    }

    /// Whether a log that `covers` these marks would be clear, going by a reading that began after this log's last append.
    pub fn would_be_clear<M: StateMachine, D: Disk>(
        &self,
        contacts: &Contacts,
        log: &LogView<M, D>,
        covers: impl Fn(&Mark) -> bool,
    ) -> bool {
        let reading = self.reading.as_ref().filter(|it| !it.is_outdated);
        !contacts.may_miss_marks(|| log.rosters())
            && reading.is_some_and(|it| clear_up_to(contacts, &it.canvass, log, covers).is_some())
    }

    pub fn newest_roster(&self) -> Option<&Roster> {
        self.newest.as_ref()
    }

    pub fn fail_muster(&mut self, lacked: HashedPosition) {
        self.mustered = Some(lacked);
    }

    pub fn forget_muster(&mut self) {
        self.mustered = None;
    }

    pub fn hear_of_commit(&mut self, position: Position) {
        self.hearsay = self.hearsay.max(position);
    }

    pub fn hear_of_witnesses(&mut self, witnesses: Vec<WitnessId>) {
        self.reading.take_if(|it| !witnesses.iter().all(|&id| it.canvass.asks(id)));
        self.others.extend(witnesses);
    }

    /// Call it at each tick without a leader.
    pub fn read<M: StateMachine, D: Disk>(
        &mut self,
        (contacts, now): (&mut Contacts, Now),
        group: GroupId,
        log: &LogView<M, D>,
    ) {
        let ended = self.reading.take_if(|it| now >= it.ends || it.hearsay < self.hearsay);
        match ended {
            Some(Reading { has_quorum: true, canvass, .. }) => self.answered = Some(canvass),
            Some(Reading { ends, .. }) if now >= ends => self.lacked = None,
            _ => {}
        }
        let asked = || self.others.iter().copied().chain(log.witnesses()).collect();
        let reading = self.reading.get_or_insert_with(|| Reading {
            canvass: Canvass::begin((contacts, now), group, asked(), None),
            hearsay: self.hearsay,
            has_quorum: false,
            is_outdated: false,
            ends: now + LONGEST_READING,
        });
        if !reading.has_quorum || !reading.canvass.is_complete() {
            reading.canvass.repeat((contacts, now), None);
        }
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Whether the entries before the index `end` are a clear log, going by the present reading alone.
    pub fn is_clear_before<M: StateMachine, D: Disk>(
        &self,
        contacts: &Contacts,
        log: &LogView<M, D>,
        end: u64,
    ) -> bool {
        let covers = |mark: &Mark| mark.position.index < end && log.covers(mark);
        self.reading.as_ref().is_some_and(|it| clear_up_to(contacts, &it.canvass, log, covers).is_some())
    }

    /// The latest answers of a quorum, with which a new leader saves two round trips.
    pub fn take_answers(&mut self) -> Option<Canvass> {
        self.reading.take().filter(|it| it.has_quorum).map(|it| it.canvass).or(self.answered.take())
    }

    /// Call it at each tick with a leader of `term`. The fence stays until that leader has got somewhere, since its seal may fail.
    pub fn follow<M: StateMachine, D: Disk>(&mut self, log: &LogView<M, D>, term: u64, has_won: bool) {
        // A tick may come between a win and the first mark.
        self.answered = self.take_answers().filter(|_| has_won);
        self.others.clear();
        if log.seems_to_have(Position { term, index: log.commit_index() }) {
            (self.lacked, self.mustered, self.newest) = (None, None, None);
        }
    }

    /// Call it before any vote. A log that has grown past its fence may have acknowledged more than a candidate has.
    pub fn lift_if_reached<M: StateMachine, D: Disk>(&mut self, log: &LogView<M, D>) {
        for fence in [&mut self.lacked, &mut self.mustered] {
            fence.take_if(|&mut lacked| log.contains(lacked));
        }
    }

    /// Returns a position that is now known to be committed in this very log, and a term no lower than the one that committed it.
    pub fn take<M: StateMachine, D: Disk>(
        &mut self,
        (contacts, now): (&Contacts, Now),
        log: &LogView<M, D>,
        answer: Answer,
    ) -> Option<(Position, u64)> {
        if let Some(mark) = answer.mark.as_ref().filter(|_| self.reading.is_some()) {
            if self.newest.as_ref().is_none_or(|it| it.number < mark.roster.number) {
                self.newest = Some(mark.roster.clone());
            }
            self.hear_of_witnesses(
                mark.successor.iter().chain([&mark.roster]).flat_map(Roster::ids).collect(),
            );
        }
        let reading = self.reading.as_mut()?;
        if !reading.canvass.take(answer) {
            return None;
        }
        let canvass = &reading.canvass;
        if canvass.is_complete() {
            reading.ends = reading.ends.min(now + PAUSE_BETWEEN_READINGS);
        }
        if let Some(marked) = clear_up_to(contacts, canvass, log, |mark| log.covers(mark)) {
            (reading.has_quorum, self.lacked) = (true, None);
            let term = canvass.marks().map(|mark| mark.leader.term).max()?;
            let is_confirmed = reading.hearsay.index <= marked && !contacts.may_miss_marks(|| log.rosters());
            return is_confirmed.then_some((reading.hearsay, term));
        }
        let would_do = |fence: &&Mark| {
            clear_up_to(contacts, canvass, log, |mark| mark.position <= fence.position || log.covers(mark))
                .is_some()
        };
        let fence =
            canvass.marks().filter(|it| !log.covers(it)).filter(would_do).min_by_key(|it| it.position)?;
        reached("witnesses: a replica was fenced");
        (reading.has_quorum, self.lacked) = (true, Some((fence.position, fence.hash)));
        None
    }
}

/// If a log that `covers` these marks is clear, the highest index of it that the newest roster has marked.
fn clear_up_to<M: StateMachine, D: Disk>(
    contacts: &Contacts,
    canvass: &Canvass,
    log: &LogView<M, D>,
    covers: impl Fn(&Mark) -> bool,
) -> Option<u64> {
    let own = log.committed_roster();
    let roster = canvass.marks().map(|mark| &mark.roster).chain([&own]).max_by_key(|it| it.number)?;
    let covered = canvass.marks().filter(|mark| mark.roster.number == roster.number && covers(mark));
    let marked = covered.clone().map(|mark| mark.position.index).max();
    let (number, precedence) = (covered.clone().map(Mark::number).max(), covered.map(Mark::precedence).max());
    let is_outdone = |mark: &Mark| {
        mark.roster.number < roster.number
            || Some(mark.number()) < number
            || Some(mark.precedence()) < precedence
    };
    let has_roster = marked.is_some() || log.rosters().any(|it| it == *roster);
    (has_roster
        && canvass.has_quorum(contacts, roster, |mark| mark.is_none_or(|it| is_outdone(it) || covers(it))))
    .then(|| marked.unwrap_or(0))
}
