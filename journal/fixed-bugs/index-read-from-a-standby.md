# After a restart of the primary, the index went on reading from its standby

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `nothing_is_read_from_a_standby_that_a_url_names_beside_its_primary`.
- **Cost:** While no host of such a URL takes writes, the index answers 503.

Once the standby stopped replicating, balances were old and a confirmed webhook was not listed. Only connections for writing passed over a standby. If a URL names several hosts, all connections now do.
