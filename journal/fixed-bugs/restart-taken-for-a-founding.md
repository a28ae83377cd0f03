# A node that had run was taken for a founder, and did not start without the archive

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `a_node_that_has_run_is_not_taken_for_a_founder_in_an_outage`, which fails without the fix.
- **Cost:** None.

Our CI found it on crowded cores, where `nodes_that_restart_together_go_on_while_every_store_is_down` failed once. A node was killed half a second after its first start, when it had taken part in payments. It then exited with "cannot use the archive".

A founder must find a store, since a wrong path is the likely cause. A node counted as one until it had saved a newer view, which it does at most once a second. It now also needs a disk without replicas. A founder that is refused stores none, so it is refused again.

## A second flake in that run

`spools_are_read_from_their_pages_…` salvaged 260 payments, and expected 270. A shard's first upload is due at once, whatever the interval. By our reading, it had come late and archived the first ten.
The test was wrong to assume otherwise. It and the other tests that need unarchived payments now wait for each shard's first upload before they pay. Their assertions are the same.
