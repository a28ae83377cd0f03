# A working archive counted as out, as it did just after a start

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_node_that_starts_before_its_peer_does_not_take_the_archive_to_be_out` and `a_node_that_must_confirm_its_stores_again_does_not_take_the_archive_to_be_out`, on real processes.
  `rounds_that_fail_or_are_late_beside_a_working_archive_open_no_shortcut` and `a_round_is_not_late_while_its_thread_does_not_run`, on bare Raft groups.
  `an_exchange_that_needs_every_store_tells_of_the_first_and_waits_once_for_one_that_hangs`.
- **Cost:** A leader answers nothing while its stores take probes and await confirmation. If other nodes cannot use those stores, that lasts [until they repeat an objection after 3 s](claims-beside-copied-stores.md). After a start beside stores that hang, it lasts 2 s.
  While one of a lane's shards needs every store or searches the marks, the lane's other answers wait with it: for up to 3 s in each round beside a slow store, and once beside one that hangs.

## How it showed

`a_shard_whose_clock_is_behind_still_waits_for_a_payment_in_another_shards_spool` spent its coin twice in one run on a loaded machine. It kills a shard's only node two seconds after a start, and the restored disk met no later mark.
That run's log does not say whether the archive was out, and we did not reproduce the double spend. But without the fix, the two tests on real processes show lanes that take two working stores to be out.

In that run the only voter had also kept its right to the shortcut through the restart, which is [a bug of its own](stale-proof-of-a-run.md).

## The cause

A lane counted every failed or late exchange towards an outage, and then [answered without a mark](outage-forgotten.md). These kinds are not the archive's doing. We found all but the first by reading.

1. Every round fails until other nodes have confirmed a store. A peer that starts a little later is enough.
2. So it does when the node's probes have changed, as after a revert of its machine, until the next check.
3. A start may not write while its node's earlier marks are missing.
4. A shard that lacks a voter waits for every store, and made the lane's exchange late although one store had finished.
5. The search for a shard's holders reads every node's marks, and was timed as part of the exchange.
6. The thread that makes the exchanges may not be running, while the lane is.

## The fix

The node tells the lane as soon as it knows that some store works, and the rest of that exchange counts as neither failed nor late. The first two kinds (then `crates/server/node/src/archive/awaited_stores.rs`) have a limit,
since a store that takes this node's probe may be down for the nodes that must confirm it, or be a copy. Nodes that merely do not answer do not use that limit up.

The fourth kind would then have held the lane's other shards for 3 s in every round. So a store that has outlasted that wait is left out until it has answered the regular write of marks.

For the sixth, the task of a round notes the time every 25 ms, and the lane counts no tick while that is over 100 ms old. No test starves the thread of a real process, and none shows that a node reports the kinds from the third to the fifth.

An exchange that really takes half a second in every store still counts, whether a store, a connection or a busy machine is to blame. That is part of [the open bug](outage-forgotten.md).

## Changed tests

That test and `a_shard_that_goes_back_alone_waits_for_payments_that_other_shards_have_yet_to_archive` had been made to wait for a mark before the kill, which hid this bug. The wait is gone, and they are as they were before.

## Review

An independent reviewer read the fix and found no fault. The two tests are stricter without the wait.
