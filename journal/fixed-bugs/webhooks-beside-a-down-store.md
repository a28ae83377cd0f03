# While one store was down or one node hung, webhooks were confirmed and listed without their copies

Subject: The index and webhooks

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `a_webhook_that_is_set_while_a_store_is_down_outlasts_its_database`, `no_webhook_is_changed_while_no_store_takes_its_copy` and `a_locker_keeps_a_value_that_its_writer_has_not_seen`.
- **Cost:** While no store answers, nobody can list or change a webhook. A change writes twice, and a store that hangs adds a second to each of its four calls.

## How it showed

A confirmed webhook was lost with its database. After such a loss the list was empty, a removal succeeded and was later undone, and a shop that set its URL again never got the payments in between.

## The cause

A locker's calls needed every store, so the index ignored their failure. It also gave them only 2 s, and its client leaves a hung node after 4 s.

## The fix

A call uses the stores that answer, and a request fails unless one does within 8 s. A write replaces only values that its caller has read, since a store that has just returned may have the only copy of a change. A change first writes the old state, so that full stores refuse it before it has replaced a secret.

An index that the nodes give no locker, because they are of 1.0.0 or its token has a rate limit, works from its database alone, as 1.0.0 did.

[The log of webhooks](../decisions/log-of-webhooks.md) has since replaced the copies and their merge.
