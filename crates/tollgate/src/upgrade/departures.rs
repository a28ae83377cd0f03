//! Waiting until the old nodes have shown, from their own disks, that the proof still holds. Their silence shows nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Result, bail};
use tokio::time::sleep;
use tollgate_archive::UpgradeNote;
use tollgate_node::released::is_in_place;
use tollgate_node::upgraded::{Departure, LogEnds, StoppedNode, come_back};
use tollgate_topology::NodeId;

use super::Upgrade;
use super::proof::{GO_BACK, LOOK_EVERY, Proof};

type Departures = BTreeMap<NodeId, Departure>;

impl Upgrade {
    pub(super) async fn await_departures(&self, proof: &Proof) -> Result<()> {
        let ends = self.publish_ends(proof).await?;
        let (mut departures, mut said) = (Departures::new(), String::new());
        let mut local = self.old.data_dirs.clone();
        local.retain(|it| is_in_place(it).unwrap_or(false));
        loop {
            let (running, has_records) = self.old.running(&proof.running).await?;
            local = self.leave_for(local, &ends).await?;
            self.read_departures(&ends, &mut departures).await?;
            let awaited = awaited(&ends, &departures);
            let is_doubted = departures.values().any(|it| *it == Departure::MayHavePayments);
            if has_records || (is_doubted && !awaited.is_empty()) {
                self.withdraw_proof().await?;
                bail!("a node may have taken a payment since the proof: {GO_BACK}");
            }
            let nodes = proof.inheritance.nodes.iter().filter(|it| awaited.contains(&it.id));
            let names = Vec::from_iter(nodes.map(|it| &*it.profile.name)).join(", ");
            let waiting = match (running.is_empty(), awaited.is_empty()) {
                (true, true) => return Ok(()),
                (true, false) => format!("Waiting for {names} to start with this build..."),
                (false, _) => format!("Waiting for {} to stop...", running.join(", ")),
            };
            if said.is_empty() {
                println!(
                    "The archive is complete, with {} in {} coins, and the old cluster accepts nothing more.\n\
                     Now stop every node{}.",
                    proof.contents.unspent,
                    proof.contents.coins,
                    if self.witnesses.local.is_some() { "" } else { ", and start it with this build" }
                );
            }
            if said != waiting {
                eprintln!("{waiting}");
            }
            said = waiting;
            sleep(LOOK_EVERY).await;
        }
    }

    /// The nodes that have left see this too, and come back.
    pub(super) async fn withdraw_proof(&self) -> Result<()> {
        self.delete(UpgradeNote::Proof).await?;
        self.delete(UpgradeNote::Ends).await?;
        self.old.data_dirs.iter().try_for_each(|it| come_back(it))
    }

    pub(super) async fn marked_indexes(&self) -> Result<BTreeMap<u64, u64>> {
        let mut indexes = BTreeSet::new();
        for files in &self.files {
            indexes.extend(files.marked_indexes().await?);
        }
        // Of each shard's indexes, the highest comes last.
        Ok(indexes.into_iter().collect())
    }

    async fn publish_ends(&self, proof: &Proof) -> Result<LogEnds> {
        let ends = match (&proof.ends, self.read(UpgradeNote::Ends).await?) {
            (Some(ends), _) => ends.clone(),
            (None, Some(ends)) => borsh::from_slice(&ends)?,
            // The nodes that were running include most voters of each shard.
            (None, None) => LogEnds {
                id: rand::random(),
                indexes: self.marked_indexes().await?,
                voters: proof.running.iter().map(|it| vec![it.id]).collect(),
            },
        };
        self.create(UpgradeNote::Ends, &borsh::to_vec(&ends)?).await?;
        Ok(ends)
    }

    /// Has the stopped nodes leave whose folders these are, and returns the other folders.
    async fn leave_for(&self, data_dirs: Vec<PathBuf>, ends: &LogEnds) -> Result<Vec<PathBuf>> {
        let mut in_use = Vec::new();
        for data_dir in data_dirs {
            let left = match StoppedNode::open(&data_dir).transpose() {
                Some(node) => async { node?.leave(ends, &self.files).await }.await,
                None => {
                    in_use.push(data_dir);
                    continue;
                }
            };
            if let Err(error) = left {
                eprintln!("Going on without a node: {error:#}.");
            }
        }
        Ok(in_use)
    }

    async fn read_departures(&self, ends: &LogEnds, departures: &mut Departures) -> Result<()> {
        for &node in
            BTreeSet::from_iter(ends.voters.iter().flatten().filter(|it| !departures.contains_key(it)))
        {
            if let Some(departure) = self.read(UpgradeNote::Departure(ends.id, node)).await? {
                departures.insert(node, borsh::from_slice(&departure)?);
            }
        }
        Ok(())
    }
}

/// The voters of the shards that may yet have acked a payment, but for those that have left with none.
fn awaited(ends: &LogEnds, departures: &Departures) -> BTreeSet<NodeId> {
    let is_open = |node: &NodeId| departures.get(node) != Some(&Departure::NothingMore);
    let open = ends.voters.iter().filter(|all| 2 * all.iter().copied().filter(is_open).count() >= all.len());
    open.flatten().copied().filter(is_open).collect()
}
