# A restore of 4 billion coins had never been run to its end

Subject: Restores and audits

- **Found by:** its developers (models), on the full ledger.
- **Outcome:** Fixed. [One such restore](../decisions/where-the-time-goes.md#the-third-restore) finished and passed its audit in 17 minutes.
- **Test:** `export/tests/export/crowds.rs` counts its calls, and `disasters::counted` covers the count that `found` takes. No test has that size.
- **Cost:** A small restore with workers takes 10 to 20 s longer. If rows are damaged in every store between `plan` and `found`, it is now the nodes that refuse.

**Cause.** Its [first check took 22.5 minutes](../decisions/where-the-time-goes.md#the-second-restore), and its workers swamped the stores with reads.

**Fix.** [It counts once, with fewer and larger reads](../decisions/restore-counts-once.md). We also no longer limited the stores' open requests, and this ledger had fewer payments. So the code alone does not explain the gain.
