# A sale can be refunded too much

- **Outcome:** Not reached.
- **Test:** [Its script](../../tests/open-bugs/refunds-that-the-index-cannot-count.py), which is expected to fail.
- **Still open:** A sale can be refunded too much. The index cannot count a refund that a program signs by itself at the same moment. A refund also stays paid if a restore loses its sale. And an SDK takes the index's word that a key has not paid in an earlier call, so a faulty index can have it pay twice.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The index keeps the sum of a sale's refunds, and the ledger does not know that a payment is one. Nor does it enforce keys. The script shows the first of these.

**A possible fix, not tried.** Only the ledger could enforce these sums and keys.
