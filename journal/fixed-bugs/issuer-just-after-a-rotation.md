# Just after a rotation, a command was told the old issuer, and the guide's test failed now and then

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_rotation_is_reported_as_finished_once_every_endpoint_knows_of_it`.
- **Cost:** `proposal submit` of a rotation takes up to 10 s longer if an endpoint is silent.

## How it showed

The guide's shell examples failed once in a fresh clone, and the output was not kept. A developer (a model) first suspected the [wait for an invoice](paid-invoice-called-unpaid.md), which was wrong: the guide's wait has time to spare.

74 runs on crowded cores all passed. With a random node paused for up to 0.4 s again and again, 5 of 102 runs failed, all at `proposal mint`, with "that is not the policy of the issuer".
In 85 earlier runs of that kind, at a load average of up to 500, two rotations also missed their deadline. We kept no logs of those nodes.

## The cause

`proposal submit` said that the rotation had finished once one node knew. The next command asked any endpoint, which might not have heard.

## The fix

`submit` also waits until each of its endpoints knows. None of 169 runs with the pauses then failed. Having `proposal mint` wait for the issuer that it expects would have missed an issuer of one key, `proposal rotate` and `issuers`.
A node that is not among the endpoints may still be a moment late.
