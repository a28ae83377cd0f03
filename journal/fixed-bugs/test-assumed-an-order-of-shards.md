# A test of refunds assumed an order between two shards' timestamps

Subject: Testing

- **Outcome:** Fixed. The test was wrong.
- **Test:** `test_refunds_never_exceed_the_payment`
- **Cost:** None.

In one full run of the tests, it took a sale for the mint that had been acked just before. Only a child's timestamp is promised to lie above its parents', and these two were unrelated.

It now tells them apart by their amounts. Its assertions are the same.
