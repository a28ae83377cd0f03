# Python refunded a payment that a restore had lost

Subject: SDKs and the wallet

- **Outcome:** Fixed.
- **Test:** `test_only_a_payment_that_the_ledger_has_is_refunded`.
- **Cost:** One more request to the index. Refusing a lost payment that has no reference reads the owner's whole history.

## How it showed

An independent tester of the clients (a model) found it. A shop kept a sale's `Entry`, a restore lost the sale for good, and the shop refunded it. Both began with 1,000. The buyer ended with 1,250, and the shop with 750.

## The cause

`Index.refund` believed the entry, and asked the index only for earlier refunds.

## The fix

It looks for the payment in the owner's history, and raises `ValueError` if it is not there. The entry's timestamp only says where to look first, since a lost payment that is accepted again gets another.
The wallet already looked the payment up. Go and TypeScript have no `refund`.
