//! A follower that acknowledges new entries while it still lacks older ones. **The product does not do this yet.**
//!
//! It would let a shard commit while its majority waits for a snapshot or a long log. The witnesses are one mark here, and an
//! entry is named by its index alone, since [`crate::ranks`] and the hashes give one history. A leader seals only if it has every
//! marked entry, and then replaces all that follows its log. One disk may be lost, or go back to any earlier state.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A follower passes over only committed entries, so that its acknowledgement never stands for one that the leader alone has.
    GapIsCommitted,
    /// It keeps what it had before the gap until the gap is filled.
    OldEntriesStay,
    /// A replica fetches what it lacks of the marked entries from any other, and needs no leader for that.
    AnyReplicaFills,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub entries: u8,
    pub without: Option<Rule>,
}

/// A set of indexes, from zero.
type Entries = u8;

fn below(end: u8) -> Entries {
    (1 << end) - 1
}

fn end_of(entries: Entries) -> u8 {
    (Entries::BITS - entries.leading_zeros()) as u8
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    disks: [Entries; 3],
    leader: Option<usize>,
    /// How many entries are marked, and so acknowledged to clients.
    marked: u8,
    has_forgotten: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Seals(usize),
    Proposes,
    Stores { replica: usize, index: u8 },
    Marks(u8),
    Fills { replica: usize, index: u8 },
    Forgets { replica: usize, keeps: Entries },
}

impl Case {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lead(&self, state: &State, leader: usize, add: &mut impl FnMut(Step, &dyn Fn(&mut State))) {
        let end = end_of(state.disks[leader]);
        if end < self.entries {
            add(Step::Proposes, &|it| it.disks[leader] |= 1 << end);
        }
        for (replica, index) in (0..3).flat_map(|it| (0..end).map(move |index| (it, index))) {
            let gap = below(index) & !state.disks[replica];
            if gap & !below(state.marked) == 0 || !self.has(Rule::GapIsCommitted) {
                let begins_tail = index > end_of(state.disks[replica]);
                let kept =
                    if begins_tail && !self.has(Rule::OldEntriesStay) { 0 } else { state.disks[replica] };
                add(Step::Stores { replica, index }, &|it| it.disks[replica] = kept | 1 << index);
            }
        }
        for end in state.marked + 1..=end {
            if state.disks.iter().filter(|&&disk| end_of(disk) >= end).count() >= 2 {
                add(Step::Marks(end), &|it| it.marked = end);
            }
        }
    }

    /// The marked entries that a replica can come to have while there is no leader.
    fn in_reach(&self, state: &State, replica: usize) -> Entries {
        let all = state.disks.iter().fold(0, |all, disk| all | disk);
        (if self.has(Rule::AnyReplicaFills) { all } else { state.disks[replica] }) & below(state.marked)
    }
}

impl Model for Case {
    type State = State;
    type Step = Step;

    fn first(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        let mut add = |step, change: &dyn Fn(&mut State)| {
            let mut next = *state;
            change(&mut next);
            out.push((step, next));
        };
        state.leader.into_iter().for_each(|leader| self.lead(state, leader, &mut add));
        for (replica, disk) in state.disks.into_iter().enumerate() {
            let whole = below(disk.trailing_ones() as u8);
            if end_of(whole) >= state.marked {
                add(Step::Seals(replica), &|it| {
                    (it.leader, it.disks) = (Some(replica), it.disks.map(|it| it & whole))
                });
            }
            for index in (0..self.entries).filter(|index| self.in_reach(state, replica) >> index & 1 != 0) {
                add(Step::Fills { replica, index }, &|it| it.disks[replica] |= 1 << index);
            }
            for keeps in (0..disk).filter(|keeps| keeps & !disk == 0 && !state.has_forgotten) {
                add(Step::Forgets { replica, keeps }, &|it| {
                    (it.disks[replica], it.has_forgotten) = (keeps, true);
                    it.leader.take_if(|leader| *leader == replica);
                });
            }
        }
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        let marked = below(state.marked);
        if state.disks.iter().fold(0, |all, disk| all | disk) & marked != marked {
            return Some(Harm::AckedEntryLost);
        }
        (0..3).all(|replica| self.in_reach(state, replica) != marked).then_some(Harm::Waits)
    }
}
