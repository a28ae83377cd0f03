//! The replicas of one lane, and what has to be decided among them.
//!
//! Invariants:
//! 1. A lane holds at most one replica or tombstone of a group.
//! 2. A replica that a child pins (see `split`) takes no checkpoint, installs no snapshot and is not deleted.
//! 3. History stays while any replica here needs it, now or after a restart.

mod envelopes;
mod recover;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupChange, GroupId, IdRange, Membership, NodeId, Now, Route};

pub use self::recover::FoundingGroup;
use crate::disk::{Cursor, Disk, DiskDone, DiskJob, LogWrite};
use crate::io::{HostContext, encode};
use crate::message::{Envelope, Payload};
use crate::replica::{NewGroup, Replica, SavedGroup, Tombstone};
use crate::{ReplicaMessage, ReplicaStatus, StateMachine};

pub struct MultiRaft<M, D: Disk> {
    io: HostContext<D>,
    /// Makes the empty machine of a group, for a checkpoint to be loaded into.
    new_machine: Box<dyn Fn(GroupId, IdRange) -> M>,
    replicas: BTreeMap<GroupId, Replica<M, D>>,
    tombstones: BTreeMap<GroupId, Tombstone>,
    /// The newest members of each group, as others tell it. Unlike a tombstone, it does not rest on this disk.
    membership_hints: BTreeMap<GroupId, Membership>,
    next_tick: Now,
    /// Reads of a checkpoint for another replica, by token, each with the letter that asked.
    piece_reads: BTreeMap<u64, (Envelope, u64, Cursor)>,
    /// Groups whose checkpoint can go once this log job is synced.
    pending_destroys: VecDeque<(u64, GroupId)>,
    /// The ranges of the shards that the cluster was formed with. Every later shard lies in one, and shares its lane.
    founding_ranges: Vec<IdRange>,
    /// Ranges whose history is to be freed, but for the parts that some replica here still needs.
    unneeded: Vec<IdRange>,
}

/// Word that another process has started as this node, after this one had rejoined.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Superseded {
    pub group: GroupId,
    /// The node that said so.
    pub witness: NodeId,
}

impl<M: StateMachine, D: Disk> MultiRaft<M, D> {
    pub fn disk_done(&mut self, now: Now, done: DiskDone) {
        let io = &mut self.io;
        io.now = now;
        match done {
            DiskDone::Logged { sequence } => self.logged(sequence),
            DiskDone::PieceWritten { group, token } => {
                if let Some(replica) = self.replicas.get_mut(&group) {
                    replica.piece_written(io, token);
                }
            }
            DiskDone::CheckpointFinished { group, token } => {
                let Some(replica) = self.replicas.get_mut(&group) else { return };
                let is_snapshot = replica.job.fetch().is_some();
                replica.checkpoint_finished(io, token);
                if is_snapshot {
                    // It may have leapt over a split, leaving the child's history here without the child.
                    self.sweep_history(group);
                }
            }
            DiskDone::PieceRead { group, token, read } => {
                if let Some((envelope, index, cursor)) = self.piece_reads.remove(&token) {
                    io.reply(group, &envelope, Payload::Piece { index, cursor, read });
                }
            }
        }
    }

    /// Void unless this host leads the group.
    pub fn order(&mut self, now: Now, order: GroupChange) {
        self.io.now = now;
        if let Some(replica) = self.replicas.get_mut(&order.group) {
            replica.take_order(&mut self.io, order);
        }
    }

    /// A replica that these members have removed is deleted, and one that is rejoining must hear from them.
    pub fn learn_membership(&mut self, group: GroupId, membership: &Membership) {
        // Version zero may be a range map's guess.
        if membership.version <= self.membership_hints.get(&group).map_or(0, |known| known.version) {
            return;
        }
        self.membership_hints.insert(group, membership.clone());
        if let Some(replica) = self.replicas.get_mut(&group) {
            replica.learn_membership(&mut self.io, membership);
        }
    }

    /// Names the nodes that a starting replica asks whether its group has moved on.
    pub fn set_non_members(&mut self, nodes: Vec<NodeId>) {
        self.io.non_members = nodes;
    }

    /// Called once, at the start. It also frees the history that a crash kept an earlier start from freeing.
    pub fn set_founding_ranges(&mut self, ranges: Vec<IdRange>) {
        self.founding_ranges = ranges;
        for group in Vec::from_iter(self.replicas.keys().chain(self.tombstones.keys()).copied()) {
            self.sweep_history(group);
        }
    }

    /// Somebody's map has a leader of this term. A leader of an earlier one steps down into it, so that maps,
    /// which take only later terms, recover even after a whole group was restored from old disks.
    pub fn learn_term(&mut self, group: GroupId, term: u64) {
        if let Some(replica) = self.replicas.get_mut(&group) {
            replica.learn_term(&self.io, term);
        }
    }

    /// For this long, a replica that is rejoining does not wait for voters that stay silent. If this disk
    /// is in truth an old one, that can lose acknowledged payments. So it does nothing after a torn write,
    /// of which no operator can know whether it was acknowledged.
    /// It ends with this start, or on word of another.
    pub fn vouch(&mut self, now: Now, duration: Duration) {
        self.take_vouch(None, now + duration);
    }

    /// Like [`MultiRaft::vouch`], but for one replica that is here now. It does not cover the children of its splits.
    pub fn vouch_for_group(&mut self, now: Now, group: GroupId, duration: Duration) {
        if self.replicas.contains_key(&group) {
            self.take_vouch(Some(group), now + duration);
        }
    }

    fn take_vouch(&mut self, group: Option<GroupId>, until: Now) {
        if self.io.disk.has_torn_write() && !planted(Bug::VouchForTorn) {
            reached("rejoin: a vouch refused after a torn write");
            return tracing::warn!("refusing a vouch, since the log may have lost a synced write");
        }
        self.io.vouches.add(group, until);
    }

    pub fn has_torn_write(&self) -> bool {
        self.io.disk.has_torn_write()
    }

    /// If so, the process must end. Safety does not rest on that: those who know of the later start refuse this one.
    pub fn superseded(&self) -> Option<Superseded> {
        self.io.superseded
    }

    /// Gives away every leadership, and takes none from now on.
    pub fn hand_over(&mut self) {
        self.io.stopping = true;
    }

    /// Does all that can be done now: timers, Raft, applying, disk jobs. Returns the messages to send.
    pub fn poll(&mut self, now: Now) -> impl Iterator<Item = (NodeId, ReplicaMessage)> {
        self.io.now = now;
        // Ticks that were missed are not made up: after a pause, a follower first listens for its leader.
        if now >= self.next_tick {
            self.next_tick = now + self.io.tuning.tick;
            self.io.recent_log_bytes /= 1.0 + self.io.tuning.tick.as_secs_f64();
            self.replicas.values_mut().for_each(|replica| replica.tick(&mut self.io));
            self.close_splits();
            self.schedule_checkpoints();
            self.destroy_removed();
            self.forget_history();
        }
        let mut new_groups = Vec::new();
        for replica in self.replicas.values_mut() {
            replica.poll(&mut self.io);
            new_groups.append(&mut replica.new_groups);
        }
        new_groups.into_iter().for_each(|new_group| self.initialize_group(new_group));
        self.submit_writes();
        self.io.outbox.drain(..)
    }

    /// When to poll again if nothing arrives.
    pub fn deadline(&self) -> Now {
        let deadlines = self.replicas.values().filter_map(|replica| replica.deadline(&self.io.tuning));
        deadlines.fold(self.next_tick, Now::min)
    }

    pub fn machine_mut(&mut self, group: GroupId) -> Option<&mut M> {
        self.replicas.get_mut(&group)?.machine_mut()
    }

    pub fn machines_mut(&mut self) -> impl Iterator<Item = (GroupId, &mut M)> {
        self.replicas.iter_mut().filter_map(|(group, it)| Some((*group, it.machine_mut()?)))
    }

    pub fn machine(&self, group: GroupId) -> Option<&M> {
        Some(&self.replicas.get(&group)?.state()?.machine)
    }

    /// What the replica here knows of its group.
    pub fn route(&self, group: GroupId) -> Option<Route> {
        self.replicas.get(&group)?.route()
    }

    /// The shard here that starts closest below `prefix` and has not split it off.
    pub fn shard_covering(&self, prefix: u32) -> Option<GroupId> {
        let below = self.replicas.range(..=GroupId::shard(prefix, u8::MAX)).rev();
        let mut with_state =
            below.filter(|(_, it)| !it.is_removed()).filter_map(|(group, it)| Some((group, it.state()?)));
        with_state.find(|(_, state)| state.range.contains_prefix(prefix)).map(|(group, _)| *group)
    }

    pub fn statuses(&self) -> impl Iterator<Item = ReplicaStatus> {
        self.replicas.values().filter(|replica| !replica.is_removed()).map(Replica::status)
    }

    pub fn leads(&self, group: GroupId) -> bool {
        self.replicas.get(&group).is_some_and(Replica::is_serving)
    }

    fn submit_writes(&mut self) {
        if self.io.writes.is_empty() {
            return;
        }
        let sequence = self.io.sequence;
        self.io.disk.submit(DiskJob::Log { sequence, writes: std::mem::take(&mut self.io.writes) });
        self.io.sequence += 1;
        if planted(Bug::AckBeforeSync) {
            self.logged(sequence);
        }
    }

    fn logged(&mut self, sequence: u64) {
        self.io.logged = self.io.logged.max(sequence);
        while let Some((_, group)) = self.pending_destroys.pop_front_if(|pending| pending.0 <= sequence) {
            self.io.disk.submit(DiskJob::DeleteCheckpoint(group));
            self.sweep_history(group);
        }
        self.replicas.values_mut().for_each(|replica| replica.logged(&mut self.io));
    }

    fn is_pinned(&self, group: GroupId) -> bool {
        self.replicas.values().any(|replica| replica.pins(group))
    }

    /// One checkpoint at a time, the most urgent first.
    fn schedule_checkpoints(&mut self) {
        let free: Vec<GroupId> =
            self.replicas.keys().copied().filter(|&group| !self.is_pinned(group)).collect();
        let mut most_urgent = None;
        for group in free {
            let replica = self.replicas.get_mut(&group).expect("it was just listed");
            replica.finish_fetch(&self.io);
            let urgency = replica.checkpoint_urgency(&self.io);
            if urgency >= most_urgent.map_or(1.0, |(_, urgency)| urgency) {
                most_urgent = Some((group, urgency));
            }
        }
        self.io.checkpoint_awaited = most_urgent.is_some_and(|(_, urgency)| urgency == f64::MAX);
        if let Some((group, _)) = most_urgent
            && self.replicas.values().all(|replica| replica.job.capture().is_none())
        {
            self.replicas.get_mut(&group).expect("it was just listed").begin_capture(&mut self.io);
        }
    }

    fn initialize_group(&mut self, new_group: NewGroup<M>) {
        let group = new_group.group;
        if !self.replicas.contains_key(&group) && !self.tombstones.contains_key(&group) {
            let member = new_group
                .state
                .membership
                .on(self.io.node)
                .expect("a new shard has its source shard's members");
            self.create_uninitialized(group, member.id, false, new_group.starts.clone());
        }
        // If the child has already left this node, nothing else would free its share of the parent's history.
        self.unneeded.extend(new_group.source.map(|_| new_group.state.range));
        if let Some(replica) = self.replicas.get_mut(&group) {
            replica.initialize(&mut self.io, new_group);
        }
    }

    /// A child has committed an entry if its replica here has applied one, or if it has changed its members.
    fn close_splits(&mut self) {
        let new_shard_has_committed = |source: &&Replica<M, D>| {
            let (Some(split), Some(members)) = (source.open_split(), source.membership()) else {
                return false;
            };
            let new_shard = source.group.new_shard_at(split.at);
            let state = self.replicas.get(&new_shard).and_then(|it| it.state());
            state.is_some_and(|state| state.applied.index > split.position.index)
                || self.membership(new_shard).version > members.version
        };
        let sources: Vec<GroupId> =
            self.replicas.values().filter(new_shard_has_committed).map(|it| it.group).collect();
        for group in sources {
            self.replicas.get_mut(&group).expect("it was just listed").close_split(&self.io);
        }
    }

    fn insert_replica(&mut self, mut replica: Replica<M, D>) {
        if let Some(membership) = self.membership_hints.get(&replica.group) {
            replica.learn_membership(&mut self.io, membership);
        }
        assert!(
            !self.tombstones.contains_key(&replica.group),
            "a group has a replica or a tombstone, not both"
        );
        let earlier = self.replicas.insert(replica.group, replica);
        assert!(earlier.is_none(), "a lane holds one replica of a group");
    }

    fn destroy_removed(&mut self) {
        let due = |replica: &&Replica<M, D>| replica.is_removed() && !self.is_pinned(replica.group);
        let Some(replica) = self.replicas.values().find(due) else { return };
        let (group, tombstone) =
            (replica.group, Tombstone { id: replica.id, recovery_state: replica.recovery_state() });
        tracing::info!(%group, "deleting a replica that was removed");
        reached("move: a replica destroyed");
        self.delete(group);
        self.io.writes.push(LogWrite::State(group, encode(&SavedGroup::Removed(tombstone.clone()))));
        self.tombstones.insert(group, tombstone);
    }

    /// Deletes an unpinned replica. The caller saves what takes its place, in the same log job.
    fn delete(&mut self, group: GroupId) {
        let Some(mut replica) = self.replicas.remove(&group) else { return };
        assert!(!self.is_pinned(group), "a pinned replica is not deleted");
        replica.retire(&mut self.io);
        self.io.writes.push(LogWrite::Clear(group));
        self.pending_destroys.push_back((self.io.sequence, group));
    }

    /// Has all the history freed that this shard may have left here and that nothing needs. Nothing records what an
    /// unfinished snapshot has written, so this goes by the widest range that the shard can ever have had.
    fn sweep_history(&mut self, group: GroupId) {
        let widest = self.founding_ranges.iter().find(|range| range.contains_prefix(group.first()));
        if let Some(widest) = widest.filter(|it| group != GroupId::DIRECTORY && !self.unneeded.contains(it)) {
            self.unneeded.push(*widest);
        }
    }

    fn forget_history(&mut self) {
        if self.unneeded.is_empty() || !self.pending_destroys.is_empty() {
            return;
        }
        let shards = || self.replicas.values().filter(|replica| replica.group != GroupId::DIRECTORY);
        let held = shards().filter_map(|replica| Some(replica.state()?.range));
        let incoming = shards().filter_map(|replica| Some(replica.job.fetch()?.header.range));
        for needed in held.chain(incoming) {
            self.unneeded = self.unneeded.iter().flat_map(|range| range.without(&needed)).collect();
        }
        let replayed: Vec<IdRange> = shards().filter_map(|it| Some(it.state()?.restart_range)).collect();
        for range in self.unneeded.extract_if(.., |range| !replayed.iter().any(|it| it.overlaps(range))) {
            assert!(
                shards().filter_map(Replica::state).all(|state| !state.range.overlaps(&range)),
                "history stays while a replica needs it"
            );
            reached("move: history forgotten");
            self.io.disk.submit(DiskJob::ForgetHistory(range));
        }
    }
}
