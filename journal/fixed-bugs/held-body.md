# A token acted after it had expired, if its request's body was held back

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_token_that_lapses_before_the_end_of_a_body_does_nothing`, in `api`.
- **Cost:** One more hash and look-up for each request that is not on a stream, which was not measured.

## How it showed

An independent reviewer sent a request's headers with a valid token, and the rest of its body up to 7 s after the token had expired. An expired admin issued an admin's token that never expires, and
an expired token's payments were accepted. A revoked admin's request for traces was served in the same way. The limit on a request bounds this at 20 s.

## The cause

A token was judged when the headers arrived. Only a vouch and the look-ups of whole payments judged it again. The directory and the admission of payments do ask whether a token has been revoked, but not whether it has expired.

## The fix

Every route that takes a body judges the token again once it has all of it. For an operator's routes that happens in one place, before the checks that the node's credentials are current.

## Review

The fix holds for every HTTP route, the feed and the look-ups. An open stream of payments is judged twice a second, however its messages are timed. The gRPC calls `GetLedger` and `GetLeaders` had been missed, and now judge the token again too.
The test, with `GetLeaders` added, failed without that. It cannot fail by chance, since the token lapses before the body's first byte is sent.
