# One zone can come to hold a quorum of a shard's witnesses

- **Outcome:** Not tried yet.
- **Test:** `test_one_zone_gets_the_quorum` in `scenes/`, which is expected to fail.
- **Still open:** After a leader's bad link, or `witness remove`, two seats can be in one zone, with no alarm. That zone's loss then stops the shards, and can need a restore.

An independent tester of the witnesses (a model) cut one node from one zone's witnesses, and its shards seated both of its own zone. Only `form_trios` checks zones. `fill_seat` in the directory and `seating.rs` in `multiraft` do not.
