//! How many threads the lanes need.
//!
//! Waking a thread costs as much as several payments, and lanes on different threads cannot share a packet or a sync. So a node uses
//! as few threads as have time to spare.

use std::time::Duration;

/// A thread's load is a mean over about this long.
const MEMORY: Duration = Duration::from_millis(100);
/// Threads are joined once their load has been low for this long.
const CALM_FOR: Duration = Duration::from_millis(500);
/// Turns that last this long hold up the other lanes, relayed messages and keepalives.
const STUCK_AFTER: Duration = Duration::from_millis(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    /// One thread runs all lanes, and serves the links.
    Shared,
    /// So many threads divide the lanes, and another serves the links.
    Apart(usize),
}

pub struct Sharing {
    layout: Layout,
    /// The share of a core that each thread spends in turns.
    loads: Vec<f64>,
    parts_above: f64,
    joins_below: f64,
    calm_for: Duration,
}

impl Sharing {
    pub fn new(lanes: usize) -> Self {
        // By parting, a single lane is only spared the reading of sockets.
        let (parts_above, joins_below) = if lanes == 1 { (0.7, 0.55) } else { (0.5, 0.2) };
        let x = tollgate_mesh::knob("X_SHARE", 100) as f64 / 100.0; let (parts_above, joins_below) = (parts_above * x, joins_below * x); // KNOB
        Self { layout: Layout::Shared, loads: vec![0.0; lanes], parts_above, joins_below, calm_for: Duration::ZERO }
    }

    /// Takes the time since the last call, each thread's CPU time in the turns that ended in it, and the age of the oldest under way.
    pub fn review(&mut self, elapsed: Duration, busy: &[Duration], oldest_turn: Duration) -> Layout {
        for (load, &busy) in self.loads.iter_mut().zip(busy) {
            *load = (busy + MEMORY.mul_f64(*load)).div_duration_f64(MEMORY + elapsed);
        }
        let (lanes, highest) = (self.loads.len(), self.loads.iter().copied().fold(0.0, f64::max));
        self.calm_for = if highest < self.joins_below { self.calm_for + elapsed } else { Duration::ZERO };
        let (is_busy, is_calm) = (highest > self.parts_above, self.calm_for >= CALM_FOR);
        let (layout, scale) = match self.layout {
            Layout::Shared if is_busy => (Layout::Apart(lanes.min(2)), 0.5),
            Layout::Apart(threads) if is_busy && threads < lanes => (Layout::Apart(lanes.min(2 * threads)), 0.5),
            Layout::Apart(..=2) if is_calm => (Layout::Shared, 1.0),
            Layout::Apart(threads) if is_calm => (Layout::Apart(threads.div_ceil(2)), 1.0),
            layout => (layout, 1.0),
        };
        if layout != self.layout {
            (self.layout, self.calm_for) = (layout, Duration::ZERO);
            self.loads.iter_mut().for_each(|load| *load *= scale);
        }
        if oldest_turn < STUCK_AFTER { layout } else { Layout::Apart(lanes) }
    }
}

#[cfg(test)]
mod tests {
    use super::{Layout::*, *};

    const STEP: Duration = Duration::from_millis(10);

    /// The changes of layout in ten seconds of an even load of so many `cores`, each with its step.
    fn changes(sharing: &mut Sharing, cores: f64) -> Vec<(u32, Layout)> {
        let change = |step| {
            let before = sharing.layout;
            let threads = if let Apart(threads) = before { threads } else { 1 };
            let mut busy = vec![STEP.mul_f64((cores / threads as f64).min(1.0)); threads];
            busy.resize(sharing.loads.len(), Duration::ZERO);
            Some((step, sharing.review(STEP, &busy, Duration::ZERO))).filter(|it| it.1 != before)
        };
        (1..=1_000).filter_map(change).collect()
    }

    #[test]
    fn threads_part_quickly_and_join_slowly_and_a_middling_load_changes_nothing() {
        let mut sharing = Sharing::new(4);
        assert_eq!(changes(&mut sharing, 0.45), []);
        assert!(matches!(changes(&mut sharing, 3.0)[..], [(..10, Apart(2)), (..20, Apart(4))]));
        assert_eq!(changes(&mut sharing, 0.9), []);
        assert!(matches!(changes(&mut sharing, 0.45)[..], [(50..70, Apart(2))]));
        assert!(matches!(changes(&mut sharing, 0.3)[..], [(50..70, Shared)]));
    }

    #[test]
    fn a_stuck_turn_parts_the_threads_for_as_long_as_it_lasts() {
        let mut sharing = Sharing::new(1);
        assert_eq!(sharing.review(STEP, &[Duration::ZERO], STUCK_AFTER), Apart(1));
        assert_eq!(sharing.review(STEP, &[2 * STEP], Duration::ZERO), Shared);
    }
}
