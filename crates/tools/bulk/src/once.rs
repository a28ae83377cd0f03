//! Minting each row of a list exactly once, with no record of earlier runs and no clock.
//!
//! Each row has a mint of its own, which depends on nothing but the row, the name of its set, and how many identical rows
//! come before it. So lists that are ordered differently, or that overlap, agree on the mints that they share. A list has one asset,
//! and each asset has its own sets.
//!
//! A mint has no inputs, so nothing stops two copies with different expiries from both being accepted. Here the
//! expiries come from a fixed series, the *ladder*. It has one expiry, or *rung*, every five minutes. One rule holds:
//!
//! **A row is signed for a rung only if the feed is complete past all lower rungs, and has not given its mint.**
//!
//! No timestamp is past its payment's expiry, so that mint can never be accepted at a lower rung. Runs that sign it for
//! the same rung sign the same payment.
//!
//! Two versions of a list must not both mint, since each may lack rows of the other's. So they take *turns*, which the ledger
//! reserves for the first version that asks:
//!
//! **A version signs for a rung only in a turn of its own. It asks for one only when the feed has given all that the earlier
//! turns and rungs can mint, and it has been approved in the light of that.**
//!
//! A restore forgets the turns, and a mint that it has lost can be sent again until its rung passes. So no version takes a turn
//! at a rung that may have such mints. If the restore covered a lost mint, the feed lacks it, but has the payment that spent its
//! coin, which counts for it.
//!
//! A run succeeds only once the feed has given every row, so it notices acks that a restore has lost.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use sha2::{Digest, Sha256};
use tollgate_payment::{
    Amount, Asset, CoinId, Draft, Expiry, Input, Output, Payment, PaymentKind, PublicKey,
};

use crate::set_name::{SetReference, in_capitals, set_reference};

/// Changing this would make every earlier import unsafe to repeat.
const RUNG_SECONDS: u32 = 300;
const TURN_DOMAIN: &[u8] = b"tollgate/import/turn";
/// The rest of a group is signed in vain when its rung passes. So groups begin small at each rung, and double.
const SMALLEST_GROUP: usize = 1 << 10;
const LARGEST_GROUP: usize = 1 << 18;
const MICROSECONDS: u64 = 1_000_000;
pub(crate) const NOTHING_IMPORTED: &str = "nothing was imported";

/// What [`Ladder`] asks of a cluster. Each call waits for final answers.
pub trait MintService {
    /// Signs and submits the mints. Returns the positions of those that are absent for good; the others were accepted.
    fn submit(
        &mut self,
        mints: impl Iterator<Item = Result<Payment>> + Send + 'static,
    ) -> impl Future<Output = Result<Vec<usize>>>;

    /// Gives the turn to this version unless another has it, and returns the one that has. `None` if the rung has passed.
    fn reserve(
        &mut self,
        turn: [u8; 32],
        rung: Expiry,
        version: ListVersion,
    ) -> impl Future<Output = Result<Option<ListVersion>>>;

    /// Whether a restore may have lost a payment that expires at this rung.
    fn may_have_lost(&mut self, rung: Expiry) -> impl Future<Output = Result<bool>>;

    /// Whether the feed has given every payment that was accepted before this run. Neither rule depends on it, but after a restore.
    fn has_caught_up(&self) -> bool;

    /// The next payments of the whole feed, from the ledger's beginning, and the time up to which it is then complete.
    fn read_feed(&mut self) -> impl Future<Output = Result<(Vec<Payment>, u64)>>;
}

/// The number of a list's rows in eight bytes, and then a hash of those rows and its set.
pub type ListVersion = [u8; 32];

fn version_of(set: SetReference, rows: &[Row]) -> ListVersion {
    let add = |hash: Sha256, Row { output, .. }: &Row| {
        hash.chain_update(output.owner.0).chain_update(output.amount.get().to_be_bytes())
    };
    let mut version: ListVersion = rows.iter().fold(Sha256::new_with_prefix(set), add).finalize().into();
    version[..8].copy_from_slice(&(rows.len() as u64).to_be_bytes());
    version
}

fn row_count(version: ListVersion) -> u64 {
    u64::from_be_bytes(*version.first_chunk().expect("a version has 32 bytes"))
}

/// The rows of one run, and what has become of them. It takes 72 bytes for each.
pub struct ImportRows {
    /// In the order of their keys.
    rows: Vec<Row>,
    set: SetReference,
    asset: Asset,
    /// The spellings of a name share their turns.
    name_in_capitals: String,
    version: ListVersion,
    /// How many of the rows the feed has given.
    fed: u64,
    /// The time up to which it has given everything.
    complete: u64,
    missing: BTreeMap<RowKey, Output>,
    other_sets: HashSet<SetReference>,
    ladder: Ladder,
    /// For rows that have identical copies: which copy has each coin, at a rung. Without it, each spend would try them all.
    copies: HashMap<(RowKey, Expiry), HashMap<CoinId, u32>>,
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
    is_in_other_set: bool,
}

/// A row's owner, amount and copy.
type RowKey = ([u8; 32], u64, u64);

fn key(Output { owner, amount, .. }: Output, copy: u64) -> RowKey {
    (owner.0, amount.get(), copy)
}

fn mint(set: SetReference, output: Output, copy: u32, expiry: Expiry) -> Result<Payment> {
    let draft = Draft { reference: set.into(), ..Draft::mint(copy.into(), vec![output]) };
    Ok(draft.expiring(expiry).seal()?)
}

impl Row {
    fn mint(&self, set: SetReference, expiry: Expiry) -> Result<Payment> {
        mint(set, self.output, self.copy, expiry)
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
                is_in_other_set: false,
            })
        };
        let mut rows: Vec<Row> = outputs.into_iter().enumerate().map(row).collect::<Result<_>>()?;
        rows.par_sort_unstable_by_key(|row| key(row.output, row.position.into()));
        for identical in rows.chunk_by_mut(|one, other| one.output == other.output) {
            identical.iter_mut().zip(0..).for_each(|(row, copy)| row.copy = copy);
        }
        let asset = rows.first().map_or(Asset::FOUNDING, |row| row.output.asset);
        ensure!(rows.iter().all(|row| row.output.asset == asset), "a set has only one asset");
        let (set, name_in_capitals) = (set_reference(set), in_capitals(set));
        Ok(Self {
            version: version_of(set, &rows),
            rows,
            set,
            asset,
            name_in_capitals,
            fed: 0,
            complete: 0,
            missing: BTreeMap::new(),
            other_sets: HashSet::new(),
            ladder: Ladder::default(),
            copies: HashMap::new(),
        })
    }

    /// How many of the rows are minted, as far as the feed has been read.
    pub(crate) fn minted(&self) -> u64 {
        self.fed
    }

    /// The set's mints that are not among these rows.
    pub fn missing(&self) -> impl ExactSizeIterator<Item = &Output> {
        self.missing.values()
    }

    /// The other sets in which any of these rows is minted.
    pub(crate) fn other_sets(&self) -> &HashSet<SetReference> {
        &self.other_sets
    }

    /// The positions of the rows that another set has minted, and this one has yet to.
    pub(crate) fn minted_only_elsewhere(&self) -> impl Iterator<Item = usize> {
        self.rows
            .iter()
            .filter(|row| row.is_in_other_set && row.expiry.is_none())
            .map(|row| row.position as usize)
    }

    /// The position and amount of a row of this owner's that is not minted.
    pub(crate) fn unminted_of(&self, owner: PublicKey) -> Option<(usize, Amount)> {
        let row = self.rows.iter().find(|row| row.output.owner == owner && row.expiry.is_none())?;
        Some((row.position as usize, row.output.amount))
    }

    /// Whether this set would give `coin` to the first of its rows with this output.
    pub(crate) fn is_first_coin(&self, output: Output, coin: CoinId) -> bool {
        mint(self.set, output.of(self.asset), 0, coin.payment.expiry())
            .is_ok_and(|mint| mint.id().coin(0) == coin)
    }

    /// Each row with its coin, in the order in which they were given. Every row must have been minted.
    pub fn into_coins(self) -> impl Iterator<Item = Result<(Output, CoinId)>> {
        let Self { mut rows, set, .. } = self;
        rows.par_sort_unstable_by_key(|row| row.position);
        rows.into_iter().map(move |row| {
            Ok((row.output, row.mint(set, row.expiry.context("a row was not minted")?)?.id().coin(0)))
        })
    }

    /// Takes note of an accepted payment, if it may be an import's mint or spend the coin of one.
    fn note(&mut self, payment: &Payment) {
        let asset = self.asset;
        payment.inputs().filter(|it| it.asset == asset).for_each(|input| self.note_spend(input));
        if let Ok(set) = SetReference::try_from(payment.reference())
            && payment.kind() == PaymentKind::Mint
            && payment.output_count() == 1
            && payment.first_asset() == asset
        {
            self.note_mint(set, payment.output(0), payment.nonce(), payment.expiry());
        }
    }

    /// A spent coin proves its mint. It is compared with the coins of its identical rows, and of one more, which the list may lack.
    fn note_spend(&mut self, input @ Input { coin, .. }: Input) {
        let (set, output, rung) = (self.set, input.output(), coin.payment.expiry());
        if coin.index > 0 || !rung.0.is_multiple_of(self.ladder.step_seconds) {
            return;
        }
        let before =
            |copy| self.rows.partition_point(|row| key(row.output, row.copy.into()) < key(output, copy));
        let listed = (before(u64::MAX) - before(0)) as u32;
        let mut coins =
            (0..=listed).filter_map(|copy| Some((mint(set, output, copy, rung).ok()?.id().coin(0), copy)));
        let copy = match listed {
            0 | 1 => coins.find(|it| it.0 == coin).map(|it| it.1),
            _ => self.copies.entry((key(output, 0), rung)).or_insert_with(|| coins.collect()).remove(&coin),
        };
        if let Some(copy) = copy {
            self.note_mint(set, output, copy.into(), rung);
        }
    }

    pub(crate) fn note_mint(&mut self, set: SetReference, output: Output, copy: u64, expiry: Expiry) {
        let wanted = key(output, copy);
        match (
            self.rows.binary_search_by_key(&wanted, |row| key(row.output, row.copy.into())),
            set == self.set,
        ) {
            (Ok(at), true) => {
                let row = &mut self.rows[at];
                self.fed += u64::from(!row.is_fed);
                (row.expiry, row.is_fed) = (Some(expiry), true);
            }
            (Ok(at), false) => {
                self.rows[at].is_in_other_set = true;
                self.other_sets.insert(set);
            }
            (Err(_), true) => _ = self.missing.insert(wanted, output),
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
    /// `service` must not have read any of the feed yet. `approve` sees what the feed holds before each turn is asked for.
    pub async fn mint_once(
        self,
        service: &mut impl MintService,
        rows: &mut ImportRows,
        approve: impl Fn(&ImportRows) -> Result<()>,
    ) -> Result<u64> {
        rows.ladder = self;
        let mut complete = catch_up(service, rows, 0).await?;
        approve(rows).context(NOTHING_IMPORTED)?;
        // Ledger time does not go back at a restore, so nothing was signed for a later rung before it.
        let (earlier, rung) = (rows.fed, self.lowest_open_rung(complete)?);
        if earlier < rows.rows.len() as u64 && service.may_have_lost(rung).await? {
            eprintln!(
                "A restore may have lost mints that can still be sent again. Waiting for them to expire, for up to five minutes."
            );
            complete = catch_up(service, rows, past(rung)).await?;
        }

        let (mut next, mut size, mut held) = (0, SMALLEST_GROUP, None);
        loop {
            let left = (next..rows.rows.len()).filter(|&at| rows.rows[at].expiry.is_none());
            let group: Arc<[(usize, Row)]> = left.take(size).map(|at| (at, rows.rows[at])).collect();
            let Some(&(first, _)) = group.first() else {
                return confirm(service, rows).await.map(|()| earlier);
            };
            let (rung, set, signed) = (self.lowest_open_rung(complete)?, rows.set, group.clone());
            if held != Some(rung) {
                let so_far = held.map_or(NOTHING_IMPORTED, |_| "only some of the rows were imported");
                match take_turn(service, rows, rung, |rows| approve(rows).context(so_far)).await? {
                    true => held = Some(rung),
                    false => complete = catch_up(service, rows, past(rung)).await?,
                }
                continue;
            }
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

/// Returns true once this version has a turn at the rung, and false if the rung passes first.
async fn take_turn(
    service: &mut impl MintService,
    rows: &mut ImportRows,
    rung: Expiry,
    approve: impl Fn(&ImportRows) -> Result<()>,
) -> Result<bool> {
    let others = |rows: &ImportRows| rows.missing.len() + rows.other_sets.len();
    // No name has the byte 0xff, and the founding asset's turns are those of earlier releases.
    let asset = &if rows.asset.is_founding() { Vec::new() } else { [&[0xff], rows.asset.code()].concat() };
    for turn in 0_u64.. {
        approve(rows)?;
        let key = Sha256::new_with_prefix(TURN_DOMAIN)
            .chain_update(turn.to_be_bytes())
            .chain_update(&rows.name_in_capitals)
            .chain_update(asset);
        let Some(holder) = service.reserve(key.finalize().into(), rung, rows.version).await? else { break };
        if holder == rows.version {
            return Ok(true);
        }
        // The holder has every row that was minted before its turn, so the count says when it has finished.
        let has_finished = |rows: &ImportRows| rows.fed + rows.missing.len() as u64 >= row_count(holder);
        if !has_finished(rows) {
            eprintln!(
                "Another file is being imported into this set, or was a moment ago. Waiting for it, for up to five minutes."
            );
        }
        while !has_finished(rows) {
            let before = others(rows);
            if read_on(service, rows).await? >= past(rung) {
                return Ok(false);
            }
            if others(rows) > before {
                approve(rows)?;
            }
        }
    }
    Ok(false)
}

/// Reads the feed until it has caught up and is complete up to `at_least`, and returns how far it is complete.
async fn catch_up(service: &mut impl MintService, rows: &mut ImportRows, at_least: u64) -> Result<u64> {
    while rows.complete < at_least || !service.has_caught_up() {
        read_on(service, rows).await?;
    }
    Ok(rows.complete)
}

/// Reads the feed until it has given every row.
async fn confirm(service: &mut impl MintService, rows: &mut ImportRows) -> Result<()> {
    let count = rows.rows.len() as u64;
    let last_rung = rows.rows.iter().filter_map(|row| row.expiry).max().unwrap_or_default();
    while rows.fed < count && rows.complete < past(last_rung) {
        read_on(service, rows).await?;
    }
    ensure!(
        rows.fed == count,
        "a restore has lost {} of the mints. It is safe to import again",
        count - rows.fed
    );
    Ok(())
}

/// Returns how far the feed is then complete.
async fn read_on(service: &mut impl MintService, rows: &mut ImportRows) -> Result<u64> {
    let (payments, complete) = service.read_feed().await?;
    payments.iter().for_each(|payment| rows.note(payment));
    rows.complete = complete;
    Ok(complete)
}

/// A time that is later than the timestamp of every mint at this rung.
fn past(rung: Expiry) -> u64 {
    (u64::from(rung.0) + 1) * MICROSECONDS
}

#[cfg(test)]
mod tests;
