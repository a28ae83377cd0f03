# The index did not work on a drill

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_drills_own_payments_pass_its_audit`.
- **Cost:** None.

## How it showed

An independent tester of the index (a model) found it. A new index logged "it is the index of another ledger" for ever.

## The cause

An index belongs to the ledger for which clients sign. A drill has its own, but its feed and its archive name the real one.

## The fix

Nodes already judge a cursor's ledger. If a new cursor gets another than the index's, the index asks the cluster again for which ledger clients sign. An export is judged by that ledger too.
