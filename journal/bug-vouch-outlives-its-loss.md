# A vouch for one loss of marks excused the next

- **Outcome:** Partly fixed.
- **Test:** `a_follower_does_not_excuse_a_second_loss_by_the_vouch_for_the_first` and `a_vouch_for_a_second_loss_begins_an_era_on_a_voter_that_missed_the_first`, which both failed before.
  `a_first_loss_beside_a_reverted_machine_is_not_passed_over` is their control. `a_machine_that_is_reverted_to_the_time_of_a_first_loss_does_not_excuse_a_second` is expected to fail.
- **Cost:** After an accepted loss, each lane reads a member's missing marks once a second until they are back. No format changes.
- **Still open:** After `vouch --accept-loss`, a replica does without missing marks until it sees that they are back. If it misses that, or its machine is reverted with its memory to before it, it also passes over their next loss. A coin can then be spent twice if every holder of its payment is gone or reverted with its memory. To rule that out, restart the nodes in turn once the marks are back, and discard earlier snapshots of their memory.

## How it showed

An independent reviewer of [the rule that shares an accepted loss](bug-replay-undoes-acked-payments.md) wrote this script for the simulator. It runs no ledger.

1. A shard's marks are lost, an operator accepts that, and the nodes write new ones.
2. Much later the leader and one follower release an entry.
3. The leader is lost, that follower is reverted with its memory, and every store loses the marks of both.

Without step 1 the shard waits for a vouch, and then begins an era and replays the archive. With it, the follower led and released a rival in the same era, with no vouch.
A third voter that had had no vouch in step 1 did the same once it was given one for step 3.

## The cause

A replica keeps in memory whose missing marks it may do without. It forgot a node when that restarted, or when one of its own rounds found the marks again. Only a leader makes rounds, so a follower never saw them come back.

## The fix

A replica that excuses a member's marks, or would do so on a vouch, reads them regularly in any role. A reading counts only if it began after they were found missing.

## What is left

Marks are either missing or not, so two losses look like one to a replica that has seen nothing in between. Telling them apart needs the archive to number each loss, which changes its format and was not tried.
A time limit on the excuse would stop a shard again while a node stays down, and does not help a machine whose clock is reverted too.

The fix was written by the reviewer who found the bug. A second reader, who ran nothing, found it sound: a reading counts the marks as back by the same rule as a round does.
