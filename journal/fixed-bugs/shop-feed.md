# A shop's feed was complete, and lacked the payments of its orders

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_token_sees_only_its_own_owners_and_only_until_it_is_revoked`, `a_request_for_more_than_its_credential_may_see_is_refused`, and the guide's example.
- **Cost:** A reader with a token for some owners must now name them. A shop needed a token that sees all payments, until [invoices became references](../decisions/invoices.md).

## How it showed

The guide gives each order a key of its own, and the page on the feed gave a shop a token for its own address. A shop that did both was never fed a payment, and got no error.

## The cause

A request for all payments was silently narrowed to the token's owners. An invoice's key is derived from the shop's secret, so no node can know whose it is.

## The fix

A request for more than its token may see is refused, and the message mentions invoices. The documents now say which token and which filter a shop needs.

## Changed tests

Both tests above expected a request with no owners to be narrowed; the second was `a_credential_narrows_a_request_and_is_never_widened_by_one`. They now expect a refusal, and still check that a request which names the owner gets exactly its payments.

## Review

An independent reviewer read the check and found no request that is still narrowed. Both changed tests are as strict: each keeps its exact list of payments, and has one more refusal.
