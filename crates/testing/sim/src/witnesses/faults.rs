//! The faults of witnesses, within what is promised.
//!
//! One witness of a run may have old disks and twins. Only if no replica forgets may any number go back with their
//! memory. A witness dies for good only in a run in which no other restarts, since that needs an operator.

use std::time::Duration;

use tollgate_probe::reached;
use tollgate_topology::NodeId;
use tollgate_witness_rules::{DiskId, Standing};

use super::machine::WitnessMachine;
use super::{MachineId, WitnessCut, WitnessEvent};
use crate::world::World;

#[derive(Debug, Clone, Copy)]
pub enum WitnessFault {
    /// Some nodes cannot reach it, or cannot hear it.
    Cut,
    Pause,
    StalledDisk,
    Crash,
    /// Every witness crashes, and perhaps every node.
    PowerCut,
    OldDisk,
    EmptyDisk,
    /// A second process starts from a backup, and some nodes reach that one.
    Twin,
    /// It goes back with its memory.
    Revert,
    Death,
}

impl WitnessFault {
    pub const WITH_RESTARTS: &[Self] = &[
        Self::Cut,
        Self::Pause,
        Self::StalledDisk,
        Self::Crash,
        Self::PowerCut,
        Self::OldDisk,
        Self::EmptyDisk,
        Self::Twin,
    ];
    pub const WITH_DEATH: &[Self] = &[Self::Death, Self::Cut, Self::Pause, Self::StalledDisk];
}

impl World {
    pub fn strike_witness(&mut self, fault: WitnessFault, outage: Duration) {
        use WitnessFault::*;
        let forgetful = self.witnesses.iter().position(|it| it.has_forgotten);
        let any = self.rng.number(0..=self.witnesses.len() - 1);
        let witness = forgetful.filter(|_| matches!(fault, OldDisk | EmptyDisk | Twin)).unwrap_or(any);
        if self.witnesses[witness].running().is_none() {
            return;
        }
        tracing::info!(witness = ?self.witnesses[witness].id, ?outage, "struck");
        let until = self.mix.storm.min(self.event_queue.now() + outage);
        let backup = self.rng.recent(self.witnesses[witness].backups.len());
        let share = self.rng.pick(&[0.5, 1.0]);
        let nodes = self.nodes().into_iter().filter(|_| self.rng.chance(share)).collect();
        match fault {
            Cut => self.cut_off_witness(witness, nodes, outage),
            Pause => self.witnesses[witness].paused_until = until,
            StalledDisk => self.witnesses[witness].disk_busy_until = until,
            Crash => self.crash_witness_for(witness, outage),
            PowerCut => {
                for witness in 0..self.witnesses.len() {
                    let outage = self.rng.up_to(outage);
                    self.crash_witness_for(witness, outage);
                }
                (0..self.servers.len()).filter(|_| share == 1.0).for_each(|it| self.crash_for(it, outage));
            }
            OldDisk => self.roll_back_witness(witness, backup, outage),
            EmptyDisk => {
                reached("witness: an empty disk");
                self.roll_back_witness(witness, 0, outage);
                self.witnesses[witness].machines[0].1 = WitnessMachine::new(DiskId(self.rng.bits()));
            }
            Twin => {
                self.start_twin_of_witness(witness, backup, nodes);
                self.plan_for(witness, outage.min(self.rest_of_storm()), WitnessEvent::EndTwin);
            }
            Revert => self.revert_witness(witness, backup),
            Death => self.kill_witness(witness),
        }
    }

    pub fn cut_off_witness(&mut self, witness: usize, nodes: Vec<NodeId>, outage: Duration) {
        let cut = WitnessCut { nodes, witness, stops_replies: self.rng.chance(0.3), only: None };
        tracing::info!(?cut, ?outage);
        self.witness_cuts.push(cut.clone());
        self.plan_for(witness, outage.min(self.rest_of_storm()), WitnessEvent::Heal(cut));
    }

    /// Puts each witness on one side of a partition, or leaves it in reach of both.
    pub fn divide_witnesses(&mut self, sides: [&[NodeId]; 2], outage: Duration) {
        for witness in 0..self.witnesses.len() {
            if let Some(side) = sides.get(self.rng.number(0..=2)) {
                self.cut_off_witness(witness, side.to_vec(), outage);
            }
        }
    }

    pub fn crash_witness(&mut self, witness: usize) {
        let it = &mut self.witnesses[witness];
        if let (Some(id), Some((_, machine))) = (it.id, it.machines.first_mut()) {
            tracing::info!(%id, "crashing");
            self.witness_checker.synced(id, &machine.crash(&mut self.rng), &self.raft_checker);
        }
    }

    pub fn crash_witness_for(&mut self, witness: usize, outage: Duration) {
        self.crash_witness(witness);
        self.plan_for(witness, outage.min(self.rest_of_storm()), WitnessEvent::Start);
    }

    pub fn back_up_witness(&mut self, witness: usize) -> usize {
        let it = &mut self.witnesses[witness];
        it.backups.push(it.machines[0].1.clone());
        it.backups.len() - 1
    }

    /// A backup without its memory. The copy in the archive is mostly lost too, since it would hide the fault.
    fn old_disk(&mut self, witness: usize, backup: usize) -> (MachineId, WitnessMachine) {
        let it = &mut self.witnesses[witness];
        let mut machine = it.backups[backup].clone();
        machine.crash(&mut self.rng);
        it.has_forgotten = true;
        if self.rng.chance(self.mix.lost_marks_share) {
            it.archived.clear();
        }
        (MachineId(self.rng.bits()), machine)
    }

    pub fn roll_back_witness(&mut self, witness: usize, backup: usize, outage: Duration) {
        reached("witness: an old disk");
        self.crash_witness_for(witness, outage);
        self.witnesses[witness].machines[0] = self.old_disk(witness, backup);
    }

    fn start_twin_of_witness(&mut self, witness: usize, backup: usize, hears: Vec<NodeId>) {
        reached("witness: a twin");
        self.end_twin_of_witness(witness);
        let twin = self.old_disk(witness, backup);
        self.witnesses[witness].machines.push(twin);
        self.witnesses[witness].twin_hears = hears;
        self.start_witness(witness);
    }

    /// Either machine may be the one that is kept.
    pub(super) fn end_twin_of_witness(&mut self, witness: usize) {
        let machines = &mut self.witnesses[witness].machines;
        self.rng.shuffle(machines);
        machines.truncate(1);
    }

    pub fn revert_witness(&mut self, witness: usize, backup: usize) {
        reached("witness: reverted with its memory");
        let (it, name) = (&mut self.witnesses[witness], MachineId(self.rng.bits()));
        it.machines[0] = (name, it.backups[backup].clone());
        if it.running().is_some_and(|it| it.standing() == Standing::Unchecked) {
            self.plan_for(witness, Duration::ZERO, WitnessEvent::ReadArchive(name));
        }
        self.plan_for(witness, Duration::ZERO, WitnessEvent::Synced(name, Duration::ZERO));
        self.start_witness(witness);
    }

    /// A founding roster names no start, and so needs every witness.
    fn kill_witness(&mut self, witness: usize) {
        let is_first = self.witnesses.iter().all(|it| !it.machines.is_empty());
        if is_first
            && self.raft_checker.groups.keys().all(|&it| self.witness_checker.has_left_founding_roster(it))
        {
            reached("witness: gone for good");
            self.witnesses[witness].machines.clear();
        }
    }
}
