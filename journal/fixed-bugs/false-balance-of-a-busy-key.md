# `wallet balance` said 0 for a busy key that had a million

Subject: SDKs and the wallet

- **Found by:** an independent tester of the SDKs (a model).
- **Outcome:** Fixed.
- **Test:** `a_complete_balance_is_one_that_the_key_had_though_a_copy_keeps_paying`.
- **Cost:** If the key has just paid or been paid, a search waits up to about a second for every shard to pass that time.

## How it showed

While one folder kept paying, `balance` in another said 0, complete, in over 40 of 100 calls.

## The cause

It read the feed, and then looked up each coin. That dropped the coins which had been spent since, and missed their change.

## The fix

A complete balance comes from the feed alone. A payment counts only once every shard has been read up to its timestamp, so the balance is that of one moment.
