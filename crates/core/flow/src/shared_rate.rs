//! A rate that is divided equally among the groups that want some of it, and within a group among its parties.

use std::{collections::BTreeMap, time::Duration};

/// Each party runs up a debt for what it uses, and the rate pays off all debts. So a party's use delays only itself, one
/// that is alone gets the whole rate, and no number of parties in one group can take another group's part.
pub struct SharedRate<G, P> {
    per_s: f64,
    debts: BTreeMap<G, BTreeMap<P, f64>>,
    paid_until: Duration,
}

impl<G: Ord, P: Ord> SharedRate<G, P> {
    pub fn new(per_s: u64) -> Self {
        Self { per_s: per_s.max(1) as f64, debts: BTreeMap::new(), paid_until: Duration::ZERO }
    }

    /// A negative amount gives back a part of an earlier charge.
    pub fn charge(&mut self, now: Duration, (group, party): (G, P), amount: i64) {
        self.pay(now);
        let debt = self.debts.entry(group).or_default().entry(party).or_default();
        *debt = (*debt + amount as f64).max(0.0);
    }

    /// How long it will be until the party owes at most `allowed`, if nobody else begins or stops.
    pub fn delay(&mut self, now: Duration, (group, party): &(G, P), allowed: u64) -> Duration {
        self.pay(now);
        let Some(own) = self.debts.get(group) else { return Duration::ZERO };
        let excess = own.get(party).map_or(0.0, |debt| (debt - allowed as f64).max(0.0));
        let for_group: f64 = own.values().map(|debt| debt.min(excess)).sum();
        let for_all: f64 = self.debts.values().map(|it| it.values().sum::<f64>().min(for_group)).sum();
        Duration::from_secs_f64(for_all / self.per_s)
    }

    fn pay(&mut self, now: Duration) {
        let budget = now.saturating_sub(self.paid_until).as_secs_f64() * self.per_s;
        self.paid_until = self.paid_until.max(now);
        let most = largest_part(budget, self.debts.values().map(|group| group.values().sum()));
        self.debts.retain(|_, group| {
            let most = largest_part(most, group.values().copied());
            group.retain(|_, debt| {
                *debt -= most;
                *debt > 0.0
            });
            !group.is_empty()
        });
    }
}

/// What each of the largest debts gets, if all get equal parts and the small ones leave over what they do not need. It is
/// infinite if the budget pays them all.
fn largest_part(mut budget: f64, debts: impl Iterator<Item = f64>) -> f64 {
    let mut debts = Vec::from_iter(debts);
    debts.sort_by(|a, b| b.total_cmp(a));
    while let Some(smallest) = debts.pop() {
        let part = budget / (debts.len() + 1) as f64;
        if part < smallest {
            return part;
        }
        budget -= smallest;
    }
    f64::INFINITY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_debt_leaves_others_an_equal_share_and_gets_what_they_do_not_use() {
        let (mut rate, seconds) = (SharedRate::new(100), Duration::from_secs);
        let (greedy, modest) = (((), "greedy"), ((), "modest"));
        rate.charge(seconds(0), greedy, 10_000);
        assert_eq!(rate.delay(seconds(0), &modest, 0), seconds(0));
        rate.charge(seconds(0), modest, 100);
        assert_eq!(rate.delay(seconds(0), &modest, 0), seconds(2));
        assert_eq!(rate.delay(seconds(11), &greedy, 0), seconds(90));
        rate.charge(seconds(11), greedy, -20_000);
        assert_eq!((rate.delay(seconds(11), &greedy, 0), rate.debts.len()), (seconds(0), 0));
    }

    #[test]
    fn a_crowd_takes_only_its_groups_part_and_gets_what_the_other_group_does_not_use() {
        let (mut rate, seconds) = (SharedRate::new(100), Duration::from_secs);
        (0..50).for_each(|party| rate.charge(seconds(0), ("crowd", party), 1000));
        rate.charge(seconds(0), ("alone", 0), 500);
        assert_eq!(rate.delay(seconds(0), &("alone", 0), 0), seconds(10));
        assert_eq!(rate.delay(seconds(4), &("alone", 0), 0), seconds(6));
        assert_eq!(rate.delay(seconds(105), &("crowd", 7), 0), seconds(400));
    }
}
