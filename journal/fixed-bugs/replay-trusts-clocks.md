# A replay judged by its clock whether other shards had spent its coins, and they were spent again

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_shard_whose_clock_is_behind_still_waits_for_a_payment_in_another_shards_spool`, on real nodes. In the ledger's tests, `a_commit_that_rests_on_a_forgotten_claim_is_refused_after_the_replay`,
  `a_fence_is_set_only_once_the_spool_has_all_of_the_stream_and_makes_an_upload_due` and `a_replay_stops_waiting_for_records_that_the_other_shard_has_lost_in_its_turn`.
- **Cost:** A replay must reach the leader of every shard, and not only the archive. Each fence makes the attempts that are under way at that shard begin again, and may add one small segment.
  There is a new write and a new reply, so the wire and storage formats have changed.

## How it showed

One node of two went back to a backup, with its clock ten minutes behind. A payment in the other node's spool had spent one of its coins. After the replay that coin was accepted a second time.

Reading the code showed a second way. A validator is granted a claim, and its Commit is delayed. The coin's shard loses the claim, replays, and lets a rival spend the coin. The home then accepts the Commit.
This was shown only on the ledger's state machines.

## The cause

The replay [read each stream until its watermark had reached the reader's clock](replay-misses-spooled-payments.md). With a slow clock, an old watermark passed for a new one.
And nothing told the other shards that claims had been lost.

## The fix

The shard asks. It sends each stream's shard a `Fence`, which that shard logs. The fence keeps earlier attempts from using their claims. The reply has the end of the spool at that
entry, and the stream is read up to that position. A shard takes fences as soon as its own stream is replayed, so shards that replay together do not wait in a circle.

If the records do not arrive, the fence is repeated every 5 s, and the earliest position counts. The other shard may have lost them in its turn.

At first the fence raised the floor to a new ticket, and tickets come from clocks. It now [changes a token](late-commit-passes-the-fence.md).

## Changed tests

`a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard` cut the restored node off from a founder that had stayed up. Its replay now never ends in that state, so the test would have shown nothing. Now both founders go back, and only the node
with the true new shard is behind the cut. The assertion is the same, and without [that bug's fix](replayed-split-makes-a-twin.md) the coin was still spent twice.
With it the second shard cannot answer its own fence, so the test goes on once the replay has ended or the alarm says why it waits.

`a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive` is unchanged, but the fence now hurries the upload that it holds back. With only the wait removed, that test passed, and the one with the slow clock failed.
With the hurry removed as well, both failed.

The simulator now follows streams and fences as a node does. It used to read all segments at once, and wait for nothing.

## Review

An independent reviewer read the fence against splits before and after it, provisional shards, lost and copied replies, new leaders, and two shards that replay at once. They closed [the late Commit](late-commit-passes-the-fence.md), and found
[a double spend through two restores](given-up-payment-returns.md), which the fence did not cause.

- `a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive` had become weaker. It now blocks the home's stream, so the fence is answered and the upload still does not come. With only the wait removed, it fails again.
- `a_shard_that_replays_its_split_behind_a_cut_makes_no_second_new_shard` is as strict, by reading: a second shard that is not held can reach every other one, and so ends its replay. It takes over 90 s because that shard rightly never answers, and
  the client waits for its whole deadline. So does `a_restored_shard_refuses_a_spent_coin_although_the_marks_are_lost_too`. Both are unchanged, since a shorter deadline would be less strict.
- The simulator is stricter than it was, but it has its own copy of the node's reading loop, without the search by time. Only the cluster tests run the real one.
