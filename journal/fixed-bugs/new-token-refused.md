# A token that had just been issued got a final 401

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_token_that_has_just_been_issued_is_not_refused_for_good`.
- **Cost:** An issued token now ends with the time of its issuing. A wrong token in that form gets 503 and not 401 while that time is within 30 s, or while the node cannot confirm its credentials.

## How it showed

A client that used its token right after `credential issue` was told `credential_unknown`, which both SDKs take as final.

## The cause

A node hears of a new credential up to a second later, or much later if it is cut off. Until then it could not tell the token from a guess.

## The fix

A node that does not know a token says the retry `credential_too_new` if the token's date is recent, or if most of the directory's members have not lately confirmed the node's credentials.
The date decides only which refusal is given. If the two nodes' clocks differ by over 30 s, the first second's refusal is still the final one.

## Changed tests

A test that waited for a new token to stop being `credential_unknown` now waits for it to stop being `credential_too_new`.

## Review

An independent reviewer read the change. The date in a token chooses only between two refusals, and the check asks nothing of other nodes. The changed wait is as strict: a final 401 now fails that test.
