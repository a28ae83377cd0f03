# In Go and TypeScript, an invoice that was paid before the index's export looked unpaid

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients (a model).
- **Outcome:** Fixed.
- **Test:** `TestAWaitSaysThatAnIndexFromAnExportMayLackThePayment`, and `history.test.ts`.
- **Cost:** On such an index, callers must handle one more error.

The wait for an invoice never read a page's `start_us`, so it ended at its deadline just as for an unpaid one. It now ends in `MaybePaidEarlierError`, which names the export's time, as in Python and Rust. It still waits, since the invoice may be new.
