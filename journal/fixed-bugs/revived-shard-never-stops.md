# Former members that had revived a shard went on after the network had healed

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `former_members_that_have_revived_a_shard_stop_once_they_reach_its_present_ones`.
- **Cost:** Each leader sends one small message to a node outside its group every 3 s, which may open up to six more links for each node. The wire version is 19.

## How it showed

Three drained nodes came back on disks from before the drain, and could reach only each other. They revived their shards and the directory. When the links were back, both halves went on, and the independent checker counted 26,370 double spends.

## The cause

A replica asked nodes outside its group only while it rejoined. With a directory of their own, the former members had no reason to talk to anybody else.

## The fix

[Marks](old-majority.md) prevent the revival. In case those are lost too, each leader compares memberships with one outsider after another. A timer does that, and not a new link, since links are dialled only on demand.

At first the higher version won, [even if it was the revived group's](revived-shard-wins.md). The two sides now compare their histories.

## Review

An independent reviewer let the revived shard make moves of its own. The comparison then [deleted true replicas](fork-deletes-replicas.md), which is now fixed.
