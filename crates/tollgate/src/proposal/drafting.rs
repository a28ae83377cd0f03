//! The commands that begin a proposal.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tollgate_client::index::{Index, LOCAL_INDEX};
use tollgate_client::wallet::read_policy;
use tollgate_client::{Client, ConnectArgs};
use tollgate_durable::Readers;
use tollgate_payment::{Address, Amount, Appointment, Draft, Input, Output, Payee, Policy, PublicKey};

use super::file::{ProposalFile, Subject};
use crate::operate::connect;

#[derive(clap::Subcommand)]
pub enum Drafting {
    /// Propose to pay from a policy's coins. The change goes back to the policy
    Pay {
        /// The payee's address or payment request
        payee: Payee,
        /// In minor units [default: the request's]
        amount: Option<Amount>,
        /// A note of up to 64 bytes, which is signed with the payment. A request has its own
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        new: NewPayment,
    },
    /// Propose to create money
    Mint {
        /// The address that gets it
        to: Address,
        /// In minor units
        amount: Amount,
        /// The issuer's policy, or a file that holds it, unless the issuer is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        issuer_policy: Option<Policy>,
        #[command(flatten)]
        new: NewPayment,
    },
    /// Propose to take some of a policy's money out of the ledger
    Redeem {
        /// In minor units
        amount: Amount,
        /// The issuer's policy, or a file that holds it, unless the issuer is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        issuer_policy: Option<Policy>,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        new: NewPayment,
    },
    /// Propose to replace the issuer, or the recovery owner. The present recovery owner signs, and an admin submits
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Rotate {
        /// The address that may mint from then on [default: as now]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        issuer: Option<Address>,
        /// The address that alone may sign the next rotation. If its keys are lost, there is none [default: as now]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        recovery: Option<Address>,
        /// The present recovery owner's policy, or a file that holds it, unless that owner is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        signed_by: Option<Policy>,
        #[command(flatten)]
        new: NewFile,
    },
}

#[derive(clap::Args)]
pub struct Source {
    /// The policy that owns the coins, or a file that holds it
    #[arg(long, value_name = "POLICY", value_parser = read_policy)]
    from: Policy,
    /// The index, which finds the coins
    #[arg(long, env = "TOLLGATE_INDEX", value_name = "URL", default_value = LOCAL_INDEX)]
    index: String,
}

#[derive(clap::Args)]
pub struct NewPayment {
    /// How long it stays valid. By default, a cluster takes a payment only in the last hour of that
    #[arg(long, value_name = "SECONDS", default_value_t = 3000)]
    expire_after: u32,
    #[command(flatten)]
    file: NewFile,
}

#[derive(clap::Args)]
pub struct NewFile {
    /// The file to write, which must not exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(command: Drafting) -> Result<()> {
    match command {
        Drafting::Pay { payee, amount, reference, source, new } => {
            let (owner, amount, reference) = match payee {
                Payee::Address(address) => (address.0, amount, reference.unwrap_or_default()),
                Payee::Request(request) => {
                    ensure!(
                        request.ledger() == new.client()?.ledger().await?.id,
                        "the request is for another ledger"
                    );
                    ensure!(reference.is_none(), "a request has its own reference");
                    ensure!(
                        amount.zip(request.amount()).is_none_or(|(given, due)| given == due),
                        "the request is for another amount"
                    );
                    (request.address().0, amount.or(request.amount()), request.reference().into())
                }
            };
            let payee = Output::new(owner, amount.context("say how much to pay")?);
            let (inputs, change) = source.choose(&new, payee.amount).await?;
            let transfer = Draft::transfer(inputs, [payee].into_iter().chain(change).collect());
            new.write(Draft { reference: reference.into(), ..transfer }, vec![source.from], None).await
        }
        Drafting::Mint { to, amount, issuer_policy, new } => {
            let mint = Draft::mint(rand::random(), vec![Output::new(to.0, amount)]);
            new.write(mint, Vec::new(), issuer_policy).await
        }
        Drafting::Redeem { amount, issuer_policy, source, new } => {
            let (inputs, change) = source.choose(&new, amount).await?;
            new.write(Draft::redeem(inputs, Vec::from_iter(change)), vec![source.from], issuer_policy).await
        }
        Drafting::Rotate { issuer, recovery, signed_by, new } => {
            let known = connect(&new.connect).await?.issuers().await?;
            let last = Appointment::latest(&known.ledger, &known.rotations);
            ensure!(
                recovery.is_some() || last.recovery != last.issuer,
                "the old issuer is also the recovery owner, and could appoint itself again; give --recovery too"
            );
            let appointment = Appointment {
                number: last.number + 1,
                charter: None,
                issuer: issuer.map_or(last.issuer, |it| it.0),
                recovery: recovery.map_or(last.recovery, |it| it.0),
            };
            let policies = vec![policy_of(last.recovery, signed_by, "the recovery owner")?];
            let subject = Subject::Rotation { appointment, signer: last.recovery };
            new.write(&ProposalFile::new(known.ledger, subject, policies))
        }
    }
}

fn policy_of(owner: PublicKey, given: Option<Policy>, role: &str) -> Result<Policy> {
    let policy = given.map_or_else(|| Policy::of_key(owner), Ok)?;
    ensure!(policy.owner() == owner, "that is not the policy of {role}, {}", Address(owner));
    Ok(policy)
}

impl Source {
    /// The coins to spend, and the change.
    async fn choose(&self, new: &NewPayment, amount: Amount) -> Result<(Vec<Input>, Option<Output>)> {
        let (index, owner) = (Index::new(new.file.connect.endpoint(&self.index)?)?, self.from.owner());
        index.check_ledger(new.client()?.ledger().await?.id).await?;
        let coins = index.coins_for(Address(owner), amount).await?;
        let held: u128 = coins.iter().map(|coin| u128::from(coin.amount.get())).sum();
        let change = held.checked_sub(amount.get().into()).with_context(|| {
            format!("{amount} is needed, and the largest coins of {} give {held}", Address(owner))
        })?;
        Ok((coins, Amount::new(change.try_into()?).map(|amount| Output::new(owner, amount))))
    }
}

impl NewPayment {
    fn client(&self) -> Result<Client> {
        Ok(self.file.connect.client()?.with_lifetime(Duration::from_secs(self.expire_after.into())))
    }

    async fn write(
        &self,
        draft: Draft,
        mut policies: Vec<Policy>,
        issuer_policy: Option<Policy>,
    ) -> Result<()> {
        let client = self.client()?;
        let (body, issuer) = (draft.expiring(client.expiry().await?).seal()?, client.issuer().await?);
        if body.needs_issuer() {
            policies.push(policy_of(issuer, issuer_policy, "the issuer")?);
        }
        self.file.write(&ProposalFile::new(
            client.ledger().await?,
            Subject::Payment { body, issuer },
            policies,
        ))
    }
}

impl NewFile {
    /// It replaces no file, since that may be a proposal whose payment is in doubt.
    fn write(&self, proposal: &ProposalFile) -> Result<()> {
        let create =
            || tollgate_durable::Draft::new(&self.out, Readers::Anyone)?.with(proposal.to_json())?.create();
        create().with_context(|| format!("cannot create {}", self.out.display()))?;
        println!("{proposal}");
        Ok(())
    }
}
