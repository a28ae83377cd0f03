//! Leaving word of a plan, or of a founded cluster, with the old witnesses.
//!
//! A snapshot of a store passes for the store, and lacks whatever came later. So only the witnesses can show to a restore from
//! snapshots of every store that a cluster was founded in the stores themselves.

use std::io;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tollgate_pki::Authority;
use tollgate_witness::{ClusterId, admit_restore};
use tollgate_witness_rules::{PlannedStores, StoreId, Stores};

/// A cluster is noted as a plan from a store that no other has, whose ID begins like this.
const CLUSTER: &str = "cluster-";

/// Those whom `found` tells of its cluster.
pub struct OldWitnesses {
    pub authority: Authority,
    pub addresses: Vec<String>,
    /// What a refusal of a later restore calls the new cluster.
    pub description: String,
    /// The names of clusters that never ran and never will.
    pub given_up: Vec<String>,
}

impl OldWitnesses {
    /// Fails if one knows of another cluster. It does without those that are silent, since the plan has proved all that it needs.
    pub(crate) async fn claim(&self, cluster: ClusterId, claim: &str) -> Result<()> {
        let own = Stores::from([(StoreId(format!("{CLUSTER}{claim}")), self.description.clone())]);
        let check = |earlier: &PlannedStores| {
            let name = earlier.name();
            ensure!(
                !name.starts_with(CLUSTER) || self.given_up.iter().any(|it| it == name),
                "the old witnesses know of {earlier}. If none of its nodes has ever run or ever will, add --give-up-plan {name}"
            );
            Ok(())
        };
        let tell = self.addresses.iter().map(|at| announce((&self.authority, cluster), at, &own, check));
        for outcome in join_all(tell).await {
            match outcome {
                Err(silence) if silence.is::<io::Error>() => eprintln!("Going on although {silence}."),
                outcome => outcome?,
            }
        }
        Ok(())
    }
}

/// Has a witness note `stores`, unless `check` refuses one of the earlier plans that have none of them.
pub(crate) async fn announce(
    (authority, cluster): (&Authority, ClusterId),
    address: &str,
    stores: &Stores,
    check: impl Fn(&PlannedStores) -> Result<()>,
) -> Result<()> {
    let mut own = PlannedStores::of(stores).with_handle(rand::random());
    let silent = || format!("the witness at {address} no longer answers");
    // Each turn deals with one more of the witness's earlier plans.
    while let Some(earlier) = admit_restore(authority, cluster, address, own.0.clone())
        .await
        .with_context(silent)?
        .map(PlannedStores)
    {
        check(&earlier)?;
        own.pass_over(&earlier, rand::random()).context("a witness shows a plan without stores")?;
    }
    Ok(())
}
