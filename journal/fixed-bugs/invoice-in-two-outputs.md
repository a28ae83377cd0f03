# An invoice that was paid in two outputs could not be received

Subject: SDKs and the wallet

- **Found by:** an independent tester of a shop's tools (a model).
- **Outcome:** Fixed.
- **Test:** `an_invoice_that_is_paid_in_two_outputs_is_taken_once`.
- **Cost:** None.

## How it showed

`wait` called an invoice of 250 paid by outputs of 100 and 150, and `receive --due 250` refused both.

## The cause

`receive` compared one coin with what was due, where the protocol adds up the payment's outputs.

## The fix

For an invoice it adds up the outputs to the main key, and takes them together.
