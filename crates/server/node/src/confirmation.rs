//! Whether this node's credentials are current. It may have been down, paused or cut off during a revocation.
//!
//! A revocation is not acknowledged until a majority of the directory's voters have saved a view that holds it. Every node
//! asks each voter once a second whether it has newer credentials, and takes those. So once a majority have answered, the
//! node knows every revocation that was acknowledged before it asked. That takes only running processes, and no leader,
//! so it works in a directory that waits for a vouch.
//!
//! | what is asked for | needs |
//! | --- | --- |
//! | a command that goes through the directory | nothing more: the directory judges the token |
//! | a vouch | a majority's answers since the request arrived |
//! | whole payments, the feed, the audit, traces and the list of credentials | a majority's answers within [`LEASE`] |
//! | anything else: payments, their status, metrics and alarms | those answers, or that the node has tried for them |
//!
//! The last row keeps payments going while the directory is down. No token can spend a coin.
//!
//! A directory may be lost for good, and shards that outlive it must still take vouches and show their payments. No token can
//! be trusted to say so, but whoever may edit the node's settings can: with `trust_saved_credentials`, having tried is enough.
//!
//! A node that requires no credentials does none of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tollgate_topology::NodeId;

use crate::node::Node;
use crate::peer_views::{self, Wanted};

const ASK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(250);
const TICK: Duration = Duration::from_millis(250);
/// For how long an answer counts, from when it was asked for.
const LEASE: Duration = Duration::from_secs(5);
/// After its start or a pause, a node tries for this long before it goes by what it has. That is time to ask the voters,
/// and also other nodes if none of those answers.
const TRY_FOR: Duration = Duration::from_secs(3);
/// How long a request waits for answers before it is refused.
const WAIT_FOR: Duration = Duration::from_secs(4);
/// A voter hears of a revocation, saves it and is asked about it within a second each.
const SAVED_WITHIN: Duration = Duration::from_secs(8);

pub struct Confirmation(watch::Sender<State>);

struct State {
    /// The last answer of each voter that had nothing newer.
    answers: BTreeMap<NodeId, Answer>,
    saved_version: u64,
    /// The process has run, with no pause as long as the lease, from the first of these to the second.
    awake_since: Instant,
    last_tick: Instant,
}

struct Answer {
    asked_at: Instant,
    saved_version: u64,
}

impl Confirmation {
    /// `saved_version` is that of the view on the node's disk.
    pub fn new(saved_version: u64) -> Self {
        let (answers, now) = (BTreeMap::new(), Instant::now());
        Self(watch::Sender::new(State { answers, saved_version, awake_since: now, last_tick: now }))
    }

    pub fn saved_version(&self) -> u64 {
        self.0.borrow().saved_version
    }

    /// The node's disk now has the credentials of this version of the view.
    pub fn note_saved(&self, version: u64) {
        self.0.send_modify(|state| state.saved_version = version);
    }
}

/// Whether a majority of the directory's voters have lately had no newer credentials.
pub fn is_confirmed(node: &Node) -> bool {
    has_majority(node, true, |answer| answer.asked_at.elapsed() < LEASE) || is_excused(node)
}

/// Whether the credentials are confirmed, or the node has had time to get newer ones from anybody that it can reach.
pub fn has_tried(node: &Node) -> bool {
    node.config.secure && has_had_time(node) || is_confirmed(node)
}

fn has_had_time(node: &Node) -> bool {
    let state = node.confirmation.0.borrow();
    state.last_tick.elapsed() < LEASE && state.last_tick >= state.awake_since + TRY_FOR
}

fn is_excused(node: &Node) -> bool {
    node.config.trust_saved_credentials && has_had_time(node)
}

/// Whether a majority of the voters have had no newer credentials when asked at or after this time.
pub fn is_confirmed_since(node: &Node, time: Instant) -> bool {
    has_majority(node, true, |answer| answer.asked_at >= time) || is_excused(node)
}

/// Waits a few seconds for one of the conditions above, and returns whether it holds.
pub async fn wait_until(node: &Node, holds: impl Fn(&Node) -> bool) -> bool {
    wait(node, WAIT_FOR, holds).await
}

/// Waits until a majority of the voters have saved the credentials of this version, and returns whether they have.
pub async fn wait_until_saved(node: &Node, version: u64) -> bool {
    let is_saved = |node: &Node| {
        has_majority(node, node.confirmation.saved_version() >= version, |answer| {
            answer.saved_version >= version
        })
    };
    wait(node, SAVED_WITHIN, is_saved).await
}

async fn wait(node: &Node, limit: Duration, holds: impl Fn(&Node) -> bool) -> bool {
    let mut changes = node.confirmation.0.subscribe();
    let until = async { while !holds(node) && changes.changed().await.is_ok() {} };
    timeout(limit, until).await.is_ok()
}

fn has_majority(node: &Node, counts_itself: bool, counts: impl Fn(&Answer) -> bool) -> bool {
    if !node.config.secure {
        return true;
    }
    let (view, state) = (node.view.borrow().clone(), node.confirmation.0.borrow());
    let is_counted =
        |voter| if voter == node.id { counts_itself } else { state.answers.get(&voter).is_some_and(&counts) };
    view.directory.membership.has_quorum(is_counted)
}

/// Keeps one task asking each of the directory's other voters.
pub async fn follow_voters(node: Arc<Node>) {
    if node.config.trust_saved_credentials {
        tracing::warn!("`trust_saved_credentials` is set, so a revoked admin may be able to vouch here");
    }
    let mut tasks = BTreeMap::<NodeId, AbortHandle>::new();
    loop {
        let view = node.view.borrow().clone();
        let voters =
            Vec::from_iter(view.directory.membership.voters().map(|it| it.node).filter(|id| *id != node.id));
        tasks.extract_if(.., |id, _| !voters.contains(id)).for_each(|(_, task)| task.abort());
        for voter in voters.iter().filter_map(|id| view.node(*id)) {
            let ask = || keep_asking(node.clone(), voter.id, voter.profile.peer_address.clone());
            tasks.entry(voter.id).or_insert_with(|| tokio::spawn(ask()).abort_handle());
        }
        node.confirmation.0.send_modify(|state| {
            let now = Instant::now();
            if now >= std::mem::replace(&mut state.last_tick, now) + LEASE {
                state.awake_since = now;
            }
            state.answers.retain(|id, _| voters.contains(id));
        });
        sleep(TICK).await;
    }
}

async fn keep_asking(node: Arc<Node>, voter: NodeId, address: String) {
    let (mut session, mut is_behind) = (None, true);
    loop {
        // A change usually arrives in an update within the second. That is far cheaper than a whole view for every node.
        let wants = if is_behind { Wanted::IfAccessHasChanged } else { Wanted::Never };
        let asked_at = Instant::now();
        let answer = peer_views::ask(&node, &mut session, &address, wants).await;
        is_behind = answer.as_ref().is_none_or(|answer| answer.has_access_changed);
        if let Some(answer) = answer.as_ref().filter(|answer| answer.node == voter && !is_behind) {
            let answer = Answer { asked_at, saved_version: answer.saved_version };
            node.confirmation.0.send_modify(|state| _ = state.answers.insert(voter, answer));
        }
        sleep(if answer.is_some() { ASK_EVERY } else { RETRY_AFTER }).await;
    }
}
