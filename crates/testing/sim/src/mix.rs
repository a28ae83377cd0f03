//! The parameters of a run, drawn from its seed: the cluster, its tuning, the network conditions and the faults.
//!
//! Sizes are tiny, so that a few hundred payments are enough to cause checkpoints, snapshots, splits and
//! full queues. Timeouts are those that ship, since the 10 s promise rests on them.

use std::time::Duration;

use tollgate_directory::Settings;
use tollgate_lane::{LaneTuning, LedgerTuning, ReplicaTuning};
use tollgate_ledger::{SealTuning, SpoolLimits, UploadTuning};
use tollgate_witness_rules::Roster;

use crate::witnesses::{WitnessChange, WitnessFault};
use crate::{
    faults::Fault, network::NetworkConditions, operator::OperatorAction, rng::SimRng, workload::MAX_LIFETIME,
};

/// Who may have old disks and twins, or go back with their memory.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Forgetful {
    /// A minority of each group's replicas at a time, and one witness, though not with its memory.
    #[default]
    Minority,
    /// The same, but any number of replicas. A group may then lose an entry, and must refuse to go on.
    AnyReplicas,
    /// No replica, but any number of witnesses.
    Witnesses,
}

#[derive(Debug)]
pub struct Mix {
    pub replication: u8,
    pub founders: usize,
    /// The operator adds no server and splits no shard beyond these.
    pub max_servers: usize,
    pub max_groups: usize,
    pub zones: usize,
    pub witnesses: usize,
    /// The longest that a witness takes to sync.
    pub witness_delay: Duration,
    /// Neither their syncs nor their messages take any time.
    pub are_marks_instant: bool,
    pub forgetful: Forgetful,
    /// How often a witness's copy in the archive is lost together with its disk.
    pub lost_marks_share: f64,
    /// Machines can go back with their memory. That makes a run slower.
    pub has_snapshots: bool,
    /// Each start of a node draws its number of lanes, up to this.
    pub max_lanes: usize,
    pub settings: Settings,
    pub tuning: LaneTuning,
    pub conditions: NetworkConditions,
    /// Events that arrive within this time of each other may share a poll.
    pub poll_lag: Duration,
    pub log_delay: Duration,
    pub bulk_delay: Duration,
    /// The longest that an upload takes to reach the archive, and its outcome to come back.
    pub archive_delay: Duration,
    /// How wrong a wall clock may be, either way.
    pub skew: Duration,
    /// How long the faults go on.
    pub storm: Duration,
    /// The longest waits between episodes of the workload, faults, and changes by the operator.
    pub episode_gap: Duration,
    pub fault_gap: Duration,
    pub change_gap: Duration,
    /// The longest that one fault lasts.
    pub outage: Duration,
    pub faults: Vec<Fault>,
    pub changes: Vec<OperatorAction>,
    /// The share of faults that wait for a step of the protocol, and then hit the server that takes it.
    pub targeted_share: f64,
    /// The directory has no majority from the end of the storm until every payment is decided.
    pub directory_down: bool,
    /// The share of clients that never ask again.
    pub no_retry_share: f64,
}

impl Mix {
    pub fn draw(rng: &mut SimRng) -> Self {
        let replication = rng.pick(&[3, 3, 3, 5]);
        Self {
            replication,
            founders: usize::from(replication) + rng.number(0..=3),
            max_servers: 9,
            max_groups: 10,
            zones: rng.pick(&[1, replication.into()]),
            witnesses: Roster::size_for(replication),
            witness_delay: Duration::ZERO,
            are_marks_instant: false,
            forgetful: Forgetful::Minority,
            lost_marks_share: 0.0,
            has_snapshots: false,
            max_lanes: rng.pick(&[1, 1, 2, 3]),
            settings: Settings {
                balancing: rng.chance(0.7),
                split_coins: rng.pick(&[150, 400, 100_000]),
                grace_s: rng.pick(&[2, 4, 8]),
                moves_per_node: rng.pick(&[1, 2]),
                replicas_per_node: Some(rng.pick(&[1, 2, 3])),
                // The longest grace period keeps the horizon from moving, which makes the run cheap.
                horizon_grace_s: rng.pick(&[0, 0, 2, u32::MAX]),
                max_lifetime_s: MAX_LIFETIME.as_secs() as u32,
                leader_zone: None,
            },
            tuning: draw_tuning(rng),
            conditions: NetworkConditions::draw(rng),
            poll_lag: rng.millis(0.02..=2.0),
            log_delay: rng.millis(0.1..=30.0),
            bulk_delay: rng.millis(0.1..=30.0),
            archive_delay: rng.millis(1.0..=3_000.0),
            skew: rng.pick(&[0, 1, 3600]) * Duration::from_secs(1),
            storm: rng.millis(8_000.0..=24_000.0),
            episode_gap: rng.millis(40.0..=200.0),
            fault_gap: rng.millis(400.0..=4_000.0),
            change_gap: rng.millis(500.0..=4_000.0),
            outage: rng.millis(500.0..=8_000.0),
            faults: rng.menu(Fault::ALL),
            changes: rng.menu(OperatorAction::ALL),
            targeted_share: rng.pick(&[0.1, 0.5, 0.9]),
            directory_down: rng.chance(0.25),
            no_retry_share: rng.pick(&[0.0, 0.1, 0.5]),
        }
    }

    /// One trio or two, and perhaps a spare, with faults and changes of their own.
    pub fn with_witnesses(mut self, rng: &mut SimRng) -> Self {
        self.witnesses = Roster::size_for(self.replication) * rng.number(1..=2) + rng.number(0..=1);
        (self.witness_delay, self.lost_marks_share) = (rng.millis(0.1..=30.0), 0.7);
        let kinds = if rng.chance(0.15) { WitnessFault::WITH_DEATH } else { WitnessFault::WITH_RESTARTS };
        self.faults.extend(rng.menu(kinds).repeat(rng.number(1..=2)).into_iter().map(Fault::Witness));
        self.changes.extend(rng.menu(WitnessChange::ALL).into_iter().map(OperatorAction::Witnesses));
        self
    }

    /// Adds reverts and clones, and may let more than a minority forget.
    pub fn with_more_forgetting(mut self, rng: &mut SimRng) -> Self {
        use {Fault::*, Forgetful::*};
        let has_deaths = self.faults.iter().any(|it| matches!(it, Witness(WitnessFault::Death)));
        self.forgetful =
            rng.pick(&[Minority, Minority, Minority, Minority, AnyReplicas, AnyReplicas, Witnesses]);
        if self.forgetful == Witnesses {
            // A revert may go back to before a start, and so be a restart too.
            self.faults.extend([Witness(WitnessFault::Revert); 8].into_iter().filter(|_| !has_deaths));
        } else if rng.chance(0.7) {
            self.has_snapshots = true;
            self.faults.extend(rng.menu(&[ShortRevert, ShortRollback, Revert, Clone]).repeat(2));
        }
        self
    }

    /// Three replicas, so that a twin and one peer are a majority, and few faults that would disturb a twin's steps.
    pub fn draw_twins(rng: &mut SimRng) -> Self {
        let mut faults = vec![Fault::WorstTwin; 6];
        faults.extend(rng.menu(&[Fault::Rollback, Fault::SilencedGroup, Fault::Pause]));
        let drawn = Self::draw(rng);
        Self {
            replication: 3,
            founders: rng.number(3..=5),
            zones: 1,
            conditions: NetworkConditions::fair(rng),
            fault_gap: rng.millis(2_000.0..=6_000.0),
            storm: Duration::from_secs(24),
            faults,
            ..drawn
        }
    }

    /// Enough small machines for each team to have one leader, and now and then a larger one among them.
    pub fn draw_teams(rng: &mut SimRng) -> Self {
        let mut mix = Self::draw(rng);
        (mix.replication, mix.founders, mix.zones) = (3, rng.number(9..=12), rng.pick(&[1, 3, 3]));
        (mix.max_lanes, mix.settings.replicas_per_node) =
            (rng.pick(&[1, 1, 2]), Some(rng.number(2..=4) as u32));
        Self { max_servers: 14, max_groups: 22, ..mix }
    }

    /// Only faults that lose no data, but many moves, splits, checkpoints and horizons, and little room for reads.
    pub fn draw_hostile(rng: &mut SimRng) -> Self {
        use {Fault::*, OperatorAction::*};
        let mut mix = Self::draw(rng);
        (mix.founders, mix.zones) = (usize::from(mix.replication) + rng.number(1..=2), 1);
        let cuts = [Isolation, Partition, BrokenLink, SilencedGroup];
        mix.faults = rng.menu(&[&[Crash, Crash, Blackout, Restart, Pause, StalledDisk], &cuts[..]].concat());
        (mix.changes, mix.change_gap) = (vec![Move, Move, Move, Split, Lead], rng.millis(100.0..=1_000.0));
        mix.settings.horizon_grace_s = 0;
        let LaneTuning { replica, ledger, .. } = &mut mix.tuning;
        replica.min_checkpoint_log_bytes = rng.pick(&[1_000, 4_000]);
        (replica.max_horizon_lag_s, replica.keep_log_for) = (3, Duration::from_secs(1));
        ledger.upload.interval = rng.millis(300.0..=600.0);
        ledger.max_waiting_reads = rng.pick(&[2, 8, ledger.max_waiting_reads]);
        (mix.archive_delay, mix.skew) = (rng.millis(1.0..=200.0), Duration::ZERO);
        Self { storm: rng.millis(15_000.0..=30_000.0), ..mix }
    }
}

fn draw_tuning(rng: &mut SimRng) -> LaneTuning {
    let replica = ReplicaTuning {
        proposal_gap: rng.millis(0.1..=10.0),
        max_uncommitted_entries: rng.pick(&[1, 4, 16]),
        log_cache_bytes: rng.pick(&[0, 2_000, 1 << 20]),
        min_checkpoint_log_bytes: rng.pick(&[1_000, 4_000, 16_000, 1 << 20]),
        max_horizon_lag_s: rng.pick(&[3, 10, u32::MAX]),
        log_to_state_ratio: rng.pick(&[0.0, 0.5]),
        keep_log_for: rng.pick(&[Duration::from_secs(1), ReplicaTuning::default().keep_log_for]),
        piece_bytes: rng.pick(&[500, 2_000, 1 << 20]),
        checkpoint_bytes_per_s: rng.pick(&[20_000, 1 << 20]),
        snapshot_bytes_per_s: rng.pick(&[50_000, 1 << 20]),
        ..ReplicaTuning::default()
    };
    let shipped = LedgerTuning::default();
    let ledger = LedgerTuning {
        // With a short timeout the resolver races live validators, which seldom happens with the default.
        resolve_after: rng.pick(&[shipped.resolve_after, shipped.resolve_after, Duration::from_millis(250)]),
        floor_interval: rng.millis(50.0..=10_000.0),
        idle_time_interval: rng.pick(&[shipped.idle_time_interval, Duration::from_secs(2)]),
        max_entry_bytes: rng.pick(&[300, 1 << 20, 1 << 20]),
        max_queued_bytes: rng.pick(&[2_000, 1 << 20, 1 << 20]),
        max_parked_bytes: rng.pick(&[4_000, 1 << 20, 1 << 20]),
        remembered_spenders: rng.pick(&[1, 64]),
        spool: SpoolLimits {
            page_bytes: rng.pick(&[1, 1_500, 6_000]),
            memory_bytes: rng.pick(&[0, 4_000, 1 << 20]),
        },
        upload: UploadTuning {
            interval: rng.millis(300.0..=5_000.0),
            due_at_bytes: rng.pick(&[2_000, 1 << 20]),
            max_bytes: rng.pick(&[1_000, 8_000, 1 << 20]),
            retry_after: rng.millis(100.0..=1_000.0),
            deputy_within: Duration::ZERO,
        },
        seal: SealTuning { max_ids: rng.pick(&[0, 3, 1000]), retry_after: rng.millis(200.0..=2_000.0) },
        ..shipped
    };
    LaneTuning { replica, ledger, ..LaneTuning::default() }
}
