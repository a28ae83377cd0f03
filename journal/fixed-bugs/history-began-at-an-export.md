# `history` began at the index's export without saying so

Subject: The index and webhooks

- **Found by:** an independent tester of the clients (a model), to whom `wallet statement` said "no payments" of a key that had been paid.
- **Outcome:** Fixed.
- **Test:** `a_history_never_begins_at_an_export_unasked`. The other SDKs each have a test of what they ask for.
- **Cost:** On an index that began `--from-export`, a caller must give a start.

The index says in `start_us` where its list begins, and the SDKs dropped that. They now ask from time zero unless told otherwise, which such an index refuses with the earliest time that it has. Go and TypeScript could not name a start, and now can.
