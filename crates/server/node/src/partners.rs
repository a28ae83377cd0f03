//! Checking that this node can reach each voter with which it shares a group.
//!
//! The mesh cannot tell. A link that the other end has dialled works whatever that end's address is.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_directory::{Alarm, AlarmKind, NodeRecord, View};
use tollgate_pki::Identity;
use tollgate_topology::{Membership, NodeId};

use crate::peer_call::PeerCall;

/// Each check must dial anew, so the partners take turns. One that has failed is checked every time.
const CHECK_EVERY: Duration = Duration::from_secs(2);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const FAILURES_BEFORE_ALARM: u32 = 3;

pub struct PartnerCheck {
    pub id: NodeId,
    pub identity: Identity,
    /// The address from which the node calls others.
    pub peer_ip: IpAddr,
    pub view: watch::Receiver<Arc<View>>,
}

impl PartnerCheck {
    /// Returns the alarms as they change: one for each partner that is not reached.
    pub fn start(self) -> watch::Receiver<Vec<Alarm>> {
        let (alarms, receiver) = watch::channel(Vec::new());
        tokio::spawn(self.run(alarms));
        receiver
    }

    async fn run(self, alarms: watch::Sender<Vec<Alarm>>) {
        let mut failures = BTreeMap::<NodeId, u32>::new();
        for turn in self.id.0 as usize.. {
            sleep(CHECK_EVERY).await;
            let (view, earlier) = (self.view.borrow().clone(), std::mem::take(&mut failures));
            let mut due = partners(&view, self.id);
            let next = turn.checked_rem(due.len()).map(|position| due[position].id);
            due.retain(|it| Some(it.id) == next || earlier.contains_key(&it.id));
            let outcomes = join_all(due.iter().map(|partner| self.reach(partner))).await;

            let mut raised = Vec::new();
            for (partner, outcome) in due.into_iter().zip(outcomes) {
                let Err(error) = outcome else { continue };
                let count = earlier.get(&partner.id).map_or(1, |count| count + 1);
                failures.insert(partner.id, count);
                raised.extend((count >= FAILURES_BEFORE_ALARM).then(|| self.alarm(partner, error)));
            }
            alarms.send_replace(raised);
        }
    }

    async fn reach(&self, partner: &NodeRecord) -> Result<()> {
        let request = PeerCall::Identify.encode();
        let call = tollgate_mesh::call(&self.identity, self.peer_ip, &partner.profile.peer_address, &request);
        let found: NodeId = borsh::from_slice(&timeout(ANSWER_WITHIN, call).await??)?;
        ensure!(found == partner.id, "{found} answers there");
        Ok(())
    }

    fn alarm(&self, NodeRecord { id, profile, .. }: &NodeRecord, error: anyhow::Error) -> Alarm {
        let message = format!(
            "{} cannot reach {} at {}: {error}. If that node is running, check its `peer_address` and the firewall",
            self.identity.certificate().name,
            profile.name,
            profile.peer_address
        );
        Alarm { kind: AlarmKind::PeerUnreachable, node: Some(*id), group: None, message }
    }
}

/// The groups in which `me` votes.
pub fn own_groups(view: &View, me: NodeId) -> impl Iterator<Item = &Membership> {
    view.routes().map(|route| &route.membership).filter(move |it| it.voters().any(|voter| voter.node == me))
}

fn partners(view: &View, me: NodeId) -> Vec<&NodeRecord> {
    let ids = BTreeSet::from_iter(own_groups(view, me).flat_map(Membership::voters).map(|voter| voter.node));
    ids.into_iter()
        .filter_map(|id| view.node(id))
        .filter(|it| it.id != me && !it.lifecycle.is_retired())
        .collect()
}
