# A wallet that was made after a long outage took refunded money

Subject: SDKs and the wallet

- **Found by:** an independent tester (a model), with a cluster that was off for 62 minutes and an index that began from an export.
- **Outcome:** Fixed. [An export that is itself made while ledger time lags](export-while-time-lags.md) took a second fix. 1.2.0 has it.
- **Test:** `it_takes_a_sale_but_not_one_that_was_refunded_before_or_after_the_export`.

A new shop was paid 40, and refunded it. `receive --invoice` then took the sale. Without the refund, it refused every invoice for good.

**Cause.** Such an index serves a key that is newer than its export. The wallet read from its birth by the wall clock, less an hour. But ledger time lags after an outage, so the key had payments with earlier timestamps. The wallet skipped those, or gave up if they had left it a coin.

**Fix.** The birth only decides whether the key is newer than the export. The wallet then reads all that the index has. It refuses to receive or refund a sale from before that.

**Cost.** One more request, the first time that a folder meets such an index. A folder in which 1.2.0 has already skipped payments does not go back for them.
