//! A plan in words, for the operator who must approve it.

use std::collections::BTreeSet;
use std::fmt;

use tollgate_archive::names;
use tollgate_export::show_time;
use tollgate_payment::Sums;

use crate::owed::net_losses;
use crate::{OldCluster, Plan};

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ledger, epoch, payments, survivors, carried, .. } = self;
        writeln!(f, "Ledger {}, epoch {epoch}, with the issuer {}.", ledger.id, self.issuer())?;
        writeln!(
            f,
            "kept      {payments} payments up to the cut at {}, and {carried} later ones",
            show_time(self.cut)
        )?;
        if self.unarchived > 0 {
            writeln!(f, "salvaged  {} payments that only disks or followers had", self.unarchived)?;
        }
        if let Some(unproved) = self.unproved {
            writeln!(
                f,
                "unproved  {unproved} payments are left out until most of their shard's disks are salvaged"
            )?;
        }
        if let Some(shards) = self.unproved_shards {
            writeln!(
                f,
                "unproved  {shards} shards may lack acks, since too few of their sound disks are salvaged"
            )?;
        }
        for disk in &self.unfinished {
            writeln!(f, "again     {disk}")?;
        }
        let why = if self.dropped.is_empty() { "" } else { ", which descend from lost ones" };
        writeln!(f, "dropped   {} payments{why}", survivors - carried)?;
        match self.streams.iter().map(|it| it.missing).sum::<Option<u64>>() {
            Some(0) => writeln!(f, "missing   none: the witnesses show that every payment is at hand")?,
            Some(missing) => writeln!(f, "missing   at most {missing} payments")?,
            None => writeln!(f, "missing   any later payment; no witness can say how many")?,
        }
        writeln!(f, "holes     in {} of {} shards", self.holes.len(), self.streams.len())?;
        if !self.undone.is_empty() {
            let owed = net_losses(&self.undone, &(&self.dropped | &self.lost_parents));
            let losses = owed.iter().map(|(&key, it)| (key, it.amount + it.unsure)).filter(|it| it.1 > 0);
            let amount = Sums::from_iter(losses.clone().map(|((asset, _), loss)| (asset, loss)));
            let owners = BTreeSet::from_iter(losses.map(|((_, owner), _)| owner)).len();
            writeln!(
                f,
                "owed      at most {amount} to {owners} owners, which `tollgate restore owed` lists later"
            )?;
        }
        if !self.doubts.is_empty() {
            writeln!(f, "held      until `tollgate restore confirm`: {}", self.doubts)?;
        }
        if self.went_back {
            writeln!(
                f,
                "The cluster was started from a backup, as {} says. Salvage most of each shard's newest disks.",
                names::went_back(*epoch)
            )?;
        }
        match self.old_cluster {
            OldCluster::Retired => Ok(()),
            OldCluster::StatedStopped => {
                writeln!(
                    f,
                    "You have stated that the old cluster is stopped. If it runs, a coin can be spent twice."
                )
            }
            OldCluster::LeftRunning => {
                writeln!(f, "This is a drill. It changes nothing in the cluster or its archive.")
            }
        }
    }
}
