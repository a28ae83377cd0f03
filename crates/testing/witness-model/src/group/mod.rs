//! A group's replicas and witnesses: elections, seals, appends, snapshots, moves and reads, with faults on both sides.
//!
//! An election is one step, and so is an append with its acknowledgement. A request reaches each witness in a step of
//! its own, or never, and its reply may be lost. From every state, the group must also be able to commit again.

mod case;
mod elections;
mod faults;
mod marking;
mod progress;
mod rebuild;
mod replication;
mod state;

use std::hash::Hash;

pub use case::{Case, Down, Fault, Rule, Step};
use state::{Leader, Mark, NEWCOMER, Replica, State, Witness};

use crate::log::{LEAVE_JOINT, Log};
use crate::{Harm, Model};

impl Model for Case {
    type State = State;
    type Step = Step;

    /// Replica 0 leads term 1, and has committed its first entry everywhere.
    fn first(&self) -> State {
        let log = Log::default().with(1, 0);
        let mut state = State { acked: log, ..State::default() };
        let mark = Mark { number: (0, 1), rank: self.has(Rule::Ranks).into(), leader: log, log };
        for node in 0..=NEWCOMER {
            let it = Replica { term: 1, has_voted: true, commit: 1, log, ..Replica::default() };
            state.replicas[usize::from(node)] = Replica { node, incarnation: node, tag: node, ..it };
        }
        state.replicas[0].leader =
            Some(Leader { floor: 1, stored: 1, mark, rank: (0, mark.rank), ..Leader::default() });
        state.witnesses[..3].fill(Witness { mark, member_of: 1, named_by: 1, ..Witness::default() });
        state
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        for at in self.running(state) {
            self.ask_witnesses(state, at, out);
            self.lead(state, at, out);
            self.tell_commit(state, at, out);
            self.campaign(state, at, out);
        }
        state.survivor.into_iter().for_each(|at| self.go_on_alone(state, at.into(), out));
        self.suffer(state, out);
    }

    fn harm(&self, state: &State) -> Option<Harm> {
        let holds = |node: &u8| state.replicas[usize::from(*node)].log.extends(state.acked);
        let holders = (0..=NEWCOMER).filter(holds).fold(state.forgetful, |set, node| set | 1 << node);
        let members = self.members()[usize::from(state.acked.index_of(LEAVE_JOINT).is_some())];
        let is_lost = (holders & members).count_ones() < 2 - u32::from(state.survivor.is_some());
        state
            .harm
            .or(is_lost.then_some(Harm::AckedEntryLost))
            .or_else(|| self.stalls(state).then_some(Harm::Waits))
    }

    fn canonical(state: &State) -> impl Hash {
        let mut state = *state;
        state.witnesses.sort_unstable();
        state
    }
}
