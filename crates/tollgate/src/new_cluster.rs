//! A cluster that `init` or a restore is about to found: how the operator describes it, and its folders and secrets.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use shlex::try_quote;
use tollgate_admin::Scope;
use tollgate_directory::{Credential, Genesis, Settings, TagKey, machine_of};
use tollgate_node::config::{NodeConfig, merge, parse_setting};
use tollgate_node::{ArchiveLocation, new_token};
use tollgate_payment::Ledger;
use tollgate_pki::{Authority, write_private};
use toml::{Table, Value};

use crate::folders::{SHARED_SETTINGS, read_table, write_text};
use crate::founders::{ADMIN, ARCHIVE, Founders, MIRROR, seeds};
use crate::witness_addresses;

const MIRRORS: &str = "archive_mirrors";
const IS_REPLICATED: &str = "archive_is_replicated";

#[derive(clap::Args)]
pub struct ClusterArgs {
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
    pub out: PathBuf,
    /// Where every accepted payment is kept: s3://BUCKET/PREFIX, or a directory that all nodes share. Credentials
    /// come from the AWS_* variables, here and on each node [default, only if all is on one machine: `archive` in --out]
    #[arg(long, value_name = "URL|DIR")]
    archive: Option<String>,
    /// A second store, which gets every file too, so that the loss of one store loses nothing. It may be repeated
    /// [default: `archive-mirror` in --out, if the archive is there too]
    #[arg(long, value_name = "URL|DIR")]
    archive_mirror: Vec<String>,
    /// State that the archive's store keeps several copies by itself, and needs no mirror
    #[arg(long)]
    archive_is_replicated: bool,
    /// Copies of each shard: 1, 3 or 5 [default: 3]
    #[arg(long)]
    replicas: Option<u8>,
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
    witnesses: Vec<Table>,
    /// Whether nobody has named a store, so that the archive is a folder on this machine.
    #[serde(skip)]
    has_local_archive: bool,
    #[serde(flatten)]
    shared: Table,
}

pub struct NewCluster {
    pub genesis: Genesis,
    pub stores: Vec<ArchiveLocation>,
    founders: Founders,
    shared: Table,
    tokens: [(&'static str, Scope, String); 2],
}

impl NewCluster {
    /// It writes nothing. `usual_stores` are the settings of the archive unless the operator names one, or `None` for a cluster
    /// that discards its records.
    pub fn lay_out(args: &ClusterArgs, ledger: Ledger, usual_stores: Option<Table>) -> Result<Self> {
        let discards_payments = usual_stores.is_none();
        let plan = ClusterPlan::read(args, usual_stores)?;
        let founders = Founders::new(&plan.shared, &plan.nodes, &plan.witnesses)?;
        founders.check_vacant(&args.out)?;
        let tokens = [("admin", Scope::Admin, new_token()), ("client", Scope::Pay, new_token())];
        let credentials = tokens.iter().map(|(name, scope, token)| Credential::new(*name, [*scope], token));
        let (tag_key, replicas) = (TagKey(rand::random()), plan.replicas.unwrap_or(3));
        let genesis = founders.lay_out(ledger, tag_key, replicas, credentials.collect(), plan.cluster)?;
        ensure!(
            !plan.has_local_archive || is_on_one_machine(&genesis),
            "the nodes and witnesses are on several machines, so name stores that all of them reach: give \
             --archive s3://BUCKET/PREFIX --archive-mirror s3://OTHER/PREFIX, or `archive` and `archive_mirrors` in \
             cluster.toml. A directory will do if every machine mounts it"
        );
        let config = NodeConfig::from_table(plan.shared.clone())?;
        ensure!(
            config.archive.is_none() || !discards_payments,
            "a cluster that discards its records has no `archive`"
        );
        let stores = if discards_payments { Vec::new() } else { config.required_archive()? };
        Ok(Self {
            genesis: Genesis { discards_payments, ..genesis },
            stores,
            founders,
            shared: plan.shared,
            tokens,
        })
    }

    pub async fn check_stores(&self) -> Result<()> {
        for store in &self.stores {
            store.check_for_founding(&self.genesis).await?;
        }
        ArchiveLocation::check_apart(&self.stores).await
    }

    pub fn write(mut self, out: &Path) -> Result<()> {
        let (admin, authority, genesis) = (out.join(ADMIN), Authority::generate()?, &self.genesis);
        authority.save(&admin)?;
        for (name, _, token) in &self.tokens {
            write_private(&admin.join(format!("{name}.token")), &format!("{token}\n"))?;
        }
        write_text(&admin.join("ledger.json"), &serde_json::to_string_pretty(&genesis.signing_ledger())?)?;
        genesis.witnesses.all.iter().try_for_each(|it| witness_addresses::note(&admin, &it.profile))?;
        self.shared.entry("seeds").or_insert_with(|| seeds(genesis, None));
        write_text(&admin.join(SHARED_SETTINGS), &self.shared.to_string())?;
        self.founders.write(out, genesis, &authority)
    }

    /// Describes it, and says what to do with its folders in `out`.
    pub fn explain(&self, out: &Path) -> Result<String> {
        let Self { genesis, stores, .. } = self;
        let describe = |(number, store): (usize, &ArchiveLocation)| {
            let role = if number == 0 { "Its archive" } else { "A mirror of the archive" };
            match store.is_directory() {
                true => format!("{role} is {store}, which every node must share."),
                false => {
                    format!("{role} is {store}. Each node needs credentials for it in its environment.")
                }
            }
        };
        let archive = match &stores[..] {
            [] => "It is for measurements only, and keeps NO RECORD of its payments.".into(),
            stores => Vec::from_iter(stores.iter().enumerate().map(describe)).join("\n"),
        };
        let (admin, first) = (out.join(ADMIN).display().to_string(), &genesis.nodes[0].profile);
        let (out, admin, endpoint) = (out.display(), try_quote(&admin)?, &first.api_address);
        Ok(format!(
            "ledger {}: {} nodes, {} witnesses, {} shards, {} replicas of each.
{archive}

1. Copy the folder of each node and witness in {out} to its machine, and there run it like this:
     tollgate node --config {}/node.toml
2. Keep {admin} safe and to yourself. It can add nodes and mint coins.
3. Look at the cluster:
     export TOLLGATE_ENDPOINTS={endpoint} TOLLGATE_ADMIN_DIR={admin}
     export TOLLGATE_CA={admin}/ca.pem TOLLGATE_TOKEN_FILE={admin}/admin.token
     tollgate status

docs/deployment.md has the rest.",
            genesis.signing_ledger().id,
            genesis.nodes.len(),
            genesis.witnesses.all.len(),
            genesis.shards.len(),
            genesis.replication,
            first.name,
        ))
    }
}

impl ClusterPlan {
    fn read(args: &ClusterArgs, usual_stores: Option<Table>) -> Result<Self> {
        let mut plan = match &args.from {
            Some(path) => {
                read_table(path)?.try_into().with_context(|| format!("cannot use {}", path.display()))?
            }
            None => Self::default(),
        };
        plan.replicas = args.replicas.or(plan.replicas);
        plan.nodes.extend(args.nodes.iter().map(|node| parse_node(node)));
        plan.witnesses.extend(args.witnesses.iter().map(|witness| parse_node(witness)));
        args.set.iter().for_each(|setting| merge(&mut plan.shared, setting.clone()));
        if args.allow_insecure_api {
            merge(&mut plan.shared, toml::toml! { secure = false allow_insecure_api = true });
        }
        plan.choose_stores(args, usual_stores)?;
        plan.shared.entry("secure").or_insert(true.into());
        Ok(plan)
    }

    fn choose_stores(&mut self, args: &ClusterArgs, usual: Option<Table>) -> Result<()> {
        let shared = &mut self.shared;
        shared.extend(args.archive.clone().map(|archive| (ARCHIVE.into(), archive.into())));
        shared.extend(args.archive_is_replicated.then(|| (IS_REPLICATED.into(), true.into())));
        if !args.archive_mirror.is_empty() {
            shared.insert(MIRRORS.into(), args.archive_mirror.clone().into());
        }
        let needs_archive = usual.is_some();
        if !shared.contains_key(ARCHIVE) {
            usual.into_iter().flatten().for_each(|(key, value)| _ = shared.entry(key).or_insert(value));
        }
        self.has_local_archive = !shared.contains_key(ARCHIVE) && needs_archive;
        if self.has_local_archive {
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

/// Such a cluster is for trying things out.
pub fn is_on_one_machine(genesis: &Genesis) -> bool {
    let nodes = genesis.nodes.iter().map(|it| &it.profile.peer_address);
    let witnesses = genesis.witnesses.all.iter().map(|it| &it.profile.peer_address);
    BTreeSet::from_iter(nodes.chain(witnesses).map(|it| machine_of(it))).len() == 1
}

pub fn parse_node(flag: &str) -> Table {
    let (name, place) = flag.split_once('=').map_or((None, flag), |(name, place)| (Some(name), place));
    let (host, zone) = place.split_once('/').map_or((place, None), |(host, zone)| (host, Some(zone)));
    let keys = [("name", name), ("host", Some(host)), ("zone", zone)];
    keys.into_iter().filter_map(|(key, value)| Some((key.to_owned(), value?.into()))).collect()
}
