# A sale can be refunded too much

- **Outcome:** Studied, and no fix was built.
- **Test:** [Its script](../../tests/open-bugs/refunds-that-the-index-cannot-count.py), which is expected to fail.
- **Still open:** A sale can be refunded too much. The index cannot count a refund that a program signs by itself at the same moment. A refund also stays paid if a restore loses its sale. And an SDK takes the index's word that a key has not paid in an earlier call, so a faulty index can have it pay twice.

A reviewer (a model) found it by reading the code and the manual.

**Cause.** The index keeps the sum of a sale's refunds, and the ledger does not know that a payment is one. Nor does it enforce keys. The script shows the first of these.

**Why no change to the index ends it.**

- In the script, the shop signs its own refund from another coin, and sends it straight to the nodes. Whatever the index has said, that is a valid payment.
- An SDK cannot check that a key has never paid. The ledger finds a payment only by its ID, and the earlier body's coins were the index's choice.
- A refund outlives its sale because it need not descend from it. It could spend the sale's coin, but the shop may have spent that already. To wait until the sale is archived would put a store on a refund's path.

**A possible fix, not tried.** The ledger could enforce the sums and the keys. That is new state in every shard, and a new reason to reject payments that are valid today.
