//! Keeping a superseded process from coming back while its successor runs.
//!
//! The later start wins, and some supervisors restart whatever exits. The two would then oust each other in turn.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::BorshDeserialize;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollgate_directory::{JoinInfo, NodeRecord};
use tollgate_pki::Identity;
use tollgate_process::exit_superseded;

use crate::peer_call::{PeerCall, ViewQuery, Wanted};
use crate::peer_views::{PeerViews, ViewAnswer};
use crate::{config::NodeConfig, data_dir::DataDir, life::listen};

const NOTE: &str = "superseded";
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// By then a successor at another address has told the directory, and that has told every node.
const ANNOUNCED_WITHIN: Duration = Duration::from_secs(5);
const FIRST_ASK_AFTER: Duration = Duration::from_secs(4);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
const NODES_ASKED: usize = 9;

pub fn exit(data_dir: &Path, evidence: &str) -> ! {
    // Without the note, the next start costs the other process its place, and nothing more.
    _ = std::fs::write(data_dir.join(NOTE), evidence);
    exit_superseded(evidence)
}

/// Exits if another process answers as this node at `address`, which the directory has taken in place of this one's.
///
/// If none does, it may only be paused. So the caller, which takes its place back, must run the returned future for as long as it has no
/// replica. That goes on asking, and has ended this process before the other, which waits first, asks in its turn.
pub async fn exit_if_displaced(
    peers: Arc<PeerViews>,
    data_dir: PathBuf,
    address: String,
) -> impl Future<Output = ()> {
    let ask_after = move |pause| {
        let (peers, data_dir, address) = (peers.clone(), data_dir.clone(), address.clone());
        async move {
            sleep(pause).await;
            let request = PeerCall::Identify.encode();
            if call(&peers.identity, peers.peer_ip, &address, &request).await == Some(peers.id) {
                exit(&data_dir, &format!("it has announced itself at {address}"));
            }
        }
    };
    ask_after(FIRST_ASK_AFTER).await;
    async move {
        loop {
            ask_after(ASK_AGAIN_AFTER).await;
        }
    }
}

async fn call<T: BorshDeserialize>(identity: &Identity, from: IpAddr, to: &str, request: &[u8]) -> Option<T> {
    let call = tollgate_mesh::call(identity, from, to, request);
    borsh::from_slice(&timeout(ANSWER_WITHIN, call).await.ok()?.ok()?).ok()
}

/// Exits if the last process on this disk was superseded, and the other still answers. Call it before listening.
pub async fn check(config: &NodeConfig, identity: &Identity) -> Result<()> {
    let note = config.data_dir.join(NOTE);
    if !note.exists() {
        return Ok(());
    }
    // Damaged data is left to the start itself.
    if let Ok(Some(own)) = DataDir(config.data_dir.clone()).load() {
        let from = listen("peer_listen", config.peer_listen()).await?.local_addr()?.ip();
        let search = Search { identity, from, own };
        search.exit_if_at(config.peer_address()).await;
        sleep(ANNOUNCED_WITHIN).await;
        join_all(search.announced_addresses().await.into_iter().map(|it| search.exit_if_at(it))).await;
    }
    std::fs::remove_file(&note).with_context(|| format!("cannot delete {}", note.display()))
}

struct Search<'a> {
    identity: &'a Identity,
    from: IpAddr,
    own: JoinInfo,
}

impl Search<'_> {
    async fn call<T: BorshDeserialize>(&self, address: &str, request: &[u8]) -> Option<T> {
        call(self.identity, self.from, address, request).await
    }

    async fn exit_if_at(&self, address: String) {
        if self.call(&address, &PeerCall::Identify.encode()).await == Some(self.own.node) {
            exit_superseded(format_args!("it still answers at {address}"));
        }
    }

    /// Where some other nodes take this one to be.
    async fn announced_addresses(&self) -> BTreeSet<String> {
        let JoinInfo { node, genesis, view } = &self.own;
        // No directory has these members, so each answer holds the view. Nobody takes note of the asker's address.
        let query = ViewQuery {
            ledger: genesis.cluster_id(),
            version: 0,
            credentials_digest: [0; 32],
            directory: Default::default(),
            wants: Wanted::IfAccessHasChanged,
            asker: (*node, String::new()),
        };
        let request = PeerCall::View(query).encode();
        let ask = async |other: &NodeRecord| {
            let answer: Option<ViewAnswer> = self.call(&other.profile.peer_address, &request).await?;
            Some(answer?.view?.node(*node)?.profile.peer_address.clone())
        };
        let others = view.nodes.iter().filter(|it| it.id != *node && !it.lifecycle.is_retired());
        join_all(others.take(NODES_ASKED).map(ask)).await.into_iter().flatten().collect()
    }
}
