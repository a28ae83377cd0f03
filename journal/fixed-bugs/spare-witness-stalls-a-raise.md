# While every store is down, a spare witness stops an upgrade half way

Subject: Upgrades

- **Outcome:** Fixed.
- **Test:** `sound_nodes_can_raise_the_format_of_a_spare`, in the witness.
- **The bug:** If a witness that no shard uses has restarted while every store is down, `tollgate upgrade` begins to raise the format and cannot finish. Payments go on. Repeat the command once the stores are back.

An independent tester of our fixes (a model) upgraded a cluster with four witnesses from 1.0.0, with both stores away. The command failed twice, and said only that the spare offered formats 25 to 26. With three witnesses it passed.

## The cause

A witness that has read no store does not know which nodes are removed. Since 59289c6b it takes no raise until it has heard two nodes, each of which sends it marks or names a removed node. Nodes send a spare no marks, so in a cluster that has named no removal, it never hears them.

We keep that change, since before it a removed node could raise a witness's format, note a false rotation or stop the witness.

Now a node's raise counts as its word, just as its marks do, since its channel has begun with the removals that it knows. One node makes the raise, so the directory's members repeat it each second until the format is in use.
The test covers the witness's half. We did not play the tester's upgrade again.
