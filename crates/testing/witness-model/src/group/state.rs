//! The state of replicas and witnesses, and who makes a quorum of each.

use super::Case;
use crate::Harm;
use crate::log::{ENTER_JOINT, LEAVE_JOINT, Log};

/// The node that a replica moves to.
pub const NEWCOMER: u8 = 3;
/// The place of an image of a replica, which may become a twin.
pub const IMAGE: usize = 4;

/// What a leader has made of a reply.
pub const COUNTS: u8 = 1;
pub const IS_OWN: u8 = 2;
pub const IS_NAMED: u8 = 4;

/// A term and an index.
pub type Position = (u8, u8);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark {
    /// The roster, and the count within it.
    pub number: (u8, u8),
    pub rank: u8,
    /// The sender's log up to the first entry of its term.
    pub leader: Log,
    pub log: Log,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Leader {
    pub seals_left: u8,
    /// The nodes whose logs it must see before it may ask the witnesses.
    pub unmustered: u8,
    /// A roster, and the rank within it.
    pub rank: (u8, u8),
    /// The highest index that it has seen marked with that rank, and the highest that a majority has stored.
    pub floor: u8,
    pub stored: u8,
    /// What each node has acknowledged. Only moves need this.
    pub matched: [u8; 4],
    /// Its last request.
    pub mark: Mark,
    pub is_waiting: bool,
    /// Known only to the checker: when the request was sent, a client had been told of more than it marks.
    pub is_stale: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Replica {
    pub node: u8,
    pub incarnation: u8,
    /// What it tags its entries with. A reverted machine is sent other payments than the first time.
    pub tag: u8,
    pub term: u8,
    pub has_voted: bool,
    pub commit: u8,
    pub log: Log,
    /// The highest answer of its partners at its start. The first append ends it.
    pub told: Option<Position>,
    /// How many first entries of unsealed terms end its log. Only a muster needs this.
    pub unsent: u8,
    pub leader: Option<Leader>,
}

impl Replica {
    pub fn committed(&self) -> Log {
        self.log.prefix(self.commit)
    }

    /// A snapshot may have taken the hashes below the commit index, so any mark there is taken as contained.
    pub fn contains(&self, mark: Mark) -> bool {
        mark.log.len() <= self.commit || self.log.extends(mark.log)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Witness {
    /// The rosters that have its address, and those that name its incarnation, as in [`Log::name_of`].
    pub member_of: u8,
    pub named_by: u8,
    pub is_abandoned: bool,
    pub mark: Mark,
    pub replies: [u8; 5],
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    pub replicas: [Replica; 5],
    pub witnesses: [Witness; 6],
    pub has_image: bool,
    pub has_twin: bool,
    pub payments: u8,
    pub changes: u8,
    pub used_faults: u8,
    /// The nodes that have gone back in time or run twice.
    pub forgetful: u8,
    /// The replica that has been told to go on alone.
    pub survivor: Option<u8>,
    pub has_left_first_trio: bool,
    pub acked: Log,
    pub harm: Option<Harm>,
}

impl State {
    pub fn after(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = *self;
        change(&mut next);
        next
    }

    pub fn leader(&mut self, at: usize) -> &mut Leader {
        self.replicas[at].leader.as_mut().expect("a leader")
    }

    pub fn depose(&mut self, at: usize) {
        self.replicas[at].leader = None;
        self.forget_replies(at);
    }

    pub fn forget_replies(&mut self, at: usize) {
        self.witnesses.iter_mut().for_each(|it| it.replies[at] = 0);
    }

    pub fn copy(&mut self, from: usize, to: usize) {
        self.replicas[to] = self.replicas[from];
        self.witnesses.iter_mut().for_each(|it| it.replies[to] = it.replies[from]);
    }

    /// Whatever any replica commits, it applies and tells clients.
    pub fn commit(&mut self, at: usize, index: u8) {
        let it = &mut self.replicas[at];
        it.commit = it.commit.max(index);
        if it.committed().contradicts(self.acked) {
            self.harm = Some(Harm::TwoHistories);
        }
        self.acked = self.acked.max(it.committed());
    }
}

impl State {
    pub fn abandoned(&self) -> usize {
        self.witnesses.iter().filter(|it| it.is_abandoned).count()
    }

    /// Two named incarnations, or all the witnesses that are not abandoned, have replies of this kind.
    pub fn is_quorum(&self, replies: [u8; 6], kind: u8) -> bool {
        let count = |bits: u8| replies.iter().filter(|&&it| it & bits == bits).count();
        count(kind | IS_NAMED) >= 2 || count(kind) == 3 - self.abandoned()
    }
}

impl Case {
    /// The sets of nodes before and after the move.
    pub(super) fn members(&self) -> [u8; 2] {
        [0b0111, self.moved.map_or(0b0111, |node| 0b1111 ^ 1 << node)]
    }

    /// The two sets in which this replica needs a majority. They differ while its members are joint.
    pub(super) fn voters(&self, replica: &Replica) -> [u8; 2] {
        let has_applied = |tag| self.moved.is_some() && replica.committed().index_of(tag).is_some();
        [LEAVE_JOINT, ENTER_JOINT].map(|tag| self.members()[usize::from(has_applied(tag))])
    }

    pub(super) fn is_majority(&self, replica: &Replica, nodes: u8) -> bool {
        self.voters(replica).iter().all(|it| (it & nodes).count_ones() >= 2)
    }

    pub(super) fn is_voter(&self, replica: &Replica) -> bool {
        self.voters(replica).iter().any(|it| it >> replica.node & 1 != 0)
    }

    pub(super) fn is_removed(&self, replica: &Replica) -> bool {
        self.moved == Some(replica.node) && !self.is_voter(replica)
    }

    pub(super) fn running(&self, state: &State) -> impl Iterator<Item = usize> + Clone {
        let others = self.moved.map(|_| NEWCOMER.into()).into_iter().chain(state.has_twin.then_some(IMAGE));
        (0..3).chain(others).filter(|&it| !self.is_removed(&state.replicas[it]))
    }

    pub(super) fn partners(&self, state: &State, at: usize) -> impl Iterator<Item = usize> + Clone {
        self.running(state).filter(move |&it| state.replicas[it].node != state.replicas[at].node)
    }
}
