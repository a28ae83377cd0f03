//! The leader's decisions about nodes and credentials. Each is taken with every earlier one applied.

use tollgate_probe::reached;
use tollgate_topology::{NodeId, Now, Scope};

use crate::{
    Command, Node, Profile, Refusal, Standing, View,
    cluster::{Cluster, Group, Host},
    planner::TAKE_UP_TO_PERCENT,
    state::{Entry, State},
    view::Fact,
    watch::Watch,
};

/// The entry that carries out `command`, or the reason not to.
pub(crate) fn command(command: &Command, state: &State, cluster: &Cluster) -> Result<Entry, Refusal> {
    let view = &state.view;
    let present =
        |id| view.node(id).filter(|node| !node.standing.is_retired()).ok_or(Refusal::UnknownNode(id));
    let facts = match command {
        Command::Join { token, .. } if state.joined.contains_key(token) => Vec::new(),
        Command::Join { profile, token } => return join(profile, *token, view, cluster),
        &Command::Drain(id) => {
            let node = present(id)?;
            if node.standing != Standing::Draining && node.profile.role.hosts_shards() {
                check_drain(&cluster.hosts[id], cluster)?;
            }
            vec![with_standing(node, Standing::Draining)]
        }
        &Command::Undrain(id) => match present(id)? {
            node if node.standing == Standing::Draining => vec![with_standing(node, Standing::Active)],
            _ => Vec::new(),
        },
        &Command::Remove(id) => {
            let node = view.node(id).ok_or(Refusal::UnknownNode(id))?;
            check_removal(id, cluster)?;
            vec![with_standing(node, Standing::Removed)]
        }
        Command::Vouch { .. } | Command::Status => Vec::new(),
        Command::Issue(credential) => {
            if view.credential(&credential.name).is_some() {
                return Err(Refusal::NameTaken(credential.name.clone()));
            }
            vec![Fact::Credential(credential.name.clone(), Some(credential.clone()))]
        }
        Command::Revoke(name) => {
            let credential = view.credential(name).ok_or_else(|| Refusal::UnknownCredential(name.clone()))?;
            let admins = view.credentials.iter().filter(|other| other.scopes.contains(&Scope::Admin));
            if admins.eq([credential]) {
                return Err(Refusal::LastAdmin);
            }
            vec![Fact::Credential(name.clone(), None)]
        }
        Command::Configure(settings) => match settings.zero() {
            Some(name) => return Err(Refusal::Zero(name.into())),
            None => vec![Fact::Settings(*settings)],
        },
    };
    Ok(Entry { facts, ..Entry::default() })
}

/// Gives up the nodes whose grace period has run out, and takes back those that have returned.
pub(crate) fn standings(now: Now, view: &View, watch: &Watch) -> Vec<Fact> {
    let is_up = |node: &Node| watch.heard(now, node.id).is_some();
    // Somebody has put the old disk back, and the node that replaced it is gone.
    let is_restored = |node: &Node| {
        let mut rivals =
            view.nodes.iter().filter(|other| other.id != node.id && collide(&other.profile, &node.profile));
        rivals.all(|rival| rival.standing != Standing::Removed && watch.is_down(now, rival.id))
    };
    let change = |node: &Node| match node.standing {
        Standing::Active if watch.is_overdue(now, node.id, view) => {
            reached("directory: node given up");
            tracing::warn!(node = %node.id, name = node.profile.name, "giving up a silent node");
            Some(with_standing(node, Standing::GivenUp))
        }
        Standing::GivenUp | Standing::Replaced
            if is_up(node) && (node.standing == Standing::GivenUp || is_restored(node)) =>
        {
            reached("directory: node back after being given up");
            tracing::info!(node = %node.id, name = node.profile.name, "a node that was given up is back");
            Some(with_standing(node, Standing::Active))
        }
        _ => None,
    };
    view.nodes.iter().filter_map(change).collect()
}

fn join(profile: &Profile, token: u64, view: &View, cluster: &Cluster) -> Result<Entry, Refusal> {
    if view.revoked_names().any(|name| name == profile.name) {
        return Err(Refusal::NameRevoked(profile.name.clone()));
    }
    let mut facts = Vec::new();
    for old in view.nodes.iter().filter(|old| !old.standing.is_retired() && collide(&old.profile, profile)) {
        // Two nodes cannot listen on one address, but two can be given one certificate by mistake.
        if old.profile.peer_address != profile.peer_address && cluster.hosts[old.id].is_up() {
            return Err(Refusal::NameTaken(profile.name.clone()));
        }
        reached("directory: node replaced by a join");
        facts.push(with_standing(old, Standing::Replaced));
    }
    let id = NodeId(view.nodes.len() as u32 + 1);
    facts.push(Fact::Node(Node { id, profile: profile.clone(), standing: Standing::Active }));
    Ok(Entry { facts, joined: Some((token, id)), receipt: None })
}

fn check_drain(leaver: &Host, cluster: &Cluster) -> Result<(), Refusal> {
    let hosts = &cluster.hosts;
    let stays = |host: &Host| host.wanted && host.id != leaver.id;
    if hosts.iter().filter(|host| stays(host)).count() < hosts.replication {
        return Err(Refusal::TooFewNodes(hosts.replication as u8));
    }
    if hosts.seats(stays) < hosts.replication {
        return Err(Refusal::TooFewZones(leaver.node.profile.zone.clone()));
    }
    check_partners(leaver.id, cluster)?;

    // Without a zone to spare, its replicas have to stay in theirs.
    let spare_zone = hosts.seats(stays) > hosts.replication;
    let pool: Vec<&Host> = hosts.iter().filter(|host| spare_zone || host.zone == leaver.zone).collect();
    let limits = pool.iter().filter(|host| stays(host)).map(|host| host.memory().limit_bytes);
    let room = limits.map(|limit| if limit == 0 { u64::MAX } else { limit / 100 * TAKE_UP_TO_PERCENT });
    let mut held = hosts.each(0);
    for group in &cluster.groups {
        group.members().for_each(|node| held[node] += group.bytes());
    }
    let needed: u64 = pool.iter().map(|host| held[host.id]).sum();
    match needed.saturating_sub(room.fold(0, u64::saturating_add)) {
        0 => Ok(()),
        missing_bytes => Err(Refusal::TooLittleMemory { missing_bytes }),
    }
}

fn check_removal(node: NodeId, cluster: &Cluster) -> Result<(), Refusal> {
    let has_majority_up = |group: &Group| group.route.membership.has_quorum(|it| cluster.hosts[it].is_up());
    match cluster.groups_on(node).count() {
        replicas @ 1.. if cluster.hosts[node].is_up() => Err(Refusal::NotDrained(replicas as u32)),
        // Two dead partners must not keep each other from being removed.
        _ if cluster.groups_on(node).all(has_majority_up) => Ok(()),
        _ => check_partners(node, cluster),
    }
}

/// While another member of one of its groups is down, the node may hold the last good copy but one.
fn check_partners(node: NodeId, cluster: &Cluster) -> Result<(), Refusal> {
    for group in cluster.groups_on(node) {
        if let Some(partner) = group.voters().find(|&other| other != node && !cluster.hosts[other].is_up()) {
            return Err(Refusal::PartnerDown { group: group.route.group, node: partner });
        }
    }
    Ok(())
}

fn collide(one: &Profile, other: &Profile) -> bool {
    one.name == other.name || one.peer_address == other.peer_address
}

fn with_standing(node: &Node, standing: Standing) -> Fact {
    Fact::Node(Node { standing, ..node.clone() })
}
