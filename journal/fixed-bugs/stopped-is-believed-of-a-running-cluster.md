# `--old-cluster-is-stopped` was believed while the whole cluster answered

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `the_word_that_a_running_cluster_is_stopped_is_refused_and_changes_nothing` and `a_cluster_that_has_started_again_since_its_plan_gets_no_successor`.
- **Cost:** Such a plan takes 16 s longer.

## How it showed

An independent tester of the design review's suspects (a model) gave the flag for a healthy cluster. All 30 coins were spent in both clusters.

## The cause

The flag skipped every check, although the command had just talked to all three witnesses.

## The fix

The command watches the nodes' probes in the stores and the witnesses' marks, and refuses if either changes. Otherwise it retires every witness that answers. `found` looks at the probes again, since machines may have started meanwhile. A cluster that is cut off from all of those still looks dead, so there the word is all that there is. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
