//! Comparing a replica's payments with those of the history that would replace or delete it.
//!
//! The host asks for this only when a [doubt](Doubt) remains, which an ordinary catch-up does not leave. The replica hashes its spool
//! as an upload would, and so gets the cursor at its end. It sends that to the member whose state would take the place of its own.
//! That member finds its own stream's cursor at the same position: in its spool, or in the archive if the spool has been trimmed past it.
//! The hashes are equal only if every payment is.
//!
//! Whoever cannot tell says nothing, and the replica keeps its state and asks again. The member need not lead or serve, since its
//! group may be waiting for this very replica.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_archive_rules::StreamCursor;
use tollgate_directory::Genesis;
use tollgate_ledger::{ShardState, SpoolSlice, SpoolStart};
use tollgate_multiraft::Doubt;
use tollgate_multiraft::disk::{Disk, History};
use tollgate_payment::LedgerId;
use tollgate_probe::reached;
use tollgate_topology::{GroupId, NodeId, Now};

use crate::LaneMessage;
use crate::group::{GroupMachine, Host};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// Where the stream of a replica in doubt ends.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct StreamEnd {
    pub group: GroupId,
    /// The index of the replica's last applied entry.
    pub applied: u64,
    pub cursor: StreamCursor,
}

/// Asks for the cursor at one position of a shard's stream.
#[derive(Debug, Clone)]
pub struct CursorSearch {
    pub purpose: SearchPurpose,
    pub source: CursorSource,
}

#[derive(Debug, Clone)]
pub enum CursorSource {
    /// Follow the records of `slice` from `front`, up to `position`.
    Spool { front: StreamCursor, slice: SpoolSlice, position: u64 },
    /// Read the archive at the position of this cursor, which is another replica's.
    Archive(StreamCursor),
}

#[derive(Debug, Clone, Copy)]
pub enum SearchPurpose {
    /// To learn the end of this lane's replica, which has applied so many entries.
    OwnEnd(GroupId, u64),
    Answer(NodeId, StreamEnd),
}

impl SearchPurpose {
    pub fn group(self) -> GroupId {
        let (Self::OwnEnd(group, _) | Self::Answer(_, StreamEnd { group, .. })) = self;
        group
    }

    /// Only one search is under way for each key.
    pub fn key(self) -> (GroupId, Option<NodeId>) {
        (self.group(), if let Self::Answer(asker, _) = self { Some(asker) } else { None })
    }
}

pub(crate) struct Comparisons {
    ledger: LedgerId,
    epoch: u32,
    /// For each replica in doubt: when its next step is due, and its end once that is known.
    own: BTreeMap<GroupId, (Now, Option<StreamEnd>)>,
    under_way: BTreeSet<(GroupId, Option<NodeId>)>,
    pub searches: Vec<CursorSearch>,
}

impl Comparisons {
    pub fn new(genesis: &Genesis) -> Self {
        let (own, under_way, searches) = Default::default();
        Self { ledger: genesis.ledger.id, epoch: genesis.epoch, own, under_way, searches }
    }

    pub fn tick<D: Disk + History>(
        &mut self,
        now: Now,
        host: &Host<D>,
        outbox: &mut Vec<(NodeId, LaneMessage)>,
    ) {
        let mut earlier = std::mem::take(&mut self.own);
        for (group, Doubt { applied, member }) in host.doubts() {
            let (mut due, end) = earlier.remove(&group).unwrap_or_default();
            let end = end.filter(|it| it.applied == applied);
            if now >= due {
                due = now + ASK_AGAIN_AFTER;
                match (end, state_of(host, group)) {
                    (Some(end), _) => outbox.push((member, LaneMessage::Compare(Box::new(end)))),
                    (None, Some(state)) => {
                        let position = state.spool().end().position;
                        self.search(SearchPurpose::OwnEnd(group, applied), |it| it.in_spool(state, position))
                    }
                    (None, None) => {}
                }
            }
            self.own.insert(group, (due, end));
        }
    }

    /// Takes another replica's question. Returns the answer, if that needs no search.
    pub fn hear<D: Disk + History>(
        &mut self,
        host: &Host<D>,
        asker: NodeId,
        end: StreamEnd,
    ) -> Option<(NodeId, LaneMessage)> {
        // This replica may have gone back to an old disk since it was chosen to answer.
        host.statuses().find(|it| it.group == end.group && it.applied >= end.applied && !it.has_forked)?;
        let (state, position) = (state_of(host, end.group)?, end.cursor.position);
        if position > state.spool().end().position {
            return Some(answer(asker, end, false));
        }
        self.search(SearchPurpose::Answer(asker, end), |it| {
            match position < state.spool().front().place().position {
                true => CursorSource::Archive(end.cursor),
                false => it.in_spool(state, position),
            }
        });
        None
    }

    /// Takes the outcome of a search, which is `None` if it failed. Returns the answer to send, if there is one.
    pub fn finish(
        &mut self,
        purpose: SearchPurpose,
        found: Option<StreamCursor>,
    ) -> Option<(NodeId, LaneMessage)> {
        self.under_way.remove(&purpose.key());
        match (purpose, found?) {
            (SearchPurpose::Answer(asker, end), cursor) => Some(answer(asker, end, cursor == end.cursor)),
            (SearchPurpose::OwnEnd(group, applied), cursor) => {
                self.own.insert(group, (Now::ZERO, Some(StreamEnd { group, applied, cursor })));
                None
            }
        }
    }

    /// Takes a member's answer to this lane's question.
    pub fn settle<D: Disk + History>(
        &self,
        host: &mut Host<D>,
        member: NodeId,
        end: StreamEnd,
        is_held: bool,
    ) {
        if self.own.get(&end.group).is_some_and(|(_, own)| *own == Some(end)) {
            host.settle_doubt(end.group, Doubt { applied: end.applied, member }, is_held);
        }
    }

    fn search(&mut self, purpose: SearchPurpose, source: impl FnOnce(&Self) -> CursorSource) {
        if self.under_way.insert(purpose.key()) {
            let source = source(self);
            reached(match (purpose, &source) {
                (SearchPurpose::OwnEnd(..), _) => "comparison: begun",
                (_, CursorSource::Spool { .. }) => "comparison: with a spool",
                (_, CursorSource::Archive(_)) => "comparison: with the archive",
            });
            self.searches.push(CursorSearch { purpose, source });
        }
    }

    fn in_spool<D: History>(&self, state: &ShardState<D>, position: u64) -> CursorSource {
        let front = state.spool().front().cursor(self.ledger, self.epoch);
        let slice =
            state.read_spool(SpoolStart::Position(front.position), u64::MAX).expect("that is its front");
        CursorSource::Spool { front, slice, position }
    }
}

fn answer(asker: NodeId, end: StreamEnd, is_held: bool) -> (NodeId, LaneMessage) {
    (asker, LaneMessage::Compared { end: Box::new(end), is_held })
}

fn state_of<D: Disk + History>(host: &Host<D>, group: GroupId) -> Option<&ShardState<D>> {
    if let GroupMachine::Shard(shard) = host.machine(group)? { Some(shard.state()) } else { None }
}
