//! The course of a run: a storm, and then what must come right once it is over.

use std::time::Duration;

use tollgate_lane::{Audit, Phase, ReplicaStats};
use tollgate_payment::Kind;
use tollgate_replica::Status;
use tollgate_topology::{GroupId, Membership, NodeId};

use crate::chronicle::is_majority;
use crate::server::Server;
use crate::world::World;

/// Promise 3.
const CLAIMS_END_WITHIN: Duration = Duration::from_secs(10);
/// No promise names a time for these. They only tell slow from stuck.
const MAJORITIES_RETURN_WITHIN: Duration = Duration::from_secs(30);
const ANSWERS_COME_WITHIN: Duration = Duration::from_secs(30);
const REPAIRS_END_WITHIN: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What has not come right yet.
type Unmet = Result<(), String>;

impl World {
    /// # Panics
    /// At the first violation.
    pub fn play(&mut self) {
        tracing::info!(mix = ?self.mix);
        self.begin();
        self.run_until(self.mix.storm);
        self.calm_down();
        if self.missing_change().is_some() {
            self.note("script: the first split or move came after the storm");
        }
        self.cuts.extend(self.mix.headless.then_some(self.silence(GroupId::DIRECTORY)));
        self.clients.hushed = true;
        if self.expect_progress().is_none() {
            self.note("script: a majority was lost for good");
        }
    }

    /// `None` if it cannot be expected.
    fn expect_progress(&mut self) -> Option<()> {
        self.wait_for_claims_to_end()?;
        self.wait_for(ANSWERS_COME_WITHIN, Self::every_client_answered)?;

        let plan = self.workload.spend_everything(&self.books);
        self.engage(plan);
        self.wait_for(ANSWERS_COME_WITHIN, Self::every_client_answered)?;

        self.cuts.clear();
        self.wait_for(REPAIRS_END_WITHIN, |world| {
            world.no_claims().and_then(|()| world.every_group_whole())
        })?;
        self.audit();
        Some(())
    }

    fn note(&mut self, what: &'static str) {
        *self.steps_taken.entry(what).or_default() += 1;
    }

    /// No fault chooses this. But a voter may be given up for dead just as another loses its disk, and then
    /// nothing promises progress. A new member helps only once some survivor knows of it.
    fn has_lost_a_majority(&self) -> bool {
        let exists = |node| self.server_of(node).is_some();
        let is_lost = |members: &Membership| {
            !members.nodes().all(exists)
                && !is_majority(members, |node| exists(node) && self.chronicle.is_current(node))
        };
        self.chronicle.groups.iter().any(|(id, group)| {
            let mut routes = self.replicas().filter_map(|(_, replica)| replica.status.route);
            let is_known = routes.any(|route| route.group == *id && route.membership == group.membership);
            is_lost(&group.membership) || (!is_known && is_lost(&group.earlier_membership))
        })
    }

    fn wait_for(&mut self, limit: Duration, condition: impl Fn(&mut Self) -> Unmet) -> Option<()> {
        let deadline = self.agenda.now() + limit;
        while let Err(unmet) = condition(self) {
            if self.agenda.now() >= deadline {
                return self.give_up(&format!("after {limit:?} without faults, {unmet}"));
            }
            self.run_until(self.agenda.now() + LOOK_EVERY);
        }
        Some(())
    }

    /// The time runs from the end of the storm, or from when a shard was last seen without a majority.
    fn wait_for_claims_to_end(&mut self) -> Option<()> {
        let calm = self.agenda.now();
        let mut since = calm;
        while let Err(unmet) = self.no_claims() {
            let now = self.agenda.now();
            if let Some(id) = self.shard_without_a_majority() {
                if since == calm && now > calm {
                    self.note("script: a shard had no majority after the storm");
                }
                since = now;
                if now >= calm + MAJORITIES_RETURN_WITHIN {
                    return self.give_up(&format!("{id} never got its majority back"));
                }
            } else if now >= since + CLAIMS_END_WITHIN {
                return self.give_up(&format!("after {CLAIMS_END_WITHIN:?} with every majority, {unmet}"));
            }
            self.run_until(now + LOOK_EVERY);
        }
        Some(())
    }

    /// A voter is away if it is gone, or waits for one that is and cannot be vouched for yet. Any other wait,
    /// for an election or for a vouch to take effect, is the system's own and comes out of its time.
    fn shard_without_a_majority(&self) -> Option<GroupId> {
        let is_gone = |node| self.server_of(node).is_none();
        let replicas: Vec<_> = self.replicas().collect();
        let mut shards = self.chronicle.groups.iter().filter(|(id, _)| **id != GroupId::DIRECTORY);
        let stalled = shards.find(|(id, group)| {
            let here = || replicas.iter().filter(|(_, it)| it.status.group == **id);
            let waits_for_the_dead = |node| {
                here().any(|(on, it)| {
                    matches!(&it.status.phase, Phase::Rejoining { waiting_for }
                        if *on == node && waiting_for.iter().copied().any(is_gone))
                })
            };
            let is_away =
                |node| is_gone(node) || (waits_for_the_dead(node) && !self.chronicle.is_current(node));
            here().all(|(_, it)| it.status.phase != Phase::Leading)
                && !is_majority(&group.membership, |node| !is_away(node))
        });
        stalled.map(|(id, _)| *id)
    }

    /// # Panics
    /// Unless no progress is promised.
    fn give_up(&self, violation: &str) -> Option<()> {
        if !self.has_lost_a_majority() {
            self.trace_replicas();
            panic!("{violation}");
        }
        None
    }

    fn replicas(&self) -> impl Iterator<Item = (NodeId, ReplicaStats)> {
        self.servers.iter().flat_map(|server| {
            server.lanes().flat_map(|lane| lane.stats().replicas).filter_map(|it| Some((server.node?, it)))
        })
    }

    fn trace_replicas(&self) {
        let view =
            self.servers.iter().flat_map(Server::lanes).map(|lane| lane.view()).max_by_key(|it| it.version);
        for node in view.iter().flat_map(|view| &view.nodes) {
            let exists = self.server_of(node.id).is_some();
            tracing::info!(node = %node.id, zone = node.profile.zone, standing = ?node.standing, exists);
        }
        for (node, ReplicaStats { status, claims, .. }) in self.replicas() {
            let Status { group, route, phase, applied, .. } = status;
            let route = route.map(|route| (route.range, route.membership, route.term, route.leader));
            tracing::info!(%group, %node, ?phase, applied, claims, ?route);
        }
    }

    fn no_claims(&mut self) -> Unmet {
        let leaders: Vec<_> = self.replicas().filter(|(_, it)| it.status.phase == Phase::Leading).collect();
        for (id, group) in self.chronicle.groups.iter().filter(|(id, _)| **id != GroupId::DIRECTORY) {
            let is_current =
                |it: &&ReplicaStats| it.status.group == *id && it.status.applied == group.applied;
            match leaders.iter().map(|(_, it)| it).find(is_current) {
                None => return Err(format!("{id} has no leader")),
                Some(leader) if leader.claims > 0 => {
                    return Err(format!("{id} has {} claims", leader.claims));
                }
                Some(_) => {}
            }
        }
        self.clients.calls.values().next().map_or(Ok(()), |call| Err(format!("{call:?} has no answer")))
    }

    fn every_client_answered(&mut self) -> Unmet {
        self.wake_clients();
        match self.clients.busy {
            0 => Ok(()),
            busy => Err(format!("{busy} clients wait, such as {:?}", self.clients.calls.values().next())),
        }
    }

    /// No move is under way, no member is dead or behind, and no removed replica is left.
    fn every_group_whole(&mut self) -> Unmet {
        if let Some(change) = self.missing_change() {
            return Err(format!("there has been no {change:?}"));
        }
        let replicas: Vec<_> = self.replicas().collect();
        for (id, group) in &self.chronicle.groups {
            let here = || replicas.iter().filter(|(_, it)| it.status.group == *id);
            let is_current = |node| {
                here().any(|(on, ReplicaStats { status, .. })| {
                    let takes_part = matches!(status.phase, Phase::Following | Phase::Leading);
                    *on == node && takes_part && status.applied == group.applied
                })
            };
            let members = &group.membership;
            if members.is_moving() || members.voters().count() != self.mix.replication.into() {
                return Err(format!("{id} has {members:?}"));
            } else if let Some(node) = members.nodes().find(|&node| !is_current(node)) {
                return Err(format!("{node} has not caught up with {id}"));
            } else if let Some((node, _)) = here().find(|(node, _)| members.on(*node).is_none()) {
                return Err(format!("{node} keeps a replica of {id}"));
            }
        }
        Ok(())
    }

    /// Replicas agree, and between them the shards hold just what the books say.
    fn audit(&self) {
        let mut shards: Vec<Audit> = Vec::new();
        for &id in self.chronicle.groups.keys() {
            let lanes = self.servers.iter().flat_map(|server| server.lanes());
            let audits: Vec<Audit> = lanes.filter_map(|lane| Some(lane.inspection(id)?.audit)).collect();
            assert!(audits.iter().all(|audit| *audit == audits[0]), "replicas of {id} disagree: {audits:?}");
            shards.extend(audits.first());
        }
        let total = |figure: fn(&Audit) -> u128| shards.iter().map(figure).sum::<u128>();
        assert_eq!(total(|it| u128::from(it.range.last - it.range.first) + 1), 1 << 32, "ranges do not meet");

        let unspent =
            self.books.coins().filter(|(_, spent)| !spent).map(|(coin, _)| u128::from(coin.amount.get()));
        let mints = self.books.accepted().filter(|payment| payment.kind() == Kind::Mint);
        assert_eq!(total(|it| it.minted), mints.map(|mint| u128::from(mint.output_sum())).sum(), "minted");
        assert_eq!(total(|it| it.unspent), unspent.sum(), "unspent, by the shards and by the books");
        assert_eq!(total(|it| it.unspent), total(|it| it.minted) - total(|it| it.redeemed), "the sums");
    }
}
