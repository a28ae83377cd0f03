//! Taking turns by cost: deficit round robin.

use std::{collections::VecDeque, hash::Hash};

use hashbrown::HashMap;

/// What one turn is worth: about thirty ordinary payments.
const QUANTUM: i64 = 16 << 10;

/// Parties that share a server equally. One that overspends a turn sits out until it has paid for it.
pub struct FairQueue<K, V> {
    seats: HashMap<K, FairQueueEntry<V>>,
    /// The parties that may have work.
    turns: VecDeque<K>,
}

struct FairQueueEntry<V> {
    party: V,
    credit: i64,
    has_turn: bool,
}

impl<K, V> Default for FairQueue<K, V> {
    fn default() -> Self {
        Self { seats: HashMap::new(), turns: VecDeque::new() }
    }
}

impl<K: Clone + Eq + Hash, V> FairQueue<K, V> {
    /// The party with this key, which is given turns until it has no more work.
    pub fn enter(&mut self, key: &K, new: impl FnOnce() -> V) -> &mut V {
        let seat = self.seats.entry(key.clone()).or_insert_with(|| FairQueueEntry {
            party: new(),
            credit: 0,
            has_turn: false,
        });
        if !std::mem::replace(&mut seat.has_turn, true) {
            self.turns.push_back(key.clone());
        }
        &mut seat.party
    }

    /// Gives the next party its turn, and returns what it spent; `None` if nobody has work. `serve` does one
    /// piece of the party's work and returns the cost, or `None` if there is no more.
    pub fn turn(&mut self, mut serve: impl FnMut(&mut V) -> Option<u64>) -> Option<u64> {
        let key = self.turns.pop_front()?;
        let seat = self.seats.get_mut(&key).expect("a turn goes with its seat");
        let mut spent = 0;
        seat.credit += QUANTUM;
        while seat.credit > 0 {
            let Some(cost) = serve(&mut seat.party) else {
                (seat.credit, seat.has_turn) = (0, false);
                return Some(spent);
            };
            seat.credit -= cost as i64;
            spent += cost;
        }
        self.turns.push_back(key);
        Some(spent)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut V) -> bool) {
        self.seats.retain(|_, seat| keep(&mut seat.party));
        self.turns.retain(|key| self.seats.contains_key(key));
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    pub fn is_empty(&self) -> bool {
        self.seats.is_empty()
    }
}
