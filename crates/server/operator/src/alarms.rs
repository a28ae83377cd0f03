//! What this node's own replicas are waiting for.
//!
//! The cluster's alarms come from the directory, which can be stalled by the same fault as the shards. The
//! alarms here need no other node, so `tollgate status` and the console show them when the directory does not
//! answer.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use tollgate_directory::{Alarm, AlarmKind, View, rejoin_advice};
use tollgate_lane::{Hold, MarkRefusal, Phase, ReplicaStats, ReplicaStatus, WitnessWait};
use tollgate_topology::{GroupId, NodeId};

/// What the node last reported to the directory, and the state of its disk at that time.
#[derive(Clone, Default)]
pub struct RaisedAlarms {
    pub alarms: Vec<Alarm>,
    pub disk_free_bytes: u64,
    pub disk_reserve_bytes: u64,
}

/// What the replicas of the node named `me` wait for, the most serious first. Groups that wait for the same nodes share an alarm.
pub fn waits(id: NodeId, me: &str, view: &View, replicas: &[ReplicaStats]) -> Vec<Alarm> {
    let mut waits: BTreeMap<_, Vec<GroupId>> = BTreeMap::new();
    for replica in replicas {
        if let Some(wait) = wait_of(&replica.status) {
            waits.entry((wait, replica.status.is_in_doubt)).or_default().push(replica.status.group);
        }
    }
    let alarm = |(((kind, nodes), is_in_doubt), groups): ((Wait, bool), Vec<GroupId>)| {
        let awaited = Vec::from_iter(nodes.iter().filter_map(|&id| view.node(id)));
        let (subject, nodes) = (describe(&groups), names(view, nodes.into_iter()));
        let message = match kind {
            AlarmKind::RejoinStalled => {
                let cause = if is_in_doubt { " on a disk that may be old" } else { "" };
                format!(
                    "{me} has restarted{cause}, and cannot rejoin {subject} until it hears from {nodes}. {}",
                    rejoin_advice(view, me, &awaited, is_in_doubt)
                )
            }
            _ => format!(
                "{me} knows of no leader for {subject}: a majority of {nodes} must be running and have rejoined"
            ),
        };
        Alarm { kind, node: Some(id), group: (groups.len() == 1).then(|| groups[0]), message }
    };
    waits.into_iter().map(alarm).collect()
}

/// The alarms about its replicas that the node named `me` reports to the directory.
pub fn replica_alarms(id: NodeId, me: &str, view: &View, replicas: &[ReplicaStats]) -> Vec<Alarm> {
    let stalled = forked(me, replicas).or_else(|| refused_by_marks(me, view, replicas));
    let troubles = [
        (AlarmKind::AwaitingWitnesses, awaiting_witnesses(me, view, replicas)),
        (AlarmKind::RejoinStalled, stalled),
        (AlarmKind::AnswersHeld, held(me, view, replicas)),
    ];
    let alarm = |kind, (group, message)| Alarm { kind, node: Some(id), group: Some(group), message };
    troubles.into_iter().filter_map(|(kind, trouble)| Some(alarm(kind, trouble?))).collect()
}

/// The names of the nodes that these replicas must hear from before they can rejoin.
pub fn awaited(view: &View, replicas: &[ReplicaStats]) -> Option<String> {
    let awaited = replicas.iter().flat_map(|replica| match &replica.status.phase {
        Phase::Rejoining { waiting_for } => waiting_for.clone(),
        _ => Vec::new(),
    });
    Some(names(view, awaited)).filter(|names| !names.is_empty())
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
            "all answer, but too many have restarted and cannot read the archive".into()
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
            "they have marked entry {} of term {} of {}, which {me} lacks. Start its partners with their newest disks",
            entry.index,
            entry.term,
            describe(&[first])
        ),
        WitnessWait::Voters(nodes) => format!(
            "most are abandoned, so it needs every voter. Start {}, and abandon them again",
            names(view, nodes.iter().copied())
        ),
        WitnessWait::Retired => "a restore has retired them, so this cluster will never commit again".into(),
    };
    Some((
        first,
        format!(
            "{me} waits for the witnesses of {subject}: {why}; see \"awaiting_witnesses\" in the runbook"
        ),
    ))
}

/// Explains why the marks in the archive keep replicas here from rejoining, by the first group that they do.
fn refused_by_marks(me: &str, view: &View, replicas: &[ReplicaStats]) -> Option<(GroupId, String)> {
    let refused = replicas.iter().filter_map(|it| Some((it.status.group, it.status.refusal.as_ref()?)));
    let (groups, refusals): (Vec<_>, Vec<_>) = refused.unzip();
    let (why, remedy) = match refusals.first()? {
        MarkRefusal::Unread => (
            "too many replicas have restarted to check each other's disks, and the archive does not answer"
                .into(),
            "Restore the archive",
        ),
        MarkRefusal::StoreUnread => (
            "too many replicas have restarted to check each other's disks, and one store of the archive does not answer"
                .into(),
            "Restore every store, and replace one that is lost for good",
        ),
        MarkRefusal::Lost { node, mark, reached } => (
            format!(
                "the archive shows that {} stored entry {} of term {} for {}, but the best disk that has answered ends at \
                 entry {} of term {}",
                names(view, [*node].into_iter()),
                mark.index,
                mark.term,
                describe(&groups[..1]),
                reached.index,
                reached.term
            ),
            "Start every node with its newest disk",
        ),
        MarkRefusal::Missing(nodes) => (
            format!(
                "too many replicas have restarted to check each other's disks, and the archive has lost the marks of {}",
                names(view, nodes.iter().copied())
            ),
            "Nothing shows whether the disks are old, so an operator must decide",
        ),
        MarkRefusal::OldDisks(nodes) => (
            format!(
                "the archive shows that the disks of {} have gone back in time, and they may have been the only ones \
                 with the last entries of {}",
                names(view, nodes.iter().copied()),
                describe(&groups[..1])
            ),
            "Start one of them with its newest disk",
        ),
        MarkRefusal::MayExistOn(_) => {
            let all = groups.iter().zip(&refusals).filter_map(|(&group, refusal)| match refusal {
                MarkRefusal::MayExistOn(nodes) => Some((group, nodes)),
                _ => None,
            });
            (may_exist(view, all), NAME_THE_SHARDS)
        }
        MarkRefusal::DirectoryUnheard => (DIRECTORY_UNHEARD.into(), BRING_BACK_THE_DIRECTORY),
    };
    let subject = describe(&groups);
    let message =
        format!("{me} will not rejoin {subject}: {why}. {remedy}; or see \"Old disks\" in the runbook");
    Some((groups[0], message))
}

const DIRECTORY_UNHEARD: &str =
    "the accepted loss waits for the directory, which may know of an earlier one and does not answer";
const BRING_BACK_THE_DIRECTORY: &str = "Bring the directory back first";
const NAME_THE_SHARDS: &str =
    "Let those nodes reach this one, or stop them for good and accept the loss of these shards by name";

/// Names the shards that may have moved to other nodes, as `--shards` takes them.
fn may_exist<'a>(view: &View, all: impl Iterator<Item = (GroupId, &'a Vec<NodeId>)>) -> String {
    let (shards, nodes): (Vec<_>, Vec<_>) = all.map(|(group, nodes)| (group.to_string(), nodes)).unzip();
    let nodes = match nodes.iter().any(|it| it.is_empty()) {
        true => "other nodes, which only every store of the archive can rule out".into(),
        false => names(view, nodes.into_iter().flatten().copied()),
    };
    format!("{} may still serve on {nodes}", shards.join(","))
}

/// Names the replicas here that have stopped because their groups have another history, and the first of those groups.
fn forked(me: &str, replicas: &[ReplicaStats]) -> Option<(GroupId, String)> {
    let groups = Vec::from_iter(replicas.iter().filter(|it| it.status.has_forked).map(|it| it.status.group));
    let first = *groups.first()?;
    let message = format!(
        "{me} has stopped its replica of {}: it holds another history than its partners, and may have the only copy of \
         some payments. Keep a copy of its disk, and see \"Two histories\" in the runbook",
        describe(&groups)
    );
    Some((first, message))
}

/// Explains why leaders here cannot answer, by the first group that cannot.
fn held(me: &str, view: &View, replicas: &[ReplicaStats]) -> Option<(GroupId, String)> {
    let held = replicas.iter().filter_map(|it| Some((it.status.group, it.status.hold.as_ref()?)));
    let (groups, holds): (Vec<_>, Vec<_>) = held.unzip();
    let why = match holds.first()? {
        Hold::Archive { missing } if missing.is_empty() => {
            "it has every voter, but cannot record its answers in the archive, and may not answer without that now. \
             Restore every store of the archive, and any node that `archive_unusable` says must confirm one"
                .into()
        }
        Hold::Archive { missing } => {
            let missing = names(view, missing.iter().copied());
            format!(
                "{missing} does not store its entries, so each answer must be recorded in every store of the archive, and \
                 some store is down or not confirmed. Restore every store, or bring back {missing}"
            )
        }
        Hold::MarksMissing(nodes) => format!(
            "the archive has lost the marks of {0}, so nothing shows what has been answered there. Start {0}, and let \
             every replica there rejoin",
            names(view, nodes.iter().copied())
        ),
        Hold::MayExistOn(_) => {
            let all = groups.iter().zip(&holds).filter_map(|(&group, hold)| match hold {
                Hold::MayExistOn(nodes) => Some((group, nodes)),
                _ => None,
            });
            format!("{}. {NAME_THE_SHARDS}", may_exist(view, all))
        }
        Hold::DirectoryUnheard => format!("{DIRECTORY_UNHEARD}. {BRING_BACK_THE_DIRECTORY}"),
        Hold::OtherHistory(mark) => format!(
            "the archive shows that {} stored an entry {} of term {} for {} that {me} lacks, so the shard has two \
             histories. Stop the nodes that run twice or on old disks",
            names(view, [mark.replica.node].into_iter()),
            mark.position.index,
            mark.position.term,
            describe(&groups[..1])
        ),
    };
    let subject = describe(&groups);
    Some((groups[0], format!("{me} cannot answer for {subject}: {why}; see \"Held answers\" in the runbook")))
}

/// Why a replica cannot serve, and which nodes it is waiting for.
type Wait = (AlarmKind, BTreeSet<NodeId>);

fn wait_of(status: &ReplicaStatus) -> Option<Wait> {
    match (&status.phase, &status.route) {
        (Phase::Rejoining { waiting_for }, _) if !waiting_for.is_empty() => {
            Some((AlarmKind::RejoinStalled, waiting_for.iter().copied().collect()))
        }
        (_, Some(route)) if route.leader.is_none() && !status.has_forked => {
            Some((AlarmKind::NoLeader, route.membership.voters().map(|voter| voter.node).collect()))
        }
        _ => None,
    }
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
