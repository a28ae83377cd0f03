# The only store that answered could go back in time together with one voter

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_reverted_leader_releases_no_rival_by_a_store_that_has_gone_back_too` and `a_reverted_leader_answers_no_stale_read_by_a_store_that_has_gone_back_too`, on bare Raft groups. Both failed without the fix.
- **Cost:** While a store is down, [an election that overwrites an entry stops a shard](overwritten-with-a-store-down.md), and a read waits for every voter. The first round after that store is back waits for one sync of the leader's log.

## How it showed

On bare Raft groups, A releases a payment with C and a mark in both stores. A is reverted, the first store loses the mark, and the second goes down. A and B elect a leader, which overwrites C's copy.
Its round passed in the first store, and counted since every voter had the marked entry. If A still led, it answered a read that lacked the payment, on B's confirmation and that store's marks.

The bare groups have no [register](../retired/replication-without-witnesses.md#missing-marks). But that goes back with its store, and rounds do not read it. We did not try this on real nodes, where a store that has been replaced is not believed at once.

## The cause

The voters made up for the store that was down only in that they all had the new entry. Nobody asked whether one of them had given up an older one, and a read did not ask them all.

## The fix

If any voter has had an entry overwritten above the released position, a term's first release needs every store. A read that has only some stores' marks needs every voter's confirmation.

A crashed leader's own entries would nearly always count as overwritten. So it now makes its [promise on disk](restart-in-an-outage.md#the-fix) as soon as a round misses any store, and not only when all are down.
Such a round releases only what every voter has, as the shortcut does. `a_shard_goes_on_with_one_store_after_its_leader_has_crashed_with_an_entry_that_nobody_else_has` shows that this crash costs nothing.

The model does not have these rules.

## Changed tests

`a_shard_goes_on_with_one_store_after_a_followers_entry_is_overwritten` is now expected to fail. Its steps and its check are the same. It then goes on to check that the wait ends when the store is back.

## Review

An independent reviewer saw each test fail without its own rule, and found the changed test as strict. On an idle shard, a read that waited for a voter or a store was not refused and raised no alarm.
It now counts as a stall, and `a_leader_says_that_a_read_waits_for_a_voter_or_a_store` failed without that.
