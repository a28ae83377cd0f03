//! One start of a node.

use std::{iter, time::Duration};

use tollgate_multiraft::{Doubt, FoundingGroup, MultiRaft, Replay, ReplicaMessage, ReplicaTuning};
use tollgate_sim::{DiskImage, DiskQueue, SimDisk};
use tollgate_topology::{
    ClusterFormat, GroupChange, GroupId, IdRange, Incarnation, Membership, NodeId, Now, Route,
};
use tollgate_witness_rules::{Abandonment, DiskId, MarkReply, MarkRequest, Roster, StandIns, WitnessId};

use crate::tape::Tape;

pub const SHARD: GroupId = GroupId::shard(0, 0);
/// A message takes one step, and so does a sync.
pub const STEP: Duration = Duration::from_millis(10);

#[derive(Debug, Clone)]
pub enum Packet {
    Replica(NodeId, Box<ReplicaMessage>),
    Request(WitnessId, MarkRequest),
    Reply(MarkReply),
}

#[derive(Clone)]
pub enum Input {
    Message(NodeId, Box<ReplicaMessage>),
    Reply(MarkReply),
    Step,
    /// Whether the log's queue and that of checkpoints hang.
    Hang([bool; 2]),
    /// Finishes the jobs that wait in a queue, even if it hangs.
    Work(DiskQueue),
    /// Its clock has run on while it stood still.
    Wake(Duration),
    /// Its kernel has given it a new random number. Unless a script says so, a reverted process draws the same ones again.
    Stir(u64),
    Write(GroupId, String),
    Read(GroupId, usize),
    WordsPerPiece(usize),
    Order(GroupChange),
    Hearsay(Membership),
    Abandon(Abandonment),
    Rebuild(Vec<NodeId>, Vec<Abandonment>),
    Spares(StandIns),
    Settle(GroupId, Doubt, bool),
}

#[derive(Clone)]
pub struct Layout {
    pub founders: u8,
    pub nodes: u32,
    pub tuning: ReplicaTuning,
    /// The format in the view that a process starts with.
    pub format: u16,
}

/// A process is deterministic, so its first disk and its inputs so far are a snapshot of its memory and its disk.
#[derive(Clone)]
pub struct Memory {
    pub layout: Layout,
    pub node: NodeId,
    pub incarnation: u64,
    pub image: DiskImage,
    pub inputs: Vec<Input>,
}

pub struct Process {
    pub memory: Memory,
    pub host: MultiRaft<Tape, SimDisk>,
    pub disk: SimDisk,
    pub is_paused: bool,
    hangs: [bool; 2],
    now: Now,
}

impl Process {
    pub fn resume(mut memory: Memory) -> Self {
        let (Layout { founders, nodes, tuning, format }, node) = (memory.layout.clone(), memory.node);
        let disk = SimDisk { drive: Default::default(), lane: 0, lanes: 1 };
        disk.drive.borrow_mut().restore(memory.image.clone());
        let membership = Membership::founding((1..=founders.into()).map(NodeId));
        let route = Route { group: SHARD, range: IdRange::ALL, membership, term: 1, leader: Some(NodeId(1)) };
        let founding = (node.0 <= founders.into()).then(|| FoundingGroup { route, machine: Tape::default() });
        let seats = (1..=Roster::size_for(founders) as u32).map(|id| (WitnessId(id), DiskId(0)));
        let mut host = MultiRaft::start(
            Now::ZERO,
            (node, Incarnation(memory.incarnation)),
            tuning,
            memory.incarnation,
            disk.clone(),
            (Vec::from_iter(founding), [(SHARD, Roster::founding(seats))].into(), |_, _, _| Tape::default()),
            Replay::run_in_turn,
        )
        .unwrap();
        host.set_format(ClusterFormat::at(format));
        host.set_non_members((1..=nodes).map(NodeId).filter(|&other| other != node).collect());
        let inputs = std::mem::take(&mut memory.inputs);
        let mut process = Self { memory, host, disk, is_paused: false, hangs: [false; 2], now: Now::ZERO };
        inputs.into_iter().for_each(|input| drop(process.take(input)));
        process
    }

    pub fn take(&mut self, input: Input) -> Vec<Packet> {
        self.memory.inputs.push(input.clone());
        match input {
            Input::Message(from, message) => self.host.receive(self.now, from, *message),
            Input::Reply(reply) => self.host.take_mark_reply(self.now, reply),
            Input::Write(group, word) => self.host.machine_mut(group).unwrap().proposal = Some(word),
            Input::Read(group, least) => self.host.machine_mut(group).unwrap().open_read = Some(least),
            Input::WordsPerPiece(count) => {
                self.host.machine_mut(SHARD).unwrap().words_per_piece = Some(count)
            }
            Input::Order(order) => self.host.order(self.now, order),
            Input::Hearsay(membership) => self.host.learn_membership(SHARD, &membership),
            Input::Abandon(abandonment) => self.host.abandon_witnesses(self.now, abandonment),
            Input::Rebuild(lost, abandonments) => self.host.rebuild_without(&lost, abandonments),
            Input::Spares(spares) => self.host.set_spare_witnesses(spares),
            Input::Settle(group, doubt, is_held) => self.host.settle_doubt(group, doubt, is_held),
            Input::Hang(hangs) => self.hangs = hangs,
            Input::Work(queue) => (0..100).for_each(|_| self.work(queue)),
            Input::Wake(after) => self.now += after,
            Input::Stir(entropy) => self.host.stir(entropy),
            Input::Step => return self.step(),
        }
        Vec::new()
    }

    fn work(&mut self, queue: DiskQueue) {
        let done = self.disk.drive.borrow_mut().work(0, queue);
        done.into_iter().for_each(|done| self.host.disk_done(self.now, done));
    }

    fn step(&mut self) -> Vec<Packet> {
        self.now += STEP;
        self.disk.drive.borrow_mut().observations.clear();
        let queues = [DiskQueue::Log, DiskQueue::Bulk].into_iter().zip(self.hangs);
        for queue in queues.flat_map(|(it, hangs)| iter::repeat_n(it, if hangs { 0 } else { 4 })) {
            self.work(queue);
        }
        let mut sent =
            Vec::from_iter(self.host.poll(self.now).map(|(to, it)| Packet::Replica(to, it.into())));
        sent.extend(self.host.take_mark_requests(0).map(|(to, it)| Packet::Request(to, it)));
        sent
    }
}
