//! What the directory group replicates.
//!
//! The leader decides, and the log carries only the facts that it decided on. Applying them cannot fail.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_topology::NodeId;

use crate::{
    CommandError, Genesis, View,
    message::RequestId,
    view::{Fact, FactKey},
};

/// How many receipts are kept. Far fewer requests can be decided in the seconds for which a duplicate is accepted.
const RECEIPTS_KEPT: usize = 4096;
const MAX_FACTS_PER_UPDATE: usize = 1024;
/// An update ends with the fact that brings it to this size. A link drops a message of over 8 MiB, at every try.
const FULL_UPDATE_BYTES: usize = 1 << 20;

#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DirectoryEntry {
    pub facts: Vec<Fact>,
    /// A joining node's token, and the ID that it gets.
    pub joined: Option<(u64, NodeId)>,
    pub receipt: Option<Receipt>,
}

/// The record that a request was decided, so that a duplicate gets the same answer and changes nothing.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipt {
    pub id: RequestId,
    pub refusal: Option<CommandError>,
    /// The hash of the token that the request has revoked.
    pub revoked: Option<[u8; 32]>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct DirectoryState {
    pub view: View,
    pub joined: BTreeMap<u64, NodeId>,
    /// The hash of the token that was last revoked under each name.
    last_revoked: BTreeMap<String, [u8; 32]>,
    /// Each key that has ever changed, by the version of its last change, which `changed_at` also has. A revocation
    /// keeps its place too, or a view that is between it and the name's next use would still hold the revoked token.
    changes: BTreeMap<u64, FactKey>,
    changed_at: BTreeMap<FactKey, u64>,
    receipts: VecDeque<Receipt>,
}

impl DirectoryState {
    pub fn new(view: View) -> Self {
        let (joined, last_revoked, changes, changed_at, receipts) = Default::default();
        Self { view, joined, last_revoked, changes, changed_at, receipts }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }

    pub fn apply(&mut self, entry: DirectoryEntry) {
        for fact in entry.facts {
            if let Fact::Credential(name, None) = &fact {
                self.last_revoked.extend(self.token_to_revoke(name).map(|hash| (name.clone(), hash)));
            }
            self.view.version += 1;
            let was_revoked =
                matches!(&fact, Fact::Credential(name, _) if self.view.credential(name).is_none());
            if let Some(earlier) =
                self.changed_at.insert(fact.subject(), self.view.version).filter(|_| !was_revoked)
            {
                self.changes.remove(&earlier);
            }
            self.changes.insert(self.view.version, fact.subject());
            self.view.learn(fact);
        }
        self.joined.extend(entry.joined);
        self.receipts.extend(entry.receipt);
        if self.receipts.len() > RECEIPTS_KEPT {
            self.receipts.pop_front();
        }
    }

    /// The hash of the token that has this name, or else of the last one that had it. Revoking that again changes nothing, but
    /// lets the operator wait once more for the revocation to be saved.
    pub fn token_to_revoke(&self, name: &str) -> Option<[u8; 32]> {
        self.view.credential(name).map(|it| it.token_sha256).or_else(|| self.last_revoked.get(name).copied())
    }

    /// The first version that has the witnesses as they are now.
    pub fn witnesses_changed_in(&self) -> u64 {
        self.changed_at.get(&FactKey::Witnesses).copied().unwrap_or(0)
    }

    pub fn receipt(&self, id: &RequestId) -> Option<&Receipt> {
        self.receipts.iter().rfind(|receipt| receipt.id == *id)
    }

    /// The first facts that a view at version `since` lacks, and the version to which they bring it.
    pub fn facts_since(&self, since: u64) -> (Vec<Fact>, u64) {
        let (mut facts, mut version, mut bytes) = (Vec::new(), since, 0);
        for (&changed_at, subject) in self.changes.range(since.saturating_add(1)..).take(MAX_FACTS_PER_UPDATE)
        {
            let fact = self.view.fact(subject);
            bytes += encoded_bytes(&fact);
            facts.extend(fact);
            version = changed_at;
            if bytes >= FULL_UPDATE_BYTES {
                break;
            }
        }
        (facts, version)
    }

    /// The view with which a node that has joined starts. It must fit in one message, so if the credentials are large, it
    /// has only the founding ones, and the version zero. The node then gets every change since, in updates.
    pub fn first_view(&self, genesis: &Genesis) -> View {
        if encoded_bytes(&(&self.view.credentials, &self.view.revoked)) <= FULL_UPDATE_BYTES {
            return self.view.clone();
        }
        let View { credentials, revoked, .. } = genesis.view();
        View { version: 0, credentials, revoked, ..self.view.clone() }
    }
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

fn encoded_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting cannot fail")
}
