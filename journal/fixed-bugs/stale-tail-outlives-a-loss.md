# After an accepted loss, a deposed leader accepted payments that had been rejected

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `payments_that_a_deposed_leader_never_committed_do_not_outlive_their_archived_rivals` on real nodes, the ledger's tests in `shard/undo.rs`, and the scripts in `old_starts/old_tails.rs`.
- **Cost:** A replay may undo an acked payment that no store has, if it was released in about the last 200 ms of the surviving log, and [another leader has followed](replay-undoes-acked-payments.md). The feed gives nothing
  from a shard's spool while its own stream is replayed. An entry that moves the ledger time and has writes is 9 bytes longer, and a shard that falls idle makes one more entry. Entries and checkpoints have new parts.

## How it showed

The independent checker cut off a zone that led some shards, so that its logs ended in entries that were never committed. The others went on, and were then lost or put back on old disks. After `vouch --accept-loss` the first zone
won the elections, and committed those entries. They accepted a payment that had been rejected, under a serial that the archive had given to another. The feed gave it. The replay stopped with `archive_mismatch`,
the other shards waited for that one, and nothing was acked again.

## The cause

Raft lets a leader commit the end of its log, since a majority would remember any other entries at those indexes. An accepted loss gives that up, but the replay took the state at the era's first entry for a prefix of the lost history.
And releasing that entry released all before it.

Reading showed three more faults with the same cause.

- If the rival has another home, the shard's own stream contradicts nothing, and both payments would have stayed accepted.
- Those entries also move the watermark, from which the replay reads the other streams. It could have passed over a spend.
- If they hold a split, the new shard has no marks and no era. It would have served at once, with coins that the lost history had spent.

## The fix

The replay undoes payments from the end of the spool, through the log. So it does not matter which replicas had applied them, and a new leader can go on at any step.

- **What goes.** All from the first record that the archive contradicts. Beyond the archive's end, all that the log does not note as released, unless the marks show that no other leader has followed.
  In that case the lost history had the same entries, and they may hold the only copy of acked payments. The other streams are read from that note on.
- **Nobody sees them.** While a shard replays its own stream, only what is trimmed counts as released for the feed and for statuses. A follower that catches up hears of no release until it is sent the era's first entry.
- **Rows and pages.** The state goes on under a new [author](rows-of-a-lost-history.md), so an undone row does not count when its serial is used again. A full page is never rewritten: only its summary ends earlier.
- **Splits.** A replica that learns of the accepted loss drops a split that it does not know to be committed. The new shard of one that was applied waits for the source's replay, and then begins an era.
  [It waits for ever](applied-split-stops-the-replay.md) if the archive contradicts the split.
- **Moves** need nothing new. One that was begun in those entries goes ahead.

Cutting the log at the commit index was not tried. It would drop acked payments whose commit a follower had not heard of, and would not reach entries that were applied and never released.

The marks are compared by term where they lie beyond the log. So they do not show a twin that has led the same term, and only the archive's records then undo anything.

The test on real nodes failed without the fix: its feed never became complete. Six of the ledger's tests and three of the scripts fail when the parts that they test are switched off. The checker's schedule now ends its replay,
and so does one with splits in the lost history and a power cut after the vouch. All that it still finds there follows from the accepted loss, or from [archived payments whose parents were lost](restore-creates-money.md).

## Changed tests

`a_segment_that_contradicts_the_spool_is_not_replayed` expects the position of the contradiction, where it expected `None`.

## Review

An independent reviewer read the change, and ran its tests. They found no way to an undo without an era, and none to an era without an accepted loss of the shard or of its source. An undo stops at the spool's front, and the stream is
read to its end before the shard resumes, so no archived payment is lost. An input that an undo frees is deleted again in the second pass, if a rival has spent it. They found [one case](second-restore-skips-spends.md) in which that pass began too late.

Two narrow cases were seen by reading, and not run. A replica that knows a split to be committed stops as another history, if the two others drop that split and elect a leader. And a replica that applies an old split only after its
source has begun an era takes the new shard into an era too, although that shard may have lost nothing.

The changed test is as strict: it still demands that no write is made, and now also the position.
