//! Measures what the coin table was chosen over: other MACs, the table of whole coins, and whole coins on disk.
//!
//! `cargo run --release -p tollgate-coins --example rivals -- COINS DIRECTORY`

use std::hint::black_box;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::time::{Duration, Instant};
use std::{fs::File, io::Write};

use hmac::{KeyInit, Mac};
use rustix::time::{ClockId, clock_gettime};
use tollgate_payment::{Amount, CoinId, Output, PaymentId, PublicKey};

#[allow(dead_code)]
#[path = "../../ledger/src/state"]
mod whole {
    pub mod coins;
    pub mod index;
    pub mod slot;

    pub fn measure(count: u64) {
        use super::*;
        let mut table = coins::CoinTable::new(tollgate_topology::IdRange::ALL);
        let output = Output { owner: PublicKey([1; 32]), amount: Amount::new(1).unwrap() };
        per_item("whole coins in memory: creating", count, || {
            (0..count).for_each(|n| table.insert(&coin(n), output))
        });
        let rounds = count.min(20_000_000);
        per_item("whole coins in memory: spending one and creating one", rounds, || {
            for from in (0..rounds).step_by(64) {
                let ids: Vec<CoinId> =
                    (from..from + 64).chain(count + from..count + from + 64).map(coin).collect();
                table.warm(&ids);
                ids[..64].iter().for_each(|id| assert!(table.get(id) == Some(output) && table.remove(id)));
                ids[64..].iter().for_each(|id| table.insert(id, output));
            }
        });
    }
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COIN_BYTES: u64 = 74;

fn coin(number: u64) -> CoinId {
    let mut id = [0; 32];
    id[..8].copy_from_slice(&(number / 2).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    id[20..28].copy_from_slice(&(number / 2).to_le_bytes());
    PaymentId(id).coin(number as u16 % 2)
}

fn per_item(name: &str, items: u64, work: impl FnOnce()) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (start, began) = (cpu(), Instant::now());
    work();
    let [cpu, wall] = [cpu() - start, began.elapsed()].map(|time| time.as_nanos() / u128::from(items));
    println!("{name}: {cpu} ns of CPU, {wall} ns in all");
}

fn mac<T>(name: &str, mac: impl Fn(&[u8; 62]) -> T) {
    per_item(name, 5_000_000, || (0..5_000_000).for_each(|_| _ = black_box(mac(black_box(&[1; 62])))));
}

/// The least that the design can cost: coins are appended to a file that is never compacted or synced, and the index
/// is free. Only the read of each input is counted.
fn on_disk(count: u64, directory: &str) {
    let mut file = tempfile::NamedTempFile::new_in(directory).unwrap();
    (0..count * COIN_BYTES / (1 << 20) + 1).for_each(|_| file.write_all(&[1; 1 << 20]).unwrap());
    file.as_file().sync_all().unwrap();
    let offset = |n: u64| (n.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % count * COIN_BYTES;
    per_item("on disk: a read from the page cache", 1_000_000, || {
        (0..1_000_000)
            .for_each(|n| file.as_file().read_exact_at(&mut [0; COIN_BYTES as usize], offset(n)).unwrap())
    });
    #[repr(align(4096))]
    struct Block([u8; 4096]);
    let direct = rustix::fs::OFlags::DIRECT.bits() as i32;
    let (file, mut block) =
        (File::options().read(true).custom_flags(direct).open(&file).unwrap(), Block([0; _]));
    per_item("on disk: a read from the device", 20_000, || {
        (0..20_000).for_each(|n| file.read_exact_at(&mut block.0, offset(n) & !4095).unwrap())
    });
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let key = black_box([7; 32]);
    let short_key = key.first_chunk().unwrap();
    mac("SipHash-2-4, 128 bits", |it| siphasher::sip128::SipHasher24::new_with_key(short_key).hash(it));
    mac("SipHash-1-3, 128 bits", |it| siphasher::sip128::SipHasher13::new_with_key(short_key).hash(it));
    mac("keyed BLAKE3", |it| blake3::keyed_hash(&key, it));
    let keyed = hmac::Hmac::<sha2::Sha256>::new_from_slice(&key).unwrap();
    mac("HMAC-SHA-256", |it| keyed.clone().chain_update(it).finalize());
    whole::measure(args[1].parse().unwrap());
    on_disk(10_000_000, &args[2]);
}
