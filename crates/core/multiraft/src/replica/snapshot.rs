//! Catching up from another replica's checkpoint, when the missing entries have been truncated from its log.
//!
//! The leader only offers a snapshot. The receiver pulls piece after piece at its own pace, writing each to its next
//! checkpoint and loading it into a new machine. A checkpoint is committed state, so it stays valid if the leader
//! changes. But the replica must not give up entries that it has acknowledged since, so a fetch ends when the
//! log grows. Once it is in place, the replica starts Raft again on it, just as after a restart.
//!
//! An offer is *urgent* if the group cannot commit without a snapshot. The receiver then pulls as fast as it can.
//! If its lane has no place for another fetch, it may take that of one which has stalled. But its own sender must first
//! deliver a piece, so a sender whose disk hangs displaces nobody.

use std::time::Duration;

use tollgate_probe::{Bug, planted, reached};
use tollgate_topology::{GroupId, NodeId, Now, ReplicaId};

use super::checkpoint::pace;
use crate::StateMachine;
use crate::disk::{Author, CheckpointHeader, Cursor, Disk, DiskJob, Piece};
use crate::io::{DiskRoom, Draws};
use crate::lineage::{HistoryEnd, Lineage};
use crate::piece_chain::{PieceChain, contents_of};
use crate::timeouts::{ASK_AGAIN_AFTER, FETCH_TIMEOUT, SLOW_FETCH_TIMEOUT, SWITCH_SENDER_AFTER};

/// How many pieces of an urgent snapshot may be on their way or unwritten. Any other snapshot has one at a time.
/// More would hold up the heartbeats that share a slow link with them.
const URGENT_WINDOW: usize = 4;
/// The `context` of an urgent offer has this byte.
pub(crate) const URGENT: u8 = b'!';

/// Fetches a replica's snapshots, one at a time.
pub(crate) struct Fetcher<M, D> {
    group: GroupId,
    disk: D,
    /// The limit on a fetch that is not urgent.
    bytes_per_s: u64,
    fetch: Option<Fetch<M>>,
    trial: Option<Trial>,
    /// An urgent fetch has had to give way to another group's, and no snapshot has been installed since.
    was_displaced: bool,
}

/// A request for the first piece of an urgent snapshot that has no place yet.
struct Trial {
    sender: ReplicaId,
    index: u64,
    until: Now,
    read: Option<(Piece, Option<Cursor>)>,
}

struct Fetch<M> {
    sender: ReplicaId,
    header: CheckpointHeader,
    machine: M,
    lineage: Lineage,
    chain: PieceChain,
    /// Its rows are stored under this author, so they count for no state but the one that it brings.
    author: Author,
    token: u64,
    bytes: u64,
    /// When the last piece arrived, or would have at the limited rate. The next is not asked for any sooner.
    last_piece: Now,
    /// When the sender last offered this very checkpoint, which shows that it is alive and still has it.
    last_offer: Now,
    /// The last piece that arrived did not fit on the disk.
    is_out_of_room: bool,
    /// True if the last offer said that the group cannot commit until a snapshot is installed.
    is_urgent: bool,
    /// The piece to ask for next. Only pages are known in advance; any other piece names its successor.
    next: Option<Cursor>,
    asked: Vec<AskedPiece>,
    /// How long to wait before asking for a piece again. It follows the time that the last one took. Otherwise a slow link
    /// would fill up with copies, each of which makes the next piece later still.
    patience: Duration,
    /// How many pieces are with the disk.
    unwritten: usize,
    /// The disk is putting the checkpoint in place, and meanwhile the replica takes no part in Raft.
    is_installing: bool,
}

/// A piece that is on its way.
struct AskedPiece {
    cursor: Cursor,
    since: Now,
    ask_at: Now,
}

impl AskedPiece {
    fn new(cursor: Cursor, now: Now) -> Self {
        Self { cursor, since: now, ask_at: now }
    }
}

impl<M> Fetch<M> {
    fn new(
        sender: ReplicaId,
        mut header: CheckpointHeader,
        machine: M,
        author: Author,
        token: u64,
        now: Now,
    ) -> Self {
        header.authors = header.authors.copied_by(author);
        Self {
            sender,
            header,
            machine,
            lineage: Lineage::default(),
            chain: PieceChain::default(),
            author,
            token,
            bytes: 0,
            last_piece: now,
            last_offer: now,
            is_out_of_room: false,
            is_urgent: false,
            next: Some(Cursor::State(0)),
            asked: Vec::new(),
            patience: ASK_AGAIN_AFTER,
            unwritten: 0,
            is_installing: false,
        }
    }

    fn deadline(&self) -> Option<Now> {
        let next = (self.next.is_some() && self.has_room()).then_some(self.last_piece);
        self.asked.iter().map(|it| it.ask_at).chain(next).min()
    }

    /// A late piece of another checkpoint, or of another sender's at the same index, would not fit the rest.
    fn awaits(&self, from: ReplicaId, index: u64, cursor: Cursor) -> bool {
        let is_asked = self.asked.iter().any(|it| it.cursor == cursor);
        is_asked && from == self.sender && index == self.header.position.index
    }

    fn has_room(&self) -> bool {
        self.asked.len() + self.unwritten < if self.is_urgent { URGENT_WINDOW } else { 1 }
    }

    /// Whether every piece is written. It is installed once no new shard pins the old state (see [`super::split`]).
    fn is_complete(&self) -> bool {
        self.next.is_none() && self.asked.is_empty() && self.unwritten == 0
    }

    /// Whether the sender has owed a piece for longer than `limit`.
    fn is_stalled(&self, now: Now, limit: Duration) -> bool {
        self.deadline().is_some() && now > self.last_piece + limit
    }

    /// On a slow disk, the sender's read waits for other groups' checkpoints. To begin again would not shorten that wait.
    fn has_timed_out(&self, now: Now) -> bool {
        let is_only_slow = now <= self.last_offer + FETCH_TIMEOUT && !self.is_out_of_room;
        self.is_stalled(now, if is_only_slow { SLOW_FETCH_TIMEOUT } else { FETCH_TIMEOUT })
    }
}

impl<M: StateMachine, D: Disk> Fetcher<M, D> {
    pub(super) fn new(group: GroupId, disk: D, bytes_per_s: u64) -> Self {
        Self { group, disk, bytes_per_s, fetch: None, trial: None, was_displaced: false }
    }

    /// `None` unless a fetch is under way.
    pub fn header(&self) -> Option<&CheckpointHeader> {
        self.fetch.as_ref().map(|fetch| &fetch.header)
    }

    pub fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    pub fn is_urgent(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.is_urgent)
    }

    pub fn was_displaced(&self) -> bool {
        self.was_displaced
    }

    pub fn has_first_piece(&self, sender: ReplicaId, index: u64) -> bool {
        self.trial.as_ref().is_some_and(|it| (it.sender, it.index) == (sender, index) && it.read.is_some())
    }

    /// Returns whether to ask for the first piece now.
    pub(super) fn begin_trial(&mut self, now: Now, sender: ReplicaId, index: u64) -> bool {
        let is_due = self.trial.is_none() && self.fetch.is_none();
        if is_due {
            self.trial = Some(Trial { sender, index, until: now + FETCH_TIMEOUT / 2, read: None });
        }
        is_due
    }

    /// Whether its fetch would give way to the urgent one of another group. If that group `was_displaced` itself, it may
    /// waste no urgent fetch's pieces, or slow senders would displace each other for ever.
    pub fn would_yield(&self, now: Now, was_displaced: bool) -> bool {
        let keeps_place = |it: &Fetch<M>| was_displaced && it.is_urgent && it.bytes > 0;
        self.fetch.as_ref().is_some_and(|it| it.is_stalled(now, FETCH_TIMEOUT) && !keeps_place(it))
    }

    pub(super) fn bytes(&self) -> Option<u64> {
        self.fetch.as_ref().map(|fetch| fetch.bytes)
    }

    pub(super) fn deadline(&self) -> Option<Now> {
        self.fetch.as_ref()?.deadline()
    }

    pub(super) fn is_installing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.is_installing)
    }

    /// Returns whether a fetch could begin.
    pub(super) fn hear_offer(
        &mut self,
        now: Now,
        room: &DiskRoom,
        sender: ReplicaId,
        header: &CheckpointHeader,
    ) -> bool {
        if let Some(fetch) = self.fetch.as_mut()
            && (fetch.sender, fetch.header.position) == (sender, header.position)
        {
            fetch.last_offer = now;
        }
        // The old sender may have died, and the new leader may need this replica for its majority.
        if self
            .fetch
            .as_ref()
            .is_some_and(|it| it.sender != sender && it.is_stalled(now, SWITCH_SENDER_AFTER))
        {
            reached("snapshot: turned to another sender");
            self.abandon();
        }
        self.fetch.is_none() && room.left() > 0
    }

    /// `machine` is empty. The disk must have no other unfinished checkpoint of the group.
    pub(super) fn begin(
        &mut self,
        now: Now,
        draws: &mut Draws,
        room: &mut DiskRoom,
        sender: ReplicaId,
        header: CheckpointHeader,
        machine: M,
    ) {
        tracing::info!(group = %self.group, from = %sender.node, "fetching a snapshot");
        let fetch = Fetch::new(sender, header, machine, draws.author(), draws.token(), now);
        self.disk.submit(DiskJob::BeginCheckpoint(self.group, fetch.header.clone()));
        let fetch = self.fetch.insert(fetch);
        if let Some(Trial { sender, index, read: read @ Some(_), .. }) = self.trial.take() {
            fetch.asked.extend(fetch.next.take().map(|first| AskedPiece::new(first, now)));
            self.take_piece(now, room, (sender, index, Cursor::State(0)), read);
        }
    }

    /// The rate limit protects payments from a copy that nothing waits for. It is lifted while they wait for this one.
    pub(super) fn set_urgency(&mut self, now: Now, is_urgent: bool) {
        let Some(fetch) = self.fetch.as_mut() else { return };
        fetch.is_urgent = is_urgent && !planted(Bug::PaceUrgentSnapshot);
        if fetch.is_urgent {
            fetch.last_piece = fetch.last_piece.min(now);
        }
    }

    /// The pieces to ask for now: their sender, its checkpoint's index and their cursors.
    pub(super) fn poll(&mut self, now: Now) -> Option<(ReplicaId, u64, Vec<Cursor>)> {
        let fetch = self.fetch.as_mut()?;
        while fetch.last_piece <= now
            && fetch.has_room()
            && let Some(cursor) = fetch.next.take()
        {
            fetch.asked.push(AskedPiece::new(cursor, now));
            if let Cursor::Page(number) = cursor {
                fetch.next = Some(fetch.header.cursor_at_page(number + 1));
            }
        }
        let (sender, index, mut due) = (fetch.sender, fetch.header.position.index, Vec::new());
        for piece in fetch.asked.iter_mut().filter(|it| it.ask_at <= now) {
            piece.ask_at = now + fetch.patience;
            due.push(piece.cursor);
        }
        Some((sender, index, due))
    }

    pub(super) fn tick(&mut self, now: Now, lacks_room: bool) {
        self.trial.take_if(|it| now > it.until);
        let must_stop = |it: &Fetch<M>| lacks_room && !it.is_urgent && !it.is_installing;
        if self.fetch.as_ref().is_some_and(|it| it.has_timed_out(now) || must_stop(it)) {
            self.abandon();
        }
    }

    pub fn give_way(&mut self) {
        self.was_displaced |= self.is_urgent();
        self.abandon();
    }

    pub fn take_piece(
        &mut self,
        now: Now,
        room: &mut DiskRoom,
        (from, index, cursor): (ReplicaId, u64, Cursor),
        read: Option<(Piece, Option<Cursor>)>,
    ) {
        if let Some(trial) = &mut self.trial
            && (trial.sender, trial.index, Cursor::State(0)) == (from, index, cursor)
        {
            (trial.read, trial.until) = (read, now + FETCH_TIMEOUT / 2);
            return;
        }
        let Some(fetch) = self.fetch.as_mut() else { return };
        if !fetch.awaits(from, index, cursor) {
            return;
        }
        let Some((piece, next)) = read else { return self.abandon() };
        let bytes = match &piece {
            Piece::State(state) => contents_of(state).len(),
            Piece::Page(_, page) => page.len(),
            Piece::History(rows) => size_of_val(&rows[..]),
        };
        // However urgent the snapshot is, a node whose disk fills up exits, and takes all its replicas with it.
        // The lane may only have used its share until the next measurement, so the piece is asked for again. If no room
        // comes, the fetch times out.
        if room.left() < bytes as u64 {
            reached("snapshot: did not fit on the disk");
            if room.left() > 0 {
                tracing::warn!(group = %self.group, fetched = fetch.bytes, "the disk has no room for a snapshot");
            }
            room.take(room.left());
            fetch.is_out_of_room = true;
            return;
        }
        if let Piece::State(state) = &piece {
            if !fetch.chain.accepts(state) {
                reached("snapshot: a piece was of another checkpoint");
                return self.abandon();
            }
            fetch.machine.restore_piece(fetch.lineage.take_from(contents_of(state)));
        }
        room.take(bytes as u64);
        fetch.is_out_of_room = false;
        let rest = if fetch.is_urgent { Duration::ZERO } else { pace(bytes, self.bytes_per_s) };
        fetch.last_piece = (fetch.last_piece + rest).max(now);
        fetch.bytes += bytes as u64;
        for arrived in fetch.asked.extract_if(.., |it| it.cursor == cursor) {
            fetch.patience = (2 * (now - arrived.since)).clamp(ASK_AGAIN_AFTER, FETCH_TIMEOUT / 2);
        }
        fetch.unwritten += 1;
        if !matches!(cursor, Cursor::Page(_)) {
            fetch.next = next;
        }
        let (group, token) = (self.group, fetch.token);
        self.disk.submit(match piece {
            Piece::History(rows) => DiskJob::WriteRows { group, author: fetch.author, rows, token },
            piece => DiskJob::WritePiece { group, piece, token },
        });
    }

    pub(super) fn piece_written(&mut self, now: Now, token: u64) {
        if let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.token == token) {
            fetch.unwritten -= 1;
            // Time spent waiting for our own disk is not the sender's silence.
            fetch.last_piece = fetch.last_piece.max(now.saturating_sub(ASK_AGAIN_AFTER));
        }
    }

    /// The snapshot, if every piece is written and it has yet to be installed.
    pub(super) fn complete(&self) -> Option<&CheckpointHeader> {
        self.fetch.as_ref().filter(|it| it.is_complete() && !it.is_installing).map(|fetch| &fetch.header)
    }

    /// The complete snapshot's sender, and whether its history has that entry, if that is known.
    pub(super) fn has(&self, end: HistoryEnd) -> (NodeId, Option<bool>) {
        let Fetch { sender, lineage, header, .. } = self.fetch.as_ref().expect("it is complete");
        (sender.node, lineage.has((header.position, header.hash), end))
    }

    /// Keeps a complete snapshot that may not be installed yet, but not for so long that other groups' fetches would starve.
    pub(super) fn hold(&mut self, now: Now) {
        if self.fetch.as_ref().is_some_and(|it| now > it.last_piece + FETCH_TIMEOUT) {
            self.abandon();
        }
    }

    /// Has the disk put the complete snapshot in place of the old checkpoint.
    pub(super) fn begin_install(&mut self) {
        let fetch = self.fetch.as_mut().expect("it is complete");
        self.disk.submit(DiskJob::FinishCheckpoint { group: self.group, token: fetch.token });
        fetch.is_installing = true;
    }

    /// `None` if the token is not that of its fetch.
    pub(super) fn finish_install(&mut self, token: u64) -> Option<(CheckpointHeader, M, Lineage)> {
        let Fetch { header, machine, lineage, .. } = self.fetch.take_if(|fetch| fetch.token == token)?;
        self.was_displaced = false;
        Some((header, machine, lineage))
    }

    /// After a restart the sender may have another checkpoint at the same index, cut into other pieces.
    pub(super) fn abandon_from(&mut self, restarted: NodeId) {
        self.trial.take_if(|it| it.sender.node == restarted);
        if self.fetch.as_ref().is_some_and(|fetch| fetch.sender.node == restarted) && !self.is_installing() {
            reached("snapshot: the sender restarted");
            self.abandon();
        }
    }

    pub(super) fn abandon(&mut self) {
        if self.fetch.take().is_some() {
            reached("snapshot: abandoned");
            self.disk.submit(DiskJob::AbandonCheckpoint(self.group));
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::Expiry;
    use tollgate_topology::Membership;

    use super::*;
    use crate::disk::{Position, Roster};

    #[test]
    fn a_fetch_takes_only_the_pieces_that_it_asked_of_one_checkpoint() {
        let [sender, other] = [1, 2].map(|node| ReplicaId { serial: 0, node: NodeId(node) });
        let header = CheckpointHeader {
            position: Position { term: 1, index: 9 },
            hash: Default::default(),
            range: tollgate_topology::IdRange::ALL,
            membership: Membership::default(),
            open_split: None,
            horizon: Expiry(0),
            authors: Default::default(),
            pages: 0..0,
            roster: Roster { number: 0, seats: Vec::new() },
        };
        let (mut fetch, first) = (Fetch::new(sender, header, (), Author(0), 0, Now::ZERO), Cursor::State(0));
        fetch.asked.push(AskedPiece::new(first, Now::ZERO));
        assert!(fetch.awaits(sender, 9, first));
        assert!(!fetch.awaits(other, 9, first));
        assert!(!fetch.awaits(sender, 8, first));
        assert!(!fetch.awaits(sender, 9, Cursor::State(1)));
    }
}
