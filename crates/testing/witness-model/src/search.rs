//! Searches a model breadth first, so that a counterexample is short.

use std::fmt::Debug;
use std::hash::{Hash, Hasher};

use stateright::{Checker, Model as _, Property};

/// What must never happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Harm {
    /// Two committed logs differ, so a coin can be spent twice.
    TwoHistories,
    StaleRead,
    /// A replica that has forgotten nothing may lose an acked entry.
    AckedEntryLost,
    /// A restore takes the old cluster for stopped, and does not know of all that it acks.
    UnnoticedAck,
    /// There is no way on without an operator.
    Waits,
    /// A payment that was sent after `revoke` had returned is accepted.
    RevokedTokenPays,
}

pub trait Model: Copy + Debug + Send + Sync + 'static {
    type State: Clone + Hash + PartialEq + Send + Sync;
    type Step: Clone + Debug + PartialEq + Send + Sync;

    fn first(&self) -> Self::State;
    fn steps(&self, state: &Self::State, out: &mut Vec<(Self::Step, Self::State)>);
    fn harm(&self, state: &Self::State) -> Option<Harm>;

    /// The same for all states that differ only in the order of the witnesses.
    fn canonical(state: &Self::State) -> impl Hash {
        state
    }
}

/// No harm follows the opening steps.
pub fn assert_holds<M: Model>(model: M, opening: &[M::Step]) {
    if let Some((harm, steps)) = search(model, opening, None) {
        panic!("{model:?}: {harm:?} after {steps:?}");
    }
}

/// This harm can follow the opening steps. Returns all the steps that lead to it.
pub fn assert_finds<M: Model>(model: M, opening: &[M::Step], harm: Harm) -> Vec<M::Step> {
    search(model, opening, Some(harm)).unwrap_or_else(|| panic!("{model:?} never comes to {harm:?}")).1
}

/// The harm can happen in `broken`, and its missing rule is to blame: the same steps do no harm in `whole`.
pub fn assert_needed<M: Model>(whole: M, broken: M, opening: &[M::Step], harm: Harm) {
    let mut state = whole.first();
    for step in assert_finds(broken, opening, harm) {
        state = after(&whole, &state, &step).unwrap_or(state);
        assert_eq!(whole.harm(&state), None, "{whole:?}, at {step:?}");
    }
}

fn after<M: Model>(model: &M, state: &M::State, step: &M::Step) -> Option<M::State> {
    let mut steps = Vec::new();
    model.steps(state, &mut steps);
    steps.into_iter().find(|it| it.0 == *step).map(|it| it.1)
}

fn search<M: Model>(model: M, opening: &[M::Step], wanted: Option<Harm>) -> Option<(Harm, Vec<M::Step>)> {
    let take = |state, step| after(&model, &state, step).unwrap_or_else(|| panic!("{step:?} is impossible"));
    let first = opening.iter().fold(model.first(), take);
    let checker = Search { model, first, wanted }.checker().spawn_bfs().join();
    let found = checker.discovery(HARMLESS).and_then(|path| {
        let harm = model.harm(&path.last_state().0)?;
        Some((harm, opening.iter().cloned().chain(path.into_actions().into_iter().map(|it| it.0)).collect()))
    });
    println!("{model:?}: {} states, {found:?}", checker.unique_state_count());
    found
}

const HARMLESS: &str = "harmless";

struct Search<M: Model> {
    model: M,
    first: M::State,
    /// The only harm to look for.
    wanted: Option<Harm>,
}

#[derive(Clone)]
struct Symmetric<M: Model>(M::State);

impl<M: Model> Hash for Symmetric<M> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        M::canonical(&self.0).hash(hasher);
    }
}

impl<M: Model> PartialEq for Symmetric<M> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<M: Model> stateright::Model for Search<M> {
    type State = Symmetric<M>;
    type Action = (M::Step, M::State);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Symmetric(self.first.clone())]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>) {
        self.model.steps(&state.0, actions);
    }

    fn next_state(&self, state: &Self::State, (_, next): Self::Action) -> Option<Self::State> {
        (next != state.0).then_some(Symmetric(next))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(HARMLESS, |search: &Self, state: &Symmetric<M>| {
            search.model.harm(&state.0).is_none_or(|harm| search.wanted.is_some_and(|it| it != harm))
        })]
    }
}
