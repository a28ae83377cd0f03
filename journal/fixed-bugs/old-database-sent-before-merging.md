# An old database sent webhooks to removed URLs, and signed with replaced secrets

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `an_old_database_sends_nothing_until_it_has_read_the_copy`.
- **Cost:** If an index starts, or reconnects to its database, while no store answers, its deliveries wait for one.

The senders started beside the task that merges the archive's copies, and with 1,000 merchants they got there first. A round is now sent only if its owner was merged after the database [was last doubted](down-store-stalls-webhooks.md), and before the hook was leased. Otherwise the sender merges that owner, and leases the hook again.
