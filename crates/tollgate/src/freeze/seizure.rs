//! Moving a frozen owner's coins.

use anyhow::{Context, Result, ensure};
use tollgate_client::index::{Index, LOCAL_INDEX};
use tollgate_client::{Client, ConnectArgs, Error};
use tollgate_payment::{Address, Amount, Asset, Draft, Input, MAX_INPUTS, Output, PaymentKind};

use super::{AuthorityKeys, name_of};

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
    /// The index, which finds the coins
    #[arg(long, env = "TOLLGATE_INDEX", value_name = "URL", default_value = LOCAL_INDEX)]
    index: String,
}

/// Move a frozen owner's money, if its asset allows that
///
/// The payment is marked as a seizure in the feed and in statements. Each run with --amount takes that amount again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    seizure: Seizure,
    #[command(flatten)]
    keys: AuthorityKeys,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl Seizure {
    /// One for a given amount, and otherwise as many as the owner's coins need.
    pub async fn drafts(&self, connect: &ConnectArgs, client: &Client) -> Result<Vec<Draft>> {
        let Self { owner, to, amount, asset, .. } = *self;
        let index = Index::new(connect.endpoint(&self.index)?)?.of(asset);
        index.check_ledger(client.ledger().await?.id).await?;
        let draft = |coins: &[Input]| {
            let held: u128 = coins.iter().map(|it| u128::from(it.amount.get())).sum();
            let taken = amount.map_or(held, |it| it.get().into());
            let left = held
                .checked_sub(taken)
                .with_context(|| format!("the largest coins of {owner} give only {}", asset.show(held)))?;
            let mut outputs = Vec::new();
            for (Address(payee), units) in [(to, taken), (owner, left)] {
                outputs.extend(Amount::new(units.try_into()?).map(|it| Output::new(payee, it).of(asset)));
            }
            Ok(Draft { reference: self.reference.clone().into(), ..Draft::seize(coins.into(), outputs) })
        };
        let coins = match amount {
            Some(amount) => index.coins_for(owner, amount).await?,
            None => index.coins(owner).await?,
        };
        ensure!(!coins.is_empty(), "{owner} has no coins of {}", name_of(asset));
        // One payment's inputs add up to less than 2^64.
        let (mut count, mut sum) = (0, 0_u64);
        let is_same_payment = |before: &Input, next: &Input| {
            (count, sum) = (count + 1, sum + before.amount.get());
            let fits = count < MAX_INPUTS && sum.checked_add(next.amount.get()).is_some();
            (count, sum) = if fits { (count, sum) } else { (0, 0) };
            fits
        };
        if amount.is_some() {
            Ok(vec![draft(&coins)?])
        } else {
            coins.chunk_by(is_same_payment).map(draft).collect()
        }
    }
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
    for draft in seizure.drafts(&connect, &client).await? {
        let payment = draft.expiring(client.expiry().await?).seal()?;
        let signed = authority.propose(client.ledger().await?, payment).finish()?;
        match client.submit(&signed).await {
            outcome @ (Ok(()) | Err(Error::Rejected(_))) => outcome?,
            open => open.with_context(|| {
                format!("seizure {} can be accepted until it expires; ask for its status before you take an --amount again", signed.id())
            })?,
        }
        let coin = signed.payment().spend(0);
        println!(
            "seized {} with payment {}\n  {}  {}  {}",
            coin.money(),
            signed.id(),
            coin.coin,
            coin.money(),
            seizure.to
        );
    }
    Ok(())
}
