# After a restore, `refund` signed a lost refund again

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `no_copy_makes_a_refund_again_while_a_lost_one_can_return` and `a_refund_that_is_lost_for_good_is_made_again`.
- **Cost:** After a restore that may have lost payments, `wallet refund` refuses until they have all expired. That was usually five minutes, and is [now an hour more](refund-in-doubt-across-a-restore.md).

## How it showed

A restore lost a refund. The shop refunded again, the customer sent the first one's bytes again, and 500 went back for 250.

## The cause

`refund` asked only the index, which had forgotten the refund.

## The fix

The wallet asks for the status of every refund that it has made or seen. That leaves a backup which never saw it. But the ledger says `maybe_lost` of any ID that it may have lost, so the wallet asks about one unexpired ID in each shard of the old epoch, and waits while that is the answer.

Python's `Index` talks to no node, and [was fixed later](python-repeated-a-lost-refund.md).
