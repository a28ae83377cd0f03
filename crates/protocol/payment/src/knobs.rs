//! Temporary: settings that are drawn afresh for every slot of the wall clock, and figures for each slot.
#![allow(missing_docs, clippy::all)]
use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

const SLOT_MS: u64 = 1500;
static KNOBS: Mutex<Vec<(&str, u64, &AtomicU64)>> = Mutex::new(Vec::new());
static SERIES: Mutex<Vec<(&str, &Mutex<Vec<u32>>)>> = Mutex::new(Vec::new());
pub static ON: AtomicBool = AtomicBool::new(false);

pub fn register(name: &'static str, usual: u64) -> &'static AtomicU64 {
    let value = &*Box::leak(Box::new(AtomicU64::new(usual)));
    KNOBS.lock().unwrap().push((name, usual, value));
    value
}

pub fn series(name: &'static str) -> &'static Mutex<Vec<u32>> {
    let value = &*Box::leak(Box::default());
    SERIES.lock().unwrap().push((name, value));
    value
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $usual:expr) => {{
        static IT: std::sync::LazyLock<&std::sync::atomic::AtomicU64> =
            std::sync::LazyLock::new(|| $crate::knobs::register($name, $usual));
        IT.load(std::sync::atomic::Ordering::Relaxed)
    }};
}

#[macro_export]
macro_rules! record {
    ($name:literal, $time:expr) => {{
        static IT: std::sync::LazyLock<&std::sync::Mutex<Vec<u32>>> =
            std::sync::LazyLock::new(|| $crate::knobs::series($name));
        if $crate::knobs::ON.load(std::sync::atomic::Ordering::Relaxed) {
            IT.lock().unwrap().push($time.as_micros() as u32);
        }
    }};
}

pub fn output(kind: &str) -> Option<std::fs::File> {
    let folder = std::env::var("KNOBS_OUT").ok()?;
    std::fs::File::options().create(true).append(true).open(format!("{folder}/{kind}-{}.txt", std::process::id())).ok()
}

fn counters() -> Vec<(&'static str, u64)> {
    let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
    let field = |text: &str, start: &str, at: usize| {
        let line = text.lines().filter(|it| it.starts_with(start)).last().unwrap_or_default();
        line.split_whitespace().nth(at).and_then(|it| it.parse().ok()).unwrap_or(0)
    };
    let (stat, snmp, own) = (read("/proc/stat"), read("/proc/net/snmp"), read("/proc/self/stat"));
    vec![
        ("idle", field(&stat, "cpu ", 4) + field(&stat, "cpu ", 5)),
        ("steal", field(&stat, "cpu ", 8)),
        ("ctxt", field(&stat, "ctxt", 1)),
        ("in", field(&snmp, "Tcp:", 10)),
        ("out", field(&snmp, "Tcp:", 11)),
        ("retrans", field(&snmp, "Tcp:", 12)),
        ("cpu", field(&own, "", 13) + field(&own, "", 14)),
    ]
}

/// Each line of the file `KNOBS` has a name and its values.
pub fn start() {
    let Ok(path) = std::env::var("KNOBS") else { return };
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_secs(2));
        let Some(mut out) = output("knobs") else { return };
        ON.store(true, Relaxed);
        let ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let until = |time: u64| std::thread::sleep(Duration::from_millis(time.saturating_sub(ms())));
        let take = || {
            let mut all = BTreeMap::<_, Vec<u32>>::new();
            for (name, series) in SERIES.lock().unwrap().iter() {
                let taken = std::mem::take(&mut *series.lock().unwrap());
                all.entry(*name).or_default().extend(taken);
            }
            all
        };
        loop {
            let slot = (ms() + 200) / SLOT_MS;
            let (text, mut line) = (std::fs::read_to_string(&path).unwrap_or_default(), format!("{slot}"));
            let mut values = BTreeMap::new();
            for words in text.lines().map(|it| Vec::from_iter(it.split_whitespace())).filter(|it| it.len() > 1) {
                let mut hasher = DefaultHasher::new();
                (slot / 1, words[0]).hash(&mut hasher);
                let value = words[1 + hasher.finish() as usize % (words.len() - 1)];
                values.insert(words[0], value.parse::<u64>().unwrap_or(0));
            }
            for (name, usual, value) in KNOBS.lock().unwrap().iter() {
                value.store(*values.get(name).unwrap_or(usual), Relaxed);
            }
            until(slot * SLOT_MS + 250);
            let (_, before) = (take(), counters());
            until((slot + 1) * SLOT_MS);
            let all = take();
            for ((name, after), (_, before)) in counters().into_iter().zip(before) {
                _ = write!(line, " {name}:{}", after.saturating_sub(before));
            }
            for (name, mut times) in all.into_iter().filter(|it| !it.1.is_empty()) {
                if name == "latency" {
                    let mut counts = [0; 150];
                    times.iter().for_each(|&it| counts[(it as usize / 2000).min(149)] += 1);
                    _ = write!(line, " hist:{}", counts.map(|it| it.to_string()).join(","));
                    values.iter().for_each(|(name, value)| _ = write!(line, " {name}={value}"));
                    continue;
                }
                times.sort_unstable();
                let (n, sum) = (times.len(), times.iter().map(|&it| it as usize).sum::<usize>());
                _ = write!(line, " {name}:{n},{},{},{}", sum / n, times[n * 9 / 10], times[n - 1]);
            }
            _ = out.write_all((line + "\n").as_bytes());
        }
    });
}
