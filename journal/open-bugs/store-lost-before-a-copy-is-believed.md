# A copy is not read if the other store is lost before the two have been compared

- **Outcome:** Partly fixed.
- **Test:** `a_complete_copy_answers_for_old_payments_if_the_other_store_is_lost_before_they_are_compared`, which is expected to fail.
- **Cost:** None.
- **Still open:** After you replace a store of the archive, a node reads it only once it has compared it with the other store. That begins a few seconds after the whole panel has opened the new store, and no alarm is raised meanwhile. If the other store is lost first, the node is as in an outage of the whole archive, and answers `archive_unavailable` for old payments, until that store is back or [replaced too](../../docs/deployment.md#the-archive). No answer is false.

## How it showed

The check against the promises broke P4b in `store-lost`. There the node had also [waited for its regular comparison](../fixed-bugs/new-store-waits-for-a-round.md), which is fixed.

## Why some wait must remain

A store that has been replaced may be a fork, written by a cluster that was started from a backup. A node that read one could call an accepted payment expired. Only the comparison with a known store tells a fork from a true copy, so without that store the node refuses.

Nor could it pass on only the acceptances that it finds there, since a fork has accepted payments of its own. A fix would take a digest of all sealed files in each shard's state, and a proof for each file in the archive, which is a new format.

If a node of the panel had yet to open the new store, the others asked it again only after 10 s. They now ask after 1, 2, 4 and 8 s first. We have not timed the gain.
