# A second restore passed once the old witnesses were off

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_plan_that_only_the_witnesses_copies_show_bars_another_until_it_is_given_up_by_name` and `a_plan_with_neither_witnesses_nor_every_store_needs_the_word_that_nothing_else_survives`.
- **Cost:** With neither the witnesses nor every store, a plan takes `--nothing-else-survives`.

## How it showed

An independent tester of the design review's suspects (a model) restored from one store, switched the old cluster off, and restored from the other with a true `--old-cluster-is-stopped`. Both clusters acked a spend of one coin.

## The cause

Only running witnesses were asked about earlier plans, and their silence counted as a no. Their copies in the second store named the first plan.

## The fix

`plan` reads those copies too. A copy may lag, so it also needs every store or a quorum of the witnesses. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
