//! A witness, without its disk and its sockets.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_probe::{Bug, planted};
use tollgate_topology::GroupId;

use crate::receipts::{Answered, Receipt};
use crate::{Mark, MarkReply, MarkRequest, Overlap, Standing, WitnessStart};

/// What a witness stores. Records may be replayed in any order, and more than once.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    Mark(GroupId, Mark),
    Retired,
    /// The stores from which a restore has been planned.
    Restore(BTreeSet<String>),
    /// The name of a node or witness that has been removed. Since format 26.
    Revoked(String),
    /// The number of a rotation of the issuer that every store has had. Since format 26. Since 27 its upper bits count the orders that freeze and thaw.
    Rotation(u32),
}

impl Record {
    pub fn into_revoked_name(self) -> Option<String> {
        if let Self::Revoked(name) = self { Some(name) } else { None }
    }
}

/// Keeps the mark with the highest number of each group, for ever.
///
/// **Nothing that it returns may leave the process until every record that [`Witness::take_unsynced`] has by then is synced.**
/// That holds for a reply that changed nothing too, since it may show a mark that an earlier request brought.
#[derive(Debug, Clone)]
pub struct Witness {
    start: WitnessStart,
    standing: Standing,
    answered: Answered,
    marks: BTreeMap<GroupId, Mark>,
    /// The groups whose mark is [open](Overlap).
    open: BTreeSet<GroupId>,
    restores: BTreeSet<BTreeSet<String>>,
    revoked: BTreeSet<String>,
    last_rotation: u32,
    unsynced: Vec<Record>,
}

impl Witness {
    /// The `stored` records must be synced, since the last process may have died between its write and its sync.
    pub fn start(start: WitnessStart, stored: impl IntoIterator<Item = Record>) -> Self {
        let answered = Answered::by(start.incarnation);
        let (marks, restores, revoked, last_rotation, unsynced) = Default::default();
        let mut witness = Self {
            start,
            standing: Standing::Unchecked,
            answered,
            marks,
            open: BTreeSet::new(),
            restores,
            revoked,
            last_rotation,
            unsynced,
        };
        stored.into_iter().for_each(|record| witness.take(record));
        witness.unsynced.clear();
        witness
    }

    /// Takes what this witness's own copies in the archive hold, which may be nothing, and so becomes [`Standing::Checked`].
    pub fn take_archived(&mut self, archived: impl IntoIterator<Item = Record>) {
        self.take_copy(archived);
        if self.standing == Standing::Unchecked {
            self.standing = Standing::Checked;
        }
    }

    /// Takes what one store's copy holds. That checks nothing, since another store may hold more.
    pub fn take_copy(&mut self, copy: impl IntoIterator<Item = Record>) {
        copy.into_iter().for_each(|record| self.take(record));
    }

    pub fn answer(&mut self, MarkRequest { asker, number, mut slots }: MarkRequest) -> MarkReply {
        self.answered.note(asker, number);
        for slot in &mut slots {
            let offer = slot.mark.take().filter(|_| self.standing != Standing::Retired);
            self.consider(slot.group, offer, std::mem::take(&mut slot.overlap));
            slot.mark = self.marks.get(&slot.group).cloned();
        }
        MarkReply {
            asker,
            number,
            from: self.start,
            standing: self.standing,
            wall_clock: Default::default(),
            slots,
        }
    }

    /// Whether this very start has given that reply, and no longer knows so. It must then answer nothing more.
    pub fn has_forgotten(&self, receipt: Receipt) -> bool {
        self.answered.lacks(receipt)
    }

    /// Stops taking marks and confirming reads, for good.
    pub fn retire(&mut self) {
        self.take(Record::Retired);
    }

    /// Two restores see each other's claims only in a store that both use. So this notes a restore's stores only if it shares
    /// one with every earlier restore, and otherwise returns the stores of one with which it does not.
    pub fn admit_restore(&mut self, stores: BTreeSet<String>) -> Option<BTreeSet<String>> {
        let rival = self.restores.iter().find(|earlier| earlier.is_disjoint(&stores)).cloned();
        if rival.is_none() {
            self.take(Record::Restore(stores));
        }
        rival
    }

    /// Notes for good that these certificates are revoked. It is for the process to refuse their holders.
    pub fn revoke(&mut self, names: impl IntoIterator<Item = String>) {
        names.into_iter().for_each(|name| self.take(Record::Revoked(name)));
    }

    pub fn revoked(&self) -> &BTreeSet<String> {
        &self.revoked
    }

    /// A restore then notices if the archive has lost that rotation.
    pub fn note_rotation(&mut self, number: u32) {
        self.take(Record::Rotation(number));
    }

    pub fn last_rotation(&self) -> u32 {
        self.last_rotation
    }

    pub fn has_unsynced(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// The records made since the last call, to be added to those on the disk.
    pub fn take_unsynced(&mut self) -> Vec<Record> {
        std::mem::take(&mut self.unsynced)
    }

    /// Its whole state, which may replace all earlier records.
    pub fn records(&self) -> impl Iterator<Item = Record> {
        let marks = self.marks().map(|(group, mark)| Record::Mark(group, mark.clone()));
        let restores = self.restores.iter().cloned().map(Record::Restore);
        let revoked = self.revoked.iter().cloned().map(Record::Revoked);
        marks
            .chain(restores)
            .chain(revoked)
            .chain((self.last_rotation > 0).then_some(Record::Rotation(self.last_rotation)))
            .chain((self.standing == Standing::Retired).then_some(Record::Retired))
    }

    pub fn marks(&self) -> impl ExactSizeIterator<Item = (GroupId, &Mark)> {
        self.marks.iter().map(|(&group, mark)| (group, mark))
    }

    pub fn identity(&self) -> WitnessStart {
        self.start
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    fn consider(&mut self, group: GroupId, offer: Option<Mark>, Overlap { extends, is_open }: Overlap) {
        let is_taken = |mark: &Mark| {
            self.marks.get(&group).is_none_or(|held| {
                held.number() < mark.number()
                    || (mark.continues(held)
                        && (extends == Some(held.hash) || planted(Bug::ExtendWithoutHash))
                        && (self.open.contains(&group) || planted(Bug::ExtendClosedMark)))
            })
        };
        if let Some(mark) = offer.filter(is_taken) {
            self.take(Record::Mark(group, mark));
            self.open.extend(is_open.then_some(group));
        }
        if !is_open {
            self.open.remove(&group);
        }
    }

    /// The marks that one witness has stored under one number are all of one log.
    fn take(&mut self, record: Record) {
        let is_later = |mark: &Mark, held: &Mark| held.number() < mark.number() || mark.continues(held);
        match &record {
            Record::Mark(group, mark) if self.marks.get(group).is_none_or(|held| is_later(mark, held)) => {
                self.marks.insert(*group, mark.clone());
            }
            Record::Retired if self.standing != Standing::Retired => self.standing = Standing::Retired,
            Record::Restore(stores) if self.restores.insert(stores.clone()) => {}
            Record::Revoked(name) if self.revoked.insert(name.clone()) => {}
            Record::Rotation(number) if *number > self.last_rotation => self.last_rotation = *number,
            Record::Mark(..)
            | Record::Retired
            | Record::Restore(_)
            | Record::Revoked(_)
            | Record::Rotation(_) => return,
        }
        self.unsynced.push(record);
    }
}
