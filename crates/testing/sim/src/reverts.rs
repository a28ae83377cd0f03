//! Machines that go back in time, or are cloned, together with their memory.
//!
//! A lane cannot be copied, but it is deterministic. So a process records what is done to it, and a snapshot is a point
//! in that record. To resume one, the record is played again on a copy of the disk that the process started with.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use tollgate_directory::View;
use tollgate_lane::{LaneConfig, LaneEffect, LaneOutput};
use tollgate_probe::reached;
use tollgate_topology::{Now, Timestamp};

use crate::addresses::AddressBook;
use crate::disk::{DiskQueue, Drive};
use crate::faults::FaultStep;
use crate::horizon::HorizonEvent;
use crate::server::{LaneAddress, SimInput};
use crate::world::World;

#[derive(Clone)]
pub struct Past {
    drive: Drive,
    view: View,
    configs: Vec<LaneConfig>,
    calls: Vec<(usize, Call)>,
}

/// Something that was done to one lane, or to one of its disk queues.
#[derive(Clone)]
pub enum Call {
    Feed(Now, Box<SimInput>),
    Poll(Now, Timestamp),
    Work(DiskQueue),
}

/// It records nothing in a run without such faults.
#[derive(Clone, Default)]
pub struct Recorder(Option<Rc<RefCell<Past>>>);

#[derive(Clone)]
pub struct Snapshot {
    past: Rc<RefCell<Past>>,
    calls: usize,
    clock: Now,
    addresses: AddressBook,
    saved_view: View,
}

impl Recorder {
    pub fn new(drive: &Drive, view: &View, configs: &[LaneConfig]) -> Self {
        let past =
            Past { drive: drive.clone(), view: view.clone(), configs: configs.into(), calls: Vec::new() };
        Self(Some(Rc::new(past.into())))
    }

    pub fn record(&self, lane: usize, call: impl FnOnce() -> Call) {
        if let Some(past) = &self.0 {
            past.borrow_mut().calls.push((lane, call()));
        }
    }
}

impl World {
    /// Returns `None` unless the server runs, and is recorded.
    pub fn take_snapshot(&mut self, server: usize) -> Option<usize> {
        let machine = &mut self.servers[server];
        let process = machine.process.as_ref().filter(|it| it.backlog.is_none())?;
        let past = process.recorder.0.clone()?;
        let (calls, clock) = (past.borrow().calls.len(), process.clock.read(self.event_queue.now()));
        let (addresses, saved_view) = (process.addresses.clone(), machine.view.clone());
        tracing::debug!(node = ?machine.node, snapshot = machine.snapshots.len(), "took a snapshot");
        machine.snapshots.push(Snapshot { past, calls, clock, addresses, saved_view });
        Some(machine.snapshots.len() - 1)
    }

    /// The victim, and perhaps every other server, will soon go back to this very moment.
    pub fn plan_return(&mut self, victim: usize, with_memory: bool) {
        let (share, delay) = (self.rng.pick(&[0.0, 0.0, 0.5, 1.0]), self.rng.millis(1.0..=2_000.0));
        for server in 0..self.servers.len() {
            if self.servers[server].process.is_none() || (server != victim && !self.rng.chance(share)) {
                continue;
            }
            self.back_up(server);
            let it = &self.servers[server];
            let (node, backup, snapshot) = (it.node, it.backups.len() - 1, it.snapshots.len().checked_sub(1));
            let node = node.expect("the server is running");
            let step = snapshot.filter(|_| with_memory).map(|it| FaultStep::Revert(node, it));
            self.later(delay, step.unwrap_or(FaultStep::RollBack(node, backup)));
        }
    }

    /// Returns false and does nothing if the server's groups could not tolerate the loss.
    pub fn revert(&mut self, server: usize, snapshot: usize) -> bool {
        let node = self.servers[server].node.expect("it has a snapshot");
        let is_tolerated = self.raft_checker.try_to_lose_data(node);
        if is_tolerated {
            reached("fault: a machine reverted with its memory");
            self.crash(server);
            self.resume_snapshot(server, snapshot);
        }
        is_tolerated
    }

    /// The process goes on as the twin of its own clone.
    pub fn clone_machine(&mut self, server: usize) -> Option<()> {
        let snapshot = self.take_snapshot(server)?;
        self.hang(server)?;
        reached("fault: a machine cloned with its memory");
        self.resume_snapshot(server, snapshot);
        Some(())
    }

    fn resume_snapshot(&mut self, server: usize, snapshot: usize) {
        tracing::info!(node = ?self.servers[server].node, snapshot, "resuming a snapshot");
        let Snapshot { past, calls, clock, addresses, saved_view } =
            self.servers[server].snapshots[snapshot].clone();
        let mut past = past.borrow().clone();
        past.calls.truncate(calls);
        self.count_reached();
        let drive = Rc::new(RefCell::new(past.drive.clone()));
        // What the lanes have asked of the archive, and not yet had answered. The node would go on with that.
        let (mut uploads, mut seals, mut searches) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut process = tracing::subscriber::with_default(tracing::subscriber::NoSubscriber::new(), || {
            let mut process = self.new_process(&drive, &past.view, &past.configs);
            for (number, call) in past.calls.iter().cloned() {
                let lane = &mut process.threads[number].lane;
                match call {
                    Call::Feed(now, input) => {
                        match *input {
                            SimInput::Uploaded(group, _) => drop(uploads.remove(&(number, group))),
                            SimInput::Sealed(_) => drop(seals.remove(&number)),
                            SimInput::CursorFound(ref found) => drop(searches.remove(&found.0.key())),
                            _ => {}
                        }
                        input.give_to(lane, now);
                    }
                    Call::Poll(now, wall_clock) => {
                        let mut output = LaneOutput::default();
                        lane.poll(now, wall_clock, &mut output);
                        for effect in output.effects {
                            match effect {
                                LaneEffect::Upload(group, mut upload) => {
                                    upload
                                        .slice
                                        .pages_on_disk()
                                        .for_each(|(at, page)| *page = drive.borrow().page(group, at));
                                    uploads.insert((number, group), upload);
                                }
                                LaneEffect::Seal(rows) => _ = seals.insert(number, rows),
                                LaneEffect::FindCursor(it) => {
                                    _ = searches.insert(it.purpose.key(), (number, *it))
                                }
                                _ => {}
                            }
                        }
                    }
                    Call::Work(queue) => _ = drive.borrow_mut().work(number, queue),
                }
            }
            process
        });
        tollgate_probe::take_reached();
        drive.borrow_mut().submit_again();
        process.clock.leap(clock);
        (process.addresses, process.resumed_at) = (addresses, Some(self.event_queue.now()));
        if past
            .calls
            .iter()
            .any(|it| matches!(&it.1, Call::Feed(_, input) if matches!(**input, SimInput::HandOver)))
        {
            self.later(Duration::from_secs(1), FaultStep::Restart(server));
        }
        process.recorder = Recorder(Some(Rc::new(past.into())));
        let (number, machine) = (process.number, &mut self.servers[server]);
        (machine.process, machine.drive, machine.view) = (Some(process), drive, saved_view);
        self.copied.insert(server);
        let place = |lane| LaneAddress { server, process: number, lane };
        uploads.into_iter().for_each(|((lane, group), upload)| self.begin_upload(place(lane), group, upload));
        seals
            .into_iter()
            .for_each(|(lane, rows)| self.send_to_archive(HorizonEvent::Seal(place(lane), rows)));
        searches.into_values().for_each(|(lane, search)| self.begin_search(place(lane), search));
        // The node measures these again, and the faults behind them may be over.
        self.feed_all(server, || SimInput::Memory(Default::default()));
        self.feed_all(server, || SimInput::DiskFull(false));
        self.feed_all(server, || SimInput::DiskSlow(false));
        self.delay_syncs(server, self.servers[server].sync_delay);
    }
}
