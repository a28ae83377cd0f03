//! Fair queuing by cost, with deficit round robin.

use std::{collections::VecDeque, hash::Hash};

use hashbrown::HashMap;

/// The cost that a flow may spend in one turn: about thirty ordinary payments.
const QUANTUM: i64 = 16 << 10;

/// Flows (clients, or one client's streams) that share a server equally. A flow that overspends in a turn
/// skips turns until its deficit is paid off.
pub struct FairQueue<K, V> {
    flows: HashMap<K, FairQueueEntry<V>>,
    /// The flows that may have work, in the order of their turns.
    turns: VecDeque<K>,
}

struct FairQueueEntry<V> {
    flow: V,
    credit: i64,
    has_turn: bool,
}

impl<K, V> Default for FairQueue<K, V> {
    fn default() -> Self {
        Self { flows: HashMap::new(), turns: VecDeque::new() }
    }
}

impl<K: Clone + Eq + Hash, V> FairQueue<K, V> {
    /// Returns the flow with this key, creating it if needed, and gives it turns until it has no more work.
    pub fn enter(&mut self, key: &K, new: impl FnOnce() -> V) -> &mut V {
        let entry = self.flows.entry(key.clone()).or_insert_with(|| FairQueueEntry {
            flow: new(),
            credit: 0,
            has_turn: false,
        });
        if !std::mem::replace(&mut entry.has_turn, true) {
            self.turns.push_back(key.clone());
        }
        &mut entry.flow
    }

    /// Gives the next flow its turn, and returns the cost that it spent, or `None` if no flow has work.
    /// `serve` does one piece of the flow's work and returns its cost, or `None` if there is no more.
    pub fn turn(&mut self, mut serve: impl FnMut(&mut V) -> Option<u64>) -> Option<u64> {
        let (entry, mut spent) = (self.begin_turn()?, 0);
        while entry.credit > 0 {
            let Some(cost) = serve(&mut entry.flow) else {
                (entry.credit, entry.has_turn) = (0, false);
                self.turns.pop_front();
                return Some(spent);
            };
            entry.credit -= cost as i64;
            spent += cost;
        }
        self.turns.rotate_left(1);
        Some(spent)
    }

    /// The flow whose turn it is, for a caller whose work may add to the queue. It must then [charge](Self::charge) that flow.
    pub fn current(&mut self) -> Option<&mut V> {
        while self.begin_turn()?.credit <= 0 {
            self.turns.rotate_left(1);
        }
        self.first().map(|entry| &mut entry.flow)
    }

    /// Charges the current flow for one piece of work, or removes it if it `is_done`.
    pub fn charge(&mut self, cost: u64, is_done: impl FnOnce(&V) -> bool) {
        let entry = self.first().expect("a flow has its turn");
        entry.credit -= cost as i64;
        if is_done(&entry.flow) {
            self.turns.pop_front().and_then(|key| self.flows.remove(&key));
        } else if entry.credit <= 0 {
            self.turns.rotate_left(1);
        }
    }

    /// A flow has credit left only while its turn lasts.
    fn begin_turn(&mut self) -> Option<&mut FairQueueEntry<V>> {
        let entry = self.first()?;
        entry.credit += if entry.credit <= 0 { QUANTUM } else { 0 };
        Some(entry)
    }

    fn first(&mut self) -> Option<&mut FairQueueEntry<V>> {
        Some(self.flows.get_mut(self.turns.front()?).expect("every key with a turn has an entry"))
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.flows.get(key).map(|entry| &entry.flow)
    }

    /// The flows that may have work, in the order of their turns.
    pub fn waiting(&self) -> impl Iterator<Item = &V> {
        self.turns.iter().filter_map(|key| self.get(key))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut V) -> bool) {
        self.flows.retain(|_, entry| keep(&mut entry.flow));
        self.turns.retain(|key| self.flows.contains_key(key));
    }

    /// Like [`Self::retain`] for the flows that may have work, and in the order of their turns, which is the same in every run.
    pub fn retain_in_turn(&mut self, mut keep: impl FnMut(&mut V) -> bool) {
        self.turns.retain(|key| {
            let entry = self.flows.get_mut(key).expect("every key with a turn has an entry");
            keep(&mut entry.flow) || self.flows.remove(key).is_none()
        });
    }

    pub fn len(&self) -> usize {
        self.flows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }
}
