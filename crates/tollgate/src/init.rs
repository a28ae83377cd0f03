//! `tollgate init`: writes the files of a new cluster, without contacting any of its machines.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use shlex::try_quote;
use tollgate_admin::Scope;
use tollgate_directory::{Credential, Genesis, Settings, TagKey};
use tollgate_node::config::{NodeConfig, merge, parse_setting};
use tollgate_node::{ArchiveLocation, new_token};
use tollgate_payment::{Address, Ledger, LedgerId, SecretKey};
use tollgate_pki::{Authority, write_private};
use toml::{Table, Value};

use crate::block_on;
use crate::folders::{SHARED_SETTINGS, read_table, write_text};
use crate::founders::{ADMIN, ARCHIVE, Founders, MIRROR, advise_witnesses, seeds};

/// Holds the ledger's ID until `init` has succeeded. A store that has the ID keeps it for good, so a repeat needs the same.
const UNFINISHED: &str = ".unfinished-init";
const MIRRORS: &str = "archive_mirrors";
const IS_REPLICATED: &str = "archive_is_replicated";

const EXAMPLES: &str = r#"Examples:
  tollgate init --node a.example.com/east --node b.example.com/west --node c.example.com/north \
    --witness x.example.com/east --witness y.example.com/west --witness z.example.com/north \
    --archive s3://payments/ledger --archive-mirror s3://payments-mirror/ledger
  tollgate init --from cluster.toml

cluster.toml:
  replicas = 3
  archive = "/mnt/shared/tollgate"
  archive_mirrors = ["/mnt/other/tollgate"]
  memory_limit = "24GiB"    # any key of node.toml, for every node

  [cluster]                 # as in `tollgate configure`
  grace_s = 120

  [[nodes]]
  name = "a"
  host = "a.example.com"    # any key of node.toml, for this node
  zone = "east"

  [[witnesses]]
  name = "x"
  host = "x.example.com"    # or the same keys for addresses as a node
  zone = "east""#;

/// Form a new cluster: write a folder for each node and witness, and one of secrets for you
///
/// It contacts only the archive, which it creates. Copy each folder to its machine, anywhere, and run `tollgate node` in it.
/// The public API gets TLS and credentials unless you say otherwise.
#[derive(clap::Args)]
#[command(after_long_help = EXAMPLES)]
pub struct Args {
    /// A founding node. Repeat it for each
    #[arg(long = "node", value_name = "[NAME=]HOST[/ZONE]", required_unless_present = "from")]
    nodes: Vec<String>,
    /// A witness, on a small machine of its own. Give three, or five with five replicas
    #[arg(long = "witness", value_name = "[NAME=]HOST[/ZONE]")]
    witnesses: Vec<String>,
    /// A TOML file that describes the cluster
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Where to write the folders
    #[arg(long, value_name = "DIR", default_value = "tollgate-cluster")]
    out: PathBuf,
    /// Where every accepted payment is kept: s3://BUCKET/PREFIX, or a directory that all nodes share. Credentials
    /// come from the AWS_* variables, here and on each node [default: `archive` in --out, for one machine]
    #[arg(long, value_name = "URL|DIR")]
    archive: Option<String>,
    /// A second store, which gets every file too, so that the loss of one store loses nothing. It may be repeated
    /// [default: `archive-mirror` in --out, if the archive is there too]
    #[arg(long, value_name = "URL|DIR")]
    archive_mirror: Vec<String>,
    /// State that the archive's store keeps several copies by itself, and needs no mirror
    #[arg(long)]
    archive_is_replicated: bool,
    /// For measurements only: encode every payment for the archive and then throw it away, for the ledger's whole life
    #[arg(long, hide = true, conflicts_with_all = ["archive", "archive_mirror"])]
    discard_all_payment_records: bool,
    /// Copies of each shard: 1, 3 or 5 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
    /// The address or public key that may mint and redeem [default: a new one, saved as admin/issuer.key]
    #[arg(long, value_name = "KEY", value_parser = Address::parse_or_key)]
    issuer: Option<Address>,
    /// Serve the public API without TLS and credentials: anyone who can connect is then an admin
    #[arg(long)]
    allow_insecure_api: bool,
    /// A key of node.toml, for every node. `tollgate node --help` lists them
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_setting)]
    set: Vec<Table>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ClusterPlan {
    replicas: Option<u8>,
    cluster: Settings,
    nodes: Vec<Table>,
    witnesses: Option<Vec<Table>>,
    #[serde(flatten)]
    shared: Table,
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.out.join(ADMIN);
    let unfinished = args.out.join(UNFINISHED);
    let earlier_id = read_unfinished(&unfinished)?;
    ensure!(
        earlier_id.is_some() || !admin.exists(),
        "{} already holds a cluster; choose another --out",
        args.out.display()
    );
    let mut plan = ClusterPlan::read(&args)?;
    let founders = Founders::new(&plan.shared, &plan.nodes, plan.witnesses.as_deref())?;
    founders.check_vacant(&args.out)?;

    let issuer_seed: [u8; 32] = rand::random();
    let issuer = args.issuer.map_or_else(|| SecretKey::from_seed(&issuer_seed).public(), |address| address.0);
    let id = earlier_id.unwrap_or_else(|| LedgerId::new(SystemTime::now(), rand::random()));
    let ledger = Ledger { id, issuer };
    let tokens = [("admin", Scope::Admin, new_token()), ("client", Scope::Pay, new_token())];
    let credentials = tokens.iter().map(|(name, scope, token)| Credential::new(*name, [*scope], token));
    let mut genesis = founders.lay_out(
        ledger,
        TagKey(rand::random()),
        plan.replicas.unwrap_or(3),
        credentials.collect(),
        plan.cluster,
    )?;
    genesis.discards_payments = args.discard_all_payment_records;
    let shared = NodeConfig::from_table(plan.shared.clone())?;
    ensure!(
        shared.archive.is_none() || !genesis.discards_payments,
        "a cluster that discards its records has no `archive`"
    );
    let stores = if genesis.discards_payments { Vec::new() } else { shared.required_archive()? };
    stores.iter().try_for_each(|store| block_on(store.check_for_founding(&genesis)))?;
    block_on(ArchiveLocation::check_apart(&stores))?;
    tollgate_durable::create_folder(&args.out)
        .with_context(|| format!("cannot create {}", args.out.display()))?;
    write_text(&unfinished, &id.to_string())?;
    stores.iter().try_for_each(|store| block_on(store.found(&genesis)))?;

    let authority = Authority::generate()?;
    authority.save(&admin)?;
    for (name, _, token) in &tokens {
        write_private(&admin.join(format!("{name}.token")), &format!("{token}\n"))?;
    }
    if args.issuer.is_none() {
        write_private(&admin.join("issuer.key"), &format!("{}\n", hex::encode(issuer_seed)))?;
    }
    write_text(&admin.join("ledger.json"), &serde_json::to_string_pretty(&ledger)?)?;
    plan.shared.entry("seeds").or_insert_with(|| seeds(&genesis, None));
    write_text(&admin.join(SHARED_SETTINGS), &plan.shared.to_string())?;
    founders.write(&args.out, &genesis, &authority)?;
    fs::remove_file(&unfinished).and_then(|()| tollgate_durable::sync_name(&unfinished))?;
    explain(&args.out, &genesis, &stores)
}

fn read_unfinished(path: &Path) -> Result<Option<LedgerId>> {
    let read = || anyhow::Ok(fs::read_to_string(path)?.parse()?);
    path.exists().then(read).transpose().with_context(|| format!("cannot read {}", path.display()))
}

impl ClusterPlan {
    fn read(args: &Args) -> Result<Self> {
        let mut plan = match &args.from {
            Some(path) => {
                read_table(path)?.try_into().with_context(|| format!("cannot use {}", path.display()))?
            }
            None => Self::default(),
        };
        plan.replicas = args.replicas.or(plan.replicas);
        plan.nodes.extend(args.nodes.iter().map(|node| parse_node(node)));
        for witness in &args.witnesses {
            plan.witnesses.get_or_insert_default().push(parse_node(witness));
        }
        args.set.iter().for_each(|setting| merge(&mut plan.shared, setting.clone()));
        if args.allow_insecure_api {
            merge(&mut plan.shared, toml::toml! { secure = false allow_insecure_api = true });
        }
        plan.choose_stores(args)?;
        plan.shared.entry("secure").or_insert(true.into());
        Ok(plan)
    }

    fn choose_stores(&mut self, args: &Args) -> Result<()> {
        let shared = &mut self.shared;
        shared.extend(args.archive.clone().map(|archive| (ARCHIVE.into(), archive.into())));
        shared.extend(args.archive_is_replicated.then(|| (IS_REPLICATED.into(), true.into())));
        if !args.archive_mirror.is_empty() {
            shared.insert(MIRRORS.into(), args.archive_mirror.clone().into());
        }
        if !shared.contains_key(ARCHIVE) && !args.discard_all_payment_records {
            let beside_nodes = |name| args.out.join(name).display().to_string();
            shared.insert(ARCHIVE.into(), beside_nodes(ARCHIVE).into());
            if shared.get(IS_REPLICATED) != Some(&true.into()) {
                shared.entry(MIRRORS).or_insert_with(|| vec![beside_nodes(MIRROR)].into());
            }
        }
        for (key, value) in shared.iter_mut().filter(|(key, _)| [ARCHIVE, MIRRORS].contains(&key.as_str())) {
            let stores = match value {
                Value::Array(stores) => &mut stores[..],
                store => std::slice::from_mut(store),
            };
            // Each node would read a relative path from its own folder.
            for store in stores {
                if let Some(path) = store.as_str().filter(|store| !store.contains("://")) {
                    ArchiveLocation::parse(path, &Default::default())?;
                    let path = std::path::absolute(path).with_context(|| format!("bad setting `{key}`"))?;
                    *store = path.display().to_string().into();
                }
            }
        }
        Ok(())
    }
}

fn parse_node(flag: &str) -> Table {
    let (name, place) = flag.split_once('=').map_or((None, flag), |(name, place)| (Some(name), place));
    let (host, zone) = place.split_once('/').map_or((place, None), |(host, zone)| (host, Some(zone)));
    let keys = [("name", name), ("host", Some(host)), ("zone", zone)];
    keys.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?.into()))).collect()
}

fn explain(out: &Path, genesis: &Genesis, stores: &[ArchiveLocation]) -> Result<()> {
    let describe = |(number, store): (usize, &ArchiveLocation)| {
        let role = if number == 0 { "Its archive" } else { "A mirror of the archive" };
        match store.is_directory() {
            true => format!("{role} is {store}, which every node must share."),
            false => {
                format!("{role} is {store}. Each node needs credentials for it in its environment.")
            }
        }
    };
    let archive = match stores {
        [] => "It is for measurements only, and keeps NO RECORD of its payments.".into(),
        stores => Vec::from_iter(stores.iter().enumerate().map(describe)).join("\n"),
    };
    let (admin, first) = (out.join(ADMIN).display().to_string(), &genesis.nodes[0].profile);
    let (out, admin, endpoint) = (out.display(), try_quote(&admin)?, &first.api_address);
    println!(
        "Formed ledger {}: {} nodes, {} witnesses, {} shards, {} replicas of each.
{archive}

1. Copy the folder of each node and witness in {out} to its machine, and there run it like this:
     tollgate node --config {}/node.toml
2. Keep {admin} safe and to yourself. It can add nodes and mint coins.
3. Look at the cluster:
     export TOLLGATE_ENDPOINTS={endpoint} TOLLGATE_ADMIN_DIR={admin}
     export TOLLGATE_CA={admin}/ca.pem TOLLGATE_TOKEN_FILE={admin}/admin.token
     tollgate status

docs/deployment.md has the rest.",
        genesis.ledger.id,
        genesis.nodes.len(),
        genesis.witnesses.all.len(),
        genesis.shards.len(),
        genesis.replication,
        first.name,
    );
    if genesis.witnesses.all.is_empty() {
        eprintln!(
            "\nThis cluster has no witnesses, so every answer waits for the archive, and some faults can let a coin be \
             spent twice. It cannot gain any later. Before you use it, form another in a new archive. {}",
            advise_witnesses(genesis)
        );
    }
    Ok(())
}
