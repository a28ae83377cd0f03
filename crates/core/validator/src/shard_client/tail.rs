//! Finds out whether the last calls to a shard were lost, when no later one is there to pass them over.
//!
//! The shard may only have stalled, and copies of them all would then add to its queue. So only the newest write is repeated, as a
//! *scout*, and its reply passes the others over. TCP's tail loss probe reasons in the same way.

use std::{collections::BTreeMap, mem::take, time::Duration};

use tollgate_topology::Now;

use super::ShardClient;
use super::calls::RequestKind;
use crate::health::PASSED_OVER_BY;

/// By then a dead relay is no longer used. It doubles with each scout that is lost. A scout goes sooner if a probe shows that the way works again.
const SCOUT_AFTER: Duration = Duration::from_millis(300);

impl<T: Copy> ShardClient<T> {
    pub(super) fn send_scouts(&mut self, now: Now, wanted: impl Fn(&T) -> bool) {
        let back = self.healths.iter_mut().filter_map(|(&group, it)| take(&mut it.is_back).then_some(group));
        let back = Vec::from_iter(back);
        if self.calls.singles.is_empty() {
            return;
        }
        let mut has_later_call = vec![false; self.map.routes().len()];
        for group in self.calls.owed_in_batches(now, &self.batches) {
            has_later_call[self.map.position(group.first())] = true;
        }
        // For each other shard, when it was last sent a call that it owes, and the newest write among those.
        let mut tails = BTreeMap::new();
        for (place, call) in self.calls.singles.iter().filter(|(_, call)| !call.parked) {
            let (Some(since), Some((_, group, ..))) = (call.owed_since, call.sent_to) else { continue };
            if has_later_call[self.map.position(group.first())] {
                continue;
            }
            let ((latest, write), own) =
                (tails.entry(group).or_insert((since, None)), Some((since, call.number, place)));
            *latest = since.max(*latest);
            if own > *write
                && RequestKind::of(&call.request.op) == RequestKind::Write
                && wanted(&call.purpose)
            {
                *write = own;
            }
        }
        for (group, (latest, write)) in tails {
            let Some((.., place)) = write else { continue };
            let losses = self.calls.singles[place].losses;
            let wait = match back.contains(&group) {
                true => PASSED_OVER_BY,
                false => SCOUT_AFTER * 2_u32.saturating_pow(losses),
            };
            if self.quick.contains(&group) && now >= latest + wait {
                self.resend(now, place);
                let scout = &mut self.calls.singles[place];
                (scout.losses, scout.is_scout) = (losses + 1, true);
            }
        }
    }
}
