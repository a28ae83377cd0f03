//! `tollgate wallet`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tollgate_payment::{Amount, CoinId, Output, Payment, PaymentId, PublicKey, SecretKey};

use super::{Wallet, read_key};
use crate::{Client, Coin, ConnectArgs};

const EXAMPLE: &str = "\
Example, with `tollgate up` running in this folder:
  tollgate wallet new
  tollgate wallet mint 1000
  tollgate wallet new --wallet bob          # prints Bob's address
  tollgate wallet pay <ADDRESS> 250         # prints the coin that Bob now owns
  tollgate wallet receive <COIN> --wallet bob";

#[derive(Debug, clap::Args)]
#[command(mut_args(|arg| arg.global(true)), after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The wallet's folder
    #[arg(long, env = "TOLLGATE_WALLET", value_name = "FOLDER", default_value = "tollgate-wallet")]
    wallet: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connect: ConnectArgs,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    deadline: u64,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Make a wallet with a new key, and print its address
    New,
    /// Print the address that others pay to
    Address,
    /// List the wallet's coins, after checking them against the ledger
    Balance,
    /// Create money, with the issuer's key
    Mint {
        /// In minor units
        amount: Amount,
        /// The address that gets it [default: this wallet's]
        #[arg(long, value_name = "ADDRESS")]
        to: Option<PublicKey>,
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
        /// The payee's address
        address: PublicKey,
        /// In minor units
        amount: Amount,
        /// A note of up to 64 bytes, such as an invoice number, which is signed with the payment
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
    },
    /// Check a coin that someone paid you, and keep it
    Receive {
        /// As <payment ID>:<index>
        coin: CoinId,
    },
    /// Find out what became of a payment in doubt, by sending it again
    Resume,
    /// Ask the ledger about any payment or coin; needs no wallet
    Lookup {
        /// A payment ID, or a coin as <payment ID>:<index>
        id: String,
    },
}

#[derive(Debug, clap::Args)]
pub struct IssuerArgs {
    /// The issuer's key [default: issuer.key in the admin folder]
    #[arg(long, env = "TOLLGATE_ISSUER_KEY", value_name = "FILE")]
    issuer_key: Option<PathBuf>,
    /// The folder of the cluster's secrets
    #[arg(long, env = "TOLLGATE_ADMIN_DIR", value_name = "FOLDER", default_value = "tollgate-data/admin")]
    admin_dir: PathBuf,
}

impl IssuerArgs {
    pub fn key(&self) -> Result<SecretKey> {
        let path = self.issuer_key.clone().unwrap_or_else(|| self.admin_dir.join("issuer.key"));
        read_key(&path).context("the issuer's key is needed; name it with --issuer-key")
    }
}

/// What a command has to say, for people and for programs.
struct Report {
    text: String,
    json: Value,
}

pub async fn run(args: Args) -> Result<()> {
    let report = args.report().await?;
    println!("{}", if args.json { report.json.to_string() } else { report.text });
    Ok(())
}

impl Args {
    async fn report(&self) -> Result<Report> {
        match &self.command {
            Command::New => Ok(address(Wallet::create(&self.wallet)?)),
            Command::Address => Ok(address(Wallet::address(&self.wallet)?)),
            Command::Balance => {
                let mut wallet = self.open().await?;
                wallet.refresh().await?;
                Ok(balance(&wallet))
            }
            Command::Mint { amount, to, issuer } => {
                let (issuer, mut wallet) = (issuer.key()?, self.open().await?);
                let output = Output { owner: to.unwrap_or(wallet.owner()), amount: *amount };
                Ok(accepted(&wallet.mint(&issuer, output).await?, &wallet))
            }
            Command::Redeem { amount, issuer } => {
                let (issuer, mut wallet) = (issuer.key()?, self.open().await?);
                Ok(accepted(&wallet.redeem(&issuer, *amount).await?, &wallet))
            }
            Command::Pay { address, amount, reference } => {
                let mut wallet = self.open().await?;
                let payee = Output { owner: *address, amount: *amount };
                let reference = reference.as_deref().unwrap_or_default();
                Ok(accepted(&wallet.pay(&[payee], reference.as_bytes()).await?, &wallet))
            }
            Command::Receive { coin } => {
                let mut wallet = self.open().await?;
                let (amount, balance) = (wallet.receive(*coin).await?, wallet.balance().to_string());
                let text = format!("received {amount}\nbalance {balance}");
                Ok(Report { text, json: json!({ "coin": coin, "amount": amount, "balance": balance }) })
            }
            Command::Resume => {
                let mut wallet = self.open().await?;
                let nothing =
                    || Report { text: "no payment is in doubt".into(), json: json!({ "id": null }) };
                Ok(wallet.resume().await?.map_or_else(nothing, |payment| accepted(&payment, &wallet)))
            }
            Command::Lookup { id } if id.contains(':') => look_up_coin(&self.client()?, id.parse()?).await,
            Command::Lookup { id } => look_up_payment(&self.client()?, id.parse()?).await,
        }
    }

    fn client(&self) -> Result<Client> {
        Ok(self.connect.client()?.with_deadline(Duration::from_secs(self.deadline)))
    }

    async fn open(&self) -> Result<Wallet> {
        Ok(Wallet::open(&self.wallet, self.client()?).await?)
    }
}

fn address(owner: PublicKey) -> Report {
    Report { text: owner.to_string(), json: json!({ "address": owner }) }
}

fn balance(wallet: &Wallet) -> Report {
    let (balance, in_doubt) = (wallet.balance().to_string(), wallet.in_doubt().map(Payment::id));
    let mut lines = vec![format!("balance {balance}")];
    lines.extend(wallet.coins().iter().map(|input| format!("  {}  {}", input.coin, input.amount)));
    lines.extend(
        in_doubt.map(|id| format!("payment {id} is in doubt; find out with `tollgate wallet resume`")),
    );
    let json = json!({ "address": wallet.owner(), "balance": balance, "coins": wallet.coins(), "in_doubt": in_doubt });
    Report { text: lines.join("\n"), json }
}

fn accepted(payment: &Payment, wallet: &Wallet) -> Report {
    let coins: Vec<_> = (0..payment.output_count()).map(|index| payment.spend(index)).collect();
    let balance = wallet.balance().to_string();
    let mut lines = vec![format!("accepted {}", payment.id())];
    for coin in &coins {
        let whose = if coin.owner == wallet.owner() { "kept here" } else { "tell the payee this coin" };
        lines.push(format!("  {}  {}  ({whose})", coin.coin, coin.amount));
    }
    lines.push(format!("balance {balance}"));
    let json = json!({ "id": payment.id(), "status": "accepted", "coins": coins, "balance": balance });
    Report { text: lines.join("\n"), json }
}

async fn look_up_payment(client: &Client, id: PaymentId) -> Result<Report> {
    let (text, status) = if client.is_accepted(id).await? {
        ("accepted", "accepted")
    } else {
        ("not found, so far", "not_found")
    };
    Ok(Report { text: text.into(), json: json!({ "id": id, "status": status }) })
}

async fn look_up_coin(client: &Client, id: CoinId) -> Result<Report> {
    Ok(match client.coin(id).await? {
        Coin::Unspent(Output { owner, amount }) => Report {
            text: format!("unspent: {amount}, owned by {owner}"),
            json: json!({ "id": id, "status": "unspent", "owner": owner, "amount": amount }),
        },
        Coin::Spent => Report { text: "spent".into(), json: json!({ "id": id, "status": "spent" }) },
        Coin::NotFound => {
            Report { text: "not found, so far".into(), json: json!({ "id": id, "status": "not_found" }) }
        }
    })
}
