//! A node's first start on the data of 657d967a. Once `tollgate upgrade` has begun the new epoch, the node sets that data aside
//! and becomes a founder of the new cluster, which loads its shards like any restored one. Before that, it [leaves](StoppedNode::leave) the old cluster.
//!
//! The genesis comes through the archive. It lacks its one secret there, the tag key, which each node has from its old data.

mod leaving;

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use tollgate_archive::{Finding, UpgradeFiles, UpgradeNote};
use tollgate_directory::{Genesis, JoinInfo, NodeLifecycle, TagKey};
use tollgate_payment::LedgerId;

use crate::data_dir::{DataDir, VERSION};
use crate::{config::NodeConfig, released};
pub use leaving::{Departure, LogEnds, StoppedNode, come_back};

/// Holds the new identity while the old data is set aside, which leaves names like this one where they are.
const SUCCESSOR: &str = "set-aside-successor";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What `tollgate upgrade` leaves in the archive for the nodes.
pub fn encode_genesis(genesis: &Genesis) -> Vec<u8> {
    borsh::to_vec(&(VERSION, Genesis { tag_key: TagKey([0; 16]), ..genesis.clone() })).expect("plain data")
}

/// It does nothing in any other data directory, and may be repeated after a crash.
pub(crate) async fn take_over(config: &NodeConfig, name: &str) -> Result<()> {
    let (data, successor) = (DataDir(config.data_dir.clone()), DataDir(config.data_dir.join(SUCCESSOR)));
    if let Some(old) = released::Identity::read(&data.0)? {
        let genesis = Genesis { tag_key: old.tag_key, ..await_genesis(config, old.ledger.id).await? };
        ensure!(
            genesis.ledger == old.ledger,
            "the upgrade in the archive names another issuer than this node"
        );
        let own = genesis.nodes.iter().find(|it| it.profile.name == name);
        let Some(node) = own.filter(|it| it.lifecycle != NodeLifecycle::Removed).map(|it| it.id) else {
            bail!(
                "{name} was not part of the cluster at its upgrade. Add a node with `tollgate node new` instead"
            )
        };
        successor.stamp(&JoinInfo { node, view: genesis.view(), genesis })?;
    }
    if !successor.0.try_exists()? {
        return Ok(());
    }
    if !matches!(data.load(), Ok(Some(_)))
        && let Some(join_info) = successor.load()?
    {
        let aside = tollgate_storage::set_aside(&data.0)?;
        tracing::info!(aside = %aside.display(), "upgraded. Delete the old data once `tollgate audit` passes");
        data.stamp(&join_info)?;
    }
    Ok(fs::remove_dir_all(&successor.0).and_then(|()| tollgate_durable::sync_name(&successor.0))?)
}

async fn await_genesis(config: &NodeConfig, ledger: LedgerId) -> Result<Genesis> {
    let data = config.data_dir.display();
    let read = async |note| {
        let found = read_note(config, ledger, note).await;
        found.with_context(|| {
            format!("{data} is from the release 657d967a, and its upgrade needs the archive")
        })
    };
    let mut left = None;
    for looks in 0_u64.. {
        if let Some(bytes) = read(UpgradeNote::Genesis).await? {
            let mut bytes = &bytes[..];
            ensure!(u32::deserialize(&mut bytes)? == VERSION, "start the build that ran `tollgate upgrade`");
            return Ok(borsh::from_slice(bytes)?);
        }
        let has_begun = read(UpgradeNote::Begun).await?.is_some();
        let followed = follow_proof(config, ledger, &mut left).await;
        if !has_begun {
            followed?;
            break;
        }
        if looks % 60 == 0 {
            let error = followed.err().map(|error| format!("{error:#}"));
            tracing::warn!(
                error,
                "this node waits for `tollgate upgrade`. If that has stopped, run it again"
            );
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    bail!(
        "{data} is from the release 657d967a, and has not been changed. Start every node once more with that release, \
         stop the clients, and run `tollgate upgrade` of this build. docs/upgrade-and-restore.md has the steps"
    )
}

/// Leaves the old cluster once there is a proof, and comes back if that is withdrawn. `left` is the proof that it has answered.
async fn follow_proof(config: &NodeConfig, ledger: LedgerId, left: &mut Option<u64>) -> Result<()> {
    let mut stores = Vec::new();
    for location in config.required_archive()? {
        stores.push(UpgradeFiles { store: location.store()?, ledger });
    }
    let Some(ends) = Finding::ask_all(stores.iter().map(|it| it.read(UpgradeNote::Ends))).await.known()?
    else {
        for files in &stores {
            ensure!(files.has_marks().await?, "a store is empty, so it may not be mounted");
        }
        return come_back(&config.data_dir);
    };
    let ends: LogEnds = borsh::from_slice(&ends)?;
    if *left != Some(ends.id)
        && let Some(node) = StoppedNode::open(&config.data_dir)?
    {
        node.leave(&ends, &stores).await?;
        *left = Some(ends.id);
    }
    Ok(())
}

/// It fails only if no store answers.
async fn read_note(config: &NodeConfig, ledger: LedgerId, note: UpgradeNote) -> Result<Option<Vec<u8>>> {
    let mut outcome = Err(anyhow::anyhow!("there is no store"));
    for location in config.required_archive()? {
        match async { UpgradeFiles { store: location.store()?, ledger }.read(note).await }.await {
            Ok(Some(bytes)) => return Ok(Some(bytes)),
            read => outcome = outcome.or(read.with_context(|| format!("cannot use {location}"))),
        }
    }
    outcome
}
