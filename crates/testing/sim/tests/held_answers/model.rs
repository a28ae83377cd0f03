//! One shard of three voters, its archive, and what its clients have been told.
//!
//! Any two processes may talk at any moment, or never, so the search covers every cut and every pause.

use stateright::{Model, Property};

use crate::case::*;
use crate::log::Log;
use crate::process::{Hearsay, Leader, Process, Role};
use crate::rounds::Mark;

pub const ONE_SPENDER: &str = "no two payments of the coin are answered `accepted`";
pub const FRESH_READS: &str = "no read that begins after `accepted` finds the coin unspent";

/// The first three processes are those of nodes A, B and C.
pub const TWIN: usize = 3;
const PROCESSES: usize = 4;
const PAYMENTS: u8 = 2;

/// An acknowledgement on its way to a leader.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Ack {
    leader: usize,
    node: usize,
    term: u8,
    log: Log,
    reported: [Log; 2],
    starts: [u8; 3],
    hearsay: Hearsay,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Option<Process>; PROCESSES],
    /// Each faulty node's image, until its fault has happened.
    images: [Option<Process>; 3],
    latest_starts: [u8; 3],
    restarts: u8,
    payments: u8,
    delayed: Option<Ack>,
    pub marks: Vec<Mark>,
    recorded_starts: [u8; 3],
    pub is_archive_down: bool,
    pub accepted: Option<u8>,
    pub is_spent_twice: bool,
    was_read_stale: bool,
}

/// Every `usize` is a process.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    /// A candidate, a voter, and perhaps the other voter.
    Elect(usize, usize, Option<usize>),
    Propose(usize),
    /// A leader sends a follower its log, and has the acknowledgement.
    Append(usize, usize),
    /// The same, but the acknowledgement is delayed.
    Send(usize, usize),
    DeliverAck,
    Resign(usize),
    /// A candidate gets no vote but its own.
    LoseElection(usize),
    /// The next call of a leader's round, to this store.
    CallArchive(usize, usize),
    BeginRead(usize),
    Confirm(usize, usize),
    /// A leader answers its read, if need be after reading the marks in this store.
    AnswerRead(usize, usize),
    /// A recovery round, and who answers it.
    Rejoin(usize, usize, Option<usize>),
    Restart(usize),
    /// A restart that continues the run. A machine that was reverted with its memory can prove that too.
    RestartInRun(usize),
    TakeImage(usize),
    UseImage(usize),
    ArchiveReturns,
}

impl State {
    pub fn running(&self) -> impl Iterator<Item = &Process> {
        self.processes.iter().flatten()
    }

    pub fn at(&mut self, process: usize) -> &mut Process {
        self.processes[process].as_mut().expect("only running processes take steps")
    }

    pub fn accept(&mut self, log: Log, is_binding: bool) {
        if let Some(payment) = log.payment() {
            self.is_spent_twice |= self.accepted.is_some_and(|other| other != payment);
            self.accepted = self.accepted.or(is_binding.then_some(payment));
        }
    }
}

impl Case {
    pub fn node(&self, process: usize) -> usize {
        let twin = || self.faults.iter().position(|&it| it == Some(Fault::Twin)).expect("a node has a twin");
        if process == TWIN { twin() } else { process }
    }

    /// Exchanges tables of starts. It fails if either knows that the other has been replaced.
    fn meet(&self, state: &mut State, one: usize, other: usize) -> Option<()> {
        let (ours, theirs) = (state.at(one).starts, state.at(other).starts);
        let (we_say, they_say) = (state.at(one).hearsay, state.at(other).hearsay);
        let (our_node, their_node) = (self.node(one), self.node(other));
        state.at(one).learn_starts(theirs, they_say, self.rules);
        state.at(other).learn_starts(ours, we_say, self.rules);
        (theirs[our_node] <= ours[our_node] && ours[their_node] <= theirs[their_node]).then_some(())
    }

    fn image(&self, node: usize, process: Option<Process>) -> Option<Process> {
        let has_memory = self.faults[node] == Some(Fault::OldMemory);
        process.map(|it| if has_memory { it } else { it.disk() })
    }

    fn start(&self, state: &mut State, process: usize, mut disk: Process, is_sound: bool) {
        let node = self.node(process);
        state.latest_starts[node] += 1;
        disk.starts[node] = state.latest_starts[node];
        disk.hearsay.runs[node] = self.heir().map_or(0, |_| disk.starts[node]);
        state.processes[process] = Some(Process { role: Role::Rejoining { is_sound }, ..disk.disk() });
    }

    /// The rules of `rejoin.rs`, and the first of `marks.rs`. The others only refuse more.
    fn rejoin(&self, state: &mut State, process: usize, asked: &[usize]) -> Option<()> {
        for &other in asked {
            self.meet(state, process, other)?;
        }
        let own = *state.at(process);
        let answers = || asked.iter().filter_map(|&other| state.processes[other]);
        let (has_all, are_settled) = (asked.len() == 2, answers().all(|it| it.is_settled()));
        let reached = answers().map(|it| it.log.last()).fold(own.log.last(), Ord::max);
        let term = answers().map(|it| it.term).max()?;
        let is_kept = has_all && (self.rules.relays_reported || self.rules.keeps_reported);
        let mut ahead = answers().map(|it| it.log).filter(|log| is_kept && log.last() > own.log.last());
        let reported = [(); 2].map(|()| ahead.next().unwrap_or_default());
        let continues_run = own.hearsay.runs[self.node(process)] < own.starts[self.node(process)];
        let mut fence = match self.rejoin {
            _ if has_all => reached,
            Rejoin::SettledPartner | Rejoin::RecordedPartner if are_settled => reached,
            Rejoin::PartnerInRun if are_settled && continues_run => reached,
            Rejoin::Vouched => own.log.last(),
            _ => return None,
        };
        let is_proved = state.is_archive_down && own.role == Role::Rejoining { is_sound: true };
        let records = self.rejoin == Rejoin::RecordedPartner;
        let skips_archive = if records { has_all && is_proved } else { has_all && are_settled || is_proved };
        if !skips_archive {
            let highest = state.marks.iter().map(|mark| mark.log.last()).max().unwrap_or_default();
            if state.is_archive_down || highest > reached {
                return None;
            }
            fence = fence.max(highest);
            let (node, recorded) = (self.node(process), state.recorded_starts);
            (recorded[node] <= own.starts[node]).then_some(())?;
            state.at(process).learn_starts(recorded, Hearsay::default(), self.rules);
            if records && !has_all {
                state.recorded_starts[node] = own.starts[node];
            }
        }
        state.at(process).enter_term(term);
        if !own.has_joined() {
            // It abstains in this term.
            let own = state.at(process);
            own.vote = own.vote.or(self.heir().map(|_| self.node(process) as u8));
        }
        state.at(process).fence_at(fence, reported);
        Some(())
    }

    fn elect(&self, state: &mut State, candidate: usize, voters: &[usize]) -> Option<()> {
        let own = *state.at(candidate);
        let node = self.node(candidate);
        let terms = voters.iter().map(|&voter| self.first_term_to_vote(state.at(voter), node));
        let term = terms.fold(own.term + 1, Ord::max);
        (term <= self.last_term).then_some(())?;
        let all = || voters.iter().filter_map(|&voter| state.processes[voter]).chain([own]);
        let is_handover = all().all(|it| it.term == own.term && own.log.contains(it.log, true))
            && all().any(|it| matches!(it.role, Role::Leader(leader) if leader.is_term_checked));
        let is_term_checked = match self.rules.shortcut {
            Shortcut::AfterRound | Shortcut::AfterRoundOr(_) => false,
            Shortcut::AfterRoundOrUnanimity => voters.len() == 2,
            Shortcut::AfterRoundOrHandover => voters.len() == 2 && is_handover,
            Shortcut::Always | Shortcut::Never => true,
        };
        for &voter in voters {
            self.meet(state, candidate, voter)?;
            state.at(voter).would_vote_for(own.log).then_some(())?;
            let theirs = *state.at(voter);
            let mut known =
                self.relayed(&theirs).into_iter().chain(self.rules.hashes_votes.then_some(theirs.log));
            (!known.any(|log| own.lacks_in_last_term(log))).then_some(())?;
            state.at(voter).enter_term(term);
            self.vote(state.at(voter), node, own.starts[node]);
        }
        let winner = state.at(candidate);
        winner.enter_term(term);
        winner.vote = self.heir().map(|_| node as u8);
        winner.backed = self.heir().map(|_| own.starts[node]);
        winner.own_beyond = winner.own_beyond.or(self.heir().map(|_| own.log.len()));
        let name = (node as u8) + 3 * own.starts[node];
        winner.log.begin_term(term, if self.rules.names_leader { name } else { 0 });
        winner.role = Role::Leader(Leader { is_term_checked, ..Leader::default() });
        Some(())
    }

    fn relayed(&self, process: &Process) -> [Log; 2] {
        if self.rules.relays_reported { process.reported() } else { Default::default() }
    }

    /// What an append and a heartbeat have in common. It fails if the follower refuses the leader.
    fn reach(&self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        self.meet(state, leader, follower)?;
        let (own, follower) = (*state.at(leader), state.at(follower));
        let term = own.term;
        follower.marked = own.applied().and(own.marked).or(follower.marked);
        let is_rival = follower.term == term && follower.leader().is_some();
        (follower.has_joined() && follower.term <= term && !is_rival).then_some(())?;
        follower.enter_term(term);
        Some(())
    }

    fn send(&self, state: &mut State, leader: usize, follower: usize) -> Option<Ack> {
        self.reach(state, leader, follower)?;
        let (Process { log, term, released, .. }, theirs) = (*state.at(leader), state.at(follower));
        let before = theirs.log;
        let is_open = |it: &Log| it.last() > log.prefix(released).last();
        let reported = theirs.reported().map(|it| Some(it).filter(is_open).unwrap_or_default());
        let is_replaced = |it: Log| it.last().0 == term && log.contains(it, false) && !log.contains(it, true);
        (!self.rules.keeps_reported || !reported.into_iter().any(is_replaced)).then_some(())?;
        theirs.log.follow(log);
        if !theirs.log.contains(before.prefix(theirs.released), true) {
            theirs.released = 0;
        }
        let is_kept = self.rules.keeps_present_term && before.last().0 == term;
        (!is_kept || theirs.log.contains(before, true)).then_some(())?;
        (!self.rules.hashes_appends || theirs.log.contains(log, true)).then_some(())?;
        self.note_append(theirs, before);
        if let Role::Fenced(fence, _) = theirs.role {
            theirs.fence_at(fence, reported);
        }
        if theirs.log.contains(log.prefix(released), true) {
            theirs.released = theirs.released.max(released);
        }
        let (Process { starts, hearsay, .. }, reported) = (*theirs, self.relayed(theirs));
        self.testify(state, leader, follower);
        Some(Ack { leader, node: self.node(follower), term, log, reported, starts, hearsay })
    }

    fn take_ack(&self, state: &mut State, ack: Ack) -> Option<()> {
        let (own, len) = (state.at(ack.leader), Some(ack.log.len()));
        let is_same_start =
            [ack.node, self.node(ack.leader)].iter().all(|&it| own.starts[it] == ack.starts[it]);
        let is_own_log = own.log.contains(ack.log, self.rules.hashes_appends);
        (own.term == ack.term && is_same_start && is_own_log).then_some(())?;
        own.learn_starts(ack.starts, ack.hearsay, self.rules);
        own.leader()?;
        if ack.reported.into_iter().any(|log| own.lacks_in_last_term(log)) {
            return Some(());
        }
        own.own_beyond =
            own.own_beyond.max(len.filter(|_| self.heir().is_some_and(|it| it.remembers_commit)));
        let leader = own.leader()?;
        (leader.matched[ack.node], leader.commit) =
            (leader.matched[ack.node].max(len), leader.commit.max(len));
        if ack.log.payment().is_some() {
            leader.read = None;
        }
        self.release(state, ack.leader)
    }

    fn confirm(&self, state: &mut State, leader: usize, follower: usize) -> Option<()> {
        self.reach(state, leader, follower)?;
        self.testify(state, leader, follower);
        let (theirs, leader) = (*state.at(follower), state.at(leader));
        let (mut known, applied) = (self.relayed(&theirs).into_iter().chain([theirs.log]), leader.applied()?);
        let is_ahead = known.any(|log| log.last().0 == leader.term && !applied.contains(log, true));
        leader.leader()?.read.as_mut()?[self.node(follower)] |= !(self.rules.confirms_last_entry && is_ahead);
        Some(())
    }

    fn answer_read(&self, state: &mut State, process: usize, store: usize) -> Option<()> {
        self.inherit(state, process);
        let (own, leader) = (*state.at(process), *state.at(process).leader()?);
        let confirmations = leader.read?.into_iter().filter(|&it| it).count();
        let passes_marks =
            !state.is_archive_down && self.has_marks(&own, state.marks.iter().filter(|it| it.store == store));
        let takes_shortcut = confirmations == 2 && self.allows_shortcut(&leader, state.is_archive_down);
        state.was_read_stale =
            confirmations > 0 && (!self.rules.holds_reads || passes_marks || takes_shortcut);
        Some(())
    }
}

impl Model for Case {
    type State = State;
    type Action = Step;

    /// A leads in term 1, and all three have voted for it.
    fn init_states(&self) -> Vec<State> {
        let follower = Process {
            term: 1,
            log: Log::default(),
            released: 0,
            starts: [0; 3],
            role: Role::Follower,
            vote: self.heir().map(|_| A as u8),
            backed: None,
            own_beyond: None,
            hearsay: Hearsay::default(),
            marked: self.heir().filter(|it| it.needs_marked_starts).map(|_| ([0; 3], 0)),
        };
        let leader = Leader { commit: Some(0), is_term_checked: true, ..Leader::default() };
        let processes = [
            Some(Process { role: Role::Leader(leader), own_beyond: self.heir().map(|_| 0), ..follower }),
            Some(follower),
            Some(follower),
            None,
        ];
        vec![State {
            processes,
            images: [A, B, C].map(|node| self.faults[node].and(self.image(node, processes[node]))),
            latest_starts: [0; 3],
            restarts: 0,
            payments: 0,
            delayed: None,
            marks: vec![],
            recorded_starts: [0; 3],
            is_archive_down: self.has_outage,
            accepted: None,
            is_spent_twice: false,
            was_read_stale: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_spent_twice || state.was_read_stale {
            return;
        }
        let running = || (0..PROCESSES).filter(|&it| state.processes[it].is_some());
        for process in running() {
            let own = state.processes[process].expect("it runs");
            let others = || running().filter(|&it| self.node(it) != self.node(process));
            for one in others() {
                let seconds = others().filter(|&it| it > one && self.node(it) != self.node(one));
                for second in seconds.map(Some).chain([None]) {
                    if !own.is_settled() {
                        steps.push(Step::Rejoin(process, one, second));
                    } else if own.term < self.last_term {
                        steps.push(Step::Elect(process, one, second));
                    }
                }
            }
            if let Role::Leader(leader) = own.role {
                steps.extend(others().map(|follower| Step::Append(process, follower)));
                steps.extend(self.stores().map(|store| Step::CallArchive(process, store)));
                if self.has_delays {
                    steps.extend(others().map(|follower| Step::Send(process, follower)));
                    steps.push(Step::Resign(process));
                }
                if own.log.payment().is_none() && state.payments < PAYMENTS {
                    steps.push(Step::Propose(process));
                }
                // Only a read that would be stale is of interest.
                if leader.read.is_some() {
                    steps.extend(others().map(|follower| Step::Confirm(process, follower)));
                    steps.extend(self.stores().map(|store| Step::AnswerRead(process, store)));
                } else if state.accepted.is_some() && own.applied().is_some_and(|it| it.payment().is_none()) {
                    steps.push(Step::BeginRead(process));
                }
            }
            if self.has_delays && self.heir().is_some() && own.is_settled() && own.term < self.last_term {
                steps.push(Step::LoseElection(process));
            }
            if state.restarts < self.restarts && own.has_joined() {
                steps.push(Step::Restart(process));
                steps.extend(self.heir().map(|_| Step::RestartInRun(process)));
            }
            if process != TWIN && state.images[process].is_some() {
                steps.extend([Step::TakeImage(process), Step::UseImage(process)]);
            }
        }
        steps.extend(state.delayed.map(|_| Step::DeliverAck));
        steps.extend(state.is_archive_down.then_some(Step::ArchiveReturns));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Elect(candidate, one, None) => self.elect(&mut state, candidate, &[one])?,
            Step::Elect(candidate, one, Some(other)) => self.elect(&mut state, candidate, &[one, other])?,
            Step::Rejoin(process, one, None) => self.rejoin(&mut state, process, &[one])?,
            Step::Rejoin(process, one, Some(other)) => self.rejoin(&mut state, process, &[one, other])?,
            Step::Propose(leader) => {
                state.payments += 1;
                let (payment, leader) = (state.payments, state.at(leader));
                leader.log.push(leader.term, payment);
            }
            Step::Append(leader, follower) => {
                let ack = self.send(&mut state, leader, follower)?;
                self.take_ack(&mut state, ack)?;
            }
            Step::Send(leader, follower) => state.delayed = Some(self.send(&mut state, leader, follower)?),
            Step::DeliverAck => {
                state.delayed = None;
                self.take_ack(&mut state, before.delayed?)?;
            }
            Step::LoseElection(process) => {
                let own = state.at(process);
                own.enter_term(own.term + 1);
                own.vote = Some(self.node(process) as u8);
            }
            Step::Resign(leader) => state.at(leader).role = Role::Follower,
            Step::CallArchive(leader, store) => self.call_archive(&mut state, leader, store)?,
            Step::BeginRead(leader) => state.at(leader).leader()?.read = Some([false; 3]),
            Step::Confirm(leader, follower) => self.confirm(&mut state, leader, follower)?,
            Step::AnswerRead(leader, store) => self.answer_read(&mut state, leader, store)?,
            Step::Restart(process) => {
                state.restarts += 1;
                self.start(&mut state, process, before.processes[process]?, true);
            }
            Step::RestartInRun(process) => {
                state = self.next_state(before, Step::Restart(process))?;
                state.at(process).hearsay = before.processes[process]?.hearsay;
            }
            Step::TakeImage(node) => state.images[node] = self.image(node, state.processes[node]),
            Step::UseImage(node) => {
                let image = state.images[node].take()?;
                match self.faults[node]? {
                    Fault::OldDisk => self.start(&mut state, node, image, false),
                    Fault::OldMemory => state.processes[node] = Some(image),
                    Fault::Twin => self.start(&mut state, TWIN, image, false),
                }
            }
            Step::ArchiveReturns => state.is_archive_down = false,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_SPENDER, |_, state: &State| !state.is_spent_twice),
            Property::always(FRESH_READS, |_, state: &State| !state.was_read_stale),
        ]
    }
}
