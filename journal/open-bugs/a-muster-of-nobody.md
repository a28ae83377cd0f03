# With one replica, a muster asks nobody

- **Outcome:** Not fixed.
- **Test:** `a_lone_replica_on_an_old_disk_does_not_pass_its_own_muster`, in the simulator's `witnessed` tests, which is expected to fail.
- **Cost:** None.
- **Still open:** If a shard's only replica is on an old disk, and the two witnesses that know better are abandoned, a coin can be spent twice.

[The search for faults of witnesses](../decisions/breaking-witnesses.md) found it. After an abandonment only the voters' logs show what was committed, and here the one log has forgotten.

The known cure is to fail every muster that has nobody to ask. It is not built. A sound disk looks just the same, so every cluster of one replica would need a restore after losing two witnesses.
That restore would lose the same payment, though it would call it `maybe_lost`.
