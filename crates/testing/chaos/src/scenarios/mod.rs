//! What can be done to a cluster. To add a scenario, write a file like these and list it in [`ALL`].
//!
//! When a scenario begins, the load is already running. When it returns, the harness ends any remaining fault, waits
//! for the cluster to recover, runs the closing checks and audits. So a scenario only has to inject its faults, and
//! to record when they took a majority away, since that restarts the 10 s that a claim is allowed.

mod archive_outage;
mod assets;
mod bad_days;
mod clock_jump;
mod corrupt_disk;
mod feed;
mod freeze;
mod full_disk;
mod heal;
mod hot;
mod http;
mod index;
mod issuer_rotation;
mod kill_all;
mod last_second;
mod leader_kill;
mod lost_disk;
mod lost_majority;
mod mixed;
mod needed_laggard;
mod no_majority;
mod old_ledger;
mod outage_and_restarts;
mod partition;
mod pause;
mod regions;
mod relays;
mod reshard_faults;
mod restore;
mod rolling_restart;
mod rolling_upgrade;
mod scale_in;
mod scale_out;
mod team_leaders;
mod thousand;
mod transfers;
mod upgrade;
mod validator_crash;
mod witnesses;
mod zone_at_peak;
mod zone_loss;

use anyhow::Result;
use futures::future::LocalBoxFuture;
use tollgate_local::Spec;

pub use self::hot::HotArgs;
pub use self::thousand::measure_rest;
use crate::harness::Harness;

pub const USUAL_SECONDS: u64 = 20;

pub const ALL: &[Scenario] = &[
    validator_crash::SCENARIO,
    leader_kill::SCENARIO,
    pause::SCENARIO,
    partition::SCENARIO,
    no_majority::SCENARIO,
    needed_laggard::SCENARIO,
    lost_majority::SCENARIO,
    zone_loss::SCENARIO,
    regions::SCENARIO,
    bad_days::ZONE_AND_STORE,
    bad_days::LOSS_AND_RESTART,
    kill_all::SCENARIO,
    restore::ARCHIVE,
    restore::FOLLOWER,
    restore::DISKS,
    lost_disk::OLD,
    lost_disk::EMPTY,
    last_second::SCENARIO,
    witnesses::FAULTS,
    witnesses::LOSS,
    witnesses::OLD_DISK,
    corrupt_disk::SCENARIO,
    full_disk::SCENARIO,
    hot::slow_disk::SCENARIO,
    archive_outage::SCENARIO,
    archive_outage::STORE_AND_NODE,
    outage_and_restarts::SCENARIO,
    clock_jump::SCENARIO,
    old_ledger::SCENARIO,
    mixed::SCENARIO,
    rolling_restart::SCENARIO,
    rolling_upgrade::SCENARIO,
    upgrade::SCENARIO,
    issuer_rotation::SCENARIO,
    assets::SCENARIO,
    freeze::SCENARIO,
    relays::SCENARIO,
    team_leaders::SCENARIO,
    zone_at_peak::SCENARIO,
    http::SCENARIO,
    scale_out::SCENARIO,
    scale_in::SCENARIO,
    heal::SCENARIO,
    reshard_faults::SCENARIO,
    feed::SCENARIO,
    index::SCENARIO,
    transfers::SCENARIO,
    thousand::SCENARIO,
    hot::storm::SCENARIO,
    hot::sweeps::RIVALS,
    hot::chain::SCENARIO,
    hot::sweeps::FAN_IN,
    hot::sweeps::SIBLINGS,
    hot::early_children::SCENARIO,
    hot::rings::SCENARIO,
    hot::starvation::SCENARIO,
    hot::overload::SCENARIO,
    hot::retry_storm::SCENARIO,
    hot::nuisances::POLLS,
    hot::nuisances::FORGER,
    hot::slow_survivor::SCENARIO,
    hot::hostile::SCENARIO,
];

/// These have TLS and tokens, and so the lease on tokens, as a real cluster does. So do those that set `secure` because they need it.
/// Add any that keeps passing with `--tokens true` (journal/decisions/checks-that-can-fail.md).
const WITH_TOKENS: &[&str] = &["leader-kill", "rolling-restart", "restore"];

type Play = fn(&mut Harness) -> LocalBoxFuture<'_, Result<()>>;

pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    pub play: Play,
    /// How many nodes form the cluster at the start.
    pub nodes: usize,
    /// Further nodes, which the scenario may start. Clients know their addresses from the first.
    pub spare_nodes: usize,
    pub witnesses: usize,
    pub adjust: fn(&mut Spec),
    pub seconds: u64,
    /// The default of `--expire-after`.
    pub expire_after: Option<u64>,
    /// It sets a majority of clocks ahead, so a payment may rightly expire early.
    pub advances_clocks: bool,
    /// The scenario measures speed. So the nodes run as in production, with no proxies between them, and the load is at
    /// half of their capacity.
    pub is_timed: bool,
    /// The scenario has as many nodes as `--nodes` says, which is too many for proxies. They are first measured while
    /// idle.
    pub is_large: bool,
    /// The cluster begins on the build that `--release` names.
    pub needs_release: bool,
    /// It changes nodes, witnesses or stores, and so ends with the [drill](crate::drill). One that makes a new cluster runs that itself.
    pub changes_the_cluster: bool,
}

impl Scenario {
    pub fn has_tokens(&self) -> bool {
        WITH_TOKENS.contains(&self.name)
    }

    /// On six nodes and three witnesses in three zones.
    const fn new(name: &'static str, about: &'static str, play: Play) -> Self {
        Self {
            name,
            about,
            play,
            nodes: 6,
            spare_nodes: 0,
            witnesses: 3,
            adjust: |_| {},
            seconds: USUAL_SECONDS,
            expire_after: None,
            advances_clocks: false,
            is_timed: false,
            is_large: false,
            needs_release: false,
            changes_the_cluster: false,
        }
    }
}
