//! Measures this node's [`Slowness`], and passes it to the three that use it: the API, the mesh and the lanes.
//!
//! It is the sum of three times:
//!
//! - how late a thread wakes from a short sleep, which shows that the host or a CPU quota has stopped the whole node;
//! - how long the working threads wait for a processor, which shows other programs. The sleeper cannot, since the
//!   scheduler favours a thread that hardly runs;
//! - how long the log takes to sync, counting a sync that has not ended.
//!
//! None is the length of a queue of requests, so they depend little on the load until the processors are full.
//! A [bad link](crate::bad_link) adds a fixed time. Where teams have one leader, the lanes also hear of an [onset](crate::onset).

use std::collections::VecDeque;
use std::mem::replace;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use procfs::process::{Process, Task};
use tollgate_admission::Meters;
use tollgate_directory::View;
use tollgate_mesh::{LinkFault, Mesh};
use tollgate_process::die;
use tollgate_storage::{Storage, StorageStats};
use tollgate_topology::{NodeId, OwnSlowness, Slowness};

use crate::{bad_link::BadLinkMemory, config::NETWORK_THREAD, lanes::CROWDED, lanes::Lanes};
use crate::{onset::Onset, partners::own_groups, stolen::StolenTime, view::SharedView};

const WAKE_EVERY: Duration = Duration::from_millis(10);
const WINDOW: Duration = Duration::from_millis(250);
/// Each time is the median of this many windows. One stall is over before anybody could avoid it, and so must not count.
const WINDOWS: usize = 5;
/// A node that has recovered from something worse is not held to it.
const MOST_REMEMBERED: Duration = Duration::from_millis(25);
/// A starved node is given no work but its replicas. With its share again, it would be about this many times as slow as it then measures.
const SPARED_FACTOR: u32 = 2;
/// A node whose log hangs for this long exits. It would otherwise count as up and never be repaired, and would queue
/// entries until its memory was full. This is counted in windows, so that a pause of the whole process does not count.
const LONGEST_SYNC: Duration = Duration::from_secs(30);
/// The same for a lane, whose turn may take seconds if it counts a large shard for an audit.
const LONGEST_TURN: Duration = Duration::from_secs(120);
/// The threads that a payment passes through, by the start of their names. The log's waits are part of its syncs, and the
/// API's threads are meant to wait for the others.
const STAGES: [&str; 3] = ["signatures", "lane", NETWORK_THREAD];

/// Runs on a thread of its own until the process ends. It ends the process if the log or a lane hangs.
pub fn measure(
    id: NodeId,
    view: &SharedView,
    storage: &Storage,
    meters: &Meters,
    mesh: &Mesh,
    lanes: &Lanes,
    has_team_leaders: impl Fn(&View) -> bool,
) {
    let (mut lateness, mut syncs) = (RecentWindows::default(), RecentWindows::default());
    // Each thread sets its own name, and some were only just started.
    std::thread::sleep(WINDOW);
    let (mut stages, mut before) = (STAGES.map(StageThreads::named), storage.totals());
    let [mut stated, mut stated_lateness, mut hung_for] = [Duration::ZERO; 3];
    let (mut is_starved, mut bad_link, started) = (false, BadLinkMemory::default(), Instant::now());
    let state = |own: OwnSlowness| {
        let is_loaded = mesh.is_busy() || Slowness(meters.lane_wait_us.load(Relaxed)) >= CROWDED.into();
        mesh.set_slowness(own.stated);
        lanes
            .set_slowness(OwnSlowness { of_busy_leaders: is_loaded.then(|| mesh.slowness_of_hubs()), ..own });
    };
    let (mut usual, mut watch, mut leads_since, mut stolen) = (None, None, None, StolenTime::default());
    loop {
        watch = has_team_leaders(&view.current())
            .then(|| watch.take().unwrap_or_else(|| OnsetWatch::new(storage)));
        let sleeper = mean_lateness(|late| {
            leads_since = mesh.has_followers().then(|| leads_since.unwrap_or_else(Instant::now));
            *meters.leads_team_since.lock() = leads_since;
            meters.starved_hub_us.store(mesh.delay_of_starved_hub().0, Relaxed);
            meters.stolen_percent.store((100.0 * stolen.share(Instant::now())) as u32, Relaxed);
            if let Some((watch, usual)) = watch.as_mut().zip(usual)
                && let Some(own) = watch.wake(late, usual, storage)
            {
                state(own);
            }
        });
        lateness.add(sleeper + stages.iter_mut().map(StageThreads::take_mean_wait).sum::<Duration>());
        let after = storage.totals();
        // A window with no sync says nothing of the disk, so an idle node does not seem to have recovered.
        sync_time(&before, &after, Instant::now()).into_iter().for_each(|time| syncs.add(time));
        let is_hung = after.log_sync_began.is_some() && after.log_sync_began == before.log_sync_began;
        hung_for = if is_hung { hung_for + WINDOW } else { Duration::ZERO };
        if hung_for >= LONGEST_SYNC {
            die(format_args!(
                "the disk failed: a write to the log has hung for {} s",
                LONGEST_SYNC.as_secs()
            ));
        }
        lanes.age_input(WINDOW);
        if lanes.stuck_for() >= LONGEST_TURN {
            die(format_args!("a lane has been stuck for {} s", LONGEST_TURN.as_secs()));
        }
        before = after;
        if lateness.0.len() < WINDOWS {
            continue;
        }

        let factor = if is_starved && !mesh.has_followers() { SPARED_FACTOR } else { 1 };
        let present = factor * (lateness.median() + syncs.median());
        meters.present_slowness_us.store(Slowness::from(present).0, Relaxed);
        stated = fade(stated).max(present);
        stated_lateness = fade(stated_lateness).max(factor * lateness.median());
        is_starved = mesh.set_lateness(stated_lateness.into());
        let view = view.current();
        let fault = mesh.probe_links(id, &Vec::from_iter(own_groups(&view, id)));
        let of_link = bad_link.added_slowness(started.elapsed(), fault);
        let has_bad_link = fault == LinkFault::Own && !of_link.is_zero();
        let slowness = Slowness::from(stated + of_link);
        let [late_us, sync_us] = [&lateness, &syncs].map(|it| it.0.front().map(Duration::as_micros));
        let lane_us = meters.lane_wait_us.load(Relaxed);
        tracing::debug!(late_us, sync_us, stated_us = slowness.0, lane_us, is_starved, "measured a window");
        // A team's follower compares itself with two nodes, and may be later than both by its clients alone.
        let is_follower = watch.is_some() && !mesh.has_followers();
        meters.is_starved.store(is_starved && !is_follower, Relaxed);
        meters.slowness_us.store(slowness.0, Relaxed);
        let own = OwnSlowness {
            present: (present + of_link).into(),
            has_bad_link,
            ..OwnSlowness::steady(slowness)
        };
        state(watch.as_ref().map_or(own, |it| it.onset.raise(own)));
        usual = Some(own);
    }
}

/// Takes the same three times for an [`Onset`].
struct OnsetWatch {
    onset: Onset,
    stages: [StageThreads; 3],
    storage: StorageStats,
}

impl OnsetWatch {
    fn new(storage: &Storage) -> Self {
        let (onset, stages) = (Onset::new(Instant::now()), STAGES.map(StageThreads::named));
        Self { onset, stages, storage: storage.totals() }
    }

    /// Returns the node's figures if they have changed.
    fn wake(&mut self, lateness: Duration, usual: OwnSlowness, storage: &Storage) -> Option<OwnSlowness> {
        let (now, told) = (Instant::now(), self.onset.raise(usual).present);
        let other_waits = || {
            let before = replace(&mut self.storage, storage.totals());
            let waits = self.stages.iter_mut().map(StageThreads::take_mean_wait);
            waits.chain(sync_time(&before, &self.storage, now)).sum()
        };
        self.onset
            .wake(now, lateness, other_waits)
            .then(|| self.onset.raise(usual))
            .filter(|it| it.present != told)
    }
}

/// What is left of a stated slowness one window later. It halves in about six seconds. A slow node looks well as soon as
/// its work has gone elsewhere, and would otherwise be given the work back at once.
fn fade(stated: Duration) -> Duration {
    stated.min(MOST_REMEMBERED).mul_f32(0.97)
}

/// Sleeps through one window. The wake-ups are due at fixed times, so a long stall counts for all that it has delayed.
fn mean_lateness(mut each: impl FnMut(Duration)) -> Duration {
    let (began, wakes) = (Instant::now(), WINDOW.div_duration_f32(WAKE_EVERY).round() as u32);
    let lateness = (1..=wakes).map(|wake| {
        let due = began + WAKE_EVERY * wake;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        due.elapsed()
    });
    lateness.inspect(|&late| each(late)).sum::<Duration>() / wakes
}

/// The threads of one stage, each with its time in the run queue so far, in nanoseconds, and how often it has run. There
/// are none where the kernel does not tell.
struct StageThreads(Vec<(Task, u64, u64)>);

impl StageThreads {
    fn named(prefix: &str) -> Self {
        let tasks = Process::myself().and_then(|process| process.tasks()).into_iter().flatten().flatten();
        let named = tasks.filter(|task| task.stat().is_ok_and(|stat| stat.comm.starts_with(prefix)));
        Self(named.map(|task| (task, 0, 0)).collect())
    }

    /// How long a thread that was ready to run has waited for a processor, on average since the last call.
    fn take_mean_wait(&mut self) -> Duration {
        let (mut waited_ns, mut runs) = (0, 0);
        for (task, waited_before, runs_before) in &mut self.0 {
            let Ok(totals) = task.schedstat() else { continue };
            waited_ns += totals.run_delay.saturating_sub(replace(waited_before, totals.run_delay));
            runs += totals.pcount.saturating_sub(replace(runs_before, totals.pcount));
        }
        Duration::from_nanos(waited_ns / runs.max(1))
    }
}

/// The mean time of the syncs that ended in a window, or the age of the one under way if that is more.
fn sync_time(before: &StorageStats, after: &StorageStats, now: Instant) -> Option<Duration> {
    let mean =
        (after.log_sync_time - before.log_sync_time).checked_div((after.log_syncs - before.log_syncs) as u32);
    mean.max(after.log_sync_began.map(|began| now.saturating_duration_since(began)))
}

#[derive(Default)]
struct RecentWindows(VecDeque<Duration>);

impl RecentWindows {
    fn add(&mut self, time: Duration) {
        self.0.push_front(time);
        self.0.truncate(WINDOWS);
    }

    fn median(&self) -> Duration {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_unstable();
        sorted.get(sorted.len() * (WINDOWS / 2) / WINDOWS).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_sync_shows_while_it_is_stuck_but_one_stall_does_not() {
        let (began, idle) = (Instant::now(), StorageStats::default());
        assert_eq!(sync_time(&idle, &idle, began), None);

        let (stuck, mut syncs) =
            (StorageStats { log_sync_began: Some(began), ..idle }, RecentWindows::default());
        (0..WINDOWS).for_each(|_| syncs.add(Duration::ZERO));
        let medians = [1, 2, 3, 4].map(|windows| {
            syncs.add(sync_time(&stuck, &stuck, began + WINDOW * windows).unwrap());
            syncs.median()
        });
        assert_eq!(medians, [Duration::ZERO, Duration::ZERO, WINDOW, 2 * WINDOW]);
    }
}
