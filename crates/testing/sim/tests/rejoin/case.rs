//! What is fixed during one search: the changes that the logs will hold, the second fault, and the rules.

use crate::model::Step;

/// The nodes. `B` has the twin, `A` may be rolled back, and `D` begins with no replica.
pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;
/// A process has the number of its node, but for the second process of `B`.
pub const STAND_IN: usize = 4;

/// The groups.
pub const SOURCE: usize = 0;
pub const NEW: usize = 1;

pub fn node_of(process: usize) -> usize {
    if process == STAND_IN { B } else { process }
}

/// A move is made in the source shard if it comes before the split, and in the new shard if it comes after.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Change {
    Split,
    Move { from: usize, to: usize },
}

/// What may happen once, besides the twin.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    None,
    /// An operator vouches for `B`, truthfully: its disk is sound, and the stand-in has not run yet.
    Vouch,
    /// `A` restarts on the disk that it had at the beginning.
    Rollback,
    /// The stand-in starts on a copy of `B`'s disk from any moment, and not on the disk from the beginning.
    RecentCopy,
}

/// The rules of `multiraft`, as they are now or as they once were.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Rules {
    Current,
    /// Starts are not ordered at all.
    TrustTwins,
    /// A replica forgets a member's starts on hearing of its removal.
    ForgetHeardRemoval,
    /// A vouch lets a replica rejoin even if nobody has answered it.
    VouchAlone,
    /// A replica that has rejoined says that it is current without asking again.
    CurrentUnconfirmed,
    /// A new shard inherits its source's starts, and a node infers from the source's range that it may skip the rejoin.
    Inherit(Option<InheritanceBug>),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum InheritanceBug {
    /// The range is believed even after the new shard has named a later start.
    TrustUnsplit,
    /// A replica that has rejoined takes over a higher generation of its own process.
    AdoptOwnGeneration,
    /// The range is believed for a member that was added after the split.
    TwinAsNewMember,
}

/// For each node, the index of the entry that added its replica, which serves as that replica's ID.
pub type Members = [Option<u8>; 4];

#[derive(Debug, Clone)]
pub struct Case {
    pub changes: Vec<Change>,
    pub fault: Fault,
    pub rules: Rules,
    /// The search begins after these steps.
    pub opening: Vec<Step>,
    /// Each group's members after each entry of its log.
    members: [Vec<Members>; 2],
}

impl Case {
    pub fn new(changes: &[Change], fault: Fault, rules: Rules) -> Self {
        let mut members = [vec![[Some(0), Some(0), Some(0), None]], Vec::new()];
        let mut group = SOURCE;
        for &change in changes {
            let mut next = *members[group].last().unwrap();
            if let Change::Move { from, to } = change {
                (next[from], next[to]) = (None, Some(members[group].len() as u8));
            }
            members[group].push(next);
            if change == Change::Split {
                group = NEW;
                members[NEW].push(next.map(|id| id.and(Some(0))));
            }
        }
        Self { changes: changes.to_vec(), fault, rules, opening: Vec::new(), members }
    }

    pub fn after(self, opening: Vec<Step>) -> Self {
        Self { opening, ..self }
    }

    pub fn members(&self, group: usize, index: u8) -> Members {
        self.members[group][usize::from(index)]
    }

    pub fn has_removed(&self, group: usize, index: u8, node: usize, id: u8) -> bool {
        id <= index && self.members(group, index)[node] != Some(id)
    }

    /// The index of the split in the source shard's log.
    pub fn split_index(&self) -> u8 {
        self.changes.iter().position(|&it| it == Change::Split).map_or(u8::MAX, |place| place as u8 + 1)
    }

    pub fn inherits(&self) -> bool {
        matches!(self.rules, Rules::Inherit(_))
    }

    pub fn has(&self, bug: InheritanceBug) -> bool {
        self.rules == Rules::Inherit(Some(bug))
    }
}
