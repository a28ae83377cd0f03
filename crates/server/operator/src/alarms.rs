//! What this node's own replicas are waiting for.
//!
//! The cluster's alarms come from the directory, which can be stalled by the same fault as the shards. The
//! alarms here need no other node, so `tollgate status` and the console show them when the directory does not
//! answer.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use tollgate_directory::{Alarm, AlarmKind, View};
use tollgate_lane::{ReplicaStats, WitnessWait};
use tollgate_topology::{GroupId, NodeId};

/// What the node last reported to the directory, and the state of its disk at that time.
#[derive(Clone, Default)]
pub struct RaisedAlarms {
    pub alarms: Vec<Alarm>,
    pub disk_free_bytes: u64,
    pub disk_reserve_bytes: u64,
}

/// The groups for which the node named `me` knows of no leader. Groups with the same voters share an alarm.
pub fn waits(id: NodeId, me: &str, view: &View, replicas: &[ReplicaStats]) -> Vec<Alarm> {
    let mut waits: BTreeMap<String, Vec<GroupId>> = BTreeMap::new();
    let routes = replicas.iter().filter(|it| !it.status.has_forked).filter_map(|it| it.status.route.as_ref());
    for route in routes.filter(|route| route.leader.is_none()) {
        let voters = names(view, route.membership.voters().map(|voter| voter.node));
        waits.entry(voters).or_default().push(route.group);
    }
    let alarm = |(voters, groups): (String, Vec<GroupId>)| {
        let message = format!(
            "{me} knows of no leader for {}: a majority of {voters} must be running",
            describe(&groups)
        );
        Alarm {
            kind: AlarmKind::NoLeader,
            node: Some(id),
            group: (groups.len() == 1).then(|| groups[0]),
            message,
        }
    };
    waits.into_iter().map(alarm).collect()
}

/// The alarms about its replicas that the node named `me` reports to the directory.
pub fn replica_alarms(id: NodeId, me: &str, view: &View, replicas: &[ReplicaStats]) -> Vec<Alarm> {
    let troubles = [
        (AlarmKind::AwaitingWitnesses, awaiting_witnesses(me, view, replicas)),
        (AlarmKind::TwoHistories, forked(me, replicas)),
    ];
    let alarm = |kind, (group, message)| Alarm { kind, node: Some(id), group: Some(group), message };
    troubles.into_iter().filter_map(|(kind, trouble)| Some(alarm(kind, trouble?))).collect()
}

/// Explains why witnesses hold up replicas here, by the first group that they do.
fn awaiting_witnesses(me: &str, view: &View, replicas: &[ReplicaStats]) -> Option<(GroupId, String)> {
    let waits = replicas
        .iter()
        .filter_map(|it| Some((it.status.group, it.status.witnessing.as_ref()?.wait.as_ref()?)));
    let (first, wait) = waits.clone().next()?;
    let alike = waits.filter(|(_, other)| discriminant(*other) == discriminant(wait));
    let subject = describe(&Vec::from_iter(alike.map(|(group, _)| group)));
    let why = match wait {
        WitnessWait::NoQuorum { silent } if silent.is_empty() => {
            "all answer, but too many have restarted and cannot read the archive. They need every store, and their /readyz \
             names any that they lack".into()
        }
        WitnessWait::NoQuorum { silent } => {
            let silent = Vec::from_iter(silent.iter().map(|&id| view.witnesses.name(id))).join(", ");
            format!("they are no quorum without {silent}")
        }
        WitnessWait::NewDisks(emptied) => format!(
            "{} lost a disk, and the others that have restarted cannot prove theirs current. Put that disk back, or see \
             `tollgate witness abandon`",
            Vec::from_iter(emptied.iter().map(|&id| view.witnesses.name(id))).join(", ")
        ),
        WitnessWait::Slow => "they answer, but slowly. Check their disks and links".into(),
        WitnessWait::Lacks(entry) => format!(
            "they have marked entry {} of term {} of {}, which {me} lacks. Repair its links to its partners, or start \
             them with their newest disks",
            entry.index,
            entry.term,
            describe(&[first])
        ),
        WitnessWait::Voters(nodes) => format!(
            "most are abandoned, so it needs every voter. Start {}, and abandon them again",
            names(view, nodes.iter().copied())
        ),
        WitnessWait::OnlyVoter => "most are abandoned, and it has only one replica. Bring them back, or restore".into(),
        WitnessWait::Retired => "a restore has retired them, so this cluster will never commit again".into(),
    };
    Some((
        first,
        format!(
            "{me} waits for the witnesses of {subject}: {why}; see \"awaiting_witnesses\" in the runbook"
        ),
    ))
}

/// Names the replicas here that have stopped because their groups have another history, and the first of those groups.
fn forked(me: &str, replicas: &[ReplicaStats]) -> Option<(GroupId, String)> {
    let groups = Vec::from_iter(replicas.iter().filter(|it| it.status.has_forked).map(|it| it.status.group));
    let first = *groups.first()?;
    let message = format!(
        "{me} has stopped its replica of {}: it holds another history than its partners, and may have the only copy of \
         some payments. Keep a copy of its disk, and see \"two_histories\" in the runbook",
        describe(&groups)
    );
    Some((first, message))
}

fn describe(groups: &[GroupId]) -> String {
    let shards = Vec::from_iter(groups.iter().filter(|&&group| group != GroupId::DIRECTORY));
    let directory = (shards.len() < groups.len()).then(|| "the directory".to_owned());
    let shards = match shards[..] {
        [] => None,
        [shard] => Some(format!("shard {shard}")),
        _ => Some(format!("{} shards", shards.len())),
    };
    Vec::from_iter(directory.into_iter().chain(shards)).join(" and ")
}

pub fn names(view: &View, nodes: impl Iterator<Item = NodeId>) -> String {
    let name = |id| view.node(id).map_or(id.to_string(), |node| node.profile.name.clone());
    Vec::from_iter(BTreeSet::from_iter(nodes.map(name))).join(", ")
}
