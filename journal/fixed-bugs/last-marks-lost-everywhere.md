# Nothing notices if every store loses the last second's marks

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). No store holds the only copy of a mark. If two witnesses go back as well, it is [the case in which everything does](../limits/everything-goes-back.md).
- **Test:** On real processes, `old_nodes_and_one_old_witness_refuse_beside_an_earlier_copy_of_the_marks`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Shown impossible.
- **Test then:** `the_loss_of_the_last_write_from_every_store_is_noticed` and `the_loss_of_all_that_the_last_round_wrote_is_noticed`, which are expected to fail.
- **Cost:** None.
- **What was open:** If every store loses a node's last writes, of up to a second, those marks are not reported missing. If a majority of a shard's disks also go back to before them, an acked payment can be lost unnoticed.

## Why no fix is possible

[The register](../fixed-bugs/restore-without-marks.md) says how far a folder had got a second ago. Stores that lose all that a node has written since some moment are, byte for byte, as a power cut at that moment would have left them.
With disks from that moment too, it is the case in which [everything goes back](../limits/everything-goes-back.md).

## The attempt that failed

We let each round raise the register after it had written its file. That showed the loss of the newest file alone, and the first test passed. The second still failed, since a store that loses a round's file can lose its entry in the register too.
The same goes for any further copy, whether it is written after the file or beside it.

It also made a worse loss likelier, so we did not keep it. With two writes in a row, a store whose writes take 200 ms no longer takes part in rounds, and `a_slower_store_is_waited_for_and_one_that_hangs_only_once` failed.
Answers would then have [a mark in one store](../limits/mark-in-one-store.md), and [none at all](outage-forgotten.md) if both took 250 ms.
