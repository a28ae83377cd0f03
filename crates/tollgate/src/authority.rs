//! `tollgate authority`: takes a cluster through the stages of a [`Replacement`], each only once its processes are ready for it.
//!
//! The new files do not travel over the cluster's links, since whoever has the old key could send some too.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tollgate_admin::{Admin, Authorities};
use tollgate_client::{ConnectArgs, Endpoint};
use tollgate_node::config::NodeConfig;
use tollgate_pki::{AUTHORITY_FILE, Authority, Replacement, Stage, trusted_in};

use crate::endpoints::Endpoints;
use crate::folders::{self, AuthorityArgs, NODE_SETTINGS};

/// A process reads its files every second.
const TAKEN_UP_WITHIN: Duration = Duration::from_secs(5);
const ASK_EVERY: Duration = Duration::from_millis(250);

/// Replace the certificate authority, while payments go on
///
/// Run the four steps in order. Each rewrites your copies of the folders of the nodes and witnesses, and says which files to copy
/// to their machines. The next refuses until every process has taken them up. Any step may be killed and repeated.
#[derive(clap::Subcommand)]
pub enum AuthorityCommand {
    /// Step 1: make a new authority, and put it into ca.pem beside the old one
    Add(Args),
    /// Step 2: issue every certificate anew. Clients that lack the ca.pem of step 1 can then no longer connect
    Switch(Args),
    /// Step 3: take the old authority out of ca.pem
    Drop(Args),
    /// Step 4: make sure that no node or witness trusts the old authority
    Finish(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The folder of every node and witness [default: those beside --admin-dir]
    folders: Vec<PathBuf>,
    /// Go on without this stopped node or witness, which must get its folder's files before it starts. It may be repeated
    #[arg(long, value_name = "NAME")]
    without: Vec<String>,
    #[command(flatten)]
    authority: AuthorityArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub async fn run(command: AuthorityCommand) -> Result<()> {
    match command {
        AuthorityCommand::Add(args) => add(&args).await,
        AuthorityCommand::Switch(args) => switch(&args).await,
        AuthorityCommand::Drop(args) => drop_old(&args).await,
        AuthorityCommand::Finish(args) => finish(&args).await,
    }
}

async fn add(args: &Args) -> Result<()> {
    let members = Members::find(args).await?;
    members.update(&Replacement::begin(&args.authority.admin_dir)?)
}

async fn switch(args: &Args) -> Result<()> {
    let (replacement, members) = (args.replacement()?, Members::find(args).await?);
    let trusts_new = |it: &Authorities| it.trusted.contains(replacement.new_name());
    members.wait_until(trusts_new, "lacks the ca.pem that `tollgate authority add` writes").await?;
    replacement.switch()?;
    members.update(&replacement)
}

async fn drop_old(args: &Args) -> Result<()> {
    let (replacement, members) = (args.replacement()?, Members::find(args).await?);
    ensure!(replacement.stage()? >= Stage::Switched, "run `tollgate authority switch` first");
    let shows_new = |it: &Authorities| {
        it.signers.iter().filter(|it| Authority::is_of_a_cluster(it)).eq([replacement.new_name()])
    };
    members.wait_until(shows_new, "lacks the certificates that `tollgate authority switch` writes").await?;
    replacement.drop_old()?;
    members.update(&replacement)
}

async fn finish(args: &Args) -> Result<()> {
    ensure!(
        args.without.is_empty(),
        "a stopped process would trust the old key when it starts. Start it with its new files, or remove it"
    );
    let admin = &args.authority.admin_dir;
    let replacement = Replacement::open(admin)?;
    let stage = replacement.as_ref().map_or(Ok(Stage::Dropped), Replacement::stage)?;
    ensure!(stage == Stage::Dropped, "run `tollgate authority drop` first");
    let only = BTreeSet::from([Authority::load(admin)?.name().to_owned()]);
    let members = Members::find(args).await?;
    members
        .wait_until(|it| it.trusted == only, "lacks the ca.pem that `tollgate authority drop` writes")
        .await?;
    replacement.map(Replacement::end).transpose()?;
    println!("Every node and witness trusts only the key in {}. Back that folder up anew.", admin.display());
    Ok(())
}

impl Args {
    fn replacement(&self) -> Result<Replacement> {
        Replacement::open(&self.authority.admin_dir)?
            .context("no replacement is under way; `tollgate authority add` begins one")
    }

    fn folders(&self) -> Result<Vec<PathBuf>> {
        if !self.folders.is_empty() {
            return Ok(self.folders.clone());
        }
        let beside = fs::read_dir(self.authority.admin_dir.join(".."))?.map(|entry| Ok(entry?.path()));
        let beside = beside.collect::<Result<Vec<_>>>()?;
        Ok(beside.into_iter().filter(|it| it.join(NODE_SETTINGS).exists()).collect())
    }
}

/// Every node and witness that the cluster has, with the settings in its folder.
struct Members<'a> {
    args: &'a Args,
    by_name: BTreeMap<String, NodeConfig>,
}

impl<'a> Members<'a> {
    async fn find(args: &'a Args) -> Result<Self> {
        let trusted = trusted_in(&args.authority.admin_dir).context("--admin-dir is not a cluster's")?;
        // A roll call goes by the node's own view, which may lack a member that has joined lately.
        let call_all = async |admin: &Admin| {
            admin.catch_up().await?;
            admin.roll_call().await
        };
        let called = Endpoints::of(&args.connect)?.ask(call_all).await?;
        let names = BTreeSet::from_iter(called.offers().map(|(name, _)| name));
        for name in &args.without {
            ensure!(names.contains(name.as_str()), "the cluster has no node or witness {name}");
            let runs = called.offers().any(|(it, formats)| it == name && formats.is_some());
            ensure!(!runs, "{name} is running, so do not leave it out");
        }
        let mut by_name = BTreeMap::new();
        for folder in args.folders()? {
            let (name, config) =
                folders::read_folder(&folder).with_context(|| format!("cannot use {}", folder.display()))?;
            if names.contains(name.as_str()) && !trusted_in(&config.certificates)?.is_disjoint(&trusted) {
                ensure!(
                    by_name.insert(name.clone(), config).is_none(),
                    "{name} has two folders; name only one of them"
                );
            }
        }
        let missing = Vec::from_iter(names.into_iter().filter(|name| !by_name.contains_key(*name)));
        ensure!(
            missing.is_empty(),
            "no folder with an authority of --admin-dir was found for {}. Name every folder. For one that is lost, copy \
             node.toml, node.pem, api.pem and ca.pem from its machine. Remove a member that you do not know",
            missing.join(", ")
        );
        Ok(Self { args, by_name })
    }

    async fn wait_until(&self, is_ready: impl Fn(&Authorities) -> bool, otherwise: &str) -> Result<()> {
        let began = Instant::now();
        let trouble = async |(name, config): (&String, &NodeConfig)| match self.ask(name, config).await {
            Ok(answer) if answer.name != *name => {
                Some(format!("{} answers at the address of {name}", answer.name))
            }
            Ok(answer) => (!is_ready(&answer)).then(|| format!("{name} {otherwise}")),
            Err(error) => Some(format!("{name} does not answer at {}: {error:#}", config.api_address())),
        };
        loop {
            let asked = self.by_name.iter().filter(|(name, _)| !self.args.without.contains(name));
            let troubles = Vec::from_iter(join_all(asked.map(&trouble)).await.into_iter().flatten());
            if troubles.is_empty() {
                return Ok(());
            } else if began.elapsed() > TAKEN_UP_WITHIN {
                bail!("nothing was changed, since not every process is ready:\n  {}", troubles.join("\n  "));
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// Its API may have a certificate from the cluster's authorities, or from one that clients trust.
    async fn ask(&self, name: &str, config: &NodeConfig) -> Result<Authorities> {
        let as_client = match config.witness {
            Some(_) => ConnectArgs { ca: self.args.connect.ca.clone(), ..ConnectArgs::default() },
            None => self.args.connect.clone(),
        };
        let as_client = as_client.endpoint(&config.profile(name).api_address)?;
        let ask = async |endpoint: Endpoint| Admin::new(endpoint)?.authorities().await;
        let ours = fs::read(self.args.authority.admin_dir.join(AUTHORITY_FILE))?;
        match ask(as_client.clone().with_ca(ours)).await {
            Err(tollgate_admin::Error::Unreachable(_)) => Ok(ask(as_client).await?),
            answer => Ok(answer?),
        }
    }

    /// Rewrites the folders, and says what comes next.
    fn update(&self, replacement: &Replacement) -> Result<()> {
        for (name, config) in &self.by_name {
            let issue = |authority: &Authority| {
                folders::issue(authority, name, config, self.args.authority.valid_for)
            };
            replacement.update(&config.certificates, issue)?;
        }
        let (count, trusted) = (self.by_name.len(), self.args.authority.admin_dir.join(AUTHORITY_FILE));
        let trusted = trusted.display();
        match replacement.stage()? {
            Stage::Added => println!(
                "{count} folders trust both authorities. Copy ca.pem from each to its machine.\n\
                 Give {trusted} to every client, index, follower and monitor, and restart them.\n\
                 Then run `tollgate authority switch`."
            ),
            Stage::Switched => println!(
                "{count} folders have new certificates. Copy node.pem, node.key, api.pem and api.key from each to its machine.\n\
                 Then run `tollgate authority drop`."
            ),
            Stage::Dropped => println!(
                "{count} folders trust only the new authority. Copy ca.pem from each to its machine, and give {trusted} to \
                 every client.\nThen run `tollgate authority finish`."
            ),
        }
        Ok(())
    }
}
