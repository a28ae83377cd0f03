# `witness abandon` revived a cluster that a restore had retired

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `abandoning_the_retired_witnesses_does_not_revive_the_cluster`.
- **Cost:** A plan bars every later abandonment, even if it was cut short.

## How it showed

An independent tester of the design review's suspects (a model) kept one witness down during `plan --retire`, switched the other two off, started the third, and abandoned the two. The old cluster acked a payment, and the restored one its rival. Every store was up, and every statement true.

## The cause

A witness learned of a restore only from the next epoch, which `found` writes. Between `plan` and `found`, nothing that the survivor or the nodes read showed the plan.

## The fix

`plan` leaves a note in its stores, and the node that takes an abandonment reads every store. It also refuses on what a plan of 9b92fcfe leaves: the last marks in `tails/`, a claim, or a retirement in any witness's copy. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
