# Python's `expiry()` waited 30 s for a dead shard that the payment did not need

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `test_a_dead_shard_does_not_hold_up_an_expiry`.
- **Cost:** It still waits 4 s.

When its clock and a node's disagree, the client asks the first shard which is right. That question had the whole deadline, and now has 4 s.
