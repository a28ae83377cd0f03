# A store that had been replaced went unread until the next regular comparison

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_store_that_was_replaced_is_believed_without_waiting_for_the_regular_comparison`, on real nodes.
- **Cost:** While a new store is being compared, a node's regular comparison may list the stores at the same time.

## How it showed

The check against the promises broke P3b and P4b at b0e33be2, in `store-lost`. The first store was lost, a zone restarted, and the operator put a copy of the second store in its place. The second was lost 16 s later.
One node of six had yet to believe the copy. It refused 273 statuses with `archive_unavailable`, and its shards answered nothing for 10 s. No answer was wrong.

## The cause

A node believes a new store once the whole panel has seen its probe there, and a comparison with a known store has shown that it is no fork. That comparison was made only at the start of a round of the regular one.
A round pauses between its requests. On a node of the first shard, the marks alone take 1.6 s for each node of the cluster, so a round took about 17 s here and would take minutes with a hundred nodes.

The logs do not show why that node missed its first round. Most likely it confirmed the copy just before the other restarted node had opened it, so the whole panel saw its probe only at the next check, 10 s later. That race is old, and earlier runs had won it.

The 10 s without answers were the wait for a store to be confirmed, which [now ends after 3 s](claims-beside-copied-stores.md) beside a copy.

## The fix

[New stores are compared](../../crates/server/archiver/src/compare.rs) by a task of their own, which looks for them every second. What a store must show to be believed has not changed. The node also logs when it has passed.

A [shorter time](../open-bugs/store-lost-before-a-copy-is-believed.md) remains in which the other store must not be lost.

## Review

An independent reviewer read the change, ran nothing, and found no fault. The conditions for belief are the same, and the candidates are still checked again after the comparison. The regular comparison, which may now run at the same time,
never copies from a store that is not believed, so it cannot hide a fork. A store stays a candidate until its next check ends, so it may be compared, and logged as having passed, more than once.
