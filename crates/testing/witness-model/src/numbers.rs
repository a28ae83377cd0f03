//! The witnesses alone, against replicas that may do anything.
//!
//! There is no Raft here. Any number of leaders may hold any log, and may use any reply that a witness has ever given,
//! however late. That covers any number of old disks, twins, reverted machines and former members, in a group of any size.
//! A leader only obeys the rules for numbering marks. [`crate::ranks`] adds terms and ranks.

use std::hash::Hash;

use crate::{Harm, Model};

/// A log: at most one payment, then at most one `Witnesses` entry, and after that at most one more payment.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log(u8);

impl Log {
    fn new(before: u8, change: u8, after: u8) -> Self {
        Self(before | change << 2 | after << 4)
    }
    fn change(self) -> u8 {
        self.0 >> 2 & 3
    }
    fn up_to_change(self) -> Self {
        Self(self.0 & 15)
    }
    fn len(self) -> usize {
        (0..3).filter(|part| self.0 >> (2 * part) & 3 != 0).count()
    }
    fn extends(self, other: Self) -> bool {
        let mask = [0, 3, 15, 63].into_iter().find(|&mask| other.0 <= mask).unwrap();
        self.0 & mask == other.0
    }
}

impl std::fmt::Debug for Log {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let names = [["", "a", "b"], ["", "E1", "E2"], ["", "c", "d"]];
        let parts = (0..3).map(|part| names[part][usize::from(self.0 >> (2 * part) & 3)]);
        write!(f, "[{}]", parts.filter(|it| !it.is_empty()).collect::<Vec<_>>().join(" "))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A mark has the log's hash, and not only its position.
    Hash,
    /// A witness takes one mark under each number.
    FirstMarkWins,
    /// A leader moves on only once a quorum's replies count under its present number.
    QuorumBeforeNextNumber,
    /// It adopts a number only from a mark that it contains.
    ContainBeforeAdopting,
    /// Two witnesses are a quorum only if the roster names their incarnations.
    NamedStarts,
    /// Otherwise it takes all three.
    AllAfterRestarts,
    /// And each of those must have the disk that the roster names.
    AllOnNamedDisks,
    /// A start that the operator has answered for counts only on the named disk too.
    TrustOnlyNamedDisks,
    /// A request names the incarnations that it is for, and only their replies count.
    StartsKnownBeforeRequest,
    /// A mark stops at a `Witnesses` entry.
    MarkStopsAtChange,
    /// The next roster begins once that mark is chosen.
    ChangeIsChosenFirst,
    /// A read waits for the present mark to be chosen again.
    ReadAsksAgain,
    /// Only a closed mark lets a leader move on from its number.
    ClosedBeforeNextNumber,
    /// An extension names the hash of the mark that it extends.
    ExtensionHasHash,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Restart,
    /// It restarts with no register. Late requests can then give it any older one.
    OldDisk,
    /// The same, but everybody can see that the disk is another.
    EmptyDisk,
    /// An old disk, while the earlier process lives on.
    Twin,
    /// It loses its register and keeps its incarnation.
    Revert,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// How many numbers each of the two rosters has.
    pub numbers: [u8; 2],
    /// How many rival payments and rival `Witnesses` entries there may be.
    pub payments: u8,
    pub changes: u8,
    /// Each happens at most once, to any witness, at any time.
    pub faults: &'static [Fault],
    /// A witness forgets only when each that forgot before holds a mark of a roster that names it.
    pub in_turn: bool,
    /// An operator may state, once, that the running starts have forgotten nothing of their disks.
    pub abandon: bool,
    /// Marks are open until their witness closes them, and may be extended meanwhile.
    pub overlap: bool,
    pub without: Option<Rule>,
}

const WITNESSES: usize = 3;
const QUORUM: usize = 2;
const SLOTS: usize = 4;
const NONE: Log = Log(u8::MAX);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Start {
    is_running: bool,
    /// Bit 0 is the first roster, and the others are the `Witnesses` entries.
    named_by: u8,
    disk: u8,
    /// What it has held under each roster and number. The last one is its register.
    held: [u8; SLOTS],
    /// The marks that it has held there before it extended them, the latest first.
    extended: [[u8; 2]; SLOTS],
    /// Whether its register may still be extended.
    is_open: bool,
    /// How many faults had happened when it began, and the lowest slot in which it could still reply after each.
    born: u8,
    lowest_after: [u8; 4],
}

impl Start {
    const UNUSED: Self = Self {
        is_running: false,
        named_by: 0,
        disk: 0,
        held: [NONE.0; SLOTS],
        extended: [[NONE.0; 2]; SLOTS],
        is_open: false,
        born: 0,
        lowest_after: [0; 4],
    };
    fn all_held(&self, slot: usize) -> impl Iterator<Item = u8> {
        self.extended[slot].into_iter().chain([self.held[slot]]).filter(|&it| it != NONE.0)
    }
    fn has_held(&self, slot: usize, log: Log) -> bool {
        self.all_held(slot).any(|it| it == log.0)
    }
    fn has_closed(&self, slot: usize) -> bool {
        !self.is_open || self.top() != Some(slot)
    }
    fn top(&self) -> Option<usize> {
        self.held.iter().rposition(|&it| it != NONE.0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    starts: [Start; 3],
    newest: u8,
    has_forgotten: bool,
    /// The disk in each roster, in the order of [`Start::named_by`].
    named_disks: [u8; 3],
    /// The start that the operator's command names, plus one.
    excused: u8,
}

#[derive(Clone, PartialEq, Hash)]
pub struct State {
    witnesses: [Witness; WITNESSES],
    changes: u8,
    used_faults: u8,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Takes { witness: usize, start: usize, roster: usize, number: usize, mark: Log },
    Extends { witness: usize, start: usize, mark: Log },
    Closes { witness: usize, start: usize },
    Suffers(Fault, usize),
    NewestStartsAreNamedBy(Log),
    Abandon,
}

impl Case {
    fn has(&self, rule: Rule) -> bool {
        // Only witnesses that forget in turn need this rule, and the other searches are smaller without it.
        self.without != Some(rule) && (rule != Rule::StartsKnownBeforeRequest || self.in_turn)
    }

    fn slots(&self) -> std::ops::Range<usize> {
        0..usize::from(self.numbers[0] + self.numbers[1])
    }

    fn roster_and_number(&self, slot: usize) -> (usize, usize) {
        let first = usize::from(self.numbers[0]);
        if slot < first { (0, slot + 1) } else { (1, slot - first + 1) }
    }

    fn has_quorum(&self, state: &State, slot: usize, log: Log, counts: impl Fn(&Start) -> bool) -> bool {
        let roster = if self.roster_and_number(slot).0 == 0 { 0 } else { usize::from(log.change()) };
        let (mut named, mut any, mut on_disk, mut excused) = (0, 0, 0, 0);
        for witness in &state.witnesses {
            let starts = &witness.starts[..=usize::from(witness.newest)];
            let has_disk = |it: &Start| it.disk == witness.named_disks[roster];
            named += usize::from(starts.iter().any(|it| it.named_by >> roster & 1 != 0 && counts(it)));
            any += usize::from(starts.iter().any(&counts));
            on_disk += usize::from(starts.iter().any(|it| has_disk(it) && counts(it)));
            let trusted = witness.excused.checked_sub(1).map(|it| &starts[usize::from(it)]);
            excused += usize::from(
                trusted
                    .is_some_and(|it| counts(it) && (has_disk(it) || !self.has(Rule::TrustOnlyNamedDisks))),
            );
        }
        let has_disks = on_disk >= if self.has(Rule::AllOnNamedDisks) { WITNESSES } else { QUORUM };
        let could_reply_after = |fault: usize, witness: &Witness| {
            let overlaps =
                |it: &Start| usize::from(it.born) <= fault && usize::from(it.lowest_after[fault]) <= slot;
            witness.starts.iter().any(|it| counts(it) && overlaps(it))
        };
        let is_one_request = |fault| state.witnesses.iter().all(|it| could_reply_after(fault, it));
        named >= QUORUM
            || (any == WITNESSES
                && has_disks
                && (0..=state.used_faults.count_ones() as usize).any(is_one_request))
            || excused >= QUORUM
            || (any >= QUORUM && !self.has(Rule::NamedStarts))
            || (any >= QUORUM && named == 0 && !self.has(Rule::AllAfterRestarts))
    }

    fn held(&self, state: &State, slot: usize) -> impl Iterator<Item = Log> {
        let starts = state.witnesses.iter().flat_map(|it| &it.starts);
        let set = starts.flat_map(|it| it.all_held(slot)).fold(0u64, |set, it| set | 1 << it);
        (0..48).filter(move |bit| set >> bit & 1 != 0).map(Log)
    }

    /// The marks that some leader may have committed.
    fn chosen(&self, state: &State) -> Vec<(usize, Log)> {
        let held = self.slots().flat_map(|slot| self.held(state, slot).map(move |log| (slot, log)));
        held.filter(|&(slot, log)| self.has_quorum(state, slot, log, |it| it.has_held(slot, log))).collect()
    }

    fn may_send(&self, state: &State, chosen: &[(usize, Log)], slot: usize, log: Log) -> bool {
        let (roster, number) = self.roster_and_number(slot);
        let passes_change = log != log.up_to_change() && self.has(Rule::MarkStopsAtChange);
        if (roster == 0 && passes_change) || (roster == 1 && log.change() == 0) {
            return false;
        }
        // A replica keeps no hashes below its commit index, and takes any mark there as contained.
        let committed = chosen.iter().filter(|it| log.extends(it.1)).map(|it| it.1.len()).max().unwrap_or(0);
        let unchecked = if self.has(Rule::Hash) { committed } else { log.len() };
        let contains = |mark: Log| mark != NONE && (log.extends(mark) || mark.len() <= unchecked);
        let may_begin =
            || chosen.iter().any(|it| it.1 == log.up_to_change()) || !self.has(Rule::ChangeIsChosenFirst);
        let follows = match number {
            1 => roster == 0 || may_begin(),
            _ if !self.has(Rule::QuorumBeforeNextNumber) => self.held(state, slot - 1).any(contains),
            _ => self.has_quorum(state, slot, log, |it| {
                contains(Log(it.held[slot - 1]))
                    && (it.has_closed(slot - 1) || !self.has(Rule::ClosedBeforeNextNumber))
            }),
        };
        follows || self.held(state, slot).any(|mark| contains(mark) || !self.has(Rule::ContainBeforeAdopting))
    }

    fn take_marks(&self, state: &State, out: &mut Vec<(Step, State)>) {
        let chosen = self.chosen(state);
        let tails = (1..=state.changes)
            .flat_map(|change| (0..=self.payments).map(move |after| (change, after)))
            .chain([(0, 0)]);
        for mark in tails.flat_map(|(change, after)| {
            (0..=self.payments).map(move |before| Log::new(before, change, after))
        }) {
            for slot in self.slots().filter(|&slot| self.may_send(state, &chosen, slot, mark)) {
                let (roster, number) = self.roster_and_number(slot);
                for (witness, start) in (0..WITNESSES).flat_map(|it| (0..3).map(move |start| (it, start))) {
                    let it = &state.witnesses[witness].starts[start];
                    let replaces = it.top() == Some(slot) && !self.has(Rule::FirstMarkWins) && start < 2;
                    if it.is_running && (it.top() < Some(slot) || replaces) {
                        let mut next = state.clone();
                        let taker = &mut next.witnesses[witness];
                        if replaces {
                            // The earlier reply must stay usable.
                            (taker.starts[start + 1], taker.newest) = (*it, taker.newest + 1);
                            taker.starts[start].is_running = false;
                        }
                        taker.starts[start + usize::from(replaces)].held[slot] = mark.0;
                        taker.starts[start + usize::from(replaces)].is_open = self.overlap;
                        taker.has_forgotten &= roster == 0 || it.named_by >> mark.change() & 1 == 0;
                        out.push((Step::Takes { witness, start, roster, number, mark }, next));
                    }
                    let held = Log(it.held[slot]);
                    if it.is_running
                        && !it.has_closed(slot)
                        && mark.len() > held.len()
                        && (mark.extends(held) || !self.has(Rule::ExtensionHasHash))
                        && it.extended[slot][1] == NONE.0
                    {
                        let mut next = state.clone();
                        let taker = &mut next.witnesses[witness].starts[start];
                        (taker.extended[slot], taker.held[slot]) = ([held.0, it.extended[slot][0]], mark.0);
                        out.push((Step::Extends { witness, start, mark }, next));
                    }
                }
            }
        }
    }

    fn suffer(&self, state: &State, fault: Fault, witness: usize) -> Option<State> {
        let mut next = state.clone();
        let it = &mut next.witnesses[witness];
        let is_early = fault != Fault::Restart && state.witnesses.iter().any(|it| it.has_forgotten);
        if it.newest == 2 || is_early {
            return None;
        }
        let old = &mut it.starts[usize::from(it.newest)];
        let mut new = Start { is_running: true, disk: old.disk, ..Start::UNUSED };
        match fault {
            Fault::Restart => old.top().into_iter().for_each(|top| new.held[top] = old.held[top]),
            Fault::Revert => new.named_by = old.named_by,
            Fault::EmptyDisk => new.disk = it.newest + 1,
            Fault::OldDisk | Fault::Twin => {}
        }
        old.is_running = fault == Fault::Twin;
        it.has_forgotten |= self.in_turn && fault != Fault::Restart;
        it.newest += 1;
        let count = state.used_faults.count_ones() as u8 + 1;
        new.born = if self.has(Rule::StartsKnownBeforeRequest) { count } else { 0 };
        it.starts[usize::from(it.newest)] = new;
        for it in next.witnesses.iter_mut().filter(|_| new.born > 0) {
            for start in &mut it.starts[..=usize::from(it.newest)] {
                let lowest = if start.is_running { start.top().unwrap_or(0) } else { SLOTS };
                start.lowest_after[usize::from(count)] = lowest as u8;
            }
        }
        Some(next)
    }
}

impl Model for Case {
    type State = State;
    type Step = Step;

    fn first(&self) -> State {
        let starts = [Start { is_running: true, named_by: 1, ..Start::UNUSED }, Start::UNUSED, Start::UNUSED];
        let witness = Witness { starts, newest: 0, has_forgotten: false, named_disks: [0; 3], excused: 0 };
        State { witnesses: [witness; WITNESSES], changes: 0, used_faults: 0 }
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        self.take_marks(state, out);
        for (witness, start) in (0..WITNESSES).flat_map(|it| (0..3).map(move |start| (it, start))) {
            if state.witnesses[witness].starts[start].is_open {
                let mut next = state.clone();
                next.witnesses[witness].starts[start].is_open = false;
                out.push((Step::Closes { witness, start }, next));
            }
        }
        let is_unused = |index: usize| state.used_faults >> index & 1 == 0;
        for (index, &fault) in self.faults.iter().enumerate() {
            if is_unused(index) && !(0..index).any(|it| is_unused(it) && self.faults[it] == fault) {
                for witness in 0..WITNESSES {
                    if let Some(mut next) = self.suffer(state, fault, witness) {
                        next.used_faults |= 1 << index;
                        out.push((Step::Suffers(fault, witness), next));
                    }
                }
            }
        }
        if state.changes < self.changes {
            let mut next = state.clone();
            next.changes += 1;
            for it in &mut next.witnesses {
                it.starts[usize::from(it.newest)].named_by |= 1 << next.changes;
                it.named_disks[usize::from(next.changes)] = it.starts[usize::from(it.newest)].disk;
            }
            out.push((Step::NewestStartsAreNamedBy(Log::new(0, next.changes, 0)), next));
        }
        if self.abandon && state.witnesses.iter().all(|it| it.excused == 0) {
            let mut next = state.clone();
            next.witnesses.iter_mut().for_each(|it| it.excused = it.newest + 1);
            out.push((Step::Abandon, next));
        }
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        let chosen = self.chosen(state);
        if chosen.iter().any(|a| chosen.iter().any(|b| !a.1.extends(b.1) && !b.1.extends(a.1))) {
            return Some(Harm::TwoHistories);
        }
        let confirms_read = |&(slot, log): &(usize, Log)| {
            let ends_roster = self.roster_and_number(slot).0 == 0 && log.change() != 0;
            let holds_it_now = |it: &Start| it.is_running && it.top() == Some(slot) && it.held[slot] == log.0;
            !ends_roster
                && (self.has_quorum(state, slot, log, holds_it_now) || !self.has(Rule::ReadAsksAgain))
        };
        let is_stale = |read: &(usize, Log)| chosen.iter().any(|it| !read.1.extends(it.1));
        chosen.iter().any(|it| is_stale(it) && confirms_read(it)).then_some(Harm::StaleRead)
    }

    fn canonical(state: &State) -> impl Hash {
        let mut state = state.clone();
        state.witnesses.sort_unstable();
        state
    }
}
