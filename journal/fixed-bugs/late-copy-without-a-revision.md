# A late request without a revision stopped a webhook's deliveries

Subject: The index and webhooks

- **Found by:** a reviewer (a model) of [the fix for the SDKs](late-copy-undoes-a-webhook.md).
- **Outcome:** Fixed for the two cases that lost deliveries.
- **Test:** `late_copies_of_requests_without_a_revision_stop_no_delivery`.
- **Cost:** A delivery may have up to nine signatures, as Standard Webhooks allows. A URL that is set again after such a `DELETE` gets another ID.

## The cause

`curl` and the SDKs of 1.0.0 name no revision. A late copy of their request has the same bytes as a new one. It deleted a webhook that had been set again, or drew a secret that nobody was told.

## The fix

The index cannot refuse the copy, so it makes both readings safe. It goes on signing with a secret that such a request has replaced, until a change names a revision. A receiver checks only the secret that it holds, so replacing a leaked one still works. An ID that such a request has removed is never used again.

A late `POST` can still put back an earlier token, and no delivery is dropped. [A later fix](removed-webhook-came-back.md) keeps it from setting a removed webhook again.

## What lost

Requiring a revision would stop every program of 1.0.0 from deleting a webhook or renewing its token. Keeping the old secret would make its replacement do nothing, without a word.
