//! A trial: forms of the beat take turns by the wall clock, and each node logs what it saw under each.
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;

/// The beat, and the offsets of row, column and entries, in µs. With no column, hubs link directly.
const DEFAULT: &str = "14000:3000::6000_13000:3500::8000:0:2800_15000:3500::8500:0:3000_9000:4300::8800_7000:4000::7500_14000:4000+8000::7500+11500_9000:4000:7300:10600";

#[derive(Debug)]
pub struct Form {
    pub beat: Duration,
    pub grace: Duration,
    pub offsets: [Vec<Duration>; 4],
}

static FORMS: LazyLock<Vec<Form>> = LazyLock::new(|| {
    let text = std::env::var("TG_FORMS").unwrap_or(DEFAULT.into());
    let form = |it: &str| {
        let list = |it: &str| Vec::from_iter(it.split('+').flat_map(str::parse).map(Duration::from_micros));
        let parts = Vec::from_iter(it.split(':').map(list));
        let team = parts.get(4).cloned().unwrap_or(vec![Duration::ZERO]);
        Form { grace: parts.get(5).map_or(Duration::ZERO, |it| it[0]), beat: parts[0][0], offsets: [team, parts[1].clone(), parts[2].clone(), parts[3].clone()] }
    };
    text.split('_').map(form).collect()
});
static SLICE: AtomicUsize = AtomicUsize::new(0);
static SEEN: Mutex<BTreeMap<&'static str, Vec<u32>>> = Mutex::new(BTreeMap::new());
static BEGAN: Mutex<Option<(Instant, [f64; 4])>> = Mutex::new(None);

pub fn form() -> &'static Form {
    &FORMS[SLICE.load(Relaxed) % FORMS.len()]
}

pub fn is_direct() -> bool {
    form().offsets[2].is_empty()
}

/// Every other slice, unless TG_PACED says which.
pub fn is_unpaced() -> bool {
    static PACED: LazyLock<Option<bool>> = LazyLock::new(|| Some(std::env::var("TG_PACED").ok()? == "1"));
    PACED.map_or_else(|| SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() / 3 % 2 == 1, |it| !it)
}

pub fn note(name: &'static str, time: Duration) {
    SEEN.lock().entry(name).or_default().push(time.as_micros() as u32);
}

fn machine() -> [f64; 4] {
    let read = |it| std::fs::read_to_string(it).unwrap_or_default();
    let numbers = |it: &str| Vec::from_iter(it.split([' ', ':']).flat_map(str::parse::<f64>));
    let cpu = numbers(read("/proc/stat").lines().next().unwrap_or_default());
    let net = read("/proc/net/dev");
    let net = net.lines().find(|it| it.trim().starts_with("mesh")).map_or(vec![0.; 10], numbers);
    [(cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]) / 100., cpu[7] / 100., net[1], net[9]]
}

pub fn review(is_hub: bool, is_busy: bool) {
    let ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as usize;
    let (slice, mut began) = (ms / 3000, BEGAN.lock());
    let last = SLICE.swap(slice, Relaxed);
    if last != slice {
        let seen = std::mem::take(&mut *SEEN.lock());
        if let Some((at, before)) = began.take().filter(|_| is_busy) {
            let (seconds, after) = (at.elapsed().as_secs_f64(), machine());
            let [busy, steal, pin, pout] = [0, 1, 2, 3].map(|it| (after[it] - before[it]) / seconds);
            let mut parts = vec![format!("machine={busy:.2},{steal:.2},{pin:.0},{pout:.0}")];
            for (name, mut all) in seen {
                all.sort_unstable();
                let [a, b, c, d] = [50, 75, 90, 99].map(|it| all[all.len() * it / 100]);
                let mean = all.iter().map(|&it| u64::from(it)).sum::<u64>() / all.len() as u64;
                parts.push(format!("{name}={:.0},{mean},{a},{b},{c},{d}", all.len() as f64 / seconds));
            }
            for line in parts.chunks(5) {
                tracing::info!("TRIAL {last} {} {} {}", last % FORMS.len(), u8::from(is_hub), line.join(" "));
            }
        }
    } else if began.is_none() && ms % 3000 > 700 {
        SEEN.lock().clear();
        *began = Some((Instant::now(), machine()));
    }
}
