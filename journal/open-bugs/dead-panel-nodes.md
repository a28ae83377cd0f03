# A dead node of the panel keeps the others from using stores that look like copies

- **Outcome:** Shown impossible.
- **Test:** `remounted_stores_are_used_while_a_node_of_the_panel_is_dead`, which is expected to fail. It also shows that removing the node ends the wait.
- **Cost:** None.
- **Still open:** If every store has been remounted with new inode numbers while a node of the panel is dead, the other nodes do not use the archive, even after `move-archive`, until that node returns or is removed. Payments go on, and wait in the spools. Uploads also wait if half of the panel and half of all nodes are dead, and all the others have restarted, or while half of the panel and most of the directory are dead. `archive_unusable` names the nodes.

## How it showed

An independent reviewer made the case of the remounted stores on purpose. The commoner case, [a restart while half of the panel is dead](../fixed-bugs/restart-beside-a-dead-panel.md), is fixed.

## Why no fix exists

Take three nodes, of which C is silent, and two histories. In the first, C is dead, and the stores are remounted with new inode numbers. In the second, C is cut off and has the true stores, and A and B have mounted complete copies by mistake.
A and B read the same bytes, see new identities and each other's probes, and hear nothing from C. So they must act alike in both. If they use the stores, then in the second history they
[trim their spools into copies](../fixed-bugs/trimming-into-copies.md), and the records are lost when the mistake is undone. Only C or an operator can tell the two apart, and waiting costs only time.

The same holds if half of the panel and half of all nodes are silent after every other node has restarted: the silent ones may be using another store, and those that are left may be on a clone.

## Ideas that we rejected

- **Nodes that have been given up leave the panel.** The second history then only needs C to be down for the grace period.
- **Know a store by the time at which its manifest's inode last changed,** which a copy cannot keep. But file systems that renumber their files are often those that make that time up from the time of modification, which `cp -a` does keep.
- **Write marks to such stores, but trim nothing.** Leaders could then compare their marks in different stores, which trades a wait for a possible wrong answer.

## Review

An independent reviewer read the proof, and agrees that the two histories look alike to A and B. It shows that they must not trim into such stores. Since answers are held, the wait also stops shards, and the entry now says so.
