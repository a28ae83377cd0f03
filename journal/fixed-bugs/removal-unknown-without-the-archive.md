# Without the archive, a process started unaware of a removal

Subject: Tokens and security

- **Outcome:** Fixed, unless [nobody whom it asks knows better](../limits/removal-known-to-nobody-in-reach.md).
- **Test:** `a_witness_without_its_disk_and_the_archive_refuses_a_removed_node`, `a_node_without_its_disk_and_the_archive_joins_through_no_removed_seed` and `a_node_that_missed_the_removal_and_lacks_the_archive_asks_the_witnesses`, in the cluster tests.
- **Cost:** While no store answers, a node starts up to 2 s later if a witness hangs. A witness that starts takes marks only once two nodes have called it, so in a cluster of one node it waits for a store.

A developer (a model) left this gap in [the fix for removed machines](removed-node-is-let-in.md), and a second reader (a model) proposed the cure. A process whose disk lacked a removal, and which read no store within 2 s, took the removed certificate until a node told it. The key's holder could send marks, or have a witness revoke every sound node for good.

Silence of the archive had been taken for an empty list. It now means "unknown", and so does a store that is not mounted.

- A node then asks every witness before it serves its peer port.
- A witness takes no mark and no name until two nodes have called it, of which neither says that the other is revoked. It then believes those two. One leaked key cannot make such a pair with a node that knows of its removal.

It goes on as soon as a store answers. A node on an empty disk knows no witness yet, so it asks all its seeds, and joins through none that another has named.

## What failed

At first a node waited for two witnesses. An independent tester (a model) showed that it then never started if it had missed their replacement, or if two were lost beside slow stores, so that `witness abandon` was impossible. A first start with a wrong archive also hung, where it should refuse. We undid that wait.

## A test that was wrong

The old test demanded that a witness with no disk, no archive and no peer say that this very certificate is revoked, which nothing could have told it. The new one demands that it take neither marks nor names from the removed node, and that it refuse the certificate once the others run.
