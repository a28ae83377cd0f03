//! The course of a run: the storm of faults, and then the checks that the cluster recovers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_lane::{Phase, ReplicaStats, ShardAudit};
use tollgate_multiraft::ReplicaStatus;
use tollgate_payment::{Asset, Issued, PaymentId, PaymentKind, Supply};
use tollgate_topology::{GroupId, Membership, NodeId};

use crate::excuses::LOST_ENTRY;
use crate::world::World;

/// No promise sets these limits. They only distinguish a slow run from a stuck one.
const ANSWERS_COME_WITHIN: Duration = Duration::from_secs(30);
const REPAIRS_END_WITHIN: Duration = Duration::from_secs(120);
const RECENTLY: Duration = Duration::from_secs(5);
pub const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The result of checking a condition. The error describes what does not hold yet.
pub type Condition = Result<(), String>;

impl World {
    /// # Panics
    /// At the first violation.
    pub fn play(&mut self) {
        tracing::info!(mix = ?self.mix);
        self.start_founders();
        self.begin();
        self.run_until(self.mix.storm);
        self.finish();
    }

    /// Ends the storm, and checks that the cluster recovers fully.
    pub fn finish(&mut self) {
        self.end_storm();
        if self.missing_change().is_some() {
            self.note("script: the first split or move came after the storm");
        }
        self.cuts.extend(self.mix.directory_down.then_some(self.silence(GroupId::DIRECTORY)));
        self.clients.paused = true;
        self.was_excused = self.expect_progress().is_none();
        self.count_reached();
    }

    /// Returns `None` if a group has lost its majority for good, since no progress is promised then.
    fn expect_progress(&mut self) -> Option<()> {
        self.wait_for_claims_to_end()?;
        self.wait_for(REPAIRS_END_WITHIN, Self::everybody_thawed)?;
        self.wait_for(ANSWERS_COME_WITHIN, Self::every_client_answered)?;

        let plan = self.workload.spend_everything(&self.ledger_checker);
        self.schedule_requests(plan);
        self.wait_for(ANSWERS_COME_WITHIN, Self::every_client_answered)?;

        self.cuts.clear();
        self.wait_until_healthy(|_| Ok(()))?;
        self.contest_coins();
        self.wait_until_healthy(|_| Ok(()))?;
        self.wait_for(REPAIRS_END_WITHIN, Self::every_spool_drained)?;
        self.audit();
        self.audit_archive();

        // The wait for horizons comes last, so that it gives the checks above no more time. The cluster goes on changing during it,
        // and the audits need it at rest again.
        let target = self.reachable_horizon();
        self.wait_for(REPAIRS_END_WITHIN, |world| world.every_horizon_reached(target))?;
        self.wait_until_healthy(Self::every_spool_drained)?;
        self.audit();
        self.audit_archive();
        Some(())
    }

    pub fn note(&mut self, what: &'static str) {
        *self.steps_taken.entry(what).or_default() += 1;
    }

    /// Whether a group has lost its majority for good. No fault does that on purpose, but a new member counts only once
    /// some surviving replica knows of it. A sound voter that the planner has dropped is no excuse.
    pub fn has_lost_its_majority(&self, id: GroupId) -> bool {
        let exists = |node| self.server_of(node).is_some();
        let group = &self.raft_checker.groups[&id];
        let remembers = |node| exists(node) && group.stale.keys().all(|replica| replica.node != node);
        let is_lost = |members: &Membership| {
            !members.nodes().all(exists)
                && !members.has_quorum(remembers)
                && (self.raft_checker.has_overstepped(id) || !self.had_a_majority_of_true_disks(id, members))
        };
        self.memberships_in_force(id).any(is_lost)
    }

    /// The memberships of which a group needs a majority. A change takes effect only when a replica knows that it is
    /// committed, and a crash can take that knowledge from the only one that had it.
    pub fn memberships_in_force(&self, id: GroupId) -> impl Iterator<Item = &Membership> {
        let group = &self.raft_checker.groups[&id];
        let mut routes = self.replicas().filter_map(|(_, replica)| replica.status.route);
        let is_known = routes.any(|route| route.group == id && route.membership == group.membership);
        std::iter::once(&group.membership).chain((!is_known).then_some(&group.earlier_membership))
    }

    /// Idle shards still log their time, so among dozens there may be no instant at which no follower lags. When the
    /// time is up, it is therefore enough that each group was level at some recent instant of its own. Such a wait
    /// must not lend its time to later ones, so by then the spools must have drained and the horizons risen as well.
    fn wait_until_healthy(&mut self, also: impl Fn(&mut Self) -> Condition) -> Option<()> {
        let (deadline, mut were_level) = (self.event_queue.now() + REPAIRS_END_WITHIN, BTreeSet::new());
        let horizon = self.reachable_horizon();
        self.wait_for(REPAIRS_END_WITHIN, |world| {
            let now = world.event_queue.now();
            if now + RECENTLY >= deadline {
                were_level.extend(world.level_groups());
            }
            world.no_claims()?;
            if now >= deadline && world.every_group_repaired(|_| false).is_err() {
                world.every_spool_drained()?;
                world.every_horizon_reached(horizon)?;
            }
            world.every_group_repaired(|id| now >= deadline && were_level.contains(&id))?;
            also(world)
        })
    }

    /// The groups in which every member has applied every entry that any has.
    fn level_groups(&self) -> Vec<GroupId> {
        let applied: BTreeMap<_, _> =
            self.replicas().map(|(node, it)| ((it.status.group, node), it.status.applied)).collect();
        let groups = self.raft_checker.groups.iter();
        let level = groups.filter(|(id, it)| {
            it.membership.nodes().all(|node| applied.get(&(**id, node)) == Some(&it.applied))
        });
        level.map(|(&id, _)| id).collect()
    }

    fn wait_for(&mut self, limit: Duration, mut condition: impl FnMut(&mut Self) -> Condition) -> Option<()> {
        let deadline = self.event_queue.now() + limit;
        while let Err(unmet) = condition(self) {
            if self.event_queue.now() >= deadline {
                return self.give_up(&format!("after {limit:?} without faults, {unmet}"));
            }
            self.run_until(self.event_queue.now() + CHECK_INTERVAL);
        }
        Some(())
    }

    /// Returns `None` if some group has lost its majority for good, which excuses the lack of progress.
    ///
    /// # Panics
    /// With `violation` otherwise.
    pub fn give_up(&self, violation: &str) -> Option<()> {
        if let Some((group, excuse)) =
            self.raft_checker.groups.keys().find_map(|&it| Some((it, self.excuse_of(it)?)))
        {
            tracing::info!(%group, excuse);
            if excuse == LOST_ENTRY && !self.is_loss_reported(group) && !self.has_lost_its_majority(group) {
                self.fail(&format!("no replica reports that {group} has lost a marked entry"));
            }
            tollgate_probe::reached(excuse);
            self.trace_replicas();
            return None;
        }
        let mut groups = self.raft_checker.groups.iter();
        let Some((id, group)) = groups.find(|(id, _)| self.has_lost_its_majority(**id)) else {
            self.fail(violation);
        };
        tracing::info!(group = %id, now = ?group.membership, before = ?group.earlier_membership, "lost majority");
        self.trace_replicas();
        None
    }

    pub fn fail(&self, violation: &str) -> ! {
        self.trace_replicas();
        panic!("{violation}");
    }

    pub fn replicas(&self) -> impl Iterator<Item = (NodeId, ReplicaStats)> {
        self.servers.iter().flat_map(|server| {
            server.lanes().flat_map(|lane| lane.stats().replicas).filter_map(|it| Some((server.node?, it)))
        })
    }

    fn trace_replicas(&self) {
        for witness in self.witnesses.iter().filter_map(|it| it.running()) {
            tracing::info!(witness = ?witness.identity(), standing = ?witness.standing());
            for (group, mark) in witness.marks() {
                let (number, position, hash) = (mark.number(), mark.position, mark.hash);
                tracing::info!(%group, witness = %witness.identity().id, ?number, mark.rank, mark.leader.term, ?position, ?hash);
            }
        }
        for node in self.newest_view().iter().flat_map(|view| &view.nodes) {
            let exists = self.server_of(node.id).is_some();
            tracing::info!(node = %node.id, zone = node.profile.zone, lifecycle = ?node.lifecycle, exists);
        }
        for (id, group) in &self.raft_checker.groups {
            tracing::info!(group = %id, members = ?group.membership, stale = ?group.stale);
        }
        for (node, ReplicaStats { status, claims, .. }) in self.replicas() {
            let ReplicaStatus { group, route, phase, applied, witnessing, .. } = status;
            let route = route.map(|route| (route.range, route.membership, route.term, route.leader));
            tracing::info!(%group, %node, ?phase, applied, claims, ?route, ?witnessing);
        }
    }

    fn every_client_answered(&mut self) -> Condition {
        self.wake_clients();
        match self.clients.busy {
            0 => Ok(()),
            busy => Err(format!("{busy} clients wait, such as {:?}", self.clients.calls.values().next())),
        }
    }

    /// Checks that no move is under way, no member is dead or behind, and no removed replica is left.
    fn every_group_repaired(&mut self, may_lag: impl Fn(GroupId) -> bool) -> Condition {
        if let Some(change) = self.missing_change() {
            return Err(format!("there has been no {change:?}"));
        }
        let replicas: Vec<_> = self.replicas().collect();
        for (id, group) in &self.raft_checker.groups {
            let here = || replicas.iter().filter(|(_, it)| it.status.group == *id);
            let is_current = |node| {
                here().any(|(on, ReplicaStats { status, .. })| {
                    let takes_part = matches!(status.phase, Phase::Following | Phase::Leading);
                    *on == node && takes_part && (status.applied == group.applied || may_lag(*id))
                })
            };
            let members = &group.membership;
            if members.is_moving() || members.voters().count() != usize::from(self.mix.replication) {
                return Err(format!("{id} has {members:?}"));
            } else if let Some(node) = members.nodes().find(|&node| !is_current(node)) {
                return Err(format!("{node} has not caught up with {id}"));
            } else if let Some((node, _)) = here().find(|(node, _)| members.on(*node).is_none()) {
                return Err(format!("{node} keeps a replica of {id}"));
            }
        }
        self.no_stray_history()
    }

    /// Checks that no disk holds history of a shard that its node is not a member of.
    pub fn no_stray_history(&self) -> Condition {
        for server in &self.servers {
            let Some(node) = server.node else { continue };
            let is_held = |payment: &PaymentId| {
                self.shards().any(|(_, it)| it.range.contains(payment) && it.membership.on(node).is_some())
            };
            if let Some(payment) = server.drive.borrow().recorded().find(|payment| !is_held(payment)) {
                return Err(format!("{node} keeps the history of {payment}"));
            }
        }
        Ok(())
    }

    /// Checks that replicas agree, and that the shards together hold exactly what the reference ledger does.
    fn audit(&self) {
        let mut shards: Vec<ShardAudit> = Vec::new();
        for &id in self.raft_checker.groups.keys() {
            let lanes = self.servers.iter().flat_map(|server| server.lanes());
            let audits: Vec<ShardAudit> = lanes.filter_map(|lane| Some(lane.inspection(id)?.audit)).collect();
            assert!(audits.iter().all(|audit| *audit == audits[0]), "replicas of {id} disagree: {audits:?}");
            shards.extend(audits.into_iter().next());
        }
        let total = |figure: fn(&ShardAudit) -> u128| shards.iter().map(figure).sum::<u128>();
        assert_eq!(
            total(|it| u128::from(it.range.last - it.range.first) + 1),
            1 << 32,
            "the shards do not cover all IDs exactly"
        );

        // The reference keeps its own sums, and shares none of that code with the shards.
        let (mut expected, mut unspent) = (BTreeMap::<Asset, Issued>::new(), BTreeMap::<Asset, u128>::new());
        for payment in self
            .ledger_checker
            .accepted()
            .filter(|it| matches!(it.kind(), PaymentKind::Mint | PaymentKind::Redeem))
        {
            let taken = payment.inputs().map(|it| (it.asset, i128::from(it.amount.get())));
            let given = payment.outputs().map(|it| (it.asset, -i128::from(it.amount.get())));
            for (asset, amount) in taken.chain(given) {
                assert!(
                    self.registrar.has_begun(asset),
                    "{payment:?} is of {asset}, which is not registered"
                );
                let Issued { minted, redeemed } = expected.entry(asset).or_default();
                match payment.kind() {
                    PaymentKind::Mint => *minted += amount.unsigned_abs(),
                    _ => *redeemed = redeemed.strict_add_signed(amount),
                }
            }
        }
        for (coin, _) in self.ledger_checker.coins().filter(|(_, spent)| !spent) {
            *unspent.entry(coin.asset).or_default() += u128::from(coin.amount.get());
        }
        let supply = Supply::from_iter(shards.iter().flat_map(|it| it.supply.iter()));
        assert_eq!(BTreeMap::from_iter(supply.iter()), expected, "minted and redeemed");
        assert_eq!(
            total(|it| it.unspent),
            unspent.values().sum(),
            "unspent, by the shards and by the reference ledger"
        );
        assert_eq!(supply.outstanding(), Some(unspent.into_iter().collect()), "the sums");
    }
}
