//! The only module that reaches inside the `raft` crate.
//!
//! `RawNode` is the interface that `raft` intends for its users, but its field `raft` is public too, and the held commit
//! cannot be built without it. [`RaftNode`] hides that field. Its methods come in three groups: those that forward to
//! `RawNode`, those that only read the internals, and those that change them. Each of the last says why Raft stays safe.
//! Check those arguments again when upgrading `raft`.

use std::collections::BTreeMap;

use raft::eraftpb::{ConfChange, ConfChangeType, ConfChangeV2, Entry, HardState, Message, MessageType};
use raft::{GetEntriesContext, INVALID_ID, RawNode, Ready, SnapshotStatus, StateRole, Storage};
use tollgate_probe::{Bug, planted};
use tollgate_topology::{Incarnation, LogHash, Membership, NodeId, ReplicaId};

use crate::ReplicaTuning;
use crate::disk::{Disk, Position};
use crate::hashes::Stamp;
use crate::log::RaftLog;
use crate::saved::SavedReplica;
use crate::timeouts::MOST_DOUBLINGS;

/// More than a replica usually takes between two writes.
const KEPT_UNSTABLE_ENTRIES: usize = 256;
const MAX_INFLIGHT_MESSAGES: usize = 64;

pub(crate) struct RaftNode<D: Disk> {
    raw: RawNode<RaftLog<D>>,
    /// The last entry that each voter has synced in its [annex](crate::annex), and the term in which it told this leader.
    annexed: BTreeMap<u64, Position>,
}

/// The supported interface of `RawNode`.
impl<D: Disk> RaftNode<D> {
    /// Starts Raft on a log whose entries are applied up to `applied`, which gave `membership`.
    pub fn start(
        tuning: &ReplicaTuning,
        saved: &SavedReplica,
        log: RaftLog<D>,
        applied: Position,
        membership: &Membership,
    ) -> Self {
        let config = raft::Config {
            id: saved.id.to_raft(),
            applied: applied.index,
            election_tick: tuning.election_ticks,
            max_election_tick: (2 * tuning.election_ticks) << MOST_DOUBLINGS,
            heartbeat_tick: tuning.heartbeat_ticks,
            pre_vote: true,
            check_quorum: true,
            // Followers learn of a commit with the next entry or heartbeat, which halves the packets.
            skip_bcast_commit: true,
            max_size_per_msg: 256 << 10,
            max_inflight_msgs: MAX_INFLIGHT_MESSAGES,
            max_committed_size_per_ready: 2 << 20,
            ..raft::Config::default()
        };
        // A checkpoint can be ahead of the saved term and commit index, since the two are written separately.
        let (term, vote) =
            if applied.term > saved.term { (applied.term, 0) } else { (saved.term, saved.vote) };
        let hard_state =
            HardState { term, vote, commit: saved.commit.max(applied.index), ..HardState::default() };
        let (log, logger) =
            (log.starting_with(hard_state, membership), slog::Logger::root(slog::Discard, slog::o!()));
        Self {
            raw: RawNode::new(&config, log, &logger).expect("the tuning is valid"),
            annexed: BTreeMap::new(),
        }
    }

    pub fn store(&self) -> &RaftLog<D> {
        self.raw.store()
    }

    pub fn mut_store(&mut self) -> &mut RaftLog<D> {
        self.raw.mut_store()
    }

    pub fn step(&mut self, message: Message) {
        let may_elect = match message.msg_type {
            MessageType::MsgRequestVoteResponse => !message.reject,
            MessageType::MsgTimeoutNow => self.is_sole_voter(),
            _ => false,
        };
        if is_stale_rejection(&self.raw.raft, &message) || (may_elect && !self.may_win()) {
            return;
        }
        // The only errors are for messages that Raft has no use for, which is the same as losing them.
        self.without_committing(|raw| _ = raw.step(message));
    }

    pub fn campaign(&mut self) {
        // A campaign that does not start is tried again at the next election timeout.
        if self.may_stand() {
            let _ = self.raw.campaign();
        }
    }

    pub fn propose(&mut self, context: Vec<u8>, data: Vec<u8>) -> raft::Result<()> {
        self.raw.propose(context, data)
    }

    /// Proposes an entry that `raft` treats as a change of membership, though only `context` says what changes.
    pub fn propose_conf_change(&mut self, context: Vec<u8>, leaves_joint: bool) -> raft::Result<()> {
        // `raft` checks only that a change is empty exactly when it ends a joint configuration.
        match leaves_joint {
            true => self.raw.propose_conf_change(context, ConfChangeV2::default()),
            false => self.raw.propose_conf_change(context, ConfChange::default()),
        }
    }

    pub fn apply_conf_change(&mut self, change: &ConfChangeV2) {
        self.without_committing(|raw| {
            _ = raw.apply_conf_change(change).expect("the leader checked the change")
        });
    }

    /// Puts back the voter that the last change has replaced by `newcomer`.
    pub fn swap_back(&mut self, old: ReplicaId, newcomer: ReplicaId) {
        let persisted = self.persisted_index();
        self.without_committing(|raw| {
            for (change_type, id) in [(ConfChangeType::AddNode, old), (ConfChangeType::RemoveNode, newcomer)]
            {
                let change = ConfChange { change_type, node_id: id.to_raft(), ..ConfChange::default() };
                raw.apply_conf_change(&change).expect("the configuration is no longer joint");
            }
            if raw.raft.id == old.to_raft() {
                raw.raft.mut_prs().get_mut(old.to_raft()).expect("it was just added").maybe_update(persisted);
            }
        });
    }

    pub fn read_index(&mut self, context: Vec<u8>) {
        self.raw.read_index(context);
    }

    pub fn transfer_leader(&mut self, to: ReplicaId) {
        self.raw.transfer_leader(to.to_raft());
    }

    pub fn report_snapshot(&mut self, to: u64, status: SnapshotStatus) {
        self.raw.report_snapshot(to, status);
    }

    pub fn has_ready(&self) -> bool {
        self.raw.has_ready()
    }

    pub fn ready(&mut self) -> Ready {
        self.raw.ready()
    }

    pub fn advance_append_async(&mut self, ready: Ready) {
        self.raw.advance_append_async(ready);
        // `raft` 0.7 would keep room for its largest burst for good (its pull request 589).
        self.raw.raft.raft_log.unstable.entries.shrink_to(KEPT_UNSTABLE_ENTRIES);
    }

    pub fn on_persist_ready(&mut self, number: u64) {
        self.without_committing(|raw| raw.on_persist_ready(number));
    }

    pub fn advance_apply_to(&mut self, index: u64) {
        self.raw.advance_apply_to(index);
    }
}

/// Whether a follower's rejection describes a log without the last entry that it has acknowledged, and so was sent before
/// that. `raft` 0.7 would go back behind that entry, and perhaps to a snapshot (its pull request 557).
///
/// Dropping it is safe because messages may be lost.
fn is_stale_rejection(raft: &raft::Raft<impl Storage>, message: &Message) -> bool {
    let is_rejection = message.msg_type == MessageType::MsgAppendResponse && message.reject;
    let lacks = |matched| {
        let is_older = |term| (1..term).contains(&message.log_term);
        message.reject_hint < matched || raft.raft_log.term(matched).is_ok_and(is_older)
    };
    is_rejection
        && message.term == raft.term
        && raft.prs().get(message.from).is_some_and(|it| lacks(it.matched))
}

/// Reading the internals, which cannot affect safety.
impl<D: Disk> RaftNode<D> {
    pub fn term(&self) -> u64 {
        self.raw.raft.term
    }

    pub fn role(&self) -> StateRole {
        self.raw.raft.state
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        let leader = self.raw.raft.leader_id;
        (leader != INVALID_ID).then(|| ReplicaId::from_raft(leader))
    }

    /// Whether this replica is a voter in the membership that it has applied.
    pub fn is_voter(&self) -> bool {
        self.raw.raft.promotable()
    }

    fn is_sole_voter(&self) -> bool {
        self.raw.raft.prs().is_singleton()
    }

    /// `raft` panics if a replica wins with an unsynced log. It counts on the requests for votes waiting for that sync. But a sole
    /// voter sends none, and a candidate that is reverted with its memory gets the answers to requests that it has yet to send.
    fn may_win(&self) -> bool {
        self.persisted_index() == self.last_index()
    }

    fn may_stand(&self) -> bool {
        self.may_win() || !self.is_sole_voter()
    }

    pub fn has_pending_conf(&self) -> bool {
        self.raw.raft.has_pending_conf()
    }

    /// Whether a leader has a change of membership or a transfer of leadership under way.
    pub fn is_changing(&self) -> bool {
        self.has_pending_conf() || self.is_handing_over()
    }

    pub fn is_handing_over(&self) -> bool {
        self.raw.raft.lead_transferee.is_some()
    }

    /// The follower to which a leader is handing over.
    pub fn successor(&self) -> Option<ReplicaId> {
        self.raw.raft.lead_transferee.map(ReplicaId::from_raft)
    }

    /// Whether a candidate has had an answer from this voter.
    pub fn has_answered(&self, voter: u64) -> bool {
        self.raw.raft.prs().votes().contains_key(&voter)
    }

    /// The context of the last read that a leader has yet to have confirmed.
    pub fn last_pending_read(&self) -> Option<Vec<u8>> {
        self.raw.raft.read_only.last_pending_request_ctx()
    }

    /// Ticks since the election timer was last reset.
    pub fn election_elapsed(&self) -> usize {
        self.raw.raft.election_elapsed
    }

    pub fn last_index(&self) -> u64 {
        self.raw.raft.raft_log.last_index()
    }

    pub fn last_position(&self) -> Position {
        Position { term: self.raw.raft.raft_log.last_term(), index: self.last_index() }
    }

    /// The term of an entry, which may have yet to be written. `None` if the log does not hold it.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.raw.raft.raft_log.term(index).ok().filter(|&term| term > 0)
    }

    pub fn commit_index(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    pub fn commit_position(&self) -> Position {
        let (index, term) = self.raw.raft.raft_log.commit_info();
        Position { term, index }
    }

    pub fn applied_index(&self) -> u64 {
        self.raw.raft.raft_log.applied
    }

    pub fn persisted_index(&self) -> u64 {
        self.raw.raft.raft_log.persisted
    }

    pub fn has_entry(&self, position: Position) -> bool {
        self.raw.raft.raft_log.match_term(position.index, position.term)
    }

    pub fn unapplied_entries(&self) -> Vec<Entry> {
        let log = &self.raw.raft.raft_log;
        log.entries(log.applied + 1, None, GetEntriesContext::empty(false))
            .expect("unapplied entries are kept")
    }

    /// The hash in the stamp of an entry that has yet to be applied.
    pub fn stamped_hash(&self, index: u64) -> Option<LogHash> {
        let unstable = &self.raw.raft.raft_log.unstable;
        let stamp = match index.checked_sub(unstable.offset) {
            Some(offset) => Stamp::of(unstable.entries.get(offset as usize)?),
            None => Stamp::of(
                &self.store().entries(index, index + 1, None, GetEntriesContext::empty(false)).ok()?[0],
            ),
        };
        Some(stamp?.hash)
    }

    /// The index of the first entry that this replica has made and not yet stamped.
    pub fn first_unstamped(&self) -> Option<u64> {
        let unstable = &self.raw.raft.raft_log.unstable;
        unstable.entries.iter().find(|entry| Stamp::of(entry).is_none()).map(|entry| entry.index)
    }

    /// The last index that a leader believes `member` to have stored.
    pub fn matched(&self, member: ReplicaId) -> u64 {
        self.raw.raft.prs().get(member.to_raft()).map_or(0, |progress| progress.matched)
    }

    /// The first entry that a leader has yet to send `member`. Until that one has answered, it is the leader's own first.
    pub fn next_to_send(&self, member: ReplicaId) -> u64 {
        self.raw.raft.prs().get(member.to_raft()).map_or(0, |progress| progress.next_idx)
    }

    /// For a leader, the last entry that a majority has synced, in logs or annexes. Zero unless that is of this term.
    pub fn index_of_majority(&self) -> u64 {
        let annexed = |id| self.annexed.get(&id).filter(|it| it.term == self.term()).map_or(0, |it| it.index);
        let index = self.reached_by_majority(|id, matched| matched.max(annexed(id)), self.commit_index());
        if self.term_at(index) == Some(self.term()) { index } else { 0 }
    }

    /// For a leader, the last entry that a majority is known to have synced outside its annexes.
    pub fn index_in_logs_of_majority(&self) -> u64 {
        self.reached_by_majority(|_, matched| matched, 0)
    }

    /// The highest index above `least` that a majority has `reached`, or else `least`.
    fn reached_by_majority(&self, reached: impl Fn(u64, u64) -> u64, least: u64) -> u64 {
        let progress = self.raw.raft.prs();
        let ends = || progress.iter().map(|(&id, it)| (id, reached(id, it.matched)));
        let is_stored =
            |&index: &u64| progress.has_quorum(&ends().filter(|it| it.1 >= index).map(|it| it.0).collect());
        ends().map(|it| it.1).filter(|&index| index > least).filter(is_stored).max().unwrap_or(least)
    }

    /// About `max_bytes` of the entries from `first` on. They are none if the log does not hold that one.
    pub fn entries_from(&self, first: u64, max_bytes: usize) -> Vec<Entry> {
        let log = &self.raw.raft.raft_log;
        log.entries(first, max_bytes as u64, GetEntriesContext::empty(false)).unwrap_or_default()
    }

    /// The term, vote and commit index to save.
    pub fn hard_state(&self) -> HardState {
        let hard_state = self.raw.raft.hard_state();
        // The commit index can run ahead of the entries handed to the disk, and a restart must find all that it covers.
        let stored = self.raw.raft.raft_log.unstable.offset - 1;
        HardState { commit: hard_state.commit.min(stored), ..hard_state }
    }
}

/// Changing the internals.
impl<D: Disk> RaftNode<D> {
    /// Makes a call, and takes back whatever a leader has committed in it. It commits only in [`Self::commit_marked`].
    ///
    /// Safe because nobody has seen that commit index, so it is as if the acknowledgements were yet to be counted. `raft` computes
    /// it afresh each time.
    fn without_committing(&mut self, call: impl FnOnce(&mut RawNode<RaftLog<D>>)) {
        let before = self.commit_index();
        call(&mut self.raw);
        let has_committed = self.role() == StateRole::Leader && self.commit_index() > before;
        if has_committed && !planted(Bug::CommitUnmarked) {
            self.raw.raft.raft_log.committed = before;
            self.raw.raft.msgs.iter_mut().for_each(|message| message.commit = message.commit.min(before));
        }
    }

    /// Has a leader commit up to an index that its witnesses have marked.
    ///
    /// Safe because a majority has synced it, and judges candidates by it.
    pub fn commit_marked(&mut self, index: u64) {
        let raft = &mut self.raw.raft;
        if index > raft.raft_log.committed {
            raft.raft_log.commit_to(index);
            if raft.should_bcast_commit() {
                raft.bcast_append();
            }
        }
    }

    /// Has a leader count the entries up to `index` as synced by `voter`, which has them in its annex.
    ///
    /// Safe by [the rules for annexes](crate::annex). Raft's own record of the voter's log stays as it is.
    pub fn note_annexed(&mut self, voter: ReplicaId, index: u64) {
        let stored = Position { term: self.term(), index };
        if let Some(progress) = self.raw.raft.mut_prs().get_mut(voter.to_raft()) {
            progress.recent_active = true;
            self.annexed.entry(voter.to_raft()).and_modify(|it| *it = stored.max(*it)).or_insert(stored);
        }
    }

    /// Has a follower add entries from an annex to the end of its log, and commit up to an index.
    ///
    /// Safe if they follow the log by their hashes, and the follower has reached their leader's term. A late append of that leader
    /// would have had the same effect, and that leader is sent no acknowledgement.
    pub fn append_borrowed(&mut self, entries: &[Entry], commit: u64) {
        assert_eq!(self.role(), StateRole::Follower, "only a follower takes another's entries");
        let log = &mut self.raw.raft.raft_log;
        log.append(entries);
        log.commit_to(commit);
    }

    /// Has a follower acknowledge its log up to `index`, once that is synced.
    ///
    /// Safe if the entries are its present leader's, which compares the hash.
    pub fn acknowledge(&mut self, leader: ReplicaId, index: u64) {
        let (msg_type, to, commit) = (MessageType::MsgAppendResponse, leader.to_raft(), self.commit_index());
        let (from, term) = (self.raw.raft.id, self.term());
        self.raw.raft.msgs.push(Message { msg_type, from, to, term, index, commit, ..Message::default() });
    }

    /// Has a leader send appends at once, after a time in which they were all dropped.
    ///
    /// Safe because a heartbeat's reply has the same effect.
    pub fn resume_appends(&mut self) {
        self.raw.raft.mut_prs().iter_mut().for_each(|(_, progress)| progress.resume());
        self.raw.raft.bcast_append();
    }

    /// Renews the log's allowance of reads, and has a leader send the entries that waited for that.
    ///
    /// Safe because a leader may send an append at any time.
    pub fn begin_turn(&mut self, paced_reads: Option<bool>) {
        let must_resume = self.store().has_put_off_a_read() && self.role() == StateRole::Leader;
        self.mut_store().begin_turn(paced_reads);
        let (old, raft) = (self.store().base().index + 1..=self.store().last_old(), &mut self.raw.raft);
        for _ in (0..MAX_INFLIGHT_MESSAGES).take_while(|_| must_resume) {
            let followers = raft.prs().iter().filter(|&(&id, it)| id != raft.id && !it.is_paused());
            let wanted = followers.map(|(&id, it)| (it.next_idx, id));
            let Some((_, follower)) = wanted.filter(|(next, _)| old.contains(next)).max() else { break };
            raft.send_append(follower);
            if raft.store().has_put_off_a_read() {
                break;
            }
        }
    }

    /// Ticks with this election timeout, in place of the one that `raft` drew from the thread's generator, which would
    /// make simulations unrepeatable. Returns whether a timer fired.
    ///
    /// Safe because Raft's safety does not depend on timing, and our reads use a quorum, not a lease.
    pub fn tick(&mut self, election_ticks: usize) -> bool {
        self.raw.raft.set_randomized_election_timeout(election_ticks);
        (self.role() == StateRole::Leader || self.may_stand()) && self.raw.tick()
    }

    /// Stamps the entries from [`Self::first_unstamped`] on, and their copies in messages. That includes the empty entry with
    /// which `raft` begins a term.
    ///
    /// Safe because `raft` does not read an entry's context, and none of these entries has been stored or sent.
    pub fn stamp_entries(&mut self, mut previous: LogHash, leader: Incarnation) {
        let raft = &mut self.raw.raft;
        let unstable = &mut raft.r.raft_log.unstable;
        for entry in unstable.entries.iter_mut().filter(|entry| Stamp::of(entry).is_none()) {
            previous = Stamp::put(entry, previous, leader);
        }
        unstable.entries_size = unstable.entries.iter().map(raft::util::entry_approximate_size).sum();
        for copy in raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut()) {
            let own =
                copy.index.checked_sub(unstable.offset).and_then(|it| unstable.entries.get(it as usize));
            if let Some(own) = own.filter(|own| own.term == copy.term) {
                copy.context = own.context.clone();
            }
        }
    }

    /// Drops the appends whose entries a later leader replaced before they were stamped.
    ///
    /// Safe because messages may be lost.
    pub fn drop_unstamped_appends(&mut self) {
        let is_stamped = |message: &Message| message.entries.iter().all(|entry| Stamp::of(entry).is_some());
        self.raw
            .raft
            .msgs
            .retain(|message| message.msg_type != MessageType::MsgAppend || is_stamped(message));
    }

    /// Advances the election timer without ever starting an election.
    ///
    /// Safe because it changes only timing.
    pub fn tick_without_campaigning(&mut self) {
        self.raw.raft.election_elapsed += 1;
    }

    /// Winds the election timer back to at most `ticks`.
    ///
    /// Safe because it changes only timing.
    pub fn cap_election_elapsed(&mut self, ticks: usize) {
        self.raw.raft.election_elapsed = self.raw.raft.election_elapsed.min(ticks);
    }

    /// Makes a follower forget its leader, so that it no longer ignores candidates on that leader's account.
    ///
    /// Safe because ignoring them only avoids needless elections. The term and the vote stay.
    pub fn forget_leader(&mut self) {
        self.raw.raft.leader_id = INVALID_ID;
    }

    /// Becomes a follower with no leader, in `term` if that is later than the current term.
    ///
    /// Safe because a restart has the same effect, and any message may bring a later term. The term never falls, and
    /// the vote is cleared only if it rises.
    pub fn step_down(&mut self, term: u64) {
        self.raw.raft.become_follower(term.max(self.term()), INVALID_ID);
    }

    /// Uses up the vote of the current term, which an earlier start may have cast already.
    ///
    /// Safe because it only withholds a vote. The vote is recorded for this replica, but is never counted: a campaign
    /// always begins a new term.
    pub fn abstain(&mut self) {
        let raft = &mut self.raw.raft;
        if raft.vote == INVALID_ID {
            raft.vote = raft.id;
        }
    }

    /// Raises the commit index to a position that another replica knows to be committed, if this log holds that
    /// entry. Returns whether it rose.
    ///
    /// Safe by Raft's log matching property: two logs with the same term at an index are equal up to that index. A
    /// candidate must then step down, since its votes may not be a majority of the membership that it will apply.
    pub fn commit_to(&mut self, committed: Position) -> bool {
        self.raw.raft.raft_log.maybe_commit(committed.index, committed.term)
    }

    /// Drops the entries from `index` on, unless one is known to be committed or has yet to be handed to the disk. Returns whether
    /// it did.
    ///
    /// They may be committed all the same, so this is safe only if a leader that has sealed lacks them.
    pub fn drop_uncommitted_from(&mut self, index: u64) -> bool {
        let log = &mut self.raw.raft.raft_log;
        let may_drop = index > log.committed && log.unstable.entries.is_empty();
        if may_drop {
            log.store.drop_from(index);
            (log.unstable.offset, log.persisted) = (index, log.persisted.min(index - 1));
        }
        may_drop
    }

    /// Forgets what `node` has acknowledged, and drops the messages that are queued for it.
    ///
    /// Safe because a new leader also starts with no knowledge of its followers' logs, the commit index never falls,
    /// and messages may be lost. It is needed because `raft` assumes that a follower never loses an entry that it
    /// acknowledged.
    pub fn forget_progress(&mut self, node: NodeId) {
        self.annexed.retain(|&id, _| ReplicaId::from_raft(id).node != node);
        let (next_index, raft) = (self.last_index() + 1, &mut self.raw.raft);
        raft.msgs.retain(|message| ReplicaId::from_raft(message.to).node != node);
        for (_, progress) in
            raft.mut_prs().iter_mut().filter(|(id, _)| ReplicaId::from_raft(**id).node == node)
        {
            progress.become_probe();
            (progress.matched, progress.committed_index, progress.next_idx) = (0, 0, next_index);
        }
    }

    /// Forgets the vote that `replica` gave this candidate, and the reads that it confirmed for this leader.
    ///
    /// Safe because it is as if those messages had been lost.
    pub fn forget_support(&mut self, replica: ReplicaId) {
        let (id, raft) = (replica.to_raft(), &mut self.raw.raft);
        raft.read_only.pending_read_index.values_mut().for_each(|read| _ = read.acks.remove(&id));
        let votes = raft.prs().votes().clone();
        raft.mut_prs().reset_votes();
        for (voter, vote) in
            votes.into_iter().filter(|(voter, _)| *voter != id || planted(Bug::KeepTwinsVote))
        {
            raft.mut_prs().record_vote(voter, vote);
        }
    }

    /// If a transfer of leadership is under way and the successor has the whole log, tells it again to campaign.
    ///
    /// Safe because `raft` has sent the same message already, and the network may duplicate any message.
    pub fn repeat_timeout_now(&mut self) {
        let is_caught_up = |&id: &u64| self.matched(ReplicaId::from_raft(id)) == self.last_index();
        if let Some(successor) = self.raw.raft.lead_transferee.filter(is_caught_up) {
            self.raw.raft.send_timeout_now(successor);
        }
    }

    /// Has a leader send its commit index now, instead of with the next entry or heartbeat.
    ///
    /// Safe because a leader may send an append at any time. The caller must be the leader.
    pub fn broadcast_commit(&mut self) {
        self.raw.raft.bcast_append();
    }
}

#[cfg(test)]
mod tests;
