# `plan --retire` stopped a cluster for good, and then refused

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_plan_that_is_refused_for_a_rival_retires_no_witness`.
- **Cost:** None.

## How it showed

An independent tester of the design review's suspects (a model) left an unused plan from one store, and later planned from the other. The command retired the serving cluster, and only then failed for that rival.

## The cause

It asked the witnesses about rivals after it had retired them.

## The fix

It reads the stores, asks the witnesses, writes its note and reads again, all before it retires any. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
