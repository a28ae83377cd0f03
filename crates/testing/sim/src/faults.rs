//! The faults that are injected during the storm: their kinds, their victims and their durations.

use std::time::Duration;

use tollgate_directory::MemoryUsage;
use tollgate_probe::reached;
use tollgate_topology::{GroupId, NodeId};

use crate::clock::SimClock;
use crate::network::Cut;
use crate::rollback_fault::RollbackFault;
use crate::server::SimInput;
use crate::twin_fault::TwinFault;
use crate::witnesses::WitnessFault;
use crate::world::{Event, World};

/// While this many targeted faults are waiting for a protocol step, further faults are injected at once.
const MAX_TARGETED_FAULTS: usize = 2;

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    Crash,
    /// A crash of several nodes, or of all, at the same instant.
    Blackout,
    /// A crash, and a restart on an earlier copy of the disk.
    Rollback,
    /// A rollback with partitions around it. See `rollback_fault`.
    WorstRollback,
    /// A power cut, after which the end of the log is unreadable.
    DamagedLog,
    /// A crash, after which storage drops one replica for damage and keeps the others.
    DamagedReplica,
    /// The node hangs, a replacement starts from a backup, and later the first process wakes.
    Twin,
    /// The same, but it wakes when it can reach only a peer that is behind.
    WorstTwin,
    /// A crash, and a restart with an empty disk, as a new node.
    Wipe,
    /// A permanent crash. A new machine is added in its place.
    Death,
    /// A crash of every machine in a zone, in the middle of a move.
    ZoneLoss,
    /// A graceful stop.
    Restart,
    Pause,
    /// The victim cannot receive, or cannot send, or both.
    Isolation,
    Partition,
    /// One link drops all messages in one direction.
    BrokenLink,
    /// One group's replicas cannot talk to each other. As often as not, it is the directory.
    SilencedGroup,
    StalledDisk,
    /// The log's syncs are slow and the node knows it, so it hands over its leaderships.
    SlowDisk,
    /// The node is near its memory limit.
    FullMemory,
    /// Uploads fail, although some are stored.
    ArchiveOutage,
    /// The same, while the node is nearly out of disk.
    FullDisk,
    /// The node, and perhaps others, find copies of the archive's stores at their paths.
    CopiedArchive,
    LostArchivedFiles,
    ClockLeap,
    ClockPace,
    /// The wall clocks of one node, several or all jump by up to a year, and are later corrected.
    WallClockJump,
    WeekOff,
    /// The machine goes back to any earlier moment, with its memory.
    Revert,
    /// One machine, several or all go back together by at most two seconds, with their memory.
    ShortRevert,
    /// The same, but only their disks go back.
    ShortRollback,
    /// A twin that has the machine's memory too.
    Clone,
    Witness(WitnessFault),
}

impl Fault {
    pub const ALL: &[Self] = &[
        Self::Crash,
        Self::Blackout,
        Self::Rollback,
        Self::Rollback,
        Self::WorstRollback,
        Self::WorstRollback,
        Self::DamagedLog,
        Self::DamagedReplica,
        Self::Twin,
        Self::WorstTwin,
        Self::Wipe,
        Self::Death,
        Self::ZoneLoss,
        Self::Restart,
        Self::Pause,
        Self::Isolation,
        Self::Partition,
        Self::BrokenLink,
        Self::SilencedGroup,
        Self::StalledDisk,
        Self::SlowDisk,
        Self::SlowDisk,
        Self::FullMemory,
        Self::ArchiveOutage,
        Self::FullDisk,
        Self::CopiedArchive,
        Self::LostArchivedFiles,
        Self::ClockLeap,
        Self::ClockPace,
        Self::WallClockJump,
        Self::WallClockJump,
        Self::WeekOff,
    ];
}

/// The next part of a fault, or its end.
#[derive(Debug)]
pub enum FaultStep {
    Start(usize),
    /// The end of a graceful stop.
    Restart(usize),
    FinishRollback(RollbackFault),
    RollBack(NodeId, usize),
    Revert(NodeId, usize),
    WakeTwin(usize),
    Twin(TwinFault),
    Cut(Cut, Duration),
    Resume(usize),
    FreeMemory(usize),
    FreeDisk(usize),
    QuickenDisk(usize),
    CorrectClock(usize),
    Heal(Cut),
}

impl World {
    /// Injects a random fault now, or leaves it waiting for a step of the protocol.
    pub fn next_fault(&mut self) {
        let fault = self.rng.pick(&self.mix.faults);
        if self.targeted_faults.len() < MAX_TARGETED_FAULTS && self.rng.chance(self.mix.targeted_share) {
            self.targeted_faults.push(fault);
        } else if let Some(victim) = self.any_running() {
            self.strike(fault, victim);
        }
    }

    /// May inject a waiting fault into a server that has just taken a step. The rarer the step, the likelier that is.
    pub fn inject_targeted_fault(&mut self, server: usize) {
        let marks = tollgate_probe::take_reached();
        let mut hit = None;
        for step in self.steps.drain(..).chain(marks.keys().copied()) {
            let taken = self.steps_taken.entry(step).or_default();
            *taken += marks.get(step).unwrap_or(&1);
            if !self.targeted_faults.is_empty() && self.rng.chance(0.25 / *taken as f64) {
                hit = Some(step);
            }
        }
        if let Some(step) = hit {
            tracing::info!(step, "targeting a step");
            let fault = self.targeted_faults.remove(0);
            self.strike(fault, server);
        } else if marks.keys().any(|mark| mark.starts_with("move: a ")) {
            self.consider_zone_loss();
        }
    }

    /// Counts the rare branches that have been reached, without aiming a fault at them.
    pub fn count_reached(&mut self) {
        for (branch, count) in tollgate_probe::take_reached() {
            *self.steps_taken.entry(branch).or_default() += count;
        }
    }

    fn strike(&mut self, fault: Fault, victim: usize) {
        let node = self.servers[victim].node.expect("the server is running");
        tracing::info!(?fault, %node, "injecting a fault");
        self.faults += 1;
        let time = self.event_queue.now();
        let outage = self.outage();
        let process = self.servers[victim].process.as_mut().expect("the server is running");
        match fault {
            Fault::Crash => self.crash_for(victim, outage),
            Fault::Blackout => {
                let share = self.rng.pick(&[0.5, 1.0]);
                for server in 0..self.servers.len() {
                    if server == victim || self.rng.chance(share) {
                        let outage = self.rng.up_to(outage);
                        self.crash_for(server, outage);
                    }
                }
            }
            Fault::Rollback => {
                let backup = self.rng.recent(self.servers[victim].backups.len());
                self.roll_back(victim, backup, outage);
            }
            Fault::WorstRollback => _ = self.plan_rollback_fault(victim),
            Fault::DamagedLog => {
                self.crash_for(victim, outage);
                self.damage_log(victim);
            }
            Fault::DamagedReplica => {
                self.crash_for(victim, outage);
                self.damage_replica(victim);
            }
            Fault::Twin => self.replace_hung_process(victim, outage),
            Fault::WorstTwin => _ = self.plan_twin_fault(victim),
            Fault::Wipe | Fault::Death => {
                self.crash_for(victim, outage);
                if self.raft_checker.try_to_lose_data(node) {
                    self.lose_disk(victim, matches!(fault, Fault::Death));
                }
            }
            Fault::ZoneLoss => _ = self.prepare_zone_loss(),
            Fault::Restart => {
                self.feed_all(victim, || SimInput::HandOver);
                self.later(outage, FaultStep::Restart(victim));
            }
            Fault::Pause => {
                process.backlog.get_or_insert_default();
                self.later(outage, FaultStep::Resume(victim));
            }
            Fault::Isolation => self.separate(vec![node], outage),
            Fault::Partition => {
                let inside =
                    self.nodes().into_iter().filter(|&other| other == node || self.rng.chance(0.3)).collect();
                self.separate(inside, outage);
            }
            Fault::BrokenLink => {
                let mut ends = [vec![node], vec![self.rng.pick(&self.nodes())]];
                self.rng.shuffle(&mut ends);
                let [from, to] = ends;
                self.cut(Cut { from, to, only: None }, outage);
            }
            Fault::SilencedGroup => {
                let shard = self.any_group().filter(|_| self.rng.chance(0.5));
                self.cut(self.silence(shard.unwrap_or(GroupId::DIRECTORY)), outage);
            }
            Fault::StalledDisk => {
                let queue = self.rng.number(0..=1);
                for until in process.threads.iter_mut().map(|thread| &mut thread.disk_busy_until[queue]) {
                    *until = (*until).max(self.mix.storm.min(time + outage));
                }
            }
            Fault::SlowDisk => {
                let delay = self.rng.millis(2.0..=500.0);
                self.delay_syncs(victim, delay);
                self.later(Duration::from_secs(1) + outage, FaultStep::QuickenDisk(victim));
            }
            Fault::FullMemory => {
                self.feed_all(victim, || {
                    SimInput::Memory(MemoryUsage { used_bytes: 1 << 30, limit_bytes: 1 << 30 })
                });
                self.later(outage, FaultStep::FreeMemory(victim));
            }
            Fault::ArchiveOutage => self.archive.down_until = self.archive.down_until.max(time + 2 * outage),
            Fault::CopiedArchive => self.mount_copies_of_archive(victim, time + 2 * outage),
            Fault::LostArchivedFiles => self.lose_archived_files(),
            Fault::FullDisk => {
                self.archive.down_until = self.archive.down_until.max(time + outage);
                self.feed_all(victim, || SimInput::DiskLow(u64::MAX));
                self.feed_all(victim, || SimInput::DiskSlow(true));
                self.later(outage, FaultStep::FreeDisk(victim));
            }
            Fault::ClockLeap => {
                process.clock.leap(self.rng.millis(100.0..=100_000.0));
                self.time_checker.leaps += 1;
                self.feed_all(victim, || SimInput::Wake);
            }
            Fault::ClockPace => {
                let pace = self.rng.pick(&[10, 50, 200, SimClock::FASTEST_PACE]);
                process.clock.set_pace(time, pace);
                self.time_checker.fastest_clock.hasten(time, pace);
            }
            Fault::WallClockJump => self.jump_wall_clocks(victim, outage),
            Fault::WeekOff => self.switch_off_for_a_week(outage),
            Fault::Revert if self.servers[victim].snapshots.is_empty() => {}
            Fault::Revert => {
                let snapshot = self.rng.recent(self.servers[victim].snapshots.len());
                self.revert(victim, snapshot);
            }
            Fault::ShortRevert => self.plan_return(victim, true),
            Fault::ShortRollback => self.plan_return(victim, false),
            Fault::Clone => {
                if self.clone_machine(victim).is_some() {
                    self.later(outage, FaultStep::WakeTwin(victim));
                }
            }
            Fault::Witness(fault) => self.strike_witness(fault, outage),
        }
    }

    pub fn outage(&mut self) -> Duration {
        if self.rng.chance(0.3) { self.rng.millis(1.0..=200.0) } else { self.rng.up_to(self.mix.outage) }
    }

    pub fn crash_for(&mut self, server: usize, outage: Duration) {
        self.crash(server);
        self.later(outage, FaultStep::Start(server));
    }

    /// Crashes a server and restores a backup. Returns false if it only crashed, because its groups could not tolerate
    /// the loss.
    pub fn roll_back(&mut self, victim: usize, backup: usize, outage: Duration) -> bool {
        self.crash_for(victim, outage);
        if !self.servers[victim].node.is_some_and(|node| self.raft_checker.try_to_lose_data(node)) {
            return false;
        }
        let server = &mut self.servers[victim];
        reached("fault: a disk rolled back");
        self.copied.insert(victim);
        tracing::info!(node = ?server.node, backup, "rolled back");
        let (image, view) = server.backups[backup].clone();
        for (id, header) in image.headers() {
            let group = &self.raft_checker.groups[&id];
            if header.range != group.range {
                reached("fault: rolled back to before a split");
            } else if header.membership != group.membership {
                reached("fault: rolled back to before a move");
            }
        }
        server.drive.borrow_mut().restore(image);
        server.view = view;
        true
    }

    pub fn lose_disk(&mut self, victim: usize, for_good: bool) {
        self.end_twin(victim);
        let server = &mut self.servers[victim];
        reached("fault: a disk lost");
        tracing::info!(node = ?server.node, "lost its disk");
        server.drive.take();
        server.backups.clear();
        server.snapshots.clear();
        server.destroyed = server.node.take().filter(|_| for_good);
        if for_good {
            let zone = server.profile.zone.clone();
            self.add_server(zone);
        }
    }

    /// Copies a disk, for a rollback to come.
    pub fn back_up(&mut self, server: usize) {
        self.take_snapshot(server);
        let server = &mut self.servers[server];
        let view = server.lanes().next().map_or(&server.view, |lane| lane.view()).clone();
        tracing::debug!(node = ?server.node, backup = server.backups.len(), "backed up");
        server.backups.push((server.drive.borrow().backup(), view));
    }

    /// Returns the two cuts that separate the nodes `inside` from all others, one for each direction.
    pub fn around(&self, inside: Vec<NodeId>, only: Option<GroupId>) -> [Cut; 2] {
        let outside: Vec<NodeId> = self.nodes().into_iter().filter(|node| !inside.contains(node)).collect();
        [Cut { from: inside.clone(), to: outside.clone(), only }, Cut { from: outside, to: inside, only }]
    }

    fn separate(&mut self, inside: Vec<NodeId>, outage: Duration) {
        let mut cuts = self.around(inside, None);
        self.divide_witnesses([&cuts[0].from, &cuts[0].to], outage);
        self.rng.shuffle(&mut cuts);
        let ways = self.rng.number(1..=2);
        cuts.into_iter().take(ways).for_each(|cut| self.cut(cut, outage));
    }

    pub fn cut(&mut self, cut: Cut, outage: Duration) {
        tracing::info!(?cut, ?outage);
        self.cuts.push(cut.clone());
        self.later(outage, FaultStep::Heal(cut));
    }

    /// Returns the time left in the storm. No fault lasts longer.
    pub fn rest_of_storm(&self) -> Duration {
        self.mix.storm.saturating_sub(self.event_queue.now())
    }

    pub fn later(&mut self, after: Duration, fault_step: FaultStep) {
        self.event_queue.plan(after.min(self.rest_of_storm()), Event::FaultStep(fault_step));
    }

    pub fn follow_up(&mut self, fault_step: FaultStep) {
        match fault_step {
            FaultStep::Start(server) => self.start(server),
            FaultStep::Restart(server) => self.crash_for(server, Duration::from_millis(100)),
            FaultStep::FinishRollback(rollback_fault) => _ = self.finish_rollback_fault(rollback_fault),
            FaultStep::RollBack(node, backup) => {
                _ = self.server_of(node).map(|it| self.roll_back(it, backup, Duration::from_millis(100)))
            }
            FaultStep::Revert(node, snapshot) => _ = self.server_of(node).map(|it| self.revert(it, snapshot)),
            FaultStep::WakeTwin(server) => _ = self.wake_twin(server, None),
            FaultStep::Twin(twin_fault) => _ = self.continue_twin_fault(twin_fault),
            FaultStep::Cut(cut, outage) => self.cut(cut, outage),
            FaultStep::Resume(server) => self.resume(server),
            FaultStep::FreeMemory(server) => {
                self.feed_all(server, || SimInput::Memory(MemoryUsage::default()))
            }
            FaultStep::CorrectClock(server) => self.servers[server].clock_error.jump_s = 0,
            FaultStep::FreeDisk(server) => {
                self.feed_all(server, || SimInput::DiskFull(false));
                self.feed_all(server, || SimInput::DiskSlow(false));
            }
            FaultStep::QuickenDisk(server) => self.delay_syncs(server, Duration::ZERO),
            FaultStep::Heal(healed) => _ = self.cuts.extract_if(.., |cut| *cut == healed).next(),
        }
    }

    /// Ends the storm, and with it the faults that have no scheduled end.
    pub fn end_storm(&mut self) {
        tracing::info!("the storm is over");
        self.is_in_storm = false;
        self.targeted_faults.clear();
        self.set_workload_time();
        self.mix.conditions.make_reliable();
        (0..self.witnesses.len()).for_each(|witness| self.start_witness(witness));
        for server in 0..self.servers.len() {
            self.end_twin(server);
            if let Some(process) = &mut self.servers[server].process {
                process.clock.set_pace(self.event_queue.now(), SimClock::TRUE_PACE);
            }
            self.start(server);
            self.resume(server);
        }
    }
}
