# Go and TypeScript left a rejected payment in doubt for ever

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `TestOnlyARejectionMayLackTheID`, and its twin in TypeScript.
- **Cost:** None.

## How it showed

An independent tester of the clients (a model) found it. The spend of a 2-of-2 policy had one signature. The node answered `policy_unmet`. Both SDKs sent it again for 30 s and reported doubt, even after its expiry.

## The cause

A node gives no `id` for a payment that fails decoding, and both SDKs demanded one.

## The fix

A rejection may lack the ID, as in Python. An acceptance without one, and any outcome with another payment's, still count as no answer. Rust does not use that route.
