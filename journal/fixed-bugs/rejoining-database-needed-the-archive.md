# While the archive was down, one database's restart could stop the whole index

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `databases_that_are_each_ahead_in_one_shard_need_no_new_cursor`.
- **Cost:** None.

A database that has caught up by itself may be ahead of the others in one shard, and behind in another. No stored cursor then suited all, so the reader made a new one, which needs the archive. It now takes the earliest stored place of each shard.
