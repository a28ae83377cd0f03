# Three urgent snapshots from slow disks displaced each other for ever

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `three_urgent_snapshots_from_slow_disks_do_not_displace_each_other`, on bare Raft groups. Without the fix, none of the three had arrived after 320 s. With it, all have within 48 s.
- **Cost:** An urgent fetch that has been displaced once keeps its place on its next try, for up to 30 s without a piece. If both of a lane's places are held in that way, another urgent snapshot that has been displaced too waits for one of them.

## How it showed

We found it by reading [the fix for slow disks](snapshot-restarts-on-a-slow-disk.md), and have not seen it on real nodes. In the test, three shards need the same lane of one node for their majorities.
Their leaders are three different nodes, each of which takes 8 s to read a piece.

## The cause

A lane fetches two snapshots at a time, and an urgent offer takes the place of a fetch that has had no piece for 5 s. The shard that was displaced then made such an offer itself, so each fetch was ended before it could finish.

## The fix

An urgent fetch does not give way twice in a row. Its second try ends only as any other fetch does: it is installed, it times out, or its sender changes. What is installed has not changed.

We did not let the third fetch run beside the stalled ones, since the limit of two bounds a lane's memory. Nor did we protect every urgent fetch, since two from a node whose disk hangs would then keep out a third for 30 s.

## Review

An independent reviewer found that the fix could stall a shard whose leader was healthy. Three senders that read no piece displaced each other until both places were held by second tries.
A fourth shard's urgent snapshot then waited for 22 s, where it had waited for 2.4 s before the fix. When a place came free, the other three could win it again, and in most such runs the shard had no leader after 40 s.

So a second try now does give way, after 5 s without a piece, to a group that has not been displaced since its last snapshot. If that group's sender is slow too, it is displaced in turn and loses this right, so the turns still end.
With the fourth shard's offer at 13 different times, it had a leader within 4.5 s. `three_urgent_snapshots_from_hung_disks_do_not_keep_out_a_healthy_fourth` plays one of them, at which it took 20 s without this change.

A second reviewer measured the wait that "Cost" names. Three or four senders hung, and then the disk of a displaced shard's sender recovered. At six different moments, its snapshot took between 1 and 26 s more to arrive.
Nothing keeps the others from winning a free place again, so 30 s is no firm limit. That is now part of [the open bug of waiting for a snapshot](../fixed-bugs/claims-wait-for-a-snapshot.md), with a test that is expected to fail.
That test shares its set-up with the one above, whose steps and assertions are the same.

## The present rule

Those were exceptions to exceptions, because a receiver could not tell a sound sender from one that hangs without giving it a place. It now asks for the first piece beforehand, and displaces a stalled fetch only with that in hand.
One flag is left. A group that has been displaced displaces no urgent fetch that has received a piece, so the turns of slow senders end.

`a_displaced_snapshot_whose_sender_has_recovered_does_not_wait_for_two_that_hang` now passes, as do the earlier tests. A displaced group can still wait for two senders that hang in the middle of their copies, but only until those time out after 30 s.
