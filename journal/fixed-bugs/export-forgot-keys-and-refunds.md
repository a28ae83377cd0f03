# An index that began from an export paid keys again, and refunded more than a sale

Subject: The index and webhooks

- **Found by:** independent testers (models), in three forms.
- **Outcome:** Fixed, also for databases that 1.2.0 made from an export.
- **Test:** `index::earlier_keys`, and `disasters::transfers`. With 1.2.0's program, the first pays a used key.
- **Cost:** Such an index reads the whole feed once, and its transfers wait for that. Its tables have format 5, which 1.2.0 refuses.

## How it showed

| the trigger | what happened |
| --- | --- |
| A restore lost a sale and kept its refund. The index was built from an export, the buyer sent the sale again, and the shop repeated its call. | The same key paid again, and the buyer had 120 of a sale of 100. |
| A key from before the export was sent for the refund of a later sale. | It paid, within a minute of its first payment. |
| A key was repeated after 40 days. | It paid again. The manual warned of that. |

## The cause

An export has only coins. In place of the missing keys the index had two guesses: that nobody repeats a key after 30 days, and that a sale after the export has no refund or key before it.
A sale that is sent again gets a new timestamp, so even the half about refunds was false.

## The fix

Both guesses are gone. The index reads the feed from its beginning up to the export, keeps only keys and refunds, and makes no body until it has them all.
[The decision](../decisions/keys-from-before-an-export.md) has the options. Transfers no longer answer `before_start`.

[Rust's `Index::refunded`](refund-from-an-invoice-key.md#the-same-mistake-elsewhere) made the second guess too. The other users of earlier payments make none: `wait_for_invoice`, `history` and statements refuse a time before the export, and an older webhook has the whole feed read.
