//! A follower that acknowledges new entries in an *annex*, while its log still lacks older ones.
//!
//! Three replicas elect leaders as in Raft, and an entry is named by its term. The witnesses are one mark, since [`crate::ranks`]
//! gives them one history: a leader seals only if it has every marked entry. Either one replica's disk goes back, or the witnesses
//! forget everything at any time. It leaves out changes of members, which never commit through an annex, and leaders that are
//! reverted within their term, which the simulator's scripts play.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    /// An annex begins after a committed entry, so that its acknowledgement never stands for one that the leader alone has.
    GapIsCommitted,
    /// A later annex takes its place only once a majority's logs have all of it.
    AnnexStays,
    /// A replica judges candidates by the end of its annex, and does not stand while that is ahead of its log.
    AnnexVotes,
    /// Any log that reaches an annex may take its entries, with no leader.
    AnnexIsLent,
    /// Those replace the log's own only if the annex ends in a later term.
    LaterTermReplaces,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgetful {
    OneDisk,
    Witnesses,
}

#[derive(Clone, Copy, Debug)]
pub struct Case {
    pub entries: usize,
    pub terms: u8,
    pub forgetful: Forgetful,
    pub without: Option<Rule>,
}

/// The term of each entry, and zeros after the last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log([u8; 4]);

impl Log {
    fn len(self) -> usize {
        self.0.iter().take_while(|&&term| term > 0).count()
    }

    fn end(self) -> (u8, usize) {
        (self.0.into_iter().max().unwrap_or(0), self.len())
    }

    fn prefix(mut self, len: usize) -> Self {
        self.0[len..].fill(0);
        self
    }

    fn has(self, other: Self) -> bool {
        self.prefix(other.len()) == other
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    leads: bool,
    log: Log,
    /// It holds the entries of this log after the first `gap`, and the hashes stand for the rest.
    annex: Log,
    gap: usize,
}

impl Replica {
    /// Its log once it has taken the first `len` entries of the annex of `lender`, if it may.
    fn borrow(self, lender: Self, len: usize, replaces_anything: bool) -> Option<Log> {
        let (joins, lent) = (self.log.has(lender.annex.prefix(lender.gap)), lender.annex.prefix(len));
        let may_replace = lent.has(self.log) || lender.annex.end().0 > self.log.end().0 || replaces_anything;
        (joins && !self.log.has(lent) && may_replace).then_some(lent)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    replicas: [Replica; 3],
    term: u8,
    /// What is marked, and so acknowledged to clients.
    acked: Log,
    has_forked: bool,
    has_forgotten: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Seals {
        leader: usize,
        voter: usize,
    },
    Proposes,
    /// The leader has sent the entries after the first so many, and loses them before it has synced them.
    Crashes(usize),
    Stores {
        replica: usize,
        len: usize,
    },
    Annexes {
        replica: usize,
        gap: usize,
        len: usize,
    },
    Marks(usize),
    Borrows {
        replica: usize,
        lender: usize,
        len: usize,
    },
    Forgets {
        replica: usize,
        log: usize,
        annex: usize,
    },
}

type Add<'a> = dyn FnMut(Step, &dyn Fn(&mut State)) + 'a;

impl Case {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lead(&self, state: &State, leader: usize, add: &mut Add) {
        let log = state.replicas[leader].log;
        if log.len() < self.entries {
            add(Step::Proposes, &|it| it.replicas[leader].log.0[log.len()] = state.term);
        }
        for len in (0..log.len()).filter(|&len| log.0[len] == state.term && len >= state.acked.len()) {
            let crashed = Replica { leads: false, log: log.prefix(len), ..state.replicas[leader] };
            add(Step::Crashes(len), &|it| it.replicas[leader] = crashed);
        }
        for (replica, len) in (0..3).flat_map(|it| (1..=log.len()).map(move |len| (it, len))) {
            let (own, sent) = (state.replicas[replica], log.prefix(len));
            if own.log.has(sent) {
                continue;
            }
            add(Step::Stores { replica, len }, &|it| it.replicas[replica].log = sent);
            let in_logs = state.replicas.iter().filter(|it| it.log.has(own.annex)).count();
            let may_begin = in_logs >= 2 || !self.has(Rule::AnnexStays);
            for gap in (1..len).filter(|_| !own.annex.has(sent)) {
                let is_committed = gap <= state.acked.len() || !self.has(Rule::GapIsCommitted);
                let goes_on = gap == own.gap && sent.has(own.annex.prefix(gap));
                if goes_on || (may_begin && is_committed && gap >= own.annex.len()) {
                    add(Step::Annexes { replica, gap, len }, &|it| {
                        it.replicas[replica] = Replica { annex: sent, gap, ..own }
                    });
                }
            }
        }
        for len in (1..=log.len()).filter(|len| log.0[len - 1] == state.term) {
            let marked = log.prefix(len);
            let holders = state.replicas.iter().filter(|it| it.log.has(marked) || it.annex.has(marked));
            if holders.count() >= 2 && !state.acked.has(marked) {
                add(Step::Marks(len), &|it| (it.acked, it.has_forked) = (marked, !marked.has(state.acked)));
            }
        }
    }

    fn may_seal(&self, state: &State, leader: usize, voter: usize) -> bool {
        let (log, counts_annex) = (state.replicas[leader].log, self.has(Rule::AnnexVotes));
        let votes = |it: Replica| it.log.end() <= log.end() && (it.annex.end() <= log.end() || !counts_annex);
        leader != voter
            && votes(state.replicas[leader])
            && votes(state.replicas[voter])
            && (log.has(state.acked) || self.forgetful == Forgetful::Witnesses)
    }

    fn loans(&self, state: &State) -> Vec<(Step, usize, Log)> {
        let pairs = (0..3).flat_map(|replica| (0..3).map(move |lender| (replica, lender)));
        let pairs = pairs.filter(|&(it, lender)| it == lender || self.has(Rule::AnnexIsLent));
        let loans = pairs.flat_map(|(replica, lender)| {
            let (own, theirs) = (state.replicas[replica], state.replicas[lender]);
            (theirs.gap + 1..=theirs.annex.len()).filter_map(move |len| {
                let log = own.borrow(theirs, len, !self.has(Rule::LaterTermReplaces))?;
                (!own.leads).then_some((Step::Borrows { replica, lender, len }, replica, log))
            })
        });
        loans.collect()
    }

    /// Whether loans alone can give some replica a log with which it is elected and seals.
    fn can_elect(&self, mut state: State, loans_left: usize) -> bool {
        state.replicas.iter_mut().for_each(|it| it.leads = false);
        let after = |(_, replica, log): (Step, usize, Log)| {
            let mut next = state;
            next.replicas[replica].log = log;
            next
        };
        (0..3).any(|leader| (0..3).any(|voter| self.may_seal(&state, leader, voter)))
            || (loans_left > 0
                && self.loans(&state).into_iter().any(|it| self.can_elect(after(it), loans_left - 1)))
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
            for replica in
                next.replicas.iter_mut().filter(|it| it.log.has(it.annex) || it.annex.len() <= it.gap)
            {
                (replica.annex, replica.gap) = Default::default();
            }
            out.push((step, next));
        };
        if let Some(leader) = state.replicas.iter().position(|it| it.leads) {
            self.lead(state, leader, &mut add);
        }
        for (step, replica, log) in self.loans(state) {
            add(step, &|it| it.replicas[replica].log = log);
        }
        for (replica, own) in state.replicas.into_iter().enumerate() {
            for voter in (0..3).filter(|&it| state.term < self.terms && self.may_seal(state, replica, it)) {
                add(Step::Seals { leader: replica, voter }, &|it| {
                    it.term += 1;
                    (0..3).for_each(|other| it.replicas[other].leads = other == replica);
                });
            }
            let pasts =
                (0..=own.log.len()).flat_map(|log| (0..=own.annex.len()).map(move |annex| (log, annex)));
            for (log, annex) in pasts.filter(|_| self.forgetful == Forgetful::OneDisk && !state.has_forgotten)
            {
                let past =
                    Replica { leads: false, log: own.log.prefix(log), annex: own.annex.prefix(annex), ..own };
                add(Step::Forgets { replica, log, annex }, &|it| {
                    (it.replicas[replica], it.has_forgotten) = (past, true)
                });
            }
        }
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        let is_held = |len: usize| {
            let acked = state.acked.prefix(len);
            state.replicas.iter().any(|it| it.log.has(acked) || (it.gap < len && it.annex.has(acked)))
        };
        if state.has_forked {
            Some(Harm::TwoHistories)
        } else if !(1..=state.acked.len()).all(is_held) {
            Some(Harm::AckedEntryLost)
        } else {
            (!self.can_elect(*state, 3)).then_some(Harm::Waits)
        }
    }

    fn canonical(state: &State) -> impl std::hash::Hash {
        let mut state = *state;
        state.replicas.sort();
        state
    }
}
