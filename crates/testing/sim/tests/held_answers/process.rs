//! One process of a voter: what it has on disk, and what it has in memory.

use crate::case::{NewStart, Rules};
use crate::log::{EMPTY, Log, Position};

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
    /// How much of its log a round must cover to earn it the shortcut.
    pub must_cover: u8,
    /// The round that is under way in each store.
    pub rounds: [Option<Stage>; 2],
    /// The mark of the last round that passed in each store, while that is not yet enough.
    pub passed: [Option<u8>; 2],
    /// The other nodes whose present starts have testified to it.
    pub witnesses: [bool; 3],
    /// The other nodes that have confirmed the read that is under way.
    pub read: Option<[bool; 3]>,
}

impl Leader {
    /// How much of its log every voter has.
    pub fn everywhere(&self) -> Option<u8> {
        let followers = || self.matched.into_iter().flatten();
        followers().min().filter(|_| followers().count() == 2)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    /// If its disk is sound, the file in shared memory may prove that.
    Rejoining {
        is_sound: bool,
    },
    /// With the logs of the voters that were ahead of it, if the rules use those. An empty log asks nothing of anybody.
    Fenced(Position, [Log; 2]),
    Follower,
    Leader(Leader),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Process {
    pub term: u8,
    pub log: Log,
    /// How much of the log it knows to be released. It stays 0 unless the rules use it.
    pub released: u8,
    /// The table of starts. A later start always outranks an earlier one.
    pub starts: [u8; 3],
    pub role: Role,
    /// The node that it has voted for in its term. This and the rest stay `None` unless a shortcut can be inherited.
    pub vote: Option<u8>,
    /// The start of that node that asked, unless it has only abstained or lost an election.
    pub backed: Option<u8>,
    /// It has made every entry beyond this length, and has committed none of them.
    pub own_beyond: Option<u8>,
    pub hearsay: Hearsay,
    /// The runs and the count of breaks with which it has last heard that a leader had the shortcut.
    pub marked: Option<([u8; 3], u8)>,
}

/// What every message carries beside the table of starts. It stays zero unless a shortcut can be inherited.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Hearsay {
    /// For each start in the table, the first start of its run.
    pub runs: [u8; 3],
    pub breaks: u8,
    pub overwritten: Position,
}

impl Process {
    pub fn disk(self) -> Self {
        Self { role: Role::Follower, ..self }
    }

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
        let fence = if let Role::Fenced(fence, _) = self.role { fence } else { Position::default() };
        self.has_joined() && candidate.last() >= self.log.last().max(fence)
    }

    pub fn enter_term(&mut self, term: u8) {
        if term > self.term && self.leader().is_some() {
            self.role = Role::Follower;
        }
        if term > self.term {
            (self.term, self.vote, self.backed) = (term, None, None);
        }
    }

    pub fn fence_at(&mut self, fence: Position, reported: [Log; 2]) {
        self.role = if self.log.last() < fence { Role::Fenced(fence, reported) } else { Role::Follower };
    }

    pub fn reported(&self) -> [Log; 2] {
        if let Role::Fenced(_, reported) = self.role { reported } else { Default::default() }
    }

    pub fn lacks_in_last_term(&self, other: Log) -> bool {
        other.last().0 == self.log.last().0
            && other.last() > self.log.prefix(self.released).last()
            && !self.log.contains(other, true)
    }

    fn revoke_shortcut(&mut self, rule: NewStart) {
        let Role::Leader(Leader { matched, commit, read, .. }) = self.role else { return };
        let must_cover = match rule {
            NewStart::KeepsShortcut => return,
            NewStart::NeedsAnyRound => 0,
            NewStart::NeedsFullRound => self.log.len(),
            NewStart::NeedsRoundOverNewEntry => {
                self.log.push(self.term, EMPTY);
                self.log.len()
            }
        };
        self.role = Role::Leader(Leader { matched, commit, read, must_cover, ..Leader::default() });
    }

    /// A leader forgets the support of a start that has been replaced.
    pub fn learn_starts(&mut self, starts: [u8; 3], theirs: Hearsay, rules: Rules) {
        let (ours, heir) = (self.hearsay, rules.heir());
        let is_new_run = |node: usize| heir.is_none() || theirs.runs[node] != ours.runs[node];
        let is_break = (0..3).any(|node| starts[node] > self.starts[node] && is_new_run(node));
        if heir.is_some_and(|it| it.counts_breaks) {
            self.hearsay.breaks = theirs.breaks.max(ours.breaks + u8::from(is_break));
        }
        if is_break || self.hearsay.breaks > ours.breaks {
            self.revoke_shortcut(rules.new_start);
        }
        self.hearsay.overwritten = ours.overwritten.max(theirs.overwritten);
        for (node, start) in starts.into_iter().enumerate() {
            if start > self.starts[node] {
                (self.starts[node], self.hearsay.runs[node]) = (start, theirs.runs[node]);
                if let Some(leader) = self.leader() {
                    (leader.matched[node], leader.witnesses[node]) = (None, false);
                    leader.read.iter_mut().for_each(|confirmed| confirmed[node] = false);
                }
            }
        }
    }
}
