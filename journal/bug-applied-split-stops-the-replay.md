# A replay stops at a split that was applied, and that the lost history never had

- **Outcome:** Not reached.
- **Test:** `a_replay_ends_although_the_archive_contradicts_a_split_that_was_applied` and `a_replay_ends_although_a_payment_before_an_unarchived_split_is_not_known_to_be_released`
  are expected to fail.
- **Cost:** None.
- **Still open:** If a replica has applied a split that its group went on without, and leads after `vouch --accept-loss`, the replay stops with `archive_mismatch`. It can also stop if the surviving log ends within about 200 ms of a split that is not archived. Both halves then answer nothing, and other shards' replays wait for them.

## How it showed

By reading, in the fix for [the end of a deposed leader's log](bug-stale-tail-outlives-a-loss.md). The split must have been committed and then forgotten, which takes an earlier false vouch or accepted loss.
Or else the replica must restart between two elections of the new era, which brings back a split that it had dropped.

The replay also stops if a payment that it must undo comes before a split that the archive lacks. That needs no earlier fault, but the log must end within about 200 ms of that payment's release, with the split applied and never archived.

## The cause

A replay undoes payments, but the coins of a split have gone to another Raft group, and nothing merges two groups. The new shard holds no election meanwhile if its split was not known to be released, so it gives no wrong answer.

## A fix to try

Put each replica back on its last checkpoint before the split, which the new shard pins only until it has a checkpoint of its own. A new shard that awaits its split would have to write none.

For the second case alone, a leader could hold back writes until all are released, and only then propose the split. The split would then count as the note of their release. Every split would pause its shard for that long.

It is not safe simply to keep the payments before an applied split. The split shows that they were committed, but not that they were released. A majority may have forgotten them unnoticed, and let rivals spend their coins.

## Review

An independent reviewer read the second test. It has no clock or chance in it, and gives the replay as many steps as the tests in which it ends. Outside its marker, it checks that a replay which has stopped leaves the split in doubt.
