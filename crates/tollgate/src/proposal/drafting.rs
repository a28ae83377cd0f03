//! The commands that begin a proposal.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tollgate_admin::{Admin, Issuers};
use tollgate_client::index::{Index, LOCAL_INDEX};
use tollgate_client::wallet::read_policy;
use tollgate_client::{Client, ConnectArgs};
use tollgate_durable::Readers;
use tollgate_payment::{
    Address, Amount, Appointment, Asset, AssetInfo, Charter, Draft, FreezeAction, FreezeOrder, Input,
    MAX_DECIMALS, MAX_ORDER_OWNERS, Money, Output, Payee, PaymentKind, Policy, PublicKey,
};

use super::file::{ProposalFile, Subject};
use crate::endpoints::Endpoints;
use crate::freeze::{name_of, orders, orders::Targets, seizure::Seizure, unregistered};

#[derive(clap::Subcommand)]
pub enum Drafting {
    /// Propose to pay from a policy's coins. The change goes back to the policy
    Pay {
        /// The payee's address or payment request
        payee: Payee,
        /// In minor units [default: the request's]
        amount: Option<Amount>,
        /// The asset to pay in [default: the request's, or else the founding one]
        #[arg(long, value_name = "CODE")]
        asset: Option<Asset>,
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
        /// The asset [default: the founding one]
        #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
        asset: Asset,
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
        /// The asset [default: the founding one]
        #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
        asset: Asset,
        /// The policy of the asset's redeemer, or a file that holds it, unless the redeemer is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        issuer_policy: Option<Policy>,
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        new: NewPayment,
    },
    /// Propose to stop owners from spending an asset. Its freeze authority signs, and an admin submits
    Freeze(NewOrder),
    /// Propose to let frozen owners spend again
    Thaw(NewOrder),
    /// Propose to move a frozen owner's money. The asset's freeze authority signs
    Seize {
        #[command(flatten)]
        seizure: Seizure,
        /// The authority's policy, or a file that holds it, unless the authority is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        signed_by: Option<Policy>,
        #[command(flatten)]
        new: NewPayment,
    },
    /// Propose to add an asset to the ledger. The ledger's present issuer signs, and an admin submits
    Register {
        /// 1 to 8 capital letters and digits, such as EUR. It can never be changed or removed
        code: Asset,
        /// How many digits of an amount are decimals: with 2, 1250 minor units are 12.50. It can never be changed
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_DECIMALS)))]
        decimals: u8,
        /// The address that may mint it
        #[arg(long, value_name = "ADDRESS")]
        issuer: Address,
        /// The address that signs its redemptions [default: its issuer]
        #[arg(long, value_name = "ADDRESS")]
        redeemer: Option<Address>,
        /// The address that alone may replace the others. If its keys are lost, nobody can
        #[arg(long, value_name = "ADDRESS")]
        recovery: Address,
        /// The address that may freeze its owners. Without one, they can never be frozen
        #[arg(long, value_name = "ADDRESS")]
        freeze_authority: Option<Address>,
        /// Let that authority spend a frozen owner's coins. It can never be changed
        #[arg(long, requires = "freeze_authority")]
        may_seize: bool,
        /// The policy of the ledger's issuer, or a file that holds it, unless that issuer is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        signed_by: Option<Policy>,
        #[command(flatten)]
        new: NewFile,
    },
    /// Propose to replace an asset's issuer, redeemer, freeze authority or recovery owner. The present recovery owner signs, and an admin submits
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Rotate {
        /// The asset [default: the founding one]
        #[arg(long, value_name = "CODE", default_value_t, hide_default_value = true)]
        asset: Asset,
        /// The address that may mint from then on [default: as now]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        issuer: Option<Address>,
        /// The address that signs redemptions from then on [default: as now, or the new issuer if the old one redeemed]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        redeemer: Option<Address>,
        /// The address that alone may sign the next rotation. If its keys are lost, there is none [default: as now]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        recovery: Option<Address>,
        /// The address that freezes and thaws from then on, if the asset has such an authority [default: as now]
        #[arg(long, value_name = "ADDRESS", group = "change")]
        freeze_authority: Option<Address>,
        /// The present recovery owner's policy, or a file that holds it, unless that owner is one key
        #[arg(long, value_name = "POLICY", value_parser = read_policy)]
        signed_by: Option<Policy>,
        #[command(flatten)]
        new: NewFile,
    },
}

#[derive(clap::Args)]
pub struct NewOrder {
    #[command(flatten)]
    targets: Targets,
    /// The authority's policy, or a file that holds it, unless the authority is one key
    #[arg(long, value_name = "POLICY", value_parser = read_policy)]
    signed_by: Option<Policy>,
    #[command(flatten)]
    file: NewFile,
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
        Drafting::Pay { payee, amount, asset, reference, source, new } => {
            let (owner, amount, asset, reference) = match payee {
                Payee::Address(address) => {
                    (address.0, amount, asset.unwrap_or_default(), reference.unwrap_or_default())
                }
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
                    ensure!(asset.is_none_or(|it| it == request.asset()), "the request is for another asset");
                    (
                        request.address().0,
                        amount.or(request.amount()),
                        request.asset(),
                        request.reference().into(),
                    )
                }
            };
            let payee = Output::new(owner, amount.context("say how much to pay")?).of(asset);
            let (inputs, change) = source.choose(&new, payee.money()).await?;
            let transfer = Draft::transfer(inputs, [payee].into_iter().chain(change).collect());
            new.write(Draft { reference: reference.into(), ..transfer }, vec![source.from], None).await
        }
        Drafting::Mint { to, amount, asset, issuer_policy, new } => {
            let mint = Draft::mint(rand::random(), vec![Output::new(to.0, amount).of(asset)]);
            new.write(mint, Vec::new(), issuer_policy).await
        }
        Drafting::Redeem { amount, asset, issuer_policy, source, new } => {
            let (inputs, change) = source.choose(&new, Money { amount, asset }).await?;
            new.write(Draft::redeem(inputs, Vec::from_iter(change)), vec![source.from], issuer_policy).await
        }
        Drafting::Freeze(new) => new.write(FreezeAction::Freeze).await,
        Drafting::Thaw(new) => new.write(FreezeAction::Thaw).await,
        Drafting::Seize { seizure, signed_by, new } => {
            let client = new.client()?;
            offices(&client, seizure.asset()).await?;
            let mut rest = seizure.rest(&new.file.connect, &client).await?;
            ensure!(!rest.drafts.is_empty(), rest.explain_repeat());
            if rest.is_partial || rest.drafts.len() > 1 {
                eprintln!(
                    "The owner's coins need several seizures. Once this one is submitted, propose the next in the same words."
                );
            }
            new.write(rest.drafts.swap_remove(0), Vec::new(), signed_by).await
        }
        Drafting::Register {
            code,
            decimals,
            issuer,
            redeemer,
            recovery,
            freeze_authority,
            may_seize,
            signed_by,
            new,
        } => {
            let known = Endpoints::of(&new.connect)?.ask(Admin::issuers).await?;
            ensure!(!code.is_founding(), "an asset needs a code");
            let is_new = Appointment::latest_of(code, &known.ledger, &known.rotations).is_none();
            ensure!(
                is_new,
                "{code} is already registered; `proposal rotate --asset {code}` replaces its keys"
            );
            let authority = freeze_authority.map(|it| it.0);
            let charter = Some(Charter {
                authority,
                may_seize,
                ..Charter::new(code, decimals, redeemer.unwrap_or(issuer).0)
            });
            let appointment = Appointment {
                charter,
                ..Appointment::new(known.rotations.len() as u32 + 1, issuer.0, recovery.0)
            };
            new.write_rotation(&known, appointment, signed_by, "the ledger's issuer")
        }
        Drafting::Rotate { asset, issuer, redeemer, recovery, freeze_authority, signed_by, new } => {
            let known = Endpoints::of(&new.connect)?.ask(Admin::issuers).await?;
            let last = Appointment::latest_of(asset, &known.ledger, &known.rotations)
                .with_context(|| unregistered(asset))?;
            let old @ AssetInfo { decimals, may_seize, .. } = last.info();
            ensure!(
                recovery.is_some() || last.recovery != last.issuer,
                "the old issuer is also the recovery owner, and could appoint itself again; give --recovery too"
            );
            let issuer = issuer.map_or(old.issuer, |it| it.0);
            let redeemer =
                redeemer.map_or(if old.redeemer == old.issuer { issuer } else { old.redeemer }, |it| it.0);
            let authority = freeze_authority.map(|it| it.0).or(old.authority);
            let appointment = Appointment {
                number: known.rotations.len() as u32 + 1,
                issuer,
                recovery: recovery.map_or(last.recovery, |it| it.0),
                charter: (!asset.is_founding() || redeemer != issuer || authority.is_some())
                    .then_some(Charter { authority, may_seize, ..Charter::new(asset, decimals, redeemer) }),
            };
            new.write_rotation(&known, appointment, signed_by, "the recovery owner")
        }
    }
}

async fn offices(client: &Client, asset: Asset) -> Result<AssetInfo> {
    client.assets().await?.into_iter().find(|it| it.asset == asset).with_context(|| unregistered(asset))
}

fn policy_of(owner: PublicKey, given: Option<Policy>, role: &str) -> Result<Policy> {
    let policy = given.map_or_else(|| Policy::of_key(owner), Ok)?;
    ensure!(policy.owner() == owner, "that is not the policy of {role}, {}", Address(owner));
    Ok(policy)
}

impl Source {
    /// The coins to spend, and the change.
    async fn choose(
        &self,
        new: &NewPayment,
        due @ Money { amount, asset }: Money,
    ) -> Result<(Vec<Input>, Option<Output>)> {
        let (index, owner) =
            (Index::new(new.file.connect.endpoint(&self.index)?)?.of(asset), self.from.owner());
        let client = new.client()?;
        offices(&client, asset).await?;
        index.check_ledger(client.ledger().await?.id).await?;
        let coins = index.coins_for(Address(owner), amount).await?;
        let held: u128 = coins.iter().map(|coin| u128::from(coin.amount.get())).sum();
        let change = held.checked_sub(amount.get().into()).with_context(|| {
            format!("{due} is needed, and the largest coins of {} give {}", Address(owner), asset.show(held))
        })?;
        Ok((coins, Amount::new(change.try_into()?).map(|amount| Output::new(owner, amount).of(asset))))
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
        let body = draft.expiring(client.expiry().await?).seal()?;
        let asset = body.first_asset();
        let offices = offices(&client, asset).await?;
        let mut issuer = offices.issuer;
        if body.needs_issuer() {
            issuer = offices
                .signer(body.kind())
                .with_context(|| format!("{} allows no seizure", name_of(asset)))?;
            let role = match body.kind() {
                PaymentKind::Seize => "the freeze authority",
                PaymentKind::Redeem if issuer != offices.issuer => "the redeemer",
                _ => "the issuer",
            };
            policies.push(policy_of(issuer, issuer_policy, role)?);
        }
        self.file.write(&ProposalFile::new(
            client.ledger().await?,
            Subject::Payment { body, issuer },
            policies,
        ))
    }
}

impl NewOrder {
    async fn write(self, action: FreezeAction) -> Result<()> {
        let [order] = <[_; 1]>::try_from(self.targets.orders(action)?).ok().with_context(|| {
            format!("a proposal names at most {MAX_ORDER_OWNERS} owners; divide the list")
        })?;
        let mut endpoints = Endpoints::of(&self.file.connect)?;
        let order = FreezeOrder {
            serial: orders::next_serial(&mut endpoints, order.asset, Instant::now()).await?,
            ..order
        };
        let known = endpoints.ask(Admin::issuers).await?;
        let appointed = Appointment::latest_of(order.asset, &known.ledger, &known.rotations);
        let signer =
            appointed.and_then(|it| it.info().authority).with_context(|| unregistered(order.asset))?;
        let policy = policy_of(signer, self.signed_by, "the freeze authority")?;
        self.file.write(&ProposalFile::new(known.ledger, Subject::Order { order, signer }, vec![policy]))
    }
}

impl NewFile {
    fn write_rotation(
        &self,
        known: &Issuers,
        appointment: Appointment,
        policy: Option<Policy>,
        role: &str,
    ) -> Result<()> {
        let signer = appointment.signer(&known.ledger, &known.rotations)?;
        let subject = Subject::Rotation { appointment, signer, has_charter: appointment.charter.is_some() };
        self.write(&ProposalFile::new(known.ledger, subject, vec![policy_of(signer, policy, role)?]))
    }

    /// It replaces no file, since that may be a proposal whose payment is in doubt.
    fn write(&self, proposal: &ProposalFile) -> Result<()> {
        let create =
            || tollgate_durable::Draft::new(&self.out, Readers::Anyone)?.with(proposal.to_json())?.create();
        create().with_context(|| format!("cannot create {}", self.out.display()))?;
        println!("{proposal}");
        Ok(())
    }
}
