//! The state of one run, and the loop that processes its events.
//!
//! The other files each add one part of the world's behaviour to the same struct.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tollgate_directory::{Genesis, TagKey};
use tollgate_lane::UploadOutcome;
use tollgate_payment::{ClientRequest, Ledger, LedgerId, Payment, PublicKey};
use tollgate_topology::{GroupId, NodeId, WitnessId};

use crate::archive::{SimArchive, SimUpload};
use crate::archive_checker::ArchiveChecker;
use crate::clients::Clients;
use crate::disk::DiskQueue;
use crate::drops::OrderedDrop;
use crate::event_queue::{EventQueue, Time};
use crate::faults::{Fault, FaultStep};
use crate::horizon::{HorizonChecker, HorizonEvent};
use crate::ledger_checker::LedgerChecker;
use crate::mix::Mix;
use crate::network::{Cut, NarrowLinks, Packet, Tap};
use crate::operator::profile;
use crate::raft_checker::RaftChecker;
use crate::registrar::Registrar;
use crate::rng::SimRng;
use crate::server::{LaneAddress, Server};
use crate::time_checker::TimeChecker;
use crate::witnesses::{SimWitness, WitnessChecker, WitnessCut, WitnessEvent};
use crate::workload::SimWorkload;

const MAINTENANCE_GAP: Duration = Duration::from_millis(250);
/// A run that processes this many events is taken to be in a livelock. A long run needs about a tenth of it.
const MAX_EVENTS: u64 = 10_000_000;

pub enum Event {
    Arrive(Packet),
    LinkHasRoom((NodeId, NodeId)),
    Poll(LaneAddress),
    EndTurn(LaneAddress),
    WorkDisk(LaneAddress, DiskQueue),
    Ask(ClientRequest<Payment>),
    Upload(Box<SimUpload>),
    Uploaded(LaneAddress, GroupId, UploadOutcome),
    FaultStep(FaultStep),
    Horizon(Box<HorizonEvent>),
    Witness(usize, Box<WitnessEvent>),
    Episode,
    Fault,
    Change,
    Maintenance,
    Register,
    Freeze(u64),
}

pub struct World {
    pub rng: SimRng,
    pub mix: Mix,
    pub event_queue: EventQueue<Event>,
    pub genesis: Genesis,
    pub servers: Vec<Server>,
    pub witnesses: Vec<SimWitness>,
    /// How many processes there have been on servers.
    pub processes: u64,
    /// The join token of each server that has asked to join the cluster.
    pub joining: BTreeMap<usize, u64>,
    /// The tags of the commands that the directory has confirmed.
    pub confirmed_commands: BTreeSet<u64>,
    pub cuts: Vec<Cut>,
    pub witness_cuts: Vec<WitnessCut>,
    pub tap: Option<Tap>,
    /// The teams by which each node relays, from its first relayed message until its view changes.
    pub teams: BTreeMap<NodeId, Option<tollgate_topology::Teams>>,
    /// Whether the operator keeps the nodes' `seeds` up to date, as the deployment guide asks.
    pub has_live_seeds: bool,
    pub narrow_links: Option<NarrowLinks>,
    /// While this is set, each request to a shard and each reply is lost, copied or delayed by itself.
    pub is_scrambling: bool,
    pub workload: SimWorkload,
    pub clients: Clients,
    pub ledger_checker: LedgerChecker,
    pub registrar: Registrar,
    pub freezer: crate::freezer::Freezer,
    pub horizon_checker: HorizonChecker,
    pub raft_checker: RaftChecker,
    pub witness_checker: WitnessChecker,
    pub archive: SimArchive,
    pub archive_checker: ArchiveChecker,
    pub time_checker: TimeChecker,
    /// True time that passed while every server was off, and that the event queue skipped.
    pub time_switched_off: Duration,
    pub is_in_storm: bool,
    /// The run ended without progress, because some group had lost its majority for good.
    pub was_excused: bool,
    /// True while a server's twin is swapped in for its process, which lasts for one event. See `twins`.
    pub is_twins_turn: bool,
    /// The servers that have had a twin or a rolled-back disk. Only these may ever be superseded.
    pub copied: BTreeSet<usize>,
    /// Targeted faults, which wait to be injected into a server just after it takes some step of the protocol.
    pub targeted_faults: Vec<Fault>,
    /// True if a zone is to be lost during one of the next moves.
    pub is_zone_loss_due: bool,
    pub ordered_drops: Vec<OrderedDrop>,
    /// The protocol steps that were taken during the current event.
    pub steps: Vec<&'static str>,
    /// How often each step and each rare branch has been taken in this run.
    pub steps_taken: BTreeMap<&'static str, u64>,
    pub faults: u64,
    pub events: u64,
    /// A hash of every response and of the time of every event, which shows whether two runs were identical.
    pub fingerprint: crc32fast::Hasher,
}

impl World {
    pub fn new(seed: u64, draw: impl FnOnce(&mut SimRng) -> Mix) -> Self {
        let mut rng = SimRng::new(seed);
        let mix = draw(&mut rng);
        let ledger = Ledger { id: LedgerId([0; 16]), issuer: PublicKey([0; 32]) };
        let profiles = (0..mix.founders).map(|number| profile(number, (number % mix.zones).to_string()));
        let genesis = Genesis::lay_out(
            ledger,
            TagKey(u128::from(seed).to_le_bytes()),
            profiles.collect(),
            mix.replication,
            Vec::new(),
            mix.settings.clone(),
        )
        .expect("the mix makes a valid cluster");
        let genesis = Genesis { seal_period_s: 1, ..genesis };
        let witness =
            |it: usize| SimWitness::new(it, (it % mix.zones).to_string(), Some(WitnessId(it as u32 + 1)));
        let witnesses = Vec::from_iter((0..mix.witnesses).map(witness));
        let profiles = witnesses.iter().map(|it| it.profile.clone());
        let genesis = genesis
            .with_witnesses(profiles.zip((0..).map(SimWitness::first_disk)).collect())
            .expect("the mix has enough witnesses");
        let founders =
            genesis.nodes.iter().map(|it| Server::new(it.profile.clone(), Some(it.id), genesis.view()));
        Self {
            servers: founders.collect(),
            witnesses,
            processes: 0,
            raft_checker: RaftChecker::new(&mix),
            workload: SimWorkload::new(rng.fork()),
            archive: SimArchive::default(),
            archive_checker: ArchiveChecker::new(&genesis),
            rng,
            mix,
            event_queue: EventQueue::new(),
            genesis,
            joining: BTreeMap::new(),
            confirmed_commands: BTreeSet::new(),
            cuts: Vec::new(),
            witness_cuts: Vec::new(),
            tap: None,
            teams: BTreeMap::new(),
            has_live_seeds: true,
            narrow_links: None,
            is_scrambling: false,
            clients: Clients::default(),
            ledger_checker: LedgerChecker::default(),
            registrar: Registrar::default(),
            freezer: Default::default(),
            horizon_checker: HorizonChecker::default(),
            witness_checker: WitnessChecker::default(),
            time_checker: TimeChecker::default(),
            time_switched_off: Duration::ZERO,
            is_in_storm: true,
            was_excused: false,
            is_twins_turn: false,
            copied: BTreeSet::new(),
            targeted_faults: Vec::new(),
            is_zone_loss_due: false,
            ordered_drops: Vec::new(),
            steps: Vec::new(),
            steps_taken: BTreeMap::new(),
            faults: 0,
            events: 0,
            fingerprint: crc32fast::Hasher::new(),
        }
    }

    pub fn start_founders(&mut self) {
        (0..self.witnesses.len()).for_each(|witness| self.start_witness(witness));
        for server in 0..self.servers.len() {
            self.back_up(server);
            self.start(server);
        }
    }

    /// Schedules the recurring events: workload, faults, operator actions and maintenance.
    pub fn begin(&mut self) {
        self.recur(self.mix.episode_gap, Event::Episode);
        self.recur(self.mix.fault_gap, Event::Fault);
        self.recur(self.mix.change_gap, Event::Change);
        self.event_queue.plan(MAINTENANCE_GAP, Event::Maintenance);
    }

    pub fn run_until(&mut self, end: Time) {
        while self.step(end) {}
    }

    /// Processes the next event, and returns whether there was one before `end`.
    pub fn step(&mut self, end: Time) -> bool {
        let Some(event) = self.event_queue.next_before(end) else { return false };
        let _span = tracing::info_span!("", ms = self.event_queue.now().as_micros() as f64 / 1e3).entered();
        self.events += 1;
        assert!(self.events < MAX_EVENTS, "the run has too many events, so something is in a livelock");
        self.fingerprint.update(&self.event_queue.now().subsec_nanos().to_le_bytes());
        self.happen(event);
        self.end_twins_of_new_members();
        true
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrive(packet) => self.arrive(packet),
            Event::LinkHasRoom(ends) => self.fill_link(ends, None),
            Event::Poll(place) => self.at(place, |world| world.poll(place)),
            Event::EndTurn(place) => self.end_turn(place),
            Event::WorkDisk(place, queue) => self.at(place, |world| world.work_disk(place, queue)),
            Event::Horizon(event) => self.take_horizon_event(*event),
            Event::Witness(witness, event) => _ = self.take_witness_event(witness, *event),
            Event::Ask(client_request) => self.ask(client_request),
            Event::Upload(upload) => self.receive_upload(*upload),
            Event::Uploaded(place, group, outcome) => {
                self.at(place, |world| world.finish_upload(place, group, outcome))
            }
            Event::FaultStep(fault_step) => self.follow_up(fault_step),
            Event::Episode | Event::Fault | Event::Change if !self.is_in_storm => {}
            Event::Episode => {
                self.set_workload_time();
                let plan = self.workload.episode();
                self.schedule_requests(plan);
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
            Event::Register => self.register_assets(),
            Event::Freeze(answers) => self.run_freezer(answers),
            Event::Maintenance => {
                self.do_maintenance();
                self.event_queue.plan(MAINTENANCE_GAP, event);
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
