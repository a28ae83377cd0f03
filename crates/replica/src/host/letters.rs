//! Taking in messages: checking who wrote, and finding or creating the replica that is meant.

use tollgate_probe::reached;
use tollgate_topology::{GroupId, Membership, NodeId, Now, ReplicaId};

use super::Host;
use crate::disk::{Disk, Job, LogWrite, Position};
use crate::log::Log;
use crate::message::{Body, Content, Letter, Raft, Testimony};
use crate::replica::{Replica, Vitals};
use crate::{Machine, Message};

const MAX_EARLY_LETTERS: usize = 16;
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
            Body::Letter(letter) if self.awaits_birth(group) => {
                if let Content::Question { round, .. } = letter.content {
                    let testimony = self.testimony(group);
                    self.io.reply(group, &letter, Content::Answer { round, testimony });
                    return;
                }
                if self.early.len() == MAX_EARLY_LETTERS {
                    self.early.pop_front();
                }
                self.early.push_back((from, Message { group, sender, sent_ms, body: Body::Letter(letter) }));
            }
            Body::Letter(letter) => self.deliver(group, letter, sent_ms),
        }
    }

    /// The replica here that has yet to apply the split that creates `group`.
    fn expecting(&mut self, group: GroupId) -> Option<&mut Replica<M, D>> {
        let is_known = self.replicas.contains_key(&group) || self.tombstones.contains_key(&group);
        let parent =
            self.shard_covering(group.first()).filter(|_| group != GroupId::DIRECTORY && !is_known)?;
        self.replicas.get_mut(&parent)
    }

    /// A child that is overdue starts blank, since it may have a majority while its parent has none.
    fn awaits_birth(&mut self, group: GroupId) -> bool {
        let now = self.io.now;
        self.expecting(group).is_some_and(|parent| !parent.is_child_overdue(now))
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
            self.create_blank(group, &letter);
        }

        // A pinned replica can install nothing until its child has caught up, and must leave it room to fetch.
        let fetches =
            self.replicas.values().filter(|it| it.fetch.is_some() && !self.is_pinned(it.group)).count();
        let has_room = fetches < MAX_FETCHES && !self.is_pinned(group);
        let io = &mut self.io;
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
        match letter.content {
            Content::Raft(Raft(message)) if replica.is_overtaken(&message, sent_ms) => {
                reached("a leader's late message dropped");
            }
            Content::Raft(Raft(message)) => {
                let may_fetch = |range| has_room.then(|| (self.blank)(group, range));
                replica.step(io, *message, &may_fetch);
            }
            Content::Question { round, committed } => {
                replica.learn_commit(committed);
                io.reply(group, &letter, Content::Answer { round, testimony: replica.testimony() });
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

    /// For a new learner, or a child whose birth this node has missed. It takes the place of an older replica.
    fn create_blank(&mut self, group: GroupId, letter: &Letter) {
        let is_first = self.expecting(group).is_some_and(|parent| parent.has_applied_all_old_entries());
        self.delete(group);
        self.tombstones.remove(&group);
        let log = Log::new(group, self.io.disk.clone(), Position::default());
        let mut replica =
            Replica::new(&mut self.io, group, &Vitals::at(letter.to, Position::default()), log, None);
        if letter.newborn || is_first {
            replica.skip_rejoin();
        } else {
            reached("rejoin: a blank replica");
        }
        self.io.writes.push(LogWrite::Clear(group));
        replica.save(&mut self.io);
        self.take_in(replica);
    }
}
