//! What a lane says about itself: to the directory, and to its operator.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_directory::{ReplicaReport, ReplicaState, RosterReport};
use tollgate_flow::Refusals;
use tollgate_ledger::OldClaim;
use tollgate_multiraft::disk::{Disk, History};
use tollgate_multiraft::{Phase, ReplicaStatus, WitnessContact};
use tollgate_payment::Expiry;
use tollgate_topology::{GroupId, IdRange, Membership, NodeId, Now, Route, Timestamp};

use crate::group::{GroupMachine, Host};

/// An estimate that covers a coin's cell in the table, and its share of the empty ones.
const MEMORY_BYTES_PER_COIN: u64 = 32;
/// Load is measured over no less than this, however often a report is due.
const LOAD_WINDOW: Duration = Duration::from_millis(900);

#[derive(Debug, Clone, Default)]
pub struct LaneStats {
    /// The number of client requests that the validator is working on.
    pub tasks: usize,
    /// Why the validator has told requests `overloaded`, since the lane started.
    pub refusals: Refusals,
    /// The handovers that leaders have begun because this node was slow, since the lane started.
    pub slow_handovers: u64,
    /// Whether the lane has had no update from the directory yet, or none for a while.
    pub is_directory_silent: bool,
    /// Whether the node's memory or disk makes its shards refuse payments.
    pub is_full: bool,
    /// The witnesses that this lane has lately asked.
    pub witnesses: Vec<WitnessContact>,
    pub replicas: Vec<ReplicaStats>,
}

#[derive(Debug, Clone)]
pub struct ReplicaStats {
    pub status: ReplicaStatus,
    pub coins: u64,
    pub claims: u64,
    pub old_claims: Vec<OldClaim>,
    /// How long a coin has been unavailable. A follower leaves that to its leader. A replica that follows nobody goes by its own
    /// state, though that is out of date if it has merely been cut off.
    pub oldest_claim: Duration,
    pub ledger_time: Timestamp,
    pub watermark: Timestamp,
    pub horizon: Expiry,
    /// The voters that a leader finds too slow to lead.
    pub slow_voters: Vec<NodeId>,
    /// All zero for the directory, and for an uninitialized replica.
    pub shard: tollgate_ledger::ShardStats,
}

pub(crate) fn replica_stats<D: Disk + History>(me: NodeId, host: &Host<D>) -> Vec<ReplicaStats> {
    let stats = |status: ReplicaStatus| match host.machine(status.group) {
        Some(GroupMachine::Shard(shard)) => {
            let (coins, claims) = (shard.state().coin_count(), shard.state().claim_count());
            let (ledger_time, watermark) = (shard.state().ledger_time(), shard.state().watermark());
            let leader = status.route.as_ref().and_then(|route| route.leader);
            let oldest_claim = match leader.is_some_and(|leader| leader != me) {
                true => Duration::ZERO,
                false => shard.stats().oldest_claim.max(shard.stats().oldest_applied_claim),
            };
            ReplicaStats {
                slow_voters: host.slow_voters(status.group),
                status,
                coins,
                claims,
                ledger_time,
                watermark,
                horizon: shard.state().horizon(),
                old_claims: shard.old_claims(),
                oldest_claim,
                shard: shard.stats(),
            }
        }
        _ => ReplicaStats {
            slow_voters: host.slow_voters(status.group),
            status,
            coins: 0,
            claims: 0,
            ledger_time: Timestamp::ZERO,
            watermark: Timestamp::ZERO,
            horizon: Expiry::ZERO,
            old_claims: Vec::new(),
            oldest_claim: Duration::ZERO,
            shard: Default::default(),
        },
    };
    host.statuses().map(stats).collect()
}

/// Turns each leader's count of requests into a rate.
#[derive(Default)]
pub(crate) struct Reporter(BTreeMap<GroupId, RateMeter>);

#[derive(Clone, Copy)]
struct RateMeter {
    since: Now,
    requests: u64,
    per_s: u32,
}

impl Reporter {
    pub fn reports<D: Disk + History>(&mut self, now: Now, host: &Host<D>) -> Vec<ReplicaReport> {
        self.0.retain(|&group, _| host.leads(group));
        let report = |status: ReplicaStatus| ReplicaReport {
            slow_voters: host.slow_voters(status.group),
            ..self.report(now, host.machine(status.group), status)
        };
        host.statuses().chain(host.removed_statuses()).map(report).collect()
    }

    fn report<H: History>(
        &mut self,
        now: Now,
        machine: Option<&GroupMachine<H>>,
        status: ReplicaStatus,
    ) -> ReplicaReport {
        let is_dependable = status.is_dependable();
        let ReplicaStatus { group, route, phase, lag, witnessing, .. } = status;
        let state = match phase {
            Phase::Starting => ReplicaState::Starting,
            Phase::Receiving { bytes } => ReplicaState::Receiving { bytes },
            Phase::Following => ReplicaState::Following { lag },
            Phase::Leading => ReplicaState::Leading,
        };
        let range = IdRange { first: group.first(), last: u32::MAX };
        let route =
            route.unwrap_or(Route { group, range, membership: Membership::default(), term: 0, leader: None });
        let mut report = ReplicaReport {
            route,
            state,
            is_dependable,
            coins: 0,
            bytes: 0,
            load: 0,
            ledger_time: Timestamp::ZERO,
            finished_below: Expiry::ZERO,
            horizon: Expiry::ZERO,
            split_by_coins: None,
            split_by_load: None,
            slow_voters: Vec::new(),
            roster: witnessing.map(|it| RosterReport {
                number: it.roster.number,
                witnesses: it.roster.ids().collect(),
                is_marked: it.is_roster_marked && it.wait.is_none(),
            }),
        };
        let Some(GroupMachine::Shard(shard)) = machine else { return report };
        // Such a shard keeps its leader but refuses everything, and a disk that is away may hold what it has forgotten.
        report.is_dependable &= !shard.has_diverged();
        report.roster.iter_mut().for_each(|it| it.is_marked &= !shard.is_in_doubt());
        report.coins = shard.state().coin_count();
        report.ledger_time = shard.state().ledger_time();
        report.bytes = report.coins * MEMORY_BYTES_PER_COIN;
        if report.state == ReplicaState::Leading {
            (report.finished_below, report.horizon) =
                (shard.state().finished_below(), shard.state().horizon());
            report.load = self.load(now, group, shard.stats().requests);
            (report.split_by_coins, report.split_by_load) =
                (shard.state().median_prefix(), shard.median_of_load());
        }
        report
    }

    fn load(&mut self, now: Now, group: GroupId, requests: u64) -> u32 {
        let meter = self.0.entry(group).or_insert(RateMeter { since: now, requests, per_s: 0 });
        let (elapsed, counted) = (now - meter.since, requests.saturating_sub(meter.requests));
        if elapsed >= LOAD_WINDOW {
            *meter =
                RateMeter { since: now, requests, per_s: (counted as f64 / elapsed.as_secs_f64()) as u32 };
        }
        meter.per_s
    }
}
