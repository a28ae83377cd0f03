# A restore can leave more money than was minted

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). It drops an orphan, or the issuer mints its cover.
- **Test:** On real processes, `an_orphan_is_dropped_and_may_be_sent_again_with_its_parent` and `a_cover_keeps_the_orphan_and_bars_its_parent`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_restore_creates_no_money`, which is expected to fail. `an_archived_payment_outlives_a_parent_that_was_not_archived` checks that the audit fails.
- **Cost:** None.
- **What was open:** After `vouch --accept-loss`, a payment that no disk and no store has is lost, normally one of the last 10 s. If a surviving payment has spent one of its outputs, the ledger holds that much more than was minted.
  The audit then fails and names the amount, until the lost payment is accepted again, which it cannot be once it has expired or its inputs are spent.

## The cause

Shards upload at different moments, so the archive can hold a payment and lack its parent. [The replay](../fixed-bugs/restore-has-no-way-out.md) keeps every archived payment, and the parent's inputs are free again.

## Attempts that failed

We held uploads back until the parents had left their shards' spools, in two ways. The second is the commit "Try holding back each payment until its parents are archived". Both ran on real nodes, on a busy machine.
The first load was a chain of 100 payments that alternated between two shards. In the second a parent's shard was killed before its upload, and a sound shard had the child and then accepted 20 unrelated mints.

| uploads | the chain is archived after | in files | records in the sound shard's spool after 30 s |
| --- | --- | --- | --- |
| as they are | 10 s | 2 | 0 |
| a segment waits for all its parents | never: nothing had moved after 75 s | | 21 |
| a segment ends before its first orphan | 22 s | 100 | 21 |

- **Whole segments deadlock.** A parent is earlier than its child, but each of two segments can hold a parent of the other.
- **Shorter segments need a file for each link,** one after the other. The chain was accepted in under a second, so one client could outrun the archive and fill the disks.
- **A shard that is down stops the sound ones' uploads,** since a stream keeps its order. A restore would then lose all that they had accepted since, in place of 10 s.

## What else cannot work

Suppose that a child is acked on a sound shard, and that the parent's home then fails for good before its upload. The outputs must be spendable at once, so that can always happen. Now the child is either kept or undone.
Keeping it creates money unless the parent is known. Undoing it loses an acked payment of a shard that lost nothing, and everything that descends from it. That holds for every order of uploads, and for a cut at one watermark.
If only the parent's shard goes back, the child is not even replayed: it is live.

So a fix must copy the parent to the child's shard before the ack. The parent alone is not enough, whether it is archived or only its inputs are kept spent, since its own parents may be lost as well. It takes every ancestor that is not yet
archived. In a chain that is the whole chain, and in an outage of the archive it has no bound. Shards would come to store and log each other's traffic, which is what sharding is there to avoid. We did not build that.

A shorter `archive_interval_s` makes the window smaller.

## Review

An independent reviewer checked the argument, repeated none of the measurements, and found no cheap cure.

- Freezing the outputs that have no backing is the same as undoing the child. They are acked, may be spent already, and are mixed with sound money after one more payment.
- A child that names its parent's inputs mends one generation, and nothing if the parent is a mint.
- The argument assumes that outputs are spendable at once, and that payments go on while the archive is down. Refusing a claim until the coin's parent is archived would keep such a child from being accepted. It would break both of those promises,
  and each step of a chain across shards would wait for an upload. It was not built, so the outcome is not "Shown impossible".
- `a_restore_creates_no_money` deletes the parent's segment after it was archived. So no order of uploads could pass it, and a fix of that kind needs a test that blocks the upload instead.
