//! Whether this node's credentials are current. It may have been down, paused or cut off during a revocation.
//!
//! A revocation is not acknowledged until a majority of the directory's voters have saved a view that holds it. Every node
//! asks each voter once a second whether it has newer credentials, and takes those. So once a majority have answered, the
//! node knows every revocation that was acknowledged before it asked. That takes only running processes, and no leader,
//! so it works in a directory that waits for a vouch.
//!
//! A voter may have started on an old disk, and have forgotten a revocation that it had saved. So a revocation must also be
//! saved by every voter or by the archive. And a start of a voter counts only once, since that start, the asker has heard from
//! every other voter or has read the archive. After a cold restore only the archive knows, so the voters alone are not enough until
//! the asker has read it once, or has tried for [`TRY_FOR`].
//!
//! | what is asked for | needs |
//! | --- | --- |
//! | a command that goes through the directory | nothing more: the directory judges the token |
//! | a new credential, which would outlast the outage | also that the node has read the archive since its start |
//! | a vouch | a majority's answers since the request arrived |
//! | whole payments, the feed, the audit, traces and the list of credentials | a majority's answers within [`LEASE`] |
//! | anything else: payments, their status, metrics and alarms | those answers, or that the node has tried for them |
//!
//! The last row keeps payments going while the directory is down. No token can spend a coin. It leaves out a token that a peer
//! lacks in another history of the directory, unless this node can tell that its own is the later one.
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
use tollgate_topology::{Incarnation, NodeId};

use crate::archive::{read_revocations, record_revocation};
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
/// How long a request for a credential waits for the first read of the archive, whose stores may still be opening.
const READ_WITHIN: Duration = Duration::from_secs(8);
/// A voter hears of a revocation, saves it and is asked about it within a second each.
const SAVED_WITHIN: Duration = Duration::from_secs(8);

pub struct Confirmation(watch::Sender<State>);

struct State {
    /// The last answer of each voter that had nothing newer.
    answers: BTreeMap<NodeId, Answer>,
    saved_version: u64,
    started: Instant,
    /// When the last successful read of the archive's revocations began.
    archive_read_at: Option<Instant>,
    /// The process has run, with no pause as long as the lease, from the first of these to the second.
    awake_since: Instant,
    last_tick: Instant,
}

struct Answer {
    asked_at: Instant,
    saved_version: u64,
    /// The start that gave it, and when that start's first answer arrived.
    start: (Incarnation, Instant),
}

impl State {
    /// Whether the archive, or every voter but this one, has been asked since this one started.
    fn has_checked(&self, me: NodeId, voters: &[NodeId], (voter, started): (NodeId, Instant)) -> bool {
        let has_answered = |other| self.answers.get(other).is_some_and(|it| it.asked_at >= started);
        let has_tried_archive = self.archive_read_at.is_some() || self.last_tick >= self.started + TRY_FOR;
        self.archive_read_at >= Some(started)
            || has_tried_archive
                && voters.iter().filter(|&&other| other != me && other != voter).all(has_answered)
    }

    fn has_unchecked_start(&self) -> bool {
        let starts = self.answers.values().map(|answer| answer.start.1).chain([self.started]);
        self.archive_read_at < starts.max()
    }
}

impl Confirmation {
    /// `saved_version` is that of the view on the node's disk.
    pub fn new(saved_version: u64) -> Self {
        let (answers, now) = (BTreeMap::new(), Instant::now());
        Self(watch::Sender::new(State {
            answers,
            saved_version,
            started: now,
            archive_read_at: None,
            awake_since: now,
            last_tick: now,
        }))
    }

    pub fn saved_version(&self) -> u64 {
        self.0.borrow().saved_version
    }

    /// The node's disk now has the credentials of this version of the view.
    pub fn note_saved(&self, version: u64) {
        self.0.send_modify(|state| state.saved_version = version);
    }

    /// A voter's last confirmation lasts for its lease, unless the voter `disputes` this node's tokens.
    fn note_answer(&self, voter: NodeId, confirming: Option<Answer>, disputes: bool) {
        if let Some(answer) = confirming {
            self.0.send_modify(|state| _ = state.answers.insert(voter, answer));
        } else if disputes {
            self.0.send_modify(|state| _ = state.answers.remove(&voter));
        }
    }
}

/// Whether a majority of the directory's voters have lately had no newer credentials.
pub fn is_confirmed(node: &Node) -> bool {
    is_confirmed_by_voters(node) || is_excused(node)
}

/// The same, whatever `trust_saved_credentials` says.
pub fn is_confirmed_by_voters(node: &Node) -> bool {
    has_majority(node, |answer| answer.asked_at.elapsed() < LEASE)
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
    has_majority(node, |answer| answer.asked_at >= time) || is_excused(node)
}

/// Waits a few seconds for one of the conditions above, and returns whether it holds.
pub async fn wait_until(node: &Node, holds: impl Fn(&Node) -> bool) -> bool {
    wait(node, WAIT_FOR, holds).await
}

/// Waits until the node has read the archive's revocations since its start, and returns whether it has.
pub async fn wait_for_archive(node: &Node) -> bool {
    let has_read = |node: &Node| node.confirmation.0.borrow().archive_read_at.is_some();
    !node.config.secure || node.config.trust_saved_credentials || wait(node, READ_WITHIN, has_read).await
}

/// Waits until the revocation of this version is saved by every voter, or by a majority and the archive. Returns whether it is.
pub async fn save_revocation(node: &Node, version: u64, token_sha256: [u8; 32]) -> bool {
    if !node.config.secure {
        return true;
    }
    let has_saved = |voter, since: Option<Instant>| {
        let state = node.confirmation.0.borrow();
        let answer = state.answers.get(&voter).filter(|answer| Some(answer.asked_at) >= since);
        let answered = answer.map(|answer| answer.saved_version);
        Some(version) <= if voter == node.id { Some(state.saved_version) } else { answered }
    };
    let members = || node.view.borrow().directory.membership.clone();
    let recording = record_revocation(node, token_sha256);
    let by_most = async {
        let is_archived = timeout(SAVED_WITHIN, recording).await.is_ok_and(|ended| ended.is_ok());
        // A voter that answered earlier may have restarted on an old disk, and been checked against a list that lacked the hash.
        let since = Some(Instant::now());
        is_archived
            && wait(node, SAVED_WITHIN, |_| members().has_quorum(|voter| has_saved(voter, since))).await
    };
    let by_all = wait(node, SAVED_WITHIN, |_| members().voters().all(|voter| has_saved(voter.node, None)));
    tokio::select! {
        true = by_most => true,
        is_saved = by_all => is_saved,
    }
}

async fn wait(node: &Node, limit: Duration, holds: impl Fn(&Node) -> bool) -> bool {
    let mut changes = node.confirmation.0.subscribe();
    let until = async { while !holds(node) && changes.changed().await.is_ok() {} };
    timeout(limit, until).await.is_ok()
}

fn has_majority(node: &Node, counts: impl Fn(&Answer) -> bool) -> bool {
    if !node.config.secure {
        return true;
    }
    let (view, state) = (node.view.borrow().clone(), node.confirmation.0.borrow());
    let members = &view.directory.membership;
    let voters = Vec::from_iter(members.voters().map(|voter| voter.node));
    members.has_quorum(|voter| {
        let answered = state.answers.get(&voter).filter(|answer| counts(answer)).map(|answer| answer.start.1);
        let started = if voter == node.id { Some(state.started) } else { answered };
        started.is_some_and(|started| state.has_checked(node.id, &voters, (voter, started)))
    })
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

/// Reads the archive's revocations at this node's start, and whenever a voter turns out to have started.
pub async fn check_new_starts(node: Arc<Node>) {
    let mut changes = node.confirmation.0.subscribe();
    while changes.wait_for(State::has_unchecked_start).await.is_ok() {
        let began = Instant::now();
        if !read_revocations(&node).await {
            sleep(RETRY_AFTER).await;
            continue;
        }
        node.confirmation.0.send_modify(|state| state.archive_read_at = Some(began));
    }
}

async fn keep_asking(node: Arc<Node>, voter: NodeId, address: String) {
    let (mut session, mut is_behind, mut start) = (None, true, None);
    loop {
        // A change usually arrives in an update within the second. That is far cheaper than a whole view for every node.
        let wants = if is_behind { Wanted::IfAccessHasChanged } else { Wanted::Never };
        let asked_at = Instant::now();
        let answer = peer_views::ask(&node, &mut session, &address, wants).await;
        is_behind = answer.as_ref().is_none_or(|answer| answer.has_access_changed);
        let confirming = answer.as_ref().filter(|answer| answer.node == voter && !is_behind).map(|answer| {
            let first = start.filter(|&(known, _)| known == answer.incarnation);
            let start = *start.insert(first.unwrap_or((answer.incarnation, Instant::now())));
            Answer { asked_at, saved_version: answer.saved_version, start }
        });
        let disputes = answer.as_ref().is_some_and(|answer| answer.rival_tokens.is_some());
        node.confirmation.note_answer(voter, confirming, disputes);
        sleep(if answer.is_some() { ASK_EVERY } else { RETRY_AFTER }).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a cold restore, every voter answers at once, and none of them knows of a revocation.
    #[test]
    fn voters_do_not_outrun_the_first_read_of_the_archive() {
        let voters = [1, 2, 3].map(NodeId);
        let has_checked = |running_for, has_read: bool| {
            let confirmation = Confirmation::new(0);
            confirmation.0.send_modify(|state| {
                let started = state.started;
                let answer =
                    || Answer { asked_at: started, saved_version: 0, start: (Incarnation(1), started) };
                state.answers.extend(voters[1..].iter().map(|&voter| (voter, answer())));
                state.last_tick = started + running_for;
                state.archive_read_at = has_read.then_some(started);
            });
            let state = confirmation.0.borrow();
            voters.map(|voter| state.has_checked(voters[0], &voters, (voter, state.started)))
        };
        assert_eq!(has_checked(TICK, false), [false; 3]);
        assert_eq!(has_checked(TICK, true), [true; 3]);
        assert_eq!(has_checked(TRY_FOR, false), [true; 3], "the archive may be out");
    }

    #[test]
    fn a_voter_that_disputes_the_tokens_ends_its_confirmation_before_the_lease_does() {
        let (confirmation, voter, now) = (Confirmation::new(0), NodeId(1), Instant::now());
        let counts_after = |confirming, disputes| {
            confirmation.note_answer(voter, confirming, disputes);
            confirmation.0.borrow().answers.contains_key(&voter)
        };
        let answer = Answer { asked_at: now, saved_version: 0, start: (Incarnation(1), now) };
        assert!(counts_after(Some(answer), false));
        assert!(counts_after(None, false), "the voter is only silent, or ahead");
        assert!(!counts_after(None, true));
    }
}
