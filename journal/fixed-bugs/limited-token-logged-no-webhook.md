# An index whose token had a rate limit confirmed webhooks that it never logged

Subject: The index and webhooks

- **Found by:** an independent tester of what we assume about outside things (a model).
- **Outcome:** Fixed.
- **Test:** `an_index_whose_token_has_a_rate_limit_refuses_to_run`.
- **Cost:** Such an index no longer runs, even for balances alone.

A token has a rate limit unless it is issued with `--no-rate-limit`, and the nodes give such a token no locker. The index took every refusal for a cluster of a release without lockers, and confirmed the webhook from its database alone. It logged nothing, and the webhook was lost with that database.

That fallback is deleted, for reads and for writes. A process that is refused before it has ever read the log exits, and names the flag. With `--api-only`, or after a later revocation, requests about webhooks get `index_unavailable`.
