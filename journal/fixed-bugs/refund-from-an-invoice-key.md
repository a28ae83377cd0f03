# Refunds from an invoice's key and from the wallet did not count each other

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients (a model).
- **Outcome:** Fixed.
- **Test:** `wallet::invoice_keys`. With 1.2.0's program, `receive` takes the refunded sale, and `refund` counts the change at the invoice's key as refunded.
- **Cost:** For a sale at an invoice's key, `receive` asks the index once more. `refund` may send a receipt, and waits twice more for the index to reach the present. Each refund of the index reads one more range.

## How it showed

With no fault, a customer paid 100 and then 60 to an invoice's key. An SDK refunded 60 of the first payment from that key, with the second coin. The shop's wallet took the first as paid in full, and refunded 100 more. The other order did the same.

## The cause

The index counts a sale's refunds for each owner, and nothing in the ledger says that two keys are one shop's. The wallet refunds from its main key, and read an invoice key's payments only if a coin that it knew there had been spent.

## The fix

A sale has one refunder at a time, and a receipt hands it over.

1. The wallet always reads the invoice key's refunds of the sale.
2. The index allows a key no refund of a sale whose coin a receipt has moved. It says `sale_moved`, and only once none of its bodies for that sale is live.
3. Before the wallet refunds, it moves the coin, and asks the index for a refund from the invoice's key. It goes on only at `sale_moved`, and then reads the refunds again.

If another program has spent the coin, no receipt can move it, and the wallet refuses. That includes the few sales whose coin 1.0.0 paid straight from the invoice's key.
Making every refund spend its sale's coin would have let the ledger decide. But the index cannot tell an invoice's key, so all merchants' refunds would wait for that one coin.

`receive` with a token for the main key alone can read neither the sale nor its refunds. It then takes only a coin that is unspent, so any refund was paid with other money at that invoice's key.

A restore that loses the receipt and keeps the wallet's refund gives the sale back to the invoice's key, so [the refund now spends the moved coin](wallet-refunded-without-a-receipt.md).

## The same mistake elsewhere

Rust's `Index::refunded` took a sale after an export to have no refund before it, [as the index did](export-forgot-keys-and-refunds.md). It now fails for a sale that a restore may have lost. That is from reading, and has no test.
