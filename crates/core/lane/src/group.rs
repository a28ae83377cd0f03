//! One state machine type for both kinds of Raft group: a shard, and the directory.

use std::ops::Range;

use bytes::Bytes;
use tollgate_directory::Directory;
use tollgate_ledger::Shard;
use tollgate_multiraft::disk::{Author, Authors, Disk, History};
use tollgate_multiraft::{Bounds, MultiRaft, Proposal, Replay, StateMachine};
use tollgate_payment::Expiry;
use tollgate_topology::{Incarnation, Now};

/// The work of restoring one of a lane's groups at its start.
pub type GroupReplay<D> = Replay<GroupMachine<D>, D>;

pub(crate) type Host<D> = MultiRaft<GroupMachine<D>, D>;

pub(crate) fn shards_mut<D: Disk + History>(host: &mut Host<D>) -> impl Iterator<Item = &mut Shard<D>> {
    host.machines_mut().filter_map(|(_, machine)| match machine {
        GroupMachine::Shard(shard) => Some(&mut **shard),
        GroupMachine::Directory(_) => None,
    })
}

pub enum GroupMachine<H> {
    Shard(Box<Shard<H>>),
    Directory(Box<Directory>),
}

macro_rules! either {
    ($group:expr, $machine:ident => $call:expr) => {
        match $group {
            GroupMachine::Shard($machine) => $call,
            GroupMachine::Directory($machine) => $call,
        }
    };
}

impl<H: History> StateMachine for GroupMachine<H> {
    fn apply(&mut self, now: Now, entry: &[u8], ours: bool) {
        either!(self, machine => machine.apply(now, entry, ours))
    }

    fn has_forked(&self) -> bool {
        either!(self, machine => machine.has_forked())
    }

    fn may_have_only_copy(&self) -> bool {
        either!(self, machine => machine.may_have_only_copy())
    }

    fn note_sync(&mut self, time: Option<Range<Now>>) {
        either!(self, machine => machine.note_sync(time))
    }

    fn split(&mut self, at: u32) -> Self {
        match self {
            Self::Shard(shard) => Self::Shard(Box::new(shard.split(at))),
            Self::Directory(_) => unreachable!("the directory is never split"),
        }
    }

    fn lead(&mut self, now: Now, leading: bool) {
        either!(self, machine => machine.lead(now, leading))
    }

    fn set_stalled(&mut self, is_stalled: bool) {
        either!(self, machine => machine.set_stalled(is_stalled))
    }

    fn check_archive(&mut self, doubts: Option<Vec<Incarnation>>) -> bool {
        either!(self, machine => machine.check_archive(doubts))
    }

    fn bounds(&self, unapplied: &[Bytes]) -> Bounds {
        either!(self, machine => machine.bounds(unapplied))
    }

    fn has_proposal(&self) -> bool {
        either!(self, machine => machine.has_proposal())
    }

    fn take_proposal(&mut self) -> Proposal {
        either!(self, machine => machine.take_proposal())
    }

    fn close_reads(&mut self) -> bool {
        either!(self, machine => machine.close_reads())
    }

    fn answer_reads(&mut self, now: Now) {
        either!(self, machine => machine.answer_reads(now))
    }

    fn begin_capture(&mut self) {
        either!(self, machine => machine.begin_capture())
    }

    fn capture_piece(&mut self, max_bytes: usize) -> Option<Vec<u8>> {
        either!(self, machine => machine.capture_piece(max_bytes))
    }

    fn abandon_capture(&mut self) {
        either!(self, machine => machine.abandon_capture())
    }

    fn restore_piece(&mut self, piece: &[u8]) {
        either!(self, machine => machine.restore_piece(piece))
    }

    fn horizon(&self) -> Expiry {
        either!(self, machine => machine.horizon())
    }

    fn authors(&self) -> Authors {
        either!(self, machine => machine.authors())
    }

    fn open_history(&mut self, inherited: Authors, own: Author) {
        either!(self, machine => machine.open_history(inherited, own))
    }

    fn size_bytes(&self) -> u64 {
        either!(self, machine => machine.size_bytes())
    }

    fn pages(&self) -> Range<u64> {
        either!(self, machine => machine.pages())
    }

    fn take_page(&mut self) -> Option<(u64, Bytes)> {
        either!(self, machine => machine.take_page())
    }

    fn foresee(&mut self, entry: &[u8]) -> bool {
        either!(self, machine => machine.foresee(entry))
    }

    fn unwritten_page_bytes(&self) -> u64 {
        either!(self, machine => machine.unwritten_page_bytes())
    }

    fn obsolete_page_bytes(&self) -> u64 {
        either!(self, machine => machine.obsolete_page_bytes())
    }
}
