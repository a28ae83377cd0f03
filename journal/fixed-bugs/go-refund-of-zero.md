# In Go, a refund of zero refunded the whole sale

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model), by reading.
- **Outcome:** Fixed. 1.2.0 has it.
- **Test:** `TestARefundOfZeroIsNotOneOfEverything`.

`Refund.Amount` meant "all that is left" if it was zero. So a program that worked out a refund of nothing, or forgot the field, gave the whole sale back. The other SDKs refuse zero.

**Fix.** A refund needs either an amount above zero or `All`. **Cost.** A program that relied on zero gets an error until it sets `All`. Its repeats keep their terms, since the request is the same.
