# In the simulator, a claim can still last over a minute while its majority waits for a snapshot

- **Outcome:** Found, and not traced.
- **Test:** `a_claim_behind_a_snapshot_ends_on_every_seed`, which is expected to fail.
- **Still open:** If a shard's majority needs a follower that copies a snapshot over a narrow link, a claim can outlast 10 s in spite of annexes, and sometimes a minute.

A second reader (a model) played two scripts over 200 seeds. Each had only ever played seed 0, and one of them had closed [the earlier bug](../fixed-bugs/claims-wait-for-a-snapshot.md).

| script | late seeds | how late |
| --- | --- | --- |
| `a_claim_ends_while_its_majority_waits_for_a_large_snapshot` | 31 | 23 took 11.2 to 11.4 s. Eight had not ended after 60 s. The first is seed 22. |
| `a_snapshot_arrives_over_a_link_on_which_each_piece_is_late` | 10 | None had ended after 60 s. The first is seed 45. |

No answer was wrong. The 11.2 s are nearly equal, so we guess that those runs [waited for the whole copy](shard-waits-for-a-whole-copy.md). That does not explain the others, and we have not shown that they ever end.
`SEEDS=200` makes either test name its failing seeds.
