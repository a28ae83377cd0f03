//! The leader's decisions about nodes, witnesses and credentials. Each is taken with every earlier one applied.

use std::cell::LazyCell;

use tollgate_payment::PublicKey;
use tollgate_probe::reached;
use tollgate_topology::{NodeId, Now, Scope};

use crate::{
    CommandError, DirectoryCommand, NodeLifecycle, NodeProfile, NodeRecord, View, client_of,
    cluster::{ClusterModel, ShardHost},
    giving_up::groups_at_stake,
    monitor::ClusterMonitor,
    room::{Fill, Resource, Rooms, Shortfall},
    state::{DirectoryEntry, DirectoryState},
    view::Fact,
};

/// For all credentials and revoked hashes together. Every lane of every node keeps a copy, and a node may fetch them all in one call.
const MAX_CREDENTIAL_BYTES: usize = 32 << 20;

/// The entry that carries out `command`, which arrived at `asked_at`, or the reason not to.
pub(crate) fn command(
    command: &DirectoryCommand,
    asked_at: Now,
    state: &DirectoryState,
    cluster: &ClusterModel,
) -> Result<DirectoryEntry, CommandError> {
    let view = &state.view;
    let present =
        |id| view.node(id).filter(|node| !node.lifecycle.is_retired()).ok_or(CommandError::UnknownNode(id));
    let facts = match command {
        DirectoryCommand::Join { profile, token, discards } => {
            let entry = match state.joined.contains_key(token) {
                true => DirectoryEntry::default(),
                false => join(profile, *token, view, cluster)?,
            };
            // A disk that has only moved looks like a copy, and so do all disks whose machines' IDs have changed.
            check_spare(discards.as_slice(), asked_at, cluster)?;
            return Ok(entry);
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
        DirectoryCommand::SetAddresses { node, peer_address, api_address } => {
            // Nodes may swap addresses, so one that another node had is not refused, and nor is a node that was
            // taken for replaced because of that.
            let known = view.node(*node).filter(|it| it.lifecycle != NodeLifecycle::Removed);
            let mut record = known.ok_or(CommandError::UnknownNode(*node))?.clone();
            (record.profile.peer_address, record.profile.api_address) =
                (peer_address.clone(), api_address.clone());
            vec![Fact::Node(record)]
        }
        DirectoryCommand::Remove(nodes) => {
            let records = nodes.iter().map(|&id| view.node(id).ok_or(CommandError::UnknownNode(id)));
            let mut records = records.collect::<Result<Vec<_>, _>>()?;
            records.retain(|node| node.lifecycle != NodeLifecycle::Removed);
            let nodes = Vec::from_iter(records.iter().map(|node| node.id));
            nodes.iter().try_for_each(|&node| check_drained_or_down(node, cluster))?;
            check_spare(&nodes, asked_at, cluster)?;
            records.into_iter().map(|node| with_lifecycle(node, NodeLifecycle::Removed)).collect()
        }
        DirectoryCommand::Status => Vec::new(),
        DirectoryCommand::Rotate(step) => vec![Fact::Rotations(view.rotations.clone().after(step)?)],
        DirectoryCommand::Freeze(step) => {
            Vec::from_iter(view.freezes.after(step, &view.rotations)?.map(Fact::Freezes))
        }
        DirectoryCommand::Confirm(asset) => {
            let mut doubts = view.doubts.clone();
            doubts.confirm(*asset);
            Vec::from_iter((doubts != view.doubts).then_some(Fact::Doubts(doubts)))
        }
        // The sender may not have heard of the hold. It learns from its view that nothing was raised.
        DirectoryCommand::RaiseFormat(step)
            if view.holds_format() && step.required > view.format.as_opened().required =>
        {
            Vec::new()
        }
        DirectoryCommand::RaiseFormat(step) => vec![Fact::Format(view.format.merge(*step))],
        DirectoryCommand::ByAdmin { .. } => {
            return self::command(command.authorize(view)?, asked_at, state, cluster);
        }
        DirectoryCommand::Issue(credential) => {
            if view.credential(&credential.name).is_some() {
                return Err(CommandError::NameTaken(credential.name.clone()));
            }
            // Its giver chooses a signer's key, which is its second name, and the node that asks may be out of date.
            if credential.scopes.contains(&Scope::Sign)
                && view.is_client_taken(client_of(&credential.token_sha256))
            {
                return Err(CommandError::NameTaken(PublicKey(credential.token_sha256).to_string()));
            }
            // An admin's credential is small, and it must always be possible to replace one that has leaked.
            let bytes = borsh::object_length(&(&view.credentials, &view.revoked, credential))
                .expect("counting cannot fail");
            if bytes > MAX_CREDENTIAL_BYTES && !credential.scopes.contains(&Scope::Admin) {
                return Err(CommandError::TooManyCredentials);
            }
            vec![Fact::Credential(credential.name.clone(), Some(credential.clone()))]
        }
        DirectoryCommand::Revoke(name) | DirectoryCommand::BeginRevoke(name) => {
            let hash =
                state.token_to_revoke(name).ok_or_else(|| CommandError::UnknownCredential(name.clone()))?;
            let Some(credential) = view.credential(name) else { return Ok(DirectoryEntry::default()) };
            // With only admins that expire, the cluster would have none, now or later, and nobody could issue one.
            let admins = view.valid_credentials().filter(|other| other.scopes.contains(&Scope::Admin));
            if admins.filter(|admin| admin.expires_unix_s.is_none()).eq([credential]) {
                return Err(CommandError::LastAdmin);
            }
            // An update may end between the two, and no view should lack the credential without having its hash.
            let freed =
                matches!(command, DirectoryCommand::Revoke(_)).then(|| Fact::Credential(name.clone(), None));
            [Fact::Revoked(hash)].into_iter().chain(freed).collect()
        }
        DirectoryCommand::EndRevoke(hash) => {
            let revoked =
                view.credentials.iter().filter(|it| it.token_sha256 == *hash && view.revoked.contains(hash));
            revoked.map(|it| Fact::Credential(it.name.clone(), None)).collect()
        }
        DirectoryCommand::Configure(settings) => match settings.zero() {
            Some(name) => return Err(CommandError::Zero(name.into())),
            None => vec![Fact::Settings(settings.clone())],
        },
        DirectoryCommand::AddWitness { profile, replaces } => {
            check_zone(&profile.zone, view)?;
            let mut witnesses = view.witnesses.clone();
            witnesses.add(profile, replaces.as_deref(), &view.nodes)?;
            vec![Fact::Witnesses(witnesses)]
        }
        DirectoryCommand::RemoveWitness(name) => {
            let mut witnesses = view.witnesses.clone();
            witnesses.remove(name, &view.nodes)?;
            vec![Fact::Witnesses(witnesses)]
        }
    };
    Ok(DirectoryEntry { facts, ..DirectoryEntry::default() })
}

/// Marks nodes as replaced once another runs in their place, as given up once their grace period has run out, and as
/// active again if they have returned.
pub(crate) fn lifecycles(now: Now, view: &View, replication: u8, monitor: &ClusterMonitor) -> Vec<Fact> {
    let cluster = LazyCell::new(|| ClusterModel::new(now, view, replication, monitor));
    let is_up = |node: &NodeRecord| monitor.heard(now, node.id).is_some();
    // True if somebody has put a replaced node's old disk back, and the node that replaced it is gone.
    let is_restored = |node: &NodeRecord| rivals(view, node).all(|rival| monitor.is_down(now, rival.id));
    // The successor may be the older of the two, if its disk has been put back.
    let is_replaceable = |node: &NodeRecord| {
        let successors = rivals(view, node).filter(|rival| !rival.lifecycle.is_retired());
        let since = successors.filter_map(|rival| monitor.heard(now, rival.id)).map(|it| it.up_since).max();
        since.is_some_and(|since| groups_at_stake(&cluster, &[node.id], since).is_empty())
    };
    let change = |node: &NodeRecord| match node.lifecycle {
        NodeLifecycle::Active | NodeLifecycle::Draining | NodeLifecycle::GivenUp
            if monitor.is_down(now, node.id) && is_replaceable(node) =>
        {
            reached("directory: node replaced by a join");
            tracing::info!(node = %node.id, name = node.profile.name, "another node has replaced this one");
            Some(with_lifecycle(node, NodeLifecycle::Replaced))
        }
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
    check_zone(&profile.zone, view)?;
    view.witnesses.admit_node(profile, &view.nodes)?;
    for old in view.nodes.iter().filter(|old| !old.lifecycle.is_retired() && collide(&old.profile, profile)) {
        let host = &cluster.hosts[old.id];
        // Two nodes can be given one certificate by mistake.
        if old.profile.peer_address != profile.peer_address && host.is_up() {
            return Err(CommandError::NameTaken(profile.name.clone()));
        }
        // The address is only what the newcomer states. If the old process is gone, it is down in a few seconds.
        if !host.is_down {
            return Err(CommandError::StillUp(old.id));
        }
    }
    let id = NodeId(view.nodes.len() as u32 + 1);
    let node = NodeRecord { id, profile: profile.clone(), lifecycle: NodeLifecycle::Active };
    Ok(DirectoryEntry { facts: vec![Fact::Node(node)], joined: Some((token, id)), receipt: None })
}

fn check_zone(zone: &str, view: &View) -> Result<(), CommandError> {
    let nodes = view.nodes.iter().filter(|node| node.lifecycle != NodeLifecycle::Removed);
    let alike = nodes.map(|node| &node.profile.zone).filter(|it| it.to_lowercase() == zone.to_lowercase());
    match alike.max_by_key(|it| *it == zone) {
        Some(known) if known != zone => Err(CommandError::ZoneSpelling(known.clone())),
        _ => Ok(()),
    }
}

/// Applies [the rule for giving up a disk](crate::giving_up).
fn check_spare(nodes: &[NodeId], asked_at: Now, cluster: &ClusterModel) -> Result<(), CommandError> {
    let at_stake = groups_at_stake(cluster, nodes, asked_at);
    match at_stake.is_empty() {
        true => Ok(()),
        false => Err(CommandError::DataNeeded(at_stake)),
    }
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

    match Rooms::foreseen(cluster).0.evacuate(leaver.id, cluster.groups_on(leaver.id), Fill::Roomy) {
        None => Ok(()),
        Some(Shortfall { resource: Resource::Memory, bytes, .. }) => {
            Err(CommandError::TooLittleMemory { missing_bytes: bytes })
        }
        Some(Shortfall { bytes, .. }) => Err(CommandError::TooLittleDisk { missing_bytes: bytes }),
    }
}

fn check_drained_or_down(node: NodeId, cluster: &ClusterModel) -> Result<(), CommandError> {
    match cluster.groups_on(node).count() as u32 + cluster.hosts[node].leftovers {
        replicas @ 1.. if cluster.hosts[node].is_up() => Err(CommandError::NotDrained(replicas)),
        _ => Ok(()),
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

/// The other nodes with this node's name or address, of which only one can run at a time.
fn rivals<'a>(view: &'a View, node: &'a NodeRecord) -> impl Iterator<Item = &'a NodeRecord> {
    let others = view.nodes.iter().filter(|it| it.id != node.id && it.lifecycle != NodeLifecycle::Removed);
    others.filter(|other| collide(&other.profile, &node.profile))
}

fn collide(one: &NodeProfile, other: &NodeProfile) -> bool {
    one.name == other.name || one.peer_address == other.peer_address
}

fn with_lifecycle(node: &NodeRecord, lifecycle: NodeLifecycle) -> Fact {
    Fact::Node(NodeRecord { lifecycle, ..node.clone() })
}
