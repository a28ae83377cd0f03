# Two stores at one path gave two restored clusters

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `two_stores_at_one_path_are_not_taken_for_one`.
- **Cost:** A copy of a store no longer passes for it, so restoring from a backup takes `--nothing-else-survives`.

## How it showed

It was known from reading. An independent tester of the design review's suspects (a model) mounted another store at the same path for each of two restores. Both clusters acked a spend of one coin.

## The cause

The witnesses admit a plan only if it shares a store with each earlier one, and they compared paths.

## The fix

A store has an ID, which is what the witnesses now compare. `found` checks it too, or one plan could be founded at both sites. The manifest's stamp alone would not do, since two buckets made in one second share it. A plan that 9b92fcfe made is still compared by path. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
