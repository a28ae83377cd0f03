//! Bare `MultiRaft`s whose links are opened and cut one by one, and an archive that holds only their marks.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, time::Duration};

use tollgate_multiraft::{
    FoundingGroup, MultiRaft, Replay, ReplicaMessage, ReplicaStatus, ReplicaTuning, RoundOutcome,
    RoundRequest, Vouch,
};
use tollgate_sim::{DiskImage, DiskQueue, SimDisk};
use tollgate_topology::{
    ChangeKind, GroupChange, GroupId, IdRange, Incarnation, Marks, Membership, NodeId, Now, Route, Slowness,
    Timestamp,
};

use crate::paying::PayingWords;

pub const SHARD: GroupId = GroupId::shard(0, 0);
/// The new shard of a split at `n`.
pub const UPPER: GroupId = GroupId::shard((b'n' as u32) << 24, 0);
pub const VOUCH: Vouch = Vouch { group: None, duration: Duration::from_secs(300), accepts_loss: false };
const STEP: Duration = Duration::from_millis(5);

/// A process, named by the first letter of its name: `b` and `b2` both run as node 2.
pub type Name = &'static str;

pub fn node(name: Name) -> NodeId {
    NodeId(u32::from(name.as_bytes()[0] - b'a') + 1)
}

#[derive(Clone)]
pub enum Input {
    Message(NodeId, Box<ReplicaMessage>),
    Turn,
    /// From now on its disk finishes nothing.
    HangDisk,
    /// Its hung disk finishes the writes to the log that wait.
    SyncLog,
    /// From now on its files thread is busy with other groups, and gets round to these only so often.
    ServeFilesEvery(Duration),
    /// Its clock has run on while it was paused.
    Wake(Duration),
    WallClock(Timestamp),
    /// A message of this node has come on the link with this number.
    Link(NodeId, u64),
    Write(GroupId, String),
    Read(GroupId),
    Order(GroupChange),
    Vouch,
    AcceptLoss,
    /// The same, for this group by name.
    AcceptLossOf(GroupId),
    NonMembers(Vec<NodeId>),
    Marks(NodeId, Option<Marks>),
    RoundOver(Option<RoundOutcome>),
    NoticeMarks(Marks),
    ExcuseRound,
    StallRounds(bool),
}

/// A process is deterministic, so its first disk and its inputs so far are a snapshot of its memory and its disk.
#[derive(Clone)]
pub struct Snapshot {
    node: NodeId,
    incarnation: u64,
    pub run: u64,
    founders: u32,
    image: DiskImage,
    inputs: Vec<Input>,
}

pub struct Process {
    pub past: Snapshot,
    now: Now,
    pub disk: SimDisk,
    pub host: MultiRaft<PayingWords, SimDisk>,
    pub is_paused: bool,
    pub is_disk_hung: bool,
    pub slowness: Slowness,
    /// How often the files thread takes the jobs that wait, and when it next does.
    busy_files: Option<(Duration, Now)>,
    mark_reads: Vec<NodeId>,
    pub round: Option<RoundRequest>,
}

impl Process {
    pub fn resume(snapshot: Snapshot) -> Self {
        let disk = SimDisk { drive: Default::default(), lane: 0, lanes: 1 };
        disk.drive.borrow_mut().restore(snapshot.image.clone());
        disk.drive.borrow_mut().run = snapshot.run;
        let (membership, leader) =
            (Membership::founding((1..=snapshot.founders).map(NodeId)), Some(NodeId(1)));
        let route = Route { group: SHARD, range: IdRange::ALL, membership, term: 1, leader };
        let founding = (snapshot.node.0 <= snapshot.founders)
            .then(|| FoundingGroup { route, machine: PayingWords::new(IdRange::ALL, disk.clone()) });
        let history = disk.clone();
        let host = MultiRaft::start(
            Now::ZERO,
            (snapshot.node, Incarnation(snapshot.incarnation)),
            ReplicaTuning::default(),
            snapshot.incarnation,
            disk.clone(),
            (founding.into_iter().collect(), Default::default(), move |_, range| {
                PayingWords::new(range, history.clone())
            }),
            Replay::run_in_turn,
        );
        let past = Snapshot { inputs: Vec::new(), ..snapshot };
        let mut process = Self {
            past,
            now: Now::ZERO,
            disk,
            host: host.unwrap(),
            is_paused: false,
            is_disk_hung: false,
            slowness: Slowness(1_000),
            busy_files: None,
            mark_reads: Vec::new(),
            round: None,
        };
        snapshot.inputs.into_iter().for_each(|input| drop(process.take(input)));
        process
    }

    pub fn take(&mut self, input: Input) -> Vec<(NodeId, ReplicaMessage)> {
        self.past.inputs.push(input.clone());
        match input {
            Input::Message(from, message) => self.host.receive(self.now, from, *message),
            Input::Write(group, word) => self.host.machine_mut(group).unwrap().proposal = Some(word),
            Input::Read(group) => self.host.machine_mut(group).unwrap().wants_read = true,
            Input::Order(order) => self.host.order(self.now, order),
            Input::Vouch => self.host.vouch(self.now, VOUCH),
            Input::AcceptLoss => self.host.vouch(self.now, Vouch { accepts_loss: true, ..VOUCH }),
            Input::AcceptLossOf(group) => {
                self.host.vouch(self.now, Vouch { group: Some(group), accepts_loss: true, ..VOUCH })
            }
            Input::NonMembers(nodes) => self.host.set_non_members(nodes),
            Input::Marks(of, marks) => self.host.take_marks(self.now, of, marks),
            Input::NoticeMarks(marks) => self.host.notice_marks(self.now, &marks),
            Input::ExcuseRound => self.host.excuse_round(),
            Input::StallRounds(is_stalled) => self.host.set_round_stalled(is_stalled),
            Input::WallClock(time) => self.host.set_wall_clock(time),
            Input::Link(peer, link) => self.host.note_link(peer, link),
            Input::HangDisk => self.is_disk_hung = true,
            Input::SyncLog => {
                let mut drive = self.disk.drive.borrow_mut();
                let done = Vec::from_iter(std::iter::from_fn(|| drive.work(0, DiskQueue::Log)));
                drop(drive);
                done.into_iter().for_each(|done| self.host.disk_done(self.now, done));
            }
            Input::ServeFilesEvery(wait) => self.busy_files = Some((wait, self.now + wait)),
            Input::Wake(after) => self.now += after,
            Input::RoundOver(outcome) => {
                self.round = None;
                self.host.finish_round(self.now, outcome)
            }
            Input::Turn => {
                self.now += STEP;
                self.host.set_slowness(Some(self.slowness));
                let jobs = mem::take(&mut self.disk.drive.borrow_mut().observations).len();
                let mut queues =
                    [DiskQueue::Log, DiskQueue::Bulk].repeat(if self.is_disk_hung { 0 } else { jobs });
                if let Some((wait, next)) = &mut self.busy_files {
                    queues.retain(|&queue| queue == DiskQueue::Log);
                    if self.now >= *next {
                        *next = self.now + *wait;
                        queues.extend([DiskQueue::Bulk; 100]);
                    }
                }
                for queue in queues {
                    let done = self.disk.drive.borrow_mut().work(0, queue);
                    done.into_iter().for_each(|done| self.host.disk_done(self.now, done));
                }
                let sent = self.host.poll(self.now).collect();
                self.mark_reads = self.host.take_mark_reads();
                self.round = self.round.take().or(self.host.take_round());
                return sent;
            }
        }
        Vec::new()
    }
}

#[derive(Default)]
pub struct Cluster {
    pub processes: BTreeMap<Name, Process>,
    /// The pairs of processes that can reach each other. `None` stands for all.
    pub links: Option<BTreeSet<(Name, Name)>>,
    pub in_flight: Vec<(Name, NodeId, ReplicaMessage)>,
    founders: u32,
    last_start: u64,
    pub superseded: Vec<Name>,
    pub archive: BTreeMap<NodeId, Marks>,
    /// The archive's register, as of each node's last loss of marks.
    pub floors: BTreeMap<NodeId, u64>,
    /// While it is, no mark is written. Reads still succeed, as they do once an outage is over.
    pub is_archive_down: bool,
    /// While they do, no mark can be read either.
    pub do_reads_fail: bool,
    pub is_one_store_down: bool,
    /// It takes part only in the rounds that need it.
    pub is_one_store_slow: bool,
    /// No mark is written, but a round that has none to write passes.
    pub is_archive_full: bool,
    /// The rounds of these processes fail, while those of the others pass.
    pub without_archive: Vec<Name>,
    /// The nodes know that the archive is not to blame for rounds that fail or hang.
    pub are_rounds_excused: bool,
    /// The rounds of these processes never end.
    pub with_hung_archive: Vec<Name>,
}

impl Cluster {
    /// The first three hold the shard, and `a` leads it.
    pub fn form(names: &[Name]) -> Self {
        Self::form_with(3, names)
    }

    pub fn form_with(founders: u32, names: &[Name]) -> Self {
        let mut cluster = Self { founders, ..Self::default() };
        names.iter().for_each(|name| cluster.start(name, DiskImage::default()));
        cluster.run(3.0);
        cluster
    }

    pub fn start(&mut self, name: Name, image: DiskImage) {
        self.start_in_run(name, image, (self.last_start + 1) << 32);
    }

    pub fn start_in_run(&mut self, name: Name, image: DiskImage, run: u64) {
        self.last_start += 1;
        let snapshot = Snapshot {
            node: node(name),
            incarnation: self.last_start,
            run,
            founders: self.founders,
            image,
            inputs: Vec::new(),
        };
        self.processes.insert(name, Process::resume(snapshot));
    }

    pub fn at(&mut self, name: Name) -> &mut Process {
        self.processes.get_mut(name).unwrap_or_else(|| panic!("the script needs {name}, which has exited"))
    }

    pub fn image(&mut self, name: Name) -> DiskImage {
        self.at(name).disk.drive.borrow().backup()
    }

    pub fn link_only(&mut self, links: &[(Name, Name)]) {
        self.links = Some(links.iter().flat_map(|&(one, other)| [(one, other), (other, one)]).collect());
    }

    pub fn run(&mut self, seconds: f32) {
        for _ in 0..Duration::from_secs_f32(seconds).div_duration_f32(STEP) as u32 {
            let arriving = mem::take(&mut self.in_flight);
            for (&name, process) in self.processes.iter_mut().filter(|(_, it)| !it.is_paused) {
                for (from, _, message) in arriving.iter().filter(|(_, to, _)| *to == node(name)) {
                    if self.links.as_ref().is_none_or(|links| links.contains(&(from, name))) {
                        process.take(Input::Message(node(from), message.clone().into()));
                    }
                }
                let sent = process.take(Input::Turn);
                for of in mem::take(&mut process.mark_reads) {
                    let mut marks = self.archive.get(&of).cloned().unwrap_or_default();
                    marks.lacks_a_store = self.is_one_store_down;
                    process.take(Input::Marks(of, (!self.do_reads_fail).then_some(marks)));
                }
                if self.are_rounds_excused && process.round.is_some() {
                    process.take(Input::ExcuseRound);
                }
                if let Some(request @ RoundRequest { marks: own, nodes, .. }) = &process.round
                    && !self.with_hung_archive.contains(&name)
                {
                    let is_down = self.is_archive_down
                        || self.do_reads_fail
                        || self.without_archive.contains(&name)
                        || (self.is_archive_full && request.writes());
                    let outcome = (!is_down).then(|| {
                        self.archive.entry(node(name)).or_default().raise(own.iter());
                        let mut marks = Marks::default();
                        for read in nodes.iter().filter_map(|it| self.archive.get(it)) {
                            marks.raise(read.iter());
                            marks.missing.extend(&read.missing);
                        }
                        RoundOutcome {
                            marks,
                            is_from_every_store: !self.is_one_store_down
                                && (request.needs_every_store || !self.is_one_store_slow),
                            holders: match self.is_one_store_down {
                                true => BTreeMap::new(),
                                false => request.search(&self.archive),
                            },
                        }
                    });
                    process.take(Input::RoundOver(outcome));
                }
                if process.now.subsec_millis() == 0 && !self.is_archive_down && !self.is_archive_full {
                    let marks = process.host.statuses().filter_map(|it| Some((it.group, it.mark?)));
                    self.archive.entry(node(name)).or_default().raise(marks);
                }
                if process.host.superseded().is_none() {
                    self.in_flight.extend(sent.into_iter().map(|(to, message)| (name, to, message)));
                }
            }
            let exits = self.processes.extract_if(.., |_, it| it.host.superseded().is_some());
            self.superseded.extend(exits.map(|(name, _)| name));
        }
    }

    pub fn leader(&self, group: GroupId) -> Option<Name> {
        let mut running = self.processes.iter().filter(|(_, it)| !it.is_paused);
        running.find(|(_, it)| it.host.leads(group)).map(|(name, _)| *name)
    }

    pub fn holds(&self, name: Name, group: GroupId, word: &str) -> bool {
        self.processes[name].host.machine(group).is_some_and(|it| it.words.contains(word))
    }

    /// Whether any process could tell a client of the word.
    pub fn is_released(&self, group: GroupId, word: &str) -> bool {
        self.processes.values().filter_map(|it| it.host.machine(group)).any(|it| it.released().contains(word))
    }

    /// Adds the words that are released now to those that were before. Of any two such sets, one must contain the other.
    pub fn extend_released(&self, longest: &mut BTreeSet<String>, seed: u64) {
        for (name, process) in &self.processes {
            let Some(words) = process.host.machine(SHARD) else { continue };
            let released = words.released();
            assert!(
                released.is_subset(longest) || released.is_superset(longest),
                "seed {seed}: {name} has released {released:?}, and another {longest:?}"
            );
            longest.extend(released);
        }
    }

    /// Whether the process answers a read of the shard within three seconds.
    pub fn reads(&mut self, name: Name) -> bool {
        let answered = |cluster: &Self| cluster.processes[name].host.machine(SHARD).unwrap().answered_reads;
        let before = answered(self);
        self.at(name).take(Input::Read(SHARD));
        self.run(3.0);
        answered(self) > before
    }

    pub fn commit(&mut self, group: GroupId, word: &str) {
        self.run(3.0);
        let leader = self.leader(group).expect("the script needs a leader");
        self.at(leader).take(Input::Write(group, word.into()));
        self.run(0.5);
        assert!(self.holds(leader, group, word), "the script needs {word} to be committed");
    }

    pub fn run_until(&mut self, what: &str, is_done: impl Fn(&Self) -> bool) {
        for _ in 0..2_000 {
            if is_done(self) {
                return;
            }
            self.run(0.006);
        }
        panic!("the script needs {what}");
    }

    pub fn order(&mut self, group: GroupId, step: ChangeKind) {
        self.send_order(group, step);
        self.run(4.0);
    }

    pub fn send_order(&mut self, group: GroupId, step: ChangeKind) {
        let leader = self.leader(group).expect("the script needs a leader");
        let Route { range, membership, .. } = self.at(leader).host.route(group).unwrap();
        self.at(leader).take(Input::Order(GroupChange { group, range, version: membership.version, step }));
    }

    pub fn status(&self, name: Name) -> ReplicaStatus {
        self.processes[name].host.statuses().find(|it| it.group == SHARD).expect("the script needs a replica")
    }

    /// The machine stays up, so the new process can prove that the last has ended, and that the disk has all its writes.
    pub fn restart_process(&mut self, name: Name) {
        let (disk, run) = (self.image(name), self.at(name).past.run);
        self.start_in_run(name, disk, run);
    }

    /// The machine reboots.
    pub fn restart(&mut self, name: Name) {
        let disk = self.image(name);
        self.start(name, disk);
    }

    pub fn assert_serves(&mut self, word: &str) {
        self.run(30.0);
        let leader = self.leader(SHARD).expect("the shard has no leader after 30 s");
        self.at(leader).take(Input::Write(SHARD, word.into()));
        self.run(3.0);
        assert!(self.holds(leader, SHARD, word), "{leader} leads, and applies nothing");
        assert!(self.is_released(SHARD, word), "{leader} leads, and answers nothing");
    }

    /// A process that leads has committed an entry of its own term, so a majority has agreed to its log.
    pub fn assert_no_leader_lacks(&mut self, group: GroupId, word: &str) {
        self.run(10.0);
        for (name, _) in self.processes.iter().filter(|(_, it)| !it.is_paused && it.host.leads(group)) {
            assert!(
                self.holds(name, group, word),
                "{name} leads {group} without the committed word `{word}`"
            );
        }
    }
}
