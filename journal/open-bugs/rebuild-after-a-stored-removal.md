# `node rebuild` cannot use a survivor that has stored its own removal

- **Outcome:** Not tried yet. [The rest of a move](../fixed-bugs/rebuild-amid-a-move.md) is fixed.
- **Test:** `a_survivor_that_has_stored_its_own_removal_is_rebuilt`, which is expected to fail.
- **Still open:** If every other replica is lost during the last commit of a move, the shard needs a restore with salvage. The survivor keeps its data meanwhile.

As leader, the survivor would commit the entry and delete itself, so it does not stand. It cannot drop the entry either, since a witness may have marked it. A fix needs an entry that admits a removed replica again, and a survivor that applies the two as one.
