# Through PgBouncer's transaction mode, the index started and answered only 503

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_pooler_of_transactions_is_refused`.
- **Cost:** One more connection at the start.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. Each request failed for a prepared statement that did not exist.

## The cause

The index relies on its sessions' statements and settings.

## The fix

It refuses to start, and says why, if two of its sessions have one backend or one session has two. A busy pooler may pass that check by chance, and then fails as before.
