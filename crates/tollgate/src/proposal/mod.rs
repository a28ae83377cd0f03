//! `tollgate proposal`: payments, registrations, rotations and orders to freeze whose signers are on several machines.

mod drafting;
mod file;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tollgate_client::wallet::read_key;
use tollgate_client::{ConnectArgs, Error};
use tollgate_payment::{Address, Rotation, Signature, SignedPayment, Signer};

use self::file::{Complete, ProposalFile};
use crate::endpoints::{Endpoints, admins, may_pass};
use crate::folders::write_text;
use crate::freeze::orders;

/// A rotation that has finished waits this long for a node that has yet to hear of it.
const NEWS_WITHIN: Duration = Duration::from_secs(10);

const EXAMPLE: &str = "\
Example:
  tollgate proposal pay <ADDRESS> 250 --from treasury.policy --out rent.json
  tollgate proposal sign rent.json --key ann/key        # on each signer's machine
  tollgate proposal submit rent.json";

/// Gather signatures for a policy's payment, to register an asset, to replace an issuer, or to freeze owners
#[derive(clap::Subcommand)]
#[command(after_help = EXAMPLE)]
pub enum ProposalCommand {
    #[command(flatten)]
    Draft(Box<drafting::Drafting>),
    /// Say what a proposal does, and who has signed it. It needs no cluster
    Show {
        /// The proposal
        file: PathBuf,
        /// Print only the 68 bytes that an outside signer must sign
        #[arg(long)]
        message: bool,
    },
    /// Add a signature to a proposal. It needs no cluster. Read the proposal with `show` first
    Sign {
        /// The proposal
        file: PathBuf,
        /// A secret key, such as `key` in a wallet's folder
        #[arg(long, value_name = "FILE", required_unless_present = "signer", conflicts_with = "signer")]
        key: Option<PathBuf>,
        /// An outside signer's address, or its key as p256:HEX
        #[arg(long, value_name = "KEY", requires = "signature")]
        signer: Option<Signer>,
        /// That signer's signature of `show --message`, as 64 bytes or in DER
        #[arg(long, value_name = "FILE", requires = "signer")]
        signature: Option<PathBuf>,
    },
    /// Carry out a proposal that has enough signatures. However often this is repeated, it happens once
    Submit {
        /// The proposal, or several copies with different signatures
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// How long to keep trying
        #[arg(long, value_name = "SECONDS", default_value_t = 30)]
        deadline: u32,
        #[command(flatten)]
        connect: ConnectArgs,
    },
}

pub async fn run(command: ProposalCommand) -> Result<()> {
    match command {
        ProposalCommand::Draft(command) => drafting::run(*command).await?,
        ProposalCommand::Show { file, message: false } => println!("{}", ProposalFile::read(&file)?),
        ProposalCommand::Show { file, message: true } => {
            let proposal = ProposalFile::read(&file)?;
            let message = proposal.ledger.id.signed_message(&proposal.digest());
            std::io::Write::write_all(&mut std::io::stdout(), &message)?;
        }
        ProposalCommand::Sign { file, key, signer, signature } => {
            let mut proposal = ProposalFile::read(&file)?;
            if let Some(key) = key.as_deref().map(read_key).transpose()? {
                proposal
                    .add(Signer::Ed25519(key.public()), key.sign(&proposal.ledger.id, &proposal.digest()))?;
            }
            if let Some((signer, path)) = signer.zip(signature) {
                proposal.add(signer, read_signature(&path)?)?;
            }
            write_text(&file, &proposal.to_json())?;
            println!("{proposal}");
        }
        ProposalCommand::Submit { files, deadline, connect } => {
            let (mut proposal, deadline) =
                (ProposalFile::read(&files[0])?, Duration::from_secs(deadline.into()));
            files[1..].iter().try_for_each(|copy| proposal.merge(ProposalFile::read(copy)?))?;
            match proposal.complete()? {
                Complete::Payment(signed) => pay(&connect, &signed, deadline).await?,
                Complete::Order(signed) => {
                    orders::submit(&mut Endpoints::of(&connect)?, &signed, true, Instant::now() + deadline)
                        .await?;
                    println!(
                        "{}",
                        orders::outcome(signed.order.action, signed.order.owners.len(), signed.order.asset)
                    );
                }
                Complete::Rotation(rotation) => {
                    rotate(&connect, &rotation, Instant::now() + deadline).await?
                }
            }
        }
    }
    Ok(())
}

fn read_signature(path: &Path) -> Result<Signature> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    tollgate_client::read_signature(&bytes)
        .ok()
        .context("a signature's file holds 64 bytes, or an ECDSA signature in DER")
}

async fn pay(to: &ConnectArgs, signed: &SignedPayment, deadline: Duration) -> Result<()> {
    match to.client()?.with_deadline(deadline).submit(signed).await {
        outcome @ (Ok(()) | Err(Error::Rejected(_))) => outcome?,
        open => open.context("the payment is in doubt; submit the same proposal again, and make no other")?,
    }
    println!("accepted {}", signed.id());
    signed.payment().coins().for_each(|it| println!("  {}  {}  {}", it.coin, it.money(), Address(it.owner)));
    Ok(())
}

async fn rotate(to: &ConnectArgs, rotation: &Rotation, deadline: Instant) -> Result<()> {
    match Endpoints::of(to)?.insist(deadline, async |admin| admin.rotate(rotation).await).await {
        Err(open) if may_pass(&open) => {
            return Err(open.context("the rotation has not finished; submit the same proposal again"));
        }
        answer => answer?,
    }
    await_news(to, rotation.appointment.number as usize).await?;
    println!(
        "rotation {} has finished\n{}",
        rotation.appointment.number,
        crate::issuers::offices(&rotation.appointment)
    );
    Ok(())
}

/// The next command may ask any of the endpoints who the issuer is. One that is down or refuses is not waited for.
async fn await_news(to: &ConnectArgs, number: usize) -> Result<()> {
    let nodes = admins(to)?;
    let waits = nodes.iter().map(async |node| {
        while node.issuers().await.is_ok_and(|it| it.rotations.len() < number + usize::from(it.is_unfinished))
        {
            tokio::time::sleep(NEWS_WITHIN / 200).await;
        }
    });
    _ = tokio::time::timeout(NEWS_WITHIN, futures::future::join_all(waits)).await;
    Ok(())
}
