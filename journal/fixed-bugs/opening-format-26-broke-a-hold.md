# This build joined a cluster that was held in format 26

Subject: Upgrades

- **Outcome:** Fixed for a held cluster, before any release had the bug. One that is merely within its first day is still joined, and can then not go back to 1.1.0. The changelog says to raise it first.
- **Test:** `this_build_stays_out_of_a_cluster_that_is_held_in_format_26`.
- **Cost:** A held cluster must be released before a full stop can upgrade it.

An independent tester (a model) rolled 1.1.0 to 1.2.0, held the format, and gave one node this build. That node wrote entries of format 27 into the others' logs, and 1.1.0 then panicked on them.

This build takes a disk of format 26 for one of a full stop, and goes on in 27, which 1.2.0 speaks too. A node now refuses such a disk, unchanged, if its view has a hold.

We also thought of opening format 26 as 28, which 1.2.0 does not speak. But the node would then be shut out with a disk that no other build opens, which is worse for an operator who has only skipped a step.
