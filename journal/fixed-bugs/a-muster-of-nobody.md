# With one replica, a muster asked nobody

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_lone_replica_on_an_old_disk_does_not_pass_its_own_muster` in the simulator's `witnessed` tests, and `a_lone_replica_that_loses_two_witnesses_is_restored` in the cluster's.
- **Cost:** A cluster with one replica of each shard needs a restore once it has lost two witnesses of a trio for good.

[The search for faults of witnesses](../decisions/breaking-witnesses.md) found it. After an abandonment only the voters' logs show what was committed. A shard's only replica was on an old disk, passed its own muster, and spent a coin again.

A muster with nobody to ask now fails, and an alarm says why. `witness abandon` refuses beforehand if no shard has a second replica.

We weighed letting a replica pass that has had a mark chosen since its process began. That rules out an old disk, but not a twin or a revert with memory, which the fault model allows too.

## Changed tests

The tests of `one_history.rs` that go on after an abandonment had one node, and now have three. Their steps and assertions are the same.
