# Revoking tokens could stop a cluster for good

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `revocations_that_no_shard_has_logged_do_not_outlast_the_lease`.
- **Cost:** A node keeps a second set of the revoked clients, and copies the first once a second.

An independent tester of the core (a model) found it twice, with no fault. A cluster with zones 20 ms apart had 100 revocations from before its upgrade from 657d967a, and 100 from after. In another, 200 tokens were revoked side by side, and some calls timed out at the directory.
Both times every node refused every token, with no alarm.

A node renews its lease by comparing a tally of its banned clients with a shard's, and halves each range that differs. The view can ban clients that no shard has logged, and that difference never went away. So each renewal took hundreds of round trips, one after another, and the lease of 5 s had ended before it was granted.

A node now remembers which clients it has seen in shards, and compares the tally with those too. That makes a renewal one question again. The ranges of one depth are asked for together, so the first renewal is short as well.

Logging the view's surplus in the shards would also end the difference, but needs every shard up, and the first renewal would stay slow.
