# A webhook that was deleted and put back was not told of a restore

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_hook_that_is_put_back_after_a_restore_is_told_of_it`, which no longer deletes the queue itself.
- **Cost:** None.

The manual's `DELETE FROM hooks` leaves each hook's queue. The rewind told only the hooks that were there, and only a hook without a queue counted as put back. A rewind now drops the queues of absent hooks.
