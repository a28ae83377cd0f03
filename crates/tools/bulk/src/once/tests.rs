use std::cell::RefCell;
use std::collections::HashMap;

use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use tollgate_payment::PaymentId;

use super::*;

/// Three copies each of eight rows.
const ROWS: u64 = 24;

/// A ledger of four shards, each with a time of its own. Whatever was signed may arrive at any later moment.
struct Model {
    random: SmallRng,
    times: [u32; 4],
    signed: Vec<Payment>,
    accepted: HashSet<PaymentId>,
    streams: [Vec<Payment>; 4],
    turns: HashMap<PaymentId, ListVersion>,
}

impl Model {
    fn has_expired(&self, id: PaymentId) -> bool {
        !self.accepted.contains(&id) && id.expiry().0 < self.times[usize::from(id.0[0] % 4)]
    }

    fn deliver(&mut self, mint: &Payment) {
        if !self.has_expired(mint.id()) && self.accepted.insert(mint.id()) {
            self.streams[usize::from(mint.id().0[0] % 4)].push(mint.clone());
        }
    }

    fn let_time_pass(&mut self) {
        let leap = if self.random.random_ratio(1, 100) { 500 } else { 0 };
        let latest = self.times.iter().max().unwrap() + leap + self.random.random_range(0..2);
        self.times[self.random.random_range(0..4)] = latest;
        if !self.signed.is_empty() && self.random.random_ratio(1, 4) {
            let delayed = self.signed[self.random.random_range(0..self.signed.len())].clone();
            self.deliver(&delayed);
        }
    }
}

/// One run, which is killed after so many steps.
struct ModelRun<'a> {
    model: &'a RefCell<Model>,
    steps: u32,
    /// The position and the watermark in each shard's stream.
    places: [(usize, u64); 4],
}

impl ModelRun<'_> {
    async fn step(&mut self) -> Result<()> {
        anyhow::ensure!(self.steps > 0, "killed");
        self.steps -= 1;
        tokio::task::yield_now().await;
        self.model.borrow_mut().let_time_pass();
        Ok(())
    }

    /// Imports so many of the rows, which are drawn and ordered at random.
    async fn import(mut self, count: usize) -> Result<HashSet<PaymentId>> {
        let row = |row| Output::new(PublicKey([1; 32]), Amount::new(1 + row % 8).unwrap());
        let mut outputs = Vec::from_iter((0..ROWS).map(row));
        outputs.shuffle(&mut self.model.borrow_mut().random);
        outputs.truncate(count);
        let mut rows = ImportRows::new("model", outputs.clone())?;
        Ladder::new(5).mint_once(&mut self, &mut rows, |_| Ok(())).await?;
        let (listed, coins): (Vec<_>, Vec<_>) = rows.into_coins().map(Result::unwrap).unzip();
        assert_eq!(listed, outputs);
        Ok(coins.into_iter().map(|coin| coin.payment).collect())
    }
}

impl MintService for ModelRun<'_> {
    async fn submit(&mut self, mints: impl Iterator<Item = Result<Payment>>) -> Result<Vec<usize>> {
        let mut mints: Vec<_> = mints.map(Result::unwrap).enumerate().collect();
        mints.shuffle(&mut self.model.borrow_mut().random);
        self.model.borrow_mut().signed.extend(mints.iter().map(|(_, mint)| mint.clone()));
        let mut expired = Vec::new();
        for (position, mint) in mints {
            self.step().await?;
            self.model.borrow_mut().deliver(&mint);
            expired.extend(self.model.borrow().has_expired(mint.id()).then_some(position));
        }
        Ok(expired)
    }

    async fn reserve(
        &mut self,
        turn: [u8; 32],
        rung: Expiry,
        version: ListVersion,
    ) -> Result<Option<ListVersion>> {
        self.step().await?;
        let (mut model, key) = (self.model.borrow_mut(), PaymentId(turn).with_expiry(rung));
        Ok((!model.has_expired(key)).then(|| *model.turns.entry(key).or_insert(version)))
    }

    async fn may_have_lost(&mut self, _: Expiry) -> Result<bool> {
        Ok(false)
    }

    /// Safety must not depend on it, so a run may begin with any part of the feed.
    fn has_caught_up(&self) -> bool {
        self.model.borrow_mut().random.random_ratio(1, 8)
    }

    async fn read_feed(&mut self) -> Result<(Vec<Payment>, u64)> {
        self.step().await?;
        let mut model = self.model.borrow_mut();
        let shard = model.random.random_range(0..4);
        let payments = model.streams[shard][self.places[shard].0..].to_vec();
        self.places[shard] = (model.streams[shard].len(), u64::from(model.times[shard]) * MICROSECONDS);
        Ok((payments, self.places.iter().map(|&(_, watermark)| watermark).min().unwrap()))
    }
}

/// Otherwise this build would mint that one's imports again.
#[test]
fn a_rows_mint_is_the_one_that_657d967a_made() {
    let owner = "e8842fbb1c1030862ebecc21d6fa2f52e3580ef3644b9de6df9a7d787f282f9c".parse().unwrap();
    let rows = ImportRows::new("s1", [Output::new(owner, Amount::new(9_013_365).unwrap())]).unwrap();
    let rung = Ladder::default().lowest_open_rung((0x6b40_b5f8 - 299) * MICROSECONDS).unwrap();
    let id = rows.rows[0].mint(rows.set, rung).unwrap().id();
    assert_eq!(id.to_string(), "54a1de5687ee51585db996bfdf3d68e8f894351eca69a455b712c2496b40b5f8");
}

#[tokio::test]
async fn runs_that_overlap_and_are_killed_and_repeated_late_mint_everything_once() {
    for seed in 0..2000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let lives: [(u32, usize); 4] =
            std::array::from_fn(|_| (random.random_range(0..90), random.random_range(1..=ROWS as usize)));
        let (signed, accepted, streams, turns) = Default::default();
        let model = RefCell::new(Model { random, times: [30; 4], signed, accepted, streams, turns });
        let run = |(steps, count)| ModelRun { model: &model, steps, places: [(0, 0); 4] }.import(count);
        let whole = (u32::MAX, ROWS as usize);

        let _ = tokio::join!(run(lives[0]), run(lives[1]));
        let _ = run(lives[2]).await;
        let (first, second, _) = tokio::join!(run(whole), run(whole), run(lives[3]));
        let mints = first.unwrap();
        assert_eq!(second.unwrap(), mints, "seed {seed}");
        assert_eq!(run(whole).await.unwrap(), mints, "seed {seed}");
        assert_eq!((mints.len() as u64, &mints), (ROWS, &model.borrow().accepted), "seed {seed}");
    }
}

#[tokio::test]
async fn of_versions_that_overlap_and_are_killed_one_has_all_that_is_minted() {
    const VERSIONS: [&[u64]; 5] = [&[1], &[2], &[1, 3], &[1, 4], &[1, 3, 5, 6]];
    let mut outcomes = HashSet::new();
    for seed in 0..2000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let lives: [(u32, usize); 4] =
            std::array::from_fn(|_| (random.random_range(0..120), random.random_range(0..5)));
        let (signed, accepted, streams, turns) = Default::default();
        let model = RefCell::new(Model { random, times: [30; 4], signed, accepted, streams, turns });
        let run = async |(steps, version): (u32, usize)| {
            let row = |&amount| Output::new(PublicKey([1; 32]), Amount::new(amount).unwrap());
            let mut rows = ImportRows::new("model", VERSIONS[version].iter().map(row)).unwrap();
            let approve = |rows: &ImportRows| rows.missing.is_empty().then_some(()).context("it lacks a row");
            let mut run = ModelRun { model: &model, steps, places: [(0, 0); 4] };
            _ = Ladder::new(20).mint_once(&mut run, &mut rows, approve).await;
        };
        tokio::join!(run(lives[0]), run(lives[1]), run(lives[2]));
        run(lives[3]).await;

        let mut model = model.into_inner();
        model.signed.clone().iter().for_each(|delayed| model.deliver(delayed));
        let mut minted =
            Vec::from_iter(model.streams.iter().flatten().map(|mint| mint.output(0).amount.get()));
        minted.sort_unstable();
        assert!(minted.is_sorted_by(|one, next| one < next), "seed {seed}: {minted:?}");
        assert!(
            VERSIONS.iter().any(|rows| minted.iter().all(|it| rows.contains(it))),
            "seed {seed}: {minted:?}"
        );
        outcomes.insert(minted);
    }
    assert!(VERSIONS.iter().all(|rows| outcomes.contains(*rows)), "each version wins at some seed");
}
