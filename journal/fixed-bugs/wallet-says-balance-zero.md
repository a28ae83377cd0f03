# A wallet with only its key, or an old backup, said `balance 0`

- **Outcome:** Fixed.
- **Test:** `a_key_alone_or_an_old_backup_finds_its_coins_or_says_that_it_cannot`.
- **Cost:** `balance` takes 0.6 to 1.3 s and not 0.05 s. A first search of a ledger of a million payments took 1.7 s, or 2.6 s for a key with 100,000 coins. (Three nodes on a busy machine, so these are rough.) The nodes read every payment for it, so on a large ledger a search does not end, and an index is needed.

## The cause

The wallet checked the coins on its record, dropped those that were spent, and called the rest the balance. `pay` said "the wallet holds 0" on the same evidence. An old backup also took its own later change for a payment.

## The fix

A wallet cannot tell that it is an old copy, so every `balance` reads the feed for its key, from a saved cursor. If it cannot, it says "or more", or fails if its record is empty or has proved stale.
Other commands say that their figure is the record's. `receive` tells change by the parent's inputs, and not by the record.

We considered searching only when the record is missing or a coin has gone. A backup after which the key was only paid shows neither sign.

## Reaching the present

An idle shard moves its watermark every 5 s, which would have been the wait. But a shard logs its time at once when asked about an ID that has just expired, so `CatchUp` asks each lagging shard about an invented one.
The present is the median of three nodes' clocks, since a slow clock on the wallet's machine would end the search too early.

Coins of keys from `for_invoice` cannot be found without their names. A wallet with no history says so.
