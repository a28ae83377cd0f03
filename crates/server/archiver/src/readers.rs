//! Asking another node to [read a store's recent payments](crate::readings). No shard depends on that: a node that finds no reader,
//! or cannot leave a probe, reads for itself.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::time::{sleep, timeout};
use tollgate_archive::{Accepted, Archive, Probe};
use tollgate_directory::{NodeLifecycle, NodeRecord};
use tollgate_topology::NodeId;

use crate::archiver::Archiver;
use crate::peers::{ArchiveCall, Peers};
use crate::readings::{Question, RecentAnswer, RecentQuery};
use crate::zones::take_zones_in_turn;

/// So many are asked in turn.
const READERS: usize = 6;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// A store that hangs only for writes delays a start by this much.
const PROBE_WITHIN: Duration = Duration::from_secs(10);
/// A store that refuses a probe may be overloaded, and a reading of its own would make that worse.
const PROBE_RETRIES: usize = 2;
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(300);

/// All the payments that the questions are about. `None` if this node must read for itself.
pub(crate) async fn ask(archiver: &Archiver, store: usize, questions: &[Question]) -> Option<Vec<Accepted>> {
    let (view, asker) = (archiver.view.borrow().clone(), archiver.settings.node);
    let readers = Vec::from_iter(readers(&view.nodes, store).take_while(|it| it.id != asker));
    if readers.is_empty() || archiver.archive.discards() {
        return None;
    }
    let archive = archiver.archive.stores.stores()[store].opened()?;
    let probe = timeout(PROBE_WITHIN, leave_probe(archive, asker, store)).await.ok()??;
    let query = RecentQuery {
        asker,
        epoch: archive.epoch().number,
        store: store as u32,
        probe,
        questions: questions.into(),
    };
    let request = (archiver.peers.encode)(ArchiveCall::ReadRecent(query));
    for reader in readers {
        match ask_one(&archiver.peers, reader, &request).await {
            Ok(payments) => return payments,
            Err(error) => tracing::debug!("{} has not read store {store}: {error:#}", reader.profile.name),
        }
    }
    None
}

/// Each store has another first reader. They are the newest nodes, since the oldest are busy with everybody's probes.
fn readers(nodes: &[NodeRecord], store: usize) -> impl Iterator<Item = &NodeRecord> {
    let mut active = Vec::from_iter(nodes.iter().rev().filter(|it| it.lifecycle == NodeLifecycle::Active));
    take_zones_in_turn(&mut active, |it| &it.profile.zone);
    let count = READERS.min(active.len());
    active.into_iter().cycle().skip(store).take(count)
}

/// A node has one query under way for each store. The low slots are for [confirming the stores](crate::sharing).
async fn leave_probe(archive: &Archive, node: NodeId, store: usize) -> Option<Probe> {
    let leave = async || archive.leave_probe(node, u32::MAX - store as u32).await.ok();
    for _ in 0..PROBE_RETRIES {
        if let Some(probe) = leave().await {
            return Some(probe);
        }
        sleep(PROBE_AGAIN_AFTER).await;
    }
    leave().await
}

/// It waits for as long as the reader's calls to the store take, each of which has its time limit.
async fn ask_one(peers: &Peers, reader: &NodeRecord, request: &[u8]) -> Result<Option<Vec<Accepted>>> {
    loop {
        let answer =
            timeout(ANSWER_WITHIN, peers.caller.call(&reader.profile.peer_address, request)).await??;
        match borsh::from_slice(&answer).context("it has an earlier build, or fewer stores")? {
            RecentAnswer::Pending => {}
            RecentAnswer::Payments(payments) => return Ok(Some(payments)),
            RecentAnswer::TooMany => return Ok(None),
            RecentAnswer::Failed(why) => bail!(why),
        }
    }
}
