# Python's `Index.refund` could repeat a refund that a restore had lost

Subject: SDKs and the wallet

- **Found by:** the developer of the wallet (a model), after [fixing the same there](refund-repeated-after-a-restore.md).
- **Outcome:** Fixed.
- **Test:** `test_nothing_is_refunded_while_a_lost_refund_can_return`, and for the index's part `lost_payments_leave_the_index_and_count_once_when_they_are_sent_again`.
- **Cost:** After a restore, `refund` raises `Unavailable` until every lost payment has expired.

The index cannot count a lost refund, and its payee can send it again until it expires. The new refund need not be its rival, so both could be accepted.

Nodes know the last expiry that a restore may have lost. `GetAccess`, which the index calls anyway, now gives it, and `payments` passes it on as `lost_until_us`. `refund` goes on only if the list of earlier refunds is complete up to that time. Nodes of 1.0.0 give zero, so the fix needs upgraded ones.
