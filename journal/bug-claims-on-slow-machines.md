# Claims outlast 10 s when a node dies among slow disks or starved nodes

- **Outcome:** Not reached.
- **Test:** `claims_end_when_a_node_dies_among_slow_disks` and `claims_end_when_a_node_dies_among_starved_ones` in the simulator, both expected to fail.
- **Cost:** None.
- **Still open:** If every disk takes about 700 ms to sync, or every node stands still for up to 800 ms at a time, claims can last 12 to 15 s after a node dies. No answer is wrong.

## How it showed

On real processes with syncs of 800 ms, an independent reviewer saw claims last 12 to 17 s. These are the longest claims after the death in the simulator, over 24 seeds.

| every node | median | most | seeds over 10 s |
| --- | --- | --- | --- |
| syncs in 250 ms | 4.1 s | 4.5 s | 0 |
| syncs in 400 ms | 6.1 s | 8.8 s | 0 |
| syncs in 700 ms | 11.1 s | 14.8 s | 19 |
| stands still for up to 800 ms | 10.8 s | 12.5 s | 19 |

## The cause

Five syncs lie in a row between the death and the claim's end: the candidate's vote, the voter's, the new leader's first entry, the Abort, and the Release. On a busy
disk each first waits for the sync that is under way. So from about 1 s a sync, this protocol cannot meet the limit whatever its timers are. Below that, time is also lost to
elections that time out and begin again, to a log that is full of uncommitted entries, and to the 3 s before a claim is resolved.

## Attempts that failed

An independent reviewer tried four changes together: overlapping the two syncs of an election, pacing entries on a slow log, resolving a claim as soon as its attempt ends, and reserving coins in
memory. They helped in the simulator. Combined with other fixes on real processes they gave 15 s, which was worse than without them, and the third made three scenarios fail. None has been taken.
