//! Processes, witnesses and the links between them. Every step checks that each group has applied only one history.

use std::collections::{BTreeMap, BTreeSet};
use std::{mem, time::Duration};

use tollgate_multiraft::{ReplicaStatus, ReplicaTuning};
use tollgate_sim::DiskImage;
use tollgate_topology::{ChangeKind, GroupChange, GroupId, Incarnation, NodeId, Route};
use tollgate_witness_rules::{Abandonment, DiskId, Mark, Record, Witness, WitnessId, WitnessStart};

use crate::process::{Input, Layout, Memory, Packet, Process, SHARD, STEP};

/// A letter is a process, and its capital is a twin. A digit is a witness.
pub type Name = char;

pub fn node(name: Name) -> NodeId {
    NodeId(name.to_digit(36).unwrap() - 9)
}

pub fn witness(name: Name) -> WitnessId {
    WitnessId(name.to_digit(10).unwrap())
}

/// Logs are cut so soon that a replica which misses a few entries needs a snapshot.
pub fn short_logs() -> ReplicaTuning {
    ReplicaTuning { min_checkpoint_log_bytes: 1, keep_log_for: Duration::ZERO, ..Default::default() }
}

pub struct Cluster {
    pub processes: BTreeMap<Name, Process>,
    pub witnesses: BTreeMap<Name, Witness>,
    /// Who can send to whom. `None` stands for all.
    pub links: Option<BTreeSet<(Name, Name)>>,
    /// No request that has a mark reaches these witnesses.
    pub unmarkable: String,
    /// Nor does one that reads a mark, if this is set. Probes still do.
    pub stops_reads: bool,
    /// While this is set, no two machines can be compared, as when that needs an archive that is down.
    pub keeps_doubts: bool,
    pub in_flight: Vec<(Name, Name, Packet)>,
    /// What a cut link has stopped. It arrives late if it is put back in flight.
    pub stopped: Vec<(Name, Name, Packet)>,
    /// The most that any replica has applied.
    pub history: BTreeMap<GroupId, Vec<String>>,
    /// A process that may have applied another history.
    pub unchecked: Option<Name>,
    pub exited: Vec<(Name, DiskImage)>,
    /// As the archive's notes have them.
    pub abandonments: Vec<Abandonment>,
    pub layout: Layout,
    last_start: u64,
}

impl Cluster {
    /// `a` leads the shard, which `b` and `c` hold too, with the witnesses 1 to 3. `d` and the witnesses 4 to 6 are spare.
    pub fn form() -> Self {
        Self::form_with(3, ReplicaTuning::default())
    }

    pub fn form_with(founders: u8, tuning: ReplicaTuning) -> Self {
        Self::form_as(
            Layout { founders, nodes: u32::from(founders) + 1, tuning, format: tollgate_topology::FORMAT },
            0,
        )
    }

    /// The seed chooses the timeouts.
    pub fn form_as(layout: Layout, seed: u64) -> Self {
        let nodes = layout.nodes as usize;
        let mut cluster = Self {
            processes: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            links: None,
            unmarkable: String::new(),
            stops_reads: false,
            keeps_doubts: false,
            in_flight: Vec::new(),
            stopped: Vec::new(),
            history: BTreeMap::new(),
            unchecked: None,
            exited: Vec::new(),
            abandonments: Vec::new(),
            layout,
            last_start: seed << 32,
        };
        ('a'..).take(nodes).for_each(|name| cluster.start(name, DiskImage::default()));
        ('1'..='6').for_each(|name| cluster.start_witness(name, Vec::new()));
        cluster.run(1.0);
        cluster
    }

    pub fn start(&mut self, name: Name, image: DiskImage) {
        self.last_start += 1;
        let (layout, incarnation) = (self.layout.clone(), self.last_start);
        self.revert(name, Memory { layout, node: node(name), incarnation, image, inputs: Vec::new() });
    }

    pub fn restart(&mut self, name: Name) {
        self.start(name, self.image(name));
    }

    pub fn image(&self, name: Name) -> DiskImage {
        self.processes[&name].disk.drive.borrow().backup()
    }

    pub fn memory(&self, name: Name) -> Memory {
        self.processes[&name].memory.clone()
    }

    pub fn revert(&mut self, name: Name, memory: Memory) {
        self.processes.insert(name, Process::resume(memory));
    }

    pub fn start_witness(&mut self, name: Name, stored: Vec<Record>) {
        self.start_witness_on(name, DiskId(0), stored);
    }

    pub fn empty_witness(&mut self, name: Name) {
        self.start_witness_on(name, DiskId(self.last_start), Vec::new());
    }

    fn start_witness_on(&mut self, name: Name, disk: DiskId, stored: Vec<Record>) {
        self.last_start += 1;
        let start = WitnessStart { id: witness(name), disk, incarnation: Incarnation(self.last_start) };
        let mut witness = Witness::start(start, stored);
        witness.take_archived([]);
        self.witnesses.insert(name, witness);
    }

    pub fn restart_witness(&mut self, name: Name) {
        self.start_witness(name, self.witnesses[&name].records().collect());
    }

    pub fn at(&mut self, name: Name) -> &mut Process {
        self.processes.get_mut(&name).unwrap_or_else(|| panic!("{name} has exited"))
    }

    /// Each word links all of its parties with each other: `"ab12 c3"`.
    pub fn link(&mut self, sides: &str) {
        let pairs = sides
            .split(' ')
            .flat_map(|side| side.chars().flat_map(|from| side.chars().map(move |to| (from, to))));
        self.links = Some(pairs.collect());
    }

    pub fn step(&mut self) {
        for (from, to, packet) in mem::take(&mut self.in_flight) {
            let is_cut = self.links.as_ref().is_some_and(|links| !links.contains(&(from, to)))
                || matches!(&packet, Packet::Request(_, request) if self.unmarkable.contains(to)
                    && request.slots.iter().any(|slot| slot.mark.is_some() || self.stops_reads));
            match (packet, self.processes.get_mut(&to)) {
                (packet, process) if is_cut || process.as_ref().is_some_and(|it| it.is_paused) => {
                    self.stopped.push((from, to, packet))
                }
                (Packet::Replica(_, message), Some(process)) => {
                    _ = process.take(Input::Message(node(from), message))
                }
                (Packet::Reply(reply), Some(process)) => _ = process.take(Input::Reply(reply)),
                (Packet::Request(_, request), _) => {
                    let reply = self.witnesses.get_mut(&to).map(|witness| witness.answer(request));
                    self.in_flight.extend(reply.map(|reply| (to, from, Packet::Reply(reply))));
                }
                (_, None) => {}
            }
        }
        let names = Vec::from_iter(self.processes.keys().chain(self.witnesses.keys()).copied());
        for (&name, process) in self.processes.iter_mut().filter(|(_, it)| !it.is_paused) {
            for packet in process.take(Input::Step) {
                let is_for = |to: &&Name| match &packet {
                    Packet::Replica(id, _) => to.is_alphabetic() && node(**to) == *id,
                    Packet::Request(id, _) => to.is_numeric() && witness(**to) == *id,
                    Packet::Reply(_) => false,
                };
                self.in_flight.extend(names.iter().filter(is_for).map(|&to| (name, to, packet.clone())));
            }
            for (group, tape) in process.host.machines_mut().filter(|_| self.unchecked != Some(name)) {
                let history = self.history.entry(group).or_default();
                history.extend(tape.words.iter().skip(history.len()).cloned());
                assert!(
                    history.starts_with(&tape.words),
                    "two histories: {history:?}, and {:?} on {name}",
                    tape.words
                );
            }
        }
        self.settle_doubts();
        let exits = self.processes.extract_if(.., |_, it| it.host.superseded().is_some());
        self.exited.extend(exits.map(|(name, process)| (name, process.disk.drive.borrow().backup())));
    }

    /// Does for tapes what a lane does for the streams of shards.
    fn settle_doubts(&mut self) {
        let awake = || self.processes.iter().filter(|(_, it)| !it.is_paused && !self.keeps_doubts);
        let mut verdicts = Vec::new();
        for (&name, asker) in awake() {
            for (group, doubt) in asker.host.doubts() {
                let is_linked = |to| {
                    self.links.as_ref().is_none_or(|it| it.contains(&(name, to)) && it.contains(&(to, name)))
                };
                let may_answer = |to| {
                    self.status(to, group).is_some_and(|it| it.applied >= doubt.applied && !it.has_forked)
                };
                for (_, member) in awake()
                    .filter(|(to, _)| node(**to) == doubt.member && is_linked(**to) && may_answer(**to))
                {
                    let [own, theirs] = [asker, member].map(|it| &it.host.machine(group).unwrap().words);
                    verdicts.push((name, Input::Settle(group, doubt, theirs.starts_with(own))));
                }
            }
        }
        verdicts.into_iter().for_each(|(name, verdict)| drop(self.at(name).take(verdict)));
    }

    pub fn run(&mut self, seconds: f32) {
        self.reaches(seconds, |_| false);
    }

    /// Steps until the condition holds, and returns whether it did in time.
    pub fn reaches(&mut self, seconds: f32, mut is_done: impl FnMut(&mut Self) -> bool) -> bool {
        (0..(seconds / STEP.as_secs_f32()).round() as u32).any(|_| {
            self.step();
            is_done(self)
        })
    }

    pub fn leaders(&self, group: GroupId) -> Vec<Name> {
        self.processes
            .iter()
            .filter(|(_, it)| !it.is_paused && it.host.leads(group))
            .map(|(&name, _)| name)
            .collect()
    }

    pub fn status(&self, name: Name, group: GroupId) -> Option<ReplicaStatus> {
        self.processes[&name].host.statuses().find(|it| it.group == group)
    }

    pub fn mark(&self, name: Name, group: GroupId) -> Option<&Mark> {
        Some(self.witnesses[&name].marks().find(|it| it.0 == group)?.1)
    }

    pub fn write(&mut self, name: Name, group: GroupId, word: &str) {
        self.at(name).take(Input::Write(group, word.into()));
    }

    /// The machine panics if it is made to answer without something that has been applied anywhere by now.
    pub fn read(&mut self, name: Name, group: GroupId) {
        let least = self.history[&group].len();
        self.at(name).take(Input::Read(group, least));
    }

    pub fn order(&mut self, name: Name, group: GroupId, step: ChangeKind) {
        let Route { range, membership, .. } = self.at(name).host.route(group).unwrap();
        self.at(name).take(Input::Order(GroupChange { group, range, version: membership.version, step }));
    }

    pub fn order_witnesses(&mut self, name: Name, group: GroupId, to: &str) {
        let from = self.status(name, group).unwrap().witnessing.unwrap().roster.number;
        self.order(name, group, ChangeKind::Witnesses { from, to: to.chars().map(witness).collect() });
    }

    /// Whether the word is committed in time, if it is offered to whoever leads.
    pub fn commits_within(&mut self, seconds: f32, group: GroupId, word: &str) -> bool {
        let mut offered = Vec::new();
        self.reaches(seconds, |cluster| {
            let leaders = cluster.leaders(group);
            leaders.iter().filter(|it| !offered.contains(*it)).for_each(|&it| cluster.write(it, group, word));
            offered = leaders;
            cluster.history[&group].iter().any(|it| it == word)
        })
    }

    #[track_caller]
    pub fn commit(&mut self, word: &str) {
        assert!(self.commits_within(10.0, SHARD, word), "{word} is not committed\n{}", self.describe());
    }

    pub fn describe(&self) -> String {
        let replicas = self.processes.iter().flat_map(|(name, process)| {
            process.host.statuses().map(move |it| {
                let (route, wait) = (
                    it.route.map(|it| (it.term, it.membership)),
                    it.witnessing.map(|it| (it.roster.number, it.wait)),
                );
                format!(
                    "{name} {} {:?} applied {} forked {} {route:?} {wait:?}\n",
                    it.group, it.phase, it.applied, it.has_forked
                )
            })
        });
        let marks = self.witnesses.iter().flat_map(|(name, witness)| {
            witness.marks().map(move |(group, it)| {
                let is_named = it.roster.names(witness.identity());
                format!(
                    "{name} {group} {:?} rank {} by {} {:?} {:?} named {is_named}\n",
                    it.number(),
                    it.rank,
                    it.leader.term,
                    it.position,
                    it.hash
                )
            })
        });
        replicas.chain(marks).collect()
    }
}
