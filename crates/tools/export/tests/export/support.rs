//! A made-up ledger that writes its own archive, and knows its coins.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;
use tollgate_archive::*;
use tollgate_export::{Crew, Exporter, Limits, Source, Tally, Unspent, Worker};
use tollgate_payment::*;
use tollgate_topology::{FineRange, IdRange};

pub const LEDGER: LedgerId = LedgerId([7; 16]);
pub const START: u64 = 1_700_000_040_000_000;
pub const SECOND: u64 = 1_000_000;
/// So small that every run has several files, and merges take several passes.
pub const SMALL: Limits = Limits { tasks: 2, buffer_bytes: 16 << 10, file_rows: 90, runs: 6 };

struct Shard {
    range: IdRange,
    serial: u64,
    archived: StreamCursor,
    spool: Vec<Record>,
}

pub struct Model {
    pub stores: Vec<Store>,
    pub folder: TempDir,
    pub issuer: SecretKey,
    pub owners: Vec<SecretKey>,
    pub now: u64,
    pub history: Vec<(u64, SignedPayment)>,
    epoch: u32,
    shards: Vec<Shard>,
    random: StdRng,
}

fn halves() -> [IdRange; 2] {
    IdRange::ALL.split(1 << 31).unwrap().into()
}

impl Model {
    /// In as many directories.
    pub async fn new(stores: usize) -> Self {
        let folder = TempDir::new().unwrap();
        let store = |number: usize| {
            let path = folder.path().join(number.to_string());
            fs::create_dir(&path).unwrap();
            Store::directory(&path).unwrap()
        };
        Self::in_stores((0..stores).map(store).collect(), folder).await
    }

    pub async fn in_stores(stores: Vec<Store>, folder: TempDir) -> Self {
        for store in &stores {
            Archive::create(store, ArchiveManifest { ledger: LEDGER, period_seconds: 1 }, &halves())
                .await
                .unwrap();
        }
        let (issuer, owners) =
            (SecretKey::from_seed(&[9; 32]), (1..4).map(|n| SecretKey::from_seed(&[n; 32])).collect());
        let (history, shards, random) = (Vec::new(), Vec::new(), StdRng::seed_from_u64(1));
        let mut model =
            Self { stores, folder, issuer, owners, now: START, history, epoch: 0, shards, random };
        model.begin_streams();
        model
    }

    fn begin_streams(&mut self) {
        self.shards = halves().map(|range| self.shard(range, 0)).into();
    }

    fn shard(&self, range: IdRange, serial: u64) -> Shard {
        Shard {
            range,
            serial,
            archived: StreamCursor::origin(LEDGER, self.epoch, range, serial),
            spool: Vec::new(),
        }
    }

    pub fn ledger(&self) -> Ledger {
        Ledger { id: LEDGER, issuer: self.issuer.public() }
    }

    pub fn root(&self, store: usize) -> PathBuf {
        self.folder.path().join(store.to_string())
    }

    pub async fn source(&self) -> Source {
        Source::open(self.stores.clone(), None).await.unwrap()
    }

    pub fn output(&mut self, amount: u64) -> Output {
        let owner = self.owners[self.random.random_range(0..self.owners.len())].public();
        Output::new(owner, Amount::new(amount).unwrap())
    }

    pub fn sign(&self, draft: &Draft) -> SignedPayment {
        let keys = Vec::from_iter(self.owners.iter().chain([&self.issuer]));
        Draft { nonce: self.now, ..draft.clone() }.seal().unwrap().sign(&self.ledger(), &keys).unwrap()
    }

    /// Checks nothing.
    pub fn accept(&mut self, signed: SignedPayment) {
        self.now += SECOND;
        self.record(signed.id(), self.now, signed.bytes());
        self.history.push((self.now, signed));
    }

    pub fn record(&mut self, id: PaymentId, timestamp: u64, signed: &[u8]) {
        let shard = self.shards.iter_mut().find(|shard| shard.range.contains(&id)).unwrap();
        shard.serial += 1;
        let signed = signed.to_vec().into();
        shard.spool.push(Record::Payment(Accepted { id, serial: shard.serial, timestamp, signed }));
    }

    /// Makes a payment a second. Shards split and upload at random, and all upload at the end.
    pub async fn pay(&mut self, count: usize) {
        let mut coins = self.coins_at(self.now);
        for _ in 0..count {
            let kind = if coins.len() < 2 { 0 } else { self.random.random_range(0..8) };
            let mut take = || coins.swap_remove(self.random.random_range(0..coins.len()));
            let draft = match kind {
                0 | 1 => Draft::mint(0, (1..6).map(|n| self.output(n * 1000)).collect()),
                2 => Draft::repeatable_redeem(vec![take()], Vec::new()),
                _ => {
                    let inputs = vec![take(), take()];
                    let sum = inputs[0].amount.get() + inputs[1].amount.get();
                    Draft::repeatable_transfer(inputs, vec![self.output(sum / 2), self.output(sum - sum / 2)])
                }
            };
            let signed = self.sign(&draft);
            coins.extend(outputs(signed.payment()));
            self.accept(signed);
            let shard = self.random.random_range(0..self.shards.len());
            match self.random.random_range(0..60) {
                0 => self.split(shard),
                1..6 => self.upload(shard).await,
                _ => {}
            }
        }
        self.upload_all().await;
    }

    pub fn split(&mut self, shard: usize) {
        let Shard { range, serial, spool, .. } = &mut self.shards[shard];
        let at = range.first.midpoint(range.last);
        let ((lower, upper), serial) = (range.split(at).unwrap(), *serial);
        *range = lower;
        spool.push(Record::Split(Split { at, watermark: self.now }));
        self.shards.push(self.shard(upper, serial));
    }

    pub fn home_of(&self, id: &PaymentId) -> usize {
        self.shards.iter().position(|shard| shard.range.contains(id)).unwrap()
    }

    pub fn shards(&self) -> usize {
        self.shards.len()
    }

    pub async fn archives(&self) -> Vec<Archive> {
        let open = |store: &Store| Archive::open(store.clone(), LEDGER, self.epoch, ArchiveLimits::default());
        futures::future::try_join_all(self.stores.iter().map(open)).await.unwrap()
    }

    pub async fn upload(&mut self, shard: usize) {
        let (archives, shard) = (self.archives().await, &mut self.shards[shard]);
        loop {
            let from = shard.archived;
            for archive in &archives {
                if let Appended::TrimTo(end) =
                    archive.append(from, shard.spool.clone(), self.now).await.unwrap()
                {
                    shard.archived = end;
                }
            }
            shard.spool.drain(..(shard.archived.position - from.position) as usize);
            if shard.spool.is_empty() {
                return;
            }
        }
    }

    pub async fn upload_all(&mut self) {
        for shard in 0..self.shards.len() {
            self.upload(shard).await;
        }
    }

    /// Begins an epoch as a restore does. The first `carried` payments after the cut are kept.
    pub async fn restore(&mut self, cut: u64, carried: usize) {
        self.restore_with(cut, carried, None).await;
    }

    pub async fn restore_with(&mut self, cut: u64, carried: usize, opening: Option<Opening>) {
        let predecessor = Some(Predecessor { epoch: self.epoch, cut: EpochCut::Time(cut), ids_from: 0 });
        let epoch = Epoch { number: self.epoch + 1, predecessor, opening, ..Epoch::first(halves()) };
        for archive in self.archives().await {
            archive.begin_epoch(&epoch).await.unwrap();
        }
        self.epoch += 1;
        self.begin_streams();
        let kept = self.history.partition_point(|(time, _)| *time <= cut);
        self.history.truncate(kept + carried);
        for (time, signed) in self.history.clone().split_off(kept) {
            self.record(signed.id(), time, signed.bytes());
        }
        self.upload_all().await;
    }

    pub fn coins_at(&self, time: u64) -> Vec<Input> {
        let mut coins = BTreeMap::new();
        for payment in self.history.iter().filter(|it| it.0 <= time).map(|it| it.1.payment()) {
            payment.inputs().for_each(|input| assert_eq!(coins.remove(&input.coin), Some(input)));
            coins.extend(outputs(payment).map(|coin| (coin.coin, coin)));
        }
        coins.into_values().collect()
    }

    pub async fn exporter(&self) -> Exporter {
        Exporter::new(self.source().await, Worker::ALONE, SMALL)
    }

    /// It does not wait for workers that are absent.
    pub async fn crew(&self, count: usize) -> Crew {
        let workers = Worker { count, patience: std::time::Duration::ZERO, ..Worker::ALONE };
        Crew::new(&self.source().await, workers, self.folder.path(), SMALL).await.unwrap()
    }

    pub fn segments(&self, store: usize) -> Vec<PathBuf> {
        let files = files(&self.root(store).join("epochs")).into_iter();
        files.filter(|it| it.extension().is_some_and(|it| it == "parquet")).collect()
    }

    pub async fn unspent(&self, time: u64) -> Unspent {
        Unspent::at(&self.source().await, time, self.folder.path(), SMALL).await.unwrap()
    }

    pub async fn assert_read_at(&self, time: u64) {
        let (unspent, expected) = (self.unspent(time).await, self.coins_at(time));
        assert_eq!(read(&unspent, FineRange::ALL).await.unwrap(), expected);
        unspent.totals().check(tally(&expected)).unwrap();
    }
}

pub fn outputs(payment: &Payment) -> impl Iterator<Item = Input> {
    (0..payment.output_count()).map(|index| payment.spend(index))
}

pub fn tally(coins: &[Input]) -> Tally {
    Tally { coins: coins.len() as u64, sums: coins.iter().map(Input::money).collect() }
}

pub async fn read(unspent: &Unspent, range: impl Into<FineRange>) -> tollgate_export::Result<Vec<Input>> {
    let (mut coins, mut all) = (unspent.range(range), Vec::new());
    while let Some(batch) = coins.next().await? {
        all.extend(batch);
    }
    assert_eq!(coins.tally(), tally(&all));
    Ok(all)
}

/// Every file below `folder`.
pub fn files(folder: &Path) -> BTreeSet<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { [path].into() }).collect()
}

pub fn damage(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes.iter_mut().skip(200).step_by(50).for_each(|byte| *byte ^= 1);
    fs::write(file, bytes).unwrap();
}
