# `witness abandon` of a whole trio reported success and did nothing

Subject: Witnesses

- **Outcome:** Fixed.
- **Test:** `a_whole_trio_is_abandoned_only_with_one_of_it_started_empty`.
- **Cost:** None.

An independent tester of the witnesses (a model) killed one of two trios and followed the runbook. Every command succeeded, and half of the shards stayed stopped.

An abandonment applies only to a roster that keeps a seat, but the command asked only that some witness of the cluster answer. It now refuses a whole trio, and says to start one of them on an empty disk. So does the runbook.
