//! Checks that on a healthy cluster a valid spend of a coin is decided within 10 s, whatever rivals are sent meanwhile.
//!
//! The module `claims` checks how long a claim lasts once its clients have gone. Here the rivals keep retrying, and
//! what is measured is how long the owner cannot use the coin.

use std::time::Duration;

use tollgate_payment::{ClientRequest, Input, Payment};

use crate::workload::Contest;
use crate::world::World;

const DECIDED_WITHIN: Duration = Duration::from_secs(10);
/// The longest delay that comes with a `retry`, short of a full ledger.
const LONGEST_RETRY_DELAY: Duration = Duration::from_millis(200);

impl World {
    /// # Panics
    /// If the owner waits for too long, or anybody is told that a shard has no majority.
    pub fn contest_coins(&mut self) {
        // Clients retry only when this function makes them.
        self.clients.paused = true;
        let (spent, unspent): (Vec<_>, Vec<_>) =
            self.ledger_checker.coins().partition(|(_, is_spent)| *is_spent);
        let [spent, unspent]: [Vec<Input>; 2] =
            [spent, unspent].map(|coins| coins.into_iter().map(|(coin, _)| coin).collect());
        let Some(Contest { coins, doomed, valid }) = self.workload.contest_for(unspent, &spent) else {
            return;
        };

        let (gap, is_eager) = (self.rng.millis(5.0..=300.0), self.rng.chance(0.3));
        let owner_starts = self.event_queue.now() + self.rng.millis(50.0..=2_500.0);
        let (told_no_majority, mut next_try, mut calls) =
            (self.clients.told_no_majority, owner_starts, Vec::new());
        while !self.ledger_checker.was_spent(coins[0].coin, self.ledger_checker.moment()) {
            let now = self.event_queue.now();
            if now >= owner_starts + DECIDED_WITHIN {
                self.fail(&format!(
                    "doomed rivals kept {} from its owner for {DECIDED_WITHIN:?}",
                    coins[0].coin
                ));
            }
            let rival = self.rng.try_pick(&doomed).expect("there is at least one");
            self.submit_anywhere(rival);
            if !is_eager && calls.iter().any(|call| self.clients.calls.contains_key(call)) {
                next_try = now + LONGEST_RETRY_DELAY;
            } else if now >= next_try {
                calls = valid.iter().map(|payment| self.submit_anywhere(payment.clone())).collect();
            }
            self.run_until(now + gap);
        }
        while !self.clients.calls.is_empty() {
            self.run_until(self.event_queue.now() + LONGEST_RETRY_DELAY);
        }
        assert_eq!(
            self.clients.told_no_majority, told_no_majority,
            "a healthy cluster answered `no_majority`"
        );
        self.note("script: a coin was spent amid doomed rivals");
    }

    fn submit_anywhere(&mut self, payment: Payment) -> u64 {
        let server = self.any_running().expect("the cluster is healthy");
        self.call(server, ClientRequest::Submit(payment))
    }
}
