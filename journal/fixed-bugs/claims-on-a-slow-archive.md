# Claims outlast 10 s when a voter is down and the archive is slow

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). Claims do not wait for the archive.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): `claims_end_when_a_node_dies_beside_a_very_slow_archive`; attack `dead-validator`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Partly fixed.
- **Test then:** `claims_end_when_a_node_dies_beside_a_very_slow_archive`, `claims_end_when_a_node_dies_among_starved_ones` and `claims_end_when_a_majority_includes_one_very_slow_follower` in the simulator, all expected to fail. `claims_end_when_a_node_dies_beside_a_slow_archive` and `claims_end_and_rivals_find_a_winner_beside_any_archive_while_every_voter_is_up` pass.
  `a_dead_validators_claim_ends_quickly_beside_any_archive` and `claims_end_while_every_voter_is_up_on_a_slow_disk_that_holds_the_archive_too` are expected to fail too.
- **Cost:** None.
- **What was open:** While a shard lacks a voter, each answer waits for a write and a read in the archive. If those take about 800 ms or more together, claims can last over 10 s and many payments are told `overloaded`. They last over a minute if each sync of the disks and of the stores takes that long. With every node up, claims can last over 10 s if each sync of the logs takes 500 ms or more and a round nearly half a second, as when logs and stores share an overloaded disk. No answer is wrong.

[Another entry](../fixed-bugs/scenarios-share-one-disk.md) has the figures for a shared disk.

## How it showed

The independent checker killed a zone, and made each file operation in the stores take 150 ms. Claims lasted up to 20.4 s, and a quarter of a light load was accepted. At 25 ms the limit was kept. Before
[held answers](../decisions/held-answers.md) a slow archive had no such effect. We keep those, since without them a coin can be spent twice.

These are the longest claims after a death in the simulator, over four seeds.

| a round takes | least | most |
| --- | --- | --- |
| 300 ms | 2.2 s | 2.8 s |
| 600 ms | 9.0 s | 11.7 s |
| 1 s | 9.0 s | 17.0 s |
| 2 s | 15.4 s | 28.3 s |

A dead validator's claim, which used to end within 1.5 s, also lasts longer. In 24 seeds of `dead-validator` it lasted up to 3.0 s, and up to 1.6 s with rounds of at most 150 ms.

On three real nodes with every sync taking 800 ms, the last claim ended 80 s after a death. With the stores' syncs left quick it was 10.1 s. The machine was busy in both runs.

## The cause

A lane makes one round at a time, so an answer waits for the round that is under way and then for its own. A claim ends only after several answers in a row. On a directory, a round is itself about a dozen file operations
in a row, and may first wait for the regular write of marks.

## The fix so far

The jump between 300 and 600 ms came from the 700 ms after which a claim that a rival awaits is resolved, unless its validator renews it. A validator renewed only the claims whose grants it had heard of, and a grant is held
for up to two rounds. So from rounds of 350 ms on, each holder in turn was aborted. It now also renews the claims that it has asked for.

With every voter up and rounds of 400 ms, the longest contest of 12 seeds fell from over 30 s to 4.4 s. With a voter dead, the longest claim is now 5.9 s at 600 ms, 10.4 s at 800 ms and 20.4 s at 2 s.
Shards that keep every voter take the shortcut in those three cases.

## Changed tests

The tests among starved nodes and with one very slow follower now try up to 200 seeds, in place of the first 24 and 8, and stop at the first that shows the bug. The second passed its eight seeds just after this fix,
and failed seed 5 with 10.8 s after an unrelated change.

## A fix to try

Let a lane's rounds overlap, and list the node's folder outside the writer's lock. No such change helps once a few rounds take 10 s by themselves.

## Review

An independent reviewer read the renewal of claims that are only asked for, and found no fault. A renewal counts only for a ticket whose Claim the leader has applied, so an early one does nothing. It cannot keep a claim beyond
`resolve_after`, and a dead validator sends none. The two tests with 200 seeds are as strict as before: they begin with the old seeds, whose forms beside a sound archive must still pass.
