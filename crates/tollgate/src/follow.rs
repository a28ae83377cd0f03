//! `tollgate follow`: keeps the last minutes' payments in another store, for a restore.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_archive::Store;
use tollgate_client::ConnectArgs;
use tollgate_node::ArchiveLocation;
use tollgate_process::LogFormat;
use tollgate_restore::Follower;

/// Copy each accepted payment to another store at once, so that a restore loses almost none
///
/// Run it in another region, with a token that has the `feed` scope for all owners. Name its store in
/// `tollgate restore plan --follower`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate follow --to s3://standby/tollgate --to-option region=eu-west-1")]
pub struct Args {
    /// The store. S3 is set up by the AWS_* variables
    #[arg(long, value_name = "URL|DIR")]
    to: String,
    /// A key of `archive_options` for that store, such as its endpoint. It may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_option)]
    to_option: Vec<(String, String)>,
    /// How often to write, while there are payments. Each write is one object
    #[arg(long, value_name = "TIME", default_value = "50ms", value_parser = humantime::parse_duration)]
    every: Duration,
    /// How long to keep a payment. The archive must have it by then
    #[arg(long, value_name = "TIME", default_value = "15min", value_parser = humantime::parse_duration)]
    keep: Duration,
    #[command(flatten)]
    cluster: ConnectArgs,
}

/// Where a follower writes.
#[derive(Serialize, Deserialize)]
pub struct FollowerStore {
    name: String,
    options: BTreeMap<String, String>,
}

impl FollowerStore {
    /// The result names the same store from any folder.
    pub fn new(name: &str, options: &[(String, String)]) -> Result<Self> {
        let options = options.iter().cloned().collect();
        let name = match ArchiveLocation::parse(name, &options)?.is_directory() {
            true => std::path::absolute(name)?.display().to_string(),
            false => name.into(),
        };
        Ok(Self { name, options })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn open(&self) -> Result<Store> {
        Ok(ArchiveLocation::parse(&self.name, &self.options)?.store()?)
    }
}

pub fn parse_option(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(!args.every.is_zero(), "--every must be above zero");
    tollgate_process::start_logging(LogFormat::Text, "info")?;
    let store = FollowerStore::new(&args.to, &args.to_option).and_then(|it| it.open());
    let store = store.with_context(|| format!("cannot use {}", args.to))?;
    let follower = Follower { store, write_every: args.every, keep_for: args.keep };
    match follower.run(args.cluster.endpoints()?).await? {}
}
