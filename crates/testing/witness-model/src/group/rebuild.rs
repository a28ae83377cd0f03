//! A survivor that needs no votes and no acknowledgements. It still seals and marks, and applies only what is chosen.

use super::state::State;
use super::{Case, Rule, Step};
use crate::log::LEAVE_JOINT;

impl Case {
    pub(super) fn go_on_alone(&self, state: &State, at: usize, out: &mut Vec<(Step, State)>) {
        let (own, by) = (state.replicas[at], [at; 2]);
        let is_leaving = self.moved == Some(own.node) && own.log.index_of(LEAVE_JOINT).is_some();
        if is_leaving && self.has(Rule::SurvivorStays) {
            return;
        }
        for term in own.term + 1..=self.terms {
            out.push((
                Step::Elected { replica: at, by, term },
                state.after(|it| self.elect(it, at, by, term)),
            ));
        }
        if own.leader.is_some() {
            out.push((
                Step::Appends { from: at, to: at },
                state.after(|it| it.leader(at).stored = own.log.len()),
            ));
        }
    }
}
