# A payment that was given up can come back if the archive has no trace of that restore

- **Outcome:** Tried and failed.
- **Test:** `a_payment_that_was_given_up_does_not_come_back_although_the_archive_has_no_trace_of_the_first_restore` and
  `a_payment_that_was_given_up_without_a_trace_does_not_come_back_while_its_coin_is_free`, which are expected to fail.
- **Cost:** None.
- **Still open:** A restore can lose a payment, whose coin a rival then spends. If a loss is later accepted on a disk that still has that payment, while every store has lost that shard's marks and has
  nothing later in its stream, not even an idle watermark, both payments are accepted. The rival may also come after the second restore.

## The cause

[The two checks](bug-given-up-payment-returns.md) were the attempt. Each needs something that the first restore has left in the archive: a mark of its era, or a watermark that is later than the payment. A clock that was behind also spoils the second.
Without marks, such a clock can also [hide a spend](bug-second-restore-skips-spends.md) from the second replay, if the shard's own stream has no record from the time in between. The test does not show that form.

## An attempt that failed

The commit "Try comparing the inputs of the spool with the other streams before a shard resumes" undoes the spool from its first payment that has a rival in the archive. It ran once on two real nodes.

| The rival is accepted | as it is | with the comparison |
| --- | --- | --- |
| between the two restores | both are accepted | the payment is undone |
| after the second restore | both are accepted | **both are accepted** |

- **There may be no rival yet.** The first restore has freed the coin on its own shard. That shard takes no part in the second, so nothing tells it that the coin is spent again. No reading of streams can find that.
- **A rival that is only in another spool is missed too.** A fence would bring it into the archive, but a shard takes fences only once it has resumed. Two shards that compare would wait for each other.
- **Every restore would pay.** A shard with anything in its spool would read the other streams twice, and the first time with no logged progress, while the other shards wait for it.

So we took it out again.

## Fixes left to try

- Ask the shards of the spool's inputs whether those coins are spent, in addition to the comparison. That needs new requests which a replaying shard can answer, and an order among the shards that replay at once.
- Take the era from the shard's route in the directory, as well as from the marks. That fails if the directory goes back too, or if the vouch comes before the node has heard from it.

Undoing the whole spool whenever marks are missing is no fix. It would lose acked payments in every restore without marks, also in the usual one that no other has preceded. And marks that have gone back are not seen to be missing.

## Review

An independent reviewer read the test of the late rival. The three older tests that share its script take the same steps as before. It checks outside its marker that the rival is accepted.
So a fix that keeps the first payment and rejects the rival also turns it red, and would have to change that check.
