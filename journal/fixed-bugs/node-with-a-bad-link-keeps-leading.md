# A node with a lossy or narrow link kept leading

Subject: Overload and slow machines

- **Outcome:** Fixed. At 3 Mbit/s or less, [the first moments can still cost over 10 s](../open-bugs/claims-queue-on-narrow-links.md#one-narrow-node).
- **Found by:** two independent testers of the core (models).
- **Test:** `a_node_with_a_narrow_link_gives_way` on real processes, `a_leader_with_a_bad_link_steps_down_if_its_handover_fails` in the simulator, and `a_node_finds_its_link_bad_while_that_is_full` in the mesh.
- **Cost:** Four probes a second to each partner. A node whose links were all full, as while it caught up, is given no leadership for 30 s. A leader that steps down may be needed after all, and its shard then pauses for 3 s, at most once in 20 s.

## How it showed

One node of three lost 27% of its packets, or had a link of 3 to 6 Mbit/s. Uncontested payments at the sound nodes waited for up to 22 and 26 s.

## The cause

A node's slowness counted its processor and disk, but not its network. So it never handed over, and the planner gave back what elections took from it.

## The fix

1. The mesh [times round trips](../../crates/server/mesh/src/round_trips.rs) to each partner, with the probes that 1.0.0 already answers. A link is bad if 3 of its last 16 echoes were 100 ms late. A node blames itself if it has had a bad link and no good one for a second, and no partner's probe complains of the same. [Five replicas needed a wider rule](two-lossy-nodes-keep-leading.md).
2. That [adds 100 ms](../../crates/server/node/src/bad_link.rs) to its slowness, so it hands over, and the planner, clients and senders avoid it. A narrow link looks sound once the node leads nothing, so this is remembered for 30 s, and twice as long after each relapse, up to 16 minutes.
3. A leader that has not handed over within 1.5 s steps down, and does not stand for 3 s.

These are the slowest payments of single runs, in seconds. Other programs crowded the machine in the last three rows.

| | 27% lost | 6 Mbit/s | 3 Mbit/s | 2.2 Mbit/s |
| --- | --- | --- | --- | --- |
| Before | 21.9 | 26.3 | | |
| Rules 1 and 2 | 1.6 | 2.2 | 22.4, 14.0 | |
| Rule 3, if a majority of quicker followers is heard | | | 14.1, 8.6 | |
| A lost probe counts as late while the peer is heard | | | 7.1, 3.5, 11.2 | 22.6 |
| Rule 3, if one quicker follower is heard | | 2.7, 3.5 | 5.5 | 7.3 |
| **With complaints, and the second's wait for them** | 3.5 | 4.4, 2.6 | 10.5 | 11.9 |

The checker's `lossy`, `lossy-witness` and `partitions` kept every promise with the fourth row, and `lossy` again with the last.

Without complaints, the fix made `overload-links` worse, where all links are full. Every node counted as slow but one that had just started, which was given a shard as it caught up.
523 payments were refused after 10 s, against 3 before the fix and 1 with complaints.

Followers still wait for the entries that were queued before their leader stepped down, which took 3.6 s at 2.2 Mbit/s. A bad link between only two nodes blames neither.

## Changed tests

The scene is the same, and must now pass.
