//! Making sure that no process takes the certificate of a node or witness that the directory has removed.
//!
//! Nodes hear of it in their views, and tell the witnesses. A process that starts [reads the archive](revoked_in_archive) after it
//! has bound its peer port, and before it serves that. A process is safe only once it says that it has saved the removal. Silence
//! proves nothing, and neither does a refused connection, which may come from a firewall in front of a running process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, time::Duration};

use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tollgate_directory::{NodeRecord, View};
use tollgate_operator::Removals;
use tollgate_pki::Identity;
use tollgate_witness::{ClusterId, StoreOpener, WitnessClient, revoked_at_witness, revoked_in_archive};

use crate::peer_call::Wanted;
use crate::peer_views::{self, PeerViews};
use crate::{config::NodeConfig, upkeep::witness_addresses};

/// A node hears of a removal within a second, and saves it within another. A witness's copy takes a third.
const SPREAD_WITHIN: Duration = Duration::from_secs(8);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(250);
const CALLS_AT_ONCE: usize = 128;

/// Asks the stores, or else the witnesses, which names are revoked. If nobody answers, the node goes by its own disk.
pub async fn learn(
    config: &NodeConfig,
    identity: &Identity,
    (cluster, view): (ClusterId, &View),
) -> anyhow::Result<BTreeSet<String>> {
    if let Some(archived) = revoked_in_archive(&config.store_openers()?, Some(cluster)).await {
        return Ok(archived);
    }
    let ask = async |witness| revoked_at_witness(identity, config.peer_ip(), cluster, &witness).await;
    Ok(join_all(witness_addresses(view).map(ask)).await.into_iter().flatten().flatten().collect())
}

pub struct RemovalCheck {
    pub peers: Arc<PeerViews>,
    pub witnesses: WitnessClient,
    pub cluster: ClusterId,
    pub stores: Vec<StoreOpener>,
}

impl Removals for RemovalCheck {
    fn enforce(&self, view: Arc<View>) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async move {
            let revoked = BTreeSet::from_iter(view.revoked_names().map(String::from));
            self.witnesses.revoke(revoked.clone());
            let deadline = Instant::now() + SPREAD_WITHIN;
            loop {
                let is_archived = revoked_in_archive(&self.stores, Some(self.cluster))
                    .await
                    .is_some_and(|it| it.is_superset(&revoked));
                let unaware = self.unaware(&view).await;
                let is_late = Instant::now() >= deadline;
                if unaware.is_empty() && (is_archived || self.stores.is_empty() || is_late) {
                    return Ok(());
                } else if is_late {
                    return Err(format!(
                        "{} may still take it. Bring back or remove each of those",
                        unaware.join(", ")
                    ));
                }
                sleep(ASK_EVERY).await;
            }
        })
    }
}

impl RemovalCheck {
    /// Names the processes that are not known to be safe, each with the reason.
    async fn unaware(&self, view: &View) -> Vec<String> {
        let nodes = || view.nodes.iter().filter(|it| !it.lifecycle.is_retired());
        let calls = Vec::from_iter(nodes().map(|it| self.ask_node(it, view.version)));
        let (of_nodes, of_witnesses) = tokio::join!(
            stream::iter(calls).buffered(CALLS_AT_ONCE).collect::<Vec<_>>(),
            join_all(view.witnesses.present().map(|it| self.witnesses.confirm_revoked(it.id))),
        );
        let names =
            nodes().map(|it| &it.profile.name).chain(view.witnesses.present().map(|it| &it.profile.name));
        let troubles = of_nodes.into_iter().chain(of_witnesses).map(Result::err);
        names.zip(troubles).filter_map(|(name, trouble)| Some(format!("{name} ({})", trouble?))).collect()
    }

    async fn ask_node(&self, node: &NodeRecord, version: u64) -> io::Result<()> {
        let saved_version = if node.id == self.peers.id {
            self.peers.access.confirmation.saved_version()
        } else {
            let address = self.peers.search.address_of(node);
            let asking = peer_views::try_ask(&self.peers, &address, Wanted::Never);
            timeout(ANSWER_WITHIN, asking)
                .await
                .map_err(|_| io::Error::other("it does not answer"))??
                .saved_version
        };
        if saved_version >= version {
            Ok(())
        } else {
            Err(io::Error::other("it has yet to save the removal"))
        }
    }
}
