# In Go and TypeScript, a short wait for an invoice did not say that the index began from an export

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `TestAWaitThatEndsDuringItsFirstPollSaysSoToo`, and "a wait that ends during its first poll knows where the index began".
- **Cost:** One more request for each wait whose invoice is not paid yet.

An invoice was paid before the export. With a deadline of 10 s or less, the wait ended as it does for an unpaid one, and not in `MaybePaidEarlierError`.

Both SDKs learn the index's beginning from its first answer, and the index held that for 10 s. Their first request now does not wait. Python and Rust always end with a request that does not.
