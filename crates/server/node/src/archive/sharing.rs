//! Making sure that this node's archive is the one that the others use.
//!
//! A directory that is not shared looks healthy if it began as a copy of the right one, and yet each node would keep
//! its own part of the payments. So before a node first writes to a location, it leaves a random number there, which a
//! majority of a panel must see. Every node asks the same panel, so two nodes that pass have a witness in common.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_archive::{Archive, Error, Probe};
use tollgate_directory::NodeRecord;

use super::{ArchiveLocation, NodeArchive};
use crate::node::{Node, PeerCall};

/// The panel is this many of the oldest nodes.
const PANEL: usize = 5;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// The file in the data directory that names the location which has passed.
const CHECKED: &str = "archive-checked";

pub(super) fn is_known(data_dir: &Path, location: &ArchiveLocation) -> bool {
    std::fs::read_to_string(data_dir.join(CHECKED)).is_ok_and(|checked| checked == format!("{location:?}"))
}

/// If the file is lost, the check is only repeated.
pub(super) fn remember(data_dir: &Path, location: &ArchiveLocation) {
    let _ = std::fs::write(data_dir.join(CHECKED), format!("{location:?}"));
}

pub(super) async fn check(node: &Node, archive: &Archive) -> Result<(), Error> {
    let request =
        borsh::to_vec(&PeerCall::CheckProbe(archive.leave_probe(node.id).await?)).expect("it is in memory");
    let view = node.view.borrow().clone();
    let panel = Vec::from_iter(view.nodes.iter().filter(|it| !it.lifecycle.is_retired()).take(PANEL));
    let from = node.config.peer_ip();
    let sees_probe = async |peer: &NodeRecord| -> Option<bool> {
        if peer.id == node.id {
            return Some(true);
        }
        let call = tollgate_mesh::call(&node.identity, from, &peer.profile.peer_address, &request);
        borsh::from_slice(&timeout(ANSWER_WITHIN, call).await.ok()?.ok()?).ok()?
    };
    let answers = join_all(panel.iter().map(|peer| sees_probe(peer))).await;
    let names = |answer| {
        let peers = panel.iter().zip(&answers).filter(|(_, given)| **given == answer);
        Vec::from_iter(peers.map(|(peer, _)| peer.profile.name.as_str()))
    };
    match (names(Some(true)), names(Some(false))) {
        (seeing, _) if 2 * seeing.len() > panel.len() => Ok(()),
        (_, blind) if 2 * blind.len() >= panel.len() => Err(Error::NotShared { node: blind.join(", ") }),
        _ => Err(Error::Unconfirmed { nodes: names(None).join(", ") }),
    }
}

impl NodeArchive {
    /// Whether another node's probe can be seen from here, or `None` if the archive does not say.
    pub async fn sees(&self, probe: Probe) -> Option<bool> {
        let archive = self.opened.get()?.clone();
        let look = async move {
            let seen = archive.check_probe(probe).await;
            archive.check_present().await.and(seen)
        };
        match self.spawn(look).await.ok()? {
            Ok(()) => Some(true),
            Err(Error::NotShared { .. }) => Some(false),
            Err(_) => None,
        }
    }
}
