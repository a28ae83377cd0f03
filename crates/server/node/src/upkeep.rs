//! Background tasks: following the cluster's view, reloading certificates, and measuring memory and traffic.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tollgate_directory::{MemoryUsage, NodeLifecycle, View};
use tollgate_pki::{Credentials, Identity};

use crate::{DataDir, archive, confirmation, footprint::Footprint, node::Node, peer_views, process};

const MEASURE_EVERY: Duration = Duration::from_millis(250);
const COUNT_TRAFFIC_EVERY: Duration = Duration::from_secs(1);
const SAVE_VIEW_EVERY: Duration = Duration::from_secs(1);

pub fn start(node: &Arc<Node>, credentials: Credentials) -> Result<()> {
    let view = node.view.borrow().clone();
    check_profile(node, &view)?;
    adopt(node, &view);
    tokio::spawn(follow_view(node.clone()));
    tokio::spawn(peer_views::search_for_directory(node.clone()));
    if node.config.secure {
        tokio::spawn(confirmation::follow_voters(node.clone()));
        tokio::spawn(confirmation::check_new_starts(node.clone()));
        tokio::spawn(archive::record_revocations_of_views(node.clone()));
    }
    tokio::spawn(save_view(node.clone(), view));
    tokio::spawn(node.identity.clone().follow(node.config.certificates.clone(), credentials));
    tokio::spawn(measure(node.clone()));
    tokio::spawn(sweep(node.clone()));
    tokio::spawn(count_traffic(node.clone()));
    Ok(())
}

/// Compares the node's settings with the profile that it joined with. The directory keeps using that profile,
/// and would not notice a change.
fn check_profile(node: &Node, view: &View) -> Result<()> {
    let (ours, Some(known)) = (node.config.profile(&node.identity.certificate().name), view.node(node.id))
    else {
        return Ok(());
    };
    let known = &known.profile;
    if ours.name != known.name {
        bail!("the data directory is that of {}, but the certificate is that of {}", known.name, ours.name);
    }
    if (&ours.zone, &ours.peer_address, ours.role) != (&known.zone, &known.peer_address, known.role) {
        tracing::warn!(?known, "a new zone, role or peer address takes effect only when a node joins empty");
    }
    Ok(())
}

async fn follow_view(node: Arc<Node>) {
    let mut views = node.view.subscribe();
    views.mark_changed();
    while views.changed().await.is_ok() {
        let view = views.borrow_and_update().clone();
        adopt(&node, &view);
    }
}

fn adopt(node: &Node, view: &View) {
    if view.node(node.id).is_some_and(|it| it.lifecycle == NodeLifecycle::Removed) {
        process::die("it has been removed from the cluster");
    }
    // A replaced node is dialled for as long as it has replicas, since its disk may come back. If its successor
    // answers at that address instead, the handshake fails.
    let holders = HashSet::<_>::from_iter(view.routes().flat_map(|route| route.membership.nodes()));
    let members = view.nodes.iter().filter(|it| {
        !it.lifecycle.is_retired() || (it.lifecycle == NodeLifecycle::Replaced && holders.contains(&it.id))
    });
    let hints = node.hinted_addresses.read().clone().into_iter().filter(|&(id, _)| view.node(id).is_none());
    node.mesh.set_addresses(members.map(|it| (it.id, it.profile.peer_address.clone())).chain(hints));
    trust(&node.identity, view);
    node.update_keyring(view);
}

/// Tells the peer port which certificates are revoked, and which may speak for each node ID.
pub fn trust(identity: &Identity, view: &View) {
    identity.set_revoked(view.revoked_names().map(String::from));
    identity.set_names(view.nodes.iter().map(|it| (it.id, it.profile.name.clone())));
}

/// Saves the view to disk when it changes, except for changes of leader: a large cluster always has some, and
/// its view is large.
async fn save_view(node: Arc<Node>, mut saved: Arc<View>) {
    let mut views = node.view.subscribe();
    views.mark_changed();
    while views.changed().await.is_ok() {
        let (view, data_dir) = (views.borrow_and_update().clone(), DataDir(node.config.data_dir.clone()));
        if view.is_like(&saved) {
            node.confirmation.note_saved(view.version);
            continue;
        }
        saved = view.clone();
        let _ =
            spawn_blocking(move || data_dir.save_view(&view).unwrap_or_else(|it| process::die_of(it))).await;
        node.confirmation.note_saved(saved.version);
        sleep(SAVE_VIEW_EVERY).await;
    }
}

async fn measure(node: Arc<Node>) {
    let mut footprint = Footprint::default();
    loop {
        let coins = node.lanes.stats().await.replicas.iter().map(|replica| replica.coins).sum();
        if footprint.take_purge(coins) {
            tokio::task::spawn_blocking(crate::footprint::purge);
        }
        let used_bytes = footprint.used_bytes(process::resident_bytes(), coins);
        node.lanes.set_memory(MemoryUsage { used_bytes, limit_bytes: node.memory_limit_bytes });
        sleep(MEASURE_EVERY).await;
    }
}

async fn sweep(node: Arc<Node>) {
    loop {
        node.admission.sweep(Instant::now());
        sleep(MEASURE_EVERY).await;
    }
}

async fn count_traffic(node: Arc<Node>) {
    let mut before = node.meters.traffic();
    loop {
        let began = Instant::now();
        sleep(COUNT_TRAFFIC_EVERY).await;
        let (after, seconds) = (node.meters.traffic(), began.elapsed().as_secs_f64());
        let per_second = |after, before| ((after - before) as f64 / seconds).round() as u64;
        node.lanes.set_traffic(after.combine(before, per_second));
        before = after;
    }
}
