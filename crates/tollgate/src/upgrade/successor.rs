//! The cluster that follows the old one: the same nodes, tokens and authority, and its first witnesses.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use sha2::{Digest, Sha256};
use tollgate_directory::{Genesis, NodeRecord};
use tollgate_durable::sync_name;
use tollgate_local::LocalCluster;
use tollgate_payment::Ledger;
use tollgate_pki::Authority;
use tollgate_witness_rules::DiskId;
use toml::Table;

use super::Args;
use super::proof::Inheritance;
use crate::folders::{NODE_SETTINGS, SHARED_SETTINGS, read_table};
use crate::founders::Founders;
use crate::{new_cluster::parse_node, witness_addresses};

const DRAFT: &str = ".unfinished-witnesses";

pub struct FirstWitnesses {
    founders: Founders,
    authority: Authority,
    admin_dir: PathBuf,
    pub out: PathBuf,
    /// Set if `tollgate up` runs the cluster.
    pub local: Option<LocalCluster>,
}

#[derive(Deserialize)]
struct Described {
    witnesses: Vec<Table>,
}

impl FirstWitnesses {
    /// `beside` is the folder that holds the operator's.
    pub fn described_by(args: &Args, beside: &Path) -> Result<Self> {
        let (admin_dir, mut entries) = (args.stores.admin_dir.clone(), Vec::new());
        if let Some(path) = &args.from {
            let described = read_table(path)?.try_into::<Described>();
            entries = described.with_context(|| format!("cannot use {}", path.display()))?.witnesses;
        }
        entries.extend(args.witnesses.iter().map(|it| parse_node(it)));
        let local = LocalCluster::open_with_first_witnesses(beside)?;
        if let Some(local) = &local {
            ensure!(
                entries.is_empty() && args.out.is_none(),
                "`tollgate up` places its own witnesses, so name none"
            );
            entries = local.describe_witnesses()?;
        }
        Ok(Self {
            founders: Founders::new(&read_table(&admin_dir.join(SHARED_SETTINGS))?, &[], &entries)?,
            authority: Authority::load(&admin_dir).context("witnesses need the authority in --admin-dir")?,
            admin_dir,
            out: args.out.clone().unwrap_or(beside.into()),
            local,
        })
    }

    /// A repeat founds the same cluster.
    pub fn lay_out(&self, ledger: Ledger, old: &Inheritance, running: &[NodeRecord]) -> Result<Genesis> {
        let genesis = super::layout::lay_out(ledger, old, running)?;
        self.founders.add_witnesses(Genesis { epoch: 1, ..genesis }, |name| {
            let hash = Sha256::new_with_prefix(ledger.id.0).chain_update(name).finalize();
            DiskId(u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer")))
        })
    }

    /// A folder from an earlier run stays, since its witness may have started.
    pub fn write(&self, genesis: &Genesis) -> Result<()> {
        let draft = self.out.join(DRAFT);
        if draft.exists() {
            fs::remove_dir_all(&draft)?;
        }
        self.founders.write(&draft, genesis, &self.authority)?;
        for witness in &genesis.witnesses.all {
            let (new, folder) = (draft.join(&witness.profile.name), self.out.join(&witness.profile.name));
            match read_table(&folder.join(NODE_SETTINGS)) {
                Ok(earlier) => ensure!(
                    earlier == read_table(&new.join(NODE_SETTINGS))?,
                    "{} holds another witness or node; move it away, or choose another --out",
                    folder.display()
                ),
                Err(_) => fs::rename(new, &folder).and_then(|()| sync_name(&folder))?,
            }
            witness_addresses::note(&self.admin_dir, &witness.profile)?;
        }
        fs::remove_dir_all(draft)?;
        Ok(())
    }
}
