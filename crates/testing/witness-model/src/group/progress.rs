//! Whether a group can commit again. This tries one fair schedule, and says nothing of time.

use super::elections::{ALL_BUT_ONE, ALL_WITNESSES};
use super::state::{IMAGE, State};
use super::{Case, Down, Rule};
use crate::log::Log;

impl Case {
    pub(super) fn stalls(&self, state: &State) -> bool {
        let Some(down) = self.progress else { return false };
        let all_but_one = &[0b1110, 0b1101, 0b1011, 0b0111][..3 + usize::from(self.moved.is_some())];
        let second_trio = [0b111 << self.replaced_witnesses];
        let (nodes, witnesses): (&[u8], &[u8]) = match down {
            Down::Nobody | Down::NobodyAfterWitnessRestart => (&[0b1111], &[ALL_WITNESSES]),
            Down::ReplicaAndFormerTrio if state.has_left_first_trio => (all_but_one, &second_trio),
            Down::Replica | Down::ReplicaAndFormerTrio => (all_but_one, &[ALL_WITNESSES]),
            Down::Witness => (&[0b1111], &ALL_BUT_ONE),
            Down::Zone => (all_but_one, &ALL_BUT_ONE),
        };
        let stalls = |state: State| {
            let state = State { has_twin: false, ..state };
            nodes.iter().any(|&up| witnesses.iter().any(|&reached| !self.recovers(state, up, reached)))
        };
        let with_other_twin = || state.after(|it| it.copy(IMAGE, it.replicas[IMAGE].node.into()));
        let restarted = |witness: usize| state.after(|it| it.witnesses[witness].named_by = 0);
        stalls(*state)
            || (state.has_twin && stalls(with_other_twin()))
            || (down == Down::NobodyAfterWitnessRestart && (0..3).map(restarted).any(stalls))
    }

    /// Lets the replicas that are up stand for election in turn, until one commits an entry.
    fn recovers(&self, mut state: State, nodes: u8, reached: u8) -> bool {
        for (at, term) in (0..4).chain(0..4).zip(self.terms + 1..) {
            self.hear_from_partners(&mut state, nodes, reached);
            let before = state;
            let votes = |&it: &usize| nodes >> it & 1 != 0 && self.would_vote(&before, it, at, reached);
            if !self.is_voter(&before.replicas[at])
                || before.replicas[at].log.len() == Log::CAPACITY
                || !votes(&at)
            {
                continue;
            }
            let voters = self.partners(&before, at).filter(votes);
            let mut pairs =
                voters.clone().flat_map(|a| [a].into_iter().chain(voters.clone()).map(move |b| [a, b]));
            if let Some(by) = pairs.find(|&by| self.can_elect(&before, at, by)) {
                self.elect(&mut state, at, by, term);
                if self.commits(&mut state, at, nodes, reached) {
                    return state.harm.is_none();
                }
            }
        }
        false
    }

    fn hear_from_partners(&self, state: &mut State, nodes: u8, reached: u8) {
        let (before, is_up) = (*state, |it: &usize| nodes >> it & 1 != 0);
        let removed =
            self.moved.map(usize::from).filter(|it| is_up(it) && self.is_removed(&before.replicas[*it]));
        for at in self.running(&before) {
            let voters =
                self.partners(&before, at).filter(|it| is_up(it) && self.has(Rule::VotersTellCommit));
            for from in voters.chain(removed.filter(|_| self.has(Rule::RemovedReplicaTells))) {
                self.learn_commit(state, at, before.replicas[from]);
            }
            if before.replicas[at].told.is_some() && self.has(Rule::AnswersLapse) {
                let answers =
                    self.partners(&before, at).filter(is_up).map(|it| self.answer(&before, it, reached));
                state.replicas[at].told = answers.max();
            }
        }
    }

    /// Runs a new leader until it has committed its first entry, or is stuck.
    fn commits(&self, state: &mut State, at: usize, nodes: u8, reached: u8) -> bool {
        const MOST_ROUNDS: usize = 20;
        for _ in 0..MOST_ROUNDS {
            for witness in (0..3 + self.replaced_witnesses).filter(|it| reached >> it & 1 != 0) {
                if state.leader(at).is_waiting {
                    self.reach(state, at, witness, true);
                }
            }
            if state.replicas[at].commit == state.replicas[at].log.len() {
                return true;
            }
            if !state.leader(at).is_waiting && !self.is_removed(&state.replicas[at]) {
                let (before, (roster, count)) = (*state, state.leader(at).mark.number);
                self.partners(&before, at)
                    .filter(|it| nodes >> it & 1 != 0)
                    .for_each(|to| self.append(state, at, to));
                self.send(state, at, (roster, count + 1));
            }
        }
        false
    }
}
