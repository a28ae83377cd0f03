# A wallet with only its key, or an old backup, said `balance 0`

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `a_key_alone_or_an_old_backup_finds_its_coins_or_says_that_it_cannot`.
- **Cost:** See [the times](#times). The nodes read every new payment for a search, so on a ledger that is busier than `feed_rate` allows, a search does not end. That needs an index by owner.

## The cause

The wallet checked the coins on its record, dropped those that were spent, and called the rest the balance. `pay` said "the wallet holds 0" on the same evidence. An old backup also took its own later change for a payment.

## The fix

A wallet cannot tell that it is an old copy, so every `balance` reads the feed for its key, from a saved cursor. If it cannot, it says "or more", or fails if its record is empty or has proved stale.
Other commands say that their figure is the record's. `receive` tells change by the parent's inputs, and not by the record.

We considered searching only when the record is missing or a coin has gone. A backup after which the key was only paid shows neither sign.

## Reaching the present

An idle shard moves its watermark every 5 s, which would have been the wait. We first read up to the end of the current second by the nodes' clocks, and prompted idle shards to log their time.
That waited for the second to end, then for a prompt, and then for a poll. By reading, it would also have waited after every outage until ledger time had caught up, as would `import`.

Now each shard gives its watermark in a linearizable read. The feed has reached that already, so nothing waits and no clock is trusted.

Coins of keys from `for_invoice` cannot be found without their names. A wallet with no history says so.

## Times

Whole runs of `tollgate wallet balance` against `tollgate up`, in milliseconds. The machine was busy, so they are rough.

| | 657d967a, which does not search | by clocks | by watermarks |
| --- | --- | --- | --- |
| a ledger of one payment, five runs | 31 to 77 | 393 to 1,288 | 56 to 92 |
| the first run after a million payments of others | 35 | 1,458 | 1,470 |
| the next four | 18 to 43 | 393 to 806 | 34 to 48 |
| with only the key, three runs | | | 1,465 to 1,489 |

A million mints are about 156 MB, which three nodes may read in 0.8 s at the default `feed_rate`. `receive --invoice` took 64 to 81 ms with its receipt. Three imports of one row took 175, 2,276 and 105 ms; we did not find the cause of the slow one.
