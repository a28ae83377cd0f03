//! Measures the coin table: memory, the cost of spending one coin and creating one, the longest step, and checkpoints.
//!
//! `cargo run --release -p tollgate-coins --example table -- 100000000 [one-slot]`
//!
//! Times are of this thread's CPU, and include making the tags. Memory is the whole process's, and needs Linux.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tollgate_coins::{CoinTable, CoinTag, TagKey};
use tollgate_payment::{Amount, Asset, PaymentId, PublicKey};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ONE: Amount = Amount::new(1).unwrap();
const BATCH: u64 = 64;
const CHUNK_BYTES: usize = 256 << 10;

struct Bench {
    table: CoinTable,
    one_slot: bool,
    /// The benchmark numbers its coins. Those in this range are unspent.
    unspent: std::ops::Range<u64>,
}

impl Bench {
    fn tag(&self, number: u64) -> CoinTag {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&(number / 2).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
        id[16..24].copy_from_slice(&(number / 2).to_le_bytes());
        if self.one_slot {
            id[..2].fill(0);
        }
        TagKey([7; 16]).tag(&PaymentId(id).coin(number as u16 % 2), &PublicKey(id), Asset::FOUNDING)
    }

    /// Does what a replica does to apply an entry: prefetches the coins, checks and spends the oldest, and creates new
    /// ones.
    fn step(&mut self, spent: u64, created: u64) {
        let numbers =
            (self.unspent.start..).take(spent as usize).chain((self.unspent.end..).take(created as usize));
        let tags: Vec<CoinTag> = numbers.map(|number| self.tag(number)).collect();
        self.unspent = self.unspent.start + spent..self.unspent.end + created;
        let (inputs, outputs) = tags.split_at(spent as usize);
        self.table.warm(inputs, outputs);
        inputs.iter().for_each(|&tag| assert!(self.table.contains(tag, ONE) && self.table.remove(tag, ONE)));
        outputs.iter().for_each(|&tag| self.table.insert(tag, ONE));
    }

    /// Takes steps of 1,024 coins, and prints what they cost.
    fn phase(&mut self, name: &str, coins: u64, spent: u64, created: u64) {
        let steps =
            (0..coins / (16 * BATCH)).map(|_| timed(|| (0..16).for_each(|_| self.step(spent, created))).1);
        let (total, longest) = steps.fold(Default::default(), add_step);
        println!("{name}: {} ns a coin, longest step {longest:.1?}", total.as_nanos() / u128::from(coins));
        self.print_memory();
    }

    fn print_memory(&self) {
        // The allocator returns freed memory after a delay, when it is next used.
        for _ in 0..60 {
            std::thread::sleep(Duration::from_millis(100));
            std::hint::black_box(Vec::from_iter((0..2000).map(Vec::<u8>::with_capacity)));
        }
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let kib = status
            .lines()
            .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
        let (coins, process) = (self.table.count() as f64, kib.unwrap_or(f64::NAN) * 1024.0);
        let table = self.table.memory_bytes() as f64;
        println!(
            "  {coins} coins: {:.1} bytes each in the table, {:.1} in the process",
            table / coins,
            process / coins
        );
    }
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start, result) = (cpu(), work());
    (result, cpu() - start)
}

fn add_step((total, longest): (Duration, Duration), step: Duration) -> (Duration, Duration) {
    (total + step, longest.max(step))
}

fn main() {
    let mut args = std::env::args().skip(1);
    let coins: u64 = args.next().map_or(10_000_000, |coins| coins.parse().expect("a number of coins"));
    let mut bench = Bench { table: CoinTable::default(), one_slot: args.next().is_some(), unspent: 0..0 };
    bench.phase("creating", coins, 0, BATCH);
    bench.phase("spending one and creating one", coins.min(20_000_000), BATCH, BATCH);

    let (expected, mut restored) = (bench.table.totals(), CoinTable::default());
    let mut capturing = add_step(Default::default(), timed(|| bench.table.begin_capture()).1);
    let mut restoring = Default::default();
    while let (Some(bytes), took) =
        timed(|| bench.table.capture(CHUNK_BYTES).map(|it| borsh::to_vec(&it).unwrap()))
    {
        capturing = add_step(capturing, took);
        restoring = add_step(restoring, timed(|| restored.restore(&borsh::from_slice(&bytes).unwrap())).1);
        bench.step(BATCH, BATCH);
    }
    assert_eq!(restored.totals(), expected);
    println!("capturing: {:.1?}, longest step {:.1?}", capturing.0, capturing.1);
    println!("restoring: {:.1?}, longest step {:.1?}", restoring.0, restoring.1);
    let (upper, took) = timed(|| restored.split(restored.median_prefix().unwrap()));
    println!("splitting into {} and {} coins: {took:.1?}", restored.count(), upper.count());
    println!("dropping both: {:.1?}", timed(|| drop((restored, upper))).1);
    bench.print_memory();

    bench.phase("spending three quarters", coins / 4 * 3, BATCH, 0);
}
