//! Temporary: settings that take turns by the wall clock, so that designs meet the same noise.
//! The file named by TOLLGATE_KNOBS has one design on each line, and each lasts TURN_S seconds.

use std::sync::RwLock;
use std::time::{Duration, SystemTime};

const TURN_S: u64 = 4;
static CURRENT: RwLock<Vec<(String, u64)>> = RwLock::new(Vec::new());

pub fn knob(name: &str, usual: u64) -> u64 {
    CURRENT.read().unwrap().iter().find(|it| it.0 == name).map_or(usual, |it| it.1)
}

pub fn knob_us(name: &str, usual: u64) -> Duration {
    Duration::from_micros(knob(name, usual))
}

static OFFERS: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(true);
pub fn offers() -> bool {
    OFFERS.load(std::sync::atomic::Ordering::Relaxed)
}

pub fn start() {
    let Ok(path) = std::env::var("TOLLGATE_KNOBS") else { return };
    std::thread::spawn(move || {
        loop {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
            let turn = now.as_secs() / TURN_S;
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<&str> = text.lines().collect();
            let line = lines.get(turn as usize % lines.len().max(1)).unwrap_or(&"");
            let pairs = line.split_whitespace().filter_map(|it| it.split_once('='));
            *CURRENT.write().unwrap() = pairs.map(|(k, v)| (k.into(), v.parse().unwrap())).collect();
            OFFERS.store(knob("offers", 1) == 1, std::sync::atomic::Ordering::Relaxed);
            std::thread::sleep(Duration::from_secs((turn + 1) * TURN_S) - now);
        }
    });
}
