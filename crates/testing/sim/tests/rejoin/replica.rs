//! The state of the model, and what a replica does with an envelope. Each method that has a namesake in `multiraft`
//! follows it, and must be changed with it.

use crate::case::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Start {
    pub generation: u8,
    pub incarnation: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Recovery {
    /// For each node that has answered, the ID of its replica and the last index that it reported.
    Rejoining([Option<(u8, u8)>; 4]),
    Joined,
    Removed,
}

pub const REJOINING: Recovery = Recovery::Rejoining([None; 4]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Replica {
    pub id: u8,
    pub recovery: Recovery,
    /// The last entry that it holds and the last that it has applied. Both are `None` while it is uninitialized.
    pub stored: Option<u8>,
    pub applied: Option<u8>,
    /// The entry that made the newest membership that it has heard of.
    pub heard: Option<u8>,
    /// The table of starts, for `B`'s first replica and for one that is added later. See [`slot`].
    pub starts: [Option<Start>; 2],
    /// Whether the table has `A`'s second start. No other node starts twice.
    pub knows_of_rollback: bool,
}

pub fn slot(id: u8) -> usize {
    usize::from(id > 0)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Process {
    /// `None` while it is not running.
    pub incarnation: Option<u8>,
    pub replicas: [Option<Replica>; 2],
    pub inheritance: Inheritance,
}

/// What a process of `B` keeps only under [`Rules::Inherit`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Inheritance {
    /// Its groups share this counter.
    pub generation: u8,
    /// Set for each group that it has rejoined through a round.
    pub rejoin_index: [Option<u8>; 2],
    /// The replica that held the source's range undivided after it had rejoined, and its start.
    pub unsplit: Option<(u8, Start)>,
    /// The highest start by another process that the new shard has reported.
    pub other_start: Option<Start>,
}

/// What really happened to one of `B`'s replicas, which no process can see.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Truth {
    /// The stand-in is the later start, unless the first process has rejoined since the stand-in began or rejoined.
    pub first_is_later: bool,
    pub later_has_counted: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub processes: [Process; 5],
    /// How many of the case's changes are committed.
    pub done: u8,
    /// `Member::added_during`, by group, [`slot`] and node.
    pub added_during: [[[Option<u8>; 4]; 2]; 2],
    pub has_had_stand_in: bool,
    pub may_roll_back: bool,
    pub stand_in_has_run: bool,
    pub truth: [[Truth; 2]; 2],
    pub is_broken: bool,
}

impl State {
    pub fn replica(&self, process: usize, group: usize) -> Option<Replica> {
        self.processes[process].incarnation.and(self.processes[process].replicas[group])
    }

    pub fn at(&mut self, process: usize, group: usize) -> &mut Replica {
        self.processes[process].replicas[group].as_mut().unwrap()
    }

    /// The last index of the group's log.
    pub fn last(&self, case: &Case, group: usize) -> Option<u8> {
        let split = case.split_index();
        if group == SOURCE { Some(self.done.min(split)) } else { self.done.checked_sub(split) }
    }

    pub fn create_uninitialized(
        &mut self,
        case: &Case,
        (process, group, id): (usize, usize, u8),
        inherited: Option<Start>,
    ) {
        let (starts, incarnation) = ([inherited, None], self.processes[process].incarnation);
        let (stored, applied, heard, knows_of_rollback) = (None, None, None, false);
        self.processes[process].replicas[group] =
            Some(Replica { id, recovery: REJOINING, stored, applied, heard, starts, knows_of_rollback });
        let is_new_member = self.added_during[group][slot(id)][node_of(process)] == incarnation;
        if is_new_member {
            self.at(process, group).recovery = Recovery::Joined;
        }
        if process == A {
            self.at(A, group).knows_of_rollback = incarnation != Some(0);
        } else if node_of(process) == B {
            let first = Start { generation: 0, incarnation: incarnation.unwrap() };
            match is_new_member.then_some(first).or(self.start_before_split(case, process, group)) {
                Some(granted) => self.at(process, group).starts[slot(id)] = Some(granted),
                None if inherited.is_some_and(|it| it.incarnation == first.incarnation) => {}
                None => self.claim_start(case, process, group, inherited),
            }
            self.skip_rejoin_if_new(case, process, group);
        }
    }

    pub fn claim_start(&mut self, case: &Case, process: usize, group: usize, other: Option<Start>) {
        let Process { incarnation, inheritance, .. } = &mut self.processes[process];
        let mut generation = other.map_or(1, |other| other.generation + 1);
        if case.inherits() {
            generation = generation.max(inheritance.generation);
            inheritance.generation = generation;
        }
        let (start, replica) =
            (Start { generation, incarnation: incarnation.unwrap() }, self.at(process, group));
        replica.starts[slot(replica.id)] = Some(start);
    }

    fn start_before_split(&self, case: &Case, process: usize, group: usize) -> Option<Start> {
        let Inheritance { unsplit, other_start, .. } = self.processes[process].inheritance;
        let (source_id, own) = unsplit.filter(|_| group == NEW)?;
        let descends = self.replica(process, NEW)?.id == 0
            && case.members(SOURCE, case.split_index())[B] == Some(source_id);
        let is_believed = other_start < Some(own) || case.has(InheritanceBug::TrustUnsplit);
        (is_believed && (descends || case.has(InheritanceBug::TwinAsNewMember))).then_some(own)
    }

    pub fn skip_rejoin_if_new(&mut self, case: &Case, process: usize, group: usize) {
        if self.start_before_split(case, process, group).is_some()
            && let recovery @ Recovery::Rejoining(_) = &mut self.at(process, group).recovery
        {
            *recovery = Recovery::Joined;
        }
    }

    pub fn learn_membership(&mut self, case: &Case, process: usize, group: usize, index: Option<u8>) {
        let replica = self.at(process, group);
        replica.heard = replica.heard.max(index);
        if index.is_some_and(|index| case.has_removed(group, index, node_of(process), replica.id)) {
            let (stored, applied, starts, knows_of_rollback) = (None, None, [None; 2], false);
            *replica = Replica {
                recovery: Recovery::Removed,
                stored,
                applied,
                starts,
                knows_of_rollback,
                ..*replica
            };
        } else if case.rules == Rules::ForgetHeardRemoval
            && index.is_some_and(|index| case.has_removed(group, index, B, 0))
        {
            replica.starts[0] = None;
        }
    }

    /// Delivers an envelope to the replica `id`, creating it if need be. Returns whether its payload is handled.
    pub fn deliver(&mut self, case: &Case, group: usize, from: usize, (to, id): (usize, u8)) -> bool {
        let Some(sender) = self.replica(from, group) else { return false };
        self.stand_in_has_run |= case.fault == Fault::Vouch && (from == STAND_IN || to == STAND_IN);
        if self.replica(to, group).is_none_or(|here| here.id < id) {
            self.create_uninitialized(case, (to, group, id), None);
        }
        let here = *self.at(to, group);
        let is_removed = |index| case.has_removed(group, index, node_of(from), sender.id);
        if here.id != id || here.recovery == Recovery::Removed || here.applied.is_some_and(is_removed) {
            return false;
        }
        case.rules == Rules::TrustTwins || self.admit(case, group, (from, sender), to)
    }

    fn admit(&mut self, case: &Case, group: usize, (from, sender): (usize, Replica), to: usize) -> bool {
        for (place, start) in sender.starts.into_iter().enumerate() {
            match start {
                Some(start) if node_of(to) == B && slot(self.at(to, group).id) == place => {
                    self.meet_own_start(case, to, group, start)
                }
                Some(start) => self.at(to, group).learn_start(case, group, place, start),
                None => {}
            }
        }
        let Some(here) = self.replica(to, group) else {
            self.processes[to] = Process::default();
            return false;
        };
        if sender.knows_of_rollback && !here.knows_of_rollback {
            self.at(to, group).knows_of_rollback = true;
            self.at(to, group).forget_answer(A);
        }
        node_of(from) != B || sender.starts[slot(sender.id)] >= here.starts[slot(sender.id)]
    }

    fn meet_own_start(&mut self, case: &Case, process: usize, group: usize, start: Start) {
        let Some(replica) = self.replica(process, group) else { return };
        let own = replica.starts[slot(replica.id)].unwrap();
        let inheritance = &mut self.processes[process].inheritance;
        if case.inherits() && group == NEW && start.incarnation != own.incarnation {
            inheritance.other_start = inheritance.other_start.max(Some(start));
        }
        if start == own || start.generation < own.generation {
            return;
        }
        let may_adopt =
            inheritance.rejoin_index[group].is_none() || case.has(InheritanceBug::AdoptOwnGeneration);
        if case.inherits() && start.incarnation == own.incarnation && may_adopt {
            self.at(process, group).starts[slot(replica.id)] = Some(start);
        } else if replica.recovery != Recovery::Joined {
            self.claim_start(case, process, group, Some(start));
        } else if start > own {
            self.processes[process].incarnation = None;
        }
        if replica.recovery != Recovery::Joined {
            self.at(process, group).recovery = REJOINING;
        }
    }
}

impl Replica {
    /// The last index that this replica holds, or that any answer of its round has reported.
    pub fn reported(&self) -> Option<u8> {
        let answers = if let Recovery::Rejoining(answers) = self.recovery { answers } else { [None; 4] };
        answers.into_iter().flatten().map(|(_, last)| last).max().max(self.stored).max(self.heard)
    }

    fn learn_start(&mut self, case: &Case, group: usize, place: usize, start: Start) {
        let is_removed = place == 0 && self.applied.is_some_and(|index| case.has_removed(group, index, B, 0));
        let known = self.starts[place];
        if Some(start) > known && !is_removed {
            self.starts[place] = Some(start);
            if known.is_some_and(|known| known.incarnation != start.incarnation) {
                self.forget_answer(B);
            }
        }
    }

    fn forget_answer(&mut self, node: usize) {
        if let Recovery::Rejoining(answers) = &mut self.recovery {
            answers[node] = None;
        }
    }
}
