//! A lane's part in replaying the archive into a shard that it leads: it hands out the reads, sends the fences, and orders the splits.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_directory::Agent;
use tollgate_ledger::{ReplayRead, ReplayTask};
use tollgate_multiraft::MultiRaft;
use tollgate_multiraft::disk::{Disk, History};
use tollgate_topology::{ChangeKind, GroupChange, GroupId, Now, Route, era};
use tollgate_validator::{FenceOutcome, Validator};

use crate::group::GroupMachine;

type Host<D> = MultiRaft<GroupMachine<D>, D>;

/// A directory that has gone back in time may never record a route, since it does not know every member.
const RECORD_ERA_WITHIN: Duration = Duration::from_secs(10);

/// For each shard whose replay has waited here for the directory to record an era: the last such era, and when the wait began.
///
/// A replay frees the coins of the payments that it gives up. If a disk that has one of them is put back later, and the marks are
/// lost, only the shard's route shows that this era has come between.
#[derive(Default)]
pub(crate) struct UnrecordedEras(BTreeMap<GroupId, (u64, Now)>);

impl UnrecordedEras {
    /// A silent directory is not waited for, so that an operator can bring a shard back without it.
    pub fn must_wait(&mut self, now: Now, agent: &mut Agent, own: &Route) -> bool {
        let era_of = |route: &Route| era(route.membership.made_by.term);
        let (era, recorded) = (era_of(own), agent.view().route(own.group).map_or(0, era_of));
        if recorded >= era || agent.is_directory_silent() {
            return false;
        }
        let wait = self.0.entry(own.group).or_insert((era, now));
        if wait.0 != era {
            *wait = (era, now);
        }
        let must_wait = now < wait.1 + RECORD_ERA_WITHIN;
        // A few unanswered reports make the directory count as silent, so hurrying them would end the wait at its first delay.
        if must_wait && !agent.is_report_unanswered() {
            agent.hurry();
        }
        must_wait
    }
}

pub(crate) fn poll<D: Disk + History>(
    now: Now,
    host: &mut Host<D>,
    validator: &mut Validator,
    mut must_wait: impl FnMut(&Route) -> bool,
    reads: &mut Vec<(GroupId, Now, ReplayRead)>,
) {
    for FenceOutcome { asker, asked, home, end } in validator.output.fences.drain(..) {
        if let Some(GroupMachine::Shard(shard)) = host.machine_mut(asker) {
            shard.finish_fence(now, asked, home, end);
        }
    }
    let mut splits = Vec::new();
    let is_replaying =
        |it: &GroupMachine<D>| matches!(it, GroupMachine::Shard(it) if it.state().is_replaying());
    for group in Vec::from_iter(host.machines_mut().filter(|it| is_replaying(it.1)).map(|it| it.0)) {
        if !host.leads(group) || host.route(group).is_some_and(|route| must_wait(&route)) {
            continue;
        }
        let Some(GroupMachine::Shard(shard)) = host.machine_mut(group) else { continue };
        match shard.poll_replay(now) {
            Some(ReplayTask::Read(asked, read)) => reads.push((group, asked, read)),
            Some(ReplayTask::Split(at)) => splits.push((group, shard.state().range(), ChangeKind::Split(at))),
            Some(ReplayTask::Fence(asked, homes)) => {
                homes.into_iter().for_each(|home| validator.fence(asked, group, home))
            }
            None => {}
        }
    }
    for (group, range, step) in splits {
        host.order(now, GroupChange { group, range, version: host.membership(group).version, step });
    }
}

/// Whether the order is a split of a shard that replays. Its stream may hold only the splits that the archive has.
pub(crate) fn forbids<D: Disk + History>(host: &Host<D>, order: &GroupChange) -> bool {
    matches!(order.step, ChangeKind::Split(_))
        && matches!(host.machine(order.group), Some(GroupMachine::Shard(it)) if it.state().is_replaying())
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tollgate_directory::*;
    use tollgate_multiraft::StateMachine;
    use tollgate_payment::{Ledger, LedgerId, PublicKey};
    use tollgate_topology::{Incarnation, Position, Scope, last_term_of_era};

    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// How long a replay waits beside a directory that records nothing, and meanwhile answers after this `delay`, or never.
    fn wait(begins_era: bool, delay: Option<Duration>) -> Duration {
        let profile = NodeProfile {
            name: "node".into(),
            zone: "zone".into(),
            peer_address: "node:7000".into(),
            api_address: "node:8000".into(),
            role: NodeRole::Both,
        };
        let ledger = Ledger { id: LedgerId([1; 16]), issuer: PublicKey([2; 32]) };
        let admin = Credential::new("admin", [Scope::Admin], "secret");
        let genesis =
            Genesis::lay_out(ledger, TagKey([7; 16]), vec![profile], 1, vec![admin], Settings::default())
                .unwrap();
        let view = genesis.view();
        let (node, mut own) = (view.nodes[0].id, view.shards.routes()[0].clone());
        if begins_era {
            own.membership.follow_era(0, Position { term: last_term_of_era(0) + 1, index: 1 });
        }
        let mut directory = Directory::new(&genesis, Incarnation(1));
        directory.lead(Now::ZERO, true);
        let mut agent =
            Agent::new(Origin { node, incarnation: Incarnation(1), lane: 0, lanes: 1 }, view, Now::ZERO);

        let (began, mut eras, mut updates) =
            (Duration::from_secs(2), UnrecordedEras::default(), VecDeque::new());
        let mut now = Now::ZERO;
        while now < began || eras.must_wait(now, &mut agent, &own) {
            agent.tick(now, LaneReport::default);
            for event in agent.take_events() {
                if let AgentEvent::Send((_, _, report)) = event {
                    directory.receive(now, node, report);
                }
            }
            if let Some(delay) = if now < began { Some(Duration::ZERO) } else { delay } {
                updates.extend(directory.take_messages().into_iter().map(|(_, _, it)| (now + delay, it)));
            }
            while updates.front().is_some_and(|(at, _)| *at <= now) {
                agent.receive(now, node, updates.pop_front().unwrap().1);
            }
            now += STEP;
            assert!(now < Duration::from_secs(60), "the replay waits for good");
        }
        now - began
    }

    #[test]
    fn a_replay_waits_for_its_era_to_be_recorded_while_the_directory_answers_however_slowly() {
        for delay in [0, 300, 1_000].map(Duration::from_millis) {
            assert_eq!(wait(true, Some(delay)), RECORD_ERA_WITHIN, "with answers after {delay:?}");
        }
    }

    #[test]
    fn a_replay_waits_neither_for_an_era_that_is_recorded_nor_for_a_silent_directory() {
        assert_eq!(wait(false, Some(Duration::ZERO)), Duration::ZERO);
        assert!(wait(true, None) < Duration::from_secs(3));
    }
}
