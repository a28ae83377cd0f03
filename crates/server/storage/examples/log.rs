//! Writes logs and checkpoints as a busy node does, then restarts and reads the logs back.
//!
//! `cargo run --release -p tollgate-storage --example log -- --help`

use std::{
    collections::VecDeque,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use hdrhistogram::Histogram;
use procfs::{CurrentSI, KernelStats};
use tollgate_multiraft::disk::{CheckpointHeader, Disk, DiskDone, DiskJob, Entry, LogWrite, Piece, Position};
use tollgate_storage::{Storage, StorageOptions};
use tollgate_topology::{GroupId, IdRange, Membership};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LANE_GROUPS: u64 = 4;
/// Each lane checkpoints one of its groups after this many jobs, and drops that group's log.
const CHECKPOINT_JOBS: u64 = 1_000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    #[arg(long, default_value_t = 4)]
    lanes: u8,
    /// Each lane submits a job this often, with an entry for each of its four groups.
    #[arg(long, default_value_t = 2)]
    gap_ms: u64,
    /// The default makes 64 MB of log a second.
    #[arg(long, default_value_t = 8_000)]
    entry_bytes: usize,
    #[arg(long, default_value_t = 32)]
    checkpoint_mib: u64,
    /// Where to make a temporary directory.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
}

fn main() {
    let args = Args::parse();
    let dir = tempfile::tempdir_in(&args.dir).unwrap();
    let open =
        || Storage::open(dir.path(), StorageOptions::default(), |failure| panic!("{failure}")).unwrap();

    let (storage, before) = (open(), KernelStats::current().unwrap());
    let wait_us: Histogram<u64> = on_each_lane(&args, |lane| write(&storage, lane, &args)).into_iter().sum();
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| wait_us.value_at_quantile(quantile) as f64 / 1e3);
    let (stats, after) = (storage.stats(), KernelStats::current().unwrap());
    println!("{stats:#?}\na log job waits: p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.1} ms");
    // A sync's work is spread over kernel threads, so these are the figures of the whole machine.
    let kernel_ms = |it: &KernelStats| it.total.system_ms() + it.total.softirq_ms().unwrap_or(0);
    println!(
        "a sync: {:.2?}, {} context switches, {} µs in the kernel",
        stats.log_sync_time / stats.log_syncs as u32,
        (after.ctxt - before.ctxt) / stats.log_syncs,
        (kernel_ms(&after) - kernel_ms(&before)) * 1_000 / stats.log_syncs,
    );
    drop(storage);

    let start = Instant::now();
    let storage = open();
    let bytes: usize = on_each_lane(&args, |lane| read(&storage, lane, &args)).into_iter().sum();
    println!("reopened and read {} MB in {:.2?}", bytes / 1_000_000, start.elapsed());
}

fn on_each_lane<T: Send>(args: &Args, work: impl Fn(u8) -> T + Copy + Send) -> Vec<T> {
    thread::scope(|scope| {
        let lanes: Vec<_> = (0..args.lanes).map(|lane| scope.spawn(move || work(lane))).collect();
        lanes.into_iter().map(|lane| lane.join().unwrap()).collect()
    })
}

/// Returns how long its log jobs waited.
fn write(storage: &Storage, lane: u8, args: &Args) -> Histogram<u64> {
    let (on_done, done) = crossbeam_channel::unbounded();
    let disk = storage.lane(lane.into(), args.lanes.into(), move |done| drop(on_done.send(done)));
    let group = |number: u64| GroupId::shard((number % LANE_GROUPS) as u32, lane);
    let (data, piece) = (Bytes::from(vec![1; args.entry_bytes]), Piece::State(vec![2; 1 << 20].into()));
    let (start, mut waiting, mut wait_us) = (Instant::now(), VecDeque::new(), Histogram::new(3).unwrap());

    for index in 1..=args.seconds * 1_000 / args.gap_ms {
        let entry = Entry { index, data: data.clone(), ..Entry::default() };
        let mut writes: Vec<_> =
            (0..LANE_GROUPS).map(|at| LogWrite::Append(group(at), vec![entry.clone()])).collect();
        let (group, step) = (group(index / CHECKPOINT_JOBS), index % CHECKPOINT_JOBS);
        if step == 1 {
            let position = Position { term: 1, index };
            let header = CheckpointHeader {
                position,
                hash: Default::default(),
                range: IdRange::ALL,
                membership: Membership::default(),
                open_split: None,
                horizon: Default::default(),
                authors: Default::default(),
                pages: 0..0,
                roster: tollgate_multiraft::disk::Roster::founding([]),
            };
            disk.submit(DiskJob::BeginCheckpoint(group, header));
        } else if step == CHECKPOINT_JOBS - 1 {
            disk.submit(DiskJob::FinishCheckpoint { group, token: 0 });
            writes.extend([
                LogWrite::Truncate(group, index),
                LogWrite::State(group, index.to_le_bytes().into()),
            ]);
        } else if step > 0 && step * args.checkpoint_mib % CHECKPOINT_JOBS < args.checkpoint_mib {
            disk.submit(DiskJob::WritePiece { group, piece: piece.clone(), token: 0 });
        }
        disk.submit(DiskJob::Log { sequence: index, writes });
        waiting.push_back((index, Instant::now()));

        while let Ok(done) = done.recv_deadline(start + Duration::from_millis(args.gap_ms * index)) {
            let DiskDone::Logged { sequence } = done else { continue };
            while let Some((_, since)) = waiting.pop_front_if(|(index, _)| *index <= sequence) {
                wait_us += since.elapsed().as_micros() as u64;
            }
        }
    }
    wait_us
}

/// Returns how many bytes it read.
fn read(storage: &Storage, lane: u8, args: &Args) -> usize {
    let (disk, mut bytes) = (storage.lane(lane.into(), args.lanes.into(), drop), 0);
    for stored in disk.stored().unwrap() {
        let mut next = u64::from_le_bytes(stored.state.try_into().unwrap()) + 1;
        while let Some(last) = stored.last_index.filter(|&last| next <= last) {
            let entries = disk.entries(stored.group, next, last + 1, 4 << 20);
            bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
            next += entries.len() as u64;
        }
    }
    bytes
}
