//! Measures the exporter: `cargo run --release -p tollgate-export --example export_rate -- FOLDER`.
//!
//! It makes an archive of mints, exports it, and adds transfers that each spend two coins and make two. A child process
//! then sorts those into changes and merges the next export, and is timed. There are as many rows of changes as the
//! export has coins, as in every cycle of a running exporter. Signatures are zeros, since the exporter checks none.

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use rand::seq::SliceRandom;
use tollgate_archive::{
    Accepted, Appended, Archive, ArchiveLimits, ArchiveManifest, Record, Store, StreamCursor,
};
use tollgate_export::{Exporter, Limits, Source, Worker};
use tollgate_payment::{Amount, Draft, Input, LedgerId, Output, Payment, PublicKey};
use tollgate_topology::IdRange;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LEDGER: LedgerId = LedgerId([7; 16]);
const SHARDS: u32 = 16;
/// What each of 200 shards uploads every 10 s, at 500,000 payments a second.
const SEGMENT_PAYMENTS: usize = 25_000;
const MINT_OUTPUTS: usize = 100;

#[derive(Parser)]
struct Args {
    /// Where to make a temporary folder. Each store takes 1.8 GB for a million payments
    folder: PathBuf,
    #[arg(long, default_value_t = 8_000_000)]
    payments: usize,
    #[arg(long, default_value_t = 1)]
    stores: usize,
    /// A small buffer makes as many runs as a very large ledger has
    #[arg(long, default_value_t = 256)]
    buffer_mib: usize,
    /// Keep the folder, so that --only-export can be profiled on copies of it
    #[arg(long)]
    only_prepare: bool,
    /// Export a prepared folder
    #[arg(long, value_name = "FOLDER")]
    only_export: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    if let Some(folder) = &args.only_export {
        return measure(folder, &args).await;
    }
    let folder = tempfile::tempdir_in(&args.folder)?;
    prepare(folder.path(), &args).await?;
    if args.only_prepare {
        println!("{}", folder.keep().display());
        return Ok(());
    }
    let mut child = std::process::Command::new(std::env::current_exe()?);
    let status = child.args(std::env::args_os().skip(1)).arg("--only-export").arg(folder.path()).status()?;
    ensure!(status.success(), "the export failed");
    Ok(())
}

fn stores(folder: &Path, count: usize) -> Result<Vec<Store>> {
    let open = |path: PathBuf| {
        std::fs::create_dir_all(&path)?;
        Ok(Store::directory(&path)?)
    };
    (0..count).map(|number| open(folder.join(number.to_string()))).collect()
}

async fn export(stores: Vec<Store>, limits: Limits) -> Result<u64> {
    let mut exporter = Exporter::new(Source::open(stores, None).await?, Worker::ALONE, limits);
    Ok(exporter.export_now().await?.totals.coins())
}

async fn measure(folder: &Path, args: &Args) -> Result<()> {
    let began = Instant::now();
    let coins = export(
        stores(folder, args.stores)?,
        Limits { buffer_bytes: args.buffer_mib << 20, ..Limits::default() },
    )
    .await?;
    let (wall, payments, me) =
        (began.elapsed().as_secs_f64(), args.payments as f64, procfs::process::Process::myself()?);
    let [user, system] =
        [me.stat()?.utime, me.stat()?.stime].map(|it| it as f64 / procfs::ticks_per_second() as f64);
    let memory = me.status()?.vmhwm.unwrap_or(0) >> 10;
    println!(
        "{payments} payments and {coins} coins: {wall:.2} s, {user:.2} s of user and {system:.2} s of system CPU"
    );
    println!("{:.2} CPU microseconds a payment, at most {memory} MiB", (user + system) * 1e6 / payments);
    println!("{:.0} payments/s", payments / wall);
    Ok(())
}

async fn prepare(folder: &Path, args: &Args) -> Result<()> {
    let (stores, width) = (stores(folder, args.stores)?, u32::MAX / SHARDS);
    let ranges = Vec::from_iter(
        (0..SHARDS).map(|n| n * (width + 1)).map(|first| IdRange { first, last: first + width }),
    );
    let spools =
        ranges.iter().map(|range| (StreamCursor::origin(LEDGER, 0, *range, 0), Vec::new())).collect();
    let mut ledger = MadeUpLedger { archives: Vec::new(), spools, now: 1 };
    for store in &stores {
        Archive::create(store, ArchiveManifest { ledger: LEDGER, period_seconds: 1 }, &ranges).await?;
        ledger.archives.push(Archive::open(store.clone(), LEDGER, 0, ArchiveLimits::default()).await?);
    }
    let output = |_| Output::new(PublicKey(rand::random()), Amount::new(100).expect("it is not zero"));
    let mut coins: Vec<Input> = Vec::new();
    while coins.len() < 4 * args.payments {
        let mint = ledger.accept(Draft::mint(0, (0..MINT_OUTPUTS).map(output).collect()), 1).await?;
        coins.extend((0..mint.output_count()).map(|index| mint.spend(index)));
    }
    ledger.upload().await?;
    export(stores, Limits::default()).await?;
    coins.shuffle(&mut rand::rng());
    for inputs in coins.chunks(2).take(args.payments) {
        ledger.accept(Draft::repeatable_transfer(inputs.into(), (0..2).map(output).collect()), 2).await?;
    }
    ledger.upload().await
}

struct MadeUpLedger {
    archives: Vec<Archive>,
    spools: Vec<(StreamCursor, Vec<Record>)>,
    now: u64,
}

impl MadeUpLedger {
    async fn accept(&mut self, draft: Draft, signatures: usize) -> Result<Payment> {
        let payment = draft.seal()?.with_signatures(&vec![[0; 64]; signatures])?.into_payment();
        let (cursor, spool) = &mut self.spools[(payment.id().prefix() / (u32::MAX / SHARDS + 1)) as usize];
        self.now += 1;
        let (serial, signed) = (cursor.serial + spool.len() as u64 + 1, payment.submission().clone());
        spool.push(Record::Payment(Accepted { id: payment.id(), serial, timestamp: self.now, signed }));
        if spool.len() == SEGMENT_PAYMENTS {
            self.upload().await?;
        }
        Ok(payment)
    }

    async fn upload(&mut self) -> Result<()> {
        let (archives, now) = (&self.archives, self.now);
        let upload = async |(cursor, spool): &mut (StreamCursor, Vec<Record>)| loop {
            let appended =
                try_join_all(archives.iter().map(|it| it.append(*cursor, spool.clone(), now))).await?;
            let Appended::TrimTo(end) = appended[0] else { return anyhow::Ok(()) };
            spool.drain(..(end.position - cursor.position) as usize);
            *cursor = end;
        };
        try_join_all(self.spools.iter_mut().map(upload)).await.map(drop)
    }
}
