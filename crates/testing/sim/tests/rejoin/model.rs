//! The steps that the model may take from each state, in any order.

use stateright::{Model, Property};

use crate::case::*;
use crate::replica::*;

pub const RULE: &str =
    "once a later start has counted, an earlier one never counts or says that it is current";

/// Two processes that both rejoin can outbid each other for ever, so the search stops above this generation.
const MAX_GENERATION: u8 = 2;

/// Every number but a group's is a process.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    /// One envelope. Between replicas that have joined it is a Raft message, and brings the sender's log.
    Send {
        group: usize,
        from: usize,
        to: usize,
    },
    /// A recovery request and its response.
    Ask {
        group: usize,
        from: usize,
        to: usize,
    },
    /// The next change is committed by a leader, one other voter and the newcomer of a move.
    Commit {
        leader: usize,
        follower: usize,
        newcomer: usize,
    },
    /// A replica learns that what it holds is committed, from a message of any age.
    Apply {
        group: usize,
        process: usize,
    },
    /// The directory tells a replica who the members now are.
    Hear {
        group: usize,
        process: usize,
    },
    /// The stand-in starts on a copy of `B`'s disk. It may then idle for any time, so the copy can be of any age.
    StartStandIn,
    Vouch {
        group: usize,
    },
    /// A process of `B` that has joined asks the voters again, and says that it is current if a majority answers. Any
    /// time may pass before this step, which stands for the wait for non-members and for catching up.
    SayCurrent {
        group: usize,
        process: usize,
    },
    RollBack,
    /// Only under [`Rules::Inherit`]: a process of `B` has caught up in the source shard, and notes its range.
    NoteUnsplit {
        process: usize,
    },
}

/// Every founder's disk at the beginning. An earlier start of `B`, which has ended, is in the table.
const FOUNDER: Replica = Replica {
    id: 0,
    recovery: Recovery::Joined,
    stored: Some(0),
    applied: Some(0),
    heard: Some(0),
    starts: [Some(Start { generation: 0, incarnation: 0 }), None],
    knows_of_rollback: false,
};

impl Case {
    /// Takes the step if it is possible.
    pub fn replay(&self, state: State, step: Step) -> State {
        self.next_steps(&state).into_iter().find(|it| it.0 == step).map_or(state, |it| it.1)
    }
}

impl Model for Case {
    type State = State;
    type Action = Step;

    /// `B` has just started. The stand-in starts from the same disk, so their generations tie, and it loses the tie.
    fn init_states(&self) -> Vec<State> {
        let mut state = State { may_roll_back: self.fault == Fault::Rollback, ..State::default() };
        [A, C, D].into_iter().for_each(|node| state.processes[node].incarnation = Some(0));
        [A, C].into_iter().for_each(|node| state.processes[node].replicas[SOURCE] = Some(FOUNDER));
        state.start(self, B, 2, [Some(FOUNDER), None]);
        if self.fault != Fault::RecentCopy {
            state.start(self, STAND_IN, 1, [Some(FOUNDER), None]);
        }
        vec![self.opening.iter().fold(state, |state, &step| self.replay(state, step))]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let running = || (0..5).filter(|&process| state.processes[process].incarnation.is_some());
        for (group, from) in [SOURCE, NEW].into_iter().flat_map(|group| running().map(move |it| (group, it)))
        {
            let Some(replica) = state.replica(from, group) else { continue };
            steps.extend((replica.applied < replica.stored).then_some(Step::Apply { group, process: from }));
            if replica.recovery == Recovery::Removed || state.is_left_behind(self, group) {
                continue;
            }
            // Such news only stops a replica that has joined, and the search may leave any replica idle anyway.
            if replica.recovery != Recovery::Joined || self.rules == Rules::ForgetHeardRemoval {
                steps.push(Step::Hear { group, process: from });
            }
            for to in running().filter(|&to| node_of(to) != node_of(from)) {
                steps.push(Step::Send { group, from, to });
                if replica.recovery != Recovery::Joined {
                    steps.push(Step::Ask { group, from, to });
                } else if replica.applied == state.last(self, group) && group == state.changing_group(self) {
                    let newcomers = running().filter(|&it| match self.changes.get(usize::from(state.done)) {
                        Some(&Change::Move { to, .. }) => node_of(it) == to,
                        change => change.is_some() && it == from,
                    });
                    steps.extend(newcomers.map(|newcomer| Step::Commit {
                        leader: from,
                        follower: to,
                        newcomer,
                    }));
                }
            }
            if node_of(from) == B && group == SOURCE && self.inherits() {
                steps.push(Step::NoteUnsplit { process: from });
            }
            // The other old rules must be caught by a message that counts.
            if node_of(from) == B && matches!(self.rules, Rules::Current | Rules::CurrentUnconfirmed) {
                steps.push(Step::SayCurrent { group, process: from });
            }
            if from == B && self.fault == Fault::Vouch && !state.stand_in_has_run {
                steps.push(Step::Vouch { group });
            }
        }
        steps.extend((!state.has_had_stand_in).then_some(Step::StartStandIn));
        steps.extend(state.may_roll_back.then_some(Step::RollBack));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = *before;
        match step {
            Step::Send { group, from, to } => {
                _ = state.send(self, group, from, (to, state.address(self, group, from, to)?))
            }
            Step::Ask { group, from, to } => state.ask(self, group, from, to)?,
            Step::Commit { leader, follower, newcomer } => state.commit(self, leader, follower, newcomer)?,
            Step::Apply { group, process } => {
                state.apply(self, process, group, state.replica(process, group)?.stored)
            }
            Step::Hear { group, process } => {
                state.learn_membership(self, process, group, state.last(self, group))
            }
            Step::StartStandIn => state.start(self, STAND_IN, 3, state.processes[B].replicas),
            Step::Vouch { group } => state.try_finish_recovery(self, B, group, true)?,
            Step::SayCurrent { group, process } => {
                state.is_broken |= before.is_wrongly_current(self, group, process)?
            }
            Step::RollBack => state.roll_back(self)?,
            Step::NoteUnsplit { process } => state.note_unsplit_range(self, process)?,
        }
        if state.is_left_behind(self, SOURCE) {
            state.leave_source(self);
        }
        let replicas = state.processes.iter().flat_map(|it| it.replicas.iter().flatten());
        let is_in_bounds = replicas
            .flat_map(|it| it.starts.iter().flatten())
            .all(|it| it.generation <= MAX_GENERATION + u8::from(self.inherits()));
        (is_in_bounds && state != *before).then_some(state)
    }

    /// With one process of `B` left, the rule can be broken only if the other has counted as the later start.
    fn within_boundary(&self, state: &State) -> bool {
        let is_running = |process: usize| state.processes[process].incarnation.is_some();
        !state.has_had_stand_in
            || (is_running(B) && is_running(STAND_IN))
            || state
                .truth
                .iter()
                .flatten()
                .any(|it| it.later_has_counted && is_running(if it.first_is_later { STAND_IN } else { B }))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RULE, |_, state: &State| !state.is_broken),
            Property::sometimes("every change is made beside a stand-in", |case: &Case, state: &State| {
                usize::from(state.done) == case.changes.len() && state.has_had_stand_in
            }),
        ]
    }
}

impl State {
    fn changing_group(&self, case: &Case) -> usize {
        if self.done < case.split_index() { SOURCE } else { NEW }
    }

    /// Unless starts are inherited, all that the source does to the new shard is to apply the split. So once that is
    /// committed the search leaves the source, and lets any of its members apply the split at any time. What the source
    /// itself may go on to do is searched in the cases whose split comes later.
    fn is_left_behind(&self, case: &Case, group: usize) -> bool {
        !case.inherits() && group != self.changing_group(case)
    }

    fn leave_source(&mut self, case: &Case) {
        let (split, members) = (case.split_index(), case.members(SOURCE, case.split_index()));
        for (process, it) in self.processes.iter_mut().enumerate() {
            let (stored, applied) = (Some(split), Some(split - 1));
            let about_to_split = |id| Replica { id, stored, applied, starts: [None; 2], ..FOUNDER };
            it.replicas[SOURCE] = members[node_of(process)]
                .filter(|_| {
                    it.replicas[NEW]
                        .is_none_or(|new| new.applied.is_none() && new.recovery != Recovery::Removed)
                })
                .map(about_to_split);
        }
        (self.truth[SOURCE], self.added_during[SOURCE]) = Default::default();
    }

    fn start(&mut self, case: &Case, process: usize, incarnation: u8, disk: [Option<Replica>; 2]) {
        self.has_had_stand_in |= process == STAND_IN;
        self.processes[process] =
            Process { incarnation: Some(incarnation), replicas: disk, ..Process::default() };
        for (group, saved) in disk.into_iter().enumerate() {
            if let Some(saved) = saved.filter(|it| it.recovery != Recovery::Removed) {
                *self.at(process, group) = Replica { recovery: REJOINING, heard: saved.applied, ..saved };
                match process {
                    A => self.at(A, group).knows_of_rollback = true,
                    _ => self.claim_start(case, process, group, saved.starts[slot(saved.id)]),
                }
            }
        }
    }

    fn roll_back(&mut self, case: &Case) -> Option<()> {
        std::mem::take(&mut self.may_roll_back).then_some(())?;
        self.start(case, A, 1, [Some(FOUNDER), None]);
        Some(())
    }

    /// The replica on `to` that `from` would write to: a member that it knows of, or one that may have written to it.
    fn address(&self, case: &Case, group: usize, from: usize, to: usize) -> Option<u8> {
        let sender = self.replica(from, group)?;
        let member = |index: Option<u8>| case.members(group, index?)[node_of(to)];
        let known = member(sender.reported()).max(member(sender.applied));
        known.max(self.replica(to, group).map(|it| it.id))
    }

    /// Returns whether Raft was given the message.
    fn send(&mut self, case: &Case, group: usize, from: usize, (to, id): (usize, u8)) -> bool {
        let has_joined =
            |state: &Self, it| state.replica(it, group).filter(|it| it.recovery == Recovery::Joined);
        let is_handled = self.deliver(case, group, from, (to, id));
        let (true, Some(sender), Some(here)) = (is_handled, has_joined(self, from), has_joined(self, to))
        else {
            return false;
        };
        let is_voter = here.applied.is_none_or(|index| case.members(group, index)[B] == Some(sender.id));
        // No later start registers with a replica that has left the group.
        let has_left = case.has_removed(group, self.last(case, group).unwrap(), node_of(to), id);
        // A rolled-back voter may never hear of a removed member's starts. Its fence and its term then keep it from
        // following or electing that member, until it has applied the removal.
        let is_fenced = to == A
            && here.knows_of_rollback
            && here.heard.is_some_and(|index| case.has_removed(group, index, B, sender.id));
        if node_of(from) == B && is_voter && !has_left && !is_fenced && self.has_had_stand_in {
            let truth = &mut self.truth[group][slot(sender.id)];
            let is_later = truth.first_is_later == (from == B);
            self.is_broken |= truth.later_has_counted && !is_later;
            truth.later_has_counted |= is_later;
        }
        if here.applied.is_none() && sender.applied >= Some(id) {
            (self.at(to, group).stored, self.at(to, group).applied) = (sender.applied, sender.applied);
            self.learn_membership(case, to, group, sender.applied);
        }
        if self.at(to, group).applied.is_some() && here.stored < sender.stored {
            // A change is proposed only once the one before it is committed, and the entry says so.
            self.apply(case, to, group, sender.stored.and_then(|last| last.checked_sub(1)));
            let here = self.at(to, group);
            here.stored = here.applied.and(sender.stored);
        }
        true
    }

    fn apply(&mut self, case: &Case, process: usize, group: usize, index: Option<u8>) {
        let replica = *self.at(process, group);
        if replica.applied >= index {
            return;
        }
        self.at(process, group).applied = index;
        self.learn_membership(case, process, group, index);
        if index.is_some_and(|index| case.has_removed(group, index, B, 0)) {
            self.at(process, group).starts[0] = None;
        }
        if group == SOURCE && index == Some(case.split_index()) && self.at(process, group).applied.is_some() {
            if self.replica(process, NEW).is_none() {
                let inherited =
                    case.members(SOURCE, case.split_index())[B].and_then(|id| replica.starts[slot(id)]);
                self.create_uninitialized(case, (process, NEW, 0), inherited.filter(|_| case.inherits()));
            }
            let new = self.at(process, NEW);
            if new.id == 0 && new.applied.is_none() && new.recovery != Recovery::Removed {
                (new.stored, new.applied, new.heard) = (Some(0), Some(0), new.heard.max(Some(0)));
            }
        }
    }

    fn commit(&mut self, case: &Case, leader: usize, follower: usize, newcomer: usize) -> Option<()> {
        let (change, group) = (*case.changes.get(usize::from(self.done))?, self.changing_group(case));
        let last = self.last(case, group)?;
        let mut members = vec![(follower, case.members(group, last)[node_of(follower)]?)];
        match change {
            Change::Split if newcomer == leader => {}
            Change::Move { to, .. } if to == node_of(newcomer) => {
                self.added_during[group][1][to] = self.processes[newcomer].incarnation;
                members.push((newcomer, last + 1));
            }
            _ => return None,
        }
        let own = self.replica(leader, group)?;
        if change == Change::Split {
            // The entry names the start of each member that the leader's table has.
            let of_b =
                case.members(group, last)[B].and_then(|id| own.starts[slot(id)]).filter(|_| !case.inherits());
            self.added_during[NEW][0] = [
                Some(own.knows_of_rollback.into()),
                of_b.map(|it| it.incarnation).filter(|&it| it > 0),
                Some(0),
                Some(0),
            ];
        }
        for &(member, id) in &members {
            (self.send(case, group, leader, (member, id))
                && self.send(case, group, member, (leader, own.id)))
            .then_some(())?;
        }
        self.done += 1;
        // The twin is one old disk already. An entry that only it and `A` had voted for would be lost with a second.
        self.may_roll_back &= [leader, follower].iter().any(|&it| it == C || it == D);
        for (member, id) in members.into_iter().chain([(leader, own.id)]) {
            let applied = Some(last.max(id));
            *self.at(member, group) =
                Replica { stored: Some(last + 1), applied, heard: applied, ..*self.at(member, group) };
        }
        self.apply(case, leader, group, Some(last + 1));
        Some(())
    }

    fn ask(&mut self, case: &Case, group: usize, from: usize, to: usize) -> Option<()> {
        let asker = self.replica(from, group)?.id;
        let id = self.address(case, group, from, to)?;
        let is_handled = self.deliver(case, group, from, (to, id));
        let answer = self.replica(to, group)?;
        if !is_handled {
            // A tombstone answers with the members that it knows of.
            if answer.recovery == Recovery::Removed || answer.id != id {
                self.learn_membership(case, from, group, answer.heard);
            }
            return Some(());
        }
        let before = self.replica(from, group)?.starts[slot(asker)];
        // The response is to an old round if it has just made the asker raise its generation.
        if self.deliver(case, group, to, (from, asker)) {
            self.learn_membership(case, from, group, answer.heard);
            let replica = self.at(from, group);
            let is_current_round = node_of(from) != B || replica.starts[slot(asker)] == before;
            if let (true, Recovery::Rejoining(answers)) = (is_current_round, &mut replica.recovery) {
                answers[node_of(to)] = Some((id, answer.stored.unwrap_or(0)));
                self.try_finish_recovery(case, from, group, false);
            }
        }
        Some(())
    }

    fn try_finish_recovery(
        &mut self,
        case: &Case,
        process: usize,
        group: usize,
        is_vouched: bool,
    ) -> Option<()> {
        let replica = self.replica(process, group)?;
        let Recovery::Rejoining(answers) = replica.recovery else { return None };
        let (heard, reported) = (replica.heard?, replica.reported()?);
        // A change that is stored and not known to be committed stands for the learner and the joint membership.
        let may_join = [heard, reported].into_iter().all(|index| {
            let has_answered = |&node: &usize| {
                let answered =
                    if node == node_of(process) { Some(replica.id) } else { answers[node].map(|it| it.0) };
                answered.is_some() && answered == case.members(group, index)[node]
            };
            let needed = match (is_vouched, case.rules) {
                (true, Rules::VouchAlone) => 0,
                (true, _) => 2,
                (false, _) => 3,
            };
            (0..4).filter(has_answered).count() >= needed
        });
        may_join.then_some(())?;
        self.at(process, group).recovery = Recovery::Joined;
        if node_of(process) == B {
            let truth = &mut self.truth[group][slot(replica.id)];
            let first_is_later = process == B && self.has_had_stand_in;
            *truth = Truth { first_is_later, later_has_counted: false };
            if case.inherits() {
                let rejoin_index = if is_vouched { replica.stored.max(Some(heard)) } else { Some(reported) };
                self.processes[process].inheritance.rejoin_index[group] = rejoin_index;
            }
        }
        Some(())
    }

    /// Of three voters, the process and one other are a majority. Both must have joined, know of the same membership, and
    /// hold no later change.
    fn is_wrongly_current(&self, case: &Case, group: usize, process: usize) -> Option<bool> {
        let own = self.replica(process, group).filter(|it| it.recovery == Recovery::Joined)?;
        let truth = self.truth[group][slot(own.id)];
        (truth.later_has_counted && truth.first_is_later != (process == B)).then_some(())?;
        let members = case.members(group, own.heard?);
        let is_settled =
            |it: Replica| it.recovery == Recovery::Joined && it.heard == own.heard && it.stored <= it.heard;
        let confirms = |voter: usize| {
            // Other steps can deliver the same envelopes, so a copy of the state takes them.
            let mut state = *self;
            members[voter].is_some_and(|id| state.deliver(case, group, process, (voter, id)))
                && state.replica(voter, group).is_some_and(is_settled)
                && state.deliver(case, group, voter, (process, own.id))
        };
        let is_confirmed = is_settled(own) && [A, C, D].into_iter().any(confirms);
        // The line means nothing once the replica has been removed, since no vouch can bring it back.
        let is_member = case.members(group, self.last(case, group)?)[B] == Some(own.id);
        is_member.then_some(is_confirmed || case.rules == Rules::CurrentUnconfirmed)
    }

    fn note_unsplit_range(&mut self, case: &Case, process: usize) -> Option<()> {
        let source = self.replica(process, SOURCE).filter(|it| it.recovery == Recovery::Joined)?;
        let inheritance = &mut self.processes[process].inheritance;
        (source.applied >= inheritance.rejoin_index[SOURCE] && source.applied? < case.split_index())
            .then_some(())?;
        inheritance.unsplit.get_or_insert((source.id, source.starts[slot(source.id)]?));
        self.skip_rejoin_if_new(case, process, NEW);
        Some(())
    }
}
