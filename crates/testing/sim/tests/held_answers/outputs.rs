//! A second, smaller model: which of a shard's outputs must be held?
//!
//! It takes from the first model that a shard never loses what it has released, and may lose the rest. One coin has three
//! rivals. Two have homes on other shards, and claim it. The third is at home on the coin's shard, and spends it at once.
//! Each rival has one ticket. A message that has been sent may arrive at any time, and again.

use stateright::{Checker, Model, Property};

const RULE: &str = "the coin has at most one spender, and all that a client was told is true";
const CLAIMANTS: [usize; 2] = [0, 1];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Output {
    /// From the leader, from a follower, or in the feed.
    Accepted,
    /// `Claimed` to the validator, or `Grant` to the home.
    Grant,
    /// The `Accepted` on which a validator or a resolver sends `Settle`.
    CauseOfSettle,
    /// The `Dead` or `Expired` on which it sends `Release`.
    CauseOfRelease,
    Expired,
    Spent,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Coin {
    #[default]
    Free,
    Claimed(usize),
    Settled,
    SpentAtHome,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Home {
    #[default]
    Undecided,
    Accepted,
    /// It was aborted, or has expired.
    Dead,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Shard<T> {
    applied: T,
    released: T,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Claimant {
    home: Shard<Home>,
    has_grant: bool,
    may_settle: bool,
    may_release: bool,
    told: Option<Home>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    coin: Shard<Coin>,
    claimants: [Claimant; 2],
    was_told_spent: bool,
}

/// Every number is a claimant. `None` stands for the coin's shard.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Claim(usize),
    Decide(usize, Home),
    Settle(usize),
    Release(usize),
    SpendAtHome,
    Cover(Option<usize>),
    Forget(Option<usize>),
}

struct Outputs {
    unheld: Option<Output>,
}

impl Outputs {
    fn source<T>(&self, output: Output, shard: Shard<T>) -> T {
        if self.unheld == Some(output) { shard.applied } else { shard.released }
    }

    /// Sends all that may be sent. Sending later adds nothing, since a message may wait.
    fn send(&self, state: &mut State) {
        state.was_told_spent |=
            matches!(self.source(Output::Spent, state.coin), Coin::Settled | Coin::SpentAtHome);
        for (number, it) in state.claimants.iter_mut().enumerate() {
            it.has_grant |= self.source(Output::Grant, state.coin) == Coin::Claimed(number);
            it.may_settle |= self.source(Output::CauseOfSettle, it.home) == Home::Accepted;
            it.may_release |= self.source(Output::CauseOfRelease, it.home) == Home::Dead;
            for (output, answer) in [(Output::Accepted, Home::Accepted), (Output::Expired, Home::Dead)] {
                it.told = it.told.or((self.source(output, it.home) == answer).then_some(answer));
            }
        }
    }
}

impl Model for Outputs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::SpendAtHome, Step::Cover(None), Step::Forget(None)]);
        for it in CLAIMANTS {
            steps.extend([Step::Claim(it), Step::Decide(it, Home::Accepted), Step::Decide(it, Home::Dead)]);
            steps.extend([
                Step::Settle(it),
                Step::Release(it),
                Step::Cover(Some(it)),
                Step::Forget(Some(it)),
            ]);
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        let (coin, all) = (&mut state.coin, &mut state.claimants);
        match (step, coin.applied) {
            (Step::Claim(it), Coin::Free) => coin.applied = Coin::Claimed(it),
            (Step::SpendAtHome, Coin::Free) => coin.applied = Coin::SpentAtHome,
            (Step::Settle(it), Coin::Claimed(_)) if all[it].may_settle => coin.applied = Coin::Settled,
            (Step::Release(it), Coin::Claimed(by)) if by == it && all[it].may_release => {
                coin.applied = Coin::Free
            }
            (Step::Decide(it, end), _) if all[it].home.applied == Home::Undecided => {
                all[it].home.applied = (end == Home::Dead || all[it].has_grant).then_some(end)?
            }
            (Step::Cover(None), _) => coin.released = coin.applied,
            (Step::Forget(None), _) => coin.applied = coin.released,
            (Step::Cover(Some(it)), _) => all[it].home.released = all[it].home.applied,
            (Step::Forget(Some(it)), _) => all[it].home.applied = all[it].home.released,
            _ => return None,
        }
        self.send(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(RULE, |_, state: &State| {
            let accepted = state.claimants.iter().filter(|it| it.home.applied == Home::Accepted).count();
            let spenders = accepted + usize::from(state.coin.applied == Coin::SpentAtHome);
            let must_have_spender = state.was_told_spent || state.coin.applied == Coin::Settled;
            let is_told_truly = |it: &Claimant| it.told.is_none_or(|told| told == it.home.applied);
            (usize::from(must_have_spender)..=1).contains(&spenders)
                && state.claimants.iter().all(is_told_truly)
        })]
    }
}

/// `Settle` and `Release` themselves are applied without waiting, and may be lost.
#[test]
fn holding_these_outputs_is_enough() {
    let checker = Outputs { unheld: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

#[test]
fn each_of_them_must_be_held() {
    use Output::*;
    for output in [Accepted, Grant, CauseOfSettle, CauseOfRelease, Expired, Spent] {
        let checker = Outputs { unheld: Some(output) }.checker().spawn_bfs().join();
        println!("{output:?}: {:?}", checker.assert_any_discovery(RULE).into_actions());
    }
}
