//! Asking another node for its view, which works while the directory does not, or cannot be found.
//!
//! It is a call, which needs an address but no node ID. So it also reaches a node whose disk has been replaced since.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{sleep, timeout};
use tollgate_directory::{Revision, TokenPrefix, View, ViewLabel, token_prefix};
use tollgate_mesh::CallSession;
use tollgate_payment::LedgerId;
use tollgate_topology::{Incarnation, Membership, NodeId, Route};

use crate::confirmation;
use crate::node::{Node, PeerCall};

const ANSWER_WITHIN: Duration = Duration::from_secs(5);
const SEARCH_EVERY: Duration = Duration::from_secs(1);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ViewQuery {
    ledger: LedgerId,
    label: ViewLabel,
    /// With `directory`, all that decides whose tokens the asker takes.
    credentials_digest: [u8; 32],
    directory: Membership,
    revoked_digest: [u8; 32],
    wants: Wanted,
}

/// When the answer should hold the view itself, which may be large.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Wanted {
    Never,
    IfAccessHasChanged,
    IfNewer,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ViewAnswer {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Whether the node has a newer view, or one of another history, with other credentials or other members of the directory.
    pub has_access_changed: bool,
    /// The credentials on the node's disk are those of this version.
    pub saved_version: u64,
    revision: Revision,
    view: Option<View>,
    /// In place of a view that is not sent. Whichever history is the true one, these tokens are revoked.
    revoked: BTreeSet<[u8; 32]>,
    /// The node's tokens, if they differ from the asker's and its view [disputes](ViewLabel::disputes) the asker's, or is
    /// of another history that the voters confirm.
    pub rival_tokens: Option<Vec<TokenPrefix>>,
    /// For an asker that searches for the directory and cannot take the view.
    directions: Option<Directions>,
}

/// All that a node needs of a view to reach the directory, which then sends it the rest.
#[derive(BorshSerialize, BorshDeserialize)]
struct Directions {
    directory: Route,
    addresses: BTreeMap<NodeId, String>,
}

impl Directions {
    fn of(view: &View) -> Self {
        let members = view.nodes.iter().filter(|it| !it.lifecycle.is_retired());
        let addresses = members.map(|it| (it.id, it.profile.peer_address.clone())).collect();
        Self { directory: view.directory.clone(), addresses }
    }

    fn follow(self, node: &Node) {
        // Otherwise the lanes find the leader by themselves, and the route may be that of a lost history.
        let needs_route = self.directory.membership.nodes().any(|id| node.view.borrow().node(id).is_none());
        let mut has_news = false;
        for (id, address) in self.addresses {
            let is_unknown = node.view.borrow().node(id).is_none();
            has_news |=
                is_unknown && node.hinted_addresses.write().insert(id, address.clone()) != Some(address);
        }
        // The task that follows the view also writes the address book.
        node.view.send_if_modified(|_| has_news);
        if needs_route {
            node.lanes.redirect(&self.directory);
        }
    }
}

/// `None` for a node of another ledger.
pub fn answer(node: &Node, query: &ViewQuery) -> Option<ViewAnswer> {
    // Read first, so that the view is no older than what is said to be saved.
    let saved_version = node.confirmation.saved_version();
    let view = node.view.borrow().clone();
    let label = view.label();
    let has_other_tokens = credentials_digest(&view) != query.credentials_digest;
    let has_access_changed =
        !query.label.contains(&label) && (has_other_tokens || view.directory.membership != query.directory);
    let is_wanted = match query.wants {
        Wanted::Never => false,
        Wanted::IfAccessHasChanged => has_access_changed,
        Wanted::IfNewer => true,
    };
    // The asker's view may have retired the directory's members, or have other nodes under their IDs. No directions help then.
    let has_given_it_up = || label.is_ahead_by_an_era(&query.label) && is_served(node);
    let sends_view = is_wanted && (label.supersedes(&query.label) || has_given_it_up());
    let revoked = if sends_view || digest(&view.revoked) == query.revoked_digest {
        BTreeSet::new()
    } else if is_wanted {
        view.revoked.clone()
    } else {
        // An asker with the same credentials counts this answer as confirming them. There are usually none of these.
        view.credentials.iter().map(|it| it.token_sha256).filter(|it| view.revoked.contains(it)).collect()
    };
    let disputes = label.disputes(&query.label);
    // The history that the voters confirm is in use, even if the asker's has a later era.
    let is_rival = || {
        disputes
            || (!query.label.contains(&label)
                && !label.supersedes(&query.label)
                && confirmation::is_confirmed_by_voters(node))
    };
    let sends_directions =
        query.wants == Wanted::IfNewer && disputes && label.provenance.may_replace(&query.label.provenance);
    (query.ledger == node.ledger.id).then_some(ViewAnswer {
        node: node.id,
        incarnation: node.incarnation,
        has_access_changed,
        saved_version,
        revision: label.revision(),
        view: sends_view.then(|| View::clone(&view)),
        revoked,
        rival_tokens: (has_other_tokens && is_rival())
            .then(|| view.credentials.iter().map(token_prefix).collect()),
        directions: sends_directions.then(|| Directions::of(&view)),
    })
}

/// Whether a running directory serves this node, which none does if it has lost the node's era. Unlike the lanes' count of
/// unanswered reports, the voters' confirmation also runs out during a pause.
fn is_served(node: &Node) -> bool {
    node.hears_directory.load(Ordering::Relaxed) && confirmation::is_confirmed_by_voters(node)
}

/// A token's credential never changes.
fn credentials_digest(view: &View) -> [u8; 32] {
    digest(view.credentials.iter().map(|it| &it.token_sha256))
}

/// Tokens' hashes are random, so their XOR tells two sets apart.
fn digest<'a>(hashes: impl IntoIterator<Item = &'a [u8; 32]>) -> [u8; 32] {
    hashes.into_iter().fold([0; 32], |sum, hash| std::array::from_fn(|at| sum[at] ^ hash[at]))
}

/// Asks the node at `address`, and takes its view if it sends one. `session` keeps the connection for the next time.
pub async fn ask(
    node: &Node,
    session: &mut Option<CallSession>,
    address: &str,
    wants: Wanted,
) -> Option<ViewAnswer> {
    let ours = node.view.borrow().clone();
    let label = ours.label();
    let query = ViewQuery {
        ledger: node.ledger.id,
        label: label.in_brief(),
        credentials_digest: credentials_digest(&ours),
        directory: ours.directory.membership.clone(),
        revoked_digest: digest(&ours.revoked),
        wants,
    };
    let call = async {
        let mut open = match session.take() {
            Some(open) => open,
            None => CallSession::open(&node.identity, node.config.peer_ip(), address).await?,
        };
        let reply = open.call(&borsh::to_vec(&PeerCall::View(query))?).await?;
        let answer: Option<ViewAnswer> = borsh::from_slice(&reply)?;
        *session = Some(open);
        Result::<_>::Ok(answer)
    };
    let mut answer = timeout(ANSWER_WITHIN, call).await.ok()?.ok()??;
    node.publish_revocations(&answer.revoked);
    // The peer has merely been away for longer than the query could show.
    if label.has_had(answer.revision) {
        answer.rival_tokens = None;
    }
    if let Some(view) = answer.view.take() {
        node.publish_view(&view);
        node.lanes.redirect(&view.directory);
        node.lanes.set_view_version(view.version);
        answer.has_access_changed = !node.view.borrow().label().contains(&view.label());
    }
    if let Some(directions) = answer.directions.take() {
        directions.follow(node);
    }
    // The caller may rely on this answer at once, so the keyring cannot wait for the task that follows the view.
    let newest = node.view.borrow().clone();
    node.update_keyring(&newest);
    node.keyring.write().note_dispute(answer.node, ours.version, answer.rival_tokens.as_deref());
    Some(answer)
}

/// Finds the directory for lanes that do not hear from it. Addresses come from the directory, so a node that has missed a
/// join has none for a newcomer that leads it. This asks the members that it knows of, the seeds, and any newcomers that
/// have dialled it, in turn.
pub async fn search_for_directory(node: Arc<Node>) {
    for turn in node.id.0 as usize.. {
        sleep(SEARCH_EVERY).await;
        let is_silent = node.lanes.stats().await.is_directory_silent;
        node.hears_directory.store(!is_silent, Ordering::Relaxed);
        if !is_silent {
            let hints = std::mem::take(&mut *node.hinted_addresses.write());
            node.view.send_if_modified(|_| !hints.is_empty());
            continue;
        }
        let view = node.view.borrow().clone();
        let others = view.nodes.iter().filter(|it| it.id != node.id && !it.lifecycle.is_retired());
        let members = Vec::from_iter(others.map(|it| it.profile.peer_address.clone()));
        // One of each, since most members of an old view may be gone.
        let kinds = [&members, &node.config.seeds, &node.mesh.newcomers()];
        for address in kinds.iter().filter_map(|all| Some(&all[turn.checked_rem(all.len())?])) {
            // One that hangs must not hold up the next turn.
            tokio::spawn(ask_the_way(node.clone(), address.clone()));
        }
    }
}

async fn ask_the_way(node: Arc<Node>, address: String) {
    if ask(&node, &mut None, &address, Wanted::IfNewer).await.is_some_and(|answer| answer.node != node.id) {
        node.has_compared_views.get_or_init(|| ());
        let directory = node.view.borrow().directory.clone();
        node.lanes.redirect(&directory);
    }
}
