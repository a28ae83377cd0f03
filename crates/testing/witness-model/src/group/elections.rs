//! Fences and votes.

use super::state::{COUNTS, IS_NAMED, Leader, Mark, Position, State};
use super::{Case, Fault, Rule, Step};

#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    Clear,
    Fenced(Position),
    NoQuorum,
}

/// Sets of witnesses that a replica may reach: all, or all but one of each trio.
pub const ALL_WITNESSES: u8 = 0b111_111;
pub const ALL_BUT_ONE: [u8; 3] = [0b011_011, 0b101_101, 0b110_110];

impl Case {
    /// What a replica without a leader makes of the marks of these witnesses.
    pub(super) fn read(&self, state: &State, at: usize, reached: u8) -> Reading {
        let replica = &state.replicas[at];
        let roster = replica.committed().roster();
        let asked = self.asked(replica.log, roster);
        let witnesses = state.witnesses.iter().enumerate().filter(|(_, it)| !it.is_abandoned);
        let heard = witnesses.filter(|(index, it)| reached >> index & 1 != 0 && it.member_of & asked != 0);
        let marks = || heard.clone().map(|it| it.1.mark);
        let top = marks().filter(|&it| replica.contains(it)).map(|it| it.number).fold((roster, 1), Ord::max);
        let own_rank = marks().filter(|&it| replica.contains(it)).map(|it| self.rank_of(it)).max();
        let is_lacked =
            |it: Mark, rank| it.number >= top && Some(self.rank_of(it)) >= rank && !replica.contains(it);
        let lacked = || marks().filter(|&it| is_lacked(it, own_rank));
        let name = replica.log.name_of(top.0);
        let suffices = |fence: Option<Mark>| {
            let heeded = lacked().filter(|&it| Some(it) == fence || !self.has(Rule::OnlyHeededMarksOutrank));
            let rank = heeded.map(|it| self.rank_of(it)).max().max(own_rank);
            let counts = |it: Mark| {
                !is_lacked(it, rank) || Some(it.log.position()) <= fence.map(|it| it.log.position())
            };
            let mut replies = [0; 6];
            for (index, it) in heard.clone().filter(|it| it.1.member_of & name != 0 && counts(it.1.mark)) {
                replies[index] = COUNTS | if it.named_by & name != 0 { IS_NAMED } else { 0 };
            }
            state.is_quorum(replies, COUNTS)
        };
        if suffices(None) {
            return Reading::Clear;
        }
        let lowest = lacked().filter(|&it| suffices(Some(it))).map(|it| it.log.position()).min();
        lowest.or(lacked().map(|it| it.log.position()).max()).map_or(Reading::NoQuorum, Reading::Fenced)
    }

    /// What a voter answers a partner that has started.
    pub(super) fn answer(&self, state: &State, at: usize, reached: u8) -> Position {
        match self.read(state, at, reached) {
            _ if !self.has(Rule::PartnersTellLastEntry) => state.replicas[at].committed().position(),
            Reading::Fenced(fence) if self.has(Rule::FencedPartnersTellFence) => fence,
            _ => state.replicas[at].log.position(),
        }
    }

    /// The candidate is one of its own voters.
    pub(super) fn would_vote(&self, state: &State, voter: usize, candidate: usize, reached: u8) -> bool {
        let [own, theirs] = [voter, candidate].map(|it| state.replicas[it].log.position());
        let passes = match self.read(state, voter, reached) {
            Reading::Clear => theirs >= own,
            _ if voter == candidate => false,
            Reading::Fenced(fence) => {
                theirs >= fence && (theirs >= own || self.has(Rule::FenceReplacesOwnLog))
            }
            Reading::NoQuorum => theirs >= own && self.has(Rule::VotesWithoutReading),
        };
        passes && Some(theirs) >= state.replicas[voter].told
    }

    fn might_vote(&self, state: &State, voter: usize, candidate: usize) -> bool {
        if self.fresh_fences {
            let mut sets = ALL_BUT_ONE.into_iter().chain([ALL_WITNESSES]);
            return sets.any(|reached| self.would_vote(state, voter, candidate, reached));
        }
        let (own, theirs) = (state.replicas[voter], state.replicas[candidate].log.position());
        let fences = state.witnesses.iter().map(|it| it.mark.log).filter(|&it| !own.log.extends(it));
        fences.chain([own.log]).any(|it| theirs >= it.position()) && Some(theirs) >= own.told
    }

    pub(super) fn can_elect(&self, state: &State, at: usize, by: [usize; 2]) -> bool {
        let nodes = [at, by[0], by[1]].iter().fold(0, |set, &it| set | 1 << state.replicas[it].node);
        self.is_voter(&state.replicas[at]) && self.is_majority(&state.replicas[at], nodes)
    }

    pub(super) fn elect(&self, state: &mut State, at: usize, by: [usize; 2], term: u8) {
        for it in [at, by[0], by[1]] {
            state.depose(it);
            (state.replicas[it].term, state.replicas[it].has_voted) = (term, true);
        }
        let must_muster = state.abandoned() == 2 && self.has(Rule::MusterAfterAbandon);
        let it = &mut state.replicas[at];
        let unmustered = if must_muster { 0b111 ^ 1 << it.node } else { 0 };
        it.unsent += u8::from(self.faults.contains(&Fault::AbandonTwo));
        (it.log, it.told) = (it.log.with(term, it.incarnation), None);
        let mark = Mark { number: (it.committed().roster(), 0), ..Mark::default() };
        let (seals_left, rank) = (self.seals(), self.rank_of(mark));
        it.leader =
            Some(Leader { seals_left, unmustered, rank, floor: it.commit, mark, ..Leader::default() });
        if seals_left > 0 {
            self.send(state, at, (mark.number.0, 1));
        }
    }

    pub(super) fn campaign(&self, state: &State, at: usize, out: &mut Vec<(Step, State)>) {
        if state.replicas[at].term >= self.terms || !self.might_vote(state, at, at) {
            return;
        }
        let voters = self.partners(state, at).filter(|&it| self.might_vote(state, it, at));
        for by in voters.clone().flat_map(|a| voters.clone().filter(move |&b| a <= b).map(move |b| [a, b])) {
            let is_least = by[0] == by[1] || by.iter().all(|&it| !self.can_elect(state, at, [it; 2]));
            if is_least && self.can_elect(state, at, by) {
                let open_terms =
                    by.map(|it| state.replicas[it].term + u8::from(state.replicas[it].has_voted));
                for term in open_terms.into_iter().fold(state.replicas[at].term + 1, u8::max)..=self.terms {
                    let next = state.after(|it| self.elect(it, at, by, term));
                    out.push((Step::Elected { replica: at, by, term }, next));
                }
            }
        }
    }
}
