# A wallet takes a payment for its own, if the reference is the payer's key

- **Found by:** an independent tester of the wallet's fixes (a model).
- **Outcome:** Not fixed. It came with [the fix for own receipts](../fixed-bugs/own-change-settled-an-invoice.md), whose bug was worse.
- **Test:** `an_invoice_can_be_named_by_its_payers_key`, which is expected to fail.
- **Still open:** If a payment's reference is its payer's public key in hexadecimal, and it has no change, `receive` and `refund` refuse it. The money counts in the balance, and can be spent.

## The cause

That is the form of a receipt for a coin at an invoice's key, in release 1.0.0 too. A copy that does not know the invoice's name cannot tell that key from a customer's. If it guessed, a shop could deliver for its own money.
