# Three urgent snapshots from slow disks displaced each other for ever

- **Outcome:** Fixed.
- **Test:** `three_urgent_snapshots_from_slow_disks_do_not_displace_each_other`, on bare Raft groups. Without the fix, none of the three had arrived after 320 s. With it, all have within 48 s.
- **Cost:** An urgent fetch that has been displaced once keeps its place on its next try, for up to 30 s without a piece. If both of a lane's places are held in that way, another urgent snapshot waits for one of them.

## How it showed

We found it by reading [the fix for slow disks](bug-snapshot-restarts-on-a-slow-disk.md), and have not seen it on real nodes. In the test, three shards need the same lane of one node for their majorities.
Their leaders are three different nodes, each of which takes 8 s to read a piece.

## The cause

A lane fetches two snapshots at a time, and an urgent offer takes the place of a fetch that has had no piece for 5 s. The shard that was displaced then made such an offer itself, so each fetch was ended before it could finish.

## The fix

An urgent fetch does not give way twice in a row. Its second try ends only as any other fetch does: it is installed, it times out, or its sender changes. What is installed has not changed.

We did not let the third fetch run beside the stalled ones, since the limit of two bounds a lane's memory. Nor did we protect every urgent fetch, since two from a node whose disk hangs would then keep out a third for 30 s.
