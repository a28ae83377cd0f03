//! How replicas and witnesses restart and forget.

use super::elections::ALL_WITNESSES;
use super::state::{IMAGE, Mark, Replica, State};
use super::{Case, Fault, Rule, Step};
use crate::Model;

impl Case {
    pub(super) fn suffer(&self, state: &State, out: &mut Vec<(Step, State)>) {
        let is_unused = |index: usize| state.used_faults >> index & 1 == 0;
        for (index, &fault) in self.faults.iter().enumerate() {
            if !is_unused(index) || (0..index).any(|it| is_unused(it) && self.faults[it] == fault) {
                continue;
            }
            let needs_image = matches!(fault, Fault::OldDisk | Fault::Revert | Fault::Twin | Fault::Clone);
            let imaged = usize::from(state.replicas[IMAGE].node);
            let victims = match fault {
                Fault::PowerCut => 0..1,
                Fault::WitnessRestart | Fault::WitnessOldDisk | Fault::WitnessRevert => {
                    0..3 + self.replaced_witnesses
                }
                _ if needs_image && state.has_twin => 0..0,
                _ if needs_image && state.has_image => imaged..imaged + 1,
                _ => 0..3,
            };
            for at in victims {
                out.push(if needs_image && !state.has_image {
                    (Step::ImageOf(at), state.after(|it| Self::take_image(it, fault, at)))
                } else {
                    let next = State { used_faults: state.used_faults | 1 << index, ..*state };
                    (Step::Suffers(fault, at), next.after(|it| self.strike(it, fault, at, 4 + index as u8)))
                });
            }
        }
    }

    fn take_image(state: &mut State, fault: Fault, at: usize) {
        state.has_image = true;
        state.copy(at, IMAGE);
        if matches!(fault, Fault::OldDisk | Fault::Twin) {
            state.depose(IMAGE);
        }
    }

    /// What a replica writes after it has forgotten gets the new `tag`.
    fn strike(&self, state: &mut State, fault: Fault, at: usize, tag: u8) {
        let witness = &mut state.witnesses[at];
        match fault {
            Fault::WitnessRestart => witness.named_by = 0,
            Fault::WitnessOldDisk => (witness.named_by, witness.mark) = (0, Mark::default()),
            Fault::WitnessRevert => witness.mark = Mark::default(),
            Fault::AbandonOne => (witness.is_abandoned, witness.replies) = (true, [0; 5]),
            Fault::AbandonTwo => {
                for other in 0..3 {
                    state.witnesses[other].is_abandoned = other != at;
                }
                for replica in 0..=IMAGE {
                    state.forget_replies(replica);
                    state.replicas[replica].leader.take_if(|_| self.has(Rule::AbandonDeposes));
                }
            }
            Fault::Rebuild => state.survivor = Some(at as u8),
            Fault::Restart => {
                state.replicas[at].commit = 1;
                self.start(state, at);
            }
            Fault::PowerCut => {
                state.witnesses.iter_mut().for_each(|it| it.named_by = 0);
                let before = *state;
                self.running(&before).for_each(|at| self.strike(state, Fault::Restart, at, tag));
            }
            Fault::OldestDisk => {
                state.replicas[at] = Replica { incarnation: tag, tag, ..self.first().replicas[at] };
                state.forgetful |= 1 << at;
                self.start(state, at);
            }
            Fault::OldDisk | Fault::Revert | Fault::Twin | Fault::Clone => {
                state.forgetful |= 1 << at;
                state.replicas[IMAGE].tag = tag;
                if matches!(fault, Fault::OldDisk | Fault::Twin) {
                    state.replicas[IMAGE].incarnation = tag;
                    self.start(state, IMAGE);
                }
                (state.has_image, state.has_twin) = (false, matches!(fault, Fault::Twin | Fault::Clone));
                if !state.has_twin {
                    state.copy(IMAGE, at);
                    state.replicas[IMAGE] = Replica::default();
                    state.forget_replies(IMAGE);
                }
            }
        }
    }

    fn start(&self, state: &mut State, at: usize) {
        state.depose(at);
        if self.partners_answer && self.has(Rule::PartnersAreAsked) {
            let told = self.partners(state, at).map(|it| self.answer(state, it, ALL_WITNESSES)).max();
            let terms = self.partners(state, at).map(|it| state.replicas[it].term);
            let term = terms.fold(state.replicas[at].term, u8::max);
            state.replicas[at] = Replica { told, term, has_voted: true, ..state.replicas[at] };
        }
    }
}
