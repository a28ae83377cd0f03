//! A third model: whose marks must a round read while the members change?
//!
//! It assumes the worst of Raft. A group has forked, and each of its two histories commits whatever it likes, under any of
//! its voters. Only the rounds keep them from both answering. There is no shortcut.

use stateright::{Checker, Model, Property};

const RULE: &str = "at most one history releases an entry that the other lacks";

/// A set of nodes, one bit for each.
type Nodes = u8;

const NODES: u8 = 5;
const FOUNDERS: Nodes = 0b111;

#[derive(Debug, Clone, Copy)]
struct Moves {
    /// A change is proposed only once a round has covered the one before.
    waits_for_round: bool,
    reads_learner: bool,
    /// Until a round has covered the removal.
    reads_last_removed: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Members {
    voters: Nodes,
    learner: Nodes,
    /// The node that the last change removed, if it removed one.
    removed: Nodes,
    /// A round has covered the last change.
    is_covered: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct History {
    members: Members,
    /// The nodes whose files have a mark that the other history lacks.
    marked: Nodes,
    /// The nodes whose files its round has yet to read.
    round: Option<Nodes>,
    has_answered: bool,
}

/// The numbers are a history and a node.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Change(usize, u8),
    Write(usize, u8),
    /// The files are read one at a time.
    Read(usize),
}

impl Moves {
    /// Adds `node` as the learner, promotes it, or removes it, whichever is next. Removing the learner undoes a move.
    fn change(&self, members: Members, node: Nodes) -> Option<Members> {
        let Members { voters, learner, is_covered, .. } = members;
        (is_covered || !self.waits_for_round).then_some(())?;
        let next = Members { voters, ..Members::default() };
        match (learner, voters & node != 0) {
            (0, true) => {
                (voters.count_ones() > 2).then_some(Members { voters: voters ^ node, removed: node, ..next })
            }
            (0, false) => (voters.count_ones() < 4).then_some(Members { learner: node, ..next }),
            _ if node == learner => Some(Members { voters: voters | node, ..next }),
            _ => Some(Members { removed: learner, ..next }),
        }
    }

    fn read_by_round(&self, members: Members) -> Nodes {
        let learner = if self.reads_learner { members.learner } else { 0 };
        members.voters
            | learner
            | if self.reads_last_removed && !members.is_covered { members.removed } else { 0 }
    }
}

impl Model for Moves {
    type State = [History; 2];
    type Action = Step;

    /// The fork comes at any stage of a move.
    fn init_states(&self) -> Vec<Self::State> {
        let founded = Members { voters: FOUNDERS, is_covered: true, ..Members::default() };
        let stages = [0, 0b1000, 0b1000, 0b1].into_iter().scan(founded, |members, node| {
            if node != 0 {
                *members = Members { is_covered: true, ..self.change(*members, node)? };
            }
            Some(*members)
        });
        stages.map(|members| [History { members, ..History::default() }; 2]).collect()
    }

    fn actions(&self, _: &Self::State, steps: &mut Vec<Step>) {
        for side in [0, 1] {
            steps.extend((0..NODES).flat_map(|node| [Step::Change(side, node), Step::Write(side, node)]));
            steps.push(Step::Read(side));
        }
    }

    fn next_state(&self, before: &Self::State, step: Step) -> Option<Self::State> {
        let (Step::Change(side, _) | Step::Write(side, _) | Step::Read(side)) = step;
        let mut state = *before;
        let own = &mut state[side];
        // What it does after its first answer only leaves more marks.
        (!own.has_answered).then_some(())?;
        match step {
            Step::Change(_, node) => own.members = self.change(own.members, 1 << node)?,
            Step::Write(_, node) => {
                (own.members.voters & 1 << node != 0 && own.round.is_none()).then_some(())?;
                own.marked |= 1 << node;
                own.round = Some(self.read_by_round(own.members));
            }
            Step::Read(_) => {
                let unread = own.round.take()?;
                let file = 1 << unread.trailing_zeros();
                if before[1 - side].marked & file == 0 {
                    own.round = Some(unread ^ file).filter(|&it| it != 0);
                    own.has_answered = own.round.is_none();
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(RULE, |_, state: &Self::State| !state.iter().all(|it| it.has_answered))]
    }
}

const WHOLE: Moves = Moves { waits_for_round: true, reads_learner: true, reads_last_removed: true };

#[test]
fn the_rounds_of_two_histories_meet() {
    WHOLE.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn they_miss_each_other_without_any_one_part() {
    for moves in [
        Moves { waits_for_round: false, ..WHOLE },
        Moves { reads_learner: false, ..WHOLE },
        Moves { reads_last_removed: false, ..WHOLE },
    ] {
        let checker = moves.checker().spawn_dfs().join();
        checker.assert_any_discovery(RULE);
    }
}
