//! The leader's decisions about nodes and credentials. Each is taken with every earlier one applied.

use tollgate_probe::reached;
use tollgate_topology::{NodeId, Now, Scope};

use crate::{
    CommandError, DirectoryCommand, NodeLifecycle, NodeProfile, NodeRecord, View,
    cluster::{ClusterModel, GroupInfo, ShardHost},
    monitor::ClusterMonitor,
    planner::TAKE_UP_TO_PERCENT,
    state::{DirectoryEntry, DirectoryState},
    view::Fact,
};

/// For all credentials together. Every lane of every node keeps a copy, and a node may fetch them all in one call.
const MAX_CREDENTIAL_BYTES: usize = 32 << 20;

/// The entry that carries out `command`, or the reason not to.
pub(crate) fn command(
    command: &DirectoryCommand,
    state: &DirectoryState,
    cluster: &ClusterModel,
) -> Result<DirectoryEntry, CommandError> {
    let view = &state.view;
    let present =
        |id| view.node(id).filter(|node| !node.lifecycle.is_retired()).ok_or(CommandError::UnknownNode(id));
    let facts = match command {
        DirectoryCommand::Join { token, .. } if state.joined.contains_key(token) => Vec::new(),
        DirectoryCommand::Join { profile, token, discards } => {
            discards.map_or(Ok(()), |old| check_discard(old, cluster))?;
            return join(profile, *token, view, cluster);
        }
        &DirectoryCommand::Drain(id) => {
            let node = present(id)?;
            if node.lifecycle != NodeLifecycle::Draining && node.profile.role.hosts_shards() {
                check_drain(&cluster.hosts[id], cluster)?;
            }
            vec![with_lifecycle(node, NodeLifecycle::Draining)]
        }
        &DirectoryCommand::Undrain(id) => match present(id)? {
            node if node.lifecycle == NodeLifecycle::Draining => {
                vec![with_lifecycle(node, NodeLifecycle::Active)]
            }
            _ => Vec::new(),
        },
        &DirectoryCommand::Remove(id) => {
            let node = view.node(id).ok_or(CommandError::UnknownNode(id))?;
            check_removal(id, cluster)?;
            vec![with_lifecycle(node, NodeLifecycle::Removed)]
        }
        DirectoryCommand::Vouch { .. } | DirectoryCommand::Status => Vec::new(),
        DirectoryCommand::ByAdmin { .. } => return self::command(command.authorize(view)?, state, cluster),
        DirectoryCommand::Issue(credential) => {
            if view.credential(&credential.name).is_some() {
                return Err(CommandError::NameTaken(credential.name.clone()));
            }
            // An admin's credential is small, and it must always be possible to replace one that has leaked.
            let bytes = borsh::object_length(&(&view.credentials, credential)).expect("counting cannot fail");
            if bytes > MAX_CREDENTIAL_BYTES && !credential.scopes.contains(&Scope::Admin) {
                return Err(CommandError::TooManyCredentials);
            }
            vec![Fact::Credential(credential.name.clone(), Some(credential.clone()))]
        }
        DirectoryCommand::Revoke(name) => {
            let credential =
                view.credential(name).ok_or_else(|| CommandError::UnknownCredential(name.clone()))?;
            // With only admins that expire, the cluster would have none, now or later, and nobody could issue one.
            let admins = view.credentials.iter().filter(|other| other.scopes.contains(&Scope::Admin));
            if admins.filter(|admin| admin.expires_unix_s.is_none()).eq([credential]) {
                return Err(CommandError::LastAdmin);
            }
            vec![Fact::Credential(name.clone(), None)]
        }
        DirectoryCommand::Configure(settings) => match settings.zero() {
            Some(name) => return Err(CommandError::Zero(name.into())),
            None => vec![Fact::Settings(*settings)],
        },
    };
    Ok(DirectoryEntry { facts, ..DirectoryEntry::default() })
}

/// Marks nodes as given up once their grace period has run out, and as active again if they have returned.
pub(crate) fn lifecycles(now: Now, view: &View, monitor: &ClusterMonitor) -> Vec<Fact> {
    let is_up = |node: &NodeRecord| monitor.heard(now, node.id).is_some();
    // True if somebody has put a replaced node's old disk back, and the node that replaced it is gone.
    let is_restored = |node: &NodeRecord| {
        let mut rivals =
            view.nodes.iter().filter(|other| other.id != node.id && collide(&other.profile, &node.profile));
        rivals.all(|rival| rival.lifecycle != NodeLifecycle::Removed && monitor.is_down(now, rival.id))
    };
    let change = |node: &NodeRecord| match node.lifecycle {
        NodeLifecycle::Active if monitor.is_overdue(now, node.id, view) => {
            reached("directory: node given up");
            tracing::warn!(node = %node.id, name = node.profile.name, "giving up a silent node");
            Some(with_lifecycle(node, NodeLifecycle::GivenUp))
        }
        NodeLifecycle::GivenUp | NodeLifecycle::Replaced
            if is_up(node) && (node.lifecycle == NodeLifecycle::GivenUp || is_restored(node)) =>
        {
            reached("directory: node back after being given up");
            tracing::info!(node = %node.id, name = node.profile.name, "a node that was given up is back");
            Some(with_lifecycle(node, NodeLifecycle::Active))
        }
        _ => None,
    };
    view.nodes.iter().filter_map(change).collect()
}

fn join(
    profile: &NodeProfile,
    token: u64,
    view: &View,
    cluster: &ClusterModel,
) -> Result<DirectoryEntry, CommandError> {
    if view.revoked_names().any(|name| name == profile.name) {
        return Err(CommandError::NameRevoked(profile.name.clone()));
    }
    let mut facts = Vec::new();
    for old in view.nodes.iter().filter(|old| !old.lifecycle.is_retired() && collide(&old.profile, profile)) {
        // Two nodes cannot listen on one address, but two can be given one certificate by mistake.
        if old.profile.peer_address != profile.peer_address && cluster.hosts[old.id].is_up() {
            return Err(CommandError::NameTaken(profile.name.clone()));
        }
        reached("directory: node replaced by a join");
        facts.push(with_lifecycle(old, NodeLifecycle::Replaced));
    }
    let id = NodeId(view.nodes.len() as u32 + 1);
    facts.push(Fact::Node(NodeRecord { id, profile: profile.clone(), lifecycle: NodeLifecycle::Active }));
    Ok(DirectoryEntry { facts, joined: Some((token, id)), receipt: None })
}

/// A disk that has only moved looks like a copy, and so do all disks whose machines' IDs have changed. Its data may be
/// given up only if every group can be repaired without it.
fn check_discard(old: NodeId, cluster: &ClusterModel) -> Result<(), CommandError> {
    let remains = |node| node != old && cluster.hosts[node].is_present();
    let needy = cluster.groups_on(old).find(|group| !group.route.membership.has_quorum(remains));
    needy.map_or(Ok(()), |group| Err(CommandError::DataNeeded(group.route.group)))
}

fn check_drain(leaver: &ShardHost, cluster: &ClusterModel) -> Result<(), CommandError> {
    let hosts = &cluster.hosts;
    let stays = |host: &ShardHost| host.wanted && host.id != leaver.id;
    if hosts.iter().filter(|host| stays(host)).count() < hosts.replication {
        return Err(CommandError::TooFewNodes(hosts.replication as u8));
    }
    if hosts.seats(stays) < hosts.replication {
        return Err(CommandError::TooFewZones(leaver.node.profile.zone.clone()));
    }
    check_partners(leaver.id, cluster)?;

    // Unless there is a spare zone, the node's replicas must move within its own zone.
    let spare_zone = hosts.seats(stays) > hosts.replication;
    let pool: Vec<&ShardHost> = hosts.iter().filter(|host| spare_zone || host.zone == leaver.zone).collect();
    let limits = pool.iter().filter(|host| stays(host)).map(|host| host.memory().limit_bytes);
    let room = limits.map(|limit| if limit == 0 { u64::MAX } else { limit / 100 * TAKE_UP_TO_PERCENT });
    let mut held = hosts.each(0);
    for group in &cluster.groups {
        group.members().for_each(|node| held[node] += group.bytes());
    }
    let needed: u64 = pool.iter().map(|host| held[host.id]).sum();
    match needed.saturating_sub(room.fold(0, u64::saturating_add)) {
        0 => Ok(()),
        missing_bytes => Err(CommandError::TooLittleMemory { missing_bytes }),
    }
}

fn check_removal(node: NodeId, cluster: &ClusterModel) -> Result<(), CommandError> {
    let has_majority_up =
        |group: &GroupInfo| group.route.membership.has_quorum(|it| cluster.hosts[it].is_up());
    match cluster.groups_on(node).count() {
        replicas @ 1.. if cluster.hosts[node].is_up() => Err(CommandError::NotDrained(replicas as u32)),
        // Two dead partners must not keep each other from being removed.
        _ if cluster.groups_on(node).all(has_majority_up) => Ok(()),
        _ => check_partners(node, cluster),
    }
}

/// Refuses while another voter of one of the node's groups is down, since the group could be left with one copy.
fn check_partners(node: NodeId, cluster: &ClusterModel) -> Result<(), CommandError> {
    for group in cluster.groups_on(node) {
        if let Some(partner) = group.voters().find(|&other| other != node && !cluster.hosts[other].is_up()) {
            return Err(CommandError::PartnerDown { group: group.route.group, node: partner });
        }
    }
    Ok(())
}

fn collide(one: &NodeProfile, other: &NodeProfile) -> bool {
    one.name == other.name || one.peer_address == other.peer_address
}

fn with_lifecycle(node: &NodeRecord, lifecycle: NodeLifecycle) -> Fact {
    Fact::Node(NodeRecord { lifecycle, ..node.clone() })
}
