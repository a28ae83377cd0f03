# Beside a store that hung, a slow listing never brought webhooks back

Subject: The index and webhooks

- **Found by:** an independent tester of [the fix that caused it](large-locker-is-never-listed.md) (a model).
- **Outcome:** Fixed. No release had it.
- **Test:** `a_slow_listing_is_heard_within_a_clients_try_beside_a_store_that_hangs_or_is_empty`.
- **Cost:** None. While a store hangs, a page of 1,000 owners still takes 3 s, since a node cannot tell that store from a full one beside an emptied one.

The index lost its database, one bucket hung, and the other took 1.2 s for a listing. None of 20 shops was told of a payment within 120 s.

## The cause

A node gave the other stores 3 s from the first answer to a listing. A client's try ends after 4 s, so a page that took more than a second never arrived.

## The fix

The 3 s count from the start of the call. After the first answer the others get at least a second, as in any other call.
