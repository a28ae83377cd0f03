# A vouched clone forks the directory, and both sides confirm changes

- **Outcome:** Not reached.
- **Test:** `a_token_is_kept_although_it_was_issued_beside_a_vouched_clone` and `the_directory_goes_on_after_its_vouched_clone_is_switched_off`, on simulated lanes, which are expected to fail.
- **Cost:** None.
- **Still open:** If the clone of a member of the directory is vouched for while a second member is cut off, and the first process then wakes and reaches only that member, both sides confirm an operator's commands. One side's changes are lost:
  a token that it issued stops working, and one that it revoked is listed again, though it stays refused. If the first process's disk is then kept, the directory can stop until an operator chooses a side with `--accept-loss`,
  and some nodes may meanwhile refuse to show payments. Payments go on, and no answer about one is wrong.

## How it showed

The independent checker's schedule `vouched-twin-stores` ended with two replicas of the directory stopped as forks, while every shard served.

1. Zone c is cut off, a1 hangs, and a clone of its disk is vouched for. One store is down, so the clone's shards do not rejoin. Its replica of the directory needs only one store, rejoins, and elects b1 in term 3.
2. The clone and b1 hang. The first a1 wakes, still the leader of term 2, and commits with c1, which has never heard of the clone.
3. b1 returns, and a1 restarts on its first disk. Both a1 and c1 have committed entries that b1's log lacks, so both stop. The directory has no majority, and a1 never becomes ready.

The checker then issued and revoked tokens on both sides. In `vouched-twin`, where the archive is sound and the clone's disk is kept, all four commands succeeded, and the directory went on without c1. The token that c1's side had issued was
no longer listed, and all six nodes refused it. They also refused both revoked tokens, whose hashes are in the archive, but one of those was listed again.

In `vouched-twin-stores` both sides issued a token. Afterwards one worked at four nodes, and the other at none. Neither revocation was confirmed, since each side lacked a member and a store. The two nodes of zone b took payments, but refused to read any back.

## The cause

This is [the fork that a vouched clone used to make in a shard](bug-vouched-twin.md). Held answers ended it there, but [the directory's answers are not held](held-answers.md#how-it-was-built), so its leader never reads the other side's marks.

It is not [twins-with-a-store-each](bug-twins-with-a-store-each.md), since no shard forked, nor [unreleased-fork-needs-an-operator](bug-unreleased-fork-needs-an-operator.md), in which nobody has been told of the lost entries.

## The way out

Stop the member that is alone with its history. Restart the two whose replicas have stopped, and give both `vouch --here --shards directory --accept-risk --accept-loss`. Then start the first again, follow [Two histories](../docs/runbook.md#two-histories) for it,
and repeat the changes of credentials. We tried the vouch only on simulated lanes, where the directory then served.

## A fix to try

With `holds_answers` made true for the directory, the first test's token is not lost. The second test still fails. That line alone is no fix: the directory would still answer before its entries were released,
and its repairs would need the archive, when [they must go on without it](../docs/replication.md#holding-answers). It could instead hold only the answers to `credential issue` and `credential revoke`.
