# A reverted validator told its replies apart by 20 bits

Subject: Claims and rivals

- **Outcome:** Fixed.
- **Test:** `no_two_lives_of_a_validator_give_their_first_calls_one_number`, in the validator.
- **Cost:** A call is found through a hash table, where its number used to give its place. We have not measured that. No format has changed.

A reviewer of the design (a model) found it by reading [an earlier fix](reverted-validator.md). A validator that is reverted with its memory repeats its counter and its places. So a reply that was in flight across the revert
had one chance in a million of passing for another request's `Accepted` or `Claimed`, and thousands can be in flight.

The 24 bits that gave a call's place added nothing against a revert. They now belong to the hash, which has 44 bits and also covers [a number from the kernel](read-token-repeats.md). So the same request at the same instant gets another number too.
The chance for such a reply is one in 17 trillion, which is 4,000 times less than that of damage passing a checksum of the log.

| option | verdict |
| --- | --- |
| All 64 bits from the hash | Every late reply would have a chance against every open call, with no revert at all. The counter rules that out for a million calls. |
| A number of 128 bits | Not built. It needs second forms of four messages, and 16 more bytes for each call. |
| 20 bits of a counter, and 44 of the hash | Chosen. It also works before the format is raised. |
