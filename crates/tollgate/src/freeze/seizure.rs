//! Moving a frozen owner's coins.
//!
//! **An amount is taken once,** however often its command is run. The owner, the asset, the payee, the amount and the reference
//! together name it, and each payment takes only what is missing. Two things make that hold with no record of earlier runs:
//!
//! - The owner's history has the payments that were accepted, and their nonces say which amount they are part of.
//! - A payment spends as many of the owner's largest coins as it can, and gives back the rest. So it shares a coin with an earlier
//!   one that is still in doubt, unless 2,048 larger coins have come since, and only one of the two can be accepted.

use anyhow::{Context, Result, bail, ensure};
use futures::{TryStreamExt, future};
use tollgate_client::index::{Index, LOCAL_INDEX};
use tollgate_client::{Client, ConnectArgs, Error, FoundPayment};
use tollgate_payment::{
    Address, Amount, Asset, Draft, Input, MAX_INPUTS, Output, PaymentId, PaymentKind, RANDOM_NONCES,
    RejectReason, Rejection, SignedPayment,
};

use super::{AuthorityKeys, name_of};

/// How often in a row another seizure may spend the coins first.
const MOST_RIVALS: usize = 8;

/// Whose coins go where.
#[derive(clap::Args)]
pub struct Seizure {
    /// The frozen owner's address
    owner: Address,
    /// The address that gets the money
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// In minor units. The rest stays with the owner [default: all that it has]
    #[arg(long)]
    amount: Option<Amount>,
    /// The asset [default: the founding one]
    #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
    asset: Asset,
    /// A note of up to 64 bytes, which is signed with the payment and shown in statements
    #[arg(long, value_name = "TEXT", default_value_t, hide_default_value = true)]
    reference: String,
    /// State that no run with this --amount was made before this time, such as the order's date. An index that began from an export needs it
    #[arg(long, value_name = "TIME", requires = "amount", value_parser = crate::feed::parse_time)]
    since: Option<u64>,
    /// The index, which finds the coins
    #[arg(long, env = "TOLLGATE_INDEX", value_name = "URL", default_value = LOCAL_INDEX)]
    index: String,
}

/// Move a frozen owner's money, if its asset allows that
///
/// The payment is marked as a seizure in the feed and in statements. The command may be repeated: it takes an --amount
/// only once for each payee and --reference.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seizure: Seizure,
    #[command(flatten)]
    keys: AuthorityKeys,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// What is left to do.
pub struct Rest {
    /// Without an amount, as many as the owner's coins need. With one, only the next, or none if it has been taken.
    pub drafts: Vec<Draft>,
    /// Whether the amount needs more after those.
    pub is_partial: bool,
    /// The payments that have taken some or all of the amount.
    earlier: Vec<PaymentId>,
}

impl Seizure {
    pub async fn rest(&self, connect: &ConnectArgs, client: &Client) -> Result<Rest> {
        let Self { owner, to, amount, asset, .. } = *self;
        let index = Index::new(connect.endpoint(&self.index)?)?.of(asset);
        index.check_ledger(client.ledger().await?.id).await?;
        let Some(amount) = amount else {
            let coins = index.coins(owner).await?;
            ensure!(!coins.is_empty(), "{owner} has no coins of {}", name_of(asset));
            let drafts = payments_of(&coins).map(|it| self.draft(it, sum(it))).collect();
            return Ok(Rest { drafts, is_partial: false, earlier: Vec::new() });
        };
        ensure!(to != owner, "an amount cannot be seized for its own owner");
        // These come first, so a payment that the history lacks had not spent its coins yet.
        let coins = index.coins_for(owner, Amount::new(u64::MAX).expect("it is not zero")).await?;
        let coins = payments_of(&coins).next().unwrap_or_default();
        let held =
            if sum(coins) < amount.get() { index.balance(owner).await?.balance.0 } else { sum(coins).into() };
        let (earlier, taken) = self.taken(amount, &index, client).await?;
        let missing = amount.get().saturating_sub(taken);
        if missing == 0 {
            return Ok(Rest { drafts: Vec::new(), is_partial: false, earlier });
        }
        ensure!(
            held >= missing.into() && !coins.is_empty(),
            "{owner} has only {}, and {} is to be seized",
            asset.show(held),
            asset.show(missing)
        );
        let draft = Draft { nonce: nonce_for(amount), ..self.draft(coins, missing.min(sum(coins))) };
        Ok(Rest { drafts: vec![draft], is_partial: missing > sum(coins), earlier })
    }

    /// The accepted payments for this amount, and what they have taken.
    async fn taken(&self, amount: Amount, index: &Index, client: &Client) -> Result<(Vec<PaymentId>, u64)> {
        // An earlier run may have a timestamp from before --since, so all that the index has is read.
        let start_us = index.start_before(self.owner, self.since.unwrap_or(0)).await?.context(
            "the index began from an export, so it may lack an earlier run of this seizure. If the order is newer than \
             the index, give its time as --since. Otherwise use an index that has the whole history",
        )?;
        let from = (start_us + 1).to_string();
        let history = index.history_with(self.owner, Some(&from), &self.reference);
        let seizures = history.try_filter(|it| future::ready(it.kind == PaymentKind::Seize && it.sent.0 > 0));
        let seizures: Vec<_> = seizures.map_ok(|it| it.id).try_collect().await?;
        let (mut earlier, mut taken) = (Vec::new(), 0_u64);
        for id in seizures {
            let FoundPayment::Accepted { signed, .. } = client.payment(id).await? else {
                bail!(
                    "the index lists seizure {id}, which the ledger lacks; repeat this once it has caught up"
                );
            };
            let (nonce, output) = (signed.payment().nonce(), signed.payment().output(0));
            // One with a random nonce, such as an SDK makes, is whole.
            let is_for_it =
                nonce == nonce_for(amount) || (RANDOM_NONCES.contains(&nonce) && output.amount == amount);
            if is_for_it && output.owner == self.to.0 {
                earlier.push(id);
                taken = taken.saturating_add(output.amount.get());
            }
        }
        Ok((earlier, taken))
    }

    fn draft(&self, coins: &[Input], taken: u64) -> Draft {
        let shares = [(self.to, taken), (self.owner, sum(coins) - taken)];
        let output = |(Address(payee), units)| Some(Output::new(payee, Amount::new(units)?).of(self.asset));
        let outputs = shares.into_iter().filter_map(output).collect();
        Draft { reference: self.reference.clone().into(), ..Draft::seize(coins.into(), outputs) }
    }

    pub fn asset(&self) -> Asset {
        self.asset
    }
}

impl Rest {
    /// For an amount that has been taken.
    pub fn explain_repeat(&self) -> String {
        let payments = Vec::from_iter(self.earlier.iter().map(PaymentId::to_string)).join(", ");
        format!(
            "that amount was seized before, with payment {payments}. To take it again, give another --reference"
        )
    }
}

fn nonce_for(amount: Amount) -> u64 {
    !amount.get()
}

fn sum(coins: &[Input]) -> u64 {
    coins.iter().map(|it| it.amount.get()).sum()
}

/// Divides coins among payments. One payment's inputs add up to less than 2^64.
fn payments_of(coins: &[Input]) -> impl Iterator<Item = &[Input]> {
    let (mut count, mut sum) = (0, 0_u64);
    coins.chunk_by(move |before, next| {
        (count, sum) = (count + 1, sum + before.amount.get());
        let fits = count < MAX_INPUTS && sum.checked_add(next.amount.get()).is_some();
        (count, sum) = if fits { (count, sum) } else { (0, 0) };
        fits
    })
}

pub async fn run(Args { seizure, keys, connect }: Args) -> Result<()> {
    let (authority, client, asset) = (keys.read()?, connect.client()?, seizure.asset);
    let seizer = client.authority_expecting(asset, PaymentKind::Seize, authority.owner()).await?;
    let seizer =
        seizer.with_context(|| format!("{} allows no seizure, or is not registered", name_of(asset)))?;
    ensure!(
        seizer == authority.owner(),
        "that is not the freeze authority of {}, which is {}",
        name_of(asset),
        Address(seizer)
    );
    let (mut has_seized, mut rivals) = (false, 0);
    'reading: loop {
        let rest = seizure.rest(&connect, &client).await?;
        if rest.drafts.is_empty() && !has_seized {
            println!("Nothing was done: {}.", rest.explain_repeat());
        }
        for draft in rest.drafts {
            let payment = draft.expiring(client.expiry().await?).seal()?;
            let signed = authority.propose(client.ledger().await?, payment).finish()?;
            match client.submit(&signed).await {
                Ok(()) => (has_seized, rivals) = (true, 0),
                // The rival may be an earlier run of this command.
                Err(Error::Rejected(Rejection { reason: RejectReason::SpentOrMissing, .. }))
                    if rivals < MOST_RIVALS =>
                {
                    rivals += 1;
                    continue 'reading;
                }
                Err(refusal @ Error::Rejected(_)) => return Err(refusal.into()),
                open => open.with_context(|| {
                    format!("seizure {} can be accepted until it expires; repeat this command", signed.id())
                })?,
            }
            print(&signed);
        }
        if !rest.is_partial {
            return Ok(());
        }
    }
}

fn print(seizure: &SignedPayment) {
    let (id, coin) = (seizure.id(), seizure.payment().spend(0));
    println!(
        "seized {0} with payment {id}
  {1}  {0}  {2}",
        coin.money(),
        coin.coin,
        Address(coin.owner)
    );
}
