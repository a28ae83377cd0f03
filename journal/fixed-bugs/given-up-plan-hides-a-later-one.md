# `--give-up-plan` also hid the later plan that had founded a cluster

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `giving_up_a_plan_hides_no_later_one`.
- **Cost:** Each run of `plan` leaves a small record at each witness.

An independent tester of [the notes](../decisions/notes-in-the-stores.md) (a model) gave up one plan, founded a second, and planned a third from a backup with the same flags. It passed, although every witness knew of the second.

A witness admits a plan that shares a text with each earlier one. Both later plans borrowed the first one's store for that, and so seemed to share it. A plan now borrows a text that names no store, and sorts before
each plan that it passes over, so the witness shows it first.
