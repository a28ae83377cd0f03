# A wallet took its own change, or its own receipt, for a payment

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model), and the receipt by an independent tester of the clients (a model).
- **Outcome:** Fixed.
- **Test:** `the_change_of_an_invoice_keys_coin_settles_no_invoice` and `a_payment_to_an_invoice_key_can_be_refunded_and_its_receipt_is_no_income`.
- **Cost:** That of [moving coins to the main key](refund-without-end.md).

## How it showed

A shop paid a request from a coin at an invoice's key. The request had the same reference as one of the shop's open invoices, which `wait` and a backup's `receive` then called paid. `receive` also took the coin of a receipt, and `refund` paid a receipt back to the shop's own invoice key.

## The cause

Three places each decided what is the wallet's own, and all knew only the main key.

## The fix

`OwnKeys` decides it, for every key of the wallet. Change comes only from the main key now, so the index and `wait` are right too. `wait` can still be misled by change that release 1.0.0 made, which `receive` refuses.
