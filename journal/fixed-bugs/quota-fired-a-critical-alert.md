# One token's quota fired a critical alert

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `sdk/python/tests/test_alerts.py`. The cluster tests of a full disk and a full memory check the metric.
- **Cost:** A node that is full only between two scrapes gives a warning.

An independent tester of a shop's flows (a model) kept one token at its quota. `TollgateLedgerFull` counted its `ledger_full` answers, and so said that a node was out of memory while others could pay.

A node now says in `tollgate_full` whether it is full itself. Refusals are critical if some node is, and otherwise raise the warning `TollgateQuotaReached`.
