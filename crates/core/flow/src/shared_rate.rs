//! A rate that is divided equally among the parties that want some of it.

use std::{collections::BTreeMap, time::Duration};

/// Each party runs up a debt for what it uses, and the rate pays off all debts in equal parts. So a party's use delays
/// only itself, and one that is alone gets the whole rate.
pub struct SharedRate<P> {
    per_s: f64,
    debts: BTreeMap<P, f64>,
    paid_until: Duration,
}

impl<P: Ord> SharedRate<P> {
    pub fn new(per_s: u64) -> Self {
        Self { per_s: per_s.max(1) as f64, debts: BTreeMap::new(), paid_until: Duration::ZERO }
    }

    /// A negative amount gives back a part of an earlier charge.
    pub fn charge(&mut self, now: Duration, party: P, amount: i64) {
        self.pay(now);
        *self.debts.entry(party).or_default() += amount as f64;
    }

    /// How long it will be until the party owes at most `allowed`, if nobody else begins or stops.
    pub fn delay(&mut self, now: Duration, party: &P, allowed: u64) -> Duration {
        self.pay(now);
        let excess = self.debts.get(party).map_or(0.0, |debt| (debt - allowed as f64).max(0.0));
        Duration::from_secs_f64(self.debts.values().map(|debt| debt.min(excess)).sum::<f64>() / self.per_s)
    }

    fn pay(&mut self, now: Duration) {
        let mut budget = now.saturating_sub(self.paid_until).as_secs_f64() * self.per_s;
        self.paid_until = self.paid_until.max(now);
        // The smallest debts come first, so that what they leave over goes to the others.
        let mut debts = Vec::from_iter(self.debts.values_mut());
        debts.sort_by(|a, b| b.total_cmp(a));
        while let Some(debt) = debts.pop() {
            let paid = debt.clamp(0.0, budget.max(0.0) / (debts.len() + 1) as f64);
            *debt -= paid;
            budget -= paid;
        }
        self.debts.retain(|_, debt| *debt > 0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_debt_leaves_others_an_equal_share_and_gets_what_they_do_not_use() {
        let (mut rate, seconds) = (SharedRate::new(100), Duration::from_secs);
        rate.charge(seconds(0), "greedy", 10_000);
        assert_eq!(rate.delay(seconds(0), &"modest", 0), seconds(0));
        rate.charge(seconds(0), "modest", 100);
        assert_eq!(rate.delay(seconds(0), &"modest", 0), seconds(2));
        assert_eq!(rate.delay(seconds(11), &"greedy", 0), seconds(90));
        rate.charge(seconds(11), "greedy", -20_000);
        assert_eq!((rate.delay(seconds(11), &"greedy", 0), rate.debts.len()), (seconds(0), 0));
    }
}
