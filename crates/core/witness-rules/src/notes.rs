//! The notes through which restores, abandonments and rebuilds learn of each other. The archive's stores keep them for good.
//!
//! A command writes its note and then reads, so of two that share a store at least one sees the other.
//!
//! 1. The nodes list each store that they come to believe, and give it the earlier notes. No store leaves that list.
//! 2. An abandonment visits every listed store, and is refused if one shows a plan.
//! 3. A plan visits every listed store, or else one of them and a [quorum](crate::Quorum) of each group's witnesses.
//! 4. A plan is refused if a store or a witness shows another with which it shares no store.
//! 5. A snapshot of a store has the store's ID, and lacks whatever came later. So a plan visits every store of an earlier one, and
//!    once a witness has retired, some store must have a plan's own note.
//!
//! Where those are out of reach, only an operator's word that nothing else survives can stand in. It overrules no note.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Abandonment;

/// Names one store, wherever it is mounted. A copy of its files has another, but a snapshot of its volume does not.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId(pub String);

/// Each with its location, which is only for messages.
pub type Stores = BTreeMap<StoreId, String>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// The nodes have used these.
    Stores(Stores),
    Plan(PlannedStores),
    Abandonment(Abandonment),
}

/// What some stores hold together.
#[derive(Debug, Clone, Default)]
pub struct Notes {
    /// The stores that were read.
    pub visited: Stores,
    pub all: Vec<Note>,
    /// Whether one has any other trace of a restore.
    pub has_restore_begun: bool,
}

impl FromIterator<Self> for Notes {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let mut notes = Self::default();
        for part in parts {
            notes.visited.extend(part.visited);
            notes.has_restore_begun |= part.has_restore_begun;
            for note in part.all {
                if !notes.all.contains(&note) {
                    notes.all.push(note);
                }
            }
        }
        notes
    }
}

impl Notes {
    /// It is empty if only nodes of the release 9b92fcfe, or older ones, have used the stores.
    pub fn listed_stores(&self) -> Stores {
        let lists =
            self.all.iter().filter_map(|note| if let Note::Stores(it) = note { Some(it) } else { None });
        lists.flat_map(Stores::clone).collect()
    }

    /// Where each listed store was that has not been read.
    pub fn unvisited(&self) -> Vec<String> {
        let stores = self.listed_stores().into_iter().filter(|(id, _)| !self.visited.contains_key(id));
        stores.map(|(_, location)| location).collect()
    }

    /// Whether all that were read are copies which no node has used, and so may lack any note.
    pub fn are_from_copies(&self) -> bool {
        let listed = self.listed_stores();
        !listed.is_empty() && !self.visited.keys().any(|id| listed.contains_key(id))
    }

    pub fn plans(&self) -> impl Iterator<Item = &PlannedStores> {
        self.all.iter().filter_map(|note| if let Note::Plan(it) = note { Some(it) } else { None })
    }

    /// Whether a plan has written to these very stores, as it does before it retires a witness. Only the witnesses are told a handle.
    pub fn have_a_plans_own_note(&self) -> bool {
        self.plans().any(|plan| !plan.0.iter().any(|text| text.starts_with('!')))
    }

    pub fn show_a_restore(&self) -> bool {
        self.has_restore_begun || self.plans().next().is_some()
    }

    pub fn abandonments(&self) -> Vec<Abandonment> {
        let of = |note: &Note| if let Note::Abandonment(it) = note { Some(it.clone()) } else { None };
        self.all.iter().filter_map(of).collect()
    }
}

/// A plan's stores, as the texts that [a witness compares](crate::Witness::admit_restore): `#ID` and `#ID LOCATION` for each. A plan
/// of the release 9b92fcfe has only the locations.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedStores(pub BTreeSet<String>);

impl PlannedStores {
    pub fn of(stores: &Stores) -> Self {
        Self(stores.iter().flat_map(|(StoreId(id), at)| [format!("#{id}"), format!("#{id} {at}")]).collect())
    }

    /// Adds a first text that no other run has, for a later plan to [borrow](Self::pass_over).
    pub fn with_handle(mut self, random: u64) -> Self {
        self.0.insert(format!("!{random}"));
        self
    }

    /// Makes a witness admit this plan beside an earlier one, by borrowing that one's first text. A third plan that borrows it too
    /// must be shown this one before that. So this one gets a text that sorts earlier, since a witness shows the first rival.
    pub fn pass_over(&mut self, earlier: &Self, random: u64) -> Option<()> {
        let text = earlier.0.first()?;
        self.0.extend([format!("!{text} {random}"), text.clone()]);
        Some(())
    }

    pub fn includes_one_of(&self, stores: &Stores) -> bool {
        let own = self.stores();
        stores.iter().any(|(StoreId(id), at)| own.contains_key(id.as_str()) || own.contains_key(at.as_str()))
    }

    /// Where each of its stores was that is not among these.
    pub fn beyond(&self, stores: &Stores) -> Vec<&str> {
        let is_among = |name: &str| stores.iter().any(|(StoreId(id), at)| id == name || at == name);
        self.stores().into_iter().filter(|(name, _)| !is_among(name)).map(|(_, at)| at).collect()
    }

    /// What an operator calls the plan.
    pub fn name(&self) -> &str {
        self.stores().into_keys().next().unwrap_or_default()
    }

    /// Each location by its store's ID, or by itself in a plan that has no IDs.
    fn stores(&self) -> BTreeMap<&str, &str> {
        let by_id =
            BTreeMap::from_iter(self.0.iter().filter_map(|text| text.strip_prefix('#')?.split_once(' ')));
        if by_id.is_empty() { self.0.iter().map(|at| (at.as_str(), at.as_str())).collect() } else { by_id }
    }
}

impl fmt::Display for PlannedStores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Vec::from_iter(self.stores().into_values()).join(" and ").fmt(f)
    }
}
