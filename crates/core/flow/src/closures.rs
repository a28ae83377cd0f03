//! Which payments a validator cannot serve just now. The node refuses those before it checks their signatures.

use std::collections::BTreeMap;

use tollgate_payment::{Expiry, Retry};
use tollgate_topology::{ClientId, IdRange};

use crate::Cause;

/// The closed shards, in ID order.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Closures(Vec<Closure>);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Closure {
    pub range: IdRange,
    pub to: ClosedTo,
    pub answer: Retry,
    /// What to count, if the answer is `overloaded`.
    pub cause: Cause,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClosedTo {
    All,
    /// Only to these clients' payments, from these [expiries](crate::Line::cutoffs) on.
    Latecomers(BTreeMap<ClientId, Expiry>),
}

impl Closures {
    /// What stops a payment that needs the shards with these prefixes, if one is closed to it.
    pub fn refusal(
        &self,
        client: ClientId,
        expiry: Expiry,
        mut prefixes: impl Iterator<Item = u32>,
    ) -> Option<&Closure> {
        prefixes.find_map(|prefix| {
            let closure = self.0.get(self.0.partition_point(|it| it.range.last < prefix))?;
            let applies = match &closure.to {
                ClosedTo::All => true,
                ClosedTo::Latecomers(cutoffs) => cutoffs.get(&client).is_some_and(|&from| expiry >= from),
            };
            (applies && closure.range.contains_prefix(prefix)).then_some(closure)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Closure> for Closures {
    fn from_iter<T: IntoIterator<Item = Closure>>(closures: T) -> Self {
        let mut closures = Vec::from_iter(closures);
        closures.sort_unstable_by_key(|it| it.range.first);
        Self(closures)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_payment::RetryReason;

    use super::*;

    #[test]
    fn a_long_line_turns_away_only_its_own_clients_later_payments() {
        let (range, answer) = (IdRange { first: 10, last: 19 }, Retry::new(RetryReason::Overloaded, 200));
        let to = ClosedTo::Latecomers([(ClientId(1), Expiry(7))].into());
        let closures = Closures::from_iter([Closure { range, to, answer, cause: Cause::SlowShard }]);
        let refusals =
            [(1, 7, 10), (1, 6, 10), (2, 7, 10), (1, 7, 9), (1, 7, 20)].map(|(client, expiry, prefix)| {
                closures
                    .refusal(ClientId(client), Expiry(expiry), [0, prefix].into_iter())
                    .map(|it| it.answer)
            });
        assert_eq!(refusals, [Some(answer), None, None, None, None]);
    }
}
