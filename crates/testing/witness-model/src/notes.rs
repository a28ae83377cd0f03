//! Two restores, an abandonment, a rebuild and a new store, which know of each other only through notes.
//!
//! One shard has three witnesses, of which the first two may be abandoned while they still run. The archive begins in the stores
//! A and B, and the nodes may replace B by C, which is an early copy. B goes on answering. A command visits one place at a time,
//! stores first, and writes and then reads. It may stop for good at any step, and may pass over witnesses. No disk goes back.
//!
//! An operator's word that the nodes are stopped is true here, and nobody states that nothing else survives.

use crate::{Harm, Model};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    PlanBarsAbandonment,
    AbandonmentVisitsEveryStore,
    /// A store that has been replaced is still one of "every store".
    StoreNeverLeaves,
    NewStoreInherits,
    /// The known stores learn of the new one before it inherits.
    JoinerWritesFirst,
    RetirementIncludesSurvivor,
    RetirementNeedsKnownStore,
    WordNeedsEveryStore,
    StoresShowRivalPlan,
    /// Otherwise two stores may have one path.
    WitnessesCompareIds,
    RebuildIncludesSurvivor,
}

#[derive(Clone, Copy, Debug)]
pub struct Commands {
    pub without: Option<Rule>,
}

/// A set of stores, or of witnesses.
type Places = u8;
const A: Places = 1;
const B: Places = 2;
const C: Places = 4;
const SURVIVOR: Places = 4;
const MAJORITIES: [Places; 3] = [0b011, 0b101, 0b110];

/// A set of notes.
type Notes = u8;
const PLANNED: [Notes; 2] = [1, 8];
const ABANDONED: Notes = 2;
const HAS_C: Notes = 4;

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Ack(Places),
    /// By a replica that lacks the payment.
    Rebuild {
        store: usize,
        witnesses: Places,
    },
    BeginPlan(usize, Places),
    PlanVisitsStore(usize),
    PlanRetires(usize, usize),
    PlanPasses {
        plan: usize,
        on_word: bool,
    },
    AbandonmentVisits(usize),
    AbandonmentPasses,
    JoinerGoesOn,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Visits {
    stores: Places,
    seen: Notes,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
struct Plan {
    stores: Places,
    visits: Visits,
    retired: Places,
    knows_payment: bool,
    has_passed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct State {
    stores: [Notes; 3],
    /// The witnesses that have the payment's mark.
    marked: Places,
    plans: [Plan; 2],
    abandonment: Visits,
    is_abandoned: bool,
    joiner: Visits,
    are_nodes_stopped: bool,
    is_rebuilt: bool,
}

impl Visits {
    fn visit(&mut self, stores: &mut [Notes; 3], store: usize, notes: Notes) {
        stores[store] |= notes;
        (self.stores, self.seen) = (self.stores | 1 << store, self.seen | stores[store]);
    }

    fn known_stores(&self) -> Places {
        if self.seen & HAS_C == 0 { A | B } else { A | B | C }
    }
}

impl State {
    fn can_mark(&self, witnesses: Places) -> bool {
        !self.are_nodes_stopped && self.plans.iter().all(|plan| plan.retired & witnesses == 0)
    }
}

impl Commands {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn demand(&self, rule: Rule, holds: bool) -> Option<()> {
        (holds || !self.has(rule)).then_some(())
    }

    fn has_every_store(&self, visits: Visits) -> bool {
        let left = if visits.seen & HAS_C == 0 || self.has(Rule::StoreNeverLeaves) { 0 } else { B };
        visits.known_stores() & !left & !visits.stores == 0
    }

    fn take(&self, mut state: State, step: &Step) -> Option<State> {
        match *step {
            Step::Ack(witnesses) => {
                let is_quorum = witnesses != SURVIVOR || state.is_abandoned;
                (is_quorum && state.can_mark(witnesses) && state.marked == 0)
                    .then(|| state.marked = witnesses)?;
            }
            Step::Rebuild { store, witnesses } => {
                let notes = state.stores[store];
                (1 << store != C || notes & HAS_C != 0).then_some(())?;
                self.demand(
                    Rule::RebuildIncludesSurvivor,
                    notes & ABANDONED == 0 || witnesses & SURVIVOR != 0,
                )?;
                state.is_rebuilt =
                    state.marked != 0 && state.marked & witnesses == 0 && state.can_mark(witnesses);
            }
            Step::BeginPlan(plan, stores) => {
                let is_next = state.plans.iter().position(|it| it.stores == 0) == Some(plan);
                is_next.then(|| state.plans[plan].stores = stores)?;
            }
            Step::PlanVisitsStore(plan) => {
                let other = state.plans[1 - plan].stores;
                let Plan { stores, visits, .. } = &mut state.plans[plan];
                let store = (0..3).find(|it| *stores & !visits.stores & 1 << it != 0)?;
                visits.visit(&mut state.stores, store, PLANNED[plan]);
                self.demand(
                    Rule::StoresShowRivalPlan,
                    visits.seen & PLANNED[1 - plan] == 0 || other & *stores != 0,
                )?;
            }
            Step::PlanRetires(plan, witness) => {
                let (other, own, witness) = (state.plans[1 - plan], &mut state.plans[plan], 1 << witness);
                self.demand(
                    Rule::WitnessesCompareIds,
                    other.retired & witness == 0 || other.stores & own.stores != 0,
                )?;
                let is_due = own.stores != 0 && own.visits.stores == own.stores && own.retired < witness;
                (is_due && !own.has_passed).then(|| own.retired |= witness)?;
                own.knows_payment |= state.marked & witness != 0;
            }
            Step::PlanPasses { plan, on_word } => {
                let own = &mut state.plans[plan];
                (own.stores != 0 && own.visits.stores == own.stores && !own.has_passed).then_some(())?;
                if on_word {
                    self.demand(Rule::WordNeedsEveryStore, self.has_every_store(own.visits))?;
                    // Every range is then a hole.
                    (state.are_nodes_stopped, own.knows_payment) = (true, true);
                } else {
                    let has_survivor = own.visits.seen & ABANDONED == 0 || own.retired & SURVIVOR != 0;
                    self.demand(Rule::RetirementIncludesSurvivor, has_survivor)?;
                    self.demand(
                        Rule::RetirementNeedsKnownStore,
                        own.stores & own.visits.known_stores() != 0,
                    )?;
                }
                own.has_passed = on_word || own.retired.count_ones() >= 2;
            }
            Step::AbandonmentVisits(store) => {
                (!state.is_abandoned && state.abandonment.stores & 1 << store == 0).then_some(())?;
                state.abandonment.visit(&mut state.stores, store, ABANDONED);
                // What a refused command still writes can only make others refuse.
                self.demand(
                    Rule::PlanBarsAbandonment,
                    state.abandonment.seen & (PLANNED[0] | PLANNED[1]) == 0,
                )?;
            }
            Step::AbandonmentPasses => {
                self.demand(Rule::AbandonmentVisitsEveryStore, self.has_every_store(state.abandonment))?;
                state.is_abandoned = true;
            }
            Step::JoinerGoesOn if state.joiner.stores == 0 => {
                state.joiner.visit(
                    &mut state.stores,
                    0,
                    if self.has(Rule::JoinerWritesFirst) { HAS_C } else { 0 },
                );
            }
            Step::JoinerGoesOn => {
                state.stores[0] |= HAS_C;
                state.stores[2] |=
                    HAS_C | if self.has(Rule::NewStoreInherits) { state.joiner.seen } else { 0 };
            }
        }
        Some(state)
    }
}

impl Model for Commands {
    type State = State;
    type Step = Step;

    fn first(&self) -> State {
        State::default()
    }

    fn steps(&self, state: &State, out: &mut Vec<(Step, State)>) {
        let mut steps = vec![Step::Ack(SURVIVOR), Step::AbandonmentPasses, Step::JoinerGoesOn];
        steps.extend((0..3).map(Step::AbandonmentVisits));
        for witnesses in MAJORITIES {
            steps.push(Step::Ack(witnesses));
            steps.extend((0..3).map(|store| Step::Rebuild { store, witnesses }));
        }
        for plan in 0..2 {
            steps.push(Step::PlanVisitsStore(plan));
            steps.extend((A..=A | B | C).map(|stores| Step::BeginPlan(plan, stores)));
            steps.extend((0..3).map(|witness| Step::PlanRetires(plan, witness)));
            steps.extend([false, true].map(|on_word| Step::PlanPasses { plan, on_word }));
        }
        out.extend(steps.into_iter().filter_map(|step| self.take(*state, &step).map(|next| (step, next))));
    }

    /// Of two plans that share a store, only one can claim it and be founded.
    fn harm(&self, state: &State) -> Option<Harm> {
        let [first, second] = state.plans;
        if first.has_passed && second.has_passed && first.stores & second.stores == 0 {
            Some(Harm::TwoHistories)
        } else if state.marked != 0 && state.plans.iter().any(|it| it.has_passed && !it.knows_payment) {
            Some(Harm::UnnoticedAck)
        } else {
            state.is_rebuilt.then_some(Harm::AckedEntryLost)
        }
    }
}
