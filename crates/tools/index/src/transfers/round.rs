//! Deciding a batch of orders from one snapshot of the database, and the lane's open bodies.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_index_store::{Account, Moves, Paid, Snapshot, Terms};
use tollgate_payment::{Amount, Draft, Expiry, Input, Output, Payment, PublicKey, TransferKey};

use super::book::{Book, Fate};
use super::pool::{self, MOST_COINS, Pool};
use super::{MOST_PARTS, Obstacle, Order, Part, Refund, Verdict};

const REFUND_UNDER_WAY: &str = "another refund of that payment is under way";
const COINS_IN_USE: &str = "the owner's coins are in use by its other transfers";
const PARTS_AT_ONCE: usize = 16;
/// Most owners have few coins. For each transfer, two more are read.
const FIRST_COINS: u32 = 8;
const COINS_AT_ONCE: u32 = MOST_COINS as u32 / 8;
/// Once a batch has so many free coins, its other accounts get only their first ones.
const BATCH_COINS: usize = 4 * MOST_COINS;
/// An owner's open bodies may have so many bytes, and then it waits.
const MOST_OPEN_BYTES: usize = 32 << 20;

/// A part that needs a new body. Those of one order follow each other.
struct Want<'a> {
    /// Of its order.
    position: usize,
    order: &'a Order,
    part: usize,
    amount: Amount,
    /// The least balance with which its order goes on.
    needs: u64,
}

/// The book must have dropped what the snapshot shows decided. New bodies get this expiry, or else wait for this reason.
pub(super) async fn decide(
    orders: &[Order],
    book: &Book,
    snapshot: &mut Snapshot<'_>,
    expiry: Result<Expiry, &'static str>,
) -> Result<Vec<Verdict>> {
    let keys = keys_of(orders, snapshot).await?;
    let all_keys = keys.concat();
    let (paid, open) = (snapshot.paid(&all_keys).await?, open_bodies(book, &all_keys));
    let (mut verdicts, mut wants) = (Vec::new(), BTreeMap::<Account, Vec<Want>>::new());
    let (mut wanted_keys, reached) = (HashSet::new(), (snapshot.state.epoch, snapshot.complete_until_us));
    let has_every_key = snapshot.has_every_key().await?;
    for (position, (order, keys)) in orders.iter().zip(&keys).enumerate() {
        let mut verdict = match reached.0 < order.needed.0 {
            true => Verdict::wait("the index has yet to reach the ledger's epoch"),
            false => standing(order, keys, &paid, &open),
        };
        let next = next_parts(&verdict);
        if next.is_empty() || reached.0 < order.needed.0 || matches!(verdict.obstacle, Obstacle::KeyReused) {
            verdicts.push(verdict);
            continue;
        }
        verdict.obstacle = if !has_every_key {
            Obstacle::Wait("the index began from an export, and is reading the keys from before that")
        } else if let Err(why) = expiry {
            Obstacle::Wait(why)
        } else if next == [0] && order.parts() > 1 && order.needed.1 == 0 {
            Obstacle::NeedsPresent
        } else if reached.1 < order.needed.1 {
            Obstacle::Wait("the index has yet to reach the present")
        } else if order.payees.is_empty() {
            Obstacle::Unused
        } else if !wanted_keys.insert(keys[0]) {
            Obstacle::Wait("another request has this key")
        } else if let Some(refund) = order.refund {
            let earlier = wants.entry(order.account).or_default();
            match amount_of(order, refund, earlier, book, snapshot).await? {
                Ok(amount) => {
                    earlier.push(Want { position, order, part: 0, amount, needs: amount.get() });
                    Obstacle::Wait(COINS_IN_USE)
                }
                Err(obstacle) => obstacle,
            }
        } else {
            // The snapshot's balance still has the coins of every part that it does not show paid.
            let owed = 0..verdict.end_of_gaps().map_or(order.parts(), |last| last + 1);
            let needs = owed.filter(|it| !paid.contains_key(&keys[*it])).map(|it| order.sum_of(it)).sum();
            for part in next {
                let amount = Amount::new(order.sum_of(part)).context("a part has no payee")?;
                wants.entry(order.account).or_default().push(Want { position, order, part, amount, needs });
            }
            Obstacle::Wait(COINS_IN_USE)
        };
        verdicts.push(verdict);
    }
    let Ok(expiry) = expiry else { return Ok(verdicts) };
    wants.retain(|account, wants| {
        !wants.is_empty()
            && book.of(&account.owner).iter().map(|it| it.body.body().len()).sum::<usize>() < MOST_OPEN_BYTES
    });
    let pools = fill_pools(&mut wants, book, snapshot, &mut verdicts).await?;
    for (wants, pool) in wants.into_values().zip(pools) {
        make_bodies(wants, pool, expiry, &mut verdicts)?;
    }
    Ok(verdicts)
}

type Key = (PublicKey, TransferKey);

/// The keys of each order's parts. If a restore may have kept only the later parts of a longer list, theirs follow.
async fn keys_of(orders: &[Order], snapshot: &mut Snapshot<'_>) -> Result<Vec<Vec<Key>>> {
    let owners = match snapshot.state.epoch {
        0 => HashSet::new(),
        _ => snapshot.payout_owners(&orders.iter().map(|it| it.account.owner).collect()).await?,
    };
    let keys = orders.iter().map(|order| {
        let parts = if owners.contains(&order.account.owner) { MOST_PARTS } else { order.parts() };
        (0..parts).map(|part| (order.account.owner, order.key_of(part))).collect()
    });
    Ok(keys.collect())
}

/// What has become of an order so far.
fn standing(
    order: &Order,
    keys: &[Key],
    paid: &HashMap<Key, Paid>,
    open: &HashMap<Key, (&Payment, Fate)>,
) -> Verdict {
    let reused = |parts: Vec<Part>| Verdict {
        parts: parts.into_iter().take_while(|it| it.id().is_some()).chain([Part::Unpaid]).collect(),
        obstacle: Obstacle::KeyReused,
    };
    let ((own, further), mut parts) = (keys.split_at(order.parts()), Vec::new());
    for (number, key) in own.iter().enumerate() {
        let (part, terms, sent) = match (paid.get(key), open.get(key)) {
            (Some(paid), _) => (Part::Paid(paid.id), paid.terms, paid.sent),
            (None, Some(&(body, Fate::Accepted))) => (Part::Paid(body.id()), Terms::of(body), sent(body)),
            (None, Some(&(body, _))) => (Part::Repeat(body.clone()), Terms::of(body), sent(body)),
            (None, None) => {
                parts.push(Part::Unpaid);
                continue;
            }
        };
        if !order.payees.is_empty() && order.terms_of(number, sent) != terms {
            return reused(parts);
        }
        parts.push(part);
    }
    if parts[0].is_unpaid() && further.iter().any(|it| paid.contains_key(it)) {
        return reused(parts);
    }
    Verdict { parts, obstacle: Obstacle::Wait("the payout's earlier parts are under way") }
}

/// The numbers of the parts whose turn it is to get a body.
fn next_parts(verdict: &Verdict) -> Vec<usize> {
    let parts = &verdict.parts[..verdict.end_of_gaps().unwrap_or(verdict.parts.len())];
    let at_once = if parts[0].id().is_some() { PARTS_AT_ONCE } else { 1 };
    let next = parts.iter().enumerate().filter(|(_, it)| it.id().is_none()).take(at_once);
    next.filter(|(_, it)| it.is_unpaid()).map(|(number, _)| number).collect()
}

fn open_bodies<'a>(book: &'a Book, keys: &[Key]) -> HashMap<Key, (&'a Payment, Fate)> {
    let (wanted, owners) =
        (HashSet::<&Key>::from_iter(keys), HashSet::<_>::from_iter(keys.iter().map(|it| it.0)));
    let keyed = owners
        .iter()
        .flat_map(|it| book.of(it))
        .filter_map(|it| Some(((it.account.owner, it.body.key()?), it)));
    keyed.filter(|(key, _)| wanted.contains(key)).map(|(key, it)| (key, (&it.body, it.fate()))).collect()
}

fn sent(body: &Payment) -> u64 {
    let owner = body.input(0).owner;
    body.outputs().filter(|it| it.owner != owner).map(|it| it.amount.get()).sum()
}

/// A refund must fit beside every other that may yet be accepted, and is refused only for those that are.
async fn amount_of(
    order: &Order,
    Refund { id, sale, is_rest, counts_wallet }: Refund,
    earlier: &[Want<'_>],
    book: &Book,
    snapshot: &mut Snapshot<'_>,
) -> Result<Result<Amount, Obstacle>> {
    let Moves { main_key, is_sale_moved: is_moved } = snapshot.moves(order.account, id).await?;
    if let Some(main_key) = main_key.filter(|_| !is_moved && !counts_wallet) {
        return Ok(Err(Obstacle::NeedsWallet(main_key)));
    }
    let mut left = sale.saturating_sub(snapshot.sent_with(order.account, &order.reference).await?);
    let rivals = earlier.iter().filter(|it| it.order.reference == order.reference);
    let mut in_doubt = rivals.fold(0u64, |sum, it| sum.saturating_add(it.amount.get()));
    for open in book.of(&order.account.owner) {
        if open.account == order.account && open.body.reference() == order.reference {
            match open.fate() {
                Fate::Accepted => left = left.saturating_sub(sent(&open.body)),
                _ => in_doubt = in_doubt.saturating_add(sent(&open.body)),
            }
        }
    }
    Ok(
        match Amount::new(if is_rest { left.min(i64::MAX as u64) } else { order.sum_of(0) })
            .filter(|it| it.get() <= left)
        {
            None => Err(Obstacle::ExceedsSale { left }),
            Some(_) if is_moved && in_doubt == 0 => Err(Obstacle::Moved),
            Some(it) if is_moved || it.get() > left.saturating_sub(in_doubt) => {
                Err(Obstacle::Wait(REFUND_UNDER_WAY))
            }
            Some(amount) => Ok(amount),
        },
    )
}

/// One for each account. It takes out the wants that exceed their balance.
async fn fill_pools(
    wants: &mut BTreeMap<Account, Vec<Want<'_>>>,
    book: &Book,
    snapshot: &mut Snapshot<'_>,
    verdicts: &mut [Verdict],
) -> Result<Vec<Pool>> {
    let counts =
        Vec::from_iter(wants.iter().map(|(account, it)| (*account, FIRST_COINS + 2 * it.len() as u32)));
    let largest = snapshot.coins_of(&counts, true).await?;
    let first_page = |account: &Account| largest.get(account).map_or(&[][..], Vec::as_slice);
    let with_more =
        Vec::from_iter(counts.iter().copied().filter(|(it, count)| first_page(it).len() == *count as usize));
    let smallest = snapshot.coins_of(&with_more, false).await?;
    let totals = snapshot.totals_of(&Vec::from_iter(with_more.iter().map(|it| it.0))).await?;
    let (mut pools, mut coins) = (Vec::new(), 0);
    for (account, wants) in wants {
        let balance = totals.get(account).map_or_else(|| pool::sum(first_page(account)), |it| it.balance);
        for want in wants.extract_if(.., |it| u128::from(it.needs) > balance) {
            let Verdict { parts, obstacle } = &mut verdicts[want.position];
            *obstacle = if parts.iter().any(|it| matches!(it, Part::Repeat(_))) {
                Obstacle::Wait("the balance is too low, and a part of the payout may yet be accepted")
            } else if want.order.needed.1 == 0 {
                Obstacle::NeedsPresent
            } else {
                Obstacle::Short { balance }
            };
        }
        let mut pool = Pool::beside(book.of(&account.owner).iter().filter(|it| it.account == *account));
        pool.add(first_page(account));
        let mut last = first_page(account).last().copied().filter(|_| smallest.contains_key(account));
        let sum = wants.iter().map(|it| u128::from(it.amount.get())).sum();
        snapshot.account = *account;
        while last.is_some() && coins < BATCH_COINS && !pool.is_enough(wants.len(), sum) {
            let page = snapshot.coins(last, COINS_AT_ONCE).await?;
            pool.add(&page);
            last = page.get(COINS_AT_ONCE as usize - 1).copied();
        }
        smallest.get(account).into_iter().for_each(|it| pool.add(it));
        coins += pool.free_coins();
        pools.push(pool);
    }
    Ok(pools)
}

fn make_bodies(wants: Vec<Want<'_>>, mut pool: Pool, expiry: Expiry, verdicts: &mut [Verdict]) -> Result<()> {
    let (count, mut served, mut may_merge) = (wants.len(), Vec::new(), true);
    let mut unserved = None;
    for want in wants {
        if unserved == Some(want.position) {
            continue;
        }
        if let Some(inputs) = pool.take(want.amount) {
            served.push((want, inputs));
            continue;
        }
        unserved = Some(want.position);
        if may_merge && let merges @ [_, ..] = &pool.take_merges(want.amount)[..] {
            verdicts[want.position].obstacle =
                Obstacle::Merge(merges.iter().map(|it| merge(it, expiry)).collect::<Result<_>>()?);
            may_merge = false;
        }
    }
    let unserved_each = (count - served.len()).div_ceil(served.len().max(1));
    for (Want { position, order, part, amount, .. }, mut inputs) in served {
        pool.fold_into(&mut inputs, count);
        let (own, change) = (inputs[0].output(), pool::sum(&inputs) as u64 - amount.get());
        let later = if part == 0 { PARTS_AT_ONCE.min(order.parts() - 1) } else { 0 };
        let pieces = pool::split(change, unserved_each + later, amount.get());
        let pieces = pieces.map(|amount| Output { amount, ..own });
        let outputs = order.payees_of(part, amount.get()).chain(pieces).collect();
        let (nonce, reference, key) = (order.nonce, order.reference.clone(), Some(order.key_of(part)));
        let draft = Draft { nonce, reference, key, ..Draft::repeatable_transfer(inputs, outputs).mixed() };
        verdicts[position].parts[part] = Part::New(draft.expiring(expiry).seal()?);
    }
    Ok(())
}

/// It has a key of its own, so that every body of the index has one.
fn merge(inputs: &[Input], expiry: Expiry) -> Result<Payment> {
    let amount = Amount::new(pool::sum(inputs).try_into()?).context("a merge has no coins")?;
    let draft = Draft::repeatable_transfer(inputs.into(), vec![Output { amount, ..inputs[0].output() }]);
    Ok(Draft { key: TransferKey::new(rand::random()), ..draft }.expiring(expiry).seal()?)
}
