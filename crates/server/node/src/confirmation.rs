//! Whether an operator's token can be judged while no shard gives a [lease](crate::lease), as when the witnesses are down.
//!
//! A revocation is not acknowledged until a majority of the directory's voters have saved a view that holds it. Every node
//! asks each voter once a second whether it has newer credentials, and takes those. A voter's disk may have gone back in
//! time, so it **vouches** only if it has held a lease since it started. That told it of every earlier revocation. So once a
//! majority vouch for the same revocations as the node's, it knows all that were acknowledged before it asked. That takes only
//! running processes, and no leader.
//!
//! | what is asked for | needs |
//! | --- | --- |
//! | records, a call of the feed, and the index's question about a token | a shard's answer, [asked for anew](crate::lease::renew_now) |
//! | payments and their statuses, the ledger's details and leaders, the audit, traces and the list of credentials | a shard's lease |
//! | metrics, alarms and the status | that, or a majority that has vouched within [`LEASE`], or a signature by `ca.key` |
//! | a command that goes through the directory | the same, and the directory judges the token again |
//! | abandoning witnesses, or rebuilding shards | none of this, but [a signature](tollgate_pki::Challenge) by `ca.key` |
//!
//! A node that requires no credentials does none of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use tollgate_directory::View;
use tollgate_operator::Certainty;
use tollgate_process::Stopwatch;
use tollgate_topology::NodeId;

use crate::lease::{LEASE, Lease};

/// How long a request waits for answers before it is refused.
const WAIT_FOR: Duration = Duration::from_secs(4);
/// A voter hears of a revocation, saves it and is asked about it within a second each.
const SAVED_WITHIN: Duration = Duration::from_secs(8);

pub struct Confirmation {
    me: NodeId,
    /// The setting `secure`.
    pub requires_tokens: bool,
    pub view: watch::Receiver<Arc<View>>,
    state: watch::Sender<State>,
}

struct State {
    /// The last answer of each voter that had nothing newer.
    answers: BTreeMap<NodeId, Answer>,
    saved_version: u64,
}

#[derive(Clone, Copy)]
pub struct Answer {
    pub asked_at: Stopwatch,
    pub saved_version: u64,
    pub vouches: bool,
}

impl Confirmation {
    /// `view` must still be the one on the node's disk.
    pub fn new(me: NodeId, requires_tokens: bool, view: watch::Receiver<Arc<View>>) -> Self {
        let state = State { answers: BTreeMap::new(), saved_version: view.borrow().version };
        Self { me, requires_tokens, view, state: watch::Sender::new(state) }
    }

    pub fn saved_version(&self) -> u64 {
        self.state.borrow().saved_version
    }

    /// The node's disk now has the credentials of this version of the view.
    pub fn note_saved(&self, version: u64) {
        self.state.send_modify(|state| state.saved_version = version);
    }

    pub fn note_answer(&self, voter: NodeId, answer: Answer) {
        self.state.send_modify(|state| _ = state.answers.insert(voter, answer));
    }

    /// Forgets the answers of all but these voters. It also has those who wait look at the lease again.
    pub fn tick(&self, voters: &[NodeId]) {
        self.state.send_modify(|state| state.answers.retain(|id, _| voters.contains(id)));
    }

    /// Whether a majority of the directory's voters have lately had no newer credentials.
    pub fn is_confirmed(&self) -> bool {
        self.has_majority(false, |_| true)
    }

    /// Waits a few seconds, and returns whether the node is that sure.
    pub async fn wait_until(&self, certainty: Certainty, lease: &Lease) -> bool {
        let is_sure = || match certainty {
            Certainty::Leased => !self.requires_tokens || lease.is_held(),
            Certainty::Confirmed => lease.is_held() || self.has_majority(lease.was_held(), |it| it.vouches),
        };
        self.wait(WAIT_FOR, is_sure).await
    }

    /// Waits until a majority of the voters have saved the view of this version. Returns whether they have.
    pub async fn save_revocation(&self, version: u64) -> bool {
        self.wait(SAVED_WITHIN, || self.has_majority(false, |answer| answer.saved_version >= version)).await
    }

    async fn wait(&self, limit: Duration, holds: impl Fn() -> bool) -> bool {
        let mut changes = self.state.subscribe();
        let until = async { while !holds() && changes.changed().await.is_ok() {} };
        timeout(limit, until).await.is_ok()
    }

    /// Counts the answers of the last [`LEASE`], and the node's own, in which it `vouches` or not.
    fn has_majority(&self, vouches: bool, counts: impl Fn(Answer) -> bool) -> bool {
        if !self.requires_tokens {
            return true;
        }
        let (view, state) = (self.view.borrow().clone(), self.state.borrow());
        let own = Answer { asked_at: Stopwatch::start(), saved_version: state.saved_version, vouches };
        let counts = |answer: Answer| answer.asked_at.elapsed() < LEASE && counts(answer);
        let answer_of = |voter| if voter == self.me { Some(own) } else { state.answers.get(&voter).copied() };
        view.directory.membership.has_quorum(|voter| answer_of(voter).is_some_and(counts))
    }
}
