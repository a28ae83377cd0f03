//! Loads the history as a busy node does, and reports what a row costs as the history grows.
//!
//! `cargo run --release -p tollgate-storage --example history -- --help`. It needs Linux, for `/proc`.

use std::{
    path::PathBuf,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use procfs::process::Process;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tollgate_multiraft::disk::{Author, Authors, History, HistoryRecord};
use tollgate_payment::{Expiry, PaymentId};
use tollgate_storage::{LaneDisk, Storage, StorageOptions};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A lane works in rounds of this many inserts. For every six inserts it also looks up one absent ID and one present
/// ID.
const ROUND_ROWS: u64 = 600;
const RECENT_ROWS: u64 = 100_000;
/// A lane's rows that have one expiry.
const ROWS_PER_SECOND: u64 = 20_000;
const PERIODS: u64 = 6;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 24_000_000)]
    rows: u64,
    /// Rows a second, over all lanes.
    #[arg(long, default_value_t = 1_000_000)]
    rate: u64,
    #[arg(long, default_value_t = 4)]
    lanes: u64,
    /// Where to make a temporary directory.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

fn main() {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir).unwrap();
    let storage =
        Storage::open(dir.path(), StorageOptions::default(), |failure| panic!("{failure}")).unwrap();
    let rounds = args.rows / args.lanes / PERIODS / ROUND_ROWS;
    let gap = Duration::from_secs_f64((ROUND_ROWS * args.lanes) as f64 / args.rate as f64);
    let round_us = Mutex::new(Histogram::<u64>::new(3).unwrap());
    let period_end = Barrier::new(args.lanes as usize + 1);

    thread::scope(|scope| {
        for lane in 0..args.lanes {
            let (storage, round_us, period_end) = (&storage, &round_us, &period_end);
            scope.spawn(move || {
                let disk = storage.lane(lane as usize, args.lanes as usize, drop);
                let (mut random, start) = (SmallRng::seed_from_u64(lane), Instant::now());
                for round in 0..rounds * PERIODS {
                    thread::sleep((gap * round as u32).saturating_sub(start.elapsed()));
                    let began = Instant::now();
                    run_round(&disk, lane, round * ROUND_ROWS, &mut random);
                    *round_us.lock() += began.elapsed().as_micros() as u64;
                    if (round + 1) % rounds == 0 {
                        period_end.wait();
                    }
                }
            });
        }

        println!("rows, M | CPU ns/row | lane ns/row | round p99.9, max, ms | written B/row | memory B/row");
        let period_rows = (rounds * ROUND_ROWS * args.lanes) as f64;
        let mut cpu_before = cpu_ns();
        for period in 1..=PERIODS {
            period_end.wait();
            let (rows, cpu, mut round_us) = (period_rows * period as f64, cpu_ns(), round_us.lock());
            println!(
                "{:7.1} | {:10.0} | {:11.0} | {:12.1} {:7.1} | {:13.1} | {:12.2}",
                rows / 1e6,
                (cpu - cpu_before) / period_rows,
                round_us.mean() * 1e3 / ROUND_ROWS as f64,
                round_us.value_at_quantile(0.999) as f64 / 1e3,
                round_us.max() as f64 / 1e3,
                written_bytes() / rows,
                storage.stats().history_memory_bytes as f64 / rows,
            );
            round_us.reset();
            cpu_before = cpu;
        }
    });
}

fn run_round(disk: &LaneDisk, lane: u64, first: u64, random: &mut SmallRng) {
    let mut authors = Authors::default();
    for serial in first..first + ROUND_ROWS {
        let (payment, record) = (id(lane, serial), HistoryRecord { serial, outputs: 2 });
        authors.add(Author(lane), &payment, record);
        disk.insert(Author(lane), payment, record);
        if serial % 6 == 0 {
            assert_eq!(disk.get(&id(lane, serial | 1 << 40), &authors), None);
            let oldest = if random.random_ratio(9, 10) { serial.saturating_sub(RECENT_ROWS) } else { 0 };
            let serial = random.random_range(oldest..=serial);
            assert_eq!(disk.get(&id(lane, serial), &authors), Some(HistoryRecord { serial, outputs: 2 }));
        }
    }
}

/// Each lane has four shards, which lie between those of the others.
fn id(lane: u64, serial: u64) -> PaymentId {
    let mut id: [u8; 32] = SmallRng::seed_from_u64(lane << 48 | serial).random();
    id[0] = id[0] & 0xc0 | lane as u8;
    PaymentId(id).with_expiry(Expiry((serial % (1 << 40) / ROWS_PER_SECOND) as u32))
}

fn cpu_ns() -> f64 {
    let stat = Process::myself().unwrap().stat().unwrap();
    (stat.utime + stat.stime) as f64 * 1e9 / procfs::ticks_per_second() as f64
}

fn written_bytes() -> f64 {
    Process::myself().unwrap().io().unwrap().wchar as f64
}
