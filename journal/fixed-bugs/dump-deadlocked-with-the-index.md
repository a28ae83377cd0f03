# A dump of `hooks` deadlocked with the running index, and was dropped whole

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** None. The trigger has gone, and a dump is loaded while the index is stopped.
- **Cost:** One more table, and a look at it every second.

The trigger that merges a dump locked the hooks that were there in the dump's order, and readers lock them in the order of their IDs. It now locks none. It notes the earlier start in a table of its own, and the index applies that afterwards.
