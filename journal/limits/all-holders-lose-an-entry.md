# A payment that all its holders have lost cannot be brought back

- **Outcome:** Shown impossible.
- **Test:** `a_word_that_all_its_holders_have_lost_comes_back`, which is expected to fail. `nodes_that_are_all_on_their_backups_refuse_and_fail_the_audit` shows that the loss is noticed.
- **Cost:** None.
- **Outside the fault model:** Every disk that held an acked payment loses it before it is archived. The shard refuses until a restore, which reports the loss.

## Why no fix is possible

A payment is acked once a majority has synced it, and is archived some seconds later. Suppose that A and B hold it, that C has missed it, and that both disks then go back. No node and no file has
the payment any more. A mark says that there was an entry at some position, but a position cannot give the entry back: histories with different payments in that entry leave exactly the same bytes behind.

Writing each payment to the archive before its ack would only add one more holder, which can be lost like the others. So the most that a protocol can do is to notice the loss and refuse, as
[marks](../fixed-bugs/old-majority.md) do. Payments that the archive does hold are [another matter](../fixed-bugs/restore-has-no-way-out.md).

## Review

An independent reviewer agrees with the proof. It rests on a payment being acked before it is archived, which is a choice of the design.

## A second reader (a model)

The argument holds for today's holders. Marks could carry their entries until those are archived, which would cover some cases at a cost in bandwidth.
