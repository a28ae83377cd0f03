//! How a witness that has read no store finds out which nodes are removed.
//!
//! Each node begins its channel with the names that it knows to be revoked. A removed one would leave out its own, and might name
//! the others. So the witness takes no mark and no name until it has heard two nodes of which neither names the other.

use std::collections::{BTreeMap, BTreeSet};

/// The names that each node has given. Only the cluster's authority can add a node.
#[derive(Default)]
pub(crate) struct Hearing(BTreeMap<String, BTreeSet<String>>);

impl Hearing {
    /// Returns the revoked names, once they are known.
    pub fn hear(&mut self, node: &str, names: &BTreeSet<String>) -> Option<BTreeSet<String>> {
        self.0.entry(node.into()).or_default().extend(names.iter().cloned());
        let own = &self.0[node];
        let (_, theirs) = self
            .0
            .iter()
            .find(|&(other, theirs)| other != node && !own.contains(other) && !theirs.contains(node))?;
        let believed = self.0.iter().filter(|&(name, _)| !own.contains(name) && !theirs.contains(name));
        Some(believed.flat_map(|(_, names)| names.iter().cloned()).collect())
    }
}
