//! `tollgate credential`: who may use the public API.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tollgate_admin::{Admin, CredentialInfo, Scope, Signer};
use tollgate_client::ConnectArgs;
use tollgate_client::wallet::{create_key, read_seed};
use tollgate_directory::Credential;
use tollgate_node::{Audience, Claims, MAX_SIGNED_LIFE_S, MAX_SIGNED_OWNERS, check_name};
use tollgate_payment::{Address, LedgerId, PublicKey};

use crate::endpoints::Endpoints;
use crate::operate::print_json;
use crate::status::print_table;

/// Issue, list and revoke the tokens of clients and admins
///
/// Every node learns of a change within about a second.
#[derive(clap::Subcommand)]
pub enum CredentialCommand {
    /// Make a token and print it. The cluster keeps only its hash
    Issue {
        #[command(flatten)]
        rights: Rights,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        to: ConnectArgs,
    },
    /// Write a new key for signing tokens, and print its public half. It needs no cluster
    NewKey {
        /// Where to keep its secret half
        file: PathBuf,
    },
    /// Let the holder of a key sign short-lived tokens for owners. They share its scopes and limits
    ///
    /// A key has only the scopes `pay` and `feed`, and always a rate limit.
    Register {
        #[command(flatten)]
        rights: Rights,
        /// The public key, of Ed25519, in hexadecimal
        #[arg(long)]
        key: PublicKey,
        #[command(flatten)]
        to: ConnectArgs,
    },
    /// Sign a token with a registered key, and print it. It needs no cluster
    Sign {
        /// As `new-key` wrote it
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        /// The ledger's ID, as `GET /v1/ledger` gives it
        #[arg(long, value_name = "ID")]
        ledger: LedgerId,
        /// The addresses or keys whose payments it may see, separated by commas
        #[arg(long, required = true, value_name = "ADDRESS", value_delimiter = ',', value_parser = Address::parse_or_key)]
        owner: Vec<Address>,
        /// Give it only this scope [default: all of the key's]
        #[arg(long, value_parser = ["pay", "feed"])]
        scope: Option<String>,
        /// How long it lasts, up to an hour
        #[arg(long, value_name = "TIME", default_value = "15min", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Make a token stop working, or all that a key has signed, on open streams too
    Revoke {
        /// As in `tollgate credential list`
        name: String,
        #[command(flatten)]
        to: ConnectArgs,
    },
    /// List the credentials, without their tokens
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        to: ConnectArgs,
    },
}

#[derive(clap::Args)]
pub struct Rights {
    /// Who it is for
    name: String,
    /// What it may do, separated by commas: `pay` submits and looks up, `feed` reads accepted payments,
    /// `metrics` reads a node's metrics, `view` also the status and the console, and `admin` does everything
    #[arg(long, value_delimiter = ',', default_value = "pay")]
    scope: Vec<Scope>,
    /// Let the feed and look-ups show it only the payments of these addresses or keys, separated by commas
    #[arg(long, value_name = "ADDRESS", value_delimiter = ',', value_parser = Address::parse_or_key)]
    owner: Vec<Address>,
    /// How long it lasts, such as 90days [default: until it is revoked]
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Option<Duration>,
    /// What its requests may cost in a second, at each node. A look-up costs 1. A payment costs 1 for each
    /// input and output, and 8 more for each coin that it adds [default: 20000, and no limit for an admin]
    #[arg(long, value_name = "COST")]
    rate_limit: Option<NonZeroU32>,
    /// Give it no rate limit. It can then fill the ledger with small coins in seconds
    #[arg(long, conflicts_with = "rate_limit")]
    no_rate_limit: bool,
}

impl Rights {
    fn into_info(self) -> Result<CredentialInfo> {
        let Self { name, scope, owner, valid_for, rate_limit, no_rate_limit } = self;
        let now = SystemTime::UNIX_EPOCH.elapsed()?;
        let expires_unix_s = valid_for.map(|life| now.saturating_add(life).as_secs());
        let scopes = BTreeSet::from_iter(scope);
        let rate_limit = rate_limit.or(Credential::default_rate_limit(&scopes)).filter(|_| !no_rate_limit);
        let owners = owner.into_iter().map(|address| address.0).collect();
        Ok(CredentialInfo { name, scopes, expires_unix_s, rate_limit, owners })
    }
}

pub async fn run(command: CredentialCommand) -> Result<()> {
    match command {
        CredentialCommand::Issue { rights, json, to } => {
            let wanted = rights.into_info()?;
            let issued = Endpoints::of(&to)?.change_once(async |admin| admin.issue(&wanted).await).await?;
            if json {
                return print_json(&issued);
            }
            eprintln!("This is the token of {}. It cannot be shown again.", issued.name);
            println!("{}", issued.token);
        }
        CredentialCommand::NewKey { file } => println!("{}", create_key(&file)?.public()),
        CredentialCommand::Register { rights, key, to } => {
            let signer = Signer { key, credential: rights.into_info()? };
            Endpoints::of(&to)?.change_once(async |admin| admin.register(&signer).await).await?;
            println!("{} is registered.", signer.credential.name);
        }
        CredentialCommand::Sign { key_file, ledger, owner, scope, valid_for } => {
            ensure!(valid_for.as_secs() <= MAX_SIGNED_LIFE_S, "a signed token lasts an hour at most");
            ensure!(
                owner.len() <= MAX_SIGNED_OWNERS,
                "a signed token names {MAX_SIGNED_OWNERS} owners at most"
            );
            let exp = (SystemTime::UNIX_EPOCH.elapsed()? + valid_for).as_secs();
            let owners = owner.iter().map(Address::to_string).collect();
            let claims = Claims { aud: Audience::One(ledger), exp, nbf: None, owners, scope };
            println!("{}", claims.sign(&read_seed(&key_file)?));
        }
        CredentialCommand::Revoke { name, to } => {
            check_name(&name)?;
            Endpoints::of(&to)?.ask(async |admin| admin.revoke(&name).await).await?;
            println!("{name} is revoked.");
        }
        CredentialCommand::List { json, to } => {
            let credentials = Endpoints::of(&to)?.ask(Admin::credentials).await?;
            if json {
                return print_json(&credentials);
            }
            print_table(
                ["NAME", "SCOPES", "EXPIRES", "RATE LIMIT", "OWNERS"],
                credentials.into_iter().map(row),
            );
        }
    }
    Ok(())
}

fn row(credential: CredentialInfo) -> [String; 5] {
    /// The end of the year 9999, beyond which no date can be written.
    const LAST_S: u64 = 253_402_300_799;
    let date = |s: u64| humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(s));
    [
        credential.name,
        Vec::from_iter(credential.scopes.iter().map(Scope::to_string)).join(","),
        credential.expires_unix_s.map_or("never".into(), |s| date(s.min(LAST_S)).to_string()),
        credential.rate_limit.map_or("none".into(), |limit| format!("{limit}/s")),
        if credential.owners.is_empty() { "any".into() } else { credential.owners.len().to_string() },
    ]
}
