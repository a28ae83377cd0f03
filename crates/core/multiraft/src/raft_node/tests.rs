//! The guards against faults that `raft` has fixed since its last release. Each test also shows the fault without the
//! guard, so it fails when an upgrade has made the guard needless.

use raft::eraftpb::MessageType::{MsgAppend, MsgAppendResponse};
use tollgate_topology::GroupId;

use super::*;
use crate::disk::{Corrupt, DiskJob, StoredGroup};

/// The log's cache holds every entry of these tests.
#[derive(Clone)]
struct NoDisk;

impl Disk for NoDisk {
    fn stored(&self) -> Result<Vec<StoredGroup>, Corrupt> {
        unreachable!()
    }
    fn load_checkpoint(&self, _: GroupId, _: &mut dyn FnMut(&[u8])) -> Result<(), Corrupt> {
        unreachable!()
    }
    fn entries(&self, _: GroupId, _: u64, _: u64, _: usize) -> Vec<Entry> {
        unreachable!()
    }
    fn submit(&self, _: DiskJob) {
        unreachable!()
    }
}

/// A leader of term 2 with this many entries, and its follower's ID.
fn leader_with(entries: u64) -> (RaftNode<NoDisk>, u64) {
    let members = Membership::founding([1, 2].map(NodeId));
    let ids = Vec::from_iter(members.voters().map(|it| it.to_raft()));
    let log = RaftLog::new(GroupId::DIRECTORY, NoDisk, Position::default())
        .starting_with(HardState { term: 1, ..HardState::default() }, &members);
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    let raw = RawNode::new(&raft::Config::new(ids[0]), log, &logger).unwrap();
    let mut leader = RaftNode { raw, annexed: Default::default() };
    leader.raw.raft.become_candidate();
    leader.raw.raft.become_leader();
    (1..entries).for_each(|_| leader.propose(Vec::new(), vec![0]).unwrap());
    (leader, ids[1])
}

/// Where the leader's next append begins, if a follower acknowledges entry 5 and then rejects as given.
fn next_index_after(rejections: &[(u64, Position)], is_guarded: bool) -> u64 {
    let (mut leader, from) = leader_with(9);
    let answer = |index| Message { msg_type: MsgAppendResponse, from, term: 2, index, ..Message::default() };
    leader.step(answer(5));
    for &(index, hint) in rejections {
        let rejection =
            Message { reject: true, reject_hint: hint.index, log_term: hint.term, ..answer(index) };
        if is_guarded { leader.step(rejection) } else { leader.raw.step(rejection).unwrap() }
    }
    leader.raw.raft.msgs.iter().rfind(|it| it.msg_type == MsgAppend).unwrap().index + 1
}

#[test]
fn a_late_rejection_does_not_send_the_leader_behind_what_is_acknowledged() {
    // Entry 6 is lost on its way, so the leader probes.
    let timely = (6, Position { term: 2, index: 5 });
    assert_eq!(next_index_after(&[timely], true), 6);
    for earlier_log in [Position { term: 2, index: 2 }, Position { term: 1, index: 5 }] {
        let rejections = [timely, (5, earlier_log)];
        assert!(next_index_after(&rejections, false) <= 5);
        assert_eq!(next_index_after(&rejections, true), 6);
    }
}

#[test]
fn a_burst_of_entries_leaves_no_large_buffer() {
    let room_after_burst = |is_guarded| {
        let (mut leader, _) = leader_with(10_000);
        let ready = leader.ready();
        leader.mut_store().append(ready.entries());
        if is_guarded {
            leader.advance_append_async(ready)
        } else {
            leader.raw.advance_append_async(ready)
        }
        leader.raw.raft.raft_log.unstable.entries.capacity()
    };
    assert!(room_after_burst(false) >= 10_000);
    assert!(room_after_burst(true) <= KEPT_UNSTABLE_ENTRIES);
}
