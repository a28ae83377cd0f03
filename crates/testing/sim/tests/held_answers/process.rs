//! One process of a voter: what it has on disk, and what it has in memory.

use crate::log::{Log, Position};

/// How far a leader has got with a round in the archive. Each holds the length of the log that its mark covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It has read what it reads before it writes.
    Writing(u8),
    Reading(u8),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Leader {
    /// What each node has acknowledged, if it has reached this term.
    pub matched: [Option<u8>; 3],
    /// `None` until an entry of this term is committed.
    pub commit: Option<u8>,
    /// It has finished a round, or the rules spare it one.
    pub is_term_checked: bool,
    /// The round that is under way, and its store.
    pub round: Option<(Stage, u8)>,
    /// The other nodes that have confirmed the read that is under way.
    pub read: Option<[bool; 3]>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// If its disk is sound, the file in shared memory may prove that.
    Rejoining {
        is_sound: bool,
    },
    Fenced(Position),
    Follower,
    Leader(Leader),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Process {
    pub term: u8,
    pub log: Log,
    /// The table of starts. A later start always outranks an earlier one.
    pub starts: [u8; 3],
    pub role: Role,
}

impl Process {
    pub fn has_joined(&self) -> bool {
        !matches!(self.role, Role::Rejoining { .. })
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.role, Role::Follower | Role::Leader(_))
    }

    pub fn leader(&mut self) -> Option<&mut Leader> {
        if let Role::Leader(leader) = &mut self.role { Some(leader) } else { None }
    }

    /// What it has applied, if it leads and serves.
    pub fn applied(&self) -> Option<Log> {
        let Role::Leader(leader) = self.role else { return None };
        Some(self.log.prefix(leader.commit?))
    }

    pub fn would_vote_for(&self, candidate: Log) -> bool {
        let fence = if let Role::Fenced(fence) = self.role { fence } else { Position::default() };
        self.has_joined() && candidate.last() >= self.log.last().max(fence)
    }

    pub fn enter_term(&mut self, term: u8) {
        if term > self.term && self.leader().is_some() {
            self.role = Role::Follower;
        }
        self.term = self.term.max(term);
    }

    pub fn fence_at(&mut self, fence: Position) {
        self.role = if self.log.last() < fence { Role::Fenced(fence) } else { Role::Follower };
    }

    /// A leader forgets the support of a start that has been replaced.
    pub fn learn_starts(&mut self, starts: [u8; 3]) {
        for (node, start) in starts.into_iter().enumerate() {
            if start > self.starts[node] {
                self.starts[node] = start;
                if let Some(leader) = self.leader() {
                    leader.matched[node] = None;
                    leader.read.iter_mut().for_each(|confirmed| confirmed[node] = false);
                }
            }
        }
    }
}
