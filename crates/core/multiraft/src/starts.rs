//! The latest start of each member of a group, which tells a superseded process from a current one.
//!
//! Two processes may have one identity: a node hangs, a replacement starts from a backup, and the first one wakes. It
//! has already rejoined, and knows nothing of what the replacement has promised since. Both answer a fresh hello, so
//! starts must be *ordered*. A disk cannot number them, since it may be a copy. The group numbers them, with what the
//! literature calls a crash vector (Michael et al., "Recovering shared objects without stable storage", 2017):
//!
//! 1. Every replica keeps the highest [`Start`] that it knows of each member, on disk and in every envelope.
//! 2. A rejoining replica takes a generation above any that it hears of for itself, and restarts its round.
//! 3. A voter syncs that generation before it answers, and from then on refuses envelopes from any lower start.
//! 4. A replica that has rejoined never raises its generation. If it hears of a higher one, it is superseded.
//! 5. A replica that learns of a later start discards what the earlier one has given towards any quorum still open.
//!
//! One start of each replica need not rejoin: the one that is named by the log entry which made the replica a member,
//! in a move or a split. It takes generation zero, so it is below every start that does rejoin. A generation therefore
//! belongs to one replica of one group, and is never copied to another.
//!
//! A voter that is rolled back learns the table again as it rejoins, and a new member learns it with the log. A member
//! stays in the table until the replica has applied its removal. `crates/testing/sim/tests/rejoin` is a model of these
//! rules, and must be changed with them.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::{Incarnation, ReplicaId};

use crate::disk::Disk;
use crate::io::HostContext;

/// Starts are ordered by generation. The incarnation breaks a tie between copies of one disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Start {
    pub generation: u64,
    pub incarnation: Incarnation,
    /// Two starts have the same one only if the earlier has ended, and the later has found all that it wrote.
    pub run: u64,
}

impl Start {
    pub fn of_this_process(io: &HostContext<impl Disk>, generation: u64) -> Self {
        // A doubt says that the disk may lack something after all.
        Self { generation, incarnation: io.incarnation, run: io.disk.run().wrapping_add(io.disk.doubts()) }
    }
}

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplicaStarts(Vec<(ReplicaId, Start)>);

impl ReplicaStarts {
    pub fn of(&self, replica: ReplicaId) -> Option<Start> {
        self.iter().find(|(id, _)| *id == replica).map(|(_, start)| start)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReplicaId, Start)> {
        self.0.iter().copied()
    }

    pub fn set(&mut self, replica: ReplicaId, start: Start) {
        self.retain(|id| id != replica);
        self.0.push((replica, start));
    }

    pub fn retain(&mut self, keep: impl Fn(ReplicaId) -> bool) {
        self.0.retain(|(id, _)| keep(*id));
    }
}

/// The starts of a replica's own node that its disk knows of. A peer that names any other shows that the disk is old,
/// however often the node has since restarted unheard and so raised its generation.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OwnStarts {
    /// The last one that rejoined. It has learned whatever lower starts promised, so those no longer matter.
    rejoined: Option<Start>,
    since: Vec<Start>,
}

impl OwnStarts {
    /// Forgetting a start can only cause a needless doubt.
    const MOST_KEPT: usize = 32;

    pub fn rejoined_as(start: Start) -> Self {
        Self { rejoined: Some(start), since: Vec::new() }
    }

    /// Returns whether the start is news. One that skipped the rejoin never is, since it precedes the replica's record.
    pub fn add(&mut self, start: Start) -> bool {
        let is_news = start.generation > 0 && Some(start) > self.rejoined && !self.since.contains(&start);
        if is_news {
            if self.since.len() == Self::MOST_KEPT {
                self.since.remove(0);
            }
            self.since.push(start);
        }
        is_news
    }
}
