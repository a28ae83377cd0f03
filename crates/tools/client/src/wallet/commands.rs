//! `tollgate wallet`.

use std::collections::BTreeMap;
use std::io::{Write, stdout};
use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tollgate_payment::{
    Address, Amount, Asset, CoinId, DEFAULT_LIFETIME, Input, Issuer, Ledger, Output, Payee, Payment,
    PaymentId, PaymentRequest, Policy, SecretKey, show_reference,
};

use super::error::NAME_AN_INDEX;
use super::{Search, Wallet, WalletError, history, read_key, read_policy, refuse_unknown, statement};
use crate::index::{Index, LOCAL_INDEX, read_time};
use crate::{Client, CoinState, ConnectArgs, FoundPayment, PaymentState};

/// Only `balance` asks the ledger what the key owns.
const ON_RECORD: &str = "on this wallet's record";
const NO_HISTORY: &str = "note: this wallet has no history. If it had invoices with addresses of their own, \
    their coins count only after `receive --invoice NAME`";
const EXAMPLE: &str = "\
Example, with `tollgate up` running in this folder:
  tollgate wallet new
  tollgate wallet mint 1000
  tollgate wallet new --wallet bob          # prints Bob's address
  tollgate wallet pay <ADDRESS> 250         # prints the coin that Bob now owns
  tollgate wallet receive <COIN> 250 --wallet bob

A shop gives each order a payment request, and delivers only if `receive` succeeds:
  tollgate wallet address --invoice order-42 --due 250     # prints the request
  tollgate wallet pay '<REQUEST>' --wallet bob
  tollgate wallet receive <COIN> 250 --invoice order-42 --due 250";

#[derive(Debug, clap::Args)]
#[command(mut_args(|arg| arg.global(true)), after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    command: WalletCommand,
    /// The wallet's folder
    #[arg(long, env = "TOLLGATE_WALLET", value_name = "FOLDER", default_value = "tollgate-wallet")]
    wallet: PathBuf,
    /// The asset, such as EUR. Each has its own balance, history and invoices [default: the request's, or the founding one]
    #[arg(long, value_name = "CODE")]
    asset: Option<Asset>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
    /// The index, which knows the key's payments, or `none` [default: that of `tollgate up`, or none if endpoints are named]
    #[arg(long, env = "TOLLGATE_INDEX", value_name = "URL")]
    index: Option<String>,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    deadline: u64,
    /// How long a new payment stays valid, and so the longest that it can stay in doubt while the cluster is up
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_LIFETIME.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=3600))]
    expire_after: u64,
}

#[derive(Debug, clap::Subcommand)]
enum WalletCommand {
    /// Make a wallet with a new key, and print its address
    New,
    /// Print the address that others pay to, or a payment request for an invoice
    Address {
        /// Print a request to pay this invoice, such as an order's number, of up to 64 bytes. Never use a name twice
        #[arg(long, value_name = "NAME")]
        invoice: Option<String>,
        /// The amount to request, in minor units [default: the payer chooses]
        #[arg(long, value_name = "AMOUNT", requires = "invoice")]
        due: Option<Amount>,
    },
    /// List the key's coins. Without the index, it can only check those on record
    Balance,
    /// List the payments made, with their coins, and the coins received
    History,
    /// List every payment to or from the key, oldest first, with the balance after it
    Statement {
        /// Begin at this date, RFC 3339 time or Unix microsecond
        #[arg(long, value_name = "TIME")]
        from: Option<String>,
    },
    /// Wait until an invoice is paid, and print its coins. It succeeds again and again, so deliver only after `receive`
    Wait {
        #[arg(long, value_name = "NAME")]
        invoice: String,
        /// Ignore a payment of less
        #[arg(long, value_name = "AMOUNT")]
        due: Option<Amount>,
        /// Fail if it is not paid by then
        #[arg(long, value_name = "SECONDS", default_value_t = 300)]
        timeout: u64,
    },
    /// Pay back a payment, or a part of it. Its refunds never add up to more than it paid
    Refund {
        /// The payment's ID
        payment: PaymentId,
        /// In minor units [default: all that has yet to be refunded]
        amount: Option<Amount>,
        /// The address that gets it [default: the payer's, if that is one plain key]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Address>,
    },
    /// Create money, with the issuer's key
    Mint {
        /// In minor units
        amount: Amount,
        /// The address that gets it [default: this wallet's]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<Address>,
        #[command(flatten)]
        issuer: IssuerArgs,
    },
    /// Take some of this wallet's money out of the ledger, with the issuer's key
    Redeem {
        /// In minor units
        amount: Amount,
        #[command(flatten)]
        issuer: IssuerArgs,
    },
    /// Pay someone, and print the coin that they must be told of
    Pay {
        /// The payee's address or payment request
        payee: Payee,
        /// In minor units [default: the request's]
        amount: Option<Amount>,
        /// A note of up to 64 bytes, which is signed with the payment. A request has its own
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
    },
    /// Check a coin that someone paid you, and keep it. It succeeds once for a coin, and once for an invoice
    Receive {
        /// The coin, as `PAYMENT_ID:INDEX`
        coin: CoinId,
        /// What the payer says that it is worth, in minor units
        amount: Amount,
        /// The invoice that it must have been paid for. Without one, nothing shows who paid the coin, or for what
        #[arg(long, value_name = "NAME")]
        invoice: Option<String>,
        /// Refuse a payment of less
        #[arg(long, value_name = "AMOUNT")]
        due: Option<Amount>,
        /// When the invoice's order was placed, in RFC 3339 or Unix microseconds. It is needed once a restore has lost payments
        #[arg(long, value_name = "TIME", requires = "invoice", value_parser = order_time)]
        ordered_at: Option<u64>,
    },
    /// Find out what became of a payment in doubt, by sending it again. Without --asset it takes one of any asset
    Resume,
    /// Ask the ledger about any payment or coin; needs no wallet
    Lookup {
        /// A payment ID, or a coin as `PAYMENT_ID:INDEX`
        id: String,
        /// For a payment: show its timestamp, inputs and outputs too
        #[arg(long)]
        full: bool,
        /// For a coin: the address or key of its owner. With the amount, this makes the look-up cheaper
        #[arg(long, requires = "amount", value_name = "ADDRESS", value_parser = Address::parse_or_key)]
        owner: Option<Address>,
        /// For a coin: its amount, in minor units
        #[arg(long, requires = "owner")]
        amount: Option<Amount>,
    },
}

#[derive(Debug, clap::Args)]
pub struct IssuerArgs {
    /// The issuer's key. Repeat it for a policy [default: issuer.key in the admin folder]
    #[arg(long, env = "TOLLGATE_ISSUER_KEY", value_name = "FILE")]
    issuer_key: Vec<PathBuf>,
    /// The issuer's policy, or a file that holds it, unless the issuer is one key
    #[arg(long, env = "TOLLGATE_ISSUER_POLICY", value_name = "POLICY", value_parser = read_policy)]
    issuer_policy: Option<Policy>,
    /// The folder of the cluster's secrets
    #[arg(long, env = "TOLLGATE_ADMIN_DIR", value_name = "FOLDER", default_value = "tollgate-data/admin")]
    admin_dir: PathBuf,
}

impl IssuerArgs {
    pub fn read(&self) -> Result<Issuer> {
        let usual = [self.admin_dir.join("issuer.key")];
        read_issuer(
            if self.issuer_key.is_empty() { &usual } else { &self.issuer_key },
            self.issuer_policy.clone(),
        )
    }
}

pub fn read_issuer(keys: &[PathBuf], policy: Option<Policy>) -> Result<Issuer> {
    let keys: Result<Vec<SecretKey>, _> = keys.iter().map(|path| read_key(path)).collect();
    match (policy, &keys.context("the issuer's key is needed; name it with --issuer-key")?[..]) {
        (Some(policy), keys) => Ok(Issuer { policy, keys: keys.into() }),
        (None, [key]) => Ok(key.into()),
        (None, _) => anyhow::bail!("give one --issuer-key, or else --issuer-policy too"),
    }
}

/// What a command has to say, for people and for programs.
pub(super) struct WalletReport {
    pub text: String,
    pub json: Value,
}

impl WalletReport {
    /// Adds the other assets that have a payment in doubt.
    fn naming(mut self, in_doubt: &[Asset]) -> Self {
        for &asset in in_doubt {
            self.text += &format!("\nanother asset has a payment in doubt; find out with {}", resume(asset));
        }
        if !in_doubt.is_empty() {
            self.json["in_doubt_elsewhere"] = json!(in_doubt);
        }
        self
    }
}

/// What is left to do, once it is known whether the report was shown.
enum Sequel {
    None,
    Paid(Wallet),
    Received(Wallet),
}

pub async fn run(mut args: Args) -> Result<()> {
    let asset = args.choose_asset().await?;
    args.asset = Some(asset);
    let outcome = carry_out(args).await;
    if asset.is_founding() { outcome } else { outcome.with_context(|| format!("with --asset {asset}")) }
}

async fn carry_out(args: Args) -> Result<()> {
    let (report, sequel) = args.report().await?;
    let text = if args.json { report.json.to_string() } else { report.text };
    let bytes = (text + "\n").into_bytes();
    let first_write = stdout().write(&bytes);
    // A reader may act on the report's first words, so it can be taken back only if none went out.
    let is_unseen = first_write.is_err();
    let printed =
        first_write.and_then(|count| stdout().write_all(&bytes[count..])).and_then(|()| stdout().flush());
    let payer = match sequel {
        Sequel::Paid(wallet) => wallet,
        Sequel::Received(mut wallet) if is_unseen => {
            wallet
                .retract_receive()
                .context("the coin was received, but that can be neither shown nor undone")?;
            return printed
                .context("the coin is not received, since that cannot be shown; repeat the command");
        }
        Sequel::Received(_) | Sequel::None => return Ok(printed?),
    };
    printed.context("the payment was accepted, but cannot be shown; run `tollgate wallet resume`")?;
    payer
        .acknowledge()
        .context("the payment was accepted, but that cannot be saved; run `tollgate wallet resume`")
}

impl Args {
    /// The one asset that the command is about.
    async fn choose_asset(&self) -> Result<Asset> {
        Ok(match (self.asset, &self.command) {
            (Some(asset), _) => asset,
            (None, WalletCommand::Pay { payee: Payee::Request(request), .. }) => request.asset(),
            (None, WalletCommand::Resume) => {
                let wallet = self.open().await?;
                let elsewhere = wallet.in_doubt_elsewhere()?.first().copied();
                elsewhere.filter(|_| wallet.in_doubt().is_none()).unwrap_or_default()
            }
            (None, _) => Asset::FOUNDING,
        })
    }

    async fn report(&self) -> Result<(WalletReport, Sequel)> {
        let paid = |payment, wallet| Ok((accepted(&payment, &wallet), Sequel::Paid(wallet)));
        let report = match &self.command {
            WalletCommand::New => address(Wallet::create(&self.wallet)?),
            WalletCommand::Address { invoice: None, .. } => address(Wallet::address(&self.wallet)?),
            WalletCommand::Address { invoice: Some(invoice), due } => {
                address(self.request(invoice, *due).await?)
            }
            WalletCommand::Balance => {
                let mut wallet = self.open().await?;
                let search = wallet.search().await?;
                if wallet.history().is_empty() {
                    eprintln!("{NO_HISTORY}");
                }
                let others = match search {
                    Search::Complete => {
                        self.index()?.balances(Address(wallet.owner())).await.unwrap_or_default()
                    }
                    Search::Incomplete(_) => BTreeMap::new(),
                };
                balance(&wallet, &search, others)
            }
            WalletCommand::History => history::report(&self.open().await?).await,
            WalletCommand::Statement { from } => {
                let (owner, index) = (Wallet::address(&self.wallet)?, self.index()?);
                index.check_ledger(self.ledger().await?.id).await?;
                statement::statement(&index, owner, from.as_deref()).await?
            }
            WalletCommand::Wait { invoice, due, timeout } => {
                let request = self.request(invoice, *due).await?;
                statement::wait(&self.index()?, &request, Duration::from_secs(*timeout)).await?
            }
            WalletCommand::Refund { payment, amount, to } => {
                let mut wallet = self.open().await?;
                return paid(wallet.refund(*payment, *amount, *to).await?, wallet);
            }
            WalletCommand::Mint { amount, to, issuer } => {
                let (issuer, mut wallet) = (issuer.read()?, self.open().await?);
                let output = wallet.output(to.map_or(wallet.owner(), |to| to.0), *amount);
                return paid(wallet.mint(issuer, output).await?, wallet);
            }
            WalletCommand::Redeem { amount, issuer } => {
                let (issuer, mut wallet) = (issuer.read()?, self.open().await?);
                return paid(wallet.redeem(issuer, *amount).await?, wallet);
            }
            WalletCommand::Pay { payee: Payee::Request(request), amount, reference } => {
                ensure!(
                    reference.as_ref().is_none_or(|it| it == request.reference()),
                    "a request has its own reference"
                );
                let mut wallet = self.open().await?;
                return paid(wallet.pay_request(request, *amount).await?, wallet);
            }
            WalletCommand::Pay { payee: Payee::Address(address), amount, reference } => {
                let mut wallet = self.open().await?;
                let payee = wallet.output(address.0, amount.ok_or(WalletError::NoAmount)?);
                let reference = reference.as_deref().unwrap_or_default();
                return paid(wallet.pay(&[payee], reference.as_bytes()).await?, wallet);
            }
            WalletCommand::Receive { coin, amount, invoice, due, ordered_at } => {
                let mut wallet = self.open().await?;
                wallet.receive(*coin, *amount, invoice.as_deref(), *due, *ordered_at).await?;
                let balance = wallet.balance().to_string();
                let (received, held) = (wallet.asset().show(amount), wallet.asset().show(&balance));
                let text = format!("received {received}\nbalance {held} {ON_RECORD}");
                let json =
                    in_asset(wallet.asset(), json!({ "coin": coin, "amount": amount, "balance": balance }));
                return Ok((WalletReport { text, json }, Sequel::Received(wallet)));
            }
            WalletCommand::Resume => {
                let mut wallet = self.open().await?;
                let elsewhere = wallet.in_doubt_elsewhere()?;
                if let Some(payment) = wallet.resume().await? {
                    return Ok((accepted(&payment, &wallet).naming(&elsewhere), Sequel::Paid(wallet)));
                }
                let of = if elsewhere.is_empty() { "" } else { " in this asset" };
                let text = format!(
                    "no payment is in doubt{of}; `tollgate wallet history` lists those that were made"
                );
                WalletReport { text, json: in_asset(wallet.asset(), json!({ "id": null })) }
                    .naming(&elsewhere)
            }
            WalletCommand::Lookup { id, owner, amount, .. } if id.contains(':') => {
                let (client, coin) = (self.client()?, id.parse()?);
                let state = match owner.zip(*amount) {
                    Some((Address(owner), amount)) => {
                        refuse_unknown(&client, self.asset()).await?;
                        client.coin(Input::new(coin, owner, amount).of(self.asset())).await?
                    }
                    None => client.coin_by_id(coin).await?,
                };
                coin_report(coin, state)
            }
            WalletCommand::Lookup { id, full: true, .. } => {
                show_payment(&self.client()?, id.parse()?).await?
            }
            WalletCommand::Lookup { id, .. } => look_up_payment(&self.client()?, id.parse()?).await?,
        };
        Ok((report, Sequel::None))
    }

    fn client(&self) -> Result<Client> {
        let [deadline, lifetime] = [self.deadline, self.expire_after].map(Duration::from_secs);
        Ok(self.connect.client()?.with_deadline(deadline).with_lifetime(lifetime))
    }

    /// Only the settings decide. If an index that is down passed for none, copies could choose different anchors.
    fn index_url(&self) -> Option<&str> {
        let default = self.connect.endpoints.is_empty().then_some(LOCAL_INDEX);
        self.index.as_deref().or(default).filter(|url| *url != "none")
    }

    fn index(&self) -> Result<Index> {
        let endpoint = self.connect.endpoint(self.index_url().context(NAME_AN_INDEX)?)?;
        Ok(Index::new(endpoint)?.of(self.asset()).with_deadline(Duration::from_secs(self.deadline)))
    }

    async fn request(&self, invoice: &str, due: Option<Amount>) -> Result<PaymentRequest> {
        let (payee, ledger) = (Wallet::address(&self.wallet)?, self.ledger().await?);
        Ok(PaymentRequest::new(ledger.id, payee, due, invoice)?.of(self.asset()))
    }

    /// Fails unless the ledger has the command's asset.
    async fn ledger(&self) -> Result<Ledger> {
        let client = self.client()?;
        refuse_unknown(&client, self.asset()).await?;
        Ok(client.ledger().await?)
    }

    fn asset(&self) -> Asset {
        self.asset.unwrap_or_default()
    }

    async fn open(&self) -> Result<Wallet> {
        let index = self.index_url().map(|_| self.index()).transpose()?;
        Ok(Wallet::open_in(self.asset(), &self.wallet, self.client()?, index).await?)
    }
}

fn order_time(text: &str) -> Result<u64> {
    read_time(text).context("a time is Unix microseconds, or names its offset, as 2030-01-31T09:00:00Z does")
}

fn address(address: impl ToString) -> WalletReport {
    WalletReport { text: address.to_string(), json: json!({ "address": address.to_string() }) }
}

/// Names the asset of the object's amounts, unless that is the founding one.
pub(super) fn in_asset(asset: Asset, mut json: Value) -> Value {
    if !asset.is_founding() {
        json["asset"] = json!(asset);
    }
    json
}

fn balance(wallet: &Wallet, search: &Search, mut others: BTreeMap<Asset, u128>) -> WalletReport {
    others.retain(|asset, held| *asset != wallet.asset() && *held > 0);
    let held = wallet.asset().show(wallet.balance());
    let (balance, in_doubt) = (wallet.balance().to_string(), wallet.in_doubt().map(Payment::id));
    let mut lines = vec![match search {
        Search::Complete => format!("balance {held}"),
        Search::Incomplete(why) => {
            format!("balance {held} or more, since the wallet could not ask the index for other coins: {why}")
        }
    }];
    lines.extend(wallet.coins().iter().map(|input| format!("  {}  {}", input.coin, input.money())));
    lines.extend(others.iter().map(|(asset, held)| format!("also {}", asset.show(held))));
    lines.extend(doubt(wallet));
    let json = json!({
        "address": Address(wallet.owner()), "balance": balance, "complete": *search == Search::Complete,
        "coins": wallet.coins(), "in_doubt": in_doubt,
    });
    let mut json = in_asset(wallet.asset(), json);
    if !others.is_empty() {
        let listed =
            others.into_iter().map(|(asset, held)| in_asset(asset, json!({ "balance": held.to_string() })));
        json["other_assets"] = listed.collect();
    }
    WalletReport { text: lines.join("\n"), json }
}

fn accepted(payment: &Payment, wallet: &Wallet) -> WalletReport {
    let coins: Vec<_> = payment.coins().collect();
    let balance = wallet.balance().to_string();
    let mut lines = vec![format!("accepted {}", payment.id())];
    lines.extend(coins.iter().map(|coin| made(coin, wallet)));
    lines.push(format!("balance {} {ON_RECORD}", wallet.asset().show(&balance)));
    let json = in_asset(
        wallet.asset(),
        json!({ "id": payment.id(), "status": "accepted", "coins": coins, "balance": balance }),
    );
    WalletReport { text: lines.join("\n"), json }
}

pub(super) fn made(Input { coin, owner, amount, asset }: &Input, wallet: &Wallet) -> String {
    let amount = asset.show(amount);
    if *owner == wallet.owner() {
        format!("  {coin}  {amount}  (kept here)")
    } else {
        format!("  {coin}  {amount}  (tell the payee this coin and amount)  {}", Address(*owner))
    }
}

pub(super) fn doubt(wallet: &Wallet) -> Option<String> {
    let id = wallet.in_doubt()?.id();
    Some(format!("payment {id} is in doubt; find out with {}", resume(wallet.asset())))
}

fn resume(asset: Asset) -> String {
    let flag = if asset.is_founding() { String::new() } else { format!(" --asset {asset}") };
    format!("`tollgate wallet resume{flag}`")
}

async fn look_up_payment(client: &Client, id: PaymentId) -> Result<WalletReport> {
    let (text, status) = match client.status(id).await? {
        PaymentState::Accepted => ("accepted", "accepted"),
        PaymentState::NotFound => ("not found, so far", "not_found"),
        PaymentState::Expired => ("expired: it was not accepted, and never will be", "expired"),
        PaymentState::MaybeLost { for_good } => return Ok(maybe_lost(id, for_good)),
    };
    Ok(WalletReport { text: text.into(), json: json!({ "id": id, "status": status }) })
}

async fn show_payment(client: &Client, id: PaymentId) -> Result<WalletReport> {
    let FoundPayment::Accepted { signed, timestamp_us } = client.payment(id).await? else {
        return look_up_payment(client, id).await;
    };
    let (payment, time) = (
        signed.payment(),
        humantime::format_rfc3339_micros(std::time::UNIX_EPOCH + Duration::from_micros(timestamp_us)),
    );
    let inputs = Vec::from_iter(payment.inputs());
    let outputs = Vec::from_iter(payment.coins());
    let line = |side, Input { coin, owner, amount, asset }: &Input| {
        format!("  {side}  {coin}  {}  {}", asset.show(amount), Address(*owner))
    };
    let reference = show_reference(payment.reference());
    let mut lines = vec![format!("accepted at {time}  {reference}").trim_end().to_owned()];
    lines.extend(
        inputs.iter().map(|coin| line("in ", coin)).chain(outputs.iter().map(|coin| line("out", coin))),
    );
    let json = json!({
        "id": id,
        "status": "accepted",
        "timestamp_us": timestamp_us.to_string(),
        "kind": payment.kind(),
        "inputs": inputs,
        "outputs": outputs,
        "reference": hex::encode(payment.reference()),
        "encoded": hex::encode(signed.bytes()),
    });
    Ok(WalletReport { text: lines.join("\n"), json })
}

fn coin_report(id: CoinId, state: CoinState) -> WalletReport {
    match state {
        CoinState::Unspent(Output { owner, amount, asset }) => WalletReport {
            text: format!("unspent: {}, owned by {}", asset.show(amount), Address(owner)),
            json: in_asset(asset, json!({ "id": id, "status": "unspent", "owner": owner, "amount": amount })),
        },
        CoinState::SpentOrMissing => WalletReport {
            text: "spent, or it never had that owner and amount".into(),
            json: json!({ "id": id, "status": "spent_or_missing" }),
        },
        CoinState::MaybeLost { for_good } => maybe_lost(id, for_good),
        CoinState::NotFound => WalletReport {
            text: "not found, so far".into(),
            json: json!({ "id": id, "status": "not_found" }),
        },
    }
}

fn maybe_lost(id: impl ToString, for_good: bool) -> WalletReport {
    let until = if for_good { "and never will be" } else { "so far" };
    WalletReport {
        text: format!("maybe lost in a restore: it is not on the ledger, {until}"),
        json: json!({ "id": id.to_string(), "status": "maybe_lost", "for_good": for_good }),
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    #[test]
    fn only_its_settings_say_whether_a_wallet_has_an_index() {
        for (flags, index) in [
            ("", Some(LOCAL_INDEX)),
            ("--index none", None),
            ("--endpoints http://node", None),
            ("--endpoints http://node --index http://index", Some("http://index")),
        ] {
            let command = Args::augment_args(clap::Command::new("wallet")).mut_args(|it| it.env(None));
            let matches = command.get_matches_from(format!("wallet balance {flags}").split_whitespace());
            assert_eq!(Args::from_arg_matches(&matches).unwrap().index_url(), index, "{flags}");
        }
    }
}
