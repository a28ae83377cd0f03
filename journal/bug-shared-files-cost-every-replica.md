# Damage to the structure of the log still costs a node all its replicas

- **Outcome:** Not reached.
- **Test:** `a_flipped_bit_in_the_structure_of_the_log_spares_the_other_replicas`, which is expected to fail.
- **Cost:** None.
- **Still open:** All of a node's replicas share one log. Damage to that log's own records or to the last write in one of its files, or a lost log file, still makes the
  node set everything aside and join anew. Two such nodes at once leave the shards that they share without a majority.

## The cause

Each write of the log ends with one record for all the groups in it. If that is unreadable, nothing says which groups have lost a vote or an entry, and `raft-engine` reads no further.
[Damage that can be pinned on a replica](bug-damage-costs-every-replica.md) costs only that replica.

## What a fix needs

A reader of our own that goes on after a broken record, and a second copy of each record. The data is set aside and not deleted, so it is still there for such a reader.
