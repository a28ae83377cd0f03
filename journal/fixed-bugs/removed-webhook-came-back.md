# A removed webhook was sent payments again

Subject: The index and webhooks

- **Found by:** the manual admitted both cases, and an independent tester (a model) showed them.
- **Outcome:** Fixed.
- **Test:** `a_removal_takes_effect_at_once_and_is_confirmed_only_when_every_store_has_it` and `late_copies_of_requests_without_a_revision_stop_no_delivery`.
- **Cost:** While a store is down, a `DELETE` stops the deliveries but gets 503. Setting a removed URL again needs `?revision=`, which the SDKs always send.

## A removal that one store had

A webhook was removed while the second store was down. Then the first was down instead, and the database was lost. The new database read the second store, and sent to the removed URL.

One store cannot know what it has missed. So either a removal waits for all stores, or a reader does.

| option | |
| --- | --- |
| A new database sends nothing until all stores have answered | A database that was put back has the same fault, and looks like any restart. So every restart during a store's outage would stop all deliveries. We also promise that a new database delivers from one store. |
| **A removal is confirmed only by all stores** | It takes effect as before, and only the answer waits. |

The SDKs take `no_such_webhook` for success, so that answer has the same rule. It needs a read of every store, and no removal that one of them lacks.

## A late copy of the first request

A `POST` without a revision that arrived after the removal set the webhook again. It has the same bytes as a request that means to. Requiring a revision of every `POST` would break the manual's first example, so only one for a URL that was removed needs it, and otherwise gets `webhook_was_removed`.

The older test of late copies set its removed URL again without a revision. That one request now names it, and the test also checks the refusal.
