# A replay can refuse statuses and payments for more than 10 s

Subject: Recovery before witnesses

- **Outcome:** Fixed by [the restore](../decisions/restore.md). Nothing is replayed in place.
- **Test:** On real processes, `a_restore_keeps_payments_and_splits_through_crashes_and_archives_on`. In [the simulator](../decisions/successors-in-the-simulator.md): Fates, where a shard that lacks an entry says so within 10 s. Nothing is replayed.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_status_is_given_within_ten_seconds_however_long_the_replay`, in the ledger's tests, which is expected to fail.
- **Cost:** None.
- **What was open:** After `vouch --accept-loss`, a shard refuses statuses and keeps its claims until it has read its own stream, and refuses payments until it has read every stream. That takes longer the older the backup is, and clients that resend
  meanwhile slow it down. No answer is wrong.

## How it showed

[Removing the needless waits](../fixed-bugs/slow-replay.md) was not enough for the independent checker's two restores, which ran on three cores that other programs used by half or more. In the plain one the replay took 7 s and 20 s, and some valid spends waited for
over 10 s. With a power cut and a pause during the replay it took 25 s and 40 s, and in the second run eight statuses were refused too.

## The cause

Any stream may have spent a coin, so a payment must wait for all of them, and every shard reads them for itself. A status could come sooner, but the shard gives none until it has all of its own stream.

## Fixes to try

Give `accepted` at once for a payment that is known to be in the archive. Have each home read its stream once, and send the spends to the coins' shards, which would divide the reading by the number of shards.
