# Look-ups alone make the cluster split shards, which never merge

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/look-ups-multiply-shards.py), which is expected to fail.
- **Still open:** Look-ups alone make the cluster split shards, which never merge. One token took an empty ledger from 24 to 84 shards in four minutes. A split of a merchant's slot also made its sweep 35 times slower.

An independent tester (a model) showed it on real processes.

**Cause.** `Shard::take_decoded` counts every request as load, and `splits::for_weight` turns 50 s of that into splits.

**A possible fix, not tried.** Count only logged writes towards splits.
