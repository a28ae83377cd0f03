//! Everything in one run, and the loop that takes it from event to event.
//!
//! The other files each add one part of the world's behaviour to the same struct.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tollgate_directory::Genesis;
use tollgate_payment::{ClientRequest, Ledger, LedgerId, Payment, PublicKey};
use tollgate_topology::{GroupId, NodeId};

use crate::clients::Clients;
use crate::disk::DiskQueue;
use crate::event_queue::{EventQueue, Time};
use crate::faults::{Fault, FaultStep};
use crate::ledger_checker::LedgerChecker;
use crate::mix::Mix;
use crate::network::{Cut, Packet, Tap};
use crate::operator::profile;
use crate::raft_checker::RaftChecker;
use crate::rng::SimRng;
use crate::server::{LaneAddress, Server};
use crate::workload::SimWorkload;

const CHORE_GAP: Duration = Duration::from_millis(250);
/// Some ten times what a long run needs.
const MOST_EVENTS: u64 = 10_000_000;

pub enum Event {
    Arrive(Packet),
    Poll(LaneAddress),
    WorkDisk(LaneAddress, DiskQueue),
    Ask(ClientRequest<Payment>),
    Sequel(FaultStep),
    Episode,
    Fault,
    Change,
    Chores,
}

pub struct World {
    pub rng: SimRng,
    pub mix: Mix,
    pub event_queue: EventQueue<Event>,
    pub genesis: Genesis,
    pub servers: Vec<Server>,
    /// The token of each server that has asked to join.
    pub joining: BTreeMap<usize, u64>,
    pub cuts: Vec<Cut>,
    pub tap: Option<Tap>,
    pub workload: SimWorkload,
    pub clients: Clients,
    pub ledger_checker: LedgerChecker,
    pub raft_checker: RaftChecker,
    pub is_stormy: bool,
    /// The run ended without progress, because some group had lost its majority for good.
    pub was_excused: bool,
    /// Some server's twin is in the place of its process, for the length of one event.
    pub is_twins_turn: bool,
    /// Servers that have had a twin, or an old disk. No other may find itself superseded.
    pub copied: BTreeSet<usize>,
    /// Faults that wait for a step to strike at.
    pub aimed: Vec<Fault>,
    /// A zone is to be lost during the next moves.
    pub is_zone_loss_due: bool,
    /// The steps that were taken just now, and how often each step and rare branch has been in all.
    pub steps: Vec<&'static str>,
    pub steps_taken: BTreeMap<&'static str, u64>,
    pub faults: u64,
    pub events: u64,
    /// Of every answer, and the time of every event.
    pub fingerprint: crc32fast::Hasher,
}

impl World {
    pub fn new(seed: u64, draw: impl FnOnce(&mut SimRng) -> Mix) -> Self {
        let mut rng = SimRng::new(seed);
        let mix = draw(&mut rng);
        let ledger = Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) };
        let profiles = (0..mix.founders).map(|number| profile(number, (number % mix.zones).to_string()));
        let genesis = Genesis::lay_out(ledger, profiles.collect(), mix.replication, Vec::new(), mix.settings)
            .expect("the mix makes a valid cluster");
        let founders =
            genesis.nodes.iter().map(|it| Server::new(it.profile.clone(), Some(it.id), genesis.view()));
        Self {
            servers: founders.collect(),
            workload: SimWorkload::new(rng.fork()),
            rng,
            mix,
            event_queue: EventQueue::new(),
            genesis,
            joining: BTreeMap::new(),
            cuts: Vec::new(),
            tap: None,
            clients: Clients::default(),
            ledger_checker: LedgerChecker::default(),
            raft_checker: RaftChecker::default(),
            is_stormy: true,
            was_excused: false,
            is_twins_turn: false,
            copied: BTreeSet::new(),
            aimed: Vec::new(),
            is_zone_loss_due: false,
            steps: Vec::new(),
            steps_taken: BTreeMap::new(),
            faults: 0,
            events: 0,
            fingerprint: crc32fast::Hasher::new(),
        }
    }

    pub fn start_founders(&mut self) {
        for server in 0..self.servers.len() {
            self.back_up(server);
            self.start(server);
        }
    }

    /// Sets going all that recurs.
    pub fn begin(&mut self) {
        self.recur(self.mix.episode_gap, Event::Episode);
        self.recur(self.mix.fault_gap, Event::Fault);
        self.recur(self.mix.change_gap, Event::Change);
        self.event_queue.plan(CHORE_GAP, Event::Chores);
    }

    pub fn run_until(&mut self, end: Time) {
        while self.step(end) {}
    }

    /// Lets the next event happen, and returns whether there was one before `end`.
    pub fn step(&mut self, end: Time) -> bool {
        let Some(event) = self.event_queue.next_before(end) else { return false };
        let _span = tracing::info_span!("", ms = self.event_queue.now().as_micros() as f64 / 1e3).entered();
        self.events += 1;
        assert!(self.events < MOST_EVENTS, "something spins");
        self.fingerprint.update(&self.event_queue.now().subsec_nanos().to_le_bytes());
        self.happen(event);
        self.end_twins_of_new_members();
        true
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrive(packet) => self.arrive(packet),
            Event::Poll(place) => self.at(place, |world| world.poll(place)),
            Event::WorkDisk(place, queue) => self.at(place, |world| world.work_disk(place, queue)),
            Event::Ask(client_request) => self.ask(client_request),
            Event::Sequel(fault_step) => self.follow_up(fault_step),
            Event::Episode | Event::Fault | Event::Change if !self.is_stormy => {}
            Event::Episode => {
                let plan = self.workload.episode();
                self.engage(plan);
                self.recur(self.mix.episode_gap, event);
            }
            Event::Fault => {
                self.next_fault();
                self.recur(self.mix.fault_gap, event);
            }
            Event::Change => {
                let change = self.rng.pick(&self.mix.changes);
                self.change(change);
                self.recur(self.mix.change_gap, event);
            }
            Event::Chores => {
                self.do_chores();
                self.event_queue.plan(CHORE_GAP, event);
            }
        }
    }

    fn recur(&mut self, longest_gap: Duration, event: Event) {
        self.event_queue.plan(self.rng.up_to(longest_gap), event);
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.servers.iter().filter_map(|server| server.node).collect()
    }

    pub fn any_running(&mut self) -> Option<usize> {
        let running = (0..self.servers.len()).filter(|&server| self.servers[server].process.is_some());
        self.rng.try_pick(&running.collect::<Vec<_>>())
    }

    pub fn any_group(&mut self) -> Option<GroupId> {
        self.rng.try_pick(&self.raft_checker.groups.keys().copied().collect::<Vec<_>>())
    }
}
