//! The threads that run the lanes, and that serve the links to other nodes and to witnesses.
//!
//! With [little to do](super::sharing), the first thread does it all. It reads the sockets whenever it would sleep, and the turns
//! that it takes together share their packets and their sync. With more, the links get a thread, and in the end so does each lane.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Runtime, task::yield_now};
use tollgate_admission::{Busyness, LaneQueues};
use tollgate_directory::Genesis;
use tollgate_process as process;
use tollgate_topology::Slowness;

use super::bell::{Bell, FineTimer};
use super::crowding::Crowding;
use super::sharing::{Layout, Sharing};
use super::{runner::LaneRunner, shared::LaneShared};
use crate::config::NETWORK_THREAD;

/// The thread that runs the tasks of the links while it is shared.
pub const FIRST_LANE_THREAD: &str = "lane-0";
const REVIEW_EVERY: Duration = Duration::from_millis(10);
/// How soon a thread looks again at a lane that another has yet to let go of.
const HANDOVER_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

struct LaneThreads {
    shared: &'static LaneShared,
    /// It has no thread of its own.
    links: &'static Runtime,
    /// `None` while a lane is loading.
    runners: Vec<Mutex<Option<LaneRunner<'static>>>>,
    threads: Vec<LaneThread>,
    /// Lanes are dealt to the threads in turn, beginning with this one. So the first thread can keep a lane in which it is stuck.
    layout: Mutex<(Layout, usize)>,
}

#[derive(Default)]
struct LaneThread {
    bell: Bell,
    usage: Mutex<Usage>,
}

#[derive(Default)]
struct Usage {
    /// The lane whose turn is under way, and since when.
    turn: Option<(usize, Instant)>,
    /// CPU time, since more threads would be of no help to one that waits for a core.
    busy: Duration,
    /// The time by the clock, including that of sending.
    in_turns: Duration,
    busyness: Busyness,
}

/// Loads each lane's replicas, and then runs the lanes and the tasks of `links` until the process ends.
pub fn start(shared: &'static LaneShared, genesis: &Arc<Genesis>, links: &'static Runtime) {
    let lanes = 0..shared.lanes.count();
    let all: &LaneThreads = Box::leak(Box::new(LaneThreads {
        shared,
        links,
        runners: lanes.clone().map(|_| Mutex::default()).collect(),
        threads: lanes.clone().map(|_| LaneThread::default()).collect(),
        layout: Mutex::new((Layout::Apart(lanes.len()), 0)),
    }));
    for (index, genesis) in lanes.zip(std::iter::repeat(genesis.clone())) {
        process::spawn(format!("lane-{index}"), move || {
            *all.runners[index].lock() = Some(LaneRunner::load(shared, index, &genesis));
            if let Err(error) = process::go_before_other_threads() {
                tracing::info!(%error, "lane_priority has no effect: it needs CAP_SYS_NICE or a higher RLIMIT_NICE");
            }
            shared.lanes.0[index].open();
            all.serve(index);
        });
    }
    process::spawn(NETWORK_THREAD.into(), || all.oversee());
}

impl LaneThreads {
    fn serve(&'static self, index: usize) {
        let (thread, count) = (&self.threads[index], self.threads.len());
        let mut timer = (index == 0).then(|| {
            let _context = self.links.enter();
            FineTimer::new().unwrap_or_else(|it| process::die(format_args!("cannot make a timer: {it}")))
        });
        thread.bell.claim();
        loop {
            let (layout, first) = *self.layout.lock();
            let own = |threads| (index..count).step_by(threads).map(move |lane| (first + lane) % count);
            match (layout, &mut timer) {
                (Layout::Shared, Some(timer)) => {
                    if let Some(until) = self.take_turns(thread, own(1), true) {
                        self.links.block_on(thread.bell.wait_in_runtime(timer, until));
                    }
                }
                (Layout::Apart(threads), _) if index < threads => {
                    if let Some(until) = self.take_turns(thread, own(threads), false) {
                        thread.bell.wait(until);
                    }
                }
                _ => thread.bell.wait(Instant::now() + LONGEST_SLEEP),
            }
        }
    }

    /// Takes the turns that these lanes need now, and sends what they make. If none needs one, it returns when to look again.
    fn take_turns(
        &self,
        thread: &'static LaneThread,
        lanes: impl Iterator<Item = usize>,
        reads: bool,
    ) -> Option<Instant> {
        let LaneShared { mesh, storage, responses, witnesses, started, .. } = self.shared;
        let began = Instant::now();
        let (mut due, mut until) = (Vec::new(), began + LONGEST_SLEEP);
        // Only the lane whose turn it is stays locked, so that the others can be taken over if it sticks.
        let with_lane = |lane: usize, work: &mut dyn FnMut(&mut LaneRunner<'static>)| {
            self.runners[lane].try_lock().and_then(|mut runner| runner.as_mut().map(work)).is_some()
        };
        for lane in lanes {
            let mut next = Err(began + HANDOVER_PAUSE);
            with_lane(lane, &mut |runner| next = runner.next_turn(&thread.bell));
            match next {
                Ok(turn) => due.push((lane, turn)),
                Err(time) => until = until.min(time),
            }
        }
        if due.is_empty() {
            return Some(until);
        }

        // Several lanes share a sync. A single one lets its own begin before its turn has ended.
        let (log, mut marks, mut rounds) =
            ((due.len() > 1).then(|| storage.hold_log()), Vec::new(), Vec::new());
        let busy_before = thread_time();
        let is_busy = thread.usage.lock().busyness.is_busy(began - *started);
        for &(lane, turn) in &due {
            thread.usage.lock().turn = Some((lane, began));
            with_lane(lane, &mut |runner| {
                runner.set_busy(is_busy);
                rounds.extend(runner.take_turn(turn, &mut marks).map(|it| it.finish(began.elapsed())))
            });
        }
        let (busy, mut usage) = (thread_time() - busy_before, thread.usage.lock());
        *usage = Usage { turn: None, busy: usage.busy + busy, ..*usage };
        drop((usage, log));
        if marks.iter().any(|(_, request)| !request.slots.is_empty()) {
            mesh.note_entries();
        }
        witnesses.send_all(marks);

        let has_early_turn = rounds.len() < due.len();
        if reads && !rounds.is_empty() {
            // What is to be relayed goes with this round. The first yield polls the sockets, and the second lets their tasks run.
            self.links.block_on(async {
                yield_now().await;
                yield_now().await;
            });
        }
        rounds.into_iter().for_each(|round| round.send(|| responses.end_round(mesh.next_entries(began).is_some(), &self.shared.meters)));
        if has_early_turn {
            mesh.flush_replication();
            responses.send_due();
        }
        let (ended, mut usage) = (Instant::now(), thread.usage.lock());
        usage.in_turns += ended - began;
        usage.busyness.note_turn(began - *started..ended - *started);
        None
    }

    /// Chooses the layout, states how crowded the lanes are, and serves the links unless the first thread does.
    fn oversee(&self) {
        let (mut sharing, mut reviewed) = (Sharing::new(self.threads.len()), Instant::now());
        let mut crowding = Crowding::new(self.threads.len());
        loop {
            let (before, first) = *self.layout.lock();
            match before {
                Layout::Shared => std::thread::sleep(REVIEW_EVERY),
                Layout::Apart(_) => self.links.block_on(async { tokio::time::sleep(REVIEW_EVERY).await }),
            }
            let (now, count, mut busy) = (Instant::now(), self.threads.len(), Vec::new());
            let (mut oldest, mut in_turns) = ((Duration::ZERO, first), Vec::new());
            for (index, mut usage) in self.threads.iter().map(|thread| thread.usage.lock()).enumerate() {
                in_turns.push(std::mem::take(&mut usage.in_turns));
                busy.push(std::mem::take(&mut usage.busy));
                if let Some((lane, began)) = usage.turn {
                    oldest =
                        oldest.max((now.saturating_duration_since(began), (lane + count - index) % count));
                }
            }
            let wait = crowding.expected_wait(now - reviewed, &in_turns);
            self.shared.meters.lane_wait_us.store(Slowness::from(wait).0, Relaxed);
            self.shared.mesh.set_lane_wait(wait.into());
            let layout = sharing.review(now - std::mem::replace(&mut reviewed, now), &busy, oldest.0);
            if layout != before && self.shared.lanes.are_loaded() {
                *self.layout.lock() = (layout, oldest.1);
                self.threads.iter().for_each(|thread| thread.bell.ring());
            }
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
