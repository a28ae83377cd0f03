//! A second, smaller model: five voters, two of which have twins, and one election. Here a replaced process can count
//! at another replaced process, so this model checks the quorums themselves. The term has at most one leader, and the
//! old leader confirms no read that begins after the election. A stand-in may rejoin without one voter, if the three
//! that have answered had themselves joined.
//!
//! It leaves out logs, changes of membership and duels: a stand-in always outranks the process that it replaces.

use stateright::{Checker, HasDiscoveries, Model, Property};

const RULE: &str = "no quorum is completed against one that was completed before";

/// Processes 0 to 4 are the five nodes' first ones. Processes 5 and 6 are the stand-ins of nodes 0 and 1.
const NODES: usize = 5;
const PROCESSES: usize = 7;
const OLD_LEADER: usize = 0;
const MAJORITY: u32 = 3;

/// One bit for each node.
type Nodes = u8;

fn node_of(process: usize) -> Nodes {
    1 << (process % NODES)
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rules {
    Current,
    KeepTwinsVote,
    KeepTwinsConfirmation,
    VoteTwice,
    RejoinOnMajority,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    /// The table of starts: the nodes whose stand-ins it knows of.
    stand_ins: Nodes,
    /// The voters whose answers it still needs. It has joined once there are none.
    awaited: Nodes,
    /// The voters that answered before they had joined.
    unsettled: Nodes,
    /// The voters whose answers have reported the new term.
    new_terms: Nodes,
    is_in_new_term: bool,
    has_voted: bool,
    /// A vote on its way: the candidate, and the table in the envelope.
    ballot: Option<(u8, Nodes)>,
    /// A candidate's votes, or the confirmations of the old leader's read.
    support: Nodes,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; PROCESSES],
    candidates: u8,
    has_winner: bool,
    is_broken: bool,
}

/// Every number is a process.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// A recovery request and its response.
    Ask {
        from: usize,
        to: usize,
    },
    /// A stand-in stops waiting for the silent voters.
    DoWithout(usize),
    Stand(usize),
    RequestVote {
        from: usize,
        to: usize,
    },
    /// This voter's ballot arrives.
    CountVote(usize),
    /// The old leader's heartbeat to this process, and the reply.
    ConfirmRead(usize),
}

impl Process {
    fn join(&mut self, rules: Rules) {
        (self.awaited, self.unsettled) = (0, 0);
        self.is_in_new_term = std::mem::take(&mut self.new_terms) != 0;
        self.has_voted = self.is_in_new_term && rules != Rules::VoteTwice;
    }
}

impl State {
    /// Follows `Replica::admit`. It returns `None` if the recipient is superseded, since that is as good as silence.
    fn deliver(&mut self, rules: Rules, (from, table): (usize, Nodes), to: usize) -> Option<bool> {
        let here = &mut self.processes[to];
        let news = table & !here.stand_ins;
        (news & node_of(to) == 0).then_some(())?;
        here.stand_ins |= news;
        if here.awaited != 0 {
            here.awaited |= news;
            here.new_terms &= !news;
            here.unsettled &= !news;
        }
        let bug = if here.is_in_new_term { Rules::KeepTwinsVote } else { Rules::KeepTwinsConfirmation };
        if rules != bug {
            here.support &= !news;
        }
        Some(from >= NODES || here.stand_ins & node_of(from) == 0)
    }

    fn send(&mut self, rules: Rules, from: usize, to: usize) -> Option<bool> {
        self.deliver(rules, (from, self.processes[from].stand_ins), to)
    }

    /// Returns whether this completes the process's quorum.
    fn add_support(&mut self, process: usize, from: usize) -> bool {
        let support = &mut self.processes[process].support;
        *support |= node_of(from) | node_of(process);
        support.count_ones() >= MAJORITY
    }

    fn take(&mut self, rules: Rules, step: Step) -> Option<()> {
        match step {
            Step::Ask { from, to } => {
                (self.send(rules, from, to)? && self.send(rules, to, from)?).then_some(())?;
                let (answer, asker) = (self.processes[to], &mut self.processes[from]);
                asker.awaited &= !node_of(to);
                asker.new_terms |= if answer.is_in_new_term { node_of(to) } else { 0 };
                asker.unsettled |= if answer.awaited != 0 { node_of(to) } else { 0 };
                if asker.awaited == 0 {
                    asker.join(rules);
                }
            }
            Step::DoWithout(process) => {
                let it = &mut self.processes[process];
                let covering = NODES as u32 - 1 - (it.awaited | it.unsettled).count_ones();
                (covering + u32::from(rules == Rules::RejoinOnMajority) >= MAJORITY).then_some(())?;
                it.join(rules);
            }
            Step::Stand(process) => {
                let it = &mut self.processes[process];
                (it.is_in_new_term, it.has_voted, it.support) = (true, true, node_of(process));
                self.candidates += 1;
            }
            Step::RequestVote { from, to } => {
                self.send(rules, from, to)?.then_some(())?;
                let it = &mut self.processes[to];
                (it.is_in_new_term, it.has_voted, it.support) = (true, true, 0);
                it.ballot = Some((from as u8, it.stand_ins));
            }
            Step::CountVote(voter) => {
                let (candidate, table) = self.processes[voter].ballot.take()?;
                let candidate = usize::from(candidate);
                (self.processes[candidate].support != 0).then_some(())?;
                if self.deliver(rules, (voter, table), candidate)? && self.add_support(candidate, voter) {
                    self.is_broken = std::mem::replace(&mut self.has_winner, true);
                    self.processes[candidate].support = 0;
                }
            }
            Step::ConfirmRead(by) => {
                (self.send(rules, OLD_LEADER, by)? && self.send(rules, by, OLD_LEADER)?).then_some(())?;
                self.is_broken = self.add_support(OLD_LEADER, by);
            }
        }
        Some(())
    }
}

struct Search {
    rules: Rules,
    /// Whether other steps may come between a vote and its arrival.
    has_late_votes: bool,
}

impl Model for Search {
    type State = State;
    type Action = Step;

    /// The stand-ins have just started, on disks from the old term. They may idle for any time.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for process in NODES..PROCESSES {
            let (stand_ins, awaited) = (node_of(process), (1 << NODES) - 1 - node_of(process));
            state.processes[process] = Process { stand_ins, awaited, ..Process::default() };
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !self.has_late_votes
            && let Some(voter) = state.processes.iter().position(|it| it.ballot.is_some())
        {
            return steps.push(Step::CountVote(voter));
        }
        let is_reading = state.has_winner && !state.processes[OLD_LEADER].is_in_new_term;
        for (from, it) in state.processes.iter().enumerate() {
            let is_in_old_term = it.awaited == 0 && !it.is_in_new_term;
            // Nodes 2 to 4 are alike, so two of them are enough for two candidates.
            steps.extend((is_in_old_term && state.candidates < 2 && from != 4).then_some(Step::Stand(from)));
            steps.extend((it.awaited != 0).then_some(Step::DoWithout(from)));
            steps.extend(it.ballot.map(|_| Step::CountVote(from)));
            if is_reading && is_in_old_term && node_of(from) != node_of(OLD_LEADER) {
                steps.push(Step::ConfirmRead(from));
            }
            for (to, other) in state.processes.iter().enumerate().filter(|it| node_of(it.0) != node_of(from))
            {
                steps.extend((it.awaited & node_of(to) != 0).then_some(Step::Ask { from, to }));
                if it.is_in_new_term && it.support != 0 && other.awaited == 0 && !other.has_voted {
                    steps.push(Step::RequestVote { from, to });
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        state.take(self.rules, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RULE, |_, state: &State| !state.is_broken),
            Property::sometimes("a candidate wins after both stand-ins have joined", |_, state: &State| {
                state.has_winner && state.processes.iter().all(|it| it.awaited == 0)
            }),
        ]
    }
}

fn search(rules: Rules, has_late_votes: bool) -> impl Checker<Search> {
    Search { rules, has_late_votes }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

fn check(has_late_votes: bool) {
    let checker = search(Rules::Current, has_late_votes);
    checker.assert_properties();
    println!("{} states with two twins", checker.unique_state_count());
}

#[test]
fn no_second_quorum_is_completed() {
    check(false);
}

#[test]
#[ignore = "takes a minute"]
fn no_second_quorum_is_completed_by_late_votes() {
    check(true);
}

#[test]
fn each_rule_is_needed() {
    for bug in [Rules::KeepTwinsVote, Rules::KeepTwinsConfirmation, Rules::VoteTwice, Rules::RejoinOnMajority]
    {
        println!("{bug:?}: {:?}", search(bug, false).assert_any_discovery(RULE).into_actions());
    }
}
