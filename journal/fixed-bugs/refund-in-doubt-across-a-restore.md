# A refund that was in doubt across a restore was accepted beside a second one

Subject: SDKs and the wallet

- **Found by:** an independent tester of the clients and connectors (a model).
- **Outcome:** Fixed.
- **Test:** `lost_payments_leave_the_index_and_count_once_when_they_are_sent_again` checks the length of the wait.
- **Cost:** After a restore that may have lost payments, refunds and `wallet pay REQUEST` wait `max_lifetime_s` longer, which is an hour by default. Lowering that setting shortens the wait, and is safe only if no client signed for longer.

Refunds waited until the last lost payment had expired. A refund that was signed later, and never accepted, outlived that. If the restore had brought back an older anchor, the next refund was not its rival, and 500 went back for 250.

Nodes now add the longest lifetime to the expiry that they name. That expiry is never before the restore's plan, so the sum covers whatever the old cluster could have accepted.

The tester's script then gave no verdict, since it waited 90 s for the second refund, and its cluster allowed lifetimes of an hour. Its patch sets `max_lifetime_s` to the 60 s that its payments live, and waits longer.
It then shows 500 for 250 on 1.0.0. With the fix, the second refund comes about 75 s after the restore, the first has expired, and 250 goes back.
