# While a store was down, spools filled a small node's memory

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `the_spools_of_a_lane_share_its_memory` in the simulator, which fails without the bound, and `all_spools_together_get_a_sixteenth_of_the_memory` in the node.
- **Cost:** A node whose unarchived payments exceed a sixteenth of its memory writes the rest to disk, even while the archive is up. If its disk cannot keep up with that, it refuses payments sooner than it did.

An independent tester of the core (a model) unmounted one store of nodes with a `memory_limit` of 512 MiB. A node that had taken over its neighbour's replicas reached 560 MiB, and every purchase was told `ledger_full` on a ledger of 11,000 coins. On three nodes, a shop with 4 MB of coins was over its quota.

Each replica kept 24 MiB of its spool in memory, however many replicas the node had and whatever its limit was. An outage fills them all at once.

The spools of a node now share a sixteenth of its memory, in equal parts for its lanes. A shard may use what the others leave, so one busy shard spills no sooner than it must.

In the tester's two scenes, the fullest node now reaches 131 and 153 MiB, and no purchase is refused.

A tester of that fix (a model) then restarted a node amid the outage, and it reached 722 MiB. The shares are set at each tick, and a start replays its logs before the first.
A shard now begins with a thirty-second of its lane's room, and the same scene peaks at 177 MiB. The simulator's test also restarts its node, and fails without this.
Each replica's open page, of up to 560 KiB, is outside the bound, and so are the pages that wait for the disk.
