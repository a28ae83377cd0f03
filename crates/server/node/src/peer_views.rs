//! Asking another node for its view, which works while the directory does not, or cannot be found.
//!
//! It is a call, which needs an address but no node ID. So it also reaches a node whose disk has been replaced since.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tokio::time::{sleep, timeout};
use tollgate_directory::{NodeRecord, View};
use tollgate_lane::Tally;
use tollgate_mesh::{Caller, Mesh};
use tollgate_payment::LedgerId;
use tollgate_pki::Identity;
use tollgate_topology::NodeId;

use crate::peer_call::{PeerCall, ViewQuery, Wanted};
use crate::{lanes::Lanes, tokens::Access, view::SharedView};

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const SEARCH_EVERY: Duration = Duration::from_secs(1);

pub struct PeerViews {
    pub id: NodeId,
    pub ledger: LedgerId,
    pub identity: Identity,
    /// The address from which the node calls others.
    pub peer_ip: IpAddr,
    pub caller: Arc<Caller>,
    pub peer_address: String,
    pub view: SharedView,
    pub access: Arc<Access>,
    pub lanes: Lanes,
    pub search: Arc<DirectorySearch>,
}

impl PeerViews {
    /// A wrong address costs only time, since a link's handshake checks who answers.
    fn note_address(&self, id: NodeId, address: &str) {
        if self
            .view
            .current()
            .node(id)
            .is_some_and(|member| id != self.id && self.search.address_of(member) != address)
        {
            self.search.moved.write().insert(id, address.into());
            self.view.touch();
        }
    }
}

/// What the [search for the directory](search_for_directory) has found.
#[derive(Default)]
pub struct DirectorySearch {
    has_compared_views: AtomicBool,
    /// Where members say that they are, if the view has another address. The directory may need them for a majority, and so
    /// be unable to record that. They count until it answers.
    moved: RwLock<BTreeMap<NodeId, String>>,
}

impl DirectorySearch {
    /// Whether another node has answered.
    pub fn has_compared_views(&self) -> bool {
        self.has_compared_views.load(Ordering::Acquire)
    }

    pub fn address_of(&self, member: &NodeRecord) -> String {
        self.moved.read().get(&member.id).unwrap_or(&member.profile.peer_address).clone()
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ViewAnswer {
    pub node: NodeId,
    /// Whether the node has a newer view with other credentials or other members of the directory.
    pub has_access_changed: bool,
    /// The credentials on the node's disk are those of this version.
    pub saved_version: u64,
    pub vouched_revocations: Option<Tally>,
    pub view: Option<View>,
    /// For an asker that searches: this node's own address, and those of the members that it knows to have moved.
    addresses: BTreeMap<NodeId, String>,
}

/// `None` for a node of another ledger. `caller` is the name in its certificate.
pub fn answer(peers: &PeerViews, caller: &str, query: &ViewQuery) -> Option<ViewAnswer> {
    // Read first, so that the view is no older than what is said to be saved.
    let saved_version = peers.access.confirmation.saved_version();
    let view = peers.view.current();
    // The asker may rely on this node refusing whoever the saved view has removed.
    peers.identity.revoke(view.revoked_names().map(String::from));
    let has_other_tokens = credentials_digest(&view) != query.credentials_digest;
    let has_access_changed =
        view.version > query.version && (has_other_tokens || view.directory.membership != query.directory);
    let is_wanted = match query.wants {
        Wanted::Never => false,
        Wanted::IfAccessHasChanged => has_access_changed,
        Wanted::IfNewer => true,
    };
    let sends_view = is_wanted && view.version > query.version;
    let ((asker, address), mut addresses) = (&query.asker, BTreeMap::new());
    if query.wants == Wanted::IfNewer && query.ledger == peers.ledger {
        if view.node(*asker).is_some_and(|it| it.profile.name == caller) {
            peers.note_address(*asker, address);
        }
        addresses = peers.search.moved.read().clone();
        addresses.insert(peers.id, peers.peer_address.clone());
    }
    (query.ledger == peers.ledger).then_some(ViewAnswer {
        node: peers.id,
        has_access_changed,
        saved_version,
        vouched_revocations: peers.access.vouched_revocations(),
        view: sends_view.then(|| View::clone(&view)),
        addresses,
    })
}

/// A token's credential never changes. Tokens' hashes are random, so their XOR tells two sets apart.
fn credentials_digest(view: &View) -> [u8; 32] {
    view.valid_credentials().fold([0; 32], |sum, it| std::array::from_fn(|at| sum[at] ^ it.token_sha256[at]))
}

/// Asks the node at `address`, and takes its view if it sends one.
pub async fn ask(peers: &PeerViews, address: &str, wants: Wanted) -> Option<ViewAnswer> {
    try_ask(peers, address, wants).await.ok()
}

/// Like [`ask`], and says why there is no answer.
pub async fn try_ask(peers: &PeerViews, address: &str, wants: Wanted) -> io::Result<ViewAnswer> {
    let ours = peers.view.current();
    let query = ViewQuery {
        ledger: peers.ledger,
        version: ours.version,
        credentials_digest: credentials_digest(&ours),
        directory: ours.directory.membership.clone(),
        wants,
        asker: (peers.id, peers.peer_address.clone()),
    };
    let reply = timeout(ANSWER_WITHIN, peers.caller.call(address, &PeerCall::View(query).encode())).await??;
    let answer: Option<ViewAnswer> = borsh::from_slice(&reply)?;
    let mut answer = answer.ok_or_else(|| io::Error::other("a node of another ledger answers there"))?;
    if let Some(view) = answer.view.take() {
        peers.view.publish(&view);
        peers.lanes.redirect(&view.directory);
        answer.has_access_changed = false;
    }
    answer.addresses.iter().for_each(|(&id, address)| peers.note_address(id, address));
    // The caller may rely on this answer at once, so the keyring cannot wait for the task that follows the view.
    let newest = peers.view.current();
    peers.access.update_keyring(&newest);
    Ok(answer)
}

/// Finds the directory for lanes that do not hear from it. Addresses come from the directory, so a node that has missed a
/// join has none for a newcomer that leads it. This asks the members that it knows of, the seeds, and any newcomers that
/// have dialled it, in turn.
pub async fn search_for_directory(peers: Arc<PeerViews>, seeds: Vec<String>, mesh: Arc<Mesh>) {
    for turn in peers.id.0 as usize.. {
        sleep(SEARCH_EVERY).await;
        let is_silent = peers.lanes.stats().await.is_directory_silent;
        if !is_silent {
            let moved = std::mem::take(&mut *peers.search.moved.write());
            if !moved.is_empty() {
                peers.view.touch();
            }
            continue;
        }
        let view = peers.view.current();
        let others = view.nodes.iter().filter(|it| it.id != peers.id && !it.lifecycle.is_retired());
        let members = Vec::from_iter(others.map(|it| peers.search.address_of(it)));
        // One of each, since most members of an old view may be gone.
        let kinds = [&members, &seeds, &mesh.newcomers()];
        for address in kinds.iter().filter_map(|all| Some(&all[turn.checked_rem(all.len())?])) {
            // One that hangs must not hold up the next turn.
            tokio::spawn(ask_the_way(peers.clone(), address.clone()));
        }
    }
}

async fn ask_the_way(peers: Arc<PeerViews>, address: String) {
    if ask(&peers, &address, Wanted::IfNewer).await.is_some_and(|answer| answer.node != peers.id) {
        peers.search.has_compared_views.store(true, Ordering::Release);
        let directory = peers.view.current().directory.clone();
        peers.lanes.redirect(&directory);
    }
}
