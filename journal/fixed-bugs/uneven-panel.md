# One zone could hold half of the archive's panel

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `most_of_the_panel_outlives_any_zone_however_uneven_the_zones_are`.
- **Cost:** With three zones of which two have a single node, the panel has three nodes.

## How it showed

An independent reviewer found it in the code. With four nodes in three zones, the loss of the larger zone left every shard a majority, but only half of the panel.
A node that restarted then could not archive, or answer for an old payment.

## The cause

The panel took five nodes, even when the smaller zones had no more to give.

## The fix

With three zones or more, the panel leaves out its last nodes until no zone has half of it.

## Review

An independent reviewer read the rule. The loop ends with at least three nodes, since the first three are from different zones, and nodes with the same view choose the same panel.
The panel outlives one zone, but [not deaths that add up](../open-bugs/dead-panel-nodes.md).
