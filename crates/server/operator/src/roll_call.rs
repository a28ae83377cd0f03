//! Asking every node and witness how it is. This needs no directory, so it explains an incident that has stopped the directory too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::watch;
use tollgate_admin_api::{CalledNode, RollCall};
use tollgate_directory::{Alarm, AlarmKind, NodeRecord, View};
use tollgate_lane::Phase;
use tollgate_topology::{Formats, GroupId, NodeId};

use crate::alarms::{RaisedAlarms, waits};
use crate::{handles::AdminLanes, operator::Operator, witnesses};

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// Most troubles are the same at every node that has them.
const REPORTED_ALARMS_OF_A_KIND: usize = 3;

/// What a node says of itself.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct OwnReport {
    node: NodeId,
    formats: Formats,
    leads: Vec<GroupId>,
    pub(crate) alarms: Vec<Alarm>,
}

pub async fn own_report(
    node: NodeId,
    name: &str,
    view: &View,
    lanes: &dyn AdminLanes,
    raised: &watch::Receiver<RaisedAlarms>,
) -> OwnReport {
    let replicas = lanes.stats_if_loaded().await.replicas;
    let mut alarms = waits(node, name, view, &replicas);
    // Only the directory can tell a partner that is cut off from one that is down.
    alarms.extend(raised.borrow().alarms.iter().filter(|it| it.kind != AlarmKind::PeerUnreachable).cloned());
    let leads = replicas.iter().filter(|it| it.status.phase == Phase::Leading).map(|it| it.status.group);
    OwnReport { node, formats: tollgate_process::offered_formats(), leads: leads.collect(), alarms }
}

/// Asks the members that this node's view has.
pub async fn take(node: &Operator) -> RollCall {
    let (view, caller) = (node.view.borrow().clone(), node.identity.certificate().name);
    let (own, others): (Vec<_>, Vec<_>) =
        view.nodes.iter().filter(|it| !it.lifecycle.is_retired()).partition(|it| it.id == node.id);
    let addresses = others.iter().map(|it| it.profile.peer_address.clone()).collect();
    let (answers, report, witnesses) = tokio::join!(
        node.call_each::<OwnReport>(addresses, &node.roll_call, ANSWER_WITHIN),
        own_report(node.id, &caller, &view, &*node.lanes, &node.raised),
        node.witnesses.survey(&view.witnesses),
    );

    let (mut nodes, mut alarms) = (Vec::new(), Vec::new());
    let (mut led, mut reported) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
    for (NodeRecord { id, profile, .. }, answer) in
        own.into_iter().zip([Ok(report)]).chain(others.into_iter().zip(answers))
    {
        let (name, zone) = (profile.name.clone(), profile.zone.clone());
        let answer = answer.map_err(|error| error.to_string()).and_then(|report| match report.node == *id {
            true => Ok(report),
            false => Err(format!("{} runs there", report.node)),
        });
        let (formats, trouble) = match answer {
            Ok(report) => {
                led.extend(report.leads);
                report.alarms.into_iter().for_each(|it| reported.entry(it.kind).or_default().push(it));
                (Some(report.formats), None)
            }
            Err(trouble) => {
                let message = format!(
                    "{name} in zone {zone} does not answer {caller} at {}: {trouble}. Start it with the disk that it had, or \
                     repair the link",
                    profile.peer_address
                );
                alarms.push(Alarm { kind: AlarmKind::NodeDown, node: Some(*id), group: None, message });
                (None, Some(trouble))
            }
        };
        nodes.push(CalledNode { id: *id, name, zone, formats, trouble });
    }
    alarms.extend(reported.into_values().flat_map(|it| it.into_iter().take(REPORTED_ALARMS_OF_A_KIND)));
    alarms.extend(witnesses::alarms(&witnesses, &alarms, &[]));
    alarms.sort_by_key(|alarm| alarm.kind);
    nodes.sort_by_key(|it| it.id);
    let shards = view.shards.routes();
    let shards_led = shards.iter().filter(|it| led.contains(&it.group)).count();
    RollCall {
        caller,
        format: view.format.as_opened(),
        nodes,
        witnesses,
        shards: shards.len(),
        shards_led,
        alarms,
    }
}
