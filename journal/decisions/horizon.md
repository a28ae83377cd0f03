# The horizon

Subject: Time and expiry

- **Decision:** History is kept in runs grouped by expiry, and a checkpoint's horizon frees them. The directory relays the lowest expiry with which every shard has finished. Below the horizon, only sealed files answer.
- **Status:** In use. [The architecture](../../docs/architecture.md#the-horizon) describes it. The number of groups has since been [fixed at 128](scattered-expiries.md).
- **Key figure:** With one-minute expiries at 2,000 payments a second, a node's history stayed at 20 MB from the fifth minute to the sixteenth.
- **What lost:** The merge thread with its tiers and pacing; freeing history when the horizon is applied; a logged target. The
  alternatives were rejected by argument, and not built.

## The problem

A row and its filter entry stayed for good, so at the peak rate the filters outgrew the coins in five days, and restarts and moves grew with the ledger's age.

## When a row may go

The first idea was to free a row when the replica applies the horizon. That is wrong. A restart replays the log from the last checkpoint, and the log may hold two Commits of one mint,
of which the second was refused only because the row was there. So the horizon that counts is the one in the checkpoint's header. It must also be the lowest of all checkpoints whose range
overlaps, since a split's source replays the new shard's range until it has a checkpoint of its own. The simulator plants the first idea as `forget-unsaved`.

One node's shards checkpoint at different times, and share the runs. Three ways to deal with that:

| option | trouble |
| --- | --- |
| One horizon for the node, the lowest of its shards' | One quiet shard with a large state pins the history of all the busy ones, or has to checkpoint every few minutes. |
| Runs for each shard | A flush makes a file for each shard and group: thousands, if clients scatter their expiries. |
| **Range deletions with an expiry bound** | None found. They existed already, for shards that move away. A run goes when at most a quarter of it is left, so a quiet shard costs only its own rows. |

## Whether to merge at all

With one lifetime for all clients, a group has a few dozen runs and needs no merging. But a client who spreads expiries over the hour makes every flush write 57 files, and every group collect
one from each flush of that hour. So runs under 32,768 rows are merged, eight at a time. That is about the size of a flush, so it runs on the thread that writes flushes. The merge thread, its pacing,
and the rule for a range that is forgotten during a merge are gone. Such a client still costs two syncs for each of those files.

## How shards learn the target

The horizon must stay below every open claim anywhere, so it needs a minimum over all shards. Shards could ask each other, at a cost that is quadratic in their number. But every lane already
reports to the directory, and a shard's "finished below" can never become false. So the directory keeps the reports in memory only, and a stale or deposed one can only be too cautious.
Two details matter. The reports must cover the whole range of IDs, or the new shard of a split that has yet to report would be passed over. And the spool counts in the report, which keeps a new
shard from sealing IDs whose payments still wait in its source's spool, with no message between the two.

The price is that one shard without a majority, or one spool that cannot upload, stops every horizon. That costs 42 bytes for each payment meanwhile, and raises an alarm. [The wait has since been limited](../fixed-bugs/stalled-shard-stops-horizons.md) to half an hour.

Sealing and raising could have been two logged values. One is enough, since sealing twice is harmless.

## The step

An archive's period is fixed for its life, but tests need steps of seconds and a real cluster wants few files. The period is therefore 4 s, and the usual step is the next span, 64 s, which is
one file. The one setting, `horizon_grace_s`, chooses between them. A step of 256 s would make a quarter of the files, but with
its grace the history would take nearly ten minutes to level off.

## What it holds

Three nodes on one busy machine ran `tollgate bench --workload pairs --coins 200000 --rate 2000 --expire-after 60`, with `checkpoint_after=4MiB`. These are one node's means.

| minutes | resident memory | history on disk | history written |
| --- | --- | --- | --- |
| 5 to 10 | 267 MB | 20.0 MB | 87 bytes a row |
| 11 to 16 | 272 MB | 19.7 MB | 86 bytes a row |

We expected each row to be written once, which is 40 bytes. It is written twice here, because every checkpoint flushes a small run and those are merged. Only runs of 32,768 rows or more escape that.
The machine was too busy for CPU time to mean anything.

## Old parents

Telling "spent" from "never existed" for a coin whose parent is forgotten would need the archive on the payment path. Both are final, since a parent below the horizon can no longer be accepted,
and the code `spent_or_missing` is true of both.

## Reading a payment back

Responses are small values that are copied and grouped on the hot path, so a whole payment is not one of them. A look-up is a status query, followed by a read that never enters a lane's batches.

## What a review found

Each of these has a test that failed first.

- **A checkpoint rolled back over freed history went unnoticed.** The log can reach back one checkpoint, so the node would have started, and replayed without the rows that refuse a repeated mint.
  The record belongs in the history's manifest, since that is written together with the freeing. The log's saved state was the other candidate, but it is synced on another queue.
- **Overload stopped the archive's answers altogether.** One timeout covered both the wait for a turn and the read, so in a long queue each read began just before it was cancelled.
  With reads of 100 ms and five times the capacity, 200 began and 24 finished, about those of the first 2.5 s. A directory answers too fast to show this. The wait now has a limit of its own.
- **A payment accepted before a split could not be read back** until the source's spool was uploaded, so for a whole outage of the
  archive. The home's node now looks in the spools of the shards that the home was split from.
- **A node kept the rows of ranges that had left for longer than before.** The test that forgets 7/8 of its rows had been changed to 15/16, to fit a threshold of one eighth. The test is back as it was, and the threshold is a quarter.
- **The fault checker excused a false `spent_or_missing`** if the coin's parent expired at any later time. It now requires that the parent had expired when the answer came.

## In detail: reading below the horizon

A node reads the archive on a runtime of its own, 16 reads at a time and at most 2,000 a second. Clients take turns, and a request beyond that rate is delayed, past the usual deadline if need be. So a flood of old or invented
IDs delays the same client's requests about old payments and its reading back of whole ones, but no payment and no other client. A stream with 16,384 unanswered look-ups is not read further.
A request is told `archive_unavailable` if its read fails, or if no read has succeeded for 2.5 s. It is told `rate_limited` if its client has 262,144 waiting at the node, or has as many waiting at one lane as are still free of 524,288 ([why](../../journal/fixed-bugs/many-old-statuses-at-one-lane.md)).
Status queries on streams are [held back](../../docs/overload.md#admission) before that.
All requests within one row group share a read, so a retry keeps the place of the attempt that was given up.

## In detail: how the horizon moves

1. Each shard's leader reports to the directory the expiry below which it has **finished** with every payment. That is the lowest of its ledger
   time, the expiries of the payments that hold claims on it, and the expiries in its spool. A shard refuses expired Claims and Commits, so such a report stays true for good.
2. The directory takes the lowest of all shards, subtracts `horizon_grace_s` (120 s, set with `tollgate configure`), and rounds down to a step of 64 s, or of 4 s if the grace is shorter
   than 64 s. It sends this target with every answer to a report, and logs nothing. If a lane has heard no higher one for 15 times the grace and 6 s more, its leaders [go by their own progress](../fixed-bugs/stalled-shard-stops-horizons.md#the-fix).
3. A leader reads the IDs between its horizon and the target from its history, and **seals** them into the archive, at most about 262,000 to a file.
   A step is divided by the first eight bytes of the IDs, since a client could give millions of payments the same first four.
4. When its whole range is sealed, and a majority of the shard's voters have seen each file, it logs the new horizon.
5. Once a replica has a checkpoint with that horizon, its node deletes the history below it. Until then a restart would replay entries that need those rows.
   A shard too quiet to need a checkpoint takes one when its horizon has moved by an hour.
