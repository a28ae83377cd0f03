//! Terms and ranks, against replicas that may do anything.
//!
//! A mark depends only on replies under its own number and lower ones. So this model takes the numbers in order, and
//! keeps the set of all marks that any leader could send under the present one. It does not keep the number itself,
//! so a search covers any count of marks and leaders.
//!
//! Any mark that can be sent can also be read, by anybody and however late. That covers whatever a witness with an old
//! disk or a twin may hold, and a next roster on any trio. The model assumes only what [`crate::numbers`] checks:
//! whoever moves on from a number has read the mark that is chosen under it.

use std::collections::BTreeSet;

use crate::log::{Log, ROSTER};
use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// A reply of a higher term does not count.
    TermInMark,
    /// Nor does that of another leader of the same term.
    LeaderHashInMark,
    /// A leader's term is its rank only once a mark of its own is chosen.
    RankIsEarned,
    /// Until then it passes on the highest rank that it has read.
    RankIsPassedOn,
    /// A leader seals each roster anew, and brings no rank from the one before.
    RankEndsWithRoster,
    /// A first seal can still be outranked, so it does not end a roster.
    LeaveAfterBothSeals,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub terms: u8,
    pub leaders_per_term: u8,
    /// The longest log. Each entry is one of two payments, or begins a roster.
    pub entries: u8,
    /// One or two.
    pub rosters: u8,
    pub without: Option<Rule>,
}

/// A mark without its count, which is also all that its sender knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark {
    /// A term, and which of its leaders.
    leader: (u8, u8),
    /// A roster, and the rank within it.
    rank: (u8, u8),
    log: Log,
}

#[derive(Clone, Default, PartialEq, Hash)]
pub struct State {
    roster: u8,
    sendable: BTreeSet<Mark>,
    /// What could be sent under lower numbers.
    earlier: BTreeSet<Mark>,
    /// The first marks of the next roster.
    leaving: BTreeSet<Mark>,
    committed: Log,
    /// The last leader that had a mark chosen in this roster. It may overwrite what it does not hold.
    sealed: (u8, u8),
    harm: Option<Harm>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Chosen(Mark),
    NoneChosen,
    NextRoster,
}

impl Case {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// What a leader with this commit index knows after a reply, if the reply counts.
    fn hear(&self, own: Mark, commit: u8, reply: Mark) -> Option<Mark> {
        let is_rival = reply.leader.0 == own.leader.0 && reply.leader != own.leader;
        let is_barred = (reply.leader.0 > own.leader.0 && self.has(Rule::TermInMark))
            || (is_rival && self.has(Rule::LeaderHashInMark));
        if is_barred || reply.rank < own.rank {
            return (!is_barred).then_some(own);
        }
        let floor = if reply.rank > own.rank { own.log.prefix(commit) } else { own.log };
        let rank = if self.has(Rule::RankIsPassedOn) { reply.rank } else { own.rank.max((reply.rank.0, 0)) };
        let log = if reply.log.len() > floor.len() { reply.log } else { floor };
        (reply.log.len() <= commit || !floor.contradicts(reply.log)).then_some(Mark { rank, log, ..own })
    }

    /// The mark with one more entry, unless it has come to the end of its roster.
    fn extensions(&self, mark: Mark) -> impl Iterator<Item = Mark> {
        let is_open = mark.log.len() < self.entries && mark.log.roster() == mark.rank.0;
        let tags = [0, 1].into_iter().chain((mark.rank.0 + 1 < self.rosters).then_some(ROSTER + 1));
        tags.filter(move |_| is_open).map(move |tag| Mark { log: mark.log.with(1, tag), ..mark })
    }

    /// Leaders of any term may be elected with any commit index.
    fn elected(&self, committed: Log) -> impl Iterator<Item = Mark> {
        let leaders = (1..=self.terms).flat_map(|term| (0..self.leaders_per_term).map(move |it| (term, it)));
        leaders.flat_map(move |leader| {
            let logs = (0..=committed.len()).map(move |len| committed.prefix(len));
            logs.map(move |log| Mark { leader, rank: (log.roster(), 0), log })
        })
    }

    /// Begins a number with these marks, and adds all that leaders can make of them.
    fn begin_number(&self, mut state: State, mut found: Vec<Mark>) -> State {
        state.earlier.append(&mut state.sendable);
        state.earlier.extend(self.elected(state.committed).filter(|it| it.rank.0 <= state.roster));
        while let Some(mark) = found.pop() {
            if !state.sendable.insert(mark) {
                continue;
            }
            if mark.rank.1 == mark.leader.0 {
                found.extend(self.extensions(mark));
            }
            for &other in state.earlier.union(&state.sendable) {
                // It reads a late reply, or another leader adopts its number.
                for (own, reply) in [(mark, other), (other, mark)] {
                    let commits = 0..=own.log.shared_len(state.committed);
                    found.extend(commits.filter_map(|it| self.hear(own, it, reply)).filter(|&it| it != mark));
                }
            }
        }
        state
    }

    fn choose(&self, state: &State, mark: Mark) -> State {
        let mut next = State { sealed: mark.leader, ..state.clone() };
        let (term, roster) = (mark.leader.0, state.roster);
        let ends_roster = mark.log.roster() > roster;
        let is_final = mark.rank.1 == term || (ends_roster && !self.has(Rule::LeaveAfterBothSeals));
        if is_final {
            next.committed = state.committed.max(mark.log);
        }
        if is_final && ends_roster {
            let rank = (roster + 1, if self.has(Rule::RankEndsWithRoster) { 0 } else { term });
            next.leaving.extend(self.elected(next.committed).filter(|it| it.rank.0 > roster));
            next.leaving.insert(Mark { rank, ..mark });
        }
        let passes_seal = term <= state.sealed.0 && mark.leader != state.sealed;
        next.harm = match () {
            _ if is_final && mark.log.contradicts(state.committed) => Some(Harm::TwoHistories),
            _ if passes_seal || !mark.log.extends(state.committed) => Some(Harm::AckedEntryLost),
            _ => None,
        };
        let readers = state.sendable.iter().flat_map(|&own| {
            (0..=own.log.shared_len(state.committed)).filter_map(move |commit| self.hear(own, commit, mark))
        });
        self.begin_number(next, readers.chain([Mark { rank: (roster, term), ..mark }]).collect())
    }
}

impl Model for Case {
    type State = State;
    type Step = Step;

    fn first(&self) -> State {
        let rank = |it: Mark| (0, if self.has(Rule::RankIsEarned) { 0 } else { it.leader.0 });
        let marks = self.elected(Log::default()).map(|it| Mark { rank: rank(it), ..it });
        self.begin_number(State::default(), marks.collect())
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        out.extend(state.sendable.iter().map(|&mark| (Step::Chosen(mark), self.choose(state, mark))));
        let next = state.clone();
        out.push((Step::NoneChosen, self.begin_number(next, state.sendable.iter().copied().collect())));
        if !state.leaving.is_empty() {
            let mut next = State { roster: state.roster + 1, sealed: (0, 0), ..state.clone() };
            let marks = std::mem::take(&mut next.leaving);
            out.push((Step::NextRoster, self.begin_number(next, marks.into_iter().collect())));
        }
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        state.harm
    }
}
