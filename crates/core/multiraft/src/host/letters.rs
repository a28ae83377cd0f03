//! Taking in messages: checking who wrote, and finding or creating the replica that is meant.

use tollgate_probe::reached;
use tollgate_topology::{GroupId, Membership, NodeId, Now, ReplicaId};

use super::Host;
use crate::disk::{Disk, Job, LogWrite, Position};
use crate::log::Log;
use crate::message::{Body, Content, Letter, Raft, Testimony};
use crate::replica::{Replica, Vitals};
use crate::starts::{Start, Starts};
use crate::{Machine, Message};

/// Each snapshot on its way in holds a second copy of at most one shard.
const MAX_FETCHES: usize = 2;
const MAX_PIECES_BEING_READ: usize = 16;

impl<M: Machine, D: Disk> Host<M, D> {
    pub fn receive(&mut self, now: Now, from: NodeId, message: Message) {
        self.io.now = now;
        let Message { group, sender, sent_ms, body } = message;
        self.io.unreachable.remove(&from);
        let known = self.io.greetings.current(from) == Some(sender);
        match body {
            Body::Hello { nonce } => {
                self.io.send(from, group, Body::HelloBack { nonce });
                if !known {
                    self.io.greet(from, group);
                }
            }
            Body::HelloBack { nonce } => {
                // A node may come to greet itself. A leader that forgot its own log could not commit.
                if self.io.greetings.hello_back(now, from, sender, nonce) && sender != self.io.incarnation {
                    self.replicas.values_mut().for_each(|replica| replica.forget(&self.io, from));
                }
            }
            Body::Canvass => {
                let membership = self.membership(group);
                self.io.send(from, group, Body::Hearsay { asker: sender, membership });
            }
            Body::Hearsay { asker, membership } => {
                self.heed(group, &membership);
                if let Some(replica) = self.replicas.get_mut(&group).filter(|_| asker == self.io.incarnation)
                {
                    replica.note_bystander(&mut self.io, from);
                }
            }
            Body::Letter(letter) if !known || letter.recipient != self.io.incarnation => {
                reached("greeting: a letter of another start dropped");
                self.io.greet(from, group);
            }
            Body::Letter(letter) => self.deliver(group, letter, sent_ms),
        }
    }

    fn is_stranger(&self, group: GroupId, replica: ReplicaId) -> bool {
        let here =
            self.replicas.get(&group).map(|it| it.id).or_else(|| Some(self.tombstones.get(&group)?.id));
        here.is_none_or(|here| here.serial < replica.serial)
    }

    fn deliver(&mut self, group: GroupId, letter: Letter, sent_ms: u64) {
        if self.is_stranger(group, letter.to) {
            // An old disk may lack a tombstone. Blank replicas must not help a former member revive its group.
            if self.hearsay.get(&group).is_some_and(|membership| membership.has_removed(letter.to)) {
                reached("rejoin: a forgotten tombstone made up for");
                return self.answer_for_the_removed(group, &letter);
            }
            if self.is_pinned(group) || !matches!(letter.content, Content::Raft(_) | Content::Question { .. })
            {
                return;
            }
            self.create_blank(group, letter.to, letter.newborn, Starts::default());
        }

        let io = &mut self.io;
        let is_offer = matches!(&letter.content, Content::Raft(Raft(it)) if it.has_snapshot());
        let has_room =
            is_offer && self.replicas.values().filter(|it| it.fetch.is_some()).count() < MAX_FETCHES;
        let Some(replica) =
            self.replicas.get_mut(&group).filter(|it| it.id == letter.to && it.removed.is_none())
        else {
            return self.answer_for_the_removed(group, &letter);
        };
        if let Some(membership) = replica.membership().filter(|it| it.has_removed(letter.from)) {
            // Its answers are still worth hearing, since it may be the only one to know of a later term.
            if !matches!(
                letter.content,
                Content::Answer { .. } | Content::Piece { .. } | Content::Farewell(_)
            ) {
                return io.reply(group, &letter, Content::Farewell(membership.clone()));
            }
        }
        replica.note_sender(letter.from);
        if !replica.admit(io, &letter) {
            return;
        }
        match letter.content {
            Content::Outranked => {}
            Content::Raft(Raft(message)) if replica.is_overtaken(&message, sent_ms) => {
                reached("a leader's late message dropped");
            }
            Content::Raft(Raft(message)) => {
                let may_fetch = |range| has_room.then(|| (self.blank)(group, range));
                replica.step(io, *message, &may_fetch);
            }
            Content::Question { round, committed } => {
                replica.learn_commit(committed);
                replica.send_once_saved(
                    io,
                    letter.from,
                    Content::Answer { round, testimony: replica.testimony() },
                );
            }
            Content::Answer { round, testimony } => replica.take_answer(io, letter.from, round, testimony),
            Content::Farewell(membership) => replica.heed(io, &membership),
            Content::Fetch { index, cursor } if self.lending.len() < MAX_PIECES_BEING_READ => {
                replica.lend(io);
                let token = io.token();
                io.disk.submit(Job::ReadPiece { group, index, cursor, token });
                self.lending.insert(token, (letter, index, cursor));
            }
            Content::Fetch { .. } => {}
            Content::Piece { index, cursor, read } => {
                replica.take_piece(io, (letter.from, index, cursor), read)
            }
        }
    }

    /// Tells a replica that still counts on a removed one what has become of the group.
    fn answer_for_the_removed(&mut self, group: GroupId, letter: &Letter) {
        let round = match letter.content {
            Content::Question { round, .. } => round,
            // No inquiry has this round, but the answer still says what is committed.
            Content::Raft(_) => 0,
            _ => return,
        };
        let testimony = self.testimony(group);
        if testimony.membership.has_removed(letter.to) {
            reached("rejoin: a removed replica answered");
            self.io.reply(group, letter, Content::Answer { round, testimony });
        }
    }

    /// The newest that this host knows of, if only from a tombstone. Empty if it knows none.
    pub fn membership(&self, group: GroupId) -> Membership {
        self.testimony(group).membership
    }

    /// All that this host knows of the group, with or without a replica.
    fn testimony(&self, group: GroupId) -> Testimony {
        let tombstone = || Some(self.tombstones.get(&group)?.testimony.clone());
        let own = self.replicas.get(&group).map(Replica::testimony).or_else(tombstone).unwrap_or_default();
        match self.hearsay.get(&group).filter(|heard| heard.is_newer_than(&own.membership)) {
            Some(heard) => Testimony { membership: heard.clone(), ..own },
            None => own,
        }
    }

    /// Every replica begins like this. It takes the place of an older one. A `newborn` was added to the group
    /// during this start of the node.
    pub(super) fn create_blank(&mut self, group: GroupId, id: ReplicaId, newborn: bool, mut starts: Starts) {
        // One that will not rejoin may claim no more than this start has been granted.
        let first = Start { generation: 0, incarnation: self.io.incarnation };
        if let Some(granted) = newborn.then_some(first).or_else(|| self.io.start_before_split(group)) {
            starts.set(id, granted);
        }
        self.delete(group);
        self.tombstones.remove(&group);
        let log = Log::new(group, self.io.disk.clone(), Position::default());
        let mut replica =
            Replica::new(&mut self.io, group, &Vitals::at(id, Position::default(), starts), log, None);
        if newborn {
            replica.skip_rejoin();
        }
        replica.skip_rejoin_if_new(&self.io);
        self.io.writes.push(LogWrite::Clear(group));
        replica.save(&mut self.io);
        self.take_in(replica);
    }
}
