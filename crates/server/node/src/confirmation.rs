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
//! | metrics, alarms, the status, the audit, traces and the list of credentials | a majority's answers within [`LEASE`], or a shard's [lease](crate::lease) |
//! | payments, their statuses and records, and the feed | a shard's lease |
//!
//! A directory may be lost for good, and shards that outlive it must still take vouches and show their payments. No token can
//! be trusted to say so, but whoever may edit the node's settings can: with `trust_saved_credentials`, having tried is enough.
//!
//! A node that requires no credentials does none of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tollgate_directory::View;
use tollgate_operator::Certainty;
use tollgate_topology::{Incarnation, NodeId};

use crate::lease::{LEASE, Lease};

/// How often the node must [note that it is awake](Confirmation::tick).
pub const TICK: Duration = Duration::from_millis(250);
/// After its start or a pause, a node tries for this long before it goes by what it has. That is time to ask the voters,
/// and also other nodes if none of those answers.
const TRY_FOR: Duration = Duration::from_secs(3);
/// How long a request waits for answers before it is refused.
const WAIT_FOR: Duration = Duration::from_secs(4);
/// How long a request for a credential waits for the first read of the archive, whose stores may still be opening.
const READ_WITHIN: Duration = Duration::from_secs(8);
/// A voter hears of a revocation, saves it and is asked about it within a second each.
const SAVED_WITHIN: Duration = Duration::from_secs(8);

/// The settings `secure` and `trust_saved_credentials`.
pub struct TokenPolicy {
    pub requires_tokens: bool,
    pub trusts_saved: bool,
}

pub struct Confirmation {
    me: NodeId,
    pub policy: TokenPolicy,
    pub view: watch::Receiver<Arc<View>>,
    state: watch::Sender<State>,
}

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

pub struct Answer {
    pub asked_at: Instant,
    pub saved_version: u64,
    /// The start that gave it, and when that start's first answer arrived.
    pub start: (Incarnation, Instant),
}

impl State {
    fn new(saved_version: u64) -> Self {
        let (answers, now) = (BTreeMap::new(), Instant::now());
        Self { answers, saved_version, started: now, archive_read_at: None, awake_since: now, last_tick: now }
    }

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
    /// `view` must still be the one on the node's disk.
    pub fn new(me: NodeId, policy: TokenPolicy, view: watch::Receiver<Arc<View>>) -> Self {
        let state = watch::Sender::new(State::new(view.borrow().version));
        Self { me, policy, view, state }
    }

    pub fn saved_version(&self) -> u64 {
        self.state.borrow().saved_version
    }

    /// The node's disk now has the credentials of this version of the view.
    pub fn note_saved(&self, version: u64) {
        self.state.send_modify(|state| state.saved_version = version);
    }

    pub fn note_answer(&self, voter: NodeId, confirming: Option<Answer>) {
        self.state.send_modify(|state| state.answers.extend(confirming.map(|answer| (voter, answer))));
    }

    /// Notes that the process is running, and forgets the answers of all but these voters.
    pub fn tick(&self, voters: &[NodeId]) {
        self.state.send_modify(|state| {
            let now = Instant::now();
            if now >= std::mem::replace(&mut state.last_tick, now) + LEASE {
                state.awake_since = now;
            }
            state.answers.retain(|id, _| voters.contains(id));
        });
    }

    /// Waits until this node or a voter has started since the archive was last read.
    pub async fn unchecked_start(&self) {
        _ = self.state.subscribe().wait_for(State::has_unchecked_start).await;
    }

    pub fn note_archive_read(&self, began: Instant) {
        self.state.send_modify(|state| state.archive_read_at = Some(began));
    }

    /// Whether a majority of the directory's voters have lately had no newer credentials.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed_by_voters() || self.is_excused()
    }

    /// The same, whatever `trust_saved_credentials` says.
    pub fn is_confirmed_by_voters(&self) -> bool {
        self.has_majority(|answer| answer.asked_at.elapsed() < LEASE)
    }

    fn has_had_time(&self) -> bool {
        let state = self.state.borrow();
        state.last_tick.elapsed() < LEASE && state.last_tick >= state.awake_since + TRY_FOR
    }

    fn is_excused(&self) -> bool {
        self.policy.trusts_saved && self.has_had_time()
    }

    /// Whether a majority of the voters have had no newer credentials when asked at or after this time.
    fn is_confirmed_since(&self, time: Instant) -> bool {
        self.has_majority(|answer| answer.asked_at >= time) || self.is_excused()
    }

    /// Waits a few seconds, and returns whether the node is that sure.
    pub async fn wait_until(&self, certainty: Certainty, lease: &Lease) -> bool {
        match certainty {
            Certainty::Confirmed => self.wait(WAIT_FOR, || lease.is_held() || self.is_confirmed()).await,
            Certainty::ConfirmedSince(time) => self.wait(WAIT_FOR, || self.is_confirmed_since(time)).await,
            Certainty::ArchiveRead if !self.policy.requires_tokens || self.policy.trusts_saved => true,
            Certainty::ArchiveRead => {
                self.wait(READ_WITHIN, || self.state.borrow().archive_read_at.is_some()).await
            }
        }
    }

    /// Waits until the revocation of this version is saved by every voter, or by a majority and the archive. Returns whether it is.
    /// `recording` ends once the archive has it.
    pub async fn save_revocation(&self, version: u64, recording: JoinHandle<()>) -> bool {
        let has_saved = |voter, since: Option<Instant>| {
            let state = self.state.borrow();
            let answer = state.answers.get(&voter).filter(|answer| Some(answer.asked_at) >= since);
            let answered = answer.map(|answer| answer.saved_version);
            Some(version) <= if voter == self.me { Some(state.saved_version) } else { answered }
        };
        let members = || self.view.borrow().directory.membership.clone();
        let by_most = async {
            let is_archived = timeout(SAVED_WITHIN, recording).await.is_ok_and(|ended| ended.is_ok());
            // A voter that answered earlier may have restarted on an old disk, and been checked against a list that lacked the hash.
            let since = Some(Instant::now());
            is_archived
                && self.wait(SAVED_WITHIN, || members().has_quorum(|voter| has_saved(voter, since))).await
        };
        let by_all = self.wait(SAVED_WITHIN, || members().voters().all(|voter| has_saved(voter.node, None)));
        tokio::select! {
            true = by_most => true,
            is_saved = by_all => is_saved,
        }
    }

    async fn wait(&self, limit: Duration, holds: impl Fn() -> bool) -> bool {
        let mut changes = self.state.subscribe();
        let until = async { while !holds() && changes.changed().await.is_ok() {} };
        timeout(limit, until).await.is_ok()
    }

    fn has_majority(&self, counts: impl Fn(&Answer) -> bool) -> bool {
        if !self.policy.requires_tokens {
            return true;
        }
        let (view, state) = (self.view.borrow().clone(), self.state.borrow());
        let members = &view.directory.membership;
        let voters = Vec::from_iter(members.voters().map(|voter| voter.node));
        members.has_quorum(|voter| {
            let answered =
                state.answers.get(&voter).filter(|answer| counts(answer)).map(|answer| answer.start.1);
            let started = if voter == self.me { Some(state.started) } else { answered };
            started.is_some_and(|started| state.has_checked(self.me, &voters, (voter, started)))
        })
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
            let mut state = State::new(0);
            let started = state.started;
            let answer = || Answer { asked_at: started, saved_version: 0, start: (Incarnation(1), started) };
            state.answers.extend(voters[1..].iter().map(|&voter| (voter, answer())));
            state.last_tick = started + running_for;
            state.archive_read_at = has_read.then_some(started);
            voters.map(|voter| state.has_checked(voters[0], &voters, (voter, state.started)))
        };
        assert_eq!(has_checked(TICK, false), [false; 3]);
        assert_eq!(has_checked(TICK, true), [true; 3]);
        assert_eq!(has_checked(TRY_FOR, false), [true; 3], "the archive may be out");
    }
}
