//! A shard that splits, while both halves change their witnesses and a restore retires the cluster.
//!
//! Each shard has one history here, which the other models justify for as long as its replicas agree on its first
//! roster. Two others look for that history: a replica of the new shard that has forgotten it, and the restore.

use std::hash::Hash;

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// The new shard has the roster in force at the index of `Split`, and not its leader's present one.
    InheritsAtSplitIndex,
    /// A witness keeps the mark of a group that has left it.
    DepartedMarksStay,
    /// The restore needs a quorum of each group's own roster, and not just any two of the trio.
    RetiresByOwnQuorum,
    /// A mark that ends a roster names the next one, and the restore needs a quorum of that too.
    FollowsSuccessors,
    /// It heeds every mark that it reads, since the one with the highest number may be a loser's.
    HeedsEveryMark,
    /// It goes on until the marks' ranges cover all IDs.
    RangesCoverAll,
    /// Once every witness is retired, a range without a mark has acked nothing.
    UnmarkedRangeIsEmpty,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A second process of a witness starts with no marks, and is not retired. If the first one is never reached
    /// again, that is an old disk.
    Twin,
    /// A rival leader's mark takes a number at one witness, and adds no entry.
    LosingMark,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Entry {
    Payment,
    Split,
    /// Names the newest processes of this trio. Each log has at most one.
    Witnesses(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// What the source and the new shard will log.
    pub logs: [&'static [Entry]; 2],
    pub fault: Option<Fault>,
    pub without: Option<Rule>,
}

const SOURCE: usize = 0;
const NEW: usize = 1;

/// The first roster is 0, and the one that a shard's own entry begins is 1 + that shard.
type Roster = usize;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Mark {
    /// Zero if there is no mark.
    number: u8,
    roster: u8,
    index: u8,
    successor: Option<u8>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Process {
    /// A bit for each roster.
    named_by: u8,
    marks: [Mark; 2],
    /// The restore has read its marks, and it takes no more.
    is_retired: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Shard {
    roster: Roster,
    commit: u8,
    sent: Mark,
}

/// A witness's first process, and its twin.
type Witness = [Option<Process>; 2];

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    trios: [[Witness; 3]; 2],
    shards: [Option<Shard>; 2],
    has_suffered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Place {
    trio: usize,
    witness: usize,
    process: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Marks { shard: usize, index: u8 },
    Reaches { shard: usize, at: Place },
    Commits(usize),
    Deletes { shard: usize, at: Place },
    Suffers(Fault, Place),
    Retires(Place),
}

impl State {
    fn processes(&self) -> impl Iterator<Item = (Place, Process)> + Clone {
        let places = (0..12).map(|it| Place { trio: it / 6, witness: it / 2 % 3, process: it % 2 });
        places.filter_map(|at| Some((at, self.trios[at.trio][at.witness][at.process]?)))
    }

    fn with(mut self, at: Place, change: impl FnOnce(&mut Process)) -> Self {
        change(self.trios[at.trio][at.witness][at.process].get_or_insert_default());
        self
    }

    fn is_all_retired(&self) -> bool {
        self.trios.iter().flatten().all(|witness| witness.iter().flatten().any(|it| it.is_retired))
    }
}

impl Case {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The index of a shard's `Witnesses` entry, and its trio.
    fn change(&self, shard: usize) -> Option<(u8, usize)> {
        (1..).zip(self.logs[shard]).find_map(|(index, entry)| match entry {
            Entry::Witnesses(trio) => Some((index, *trio)),
            _ => None,
        })
    }

    fn trio(&self, roster: Roster) -> usize {
        roster.checked_sub(1).and_then(|shard| self.change(shard)).map_or(0, |it| it.1)
    }

    fn split_index(&self) -> u8 {
        1 + self.logs[SOURCE].iter().position(|&it| it == Entry::Split).expect("a split") as u8
    }

    fn roster_at_split(&self) -> Roster {
        self.change(SOURCE).is_some_and(|it| it.0 < self.split_index()).into()
    }

    fn count(&self, state: &State, roster: Roster, counts: impl Fn(&Process) -> bool) -> usize {
        state.trios[self.trio(roster)].iter().filter(|it| it.iter().flatten().any(&counts)).count()
    }

    fn has_quorum(&self, state: &State, roster: Roster, counts: impl Fn(&Process) -> bool) -> bool {
        self.count(state, roster, |it| it.named_by >> roster & 1 != 0 && counts(it)) >= 2
            || self.count(state, roster, counts) == 3
    }

    fn mark(&self, mut state: State, shard: usize, own: Shard, index: u8) -> State {
        let successor = self.change(shard).filter(|it| it.0 == index).map(|(_, trio)| {
            let newest = state.trios[trio].iter_mut().filter_map(|it| it.iter_mut().flatten().last());
            newest.for_each(|it| it.named_by |= 2 << shard);
            1 + shard as u8
        });
        let sent = Mark { number: own.sent.number + 1, roster: own.roster as u8, index, successor };
        state.shards[shard] = Some(Shard { sent, ..own });
        state
    }

    fn commit(&self, mut state: State, shard: usize, own: Shard) -> State {
        let roster = own.sent.successor.map_or(own.roster, Roster::from);
        state.shards[shard] = Some(Shard { roster, commit: own.sent.index, ..own });
        if shard == SOURCE && own.sent.index >= self.split_index() {
            let roster = if self.has(Rule::InheritsAtSplitIndex) { self.roster_at_split() } else { roster };
            state.shards[NEW].get_or_insert(Shard { roster, ..Shard::default() });
        }
        state
    }

    fn lead(&self, state: &State, shard: usize, out: &mut Vec<(Step, State)>) {
        let Some(own @ Shard { roster, commit, sent }) = state.shards[shard] else { return };
        if sent.index == commit {
            let stop = self.change(shard).map(|it| it.0).filter(|&it| it > commit);
            for index in commit + 1..=stop.unwrap_or(self.logs[shard].len() as u8) {
                out.push((Step::Marks { shard, index }, self.mark(*state, shard, own, index)));
            }
        } else if self.has_quorum(state, roster, |it| it.marks[shard] == sent) {
            out.push((Step::Commits(shard), self.commit(*state, shard, own)));
        }
        for (at, it) in state.processes().filter(|it| !it.1.is_retired) {
            let holding = |mark: Mark| state.with(at, |it| it.marks[shard] = mark);
            if at.trio == self.trio(sent.roster.into()) && it.marks[shard].number < sent.number {
                out.push((Step::Reaches { shard, at }, holding(sent)));
                if self.fault == Some(Fault::LosingMark) && !state.has_suffered && commit < sent.index {
                    let next = holding(Mark { index: commit, successor: None, ..sent });
                    out.push((Step::Suffers(Fault::LosingMark, at), State { has_suffered: true, ..next }));
                }
            }
            if at.trio != self.trio(roster) && !self.has(Rule::DepartedMarksStay) {
                out.push((Step::Deletes { shard, at }, holding(Mark::default())));
            }
        }
    }

    /// The last index of each shard by the restore's account, if it takes the cluster for stopped.
    fn verdict(&self, state: &State) -> Option<[u8; 2]> {
        let heeded = |shard: usize| {
            let retired = state.processes().filter(|it| it.1.is_retired);
            let read = retired.map(move |it| it.1.marks[shard]).filter(|it| it.number > 0);
            let top =
                read.clone().max_by_key(|it| (it.number, std::cmp::Reverse(it.index))).unwrap_or_default();
            read.filter(move |&it| it == top || (it.roster == top.roster && self.has(Rule::HeedsEveryMark)))
        };
        let is_retired = |roster: u8| match self.has(Rule::RetiresByOwnQuorum) {
            true => self.has_quorum(state, roster.into(), |it| it.is_retired),
            false => self.count(state, roster.into(), |it| it.is_retired) >= 2,
        };
        let successor = |it: Mark| it.successor.filter(|_| self.has(Rule::FollowsSuccessors));
        let is_stopped =
            |shard| heeded(shard).all(|it| is_retired(it.roster) && successor(it).is_none_or(is_retired));
        let source_covers_all = heeded(SOURCE).all(|it| it.index < self.split_index());
        let is_covered = source_covers_all
            || heeded(NEW).next().is_some()
            || !self.has(Rule::RangesCoverAll)
            || (state.is_all_retired() && self.has(Rule::UnmarkedRangeIsEmpty));
        (heeded(SOURCE).next().is_some() && is_covered && is_stopped(SOURCE) && is_stopped(NEW))
            .then(|| [SOURCE, NEW].map(|shard| heeded(shard).map(|it| it.index).max().unwrap_or(0)))
    }
}

impl Model for Case {
    type State = State;
    type Step = Step;

    /// The source has sealed on the first trio.
    fn first(&self) -> State {
        let sent = Mark { number: 1, ..Mark::default() };
        let sealed = Process { named_by: 1, marks: [sent, Mark::default()], is_retired: false };
        let trios = [sealed, Process::default()].map(|it| [[Some(it), None]; 3]);
        State { trios, shards: [Some(Shard { sent, ..Shard::default() }), None], has_suffered: false }
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        self.lead(state, SOURCE, out);
        self.lead(state, NEW, out);
        for (at, _) in state.processes() {
            out.push((Step::Retires(at), state.with(at, |it| it.is_retired = true)));
            if self.fault == Some(Fault::Twin) && !state.has_suffered {
                let next = state.with(Place { process: 1, ..at }, |_| {});
                out.push((Step::Suffers(Fault::Twin, at), State { has_suffered: true, ..next }));
            }
        }
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        let acked = state.shards.map(|it| it.map_or(0, |it| it.commit));
        let finds_no_mark = self.has_quorum(state, self.roster_at_split(), |it| it.marks[NEW].number == 0);
        match self.verdict(state) {
            _ if acked[NEW] > 0 && finds_no_mark => Some(Harm::TwoHistories),
            Some(known) => {
                (acked[SOURCE] > known[SOURCE] || acked[NEW] > known[NEW]).then_some(Harm::UnnoticedAck)
            }
            None => state.processes().all(|it| it.1.is_retired).then_some(Harm::Waits),
        }
    }

    fn canonical(state: &State) -> impl Hash {
        let mut state = *state;
        state.trios.iter_mut().for_each(|it| it.sort_unstable());
        state
    }
}
