//! Minting each row of a list exactly once, with no record of earlier runs and no clock.
//!
//! Each row has a mint of its own, which depends on nothing but the row, the name of its set, and how many identical rows
//! come before it. So lists that are ordered differently, or that overlap, agree on the mints that they share.
//!
//! A mint has no inputs, so nothing stops two copies with different expiries from both being accepted. Here the
//! expiries come from a fixed series, the *ladder*. It has one expiry, or *rung*, every five minutes. One rule holds:
//!
//! **A row is signed for a rung only if the feed is complete past all lower rungs, and has not given its mint.**
//!
//! No timestamp is past its payment's expiry, so that mint can never be accepted at a lower rung. Runs that sign it for
//! the same rung sign the same payment.
//!
//! A run succeeds only once the feed has given every row, so it notices acks that a restore has lost.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tollgate_payment::{Amount, CoinId, Draft, Expiry, Output, Payment, PaymentKind, PublicKey};

/// Changing this constant or the next would make every earlier import unsafe to repeat.
const RUNG_SECONDS: u32 = 300;
const SET_DOMAIN: &[u8] = b"tollgate/import/v2";
/// The rest of a group is signed in vain when its rung passes. So groups begin small at each rung, and double.
const SMALLEST_GROUP: usize = 1 << 10;
const LARGEST_GROUP: usize = 1 << 18;
const MICROSECONDS: u64 = 1_000_000;

/// What [`Ladder`] asks of a cluster. Each call waits for final answers.
pub trait MintService {
    /// Signs and submits the mints. Returns the positions of those that are absent for good; the others were accepted.
    fn submit(
        &mut self,
        mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    ) -> impl Future<Output = Result<Vec<usize>>>;

    /// A time by which the feed has every payment that is accepted so far. The rule for rungs does not depend on it.
    fn present(&mut self) -> impl Future<Output = Result<u64>>;

    /// The next payments of the whole feed, from the ledger's beginning, and the time up to which it is then complete.
    fn read_feed(&mut self) -> impl Future<Output = Result<(Vec<Payment>, u64)>>;
}

/// The reference of all the mints of one set.
pub(crate) type SetReference = [u8; 32];

pub(crate) fn set_reference(name: &str) -> SetReference {
    Sha256::new().chain_update(SET_DOMAIN).chain_update(name).finalize().into()
}

/// The rows of one run, and what has become of them. It takes 64 bytes for each.
pub struct ImportRows {
    /// In the order of their keys.
    rows: Vec<Row>,
    set: SetReference,
    /// How many of the rows the feed has given.
    fed: u64,
    missing: Vec<Output>,
    other_sets: HashSet<SetReference>,
}

#[derive(Clone, Copy)]
struct Row {
    output: Output,
    /// How many identical rows come before it. This is its mint's nonce.
    copy: u32,
    position: u32,
    /// The expiry with which its mint was accepted.
    expiry: Option<Expiry>,
    is_fed: bool,
}

fn key(Output { owner, amount }: Output, copy: u64) -> ([u8; 32], u64, u64) {
    (owner.0, amount.get(), copy)
}

impl Row {
    fn mint(&self, set: SetReference, expiry: Expiry) -> Result<Payment> {
        let draft = Draft { reference: set.into(), ..Draft::mint(self.copy.into(), vec![self.output]) };
        Ok(draft.expiring(expiry).seal()?)
    }
}

impl ImportRows {
    pub fn new(set: &str, outputs: impl IntoIterator<Item = Output>) -> Result<Self> {
        let row = |(position, output): (usize, _)| {
            Ok(Row {
                output,
                copy: 0,
                position: position.try_into().context("too many rows")?,
                expiry: None,
                is_fed: false,
            })
        };
        let mut rows: Vec<Row> = outputs.into_iter().enumerate().map(row).collect::<Result<_>>()?;
        rows.par_sort_unstable_by_key(|row| key(row.output, row.position.into()));
        for identical in rows.chunk_by_mut(|one, other| one.output == other.output) {
            identical.iter_mut().zip(0..).for_each(|(row, copy)| row.copy = copy);
        }
        Ok(Self { rows, set: set_reference(set), fed: 0, missing: Vec::new(), other_sets: HashSet::new() })
    }

    /// How many of the rows are minted, as far as the feed has been read.
    pub(crate) fn minted(&self) -> u64 {
        self.fed
    }

    /// The set's mints that are not among these rows.
    pub(crate) fn missing(&self) -> &[Output] {
        &self.missing
    }

    /// The other sets in which any of these rows is minted.
    pub(crate) fn other_sets(&self) -> &HashSet<SetReference> {
        &self.other_sets
    }

    /// The position and amount of a row of this owner's that is not minted.
    pub(crate) fn unminted_of(&self, owner: PublicKey) -> Option<(usize, Amount)> {
        let row = self.rows.iter().find(|row| row.output.owner == owner && row.expiry.is_none())?;
        Some((row.position as usize, row.output.amount))
    }

    /// Whether this set would give `coin` to the first of its rows with this output.
    pub(crate) fn is_first_coin(&self, output: Output, coin: CoinId) -> bool {
        let mint = Row { output, copy: 0, position: 0, expiry: None, is_fed: false }
            .mint(self.set, coin.payment.expiry());
        mint.is_ok_and(|mint| mint.id().coin(0) == coin)
    }

    /// Each row with its coin, in the order in which they were given. Every row must have been minted.
    pub fn into_coins(self) -> impl Iterator<Item = Result<(Output, CoinId)>> {
        let Self { mut rows, set, .. } = self;
        rows.par_sort_unstable_by_key(|row| row.position);
        rows.into_iter().map(move |row| {
            Ok((row.output, row.mint(set, row.expiry.context("a row was not minted")?)?.id().coin(0)))
        })
    }

    /// Takes note of an accepted payment, if it may be an import's mint.
    fn note(&mut self, payment: &Payment) {
        let Ok(set) = SetReference::try_from(payment.reference()) else { return };
        if payment.kind() != PaymentKind::Mint || payment.output_count() != 1 {
            return;
        }
        let wanted = key(payment.output(0), payment.nonce());
        match (
            self.rows.binary_search_by_key(&wanted, |row| key(row.output, row.copy.into())),
            set == self.set,
        ) {
            (Ok(at), true) => {
                let row = &mut self.rows[at];
                self.fed += u64::from(!row.is_fed);
                (row.expiry, row.is_fed) = (Some(payment.expiry()), true);
            }
            (Ok(_), false) => _ = self.other_sets.insert(set),
            (Err(_), true) => self.missing.push(payment.output(0)),
            (Err(_), false) => {}
        }
    }
}

/// The series of expiries. Every run on one ledger must use the same.
#[derive(Debug, Clone, Copy)]
pub struct Ladder {
    step_seconds: u32,
}

impl Default for Ladder {
    fn default() -> Self {
        Self::new(RUNG_SECONDS)
    }
}

impl Ladder {
    pub fn new(step_seconds: u32) -> Self {
        assert!(step_seconds > 0);
        Self { step_seconds }
    }

    /// Returns when every row has been minted, by this run or by another, and says how many had been before it began.
    /// `service` must not have read any of the feed yet. Nothing is signed until `approve` has seen what the feed holds.
    pub async fn mint_once(
        self,
        service: &mut impl MintService,
        rows: &mut ImportRows,
        approve: impl FnOnce(&ImportRows) -> Result<()>,
    ) -> Result<u64> {
        let mut complete = catch_up(service, rows, 0).await?;
        approve(rows)?;
        let earlier = rows.fed;

        let (mut next, mut size) = (0, SMALLEST_GROUP);
        loop {
            let left = (next..rows.rows.len()).filter(|&at| rows.rows[at].expiry.is_none());
            let group: Arc<[(usize, Row)]> = left.take(size).map(|at| (at, rows.rows[at])).collect();
            let Some(&(first, _)) = group.first() else {
                return confirm(service, rows).await.map(|()| earlier);
            };
            let (rung, set, signed) = (self.lowest_open_rung(complete)?, rows.set, group.clone());
            let expired =
                service.submit((0..group.len()).map(move |at| signed[at].1.mint(set, rung))).await?;
            group.iter().for_each(|&(at, _)| rows.rows[at].expiry = Some(rung));
            expired.iter().for_each(|&at| rows.rows[group[at].0].expiry = None);
            (next, size) = (first, LARGEST_GROUP.min(2 * size));
            if !expired.is_empty() {
                (complete, size) = (catch_up(service, rows, past(rung)).await?, SMALLEST_GROUP);
            }
        }
    }

    /// The lowest rung at which a mint could have a timestamp of `time` or later.
    fn lowest_open_rung(self, time: u64) -> Result<Expiry> {
        let seconds = (time / MICROSECONDS).next_multiple_of(self.step_seconds.into());
        seconds.try_into().map(Expiry).context("the ledger's time is past the last expiry")
    }
}

/// Reads the feed until it is complete up to the present and up to `at_least`, and returns how far it is complete.
async fn catch_up(service: &mut impl MintService, rows: &mut ImportRows, at_least: u64) -> Result<u64> {
    let until = at_least.max(service.present().await?);
    read_until(service, rows, |_, complete| complete >= until).await
}

/// Reads the feed until it has given every row and whatever else was minted meanwhile.
async fn confirm(service: &mut impl MintService, rows: &mut ImportRows) -> Result<()> {
    let count = rows.rows.len() as u64;
    if rows.fed < count {
        let last_rung = rows.rows.iter().filter_map(|row| row.expiry).max().unwrap_or_default();
        let present = service.present().await?;
        let is_enough = |rows: &ImportRows, complete| {
            complete >= if rows.fed == count { present } else { past(last_rung) }
        };
        read_until(service, rows, is_enough).await?;
    }
    ensure!(
        rows.fed == count,
        "a restore has lost {} of the mints. It is safe to import again",
        count - rows.fed
    );
    Ok(())
}

async fn read_until(
    service: &mut impl MintService,
    rows: &mut ImportRows,
    is_enough: impl Fn(&ImportRows, u64) -> bool,
) -> Result<u64> {
    loop {
        let (payments, complete) = service.read_feed().await?;
        payments.iter().for_each(|payment| rows.note(payment));
        if is_enough(rows, complete) {
            return Ok(complete);
        }
    }
}

/// A time that is later than the timestamp of every mint at this rung.
fn past(rung: Expiry) -> u64 {
    (u64::from(rung.0) + 1) * MICROSECONDS
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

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
            let row = |row| Output { owner: PublicKey([1; 32]), amount: Amount::new(1 + row % 8).unwrap() };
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

        async fn present(&mut self) -> Result<u64> {
            Ok(u64::from(self.model.borrow().times[0]) * MICROSECONDS)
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
        let rows =
            ImportRows::new("s1", [Output { owner, amount: Amount::new(9_013_365).unwrap() }]).unwrap();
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
            let (signed, accepted, streams) = Default::default();
            let model = RefCell::new(Model { random, times: [30; 4], signed, accepted, streams });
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
}
