# The simulator blamed a claim when both holders had lost an entry

Subject: Testing

- **Outcome:** Fixed. The fault was in the checker.
- **Test:** `an_entry_that_is_applied_between_its_two_losses_counts_as_lost`, in the simulator.
- **Cost:** About one more run in 19,000 is excused from making progress.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found five in which a claim outlasted 10 s. We traced them at 9b92fcfe. In each, one shard has no leader, and its replicas report that they lack a marked entry.

| seed | entry | voters that ever synced it | lost first by | and then by |
| --- | --- | --- | --- | --- |
| 70007169 | 12 | n1, n2 | n2 | n1 |
| 70015324 | 187 | n1, n4 | n1 | n4 |
| 70036406 | 25 | n5, n6 | n6 | n5 |
| 70042391 | 40 | n1, n2 | n1 | n2 |
| 70051554 | 153 | n1, n2 | n2 | n1 |

The first holder lost the entry before anybody had applied it, so the checker took it for current again, and allowed a second fault. The other holder then applied the entry, and lost it too.
No voter had it any more, and [the shard was right to refuse](../limits/all-holders-lose-an-entry.md).

The checker knew of such a loss in turn, but only if nobody had applied the entry. It now also counts a holder that synced the entry, was struck, and has not caught up since.
The excuse still needs that no voter's disk could seal, and that a replica reports the loss. With this change alone, all five seeds pass at 9b92fcfe.
