# A cluster that was restored from a backup could not be brought back

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_cluster_that_is_restored_from_a_backup_can_be_brought_back`, `a_restored_cluster_replays_payments_and_splits_through_crashes_and_archives_on` and
  `an_archived_payment_outlives_a_parent_that_was_not_archived` on real nodes; the ledger's tests in `shard/replay.rs`; `a_new_shard_writes_nothing_until_its_split_is_archived` and
  `a_replay_does_not_take_a_lost_segment_for_the_end_of_its_stream` in the archive's.
- **Cost:** After `--accept-loss` has overridden the marks, a shard answers nothing until it has read all that every shard has archived since, and it needs every store for that. The total work is the
  number of shards times that much, and was not measured at scale. A new shard archives nothing until its source has archived the split, normally within 10 s. Log entries and checkpoints have new parts, and the audit
  has the new figure `unbacked`.

## How it showed

After the documented restore and `vouch --accept-loss`, each shard that had archived a later payment stayed stopped. Until its first upload it also gave wrong answers.
A shard that had archived nothing served at once, although payments with other homes had spent its coins.

## The cause

Nothing brought a shard up to the archive, and a shard compared itself only with its own stream.

## The fix

A shard replays the archive before it answers. These were the choices.

- **What starts it.** A flag on the replica that took the vouch would be lost if another replica were elected. So that replica moves its term to a new era, and every replica sees that in the log.
- **No cut and no new epoch.** A cut at one watermark gives a consistent ledger, but denies archived payments. We keep them all. The price is that an archived payment may have spent an output of one that was not
  archived. That output can never be spent again, and the audit [fails and shows its amount](restore-creates-money.md). The lost parent's inputs are free, as are those of any payment that no disk and no store has.
- **Each shard reads the others' streams for itself.** That repeats work, but needs no order among shards, and also serves one shard that has gone back alone. It must
  [wait for their spools](replay-misses-spooled-payments.md).
- **Splits.** A new shard could archive before its source had archived the split. No replay could have joined those two streams, so it now waits.
- **Old claims.** If one shard goes back alone, it may hold claims whose homes have long forgotten their payments. They would have stayed for ever, and stopped every horizon. The sealed files now resolve them
  (`a_claim_whose_home_has_forgotten_its_payment_is_resolved_by_the_archive`).
- **The feed.** Positions beyond the archive's end are used again. A shard remembers where and when it last resumed, and refuses a cursor that had passed that place earlier.

## Changed tests

`a_cluster_that_is_restored_from_a_backup_can_be_brought_back` only lost its marker. The function `short_lived_mints` now sets the grace period after its mints, and not before.
`a_search_by_time_skips_nothing_that_is_wanted` needs a split whose new stream has no origin. The source shard now stores that, so the test deletes it. Its assertions are the same.

## Review

An independent reviewer read the replay, the resolving of claims from sealed files, and how both meet held answers, and ran the tests of a restore together with held answers.

- **A double spend:** [the replay missed payments in other shards' spools](replay-misses-spooled-payments.md). Fixed.
- **The audit passed** with more money than was minted: it had no problem in its JSON, and exit status 0. It now fails. [The money is still created](restore-creates-money.md).
- **[A restore without the marks](restore-without-marks.md)** starts no replay, and spends a coin twice. Since fixed.
- **Claims resolved from sealed files:** nothing found, by reading. A sealed `accepted` means that the coin is spent whoever holds it now, and a release names one ticket, of a payment that has expired.
- **Changed tests:** all three are as strict. The restore test has the same assertions, `short_lived_mints` still waits for every horizon, and the search by time meets the same state of the archive.
- **Not tried:** backups with claims on real nodes, moves or joins since the backup, a store replaced during a restore, and one shard that goes back to before its own split (since tried: [it can spend a coin twice](replayed-split-makes-a-twin.md)). The simulator still has no restore.
- **Since tried, with nothing found:** `claims_that_are_open_in_a_backup_end_as_they_had_ended_since`, and `a_backup_from_before_every_shard_moved_to_new_nodes_is_restored_and_they_join_again`. Both pass at eac46144 too.
  But a claim that was granted *after* the backup [could still be used](replay-trusts-clocks.md).
- **The tests were since seen to fail** with each of these taken out: beginning the replay, the spends from other streams, ending their claims, unbacked coins, comparing a segment with the spool, the wait of a split's new shard, the search for a lost segment,
  resolving claims from sealed files, and refusing an old cursor of the feed. None of the ledger's tests noticed a split that lost its archived watermark, or a ledger time that did not leap. Each now has a test that does.
