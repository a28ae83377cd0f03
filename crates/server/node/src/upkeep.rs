//! Background tasks: following the cluster's view, reloading certificates, and measuring memory and traffic.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tollgate_admission::{Admission, Meters};
use tollgate_directory::{DirectoryCommand, MemoryUsage, NodeLifecycle, NodeProfile, NodeRecord, View};
use tollgate_mesh::Mesh;
use tollgate_operator::AdminLanes;
use tollgate_pki::Identity;
use tollgate_process as process;
use tollgate_topology::{NodeId, Teams};
use tollgate_witness::{WitnessAddress, WitnessClient};

use crate::data_dir::{DataDir, die_of};
use crate::footprint::{Footprint, forgo_huge_pages, purge};
use crate::limits::{MemoryLimit, admission_room};
use crate::peer_views::{DirectorySearch, PeerViews};
use crate::{lanes::Lanes, superseded, tokens::Access};

pub const REMOVED: &str = "it has been removed from the cluster";
const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// A client overshoots its quota of coins by whatever it adds between two measurements.
const MEASURE_NEAR_LIMIT_EVERY: Duration = Duration::from_millis(25);
/// With less free memory than this, a node is near its limit.
const NEAR_LIMIT_BYTES: u64 = 256 << 20;
const COUNT_TRAFFIC_EVERY: Duration = Duration::from_secs(1);

/// The nodes that are dialled, and that make up the teams. A replaced node is among them for as long as it has replicas,
/// since its disk may come back. If its successor answers at that address instead, the handshake fails.
pub fn mesh_members(view: &View) -> impl Iterator<Item = &NodeRecord> {
    let holders = HashSet::<_>::from_iter(view.routes().flat_map(|route| route.membership.nodes()));
    view.nodes.iter().filter(move |it| {
        !it.lifecycle.is_retired() || (it.lifecycle == NodeLifecycle::Replaced && holders.contains(&it.id))
    })
}
const ANNOUNCE_EVERY: Duration = Duration::from_secs(3);
const SECOND_RAISE_EVERY: Duration = Duration::from_secs(1);
const SAVE_VIEW_EVERY: Duration = Duration::from_secs(1);

/// Compares the node's settings with the profile that it joined with. Of those, only its
/// [addresses](announce_addresses) can change.
pub fn check_profile(id: NodeId, ours: &NodeProfile, view: &View) -> Result<()> {
    let Some(known) = view.node(id) else { return Ok(()) };
    let known = &known.profile;
    if ours.name != known.name {
        bail!("the data directory is that of {}, but the certificate is that of {}", known.name, ours.name);
    }
    if (&ours.zone, ours.role) != (&known.zone, known.role) {
        tracing::warn!(?known, "a new zone or role takes effect only when a node joins empty");
    }
    Ok(())
}

/// Tells the directory the node's addresses, whenever its view has others.
///
/// Only replicas order a node's starts. So a node that has none takes the loss of its addresses to a live twin as proof that the twin
/// started later.
pub async fn announce_addresses(
    ours: NodeProfile,
    mut views: watch::Receiver<Arc<View>>,
    peers: Arc<PeerViews>,
    data_dir: PathBuf,
) {
    let (NodeProfile { peer_address, api_address, .. }, id, lanes) = (ours, peers.id, &peers.lanes);
    let differs = |view: &Arc<View>| {
        let known = view.node(id).map(|it| &it.profile);
        known.is_some_and(|it| it.peer_address != peer_address || it.api_address != api_address)
    };
    let command = DirectoryCommand::SetAddresses {
        node: id,
        peer_address: peer_address.clone(),
        api_address: api_address.clone(),
    };
    // The view from the disk does not show what the directory had when this process started.
    while lanes.stats().await.is_directory_silent && !differs(&views.borrow()) {
        sleep(MEASURE_EVERY).await;
    }
    let mut was_listed = !differs(&views.borrow());
    let has_replica = move |view: &Arc<View>| view.routes().any(|it| it.membership.on(id).is_some());
    let mut search_for_twin = JoinSet::new();
    while let Ok(view) = views.wait_for(differs).await.map(|it| it.clone()) {
        let listed = view.node(id).map(|it| &it.profile.peer_address).filter(|&it| *it != peer_address);
        if let Some(address) = listed.filter(|_| was_listed && !has_replica(&view)) {
            search_for_twin.shutdown().await;
            let asks = superseded::exit_if_displaced(peers.clone(), data_dir.clone(), address.clone()).await;
            let mut views = views.clone();
            search_for_twin.spawn(async move {
                tokio::select! {
                    () = asks => {}
                    _ = views.wait_for(has_replica) => {}
                }
            });
        }
        if let Err(error) = lanes.command(command.clone()).await {
            tracing::warn!(%error, "cannot tell the directory of this node's new addresses");
        }
        let sees_own = async {
            let seen = timeout(ANNOUNCE_EVERY, views.wait_for(|it| !differs(it))).await;
            let log = |_: &_| {
                tracing::info!(peer_address, api_address, "the directory has this node's new addresses")
            };
            seen.inspect(log).is_ok()
        };
        (was_listed, ()) = tokio::join!(sees_own, sleep(ANNOUNCE_EVERY));
    }
}

/// The parts that must agree with the node's view.
pub struct ViewFollower {
    pub id: NodeId,
    pub identity: Identity,
    pub mesh: Arc<Mesh>,
    pub witnesses: WitnessClient,
    pub access: Arc<Access>,
    pub search: Arc<DirectorySearch>,
}

impl ViewFollower {
    pub async fn follow(self, mut views: watch::Receiver<Arc<View>>) {
        views.mark_changed();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            self.adopt(&view);
            let mut watcher = views.clone();
            tokio::select! {
                _ = watcher.changed() => {}
                () = self.second_the_raise(&view) => {}
            }
        }
    }

    /// A witness that has read no store takes a raise of the format only from two nodes. So the directory's members repeat it.
    async fn second_the_raise(&self, view: &View) {
        while view.format.required > view.format.in_use && view.directory.membership.on(self.id).is_some() {
            let tell = |id| self.witnesses.require_format(id, view.format.required);
            join_all(view.witnesses.present().map(|it| tell(it.id))).await;
            sleep(SECOND_RAISE_EVERY).await;
        }
    }

    pub fn adopt(&self, view: &View) {
        if view.node(self.id).is_some_and(|it| it.lifecycle == NodeLifecycle::Removed) {
            process::die(REMOVED);
        }
        view.check_format(process::Build::of_process().formats).unwrap_or_else(|why| process::die(why));
        self.mesh.set_addresses(mesh_members(view).map(|it| (it.id, self.search.address_of(it))));
        self.mesh.set_teams(Teams::new(view.shards.routes(), mesh_members(view).map(|it| it.id)));
        let zone = view.node(self.id).map(|it| &it.profile.zone);
        self.mesh
            .set_other_zones(view.nodes.iter().filter(|it| Some(&it.profile.zone) != zone).map(|it| it.id));
        self.witnesses.set_addresses(witness_addresses(view));
        trust(&self.identity, view);
        self.witnesses.revoke(view.revoked_names().map(String::from).collect());
        self.witnesses.note_archived(view.archived());
        self.access.update_keyring(view);
    }
}

pub fn witness_addresses(view: &View) -> impl Iterator<Item = WitnessAddress> {
    view.witnesses.present().map(|it| WitnessAddress {
        id: it.id,
        name: it.profile.name.clone(),
        address: it.profile.peer_address.clone(),
    })
}

/// Tells the peer port which certificates are revoked, and which may speak for each node ID.
pub fn trust(identity: &Identity, view: &View) {
    identity.revoke(view.revoked_names().map(String::from));
    identity.set_names(view.nodes.iter().map(|it| (it.id, it.profile.name.clone())));
}

/// Saves the view to disk when it changes, except for changes of leader: a large cluster always has some, and
/// its view is large.
pub async fn save_view(
    data_dir: DataDir,
    access: Arc<Access>,
    lanes: Lanes,
    mut views: watch::Receiver<Arc<View>>,
    mut saved: Arc<View>,
) {
    let note_saved = |view: &View| {
        access.confirmation.note_saved(view.version);
        lanes.set_saved_view_version(view.version);
        process::note_required_format(view.format.required);
    };
    views.mark_changed();
    while views.changed().await.is_ok() {
        let (view, data_dir) = (views.borrow_and_update().clone(), data_dir.clone());
        if view.is_like(&saved) {
            note_saved(&view);
            continue;
        }
        saved = view.clone();
        let _ = spawn_blocking(move || data_dir.save_view(&view).unwrap_or_else(|it| die_of(it))).await;
        note_saved(&saved);
        sleep(SAVE_VIEW_EVERY).await;
    }
}

pub async fn measure(lanes: Lanes, memory: MemoryLimit) {
    let mut footprint = Footprint::default();
    loop {
        let coins = lanes.stats().await.replicas.iter().map(|replica| replica.coins).sum();
        if footprint.take_purge(coins) {
            spawn_blocking(purge);
        }
        let used_bytes = footprint.used_bytes(process::resident_bytes(), coins);
        let usage = MemoryUsage { used_bytes, limit_bytes: memory.bytes() };
        lanes.set_memory(usage);
        let is_near_limit = usage.free_bytes() < NEAR_LIMIT_BYTES;
        forgo_huge_pages(is_near_limit);
        sleep(if is_near_limit { MEASURE_NEAR_LIMIT_EVERY } else { MEASURE_EVERY }).await;
    }
}

pub async fn sweep(admission: Arc<Admission>, cores: usize, memory: MemoryLimit) {
    loop {
        admission.set_room(admission_room(cores, memory));
        admission.sweep(Instant::now());
        sleep(MEASURE_EVERY).await;
    }
}

pub async fn count_traffic(meters: Arc<Meters>, lanes: Lanes) {
    let mut before = meters.traffic();
    loop {
        let began = Instant::now();
        sleep(COUNT_TRAFFIC_EVERY).await;
        let (after, seconds) = (meters.traffic(), began.elapsed().as_secs_f64());
        let per_second = |after, before| ((after - before) as f64 / seconds).round() as u64;
        lanes.set_traffic(after.combine(before, per_second));
        before = after;
    }
}
