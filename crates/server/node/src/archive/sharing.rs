//! Making sure that this node's archive is the one that the others use.
//!
//! A directory that is not shared looks healthy if it began as a copy of the right one, and yet each node would keep
//! its own part of the payments. So a node leaves a random number there, which a majority of a panel must see. Every
//! node asks the same panel, so two nodes that pass have a witness in common. It does this before it first writes to a
//! location, at every start, and whenever something casts doubt on its archive.
//!
//! No record's safety rests on this check, since every file has witnesses of its own. The check tells which node is
//! at fault, so that it raises an alarm and lets others lead.

use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_archive::{Error, Probe};
use tollgate_directory::NodeRecord;
use tollgate_durable::Readers;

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

/// Without the file, the node would refuse to start during an outage of the archive.
pub(super) fn remember(data_dir: &Path, location: &ArchiveLocation) {
    let path = data_dir.join(CHECKED);
    if let Err(error) = tollgate_durable::write(&path, Readers::Anyone, format!("{location:?}")) {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
}

/// The names of the panel's nodes, by their answer.
pub(super) struct Answers {
    seeing: Vec<String>,
    /// These have an archive that works, and no such probe in it.
    blind: Vec<String>,
    silent: Vec<String>,
}

impl Answers {
    /// Whether most of the panel uses an archive that this node does not reach.
    pub fn has_other_archive(&self) -> bool {
        self.blind.len() >= self.seeing.len() + self.silent.len()
    }

    /// Whether any node of the panel uses an archive that this node does not reach.
    pub fn is_disputed(&self) -> bool {
        !self.blind.is_empty()
    }

    pub fn into_result(self) -> Result<(), Error> {
        if self.has_other_archive() {
            Err(Error::NotShared { node: self.blind.join(", ") })
        } else if self.seeing.len() > self.blind.len() + self.silent.len() {
            Ok(())
        } else {
            Err(Error::Unconfirmed { nodes: self.silent.join(", ") })
        }
    }
}

/// `probe` is `None` if this node could not leave one.
pub(super) async fn ask_panel(node: &Node, probe: Option<Probe>) -> Answers {
    let request = borsh::to_vec(&PeerCall::CheckProbe(probe)).expect("it is in memory");
    let view = node.view.borrow().clone();
    let panel = Vec::from_iter(view.nodes.iter().filter(|it| !it.lifecycle.is_retired()).take(PANEL));
    let from = node.config.peer_ip();
    let sees_probe = async |peer: &NodeRecord| -> Option<bool> {
        if peer.id == node.id {
            return probe.map(|_| true);
        }
        let call = tollgate_mesh::call(&node.identity, from, &peer.profile.peer_address, &request);
        borsh::from_slice(&timeout(ANSWER_WITHIN, call).await.ok()?.ok()?).ok()?
    };
    let answers = join_all(panel.iter().map(|peer| sees_probe(peer))).await;
    let names = |answer| {
        let peers = panel.iter().zip(&answers).filter(|(_, given)| **given == answer);
        Vec::from_iter(peers.map(|(peer, _)| peer.profile.name.clone()))
    };
    Answers { seeing: names(Some(true)), blind: names(Some(false)), silent: names(None) }
}

impl NodeArchive {
    /// Whether another node's probe can be seen from here, or `None` if this node's archive does not work either.
    pub async fn sees(&self, probe: Option<Probe>) -> Option<bool> {
        let (archive, _permit) = (self.opened.get()?.clone(), self.witnessing.try_acquire().ok()?);
        let look = async move {
            let Some(probe) = probe else { return archive.check_writable().await.map(|()| false) };
            let seen = archive.check_probe(probe).await;
            match archive.check_present().await.and(seen) {
                Err(Error::NotShared { .. }) => Ok(false),
                seen => seen.map(|()| true),
            }
        };
        self.spawn(look).await.ok()?.ok()
    }
}
