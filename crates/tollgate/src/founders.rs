//! The nodes and witnesses with which a cluster begins: checking their settings, and writing their folders.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use tollgate_directory::{Credential, Genesis, JoinInfo, Settings, TagKey, WitnessProfile, machine_of};
use tollgate_node::config::{NodeConfig, merge};
use tollgate_node::{DataDir, FOUNDING_DATA, check_name};
use tollgate_payment::Ledger;
use tollgate_pki::Authority;
use tollgate_witness::ClusterId;
use tollgate_witness_rules::{DiskId, Roster};
use toml::{Table, Value};

use crate::folders::{self, CERTIFICATE_LIFE, write_node};

/// The folders that may lie beside those of the nodes.
pub const ADMIN: &str = "admin";
pub const ARCHIVE: &str = "archive";
pub const MIRROR: &str = "archive-mirror";
/// How many seeds each node is given: enough that one of them is very likely to be up.
const SEEDS: usize = 9;

pub struct Founders {
    nodes: Vec<Founder>,
    witnesses: Vec<Founder>,
}

#[derive(Clone)]
struct Founder {
    name: String,
    settings: Table,
    config: NodeConfig,
}

impl Founders {
    /// Each entry has keys of `node.toml`, which override the `shared` ones, and perhaps a `name`.
    pub fn new(shared: &Table, nodes: &[Table], witnesses: &[Table]) -> Result<Self> {
        let read = |kind, entries: &[Table]| -> Result<Vec<Founder>> {
            entries.iter().map(|own| Founder::new(kind, shared, own)).collect()
        };
        let founders = Self { nodes: read("node", nodes)?, witnesses: read("witness", witnesses)? };
        check_spelling("names", founders.all().map(|it| &*it.name))?;
        check_spelling("zones", founders.all().map(|it| &*it.config.zone))?;
        let (local, remote): (Vec<_>, Vec<_>) =
            founders.all().partition(|it| machine_of(&it.config.peer_address()) == "localhost");
        if let Some((local, remote)) = local.first().zip(remote.first()) {
            eprintln!(
                "Note: {} has the loopback address {}, which {} cannot reach from another machine.",
                local.name,
                local.config.peer_address(),
                remote.name
            );
        }
        Ok(founders)
    }

    pub fn check_vacant(&self, out: &Path) -> Result<()> {
        self.all().try_for_each(|founder| folders::check_vacant(&out.join(&founder.name)))
    }

    pub fn lay_out(
        &self,
        ledger: Ledger,
        tag_key: TagKey,
        replication: u8,
        credentials: Vec<Credential>,
        settings: Settings,
    ) -> Result<Genesis> {
        let profiles = self.nodes.iter().map(|node| node.config.profile(&node.name)).collect();
        let genesis = Genesis::lay_out(ledger, tag_key, profiles, replication, credentials, settings)?;
        self.add_witnesses(genesis, |_| DiskId(rand::random()))
    }

    /// `disk_of` is given each witness's name.
    pub fn add_witnesses(&self, genesis: Genesis, disk_of: impl Fn(&str) -> DiskId) -> Result<Genesis> {
        let advice = advise_witnesses(&genesis);
        let witnesses =
            self.witnesses.iter().map(|it| (witness_profile(&it.name, &it.config), disk_of(&it.name)));
        genesis.with_witnesses(witnesses.collect()).map_err(|error| anyhow!("{error}. {advice}"))
    }

    /// Writes a folder in `out` for each. `genesis` must have them in the same order.
    pub fn write(&self, out: &Path, genesis: &Genesis, authority: &Authority) -> Result<()> {
        let life = humantime::parse_duration(CERTIFICATE_LIFE)?;
        let write = |Founder { name, settings, config }: &Founder| {
            write_node(&out.join(name), settings, &folders::issue(authority, name, config, life)?)?;
            anyhow::Ok(out.join(name).join(FOUNDING_DATA))
        };
        let mut join_info =
            JoinInfo { node: genesis.nodes[0].id, genesis: genesis.clone(), view: genesis.view() };
        for (mut node, record) in self.nodes.iter().cloned().zip(&genesis.nodes) {
            node.settings.entry("seeds").or_insert_with(|| seeds(genesis, Some(&node.name)));
            join_info.node = record.id;
            DataDir(write(&node)?).stamp(&join_info)?;
        }
        let cluster = ClusterId { ledger: genesis.ledger.id, epoch: genesis.epoch };
        for (mut witness, disk) in self.witnesses.iter().cloned().zip(&genesis.witness_disks) {
            witness.config.witness = Some(cluster);
            witness.settings.insert("witness".into(), Value::try_from(cluster)?);
            tollgate_witness::create_disk(&write(&witness)?, cluster, &witness.name, disk.0, genesis.format)?;
        }
        Ok(())
    }

    fn all(&self) -> impl Iterator<Item = &Founder> {
        self.nodes.iter().chain(&self.witnesses)
    }
}

impl Founder {
    fn new(kind: &str, shared: &Table, own: &Table) -> Result<Self> {
        let mut settings = shared.clone();
        merge(&mut settings, own.clone());
        let name = settings.remove("name").or_else(|| settings.get("host").cloned());
        let name = name.as_ref().and_then(Value::as_str);
        let name = name.with_context(|| format!("each {kind} needs a `name` or a `host`, in quotes"))?;
        let config = NodeConfig::from_table(settings.clone()).with_context(|| format!("{kind} {name}"))?;
        check_name(name).with_context(|| format!("give that {kind} a `name`, as in --{kind} NAME=HOST"))?;
        ensure!(
            ![ADMIN, ARCHIVE, MIRROR].contains(&&*name.to_lowercase()),
            "a {kind} cannot be called {name}"
        );
        ensure!(
            config.witness.is_none(),
            "`init` sets `witness` itself; list the witnesses under `witnesses`"
        );
        Ok(Self { name: name.into(), settings, config })
    }
}

pub fn witness_profile(name: &str, config: &NodeConfig) -> WitnessProfile {
    WitnessProfile { name: name.into(), zone: config.zone.clone(), peer_address: config.peer_address() }
}

/// Two spellings of one zone would pass for two zones, and two of one name for one folder on some file systems.
pub fn check_spelling<'a>(what: &str, words: impl Iterator<Item = &'a str>) -> Result<()> {
    let mut seen = BTreeMap::new();
    for word in words {
        let first = *seen.entry(word.to_lowercase()).or_insert(word);
        ensure!(first == word, "the {what} {first} and {word} differ only by case");
    }
    Ok(())
}

pub fn seeds(genesis: &Genesis, but: Option<&str>) -> Value {
    let others = genesis.nodes.iter().map(|node| &node.profile).filter(|it| Some(it.name.as_str()) != but);
    Vec::from_iter(others.take(SEEDS).map(|profile| profile.peer_address.as_str())).into()
}

/// Shows the witnesses that would suit these nodes, as `cluster.toml` lists them.
fn advise_witnesses(genesis: &Genesis) -> String {
    let hosts = genesis.nodes.iter().map(|node| &node.profile).filter(|it| it.role.hosts_shards());
    let zones = BTreeSet::from_iter(hosts.map(|it| &*it.zone));
    let entry = |(number, zone): (usize, &&str)| {
        let zone = Value::from(*zone);
        format!(
            "    {{ name = \"witness-{number}\", zone = {zone}, host = \"witness-{number}.example.com\" }},\n"
        )
    };
    let entries: String =
        (1..=Roster::size_for(genesis.replication)).zip(zones.iter().cycle()).map(entry).collect();
    format!(
        "Give --witness NAME=HOST/ZONE for each, or put this at the top of cluster.toml, with your own hosts:\n\n\
         witnesses = [\n{entries}]"
    )
}
