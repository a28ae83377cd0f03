//! The witnesses of a run, and the network between them and the lanes.

mod checker;
mod faults;
mod last_resort;
mod machine;
mod operator;

use std::time::Duration;

use tollgate_directory::WitnessProfile;
use tollgate_topology::{GroupId, Incarnation, NodeId};
use tollgate_witness_rules::{
    DiskId, Mark, MarkReply, MarkRequest, Record, Slot, Witness, WitnessId, WitnessStart,
};

pub use self::checker::WitnessChecker;
pub use self::faults::WitnessFault;
use self::machine::{Reply, WitnessMachine, Work};
pub use self::operator::WitnessChange;
use crate::event_queue::Time;
use crate::server::{LaneAddress, SimInput};
use crate::wall_clocks::ClockError;
use crate::world::{Event, World};

const ASK_ARCHIVE_EVERY: Duration = Duration::from_millis(250);

pub struct SimWitness {
    /// `None` until the directory has admitted it.
    pub id: Option<WitnessId>,
    pub profile: WitnessProfile,
    /// The first is its own, and a second is its twin's. It has none once it is gone for good.
    machines: Vec<(MachineId, WitnessMachine)>,
    /// The nodes that reach the twin.
    twin_hears: Vec<NodeId>,
    backups: Vec<WitnessMachine>,
    /// Its copy in the archive.
    archived: Vec<Record>,
    has_forgotten: bool,
    /// How much longer than usual each sync takes.
    pub sync_delay: Duration,
    /// Unless a script sets this, its clock is as wrong as that of the server with its number.
    pub clock_error: Option<ClockError>,
    /// The start that the operator's last abandonment named.
    survivor: Option<WitnessStart>,
    paused_until: Time,
    disk_busy_until: Time,
}

/// A machine gets a new one whenever it crashes or goes back in time, which voids its planned events.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct MachineId(u64);

/// Drops what passes between some nodes and one witness, in one direction.
#[derive(Debug, Clone, PartialEq)]
pub struct WitnessCut {
    pub nodes: Vec<NodeId>,
    pub witness: usize,
    pub stops_replies: bool,
    pub only: Option<GroupId>,
}

#[derive(Clone)]
pub enum WitnessEvent {
    Request(NodeId, LaneAddress, MarkRequest),
    Reply(LaneAddress, MarkReply),
    Gathered(MachineId),
    Synced(MachineId, Duration),
    ReadArchive(MachineId),
    Start,
    EndTwin,
    Heal(WitnessCut),
}

impl SimWitness {
    pub fn new(number: usize, zone: String, id: Option<WitnessId>) -> Self {
        let name = format!("witness-{number}");
        let machine = WitnessMachine::new(Self::first_disk(number));
        Self {
            id,
            profile: WitnessProfile { peer_address: format!("{name}:1"), name, zone },
            backups: vec![machine.clone()],
            machines: vec![(MachineId(0), machine)],
            twin_hears: Vec::new(),
            archived: Vec::new(),
            has_forgotten: false,
            sync_delay: Duration::ZERO,
            clock_error: None,
            survivor: None,
            paused_until: Time::ZERO,
            disk_busy_until: Time::ZERO,
        }
    }

    pub fn first_disk(number: usize) -> DiskId {
        DiskId(number as u64)
    }

    pub fn running(&self) -> Option<&Witness> {
        self.machines.first()?.1.running()
    }

    pub fn mark(&self, group: GroupId) -> Option<&Mark> {
        self.running()?.marks().find(|it| it.0 == group).map(|it| it.1)
    }

    fn machine(&mut self, id: MachineId) -> Option<&mut WitnessMachine> {
        self.machines.iter_mut().find(|it| it.0 == id).map(|it| &mut it.1)
    }
}

impl World {
    pub fn witness_of(&self, id: WitnessId) -> Option<usize> {
        self.witnesses.iter().position(|it| it.id == Some(id))
    }

    fn plan_for(&mut self, witness: usize, delay: Duration, event: WitnessEvent) {
        self.event_queue.plan(delay, Event::Witness(witness, Box::new(event)));
    }

    /// Starts those of its machines that are down.
    pub fn start_witness(&mut self, witness: usize) {
        let SimWitness { id: Some(id), machines, .. } = &mut self.witnesses[witness] else { return };
        let mut started = Vec::new();
        for (name, machine) in machines.iter_mut().filter(|it| it.1.running().is_none()) {
            tracing::info!(%id, "starting");
            *name = MachineId(self.rng.bits());
            machine.start(*id, Incarnation(self.rng.bits()));
            started.push(*name);
        }
        for machine in started {
            let is_quick = self.event_queue.now() < self.archive.marks_are_quick_until;
            let delay = if is_quick { Duration::ZERO } else { self.archive_delay() / 2 };
            self.plan_for(witness, delay, WitnessEvent::ReadArchive(machine));
        }
    }

    pub fn ask_witness(&mut self, node: NodeId, place: LaneAddress, id: WitnessId, mut request: MarkRequest) {
        let Some(witness) = self.witness_of(id).filter(|_| self.has_address_of_witness(place.server, id))
        else {
            return tollgate_probe::reached("witness: a request dropped for want of an address");
        };
        self.steps.push("ask a witness");
        crate::samples::offer("MarkRequest", &request);
        if self.pass_cuts(node, witness, false, &mut request.slots) {
            self.carry_for(witness, WitnessEvent::Request(node, place, request));
        }
    }

    fn reply(&mut self, witness: usize, replies: Vec<Reply>) {
        for (place, mut reply) in replies {
            reply.wall_clock = self.read_witness_clock(witness);
            crate::samples::offer("MarkReply", &reply);
            if self.pass_cuts(reply.asker.node, witness, true, &mut reply.slots) {
                self.carry_for(witness, WitnessEvent::Reply(place, reply));
            }
        }
    }

    /// Removes the slots that are cut, and returns whether the message is still to be sent.
    fn pass_cuts(&self, node: NodeId, witness: usize, is_reply: bool, slots: &mut Vec<Slot>) -> bool {
        let applies = |it: &&WitnessCut| (it.witness, it.stops_replies) == (witness, is_reply);
        self.witness_cuts.iter().filter(applies).filter(|it| it.nodes.contains(&node)).all(|cut| {
            slots.retain(|slot| cut.only.is_some_and(|group| group != slot.group));
            !slots.is_empty()
        })
    }

    fn carry_for(&mut self, witness: usize, event: WitnessEvent) {
        if self.mix.are_marks_instant {
            return self.plan_for(witness, Duration::ZERO, event);
        }
        for delay in self.mix.conditions.draw_arrivals(&mut self.rng) {
            self.plan_for(witness, delay, event.clone());
        }
    }

    pub fn take_witness_event(&mut self, witness: usize, event: WitnessEvent) -> Option<()> {
        let (now, it) = (self.event_queue.now(), &mut self.witnesses[witness]);
        let pause = it.paused_until.saturating_sub(now);
        match event {
            WitnessEvent::Reply(place, reply) => self.at(place, |world| {
                if Self::process_at(&mut world.servers, place).is_some() {
                    world.feed(place.server, place.lane as u8, SimInput::MarkReply(reply));
                }
            }),
            WitnessEvent::Start => self.start_witness(witness),
            WitnessEvent::EndTwin => self.end_twin_of_witness(witness),
            WitnessEvent::Heal(healed) => _ = self.witness_cuts.extract_if(.., |cut| *cut == healed).next(),
            _ if !pause.is_zero() => self.plan_for(witness, pause, event),
            WitnessEvent::Request(node, place, request) => {
                let reached = if it.twin_hears.contains(&node) {
                    it.machines.last_mut()
                } else {
                    it.machines.first_mut()
                };
                let &mut (name, ref mut machine) = reached?;
                machine.answer(place, request);
                self.work_witness(witness, name);
            }
            WitnessEvent::Gathered(name) => {
                let work = it.machine(name)?.begin_sync();
                self.carry_out_for(witness, name, work);
            }
            WitnessEvent::Synced(name, took) => {
                let (records, replies) = it.machine(name)?.finish_sync(took);
                self.witness_checker.synced(it.id?, &records, &self.raft_checker);
                self.reply(witness, replies);
                self.work_witness(witness, name);
            }
            WitnessEvent::ReadArchive(_) if self.is_in_storm && now < self.archive.down_until => {
                self.plan_for(witness, ASK_ARCHIVE_EVERY, event)
            }
            WitnessEvent::ReadArchive(name) => {
                let archived = it.archived.clone();
                it.machine(name)?.running_mut()?.take_archived(archived);
                self.work_witness(witness, name);
            }
        }
        Some(())
    }

    fn work_witness(&mut self, witness: usize, name: MachineId) {
        let work = self.witnesses[witness].machine(name).and_then(WitnessMachine::work);
        self.carry_out_for(witness, name, work);
    }

    fn carry_out_for(&mut self, witness: usize, name: MachineId, work: Option<Work>) {
        let it = &self.witnesses[witness];
        match work {
            Some(Work::Send(replies)) => self.reply(witness, replies),
            Some(Work::Gather(pause)) => self.plan_for(witness, pause, WitnessEvent::Gathered(name)),
            Some(Work::Sync) => {
                let stall = it.disk_busy_until.saturating_sub(self.event_queue.now());
                let delay = stall + it.sync_delay + self.rng.up_to(self.mix.witness_delay);
                let takes = delay * u32::from(!self.mix.are_marks_instant);
                self.plan_for(witness, takes, WitnessEvent::Synced(name, takes));
            }
            None => {}
        }
    }

    /// Now and then, each witness is backed up, and copies its marks to the archive.
    pub fn maintain_witnesses(&mut self) {
        let is_archive_up = !self.is_in_storm || self.event_queue.now() >= self.archive.down_until;
        for witness in 0..self.witnesses.len() {
            if self.witnesses[witness].running().is_some() && self.rng.chance(0.25) {
                if self.is_in_storm {
                    self.back_up_witness(witness);
                }
                if is_archive_up {
                    self.archive_marks_of(witness);
                }
            }
        }
        self.any_running().into_iter().for_each(|server| self.save_view(server));
        self.follow_directory();
        self.abandon_if_a_lost_disk_leaves_no_quorum();
    }

    pub fn archive_marks_of(&mut self, witness: usize) {
        let it = &mut self.witnesses[witness];
        it.archived = it.machines[0].1.synced().to_vec();
    }
}
