# Dead nodes stay on the archive's panel until an operator removes them

- **Outcome:** Not reached.
- **Test:** `remounted_stores_are_used_while_a_node_of_the_panel_is_dead`, which is expected to fail. It also shows that removing the node ends the wait.
- **Cost:** None.
- **Still open:** A node that restarts while half of the archive's panel is dead neither archives nor answers for old payments, until those nodes return or are removed or replaced. One dead node of the panel is
  enough if every store has been remounted with new inode numbers. Payments wait in the spools, and `archive_unusable` names the nodes.

## How it showed

An independent reviewer saw a restarted node wait, with three of six nodes dead. Another made the case of the remounted stores on purpose.

## The cause

A store must be [confirmed by most of the panel](bug-forked-archive.md) at each start, and by all of it [if every store looks like a copy](bug-trimming-into-copies.md). A node that the directory has only given up stays on the panel.
A store is known by the inode, size and time of `archive.json`, so a reboot or a new device number changes nothing. Marks are read without confirmation, so shards still rejoin, but no new marks are written.

## Why it is not simply fixed

Nodes that have been given up could leave the panel. But the one node that still has the true stores would then lose its veto whenever it was down for the grace period, and records could be trimmed into copies.
