//! Deciding a batch of orders from one snapshot of the database, and the lane's open bodies.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_index_store::{Account, Snapshot, Terms};
use tollgate_payment::{Amount, Draft, Expiry, Input, Output, Payment, PublicKey, TransferKey};

use super::book::{Book, Fate};
use super::pool::{self, MOST_COINS, Pool};
use super::{Order, Refund, Verdict};

const COINS_IN_USE: &str = "the owner's coins are in use by its other transfers";
/// Most owners have few coins. For each transfer, two more are read.
const FIRST_COINS: u32 = 8;
const COINS_AT_ONCE: u32 = MOST_COINS as u32 / 8;
/// Once a batch has so many free coins, its other accounts get only their first ones.
const BATCH_COINS: usize = 4 * MOST_COINS;
/// An owner's open bodies may have so many bytes, and then it waits.
const MOST_OPEN_BYTES: usize = 32 << 20;

/// An order that needs a new body.
struct Want<'a> {
    position: usize,
    order: &'a Order,
    payees: Vec<Output>,
    amount: Amount,
}

/// The book must have dropped what the snapshot shows decided. New bodies get this expiry, or else wait for this reason.
pub(super) async fn decide(
    orders: &[Order],
    book: &Book,
    snapshot: &mut Snapshot<'_>,
    expiry: Result<Expiry, &'static str>,
) -> Result<Vec<Verdict>> {
    let keys = Vec::from_iter(orders.iter().map(|it| (it.account.owner, it.key)));
    let (paid, open) = (snapshot.paid(&keys).await?, open_bodies(book, &keys));
    let (mut verdicts, mut wants) = (Vec::new(), BTreeMap::<Account, Vec<Want>>::new());
    let (mut wanted_keys, reached) = (HashSet::new(), (snapshot.state.epoch, snapshot.complete_until_us));
    let has_every_key = snapshot.has_every_key().await?;
    for (position, (order, key)) in orders.iter().zip(&keys).enumerate() {
        let if_alike = |terms, sent, verdict| {
            let alike = Terms::new(order.nonce, &order.reference, order.payees_of(sent)) == terms;
            if alike || order.payees.is_empty() { verdict } else { Verdict::KeyReused }
        };
        verdicts.push(if reached.0 < order.needed.0 {
            Verdict::Wait("the index has yet to reach the ledger's epoch")
        } else if let Some(paid) = paid.get(key) {
            if_alike(paid.terms, paid.sent, Verdict::Paid(paid.id))
        } else if let Some(&(body, fate)) = open.get(key) {
            let verdict =
                if fate == Fate::Accepted { Verdict::Paid(body.id()) } else { Verdict::Repeat(body.clone()) };
            if_alike(Terms::of(body), sent(body), verdict)
        } else if !has_every_key {
            Verdict::Wait("the index began from an export, and is reading the keys from before that")
        } else if let Err(why) = expiry {
            Verdict::Wait(why)
        } else if order.later.0 > 0 && order.needed.1 == 0 {
            Verdict::NeedsPresent
        } else if reached.1 < order.needed.1 {
            Verdict::Wait("the index has yet to reach the present")
        } else if order.payees.is_empty() {
            Verdict::Unused
        } else if !wanted_keys.insert(key) {
            Verdict::Wait("another request has this key")
        } else {
            let earlier = wants.entry(order.account).or_default();
            match amount_of(order, earlier, book, snapshot).await? {
                Ok(amount) => {
                    earlier.push(Want { position, order, payees: order.payees_of(amount.get()), amount });
                    Verdict::Wait(COINS_IN_USE)
                }
                Err(verdict) => verdict,
            }
        });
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

impl Order {
    /// Its payees, if it comes to this amount.
    fn payees_of(&self, amount: u64) -> Vec<Output> {
        let rest = Amount::new(amount).filter(|_| self.refund.is_some_and(|it| it.is_rest));
        self.payees.iter().map(|it| Output { amount: rest.unwrap_or(it.amount), ..*it }).collect()
    }
}

/// A refund must fit beside every other that may yet be accepted, and is refused only for those that are.
async fn amount_of(
    order: &Order,
    earlier: &[Want<'_>],
    book: &Book,
    snapshot: &mut Snapshot<'_>,
) -> Result<Result<Amount, Verdict>> {
    let asked =
        Amount::new(order.payees.iter().map(|it| it.amount.get()).sum()).context("an order has no payee")?;
    let Some(Refund { sale, is_rest }) = order.refund else { return Ok(Ok(asked)) };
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
        match Amount::new(if is_rest { left.min(i64::MAX as u64) } else { asked.get() })
            .filter(|it| it.get() <= left)
        {
            None => Err(Verdict::ExceedsSale { left }),
            Some(it) if it.get() > left.saturating_sub(in_doubt) => {
                Err(Verdict::Wait("another refund of that payment is under way"))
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
        for want in wants.extract_if(.., |it| u128::from(it.amount.get() + it.order.later.0) > balance) {
            verdicts[want.position] = Verdict::Short { balance };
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
    for want in wants {
        if let Some(inputs) = pool.take(want.amount) {
            served.push((want, inputs));
        } else if may_merge && let merges @ [_, ..] = &pool.take_merges(want.amount)[..] {
            verdicts[want.position] =
                Verdict::Merge(merges.iter().map(|it| merge(it, expiry)).collect::<Result<_>>()?);
            may_merge = false;
        }
    }
    let unserved_each = (count - served.len()).div_ceil(served.len().max(1));
    for (Want { position, order, payees: mut outputs, amount }, mut inputs) in served {
        pool.fold_into(&mut inputs, count);
        let (own, change) = (inputs[0].output(), pool::sum(&inputs) as u64 - amount.get());
        let pieces = pool::split(change, unserved_each + order.later.1, amount.get());
        outputs.extend(pieces.map(|amount| Output { amount, ..own }));
        let (nonce, reference, key) = (order.nonce, order.reference.clone(), Some(order.key));
        let draft = Draft { nonce, reference, key, ..Draft::repeatable_transfer(inputs, outputs).mixed() };
        verdicts[position] = Verdict::New(draft.expiring(expiry).seal()?);
    }
    Ok(())
}

/// It has a key of its own, so that every body of the index has one.
fn merge(inputs: &[Input], expiry: Expiry) -> Result<Payment> {
    let amount = Amount::new(pool::sum(inputs).try_into()?).context("a merge has no coins")?;
    let draft = Draft::repeatable_transfer(inputs.into(), vec![Output { amount, ..inputs[0].output() }]);
    Ok(Draft { key: TransferKey::new(rand::random()), ..draft }.expiring(expiry).seal()?)
}
