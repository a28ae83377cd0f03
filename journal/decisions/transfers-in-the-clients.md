# The clients' transfers keep no state, and the wallet keeps its anchors

Subject: SDKs and the wallet

- **Decision:** Each SDK only asks, checks, signs and submits. The index counts every refund, also those of the wallet and of Python's `Index.refund`. The wallet still pays requests and takes invoices by [its anchors](once-in-the-wallet.md).
- **Status:** It stands. The anchors can go once the three obstacles below have.
- **Key figure:** Python's own scheme for refunds, with its search for the oldest coin, is gone. Each SDK passes the same 25 bodies of `sdk/transfer-vectors.json`, 19 of which it must refuse.
- **What lost:** Transfers for the wallet's requests and receipts, two judges of refunds side by side, and one record for all of a wallet's assets. We built none of them.

## Refunds have one judge

A refund by [the index](transfers.md) need not spend the anchor that the older calls spent. Left as they were, `wallet refund` and `Transfers.refund` could each have refunded all of one sale at the same moment.

So the older calls ask the index for a body under a random key, and submit a **stand-in**: a refund of the same amount that spends all the body's inputs, and expires no later. The index counts a body until the feed has passed its expiry, or has shown who spent one of its coins. In the first case the stand-in is dead or counted too. In the second it is dead, or is that spender.

A stand-in has no key, so it is of version 1, and works while the cluster uses format 26. We tried that on a ledger that deabbc1e had made. The wallet's also spends its anchor, which keeps it a rival of the invoice's receipt, and of refunds that release 1.0.0 paid from invoices' keys, which the index cannot see.

Our first stand-in in Python kept the body's nonce. The index lends a body's coins to another key after 3 s, so two bodies could differ only in their keys. Their stand-ins would have been one payment, with two callers told "accepted". We found that by reading. `test_two_refunds_that_are_alike_are_two_payments` holds the fix.

It costs this:

- These refunds expire within 30 s, where they had five minutes.
- One that is abandoned holds its share of the sale until then.
- The index chooses the coins. It may spend one that another copy of the wallet has yet to `receive` without an invoice, as `pay` always could.

## Why requests and receipts are not transfers

1. `pay REQUEST` is documented to go on while the index is down, and a transfer cannot.
2. `receive` must succeed in exactly one call. Every caller of a key hears "paid", and a transfer cannot pay only its own payer, as a receipt does.
3. Both must work while the cluster uses format 26, which has no keys.

Moving requests alone would have deleted nothing, since receipts need the same anchor. It would also have needed the search by reference all the same, for requests that an older wallet paid.

## A wallet's assets

A wallet is opened for one asset, and each has its own file, anchor and payment in doubt. So no sum can mix two, and the founding asset's file is as it was. One record for all would have needed an asset in every sum and choice. The cost is that an invoice's name counts once in each asset.

## Signers

Go uses `crypto.Signer`, which libraries for PKCS#11 and for clouds already implement. The other languages have no such standard, and get an interface of two members. We tested them with P-256 keys in memory, and with no real HSM.

## Batching

Only Rust gathers concurrent transfers into one request to the index. The others send one each, which keeps them thin. Python still gathers its submissions.
