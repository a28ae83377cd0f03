# A node that restarted while half of the panel was dead could not use the archive

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_node_that_restarts_while_most_of_the_panel_is_dead_uses_the_archive`.
- **Cost:** Such a node waits a few seconds for the panel, and then asks the other nodes, eight at a time. The answer to a probe has a third value (wire version 20).
  If most nodes restart on a clone of a store's whole file system while the panel is silent, they now take it for the store, as most of the panel always would have.

## How it showed

An independent reviewer saw a restarted node wait, with three of six nodes dead. It neither archived nor answered for old payments.

## The cause

A store had to be [confirmed by most of the panel](forked-archive.md) at each start, and dead nodes stay on the panel.

## The fix

A running node already kept its store while the panel was silent. A restarted one now gets it back in one of two ways, provided that no node of the panel disagrees and the store has not been replaced.

1. Some node that has passed sees the new probe in the store that it has confirmed. The two then have one store, and the same reason to trust it.
2. After a power cut no node has passed. Then most of all nodes must see the probe, and the store must have the identity that this node saved when it last passed.

The panel itself is unchanged, and so is its veto on copies. [What remains](../open-bugs/dead-panel-nodes.md) follows from that.

## Review

An independent reviewer read the change, and found no way for it to confirm an ordinary copy: one has a new identity, and so never takes the new path, unless the node has never used the store, and then only a node that has passed can confirm it.
A clone of the whole file system can be confirmed, as the cost says, even if a node outside the panel that has passed does not see the probe. The reviewer made no new test.
