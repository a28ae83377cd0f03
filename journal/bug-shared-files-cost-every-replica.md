# Damage to the structure of the log still costs a node all its replicas

- **Outcome:** Partly fixed.
- **Test:** `damage_to_the_structure_of_the_log_spares_the_other_replicas`, which is expected to fail.
- **Cost:** None.
- **Still open:** All of a node's replicas share one log. Damage of more than one bit to that log's own records or to the last write in one of its files, any damage to a file's header or to the log's very last write, or a lost log file, can still make the
  node set everything aside and join anew. Two such nodes at once leave the shards that they share without a majority.

## The cause

Each write of the log ends with one record for all the groups in it. If that is unreadable, nothing says which groups have lost a vote or an entry, and `raft-engine` reads no further.
[Damage that can be pinned on a replica](bug-damage-costs-every-replica.md) costs only that replica, and [one flipped bit](bug-flipped-bit-in-log-structure.md) is corrected.

## What a fix needs

A reader of our own that goes on after a broken record. Later writes repeat the whole summary of each group that they touch, and the digest shows whether every summary is the latest. So if the digest matches, the votes
are all there, and only the replicas with entries in the broken write need be dropped. The engine panics at a gap in a group's entries, so the log would have to be written anew. This has not been built.
The data is set aside and not deleted, so it is still there for such a reader.
