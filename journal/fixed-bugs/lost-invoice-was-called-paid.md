# After a restore, the wallet went by payments that were lost

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model). The developers had noted the fault in `history`.
- **Outcome:** Fixed.
- **Test:** `the_payment_that_replaces_a_lost_one_is_not_to_be_refunded`, and for `history`, `no_copy_makes_a_refund_again_while_a_lost_one_can_return`.
- **Cost:** `history` makes a look-up for each line.

## How it showed

A restore lost an invoice's payment, and the customer paid again. `receive` told the shop to refund that, its only payment. `history` listed the lost payment as sent and as received.

## The cause

Neither asked the ledger about what the folder had recorded.

## The fix

`history` marks each lost line, and has a `status` in JSON. `receive` waits while the first payment can return. After that it keeps the new coin, and says neither to refund it nor to deliver again. It does not succeed, since the shop has already been told once to deliver.
