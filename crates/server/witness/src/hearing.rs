//! How a witness that has read no store finds out which nodes are removed.
//!
//! Each node begins its channel with the names that it knows to be revoked. A removed one would leave out its own, and might name
//! the others. So the witness takes no mark and no name until it has heard two nodes of which neither names the other.
//! Whatever else would change or stop the witness is held until then, and counts only if its sender is not revoked.

use std::collections::{BTreeMap, BTreeSet};

/// What each node has said. Only the cluster's authority can add a node.
#[derive(Default)]
pub(crate) struct Hearing {
    names: BTreeMap<String, BTreeSet<String>>,
    held: BTreeMap<String, Held>,
}

/// What a node says only once on a channel.
#[derive(Default)]
pub(crate) struct Held {
    pub last_rotation: u32,
    /// It has a reply that this start of the witness has forgotten.
    pub shows_revert: bool,
}

impl Hearing {
    /// Returns the revoked names, once they are known.
    pub fn hear(&mut self, node: &str, names: &BTreeSet<String>) -> Option<BTreeSet<String>> {
        self.names.entry(node.into()).or_default().extend(names.iter().cloned());
        let own = &self.names[node];
        let (_, theirs) = self
            .names
            .iter()
            .find(|&(other, theirs)| other != node && !own.contains(other) && !theirs.contains(node))?;
        let believed = self.names.iter().filter(|&(name, _)| !own.contains(name) && !theirs.contains(name));
        Some(believed.flat_map(|(_, names)| names.iter().cloned()).collect())
    }

    pub fn held_for(&mut self, node: &str) -> &mut Held {
        self.held.entry(node.into()).or_default()
    }

    pub fn into_held(self, revoked: &BTreeSet<String>) -> Vec<Held> {
        self.held.into_iter().filter(|(node, _)| !revoked.contains(node)).map(|(_, held)| held).collect()
    }
}
